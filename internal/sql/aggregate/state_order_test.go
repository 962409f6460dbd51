package aggregate

import (
	"bytes"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestSortedStatesDoNotDependOnOrderOfRows(t *testing.T) {
	for name, isSet := range map[string]bool{
		"uniq": true, "uniqExact": true, "uniqCombined": true, "uniqHLL12": true, "uniqOrNull": true, "quantileExact": true,
		"groupUniqArray": true, "topK": true, "sumDistinct": true, "groupArray": false,
	} {
		function, err := Resolve(name+"State", nil, []*column.Type{column.UInt64})
		require.NoError(t, err)
		computeSortedState := func(values ...uint64) []byte {
			accumulator := newAccumulator(function, 1)
			accumulator.Add(assignRows(make([]uint32, len(values))), []column.Vector{column.NewFixed(values...)})
			state := accumulator.GatherResults(t.Context(), []uint32{0}, 1).(*column.Strings).Get(0)
			sorted, err := SortStates(column.NewStrings("", string(state)), function.ResultType)
			require.NoError(t, err)
			if strings := sorted.(*column.Strings); len(strings.Get(0)) != 0 || len(strings.Get(1)) != len(state) {
				t.Fatalf("%s: sorted states %x and %x, expected an empty one and %d bytes", name, strings.Get(0), strings.Get(1), len(state))
			}
			return sorted.(*column.Strings).Get(1)
		}
		state := computeSortedState(7, 300, 1, 7)
		if isEqual := bytes.Equal(state, computeSortedState(1, 7, 7, 300)); isEqual != isSet {
			t.Errorf("%s: equal states for another order is %t, expected %t", name, isEqual, isSet)
		}
		if bytes.Equal(state, computeSortedState(7, 300, 2, 7)) {
			t.Errorf("%s: other rows have an equal state", name)
		}
	}
}
