// Package deletes stores and compiles the conditions of deletes. Package protocol/deletion says to which rows they apply.
package deletes

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maximumConditionBytes bounds the file of a condition, and so the memory of one compilation.
const maximumConditionBytes = 16 << 20

// storedCondition is the file of a DELETE.
type storedCondition struct {
	// Salt is random, so that the ID of the file does not confirm a guess of its values.
	Salt            string         `cbor:"1,keyasint"`
	Expression      string         `cbor:"2,keyasint"`
	FunctionVersion int            `cbor:"3,keyasint"`
	ColumnNames     []string       `cbor:"4,keyasint,omitempty"` // In Expression. Parallel to schema.Delete.ColumnIDs.
	Values          []storedValues `cbor:"5,keyasint,omitempty"`
	Text            string         `cbor:"6,keyasint"` // As the statement had it.
}

// storedValues is a constant or a set to which Expression refers by Name.
type storedValues struct {
	Name     string `cbor:"1,keyasint"`
	IsSet    bool   `cbor:"2,keyasint,omitempty"`
	RowCount int    `cbor:"3,keyasint,omitempty"`
	Block    []byte `cbor:"4,keyasint"` // In the Native format.
}

// Encode returns the file for resolved, which the statement has written as where. data has the values that it refers to.
func Encode(where sql.Expression, resolved *plan.RowCondition, data map[string]plan.Data, functionVersion int) ([]byte, error) {
	stored := storedCondition{
		Salt: rand.Text(), Expression: sql.FormatExpression(resolved.Expression), FunctionVersion: functionVersion,
		ColumnNames: column.MapSlice(resolved.Columns, func(c plan.SourceColumn) string { return c.Name }), Text: fmt.Sprintf("%.1000s", sql.FormatExpression(where)),
	}
	for _, name := range resolved.DataNames {
		values := data[name]
		stored.Values = append(stored.Values, storedValues{
			Name: name, IsSet: values.Kind == plan.SetData, RowCount: values.Block.RowCount, Block: nativeblock.Append(nil, values.Fields, values.Block, nativeblock.Options{}),
		})
	}
	content := manifest.EncodeValue(stored)
	if len(content) > maximumConditionBytes {
		return nil, errcode.New(errcode.TooManyRowsOrBytes, "the condition has %d bytes with the results of its subqueries, and the limit is %d; split the DELETE",
			len(content), maximumConditionBytes)
	}
	return content, nil
}

// RenewSalt returns the file of another DELETE with the condition of content. No two deletes share a file, because each erases its own.
func RenewSalt(content []byte) ([]byte, error) {
	var stored storedCondition
	if err := manifest.DecodeValue(content, &stored); err != nil {
		return nil, err
	}
	stored.Salt = rand.Text()
	return manifest.EncodeValue(stored), nil
}

// Describe returns the command of system.mutations. content is the file of d, or nil.
func Describe(d schema.Delete, content []byte) string {
	command, stored := "DELETE", storedCondition{}
	if d.PartitionID != "" {
		command += " IN PARTITION ID '" + d.PartitionID + "'"
	}
	switch {
	case d.Expiry != nil:
		return "MATERIALIZE TTL " + d.Expiry.TTL
	case content != nil && manifest.DecodeValue(content, &stored) == nil:
		return command + " WHERE " + stored.Text
	}
	return command
}

// Condition is a compiled DELETE. It implements part.RowCondition.
type Condition struct {
	columnIDs []schema.ColumnID
	// types are those of the columns at the version of the delete, and tableTypes the present ones.
	types, tableTypes []*column.Type
	filter            *expr.Program
	sizeBytes         int64
}

// expiryColumnBytes estimates the memory of a compiled expiry, which has the layout of the whole table, for each column.
const expiryColumnBytes = 2 << 10

// Compile returns the condition of d for the columns of table, and its memory. content is its file, unless it is an expiry.
func Compile(table *schema.Table, d schema.Delete, content []byte) (condition part.RowCondition, sizeBytes int64, err error) {
	if d.Expiry != nil {
		condition, err = compileExpiry(table, d)
		return condition, int64(expiryColumnBytes * len(table.Columns)), err
	}
	compiled, err := CompileWithTypes(table, ListColumnsAt(table, d.Version, d.ColumnIDs), content)
	if err != nil {
		return nil, 0, err
	}
	return compiled, compiled.sizeBytes, nil
}

// CompileCondition is Compile for a DELETE. table must have columnIDs.
func CompileCondition(table *schema.Table, columnIDs []schema.ColumnID, content []byte) (*Condition, error) {
	return CompileWithTypes(table, ListColumnsAt(table, table.Version, columnIDs), content)
}

