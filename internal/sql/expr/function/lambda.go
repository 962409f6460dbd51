package function

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// mapElements returns the array of build(element) for each element of an array or a map.
func (b *Builder) mapElements(array *Node, build func(elements *Node) *Node) *Node {
	return b.mapArrays([]*Node{array}, func(parameters []*Node) *Node { return build(parameters[0]) })
}

// mapArrays evaluates a subgraph once on all elements of arrays, whose lengths must be equal in each row.
// The subgraph can read other nodes, whose values are repeated for each element.
func (b *Builder) mapArrays(arrays []*Node, build func(parameters []*Node) *Node) *Node {
	if !b.requireKinds(hasElements, arrays...) {
		return b.Fail(b.err)
	}
	parameters := column.MapSlice(arrays, func(array *Node) *Node { return graph.NewParameter(array.Type.ElementType()) })
	body := build(parameters)
	if body.Annotation != nil {
		return b.refuseTypes(body)
	}
	captured, isInner := graph.FindBoundary(body, nil, func(node *Node) bool { return slices.Contains(parameters, node) })
	if !isInner && !body.IsConstant() {
		captured = []*Node{body}
	}
	inputs := slices.Concat(parameters, captured)
	operation := graph.Operation{CanFail: true, IsVolatile: graph.IsVolatile(body), NewKernel: func() graph.Kernel {
		return newLambdaKernel(graph.NewRunner(inputs, []*Node{body}), len(arrays))
	}}
	return b.apply(column.ArrayOf(body.Type), operation, slices.Concat(arrays, captured)...)
}

func hasElements(k column.Kind) bool { return k == column.KindArray || k == column.KindMap }

func newLambdaKernel(runner *graph.Runner, arrayCount int) graph.Kernel {
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		offsets := getRelativeOffsets(operands[0].(*column.Array))
		elementCount := int(offsets[rowCount])
		inputs := make([]column.Vector, len(operands))
		for index, operand := range operands[:arrayCount] {
			if index > 0 && !slices.Equal(getRelativeOffsets(operand.(*column.Array)), offsets) {
				return nil, errcode.New(errcode.BadArguments, "arrays that are processed together have different lengths")
			}
			inputs[index] = operand.(*column.Array).UsedElements()
		}
		for index := arrayCount; index < len(operands); index++ {
			var err error
			if inputs[index], err = gatherBounded(operands[index], listElementRows(offsets)); err != nil {
				return nil, err
			}
		}
		results, err := runner.Run(inputs, elementCount)
		if err != nil {
			return nil, err
		}
		return &column.Array{Offsets: offsets, Elements: results[0]}, nil
	}
}

// getRelativeOffsets returns the offsets of array into its used elements.
func getRelativeOffsets(array *column.Array) []uint32 {
	if array.Offsets[0] == 0 {
		return array.Offsets
	}
	return column.MapSlice(array.Offsets, func(offset uint32) uint32 { return offset - array.Offsets[0] })
}

// listElementRows returns the row of each element, for offsets that start at 0.
func listElementRows(offsets []uint32) []uint32 {
	rows := make([]uint32, offsets[len(offsets)-1])
	for row := range len(offsets) - 1 {
		for element := offsets[row]; element < offsets[row+1]; element++ {
			rows[element] = uint32(row)
		}
	}
	return rows
}

// gatherBounded is Gather for rows that repeat, which can make the result much larger than source.
func gatherBounded(source column.Vector, rows []uint32) (column.Vector, error) {
	if values, ok := source.(*column.Strings); ok {
		return &column.Dictionary{Codes: rows, Values: values}, nil
	}
	if source.SizeBytes()*len(rows) > graph.MaximumVectorBytes {
		if _, isFixed := source.(column.FixedWidth); !isFixed {
			sizeBytes := 0
			for _, row := range rows {
				sizeBytes += source.Slice(int(row), int(row)+1).SizeBytes()
			}
			if err := graph.CheckSize(sizeBytes); err != nil {
				return nil, err
			}
		}
	}
	return source.Gather(rows), nil
}
