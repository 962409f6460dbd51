package ddl

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func applyEntry(state *manifest.Manifest, entry *manifest.Entry) {
	entry.AssignPosition(state.Head, 1)
	state.Apply(entry)
}

func createInsert(partitionID string) *manifest.Entry {
	return &manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: partitionID, RowCount: 1}}}}
}

func createAssumedLoss() *manifest.Entry {
	return &manifest.Entry{EpochStart: &manifest.EpochStart{AssumedLost: manifest.ReplicaSet(0).With(2)}}
}

// describeParts returns the partition of each part, with a "d" if the part is detached.
func describeParts(state *manifest.Manifest) string {
	var names []string
	for _, partition := range state.ListPartitions() {
		for _, part := range partition.Parts {
			if names = append(names, partition.ID); part.Max <= partition.DetachedThrough {
				names[len(names)-1] += "d"
			}
		}
	}
	return strings.Join(names, " ")
}

// The group has one part in each of the partitions 1 and 2, and has lost the statements, which the catalog has pruned.
func TestGroupRepeatsMissedOperationsOnlyOnOlderRows(t *testing.T) {
	const alter = "ALTER TABLE t "
	drop, detach, attach := alter+"DROP PARTITION 1", alter+"DETACH PARTITION 1", alter+"ATTACH PARTITION 1"
	for name, test := range map[string]struct {
		statements []string
		entries    []*manifest.Entry
		expected   string
	}{
		"drop":                 {[]string{drop, alter + "ADD COLUMN b UInt8"}, []*manifest.Entry{createAssumedLoss(), {}, createAssumedLoss()}, "2"},
		"truncate":             {[]string{"TRUNCATE TABLE t"}, []*manifest.Entry{createAssumedLoss()}, ""},
		"detach":               {[]string{detach, "TRUNCATE TABLE t"}, []*manifest.Entry{createAssumedLoss()}, "1d"},
		"attach":               {[]string{detach, drop, attach}, []*manifest.Entry{createAssumedLoss()}, "1 2"},
		"later insert":         {[]string{drop}, []*manifest.Entry{createAssumedLoss(), createInsert("1"), createAssumedLoss()}, "1 1 2"},
		"later duplicate":      {[]string{drop}, []*manifest.Entry{createAssumedLoss(), {HasDuplicate: true}}, "1 2"},
		"no assumed loss":      {[]string{drop}, []*manifest.Entry{{EpochStart: &manifest.EpochStart{}}}, "1 2"},
		"most operations":      {slices.Repeat([]string{drop}, recentOperationCount), []*manifest.Entry{createAssumedLoss()}, "2"},
		"forgotten operations": {append([]string{detach}, slices.Repeat([]string{drop}, recentOperationCount)...), []*manifest.Entry{createAssumedLoss()}, "1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCatalog(t, "CREATE TABLE t (a UInt32) PARTITION BY a ORDER BY a", alter+"DROP PARTITION 2")
			uuid, state := c.state.ListStoredTables()[0].UUID, manifest.New()
			advanceGroup := func() {
				for change := c.state.PlanGroupChange(uuid, state.Version); change != nil; change = c.state.PlanGroupChange(uuid, state.Version) {
					applyEntry(state, &manifest.Entry{Change: change})
				}
			}
			advanceGroup()
			applyEntry(state, createInsert("1"))
			applyEntry(state, createInsert("2"))
			for index, statement := range test.statements {
				require.NoError(t, c.execute(t, statement))
				versions := slices.Repeat([]uint64{c.state.FindTableByUUID(uuid).Definition.Version}, testShardCount)
				c.apply(t, c.state.PlanPruning(map[string][]uint64{uuid: versions}, strconv.Itoa(index)))
			}
			forkIndex := state.Index() + 1
			for _, entry := range test.entries {
				applyEntry(state, entry)
			}
			advanceGroup()
			if actual := describeParts(state); actual != test.expected {
				t.Errorf("parts %q, expected %q", actual, test.expected)
			}
			if state.HasDropSince("1", forkIndex) || state.AssumedLostAt != 0 {
				t.Errorf("the manifest %+v would refuse the salvage of later rows, or repeat operations again", state.Summary)
			}
		})
	}
}
