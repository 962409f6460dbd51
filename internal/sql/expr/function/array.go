package function

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// This file holds the functions that build arrays or take elements by position.

func listArrayFunctions() []definition {
	definitions := []definition{
		{"array", 0, variadic, handlesNulls | handlesLowCardinality, bindArray},
		{"arrayElement", 2, 2, dropsLowCardinality, bindElement},
		{"arrayConcat", 1, variadic, 0, bindArrayConcat},
		{"arrayPushBack", 2, 2, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			return b.call("arrayConcat", arguments[0], b.call("array", arguments[1]))
		}},
		{"arrayPushFront", 2, 2, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			if isNullLiteral(arguments[0]) {
				return arguments[0]
			}
			front := b.call("array", arguments[1]) // The result has the time zone of the array.
			return b.call("arrayConcat", b.convert(front, b.call("arrayPushBack", arguments...).Type), arguments[0])
		}},
		{"arrayPopBack", 1, 1, 0, withArguments("arraySlice", 1, -1)},
		{"arrayPopFront", 1, 1, 0, withArguments("arraySlice", 2)},
		{"arraySlice", 2, 3, handlesNulls, bindArraySlice},
		{"arrayReverse", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			return b.selectElements(arguments, func([]column.Vector) elementSelector {
				return func(elements []uint32, _ int) []uint32 { slices.Reverse(elements); return elements }
			})
		}},
		{"arrayFlatten flatten", 1, 1, caseInsensitive, bindFlatten},
		{"arrayZip", 1, variadic, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(isArray, arguments...)
			return b.mapArrays(arguments, func(elements []*Node) *Node { return b.call("tuple", elements...) })
		}},
		{"arrayEnumerate", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			end := b.call("plus", b.call("length", arguments[0]), b.NewLiteral(1))
			return b.convert(b.call("range", b.NewLiteral(1), end), column.ArrayOf(column.UInt32))
		}},
		{"range", 1, 3, 0, bindRange},
	}
	for _, t := range []*column.Type{
		column.UInt8, column.UInt16, column.UInt32, column.UInt64, column.Int8, column.Int16, column.Int32, column.Int64,
		column.Float32, column.Float64, column.Date, column.DateTime, column.String,
	} {
		bind := func(*Builder, []*Node) *Node { return newDefault(column.ArrayOf(t)) }
		definitions = append(definitions, definition{"emptyArray" + t.String(), 0, 0, 0, bind})
	}
	return definitions
}

func isArray(k column.Kind) bool { return k == column.KindArray }

func (b *Builder) convertAll(nodes []*Node, t *column.Type) []*Node {
	return column.MapSlice(nodes, func(node *Node) *Node { return b.convertToSupertype(node, t) })
}

func bindArray(b *Builder, arguments []*Node) *Node {
	t := b.findSupertype(arguments...)
	if len(arguments) == 1 { // As in sumMap(map(key, value)).
		return b.apply(column.ArrayOf(t), newSingletonOperation(t), b.convertAll(arguments, t)...)
	}
	return b.apply(column.ArrayOf(t), newJoinOperation(t, func(operand column.Vector, row int) (column.Vector, int, int) {
		return operand, row, row + 1
	}), b.convertAll(arguments, t)...)
}

func newSingletonOperation(element *column.Type) graph.Operation {
	return graph.Operation{NewKernel: func() graph.Kernel {
		result := column.NewVector(column.ArrayOf(element)).(*column.Array)
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			result.Elements.AppendRange(operands[0], 0, rowCount)
			result.Offsets = column.FillSequence(result.Offsets, rowCount+1)
			return result, nil
		}
	}}
}

func bindArrayConcat(b *Builder, arguments []*Node) *Node {
	t := b.findSupertype(arguments...)
	if !b.requireKinds(isArray, arguments...) {
		return b.Fail(b.err)
	}
	return b.apply(t, newJoinOperation(t.ElementType(), func(operand column.Vector, row int) (column.Vector, int, int) {
		array := operand.(*column.Array)
		return array.Elements, int(array.Offsets[row]), int(array.Offsets[row+1])
	}), b.convertAll(arguments, t)...)
}

