package manifest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestAbsentPartitionOfIncompleteInsertIsNotAmbiguous(t *testing.T) {
	for name, test := range map[string]struct {
		frozenPartition    string
		partitionCount     uint32
		expectedRangeCount int // The block ID and its alias each have a record.
	}{
		"absent partition":                   {"b", 2, 0},
		"present partition":                  {"a", 2, 2},
		"complete insert in other partition": {"b", 1, 2},
	} {
		state, entry := manifest.New(), createTokenlessEntry(0)
		entry.Insert.Blocks[0].PartitionCount = test.partitionCount
		writes := applyAtSeconds(state, 10, entry)
		block := manifest.Block{BlockIdentity: entry.Insert.Blocks[0].BlockIdentity}
		rows := state.ListAmbiguousRows(block, manifest.Range{Partition: test.frozenPartition, Min: 5, Max: 5}, 2, writes)
		if len(rows) != test.expectedRangeCount {
			t.Errorf("%s: ambiguous rows %v, expected %d ranges", name, rows, test.expectedRangeCount)
		}
	}
}
