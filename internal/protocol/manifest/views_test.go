package manifest

import (
	"slices"
	"testing"
)

func TestRestoredDropsCountOnlyAfterLossOfIndex(t *testing.T) {
	table := &Table{RestoredDrops: []string{"1"}}
	for name, test := range map[string]struct {
		forcedIn  Epoch
		indexedAt uint64
		isLost    bool
	}{
		"no forced restore":            {0, 5, false},
		"forced after the RESTORE":     {2, 5, false},
		"forced history lacks RESTORE": {2, 11, true},
	} {
		state := New()
		state.Epochs = []Position{{Epoch: 1, Index: 1}, {Epoch: 2, Index: 10}}
		state.ForcedIn, state.IndexedAt, state.Views.UnknownBelow = test.forcedIn, test.indexedAt, 1
		mayHaveForgotten, partitions := state.MayHaveForgottenRows(table, InsertClock{}, Window{}), state.ListForgottenPartitions(table)
		if mayHaveForgotten != test.isLost || slices.Contains(partitions, "1") != test.isLost {
			t.Errorf("%s: MayHaveForgottenRows %t and partitions %v, expected a loss: %t", name, mayHaveForgotten, partitions, test.isLost)
		}
	}
}
