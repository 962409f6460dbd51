package manifest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func applyAtSeconds(state *manifest.Manifest, clockSeconds uint64, entry manifest.Entry) []manifest.BlockWrite {
	entry.ClockSeconds = clockSeconds
	entry.AssignPosition(state.Head, 1)
	state.Apply(&entry)
	return entry.GetBlockWrites(state.InsertClock)
}

func createTokenlessEntry(originID uint64) manifest.Entry {
	return manifest.Entry{Insert: &manifest.Insert{Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{
		BlockIdentity: manifest.BlockIdentity{HasAlias: true, PartitionCount: 1, Keys: schema.InsertKeys{OriginID: originID}},
		BlockOrigin:   manifest.BlockOrigin{WindowSeconds: 30}, Parts: []int{0},
	}}}}
}

var truncateEntry = manifest.Entry{Change: &manifest.Change{Version: 1, Operations: []manifest.PartitionOperation{{Kind: manifest.DropPartition}}}}

func TestReloadedBlockWithoutRecordConflictsWithPossibleRetry(t *testing.T) {
	for name, test := range map[string]struct {
		sourceSeconds uint32
		laterSeconds  uint64
		hasRecord     bool
		expected      manifest.VerdictKind
	}{
		"within the window": {10, 40, false, manifest.ConflictBlock},
		"after the window":  {10, 41, false, manifest.NewBlock},
		"unknown age":       {0, 41, false, manifest.ConflictBlock},
		"recorded":          {0, 41, true, manifest.NewBlock},
	} {
		state, first := manifest.New(), createTokenlessEntry(1)
		dropped := applyAtSeconds(state, 10, first)
		applyAtSeconds(state, 11, truncateEntry)
		writes := applyAtSeconds(state, test.laterSeconds, createTokenlessEntry(2))
		if test.hasRecord {
			writes = append(writes, dropped...)
		}
		block := manifest.Block{
			BlockIdentity: first.Insert.Blocks[0].BlockIdentity, IsReloaded: true, OriginRule: manifest.KeepBothOrigins, SourceSeconds: test.sourceSeconds,
		}
		if verdict, _ := state.Deduplicate(block, writes, nil); verdict.Kind != test.expected {
			t.Errorf("%s: verdict %+v, expected kind %d", name, verdict, test.expected)
		}
	}
}
