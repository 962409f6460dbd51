package aggregate

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCancelledTopKOrdersNoValues(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	function, err := Resolve("topK", []float64{1}, []*column.Type{column.UInt32})
	require.NoError(t, err)
	accumulator := function.NewAccumulator()
	accumulator.Grow(1)
	accumulator.Add(&hashtable.Assignment{RowCount: 3, IDs: make([]uint32, 3)}, []column.Vector{column.NewFixed[uint32](5, 7, 7)})
	for ctx, expected := range map[context.Context]uint32{t.Context(): 7, cancelled: 5} {
		if actual := column.GetValues[uint32](accumulator.GatherResults(ctx, []uint32{0}, 1).(*column.Array).Elements)[0]; actual != expected {
			t.Errorf("context error %v: first value %d, expected %d", ctx.Err(), actual, expected)
		}
	}
}
