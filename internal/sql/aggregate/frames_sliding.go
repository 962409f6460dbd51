package aggregate

import (
	"context"
	"math/bits"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

// This file computes overlapping frames for the functions whose result takes time proportional to their state. It keeps a
// structure from which rows can also be removed, and so is exact where the accumulator approximates.

// slideFrame calls update with 1 for each row that enters the frame and with -1 for each that leaves it. It calls emit
// whenever the rows are those of the next of frames.
func slideFrame(frames []Frame, reserve Reserver, update func(row uint32, delta int32), emit func()) error {
	var current Frame
	for index, frame := range frames {
		if index%maximumChunkFrames == 0 {
			if err := reserve(0); err != nil {
				return err
			}
		}
		for ; current.End < frame.End; current.End++ {
			update(current.End, 1)
		}
		for ; current.Start < frame.Start; current.Start++ {
			update(current.Start, -1)
		}
		emit()
	}
	return nil
}

// withSlidingCount sets slideFrames for the result of resolve, which counts distinct arguments.
func withSlidingCount(resolve func(call) (*Function, error)) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		function, err := resolve(c)
		if err == nil {
			function.slideFrames = c.slideDistinctCount
		}
		return function, err
	}
}

func (c call) slideDistinctCount(_ context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
	rows, table := &column.Block{RowCount: arguments[0].Len(), Vectors: arguments}, hashtable.New(c.types)
	reserve = reserve.add(8*rows.RowCount + 8*len(frames))
	ids := make([]uint32, 0, rows.RowCount)
	for len(ids) < rows.RowCount {
		chunk := rows.Slice(len(ids), min(len(ids)+maximumChunkFrames, rows.RowCount))
		ids = append(ids, table.Insert(chunk.Vectors, chunk.RowCount).GetRowIDs()...)
		if err := reserve(table.SizeBytes()); err != nil {
			return nil, err
		}
	}
	occurrences, results, distinctCount := make([]int32, table.Len()), make([]uint64, 0, len(frames)), uint64(0)
	err := slideFrame(frames, reserve, func(row uint32, delta int32) {
		count := &occurrences[ids[row]]
		distinctCount += uint64(min(*count+delta, 1) - min(*count, 1))
		*count += delta
	}, func() { results = append(results, distinctCount) })
	return column.NewFixed(results...), err
}

// rankSet is a Fenwick tree over a set of integers from 0. Its element 0 is unused.
type rankSet []int32

func (s rankSet) update(rank uint32, delta int32) {
	for index := int(rank) + 1; index < len(s); index += index & -index {
		s[index] += delta
	}
}

// findMember returns the member that has smallerCount members before it.
func (s rankSet) findMember(smallerCount int) (rank int) {
	for step := 1 << bits.Len(uint(len(s))); step > 0; step /= 2 {
		if rank+step < len(s) && int(s[rank+step]) <= smallerCount {
			rank += step
			smallerCount -= int(s[rank])
		}
	}
	return rank
}

// quantileSlider is implemented by every instance of samples.
type quantileSlider interface {
	slideQuantiles(ctx context.Context, frames []Frame, argument column.Vector, reserve Reserver) (column.Vector, error)
}

func (s *samples[T]) slideQuantiles(ctx context.Context, frames []Frame, argument column.Vector, reserve Reserver) (column.Vector, error) {
	const sortRowBytes, quantileBytes = 32, 32
	values := column.GetValues[T](argument)
	if err := reserve(sortRowBytes*len(values) + quantileBytes*len(frames)*len(s.levels)); err != nil {
		return nil, err
	}
	order, err := sortkey.SortContext(ctx, []sortkey.Column{{Vector: argument, Type: &column.Type{Kind: findNumberKind(argument)}}}, len(values))
	if err != nil {
		return nil, err
	}
	ranks, members, memberCount := make([]uint32, len(values)), make(rankSet, len(values)+1), 0
	for rank, row := range order {
		ranks[row] = uint32(rank)
	}
	results := quantileList[T]{quantileOptions: s.quantileOptions}
	getValue := func(rank int) T { return values[order[members.findMember(rank)]] }
	err = slideFrame(frames, reserve, func(row uint32, delta int32) {
		if !isNaN(values[row]) {
			members.update(ranks[row], delta)
			memberCount += int(delta)
		}
	}, func() { results.addGroup(memberCount, getValue, getValue) })
	return results.getVector(), err
}

// slideFiltered is slideFrames of the result of filterRows.
func slideFiltered(inner *Function, hasCondition bool) frameEvaluator {
	if inner.slideFrames == nil {
		return nil
	}
	return func(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
		rowCount, filter := arguments[0].Len(), rowFilter{hasCondition: hasCondition}
		reserve = reserve.add(column.MeasureExpanded(arguments...) + 9*rowCount + getCapacityBytes(frames))
		if err := reserve(0); err != nil {
			return nil, err
		}
		rows, keptCounts := make([]uint32, 0, rowCount), make([]uint32, rowCount+1)
		for row, flag := range filter.splitArguments(arguments, rowCount) {
			if flag != 0 {
				rows = append(rows, uint32(row))
			}
			keptCounts[row+1] = uint32(len(rows))
		}
		frames = column.MapSlice(frames, func(frame Frame) Frame { return Frame{keptCounts[frame.Start], keptCounts[frame.End]} })
		return inner.EvaluateFrames(ctx, frames, (&column.Block{Vectors: filter.arguments}).Gather(rows).Vectors, reserve)
	}
}

// slideElements is slideFrames of the combinator -Array.
func slideElements(inner *Function) frameEvaluator {
	if inner.slideFrames == nil {
		return nil
	}
	return func(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
		array := arguments[0].(*column.Array)
		frames = column.MapSlice(frames, func(frame Frame) Frame {
			return Frame{array.Offsets[frame.Start] - array.Offsets[0], array.Offsets[frame.End] - array.Offsets[0]}
		})
		return inner.EvaluateFrames(ctx, frames, []column.Vector{array.UsedElements()}, reserve.add(getCapacityBytes(frames)))
	}
}

// slideCombined is slideFrames of the result of combine.
func slideCombined(parts []*Function, finish func(results []column.Vector) column.Vector) frameEvaluator {
	if !slices.ContainsFunc(parts, func(part *Function) bool { return part.slideFrames != nil }) {
		return nil
	}
	return func(ctx context.Context, frames []Frame, arguments []column.Vector, reserve Reserver) (column.Vector, error) {
		var results []column.Vector
		for _, part := range parts {
			result, err := part.EvaluateFrames(ctx, frames, arguments, reserve)
			if err != nil {
				return nil, err
			}
			results, reserve = append(results, result), reserve.add(column.MeasureCapacity(result))
		}
		return finish(results), nil
	}
}
