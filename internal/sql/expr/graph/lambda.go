package graph

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// NewLambda returns the operation that evaluates body on the elements of arrays, one for each of parameters, whose lengths
// must be equal in each row. Its operands are the arrays and then captured, the other nodes that body reads.
func NewLambda(parameters []*Node, body *Node) (operation Operation, captured []*Node) {
	captured, isInner := findBoundary(body, (*Node).IsConstant, func(node *Node) bool { return slices.Contains(parameters, node) })
	if !isInner && !body.IsConstant() {
		captured = []*Node{body}
	}
	inputs := slices.Concat(parameters, captured)
	return Operation{CanFail: true, IsVolatile: body.dependsOnVolatile, newNestedKernel: func(budget *Budget) Kernel {
		return newLambdaKernel(NewRunner(budget, inputs, []*Node{body}), len(parameters))
	}}, captured
}

func newLambdaKernel(runner *Runner, arrayCount int) Kernel {
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		offsets := GetRelativeOffsets(operands[0].(*column.Array))
		elements, captured := &column.Block{}, operands[arrayCount:]
		for index, operand := range operands[:arrayCount] {
			if index > 0 && !slices.Equal(GetRelativeOffsets(operand.(*column.Array)), offsets) {
				return nil, errcode.New(errcode.BadArguments, "arrays that are processed together have different lengths")
			}
			elements.Vectors = append(elements.Vectors, operand.(*column.Array).UsedElements())
		}
		results, err := runner.collectChunks(int(offsets[rowCount]), func(start, end int) ([]column.Vector, error) {
			repeated, err := repeatCaptured(runner, captured, offsets, start, end)
			return append(elements.Slice(start, end).Vectors, repeated...), err
		})
		if err != nil {
			return nil, err
		}
		return &column.Array{Offsets: offsets, Elements: results[0]}, nil
	}
}

// repeatCaptured returns the values of captured in the row of each of the elements [start, end).
func repeatCaptured(runner *Runner, captured []column.Vector, offsets []uint32, start, end int) ([]column.Vector, error) {
	if len(captured) == 0 {
		return nil, nil
	}
	if err := runner.budget.admit(4 * (end - start)); err != nil {
		return nil, err
	}
	rows := make([]uint32, end-start)
	next, _ := slices.BinarySearch(offsets, uint32(start+1))
	for index := range rows {
		for int(offsets[next]) <= start+index {
			next++
		}
		rows[index] = uint32(next - 1)
	}
	return column.MapSlice(captured, func(vector column.Vector) column.Vector { return &column.Repeated{Rows: rows, Values: vector} }), nil
}

// GetRelativeOffsets returns the offsets of array into its used elements.
func GetRelativeOffsets(array *column.Array) []uint32 {
	if array.Offsets[0] == 0 {
		return array.Offsets
	}
	return column.MapSlice(array.Offsets, func(offset uint32) uint32 { return offset - array.Offsets[0] })
}
