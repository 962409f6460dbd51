package manifest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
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
		verdict, _ := state.Deduplicate(manifest.Block{ID: schema.BlockID{1}, Window: test.window}, writes, nil)
		if verdict.Kind != test.expected || (verdict.Generation == 1) != (test.expected == manifest.NewBlock) {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}
