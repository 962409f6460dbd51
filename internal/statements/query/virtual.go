package query

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
)

// systemOne is the table of a SELECT without FROM.
var systemOne = &VirtualTable{
	Fields: []column.Field{{Name: "dummy", Type: column.UInt8}},
	Read: func(_ context.Context, _ VirtualRead, emit func(*column.Block) error) error {
		return emit(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint8](0)}})
	},
}

func (e *Executor) findVirtualTable(name sql.TableName) *VirtualTable {
	if name == (sql.TableName{Database: "system", Name: "one"}) {
		return systemOne
	}
	return e.config.Tables.FindVirtualTable(name.Database, name.Name)
}

// openVirtualTable returns this node's rows of source. It only looks at steps, for the hints of the read.
func (e *Executor) openVirtualTable(s *session, source plan.Source, steps []plan.Step, counters *scan.Counters) (operator.Stream, error) {
	table := e.findVirtualTable(*source.Virtual)
	if table == nil {
		return operator.Stream{}, errcode.New(errcode.UnknownTable, "node %s has no table %s", e.config.NodeName, source.Virtual)
	}
	request := VirtualRead{Settings: &s.Settings, User: s.User, IsAdmin: s.IsAdmin, UsedColumns: map[string]bool{}, Equalities: findEqualities(source, steps)}
	indexes := make([]int, len(source.Columns))
	for position, used := range source.Columns {
		request.UsedColumns[used.TableName] = true
		indexes[position] = slices.IndexFunc(table.Fields, func(field column.Field) bool { return field.Name == used.TableName })
		if indexes[position] < 0 {
			return operator.Stream{}, errcode.New(errcode.NoSuchColumnInTable, "table %s of node %s has no column %s", source.Virtual, e.config.NodeName, used.TableName)
		}
	}
	return operator.Stream{Fields: source.ListFields(), Run: func(ctx context.Context, newConsumer func() operator.Consumer) error {
		consume := newConsumer()
		return table.Read(ctx, request, func(block *column.Block) error {
			used := &column.Block{RowCount: block.RowCount}
			for _, index := range indexes {
				used.Vectors = append(used.Vectors, block.Vectors[index])
			}
			return cmp.Or(counters.AddRows(uint64(used.RowCount), uint64(used.SizeBytes())), operator.EmitBlock(ctx, used, consume))
		})
	}}, nil
}

// findEqualities returns the conditions column = 'text' of the filter that directly follows source.
func findEqualities(source plan.Source, steps []plan.Step) map[string]string {
	equalities := map[string]string{}
	if len(steps) == 0 || steps[0].Filter == nil {
		return equalities
	}
	for _, operand := range plan.SplitConjunction(steps[0].Filter.Expression) {
		call, ok := operand.(*sql.Function)
		if !ok || call.Name != "equals" || len(call.Arguments) != 2 {
			continue
		}
		identifier, isIdentifier := call.Arguments[0].(*sql.Identifier)
		literal, isLiteral := call.Arguments[1].(*sql.Literal)
		if !isIdentifier || !isLiteral {
			continue
		}
		index := slices.IndexFunc(source.Columns, func(c plan.SourceColumn) bool { return c.Name == identifier.Parts[0] })
		if text, isText := literal.Value.(string); isText && index >= 0 && source.Columns[index].Type.Kind == column.KindString {
			equalities[source.Columns[index].TableName] = text
		}
	}
	return equalities
}

// VirtualTable is a table that one node computes on request, such as system.parts.
type VirtualTable struct {
	Fields []column.Field
	// Read passes the rows to emit in any number of blocks, each with one vector for each of Fields.
	// emit does not retain a block. Read returns the first error of emit.
	Read func(ctx context.Context, request VirtualRead, emit func(*column.Block) error) error
	// ConfirmFields is nil unless DDL can change Fields. It fails with errcode.MetadataMismatch if they are outdated,
	// and with errcode.TableIsReadOnly if this node cannot tell.
	ConfirmFields func(ctx context.Context) error
}

// VirtualRead tells a virtual table what a query needs. The table can ignore all of it.
type VirtualRead struct {
	Settings *settings.Settings
	User     string
	IsAdmin  bool
	// UsedColumns holds the names of the columns that the query reads. Other columns can hold any value.
	UsedColumns map[string]bool
	// Equalities holds the conditions of the form column = 'constant' that every result row satisfies.
	Equalities map[string]string
}