// newJoinOperation builds each array from one range of values for each operand.
func newJoinOperation(element *column.Type, getRange func(operand column.Vector, row int) (values column.Vector, start, end int)) graph.Operation {
	return graph.Operation{NewKernel: func() graph.Kernel {
		result := column.NewVector(column.ArrayOf(element)).(*column.Array)
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			result.Truncate(0)
			for row := range rowCount {
				for _, operand := range operands {
					result.Elements.AppendRange(getRange(operand, row))
				}
				result.FinishValue()
			}
			return result, nil
		}
	}}
}

// bindElement returns the default for an index outside the array, or for an absent key.
func bindElement(b *Builder, arguments []*Node) *Node {
	array, index := arguments[0], arguments[1]
	if array.Type.Kind == column.KindMap {
		array, index = b.call("mapValues", array), b.call("indexOf", b.call("mapKeys", array), index)
	}
	if !b.requireKinds(isArray, array) || !b.requireKinds(column.Kind.IsInteger, index) {
		return b.Fail(b.err)
	}
	if index.Type.Kind == column.KindUInt64 {
		index = b.call("least", index, b.NewLiteral(math.MaxInt64))
	}
	t, index := array.Type.ElementType(), b.convert(index, column.Int64)
	if constant, ok := array.Constant.(*column.Array); ok { // A large constant is not repeated for each row.
		return b.apply(t, newPickOperation(t, func(operands []column.Vector) (*column.Array, []uint32) {
			return constant, make([]uint32, operands[0].Len())
		}), index)
	}
	operation := newPickOperation(t, func(operands []column.Vector) (*column.Array, []uint32) {
		if repeated, ok := operands[0].(*column.Repeated); ok {
			return repeated.Values.(*column.Array), slices.Clone(repeated.Rows)
		}
		return operands[0].(*column.Array), column.FillSequence(nil, operands[0].Len())
	})
	operation.AcceptsRepeated = true
	return b.apply(t, operation, array, index)
}

// newPickOperation returns one element for each index of the last operand. getArrays returns the arrays, and a new
// slice with the array of each index.
func newPickOperation(t *column.Type, getArrays func(operands []column.Vector) (*column.Array, []uint32)) graph.Operation {
	// locate returns the rows of the elements that exist, and the positions of the indexes that have none.
	locate := func(operands []column.Vector) (elements column.Vector, found, absent []uint32) {
		array, rows := getArrays(operands)
		found = rows[:0]
		for position, index := range column.GetValues[int64](operands[len(operands)-1]) {
			start := array.Offsets[rows[position]]
			length := int64(array.Offsets[rows[position]+1] - start)
			if index < 0 {
				index += length + 1
			}
			if index < 1 || index > length {
				absent = append(absent, uint32(position))
			} else {
				found = append(found, start+uint32(index-1))
			}
		}
		return array.Elements, found, absent
	}
	operation := newStatelessOperation(func(operands []column.Vector, rowCount int) (column.Vector, error) {
		elements, found, absent := locate(operands)
		picked := column.GatherView(elements, found)
		if absent == nil {
			return picked, nil
		}
		extended, rows, next := column.NewVector(t), make([]uint32, rowCount), uint32(0)
		extended.AppendRange(picked, 0, len(found))
		column.AppendDefaults(extended, t, 1)
		for position := range rows {
			if len(absent) > 0 && int(absent[0]) == position {
				rows[position], absent = uint32(len(found)), absent[1:]
			} else {
				rows[position], next = next, next+1
			}
		}
		return extended.Gather(rows), nil
	})
	if _, isFixed := column.MeasureDefault(t); isFixed {
		return operation
	}
	return withEstimate(operation, func(operands []column.Vector) int {
		elements, found, _ := locate(operands)
		return column.MeasureRows(elements, found)
	})
}

// elementSelector receives the indexes of the elements of one row, and returns those to keep, in their new
// order. It may modify elements.
type elementSelector func(elements []uint32, row int) []uint32

// selectElements returns the first operand with some of its elements. The indexes count from the first used
// element. prepare is called once for each block.
func (b *Builder) selectElements(operands []*Node, prepare func(operands []column.Vector) elementSelector) *Node {
	b.requireKinds(isArray, operands[0])
	return b.apply(operands[0].Type, newElementSelection(prepare), operands...)
}

