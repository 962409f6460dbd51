package graph

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// maximumNarrowBoundary is the count of inputs above which a guard looks for a subgraph with fewer.
const maximumNarrowBoundary = 8

// Evaluated is a set of nodes that are evaluated for all rows. A guard reads their values, and does not compute them again.
type Evaluated map[*Node]bool

// Add adds nodes, and those of their dependencies that can fail or depend on one that can.
func (e Evaluated) Add(nodes ...*Node) Evaluated {
	for _, node := range Sort(nodes, func(node *Node) bool { return e[node] || !node.isFallible }) {
		if node.isFallible {
			e[node] = true
		}
	}
	return e
}

// Guard returns a node that has the values of body in the rows where the boolean mask is 1, and that raises
// no error for the other rows, whose values are unspecified. newMask is called only if body can fail, and its
// result is added to outer.
func Guard(budget *Budget, body *Node, newMask func() *Node, outer Evaluated) *Node {
	if !body.isFallible {
		return body
	}
	mask := newMask()
	outer.Add(mask)
	boundary, canFail := findBoundary(body, func(node *Node) bool { return outer[node] || !node.isFallible }, func(node *Node) bool { return node.CanFail })
	switch {
	case !canFail || mask.IsConstant() && column.GetValues[uint8](mask.Constant)[0] != 0:
		return body
	case mask.IsConstant():
		return NewConstant(body.Type, NewDefaults(body.Type, 1))
	case len(boundary) > maximumNarrowBoundary:
		// Nested guards would each copy the inputs of all deeper ones. Those usually derive from a few columns.
		isSource := func(node *Node) bool {
			return outer[node] || node.IsVolatile && !node.isFallible || len(node.Operands) == 0
		}
		if sources, _ := findBoundary(body, isSource, func(*Node) bool { return true }); len(sources) < len(boundary) {
			boundary = sources
		}
	}
	operation := Operation{CanFail: true, IsBoolean: body.IsBoolean, IsVolatile: body.dependsOnVolatile, newNestedKernel: func(budget *Budget) Kernel {
		return newGuardKernel(NewRunner(budget, boundary, []*Node{body}), body.Type)
	}}
	return Apply(budget, body.Type, operation, append([]*Node{mask}, boundary...)...)
}

func newGuardKernel(runner *Runner, t *column.Type) Kernel {
	var rows, sourceRows []uint32
	var peakInputBytes int
	return func(operands []column.Vector, rowCount int) (column.Vector, error) {
		rows = SelectRows(rows, column.GetValues[uint8](operands[0]))
		if len(rows) == 0 {
			return NewDefaults(t, rowCount), nil
		}
		block := &column.Block{RowCount: rowCount, Vectors: operands[1:]}
		if len(rows) < rowCount {
			if err := runner.budget.allocate(&peakInputBytes, 8*rowCount+measureRows(block.Vectors, rows)); err != nil {
				return nil, err
			}
			block = block.Gather(rows)
		}
		results, err := runner.Run(block.Vectors, len(rows))
		if err != nil {
			return nil, err
		}
		if len(rows) == rowCount {
			return results[0], nil
		}
		if err := runner.budget.admit(2 * column.MeasureExpanded(results[0])); err != nil {
			return nil, err
		}
		// The other rows get the default value, which is appended after the computed ones.
		values := column.NewVector(t)
		values.AppendRange(results[0], 0, len(rows))
		column.AppendDefaults(values, t, 1)
		sourceRows = slices.Grow(sourceRows[:0], rowCount)[:rowCount]
		for row := range sourceRows {
			sourceRows[row] = uint32(len(rows))
		}
		for index, row := range rows {
			sourceRows[row] = uint32(index)
		}
		return values.Gather(sourceRows), nil
	}
}

func measureRows(vectors []column.Vector, rows []uint32) (sizeBytes int) {
	for _, vector := range vectors {
		sizeBytes += column.MeasureRows(vector, rows)
	}
	return sizeBytes
}
