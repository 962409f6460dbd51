package operator

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file carries the row of WITH TOTALS through the steps that do not map one row to one row.

// FindTotals returns the row of WITH TOTALS after Run, or nil if the stream has none.
func (s Stream) FindTotals() (*column.Block, error) {
	if s.GetTotals == nil {
		return nil, nil
	}
	return s.GetTotals()
}

// runUntilTotals runs input up to its first row, which follows the computation of the totals, and discards that row.
// It does not run an input without totals.
func runUntilTotals(ctx context.Context, input Stream) error {
	if input.GetTotals == nil {
		return nil
	}
	return applyLimit(input, plan.Limit{Count: 1}, false).RunSerial(ctx, func(*column.Block) error { return nil })
}

// joinTotals puts the totals of both sides of a join in one row. A side without totals has default values.
func joinTotals(left Stream, right plan.Data) func() (*column.Block, error) {
	if left.GetTotals == nil && right.Totals == nil {
		return nil
	}
	return func() (*column.Block, error) {
		totals, err := left.FindTotals()
		if err != nil || totals == nil && right.Totals == nil {
			return nil, err
		}
		return concatenateColumns(cmp.Or(totals, newDefaultBlock(left.Fields, 1)), cmp.Or(right.Totals, newDefaultBlock(right.Fields, 1))), nil
	}
}

// selectFirstTotals gives a union the totals of the first branch that has any.
func selectFirstTotals(branches []Stream) func() (*column.Block, error) {
	if !slices.ContainsFunc(branches, func(branch Stream) bool { return branch.GetTotals != nil }) {
		return nil
	}
	return func() (*column.Block, error) {
		for _, branch := range branches {
			if totals, err := branch.FindTotals(); totals != nil || err != nil {
				return totals, err
			}
		}
		return nil, nil
	}
}

// applyWithTotals returns apply(input). Its totals are the first row, if any, that apply makes of those of input.
func applyWithTotals(input Stream, apply func(Stream) Stream) Stream {
	output := apply(input)
	if input.GetTotals == nil {
		return output
	}
	output.GetTotals = func() (first *column.Block, err error) {
		totals, err := input.FindTotals()
		if totals == nil || err != nil {
			return nil, err
		}
		source := Stream{Fields: input.Fields, Run: func(_ context.Context, newConsumer func() Consumer) error { return newConsumer()(totals) }}
		err = applyLimit(apply(source), plan.Limit{Count: 1}, false).RunSerial(context.Background(), func(block *column.Block) error {
			first = expandBlock(block.Gather([]uint32{0}))
			return nil
		})
		return first, err
	}
	return output
}
