package replay

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ContainsInserts reports whether files have an attempt of each insert of required.
func ContainsInserts(files, required []*File) bool {
	type key struct {
		id         schema.BlockID
		generation uint32
	}
	identities := map[key]manifest.BlockIdentity{}
	for _, file := range files {
		for _, insert := range file.Inserts {
			for _, id := range insert.Block.ListIDs() {
				identities[key{id, insert.Block.Generation}] = insert.Block.BlockIdentity
			}
		}
	}
	for _, file := range required {
		for _, insert := range file.Inserts {
			if !slices.ContainsFunc(insert.Block.ListIDs(), func(id schema.BlockID) bool {
				identity, found := identities[key{id, insert.Block.Generation}]
				return found && identity.HasContentOf(insert.Block.BlockIdentity)
			}) {
				return false
			}
		}
	}
	return true
}
