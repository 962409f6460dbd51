package deletion

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func listVersions(deletes []schema.Delete) (versions []uint64) {
	for _, d := range deletes {
		versions = append(versions, d.Version)
	}
	return versions
}

func TestListUnapplied(t *testing.T) {
	all := []schema.Delete{{Version: 2}, {Version: 4}, {Version: 6}, {Version: 8}}
	logged := schema.Deletes{FinishedVersion: 4, Pending: all[2:3]}
	for appliedVersion, expected := range map[uint64][]uint64{1: {2, 4, 6}, 2: {4, 6}, 4: {6}, 6: nil} {
		for _, known := range [][]schema.Delete{all, all[:2]} { // The catalog is ahead of the log, or behind it.
			if actual, err := ListUnapplied(logged, &manifest.Table{Deletes: known}, appliedVersion); err != nil || !slices.Equal(listVersions(actual), expected) {
				t.Errorf("with %d deletes in the catalog, a file at version %d lacks %v with error %v, expected %v", len(known), appliedVersion, listVersions(actual), err, expected)
			}
		}
		if _, err := ListUnapplied(logged, &manifest.Table{Deletes: all[:1]}, appliedVersion); errors.Is(err, ErrCatalogBehind) != (appliedVersion < 4) {
			t.Errorf("with an old catalog, a file at version %d has the error %v", appliedVersion, err)
		}
	}
}

func TestExpiryReplacesOnlyThoseThatItIncludes(t *testing.T) {
	earlier := schema.Delete{Version: 3, UnixTime: 10, Expiry: &schema.Expiry{TTL: "time"}}
	for name, change := range map[string]func(*schema.Delete){
		"":                func(*schema.Delete) {},
		"a DELETE":        func(d *schema.Delete) { d.Expiry = nil },
		"an earlier time": func(d *schema.Delete) { d.UnixTime = 9 },
		"one partition":   func(d *schema.Delete) { d.PartitionID = "1" },
		"another TTL":     func(d *schema.Delete) { d.Expiry.TTL = "time + 1" },
		"other functions": func(d *schema.Delete) { d.Expiry.FunctionVersion = 1 },
		"fewer inserts":   func(d *schema.Delete) { d.Expiry.EndVersion = 2 },
		"a later detach":  func(d *schema.Delete) { d.Expiry.DetachVersions = map[string]uint64{"1": 4} },
	} {
		added, expected := schema.Delete{Version: 5, UnixTime: 20, Expiry: &schema.Expiry{TTL: "time"}}, []uint64{3, 5}
		if change(&added); name == "" {
			expected = expected[1:]
		}
		if actual := listVersions(AppendDelete([]schema.Delete{earlier}, added)); !slices.Equal(actual, expected) {
			t.Errorf("with %q, the deletes are %v, expected %v", name, actual, expected)
		}
	}
}

func TestReopenKeepsFinishedVersionBelowPendingDeletes(t *testing.T) {
	deletes := []schema.Delete{{Version: 2}, {Version: 4, ReissuedVersion: 10}, {Version: 6, ReissuedVersion: 10}, {Version: 12}, {Version: 14}}
	state := schema.Deletes{FinishedVersion: 12, Pending: deletes[4:]}
	for version, expected := range map[uint64]string{
		0: "12 [14 false]", 14: "12 [14 false]", 12: "10 [12 true 14 false]", 6: "2 [4 true 6 true 12 true 14 false]", 2: "0 [2 true 4 true 6 true 12 true 14 false]",
	} {
		_, reopened := Reopen(deletes, state, version)
		var pending []any
		for _, d := range reopened.Pending {
			pending = append(pending, d.Version, d.IsReopened)
		}
		if actual := fmt.Sprint(reopened.FinishedVersion, pending); actual != expected {
			t.Errorf("version %d: %s, expected %s", version, actual, expected)
		}
	}
}

func TestOnlyDeletesKeepExpiredParts(t *testing.T) {
	earlier, later := &schema.Table{Version: 2, TTL: "time"}, schema.Table{Version: 4, TTL: "time", Deletes: schema.Deletes{FinishedVersion: 3}}
	if !KeepsExpiredParts(earlier, &later, []manifest.PartitionOperation{{Kind: manifest.DeleteRows}}) {
		t.Error("a DELETE voids the search for expired parts")
	}
	if KeepsExpiredParts(earlier, &later, []manifest.PartitionOperation{{Kind: manifest.DetachPartition}}) {
		t.Error("a part can be dropped after its detach")
	}
	if later.TTL = ""; KeepsExpiredParts(earlier, &later, nil) {
		t.Error("a part can be dropped after REMOVE TTL")
	}
}
