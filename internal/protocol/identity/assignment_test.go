package identity_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

// replayReassignedRows returns the rows after the replay of an attempt with row 1 in partition a and row 2 in partition b.
// Its retry had them reversed, and has lost partition b.
func replayReassignedRows(replayed, retry manifest.BlockIdentity) []int {
	entries := manifesttest.CreateEntries()
	replayed.PartitionCount, retry.PartitionCount = 2, 2
	writes := entries[3].GetBlockWrites(manifest.InsertClock{})
	replayed.ContentHash, retry.ContentHash = writes[0].ContentHash, writes[0].ContentHash
	writes[0].BlockIdentity, writes[0].Partitions = retry, []string{"a"}
	verdict, _ := identity.Decide(manifesttest.ApplyEntries(entries), manifest.Block{BlockIdentity: replayed}, writes)
	rows := []int{2}
	for index, partition := range []string{"a", "b"} {
		if verdict.Kind != manifest.MovedBlock && !slices.Contains(verdict.SavedPartitions, partition) {
			rows = append(rows, index+1)
		}
	}
	return rows
}

func TestAssignmentHashMatchesNoOlderRecord(t *testing.T) {
	current := manifest.BlockIdentity{PartitionSetHash: 7, HasAssignmentHash: true}
	for _, older := range []manifest.BlockIdentity{{}, {PartitionSetHash: 7}} {
		for _, rows := range [][]int{replayReassignedRows(current, older), replayReassignedRows(older, current)} {
			if !slices.Equal(rows, []int{2}) {
				t.Errorf("PartitionSetHash %d: rows %v, expected only that of the retry", older.PartitionSetHash, rows)
			}
		}
	}
}
