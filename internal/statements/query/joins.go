package query

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// collectRightSide runs the right side of join, unless it has run already, and reports whether its rows are in memory.
func (x *execution) collectRightSide(ctx context.Context, join *plan.Join) (isInMemory bool, err error) {
	if _, isInMemory = x.environment.Data[join.RightName]; isInMemory || slices.Contains(x.largeJoinSides, join.RightName) {
		return isInMemory, nil
	}
	rowsBeforeLimit := x.environment.RowsBeforeLimit.Load()
	right, err := x.buildPipeline(ctx, join.Right)
	if err != nil {
		return false, err
	}
	var rows *column.Block
	err = x.runWithoutSlot(ctx, func() error {
		rows, err = x.environment.CollectJoinSide(ctx, right, join.RightKeys)
		return err
	})
	if errors.Is(err, operator.ErrTableFull) {
		x.largeJoinSides = append(x.largeJoinSides, join.RightName)
		x.environment.RowsBeforeLimit.Store(rowsBeforeLimit) // The side runs again.
		return false, nil
	} else if err != nil {
		return false, err
	}
	totals, err := right.FindTotals()
	x.AddData(join.RightName, plan.Data{Kind: plan.JoinData, Fields: right.Fields, Block: rows, Totals: totals})
	return true, err
}

// buildLargeJoin is buildPipeline if the step with the given index is the last join whose right side exceeds the memory.
// If the left side fits, the shards of the right side get it. Otherwise the coordinator partitions both sides on disk.
func (x *execution) buildLargeJoin(ctx context.Context, pipeline *plan.Pipeline, index int) (operator.Stream, error) {
	step := pipeline.Steps[index]
	if step.Join.CanSwapSides() {
		swapped := pipeline.SwapJoin(index)
		if isInMemory, err := x.collectRightSide(ctx, swapped.Steps[len(step.Join.Right.Steps)].Join); err != nil {
			return operator.Stream{}, err
		} else if isInMemory {
			return x.buildPipeline(ctx, swapped)
		}
	}
	left, err := x.buildPipeline(ctx, pipeline.GetPrefix(index))
	if err != nil {
		return operator.Stream{}, err
	}
	right, err := x.buildPipeline(ctx, step.Join.Right)
	if err != nil {
		return operator.Stream{}, err
	}
	return x.applySteps(x.environment.JoinOnDisk(left, right, step.Join).Select(step.Output), pipeline.Steps[index+1:], pipeline.Output)
}