func newElementSelection(prepare func(operands []column.Vector) elementSelector) graph.Operation {
	operation := newStatelessOperation(func(operands []column.Vector, rowCount int) (column.Vector, error) {
		array, selectRow := operands[0].(*column.Array), prepare(operands)
		offsets, resultOffsets := graph.GetRelativeOffsets(array), make([]uint32, rowCount+1)
		kept := make([]uint32, 0, offsets[rowCount])
		for row := range rowCount {
			elements := kept[len(kept):]
			for element := offsets[row]; element < offsets[row+1]; element++ {
				elements = append(elements, element)
			}
			kept = append(kept, selectRow(elements, row)...)
			resultOffsets[row+1] = uint32(len(kept))
		}
		return &column.Array{Offsets: resultOffsets, Elements: array.UsedElements().Gather(kept)}, nil
	})
	const elementBytes = 24 // For its index, and its entry in a hash table.
	return withElementCost(operation, elementBytes)
}

// bindArraySlice takes a NULL position or count as absent.
func bindArraySlice(b *Builder, arguments []*Node) *Node {
	if isNullLiteral(arguments[0]) {
		return arguments[0]
	}
	for index, absent := range []int64{1, math.MaxInt64}[:len(arguments)-1] {
		if argument := arguments[index+1]; argument.Type.Nullable && (argument.Type.Kind.IsInteger() || isNullLiteral(argument)) {
			arguments[index+1] = b.call("ifNull", b.convert(argument, column.Int64.WithNullable(true)), newInteger(column.Int64, absent))
		}
	}
	return b.selectElements(b.listSliceOperands(arguments), func(operands []column.Vector) elementSelector {
		positions, counts := column.GetValues[int64](operands[1]), column.GetValues[int64](operands[2])
		return func(elements []uint32, row int) []uint32 {
			start, end := getSliceBounds(len(elements), positions[row], counts[row])
			return elements[start:end]
		}
	})
}

func bindFlatten(b *Builder, arguments []*Node) *Node {
	result := arguments[0]
	for b.requireKinds(isArray, result) && result.Type.Elements[0].Kind == column.KindArray {
		result = b.apply(result.Type.Elements[0], newViewOperation(func(vector column.Vector) column.Vector {
			outer := vector.(*column.Array)
			inner := outer.Elements.(*column.Array)
			return &column.Array{Offsets: column.GatherValues(nil, inner.Offsets, outer.Offsets), Elements: inner.Elements}
		}), result)
	}
	return result
}

func bindRange(b *Builder, arguments []*Node) *Node {
	b.requireKinds(column.Kind.IsInteger, arguments...)
	t := b.findSupertype(arguments...)
	if len(arguments) == 1 {
		arguments = []*Node{b.NewLiteral(0), arguments[0]}
	}
	arguments = column.MapSlice(append(arguments, b.NewLiteral(1))[:3], func(node *Node) *Node {
		return b.convertWithMode(node, column.Int64, cast.Lossless)
	})
	operation := withEstimate(newStatelessOperation(buildRanges), func(operands []column.Vector) (sizeBytes int) {
		starts, ends := column.GetValues[int64](operands[0]), column.GetValues[int64](operands[1])
		for row, step := range column.GetValues[int64](operands[2]) {
			sizeBytes += 8 * countRange(starts[row], ends[row], step)
		}
		return sizeBytes
	})
	operation.CanFail = true
	return b.convert(b.apply(column.ArrayOf(column.Int64), operation, arguments...), column.ArrayOf(t))
}

// countRange returns the length of a range, up to graph.MaximumVectorBytes.
func countRange(start, end, step int64) int {
	if step == 0 || start == end || start < end != (step > 0) {
		return 0
	}
	distance, stride := uint64(end-start), uint64(step)
	if step < 0 {
		distance, stride = -distance, -stride
	}
	return int(min((distance-1)/stride+1, graph.MaximumVectorBytes))
}

func buildRanges(operands []column.Vector, rowCount int) (column.Vector, error) {
	starts, ends, steps := column.GetValues[int64](operands[0]), column.GetValues[int64](operands[1]), column.GetValues[int64](operands[2])
	offsets, total := make([]uint32, rowCount+1), 0
	for row, step := range steps {
		if step == 0 {
			return nil, errcode.New(errcode.ArgumentOutOfBound, "function range: the step is 0")
		}
		total += countRange(starts[row], ends[row], step)
		offsets[row+1] = uint32(total)
	}
	values := make([]int64, total)
	for row, step := range steps {
		for index := range offsets[row+1] - offsets[row] {
			values[offsets[row]+index] = starts[row] + int64(index)*step
		}
	}
	return &column.Array{Offsets: offsets, Elements: column.NewFixed(values...)}, nil
}
