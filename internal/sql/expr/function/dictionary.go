package function

import (
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// The planner writes dictGet and its variants with these functions. Their first argument is a Set with the rows of a dictionary: the
// keys are its first columns, and distinct, and its last row has the defaults.
const (
	// DictionaryKey(value, type name) is accurateCast that keeps NULL. It takes no Set.
	DictionaryKey = "_dictionaryKey"
	// DictionaryRow(set, keys...) is the index of the row with those keys, or MissingRow.
	DictionaryRow = "_dictionaryRow"
	// DictionaryValue(set, column index, row index) is one value, or the default for MissingRow.
	DictionaryValue = "_dictionaryValue"
)

// MissingRow is the result of DictionaryRow for an absent key.
const MissingRow = hashtable.NotFound

func listDictionaryFunctions() []definition {
	const lookupFlags = handlesNulls | dropsLowCardinality | acceptsSet | needsFormatVersion4 | isInternal
	return []definition{
		{DictionaryKey, 2, 2, lookupFlags &^ acceptsSet, bindDictionaryKey},
		{DictionaryRow, 2, variadic, lookupFlags, bindDictionaryRow},
		{DictionaryValue, 3, 3, lookupFlags, bindDictionaryValue},
	}
}

// SetIndex is the hash table of a dictionary, which the first lookup builds for all programs of a statement.
type SetIndex struct {
	once  sync.Once
	table *hashtable.Table
}

func bindDictionaryKey(b *Builder, arguments []*Node) *Node {
	t, err := column.ParseType(b.requireString(arguments[1], "the type"))
	if err != nil {
		return b.Fail(err)
	}
	return b.Call("accurateCast", arguments[0], b.NewLiteral(removeLowCardinality(t).WithNullable(arguments[0].Type.Nullable).String()))
}

func bindDictionaryRow(b *Builder, arguments []*Node) *Node {
	set, isSet := arguments[0].Annotation.(Set)
	if !isSet || set.Index == nil {
		return b.refuseTypes(arguments...)
	}
	keys, rowCount := column.MapSlice(arguments[1:], b.unwrap), set.Block.RowCount-1
	types := listTypes(keys)
	operation := graph.Operation{NewKernel: func() graph.Kernel {
		set.Index.once.Do(func() {
			set.Index.table = hashtable.New(types)
			const chunkRows = 8192
			for start := 0; start < rowCount; start += chunkRows {
				chunk := set.Block.Slice(start, min(start+chunkRows, rowCount))
				set.Index.table.Insert(chunk.Vectors[:len(keys)], chunk.RowCount)
			}
		})
		finder, buffer := set.Index.table.NewFinder(), &column.Fixed[uint32]{}
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			buffer.Values = finder.Find(operands, rowCount)
			return buffer, nil
		}
	}}
	result := b.apply(column.UInt32, operation, keys...)
	if !slices.ContainsFunc(arguments[1:], func(key *Node) bool { return key.Type.Nullable }) {
		return result
	}
	return b.addNulls(result, b.combine(disjunction, column.MapSlice(arguments[1:], b.getNullMask)...))
}

func bindDictionaryValue(b *Builder, arguments []*Node) *Node {
	set, isSet := arguments[0].Annotation.(Set)
	if !isSet || set.Index == nil {
		return b.refuseTypes(arguments...)
	}
	index := b.requireInteger(arguments[1], "the column", 0, int64(len(set.Types)-1))
	t, values := removeLowCardinality(set.Types[index]), set.Block.Vectors[index]
	lastRow := uint32(set.Block.RowCount - 1)
	rows := b.apply(column.UInt32, newUnaryOperation(func(results, found []uint32) {
		for position, row := range found {
			results[position] = min(row, lastRow)
		}
	}), b.unwrap(arguments[2]))
	operation := graph.Operation{NewKernel: func() graph.Kernel {
		var buffer column.Vector
		return func(operands []column.Vector, _ int) (column.Vector, error) {
			buffer = column.GatherInto(buffer, values, column.GetValues[uint32](operands[0]))
			return buffer, nil
		}
	}}
	if _, isFixed := column.MeasureDefault(t); !isFixed {
		operation.EstimateBytes = func(operands []column.Vector) int { return measureRows(values, column.GetValues[uint32](operands[0])) }
	}
	result := b.apply(t, operation, rows)
	if !arguments[2].Type.Nullable || t.Kind >= column.KindArray {
		return result
	}
	return b.addNulls(result, b.getNullMask(arguments[2]))
}

func measureRows(values column.Vector, rows []uint32) (sizeBytes int) {
	if texts, ok := values.(*column.Strings); ok {
		for _, row := range rows {
			sizeBytes += len(texts.Get(int(row)))
		}
		return sizeBytes
	}
	for _, row := range rows {
		sizeBytes += column.MeasureExpanded(values.Slice(int(row), int(row)+1))
	}
	return sizeBytes
}
