package layout

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// Partition names the rows of a block that have one value of the partition key.
type Partition struct {
	ID   string   // At most MaximumPartitionIDLength characters of [0-9a-z-].
	Text string   // The value of the key, as system.parts shows it.
	Rows []uint32 // Nil means all rows.
}

// MaximumPartitionIDLength is in bytes.
const MaximumPartitionIDLength = 64

// wholeTable is the only partition of a table without a key.
var wholeTable = Partition{ID: "all", Text: "tuple()"}

func (l *Layout) compilePartitionKey() (err error) {
	if len(l.table.PartitionBy) == 0 {
		return nil
	}
	expressions := make([]sql.Expression, len(l.table.PartitionBy))
	for index, text := range l.table.PartitionBy {
		if expressions[index], err = sql.ParseFormattedExpression(text); err != nil {
			return err
		}
	}
	if l.partitionKey, err = expr.CompileAll(expressions, l.fields, expr.Options{FunctionVersion: l.table.GetPartitionFunctionVersion()}); err != nil {
		return err
	}
	if !l.partitionKey.IsDeterministic() {
		return errcode.New(errcode.BadArguments, "the key must be deterministic")
	}
	for _, t := range l.partitionKey.Types() {
		if t.Nullable || t.Kind.IsFloat() || t.Kind == column.KindNothing || t.Kind >= column.KindArray {
			return errcode.New(errcode.BadArguments, "the key cannot have the type %s", t)
		}
	}
	if len(expressions) == 1 {
		l.calendarKey = l.findCalendarKey(expressions[0])
	}
	l.evaluators = &sync.Pool{New: func() any { return l.partitionKey.NewEvaluator() }}
	l.compileEarlierKeyDefaults()
	return nil
}

// GetPartitionKeyColumns returns the columns that PARTITION BY reads.
func (l *Layout) GetPartitionKeyColumns() []schema.ColumnID {
	if l.partitionKey == nil {
		return nil
	}
	return l.listIDs(l.partitionKey.UsedInputs())
}

// CanPartitionKeyVary reports whether two inserts of the same values can put a row in different partitions. isOmitted is
// parallel to the table's columns, and true for those whose default some row takes.
func (l *Layout) CanPartitionKeyVary(isOmitted []bool) bool {
	if l.partitionKey == nil {
		return false
	}
	canVary := cmp.Or(l.withoutSession, l).markDependents(
		func(program *expr.Program) bool { return !program.IsDeterministic() }, func(index int) bool { return !isOmitted[index] })
	return slices.ContainsFunc(l.partitionKey.UsedInputs(), func(index int) bool { return canVary[index] })
}

// SplitByPartition returns the partitions of a complete block, in the order of their first rows.
func (l *Layout) SplitByPartition(block *column.Block) ([]Partition, error) {
	return l.SplitByPartitionWithResources(block, nil)
}

// SplitByPartitionWithResources is SplitByPartition within the context and the memory of resources, which can be nil.
func (l *Layout) SplitByPartitionWithResources(block *column.Block, resources *expr.Resources) ([]Partition, error) {
	switch {
	case block.RowCount == 0:
		return nil, nil
	case l.partitionKey == nil:
		return []Partition{wholeTable}, nil
	}
	var evaluator *expr.Evaluator
	if len(l.calendarKey.columns) == 0 {
		evaluator = l.partitionKey.WithResources(resources).NewEvaluator()
		defer evaluator.Release()
	} else { // It takes nanoseconds for a row.
		evaluator = l.evaluators.Get().(*expr.Evaluator)
		defer l.evaluators.Put(evaluator)
	}
	keys, err := evaluator.Evaluate(block)
	if err != nil {
		return nil, err
	}
	types := l.partitionKey.Types()
	if !slices.ContainsFunc(keys, mayVary) {
		return []Partition{describePartition(types, keys, 0)}, nil
	}
	var partitions []Partition
	for row, id := range hashtable.New(types).Insert(keys, block.RowCount).GetRowIDs() {
		if int(id) == len(partitions) {
			partitions = append(partitions, describePartition(types, keys, row))
		}
		partitions[id].Rows = append(partitions[id].Rows, uint32(row))
	}
	if len(partitions) == 1 {
		partitions[0].Rows = nil
	}
	return partitions, nil
}

// mayVary is false for a fixed-width vector of equal values, which equals itself shifted by one row.
func mayVary(vector column.Vector) bool {
	fixed, ok := vector.(column.FixedWidth)
	if !ok {
		return true
	}
	data := fixed.Bytes()
	return !bytes.Equal(data[fixed.Width():], data[:len(data)-fixed.Width()])
}

// describePartition names one row of keys. As in ClickHouse, the ID of integers and dates is their digits,
// joined by hyphens. Any other key has a hash as its ID.
func describePartition(types []*column.Type, keys []column.Vector, row int) Partition {
	literal := textvalue.NewLiteralFormatter(column.TupleOf(types...))(nil, &column.Tuple{Fields: keys}, row)
	partition := Partition{Text: string(literal)}
	if len(types) == 1 {
		partition.Text = string(textvalue.NewFormatter(types[0])(nil, keys[0], row))
	}
	var identity []byte
	var digits []string
	for index, t := range types {
		switch storage := cast.GetStorageType(t); {
		case t.Kind == column.KindDate:
			digits = append(digits, strings.ReplaceAll(string(textvalue.NewFormatter(t)(nil, keys[index], row)), "-", ""))
		case storage != nil && t.Kind != column.KindDecimal && t.Kind != column.KindDateTime64:
			digits = append(digits, string(textvalue.NewFormatter(storage)(nil, keys[index], row)))
		}
		// The text of a time is ambiguous in a repeated hour, and its stored number is not.
		if storage := cast.GetStorageType(t); storage != nil {
			t = storage
		}
		identity = append(textvalue.NewLiteralFormatter(t)(identity, keys[index], row), ',')
	}
	if partition.ID = strings.Join(digits, "-"); len(digits) < len(types) || len(partition.ID) > MaximumPartitionIDLength {
		digest := sha256.Sum256(identity)
		partition.ID = hex.EncodeToString(digest[:16])
	}
	return partition
}

// GetPartitionID returns the ID of the partition whose key is the value of a constant expression.
func (l *Layout) GetPartitionID(expression sql.Expression) (string, error) {
	elements := sql.GetTupleElements(expression)
	if len(elements) != len(l.table.PartitionBy) {
		return "", errcode.New(errcode.BadArguments, "the partition %s has %d values, expected %d",
			sql.FormatExpression(expression), len(elements), len(l.table.PartitionBy))
	}
	if l.partitionKey == nil {
		return wholeTable.ID, nil
	}
	types, keys := l.partitionKey.Types(), make([]column.Vector, len(elements))
	for index, element := range elements {
		if program, err := expr.Compile(element, nil, expr.Options{}); err == nil && program.DependsOnSession() {
			return "", errcode.New(errcode.BadArguments, "the partition %s depends on the session or the node; write its value", sql.FormatExpression(element))
		}
		constant, err := expr.EvaluateConstant(element, expr.Options{})
		if err != nil {
			return "", err
		}
		if keys[index], err = cast.Exact(constant.Value, constant.Type, types[index]); err != nil {
			return "", err
		}
	}
	return describePartition(types, keys, 0).ID, nil
}
