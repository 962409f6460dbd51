package operator

import (
	"cmp"
	"context"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// minimumPrunedNumbers is the length from which a sequence is worth the range analysis of its filter.
const minimumPrunedNumbers = 1 << 30

// numberSequence divides numbers into blocks. It is safe for concurrent use.
type numberSequence struct {
	mutex     sync.Mutex
	remaining plan.Numbers
	filter    *expr.RangeAnalyzer // Optional.
}

// takeBlock returns the next block in which the filter can accept a number. count is 0 at the end.
func (s *numberSequence) takeBlock(ctx context.Context) (start, count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for length := uint64(BlockRows); ctx.Err() == nil; {
		start, count = s.remaining.Start, min(s.remaining.Count, length)
		isRejected := s.isRejected(start, count)
		if !isRejected && count > BlockRows {
			length = max(count/2, BlockRows)
			continue
		}
		if s.remaining.Start, s.remaining.Count = start+count, s.remaining.Count-count; !isRejected {
			return start, count
		}
		length = max(length, 2*length)
	}
	return 0, 0
}

func (s *numberSequence) isRejected(start, count uint64) bool {
	last := start + count - 1
	if s.filter == nil || count == 0 || last < start {
		return false
	}
	return s.filter.Analyze([]expr.Range{{Minimums: column.NewFixed(start), Maximums: column.NewFixed(last)}}, 1)[0] == expr.Never
}

// NewNumbers returns the stream of numbers. fields has one UInt64 column or none. It can omit the numbers that a leading
// filter of steps rejects.
func (e *Environment) NewNumbers(numbers *plan.Numbers, fields []column.Field, steps []plan.Step, countRows func(rowCount int) error) Stream {
	workerCount := 1
	if numbers.IsParallel {
		workerCount = e.ThreadCount
	}
	return Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		sequence := numberSequence{remaining: *numbers}
		if numbers.Count >= minimumPrunedNumbers && len(steps) > 0 && steps[0].Filter != nil {
			program, err := expr.CompileFilter(steps[0].Filter.Expression, fields, e.Options)
			if err != nil {
				return err
			}
			defer program.Release()
			sequence.filter = program.NewRangeAnalyzer()
		}
		return RunWorkers(ctx, workerCount, func(ctx context.Context, _ int) error {
			consume, values := newConsumer(), make([]uint64, min(numbers.Count, BlockRows))
			for start, count := sequence.takeBlock(ctx); count > 0; start, count = sequence.takeBlock(ctx) {
				values = values[:count]
				for index := range values {
					values[index] = start + uint64(index)
				}
				if err := cmp.Or(ctx.Err(), countRows(len(values))); err != nil {
					return err
				}
				if err := consume(&column.Block{RowCount: len(values), Vectors: []column.Vector{column.NewFixed(values...)}[:len(fields)]}); err != nil {
					return err
				}
			}
			return ctx.Err()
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
