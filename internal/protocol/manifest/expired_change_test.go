package manifest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Only a leader on 76083bc logs Change.Expired. Its followers and later readers of its log must remove the same parts.
func TestChangeOfPreviousReleaseRemovesExpiredParts(t *testing.T) {
	state := manifest.New()
	insert := manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: "a", RowCount: 1}}}}
	change := manifest.Entry{Change: &manifest.Change{Version: 1, Expired: []manifest.Range{{Partition: "a", Min: 2, Max: 3}}}}
	for _, entry := range []manifest.Entry{insert, insert, insert, insert, change} {
		entry.AssignPosition(state.Head, 1)
		state.Apply(&entry)
	}
	if parts := state.Partitions["a"].Parts; len(parts) != 2 || parts[0].Min != 1 || parts[1].Min != 4 {
		t.Errorf("parts %+v, expected those at the indexes 1 and 4", parts)
	}
}
