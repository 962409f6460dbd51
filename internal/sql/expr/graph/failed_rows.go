package graph

import (
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// AcceptFailedRows returns a node that has the values of the boolean mask, and 1 in each row whose value makes mask fail.
func AcceptFailedRows(budget *Budget, mask *Node) *Node {
	if !mask.isFallible {
		return mask
	}
	boundary, _ := findBoundary(mask, func(node *Node) bool { return !node.isFallible }, func(node *Node) bool { return node.CanFail })
	operation := Operation{IsBoolean: true, IsVolatile: mask.dependsOnVolatile, newNestedKernel: func(budget *Budget) Kernel {
		runner, buffer := NewRunner(budget, boundary, []*Node{mask}), &column.Fixed[uint8]{}
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			return buffer, bisectFailedRows(runner, &column.Block{RowCount: rowCount, Vectors: operands}, buffer.Resize(rowCount))
		}
	}}
	return Apply(budget, mask.Type, operation, boundary...)
}

// bisectFailedRows sets results to the output of runner for block, and to 1 for each row that fails by itself.
func bisectFailedRows(runner *Runner, block *column.Block, results []uint8) error {
	outputs, err := runner.Run(block.Vectors, block.RowCount)
	switch middle := block.RowCount / 2; {
	case err == nil:
		copy(results, column.GetValues[uint8](outputs[0]))
	case runner.budget.ctx.Err() != nil:
		return runner.budget.ctx.Err()
	case errors.Is(err, errChunkTooLarge) || errcode.Is(err, errcode.MemoryLimitExceeded) || errcode.Is(err, errcode.TooManyRowsOrBytes):
		return err
	case block.RowCount == 1:
		results[0] = 1
	case block.RowCount > 1:
		if err := bisectFailedRows(runner, block.Slice(0, middle), results[:middle]); err != nil {
			return err
		}
		return bisectFailedRows(runner, block.Slice(middle, block.RowCount), results[middle:])
	}
	return nil
}
