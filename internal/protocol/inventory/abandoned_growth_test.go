package inventory

import (
	"encoding/json"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The catalog has the generations 200 and 400, and has added the shard at version 201. A fast clock has numbered the abandoned one 300.
func TestShardOfAbandonedGrowthHandsPartsToSalvage(t *testing.T) {
	table := &manifest.Table{
		Version: 400, StartVersion: 201, HasGrown: true, GenerationIDs: []uint64{200, 400}, ForeignVersions: []manifest.VersionRange{{After: 201, Before: 400}},
	}
	for name, test := range map[string]struct {
		generationID, growthVersion, version uint64
		expectedCount                        int
	}{
		"added by an earlier generation":           {100, 101, 102, 1},
		"added by the generation of a wrong clock": {300, 301, 302, 1},
		"added before both generations":            {300, 5, 302, 1},
		"added by the catalog":                     {200, 201, 201, 0},
		"added by the catalog, and then forced":    {300, 201, 302, 0},
	} {
		definition, err := json.Marshal(&schema.Table{Growths: []schema.Growth{{Version: test.growthVersion, PreviousShardCount: 1}}})
		require.NoError(t, err)
		state := manifest.New()
		state.Version, state.GenerationID, state.Definition = test.version, test.generationID, definition
		state.EnsurePartition("1").Parts = []manifest.Part{{Min: 3, Max: 3, RowCount: 1}}
		if losses := ListPartsOfAbandonedGrowth(state, table); len(losses) != test.expectedCount {
			t.Errorf("%s: %d parts go to salvage, expected %d", name, len(losses), test.expectedCount)
		}

		// After --from-parts, only the versions of the inserts are known.
		inspection := Inspection{Files: []File{{Partition: "1", Min: 3, Max: 3}}, Versions: []uint64{test.version}}
		parts := inspection.ListUnproven(state, table)
		if needsSalvage, expected := len(parts) == 1 && parts[0].NeedsSalvage, test.version != table.StartVersion; needsSalvage != expected {
			t.Errorf("%s: NeedsSalvage is %t after --from-parts, expected %t", name, needsSalvage, expected)
		}
	}
}
