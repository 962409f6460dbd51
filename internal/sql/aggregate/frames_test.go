package aggregate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// listFrames returns the frame of each row from startOffset to endOffset, in partitions of partitionRows.
func listFrames(rowCount, partitionRows, startOffset, endOffset int) (frames []Frame) {
	for row := range rowCount {
		first := row - row%partitionRows
		clamp := func(index int) uint32 { return uint32(min(max(index, first), first+partitionRows, rowCount)) }
		frames = append(frames, Frame{clamp(row + startOffset), clamp(row + endOffset + 1)})
	}
	return frames
}

func TestFramesEqualSeparateAggregations(t *testing.T) {
	const rowCount = 700
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range strings.Fields("count sum max any anyLast groupArray uniq uniqExact uniqExactIf uniqOrNull median medianExactIf sumDistinct") {
		for _, valueType := range []*column.Type{column.Int16, column.UInt8.WithNullable(true)} {
			types := []*column.Type{valueType}
			if strings.HasSuffix(name, "If") {
				types = append(types, column.Bool)
			}
			function := resolveFunction(t, name, nil, types...)
			rows := newRows(column.MapSlice(types, func(t *column.Type) column.Vector { return vectortest.Generate(random, t, rowCount) })...)
			for _, offsets := range [][2]int{{-2, 1}, {-rowCount, 0}, {-rowCount, -5}, {0, rowCount}, {-63, 0}, {-300, -7}, {9, 140}} {
				frames, expected := listFrames(rowCount, 333, offsets[0], offsets[1]), column.NewVector(function.ResultType)
				for _, frame := range frames {
					accumulator := newAccumulator(function, 1)
					accumulator.Add(assignRows(make([]uint32, frame.getRowCount())), rows.Slice(int(frame.Start), int(frame.End)).Vectors)
					expected.AppendRange(accumulator.GatherResults(t.Context(), []uint32{0}, 1), 0, 1)
				}
				actual, err := function.EvaluateFrames(t.Context(), frames, rows.Vectors, func(int) error { return nil })
				require.NoError(t, err)
				vectortest.CheckEqual(t, fmt.Sprintf("%s of %s over %v", name, valueType, offsets), actual, expected)
			}
		}
	}
}

// inputCounter counts the rows and states that an accumulator gets.
type inputCounter struct {
	Accumulator
	count *int
}

func (c inputCounter) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	*c.count += groups.RowCount
	c.Accumulator.Add(groups, arguments)
}

func (c inputCounter) MergeStates(ids []uint32, states column.Vector) error {
	*c.count += len(ids)
	return c.Accumulator.MergeStates(ids, states)
}

func TestWorkForOneFrameIsLogarithmic(t *testing.T) {
	const levelCount = 15
	const rowCount = 1 << levelCount
	for _, offsets := range [][2]int{{-rowCount, 0}, {0, rowCount}, {-5000, 5000}} {
		inputCount, sum := 0, resolveFunction(t, "sum", nil, column.UInt64)
		counted := *sum
		counted.NewAccumulator = func() Accumulator { return inputCounter{sum.NewAccumulator(), &inputCount} }
		frames := listFrames(rowCount, rowCount, offsets[0], offsets[1])
		_, err := counted.EvaluateFrames(t.Context(), frames, generateNumbers(rowCount).Vectors, func(int) error { return nil })
		if maximumCount := 2 * (leafRows + levelCount) * rowCount; err != nil || inputCount > maximumCount {
			t.Errorf("offsets %v: %d rows and states, error %v; expected at most %d", offsets, inputCount, err, maximumCount)
		}
	}
}
