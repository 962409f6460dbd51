package layout

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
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
	namer := newPartitionNamer(types)
	if !slices.ContainsFunc(keys, mayVary) {
		return []Partition{namer.describe(keys, 0)}, nil
	}
	var partitions []Partition
	var rowCounts []int
	ids := hashtable.New(types).Insert(keys, block.RowCount).GetRowIDs()
	for row, id := range ids {
		if int(id) == len(partitions) {
			partitions, rowCounts = append(partitions, namer.describe(keys, row)), append(rowCounts, 0)
		}
		rowCounts[id]++
	}
	if len(partitions) == 1 {
		return partitions, nil
	}
	rows := make([]uint32, len(ids))
	for id, rowCount := range rowCounts {
		partitions[id].Rows, rows = rows[:0:rowCount], rows[rowCount:]
	}
	for row, id := range ids {
		partitions[id].Rows = append(partitions[id].Rows, uint32(row))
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

// partitionNamer names the values of a key. As in ClickHouse, the ID of integers and dates is their digits,
// joined by hyphens. Any other key has a hash as its ID.
type partitionNamer struct {
	types      []*column.Type
	formatText textvalue.Formatter   // Of the only element, or of the tuple of several.
	digits     []textvalue.Formatter // For each element that has digits.
	buffer     []byte
}

func newPartitionNamer(types []*column.Type) *partitionNamer {
	n := &partitionNamer{types: types, formatText: textvalue.NewFormatter(types[0])}
	if len(types) > 1 {
		n.formatText = textvalue.NewLiteralFormatter(column.TupleOf(types...))
	}
	for _, t := range types {
		switch storage := cast.GetStorageType(t); {
		case t.Kind == column.KindDate:
			formatDate := textvalue.NewFormatter(t)
			n.digits = append(n.digits, func(buffer []byte, vector column.Vector, row int) []byte {
				return append(buffer, bytes.ReplaceAll(formatDate(nil, vector, row), []byte("-"), nil)...)
			})
		case storage != nil && t.Kind != column.KindDecimal && t.Kind != column.KindDateTime64:
			n.digits = append(n.digits, textvalue.NewFormatter(storage))
		}
	}
	return n
}

// describe names one row of keys.
func (n *partitionNamer) describe(keys []column.Vector, row int) Partition {
	value := keys[0]
	if len(keys) > 1 {
		value = &column.Tuple{Fields: keys}
	}
	n.buffer = n.formatText(n.buffer[:0], value, row)
	partition := Partition{Text: string(n.buffer)}
	if n.buffer = n.buffer[:0]; len(n.digits) == len(n.types) {
		for index, formatDigits := range n.digits {
			n.buffer = append(formatDigits(n.buffer, keys[index], row), '-')
		}
		if partition.ID = string(n.buffer[:len(n.buffer)-1]); len(partition.ID) <= MaximumPartitionIDLength {
			return partition
		}
	}
	n.buffer = n.buffer[:0]
	for index, t := range n.types {
		// The text of a time is ambiguous in a repeated hour, and its stored number is not.
		n.buffer = append(textvalue.NewLiteralFormatter(cmp.Or(cast.GetStorageType(t), t))(n.buffer, keys[index], row), ',')
	}
	digest := sha256.Sum256(n.buffer)
	partition.ID = hex.EncodeToString(digest[:16])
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
	return newPartitionNamer(types).describe(keys, 0).ID, nil
}
