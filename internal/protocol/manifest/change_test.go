package manifest

import "testing"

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
