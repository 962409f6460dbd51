package identity_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

func TestWindowExcludesOutages(t *testing.T) {
	const hour, day = 3600, 86400 // The leader is available during a gap of an hour, and not during one of a day.
	for name, test := range map[string]struct {
		window     manifest.Window
		gapSeconds []int64 // Before each later insert.
		expected   manifest.VerdictKind
	}{
		"permanent":          {manifest.Window{}, []int64{10, 10, 10, 10}, manifest.DuplicateBlock},
		"within the time":    {manifest.Window{Seconds: 30}, []int64{10, 10, 10}, manifest.DuplicateBlock},
		"after the time":     {manifest.Window{Seconds: 30}, []int64{10, 10, 10, 1}, manifest.NewBlock},
		"after an outage":    {manifest.Window{Seconds: 30}, []int64{day, 0, 0, 1}, manifest.DuplicateBlock},
		"after an idle hour": {manifest.Window{Seconds: 30}, []int64{hour}, manifest.NewBlock},
		"after a clock step": {manifest.Window{Seconds: 30}, []int64{day, -day, 1}, manifest.DuplicateBlock},
		"within the count":   {manifest.Window{Count: 3}, []int64{0, 0}, manifest.DuplicateBlock},
		"after the count":    {manifest.Window{Count: 3}, []int64{0, 0, 0}, manifest.NewBlock},
	} {
		state, unixTime := manifest.New(), int64(1_800_000_000)
		insert := func(id byte, gapSeconds int64) []manifest.BlockWrite {
			unixTime += gapSeconds
			entry := &manifest.Entry{UnixTime: unixTime, Insert: &manifest.Insert{
				Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{ID: schema.BlockID{id}, Parts: []int{0}}},
			}}
			if gapSeconds == hour {
				entry.Insert.AvailableSeconds = hour
			}
			entry.AssignPosition(state.Head, 1)
			state.Apply(entry)
			return entry.GetBlockWrites(state.InsertClock)
		}
		writes := insert(1, 0)
		for _, gapSeconds := range test.gapSeconds {
			insert(2, gapSeconds)
		}
		verdict, _ := identity.Decide(state, manifest.Block{ID: schema.BlockID{1}, Window: test.window}, writes)
		if verdict.Kind != test.expected || (verdict.Generation == 1) != (test.expected == manifest.NewBlock) {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}

func TestIndexingDoesNotRestartWindowOfEarlierGeneration(t *testing.T) {
	state := manifest.New()
	var writes []manifest.BlockWrite
	for generation := range uint32(2) {
		entry := &manifest.Entry{Insert: &manifest.Insert{
			Parts:  []manifest.NewPart{{Partition: "a"}},
			Blocks: []manifest.InsertedBlock{{BlockIdentity: manifest.BlockIdentity{Generation: generation}, Parts: []int{0}}},
		}}
		entry.AssignPosition(state.Head, 1)
		state.Apply(entry)
		writes = append(writes, entry.GetBlockWrites(state.InsertClock)...)
	}
	state.InsertClock.Seconds += 60
	writes[0].Clock = state.InsertClock
	verdict, _ := identity.Decide(state, manifest.Block{Window: manifest.Window{Seconds: 30}}, writes)
	if verdict.Kind != manifest.NewBlock || verdict.Generation != 2 {
		t.Errorf("verdict %+v, expected a new block of generation 2", verdict)
	}
}

func TestDroppedRecordOutlivesItsWindow(t *testing.T) {
	const day = 86400
	dropByDDL := manifest.Entry{Change: &manifest.Change{Version: 1, Operations: []manifest.PartitionOperation{{Kind: manifest.DropPartition}}}}
	dropByTTL := manifest.Entry{Drop: []manifest.Range{{Partition: "a", Min: 1, Max: 1}}}
	for retentionSeconds, drop := range map[uint64]manifest.Entry{30: dropByDDL, day: dropByTTL} {
		state := manifest.New()
		applyEntry := func(entry *manifest.Entry, clockSeconds uint64) {
			entry.ClockSeconds = clockSeconds
			entry.AssignPosition(state.Head, 1)
			state.Apply(entry)
			state = state.Clone()
		}
		insert := &manifest.Entry{Insert: &manifest.Insert{
			Parts:  []manifest.NewPart{{Partition: "a"}},
			Blocks: []manifest.InsertedBlock{{Parts: []int{0}, BlockOrigin: manifest.BlockOrigin{WindowSeconds: 30}}},
		}}
		applyEntry(insert, 1)
		writes := insert.GetBlockWrites(state.InsertClock)
		applyEntry(&drop, 1)
		for _, ageSeconds := range []uint64{retentionSeconds, retentionSeconds + 1} {
			applyEntry(&manifest.Entry{}, 1+ageSeconds)
			if actual := identity.IsObsolete(state, writes); actual != (ageSeconds > retentionSeconds) {
				t.Errorf("IsObsolete is %t after %d s, expected a retention of %d s", actual, ageSeconds, retentionSeconds)
			}
		}
	}
}

func TestReplayOfVersion1EntriesEndsNoWindow(t *testing.T) {
	t.Chdir("../manifest") // Its testdata has the entries.
	_, values := manifesttest.ReadGolden(t, "entries.golden")
	entries, err := manifest.DecodeEntries(values[:4]) // The last is an insert.
	require.NoError(t, err)
	writes := entries[3].GetBlockWrites(manifest.InsertClock{}) // A record of version 1 has no clock.
	for _, window := range []manifest.Window{{Seconds: 1}, {Count: 1}} {
		block := manifest.Block{ID: writes[0].ID, BlockIdentity: writes[0].BlockIdentity, Window: window}
		if verdict, _ := identity.Decide(manifesttest.ApplyEntries(entries), block, writes); verdict.Kind != manifest.DuplicateBlock {
			t.Errorf("window %+v: verdict %+v for the newest insert, expected a duplicate", window, verdict)
		}
	}
}
