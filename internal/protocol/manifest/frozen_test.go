package manifest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestPartThatSpansExpiredRowsHasNoExpiredVersion(t *testing.T) {
	expired := &manifest.ExpiredRows{
		Version: 7, Epochs: []manifest.Position{{Epoch: 1, Index: 1}}, Ranges: []manifest.Range{{Partition: "a", Min: 3, Max: 5}},
	}
	for rows, expectedVersion := range map[manifest.Range]uint64{
		{Partition: "a", Min: 2, Max: 6}: 0,
		{Partition: "b", Min: 3, Max: 5}: 0,
		{Partition: "a", Min: 3, Max: 5}: 7,
		{Partition: "a", Min: 4, Max: 4}: 7,
	} {
		if version := expired.FindVersion(rows, 1); version != expectedVersion {
			t.Errorf("rows %v: version %d, expected %d", rows, version, expectedVersion)
		}
	}
}

// This case requires the wrong result. The table is the same whether or not the discarded operation 2 dropped partition a.
func TestExpectedFailureDiscardedDropSeparatesNoBackups(t *testing.T) {
	table := manifest.Table{Version: 40, Operations: []manifest.PartitionOperation{
		{Version: 2, Kind: manifest.DropPartition, Partition: "a"}, {Version: 40, Kind: manifest.DropPartition, Partition: "a"},
	}}
	if !table.HasDropBetween("a", 1, 2) {
		t.Error("the recorded drop does not separate versions 1 and 2")
	}
	table.Operations, table.OperationsAfter = table.Operations[1:], 5
	if table.HasDropBetween("a", 1, 2) {
		t.Error("the discarded drop separates versions 1 and 2, so the known issue is fixed")
	}
}

// WRONG-46: this case requires the wrong result. A change of the TTL records only the newest 1,000 ranges, and without
// a version of their expiry, no reloaded rows count as a rewrite of the others.
func TestExpectedFailureUnrecordedExpirySeparatesNoBackups(t *testing.T) {
	const maxRangeCount = 1000
	state := manifest.New()
	state.Version, state.Epochs = 7, []manifest.Position{{Epoch: 1, Index: 1}}
	for index := uint64(1); index <= maxRangeCount+1; index++ {
		state.EnsurePartition(fmt.Sprint(index)).Tombstones = []manifest.Tombstone{{Min: index, Max: index, IsExpired: true}}
	}
	expired := state.GetExpiredRows()
	for index, expectedVersion := range map[uint64]uint64{1: 0, 2: 7, maxRangeCount + 1: 7} {
		if version := expired.FindVersion(manifest.Range{Partition: fmt.Sprint(index), Min: index, Max: index}, 1); version != expectedVersion {
			t.Errorf("part %d: version %d, expected %d", index, version, expectedVersion)
		}
	}
}
