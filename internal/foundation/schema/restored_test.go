package schema

import (
	"slices"
	"testing"
)

func TestFindUnappliedDelete(t *testing.T) {
	var applied DeleteSet
	for _, added := range []DeleteRange{{After: 12, Last: 15}, {Last: 4}, {After: 15, Last: 18}, {After: 4, Last: 7}, {}} {
		applied = applied.Add("other", added)
	}
	if expected := []DeleteRange{{Last: 7}, {After: 12, Last: 18}}; !slices.Equal(applied["other"], expected) {
		t.Fatalf("ranges %v, expected %v", applied["other"], expected)
	}
	restored := &Restored{
		SourceUUID: "source", Version: 10, Deletes: []RestoredDeletes{{TableUUID: "source", Versions: []uint64{30}}},
		AppliedDeletes: applied.Add("source", DeleteRange{After: 8, Last: 30}),
	}
	for _, test := range []struct {
		tableUUID       string
		required        DeleteRange
		expectedVersion uint64
	}{
		{"other", DeleteRange{Last: 4}, 0},
		{"other", DeleteRange{After: 12, Last: 15}, 0},
		{"other", DeleteRange{Last: 12}, 12},
		{"other", DeleteRange{Last: 18}, 12},
		{"other", DeleteRange{After: 18, Last: 20}, 20},
		{"unknown", DeleteRange{Last: 4}, 4},
		{"source", DeleteRange{Last: 8}, 0},
		{"source", DeleteRange{Last: 30}, 0},
		{"source", DeleteRange{Last: 21}, 21}, // Of a clone.
	} {
		if version := restored.FindUnappliedDelete(test.tableUUID, test.required); version != test.expectedVersion {
			t.Errorf("table %s, range %v: version %d, expected %d", test.tableUUID, test.required, version, test.expectedVersion)
		}
	}
}
