package manifest

import (
	"slices"
	"testing"
)

func TestChangeOfGeneration(t *testing.T) {
	table := &Table{Version: 9, Definition: []byte("{}"), GenerationIDs: []uint64{11, 12}, Operations: []PartitionOperation{{Version: 9, Kind: DropPartition}}}
	for loggedID, expected := range map[uint64]struct {
		needsConfirmation bool
		dropCount         int
	}{0: {true, 1}, 11: {true, 1}, 12: {false, 1}, 13: {true, 0}} {
		m := New()
		m.Version, m.GenerationID = 5, loggedID
		if isRefused := m.PlanChange(table, false) == nil; isRefused != expected.needsConfirmation {
			t.Errorf("generation %d: an unconfirmed table is refused: %t", loggedID, isRefused)
		}
		change := m.PlanChange(table, true)
		if m.applyChange(change); len(change.Operations) != expected.dropCount || !m.IsAt(table) {
			t.Errorf("generation %d: change %+v, expected %d drops and the table's generation", loggedID, change, expected.dropCount)
		}
	}
}

// A history from part files takes all operations of its table in one entry, which must fit in a request to etcd.
func TestFirstChangeAfterRebuildOmitsRepeatedOperations(t *testing.T) {
	const deleteCount = 150_000
	table := &Table{Definition: []byte("{}")}
	addOperation := func(kind Operation, partitionID string) {
		table.Version++
		table.Operations = append(table.Operations, PartitionOperation{Version: table.Version, Kind: kind, Partition: partitionID})
	}
	addOperation(StopMerges, "1")
	for range deleteCount {
		addOperation(DeleteRows, "")
	}
	addOperation(StartMerges, "1")
	addOperation(StopMerges, "2")
	addOperation(StopMerges, "1")
	addOperation(StartMerges, "2")
	m := New()
	m.RebuiltIn = 1
	change := m.PlanChange(table, true)
	if sizeBytes := len(EncodeValue(change)); sizeBytes > 1<<20 {
		t.Fatalf("the change has %d bytes", sizeBytes)
	}
	if expected := table.Operations[deleteCount:]; !slices.Equal(change.Operations, expected) {
		t.Errorf("operations %v, expected %v", change.Operations, expected)
	}
	if m.applyChange(change); !m.IsAt(table) || !m.Partitions["1"].MergesStopped || m.Partitions["2"].MergesStopped {
		t.Errorf("version %d, expected %d, with merges stopped only in partition 1", m.Version, table.Version)
	}
}
