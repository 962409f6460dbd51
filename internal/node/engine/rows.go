package engine

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// rowsPerBlock bounds the blocks of a system table.
const rowsPerBlock = 8192

// rowColumn is a column that is computed from values of type Row.
type rowColumn[Row any] struct {
	field       column.Field
	appendValue func(vector column.Vector, row Row)
}

func fixedColumn[Row any, T column.Scalar](name string, t *column.Type, get func(Row) T) rowColumn[Row] {
	return rowColumn[Row]{column.Field{Name: name, Type: t}, func(vector column.Vector, row Row) {
		fixed := vector.(*column.Fixed[T])
		fixed.Values = append(fixed.Values, get(row))
	}}
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func uint64Column[Row any, T integer](name string, get func(Row) T) rowColumn[Row] {
	return fixedColumn(name, column.UInt64, func(row Row) uint64 { return uint64(get(row)) })
}

func uint32Column[Row any, T integer](name string, get func(Row) T) rowColumn[Row] {
	return fixedColumn(name, column.UInt32, func(row Row) uint32 { return uint32(get(row)) })
}

func int64Column[Row any, T integer](name string, get func(Row) T) rowColumn[Row] {
	return fixedColumn(name, column.Int64, func(row Row) int64 { return int64(get(row)) })
}

func floatColumn[Row any](name string, get func(Row) float64) rowColumn[Row] {
	return fixedColumn(name, column.Float64, get)
}

// flagColumn returns a UInt8 column of zeros and ones.
func flagColumn[Row any](name string, get func(Row) bool) rowColumn[Row] {
	return fixedColumn(name, column.UInt8, func(row Row) uint8 {
		if get(row) {
			return 1
		}
		return 0
	})
}

// timeColumn returns a DateTime column. The zero time becomes 1970-01-01.
func timeColumn[Row any](name string, get func(Row) time.Time) rowColumn[Row] {
	return fixedColumn(name, column.DateTime, func(row Row) uint32 { return uint32(max(get(row).Unix(), 0)) })
}

func stringColumn[Row any](name string, get func(Row) string) rowColumn[Row] {
	return rowColumn[Row]{column.Field{Name: name, Type: column.String}, func(vector column.Vector, row Row) {
		vector.(*column.Strings).AppendString(get(row))
	}}
}

func stringArrayColumn[Row any](name string, get func(Row) []string) rowColumn[Row] {
	return rowColumn[Row]{column.Field{Name: name, Type: column.ArrayOf(column.String)}, func(vector column.Vector, row Row) {
		array := vector.(*column.Array)
		for _, value := range get(row) {
			array.Elements.(*column.Strings).AppendString(value)
		}
		array.FinishValue()
	}}
}

// nullableColumn returns inner with NULL in the rows for which hasValue is false.
func nullableColumn[Row any](inner rowColumn[Row], hasValue func(Row) bool) rowColumn[Row] {
	return rowColumn[Row]{column.Field{Name: inner.field.Name, Type: inner.field.Type.WithNullable(true)}, func(vector column.Vector, row Row) {
		nullable := vector.(*column.Nullable)
		if !hasValue(row) {
			nullable.AppendZeros(1)
			return
		}
		nullable.Nulls = append(nullable.Nulls, 0)
		inner.appendValue(nullable.Values, row)
	}}
}

// constant returns a getter that ignores the row.
func constant[Row, T any](value T) func(Row) T { return func(Row) T { return value } }

func listFields[Row any](columns []rowColumn[Row]) []column.Field {
	fields := make([]column.Field, len(columns))
	for index, c := range columns {
		fields[index] = c.field
	}
	return fields
}

// buildBlock computes the columns for which isUsed is true, and fills the others with zeros.
func buildBlock[Row any](columns []rowColumn[Row], rows []Row, isUsed func(name string) bool) *column.Block {
	block := column.NewBlock(listFields(columns))
	block.RowCount = len(rows)
	for index, c := range columns {
		if !isUsed(c.field.Name) {
			block.Vectors[index].AppendZeros(len(rows))
			continue
		}
		for _, row := range rows {
			c.appendValue(block.Vectors[index], row)
		}
	}
	return block
}

// newVirtualTable returns a table that calls a getter only if the query reads its column.
func newVirtualTable[Row any](listRows func(context.Context, query.VirtualRead) ([]Row, error), columns ...rowColumn[Row]) *query.VirtualTable {
	read := func(ctx context.Context, request query.VirtualRead, emit func(*column.Block) error) error {
		rows, err := listRows(ctx, request)
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(rows, rowsPerBlock) {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := emit(buildBlock(columns, chunk, func(name string) bool { return request.UsedColumns[name] })); err != nil {
				return err
			}
		}
		return nil
	}
	return &query.VirtualTable{Fields: listFields(columns), Read: read}
}

// writeRows writes the result of a statement other than a query.
func writeRows[Row any](x *execution, rows []Row, columns ...rowColumn[Row]) error {
	if err := x.output.WriteHeader(listFields(columns)); err != nil || len(rows) == 0 {
		return err
	}
	x.result.ResultRows = uint64(len(rows))
	return x.output.WriteBlock(buildBlock(columns, rows, constant[string](true)))
}