// ListColumnsAt returns the ID and the name of each of columnIDs, with its type at a version of table.
func ListColumnsAt(table *schema.Table, version uint64, columnIDs []schema.ColumnID) []schema.Column {
	return column.MapSlice(columnIDs, func(id schema.ColumnID) schema.Column {
		return schema.Column{ID: id, Name: table.FindColumnByID(id).Name, Type: table.FindColumnByID(id).GetTypeAt(version)}
	})
}

// CompileWithTypes takes the columns as the statement had them, because a hash or an overflow depends on their types. Those of table can
// be wider, or narrower if it is from a backup.
func CompileWithTypes(table *schema.Table, columns []schema.Column, content []byte) (*Condition, error) {
	var stored storedCondition
	if err := manifest.DecodeValue(content, &stored); err != nil {
		return nil, err
	}
	options := expr.Options{Constants: map[string]expr.Constant{}, Sets: map[string]expr.Set{}, FunctionVersion: stored.FunctionVersion, IsQueryExpression: true}
	for _, values := range stored.Values {
		fields, block, err := operator.DecodeBlock(values.Block, values.RowCount)
		if err != nil {
			return nil, err
		}
		if values.IsSet {
			options.Sets[values.Name] = expr.Set{Types: column.MapSlice(fields, func(f column.Field) *column.Type { return f.Type }), Block: block}
		} else {
			options.Constants[values.Name] = expr.Constant{Type: fields[0].Type, Value: block.Vectors[0]}
		}
	}
	c, fields := &Condition{}, make([]column.Field, len(columns))
	for index, read := range columns {
		c.columnIDs, c.types, c.tableTypes = append(c.columnIDs, read.ID), append(c.types, read.Type), append(c.tableTypes, table.FindColumnByID(read.ID).Type)
		fields[index] = column.Field{Name: stored.ColumnNames[index], Type: c.types[index]}
	}
	expression, err := sql.ParseFormattedExpression(stored.Expression)
	if err != nil {
		return nil, err
	}
	c.sizeBytes = int64(len(content)) // The graph refers to the decoded sets.
	options.Resources = &expr.Resources{Context: context.Background(), Charge: func(changeBytes int) error {
		c.sizeBytes += int64(changeBytes)
		return nil
	}}
	c.filter, err = expr.CompileFilter(expression, fields, options)
	return c, err
}

// GetSizeBytes returns the memory that c keeps.
func (c *Condition) GetSizeBytes() int64 { return c.sizeBytes }

// CanFail reports whether the value of a row can cause an error. The delete keeps such a row.
func (c *Condition) CanFail() bool { return c.filter.CanFailOrExceedLimits() }

// ListColumns implements part.RowCondition.
func (c *Condition) ListColumns() []schema.ColumnID { return c.columnIDs }

// ListRangeTypes implements part.RowCondition.
func (c *Condition) ListRangeTypes() []*column.Type { return c.types }

// SelectRanges implements part.RowCondition.
func (c *Condition) SelectRanges(ranges []part.Ranges, count int) []bool {
	return rangeAnalysis(c.filter.NewRangeAnalyzer().Analyze).selectRanges(ranges, count)
}

// rangeAnalysis is expr.RangeAnalyzer.Analyze.
type rangeAnalysis func(ranges []expr.Range, count int) []expr.Verdict

func (analyze rangeAnalysis) selectRanges(ranges []part.Ranges, count int) []bool {
	return column.MapSlice(analyze(column.MapSlice(ranges, scan.ConvertRanges), count), func(verdict expr.Verdict) bool { return verdict != expr.Never })
}

// SelectRows implements part.RowCondition.
func (c *Condition) SelectRows(ctx context.Context, rows *column.Block) ([]uint32, error) {
	return c.evaluateFilter(ctx, convertRows(rows, c.tableTypes, c.types))
}

// convertRows gives rows, which have tableTypes, the types that the columns had at the version of a delete.
func convertRows(rows *column.Block, tableTypes, types []*column.Type) *column.Block {
	rows = &column.Block{RowCount: rows.RowCount, Vectors: slices.Clone(rows.Vectors)}
	for index, t := range types {
		switch tableType := tableTypes[index]; {
		case t.Equal(tableType):
		case column.CanWiden(t, tableType): // A value that needs the later type is of an insert to which the delete does not apply.
			rows.Vectors[index], _ = cast.Narrow(rows.Vectors[index], tableType, t)
		default:
			rows.Vectors[index], _ = column.Widen(rows.Vectors[index], tableType, t)
		}
	}
	return rows
}
