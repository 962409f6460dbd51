package aggregate

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCancelledQuantilesOrderNoValues(t *testing.T) {
	const rowCount = 1<<20 + 2
	values := column.FillSequence(nil, rowCount)
	rand.New(rand.NewPCG(1, 2)).Shuffle(rowCount, func(i, j int) { values[i], values[j] = values[j], values[i] })
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, levelCount := range []int{1, 40} {
		for _, ctx := range []context.Context{t.Context(), cancelled} {
			function, err := Resolve("quantilesExact", slices.Repeat([]float64{0.25}, levelCount), []*column.Type{column.UInt32})
			require.NoError(t, err)
			accumulator := function.NewAccumulator().(*samples[uint32])
			accumulator.Grow(1)
			accumulator.Add(&hashtable.Assignment{RowCount: rowCount, IDs: make([]uint32, rowCount)}, []column.Vector{column.NewFixed(values...)})
			quantile := column.GetValues[uint32](accumulator.GatherResults(ctx, []uint32{0}, 1).(*column.Array).Elements)[0]
			if ctx == cancelled && !slices.Equal(accumulator.values[0], values) {
				t.Errorf("%d levels: the values were reordered after the cancellation", levelCount)
			} else if ctx != cancelled && quantile != rowCount/4 {
				t.Errorf("%d levels: quantile %d, expected %d", levelCount, quantile, rowCount/4)
			}
		}
	}
}
