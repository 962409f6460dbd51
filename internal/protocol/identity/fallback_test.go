package identity_test

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Each attempt follows the window of the first.
func TestAttemptWithSameOriginAndOtherDigestsConflicts(t *testing.T) {
	makeBlock := func(input byte, originID uint64) manifest.Block {
		return manifest.Block{ID: schema.BlockID{1, input}, Window: manifest.Window{Seconds: 30}, BlockIdentity: manifest.BlockIdentity{
			ContentHash: schema.ContentHash{2, input}, HasAlias: true, PartitionCount: 1,
			Keys: schema.InsertKeys{ValueDigest: schema.Digest{input}, InputDigest: schema.Digest{input}, RequestID: schema.BlockID{3, input}, OriginID: originID},
		}}
	}
	state, first := manifest.New(), makeBlock(1, 7)
	entry := createTokenlessEntry(0)
	entry.Insert.Blocks[0].ID, entry.Insert.Blocks[0].BlockIdentity = first.ID, first.BlockIdentity
	writes := applyAtSeconds(state, 1, entry)
	for name, c := range map[string]struct {
		block    manifest.Block
		expected manifest.VerdictKind
	}{
		"other bytes and defaults":      {makeBlock(2, 7), manifest.ConflictBlock},
		"another token":                 {makeBlock(2, 8), manifest.NewBlock},
		"its node's own second attempt": {first, manifest.NewBlock},
	} {
		indexed := slices.DeleteFunc(slices.Clone(writes), func(write manifest.BlockWrite) bool { return !slices.Contains(c.block.ListIDs(), write.ID) })
		if verdict, _ := identity.DecideAt(state, 100, c.block, indexed, nil); verdict.Kind != c.expected {
			t.Errorf("%s: verdict %d, expected %d", name, verdict.Kind, c.expected)
		}
	}
}

func TestInsertsWithoutOriginShareNoID(t *testing.T) {
	block := manifest.BlockIdentity{HasAlias: true, Keys: schema.InsertKeys{RequestID: schema.BlockID{1}}}
	for _, write := range manifest.AppendBlockWrite(nil, manifest.BlockWrite{BlockIdentity: block}) {
		if write.ID == manifest.MakeOriginBlockID(0) {
			t.Error("a record is indexed under origin 0")
		}
	}
}
