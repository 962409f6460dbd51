package identity_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
)

func TestDeduplicate(t *testing.T) {
	entries := manifesttest.CreateEntries()
	state := manifesttest.ApplyEntries(entries)
	abandoned := entries[3].GetBlockWrites(manifest.InsertClock{})
	abandoned[0].Position.Epoch++
	incomplete := entries[3].GetBlockWrites(manifest.InsertClock{})
	incomplete[0].Partitions = []string{"a"}
	partial := manifest.Verdict{Kind: manifest.PartialBlock, SavedPartitions: []string{"a"}}
	for name, test := range map[string]struct {
		contentHash schema.ContentHash
		writes      []manifest.BlockWrite
		expected    manifest.Verdict
	}{
		"merged":            {schema.ContentHash{4, 4}, entries[3].GetBlockWrites(manifest.InsertClock{}), manifest.Verdict{Kind: manifest.DuplicateBlock}},
		"other values":      {schema.ContentHash{9}, entries[3].GetBlockWrites(manifest.InsertClock{}), manifest.Verdict{Kind: manifest.ConflictBlock}},
		"partly dropped":    {schema.ContentHash{3, 3}, entries[2].GetBlockWrites(manifest.InsertClock{}), partial},
		"partly voided":     {schema.ContentHash{5, 5}, entries[4].GetBlockWrites(manifest.InsertClock{}), partial},
		"partly recovered":  {schema.ContentHash{4, 4}, incomplete, partial},
		"on another branch": {schema.ContentHash{4, 4}, abandoned, manifest.Verdict{Kind: manifest.NewBlock}},
	} {
		block := manifest.Block{BlockIdentity: manifest.BlockIdentity{ContentHash: test.contentHash, PartitionCount: 2}}
		if verdict, _ := identity.Decide(state, block, test.writes); !cmp.Equal(verdict, test.expected) {
			t.Errorf("%s: verdict %+v, expected %+v", name, verdict, test.expected)
		}
	}
}
