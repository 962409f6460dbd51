package operator

import (
	"cmp"
	"context"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// NewNumbers returns the stream of numbers. fields has one UInt64 column or none.
func (e *Environment) NewNumbers(numbers *plan.Numbers, fields []column.Field, countRows func(rowCount int) error) Stream {
	workerCount := 1
	if numbers.IsParallel {
		workerCount = e.ThreadCount
	}
	return Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		var taken atomic.Uint64
		return RunWorkers(ctx, workerCount, func(ctx context.Context, _ int) error {
			consume, values := newConsumer(), make([]uint64, min(numbers.Count, BlockRows))
			for start := taken.Add(BlockRows) - BlockRows; start < numbers.Count; start = taken.Add(BlockRows) - BlockRows {
				values = values[:min(numbers.Count-start, BlockRows)]
				for index := range values {
					values[index] = numbers.Start + start + uint64(index)
				}
				if err := cmp.Or(ctx.Err(), countRows(len(values))); err != nil {
					return err
				}
				if err := consume(&column.Block{RowCount: len(values), Vectors: []column.Vector{column.NewFixed(values...)}[:len(fields)]}); err != nil {
					return err
				}
			}
			return nil
		})
	}}
}

// Concatenate returns the rows of each of inputs in turn. Their columns match fields by position.
func Concatenate(fields []column.Field, inputs []Stream) Stream {
	return Stream{Fields: fields, GetTotals: selectFirstTotals(inputs), Run: func(ctx context.Context, newConsumer func() Consumer) error {
		for _, input := range inputs {
			if err := input.Run(ctx, newConsumer); err != nil {
				return err
			}
		}
		return nil
	}}
}
