package replay

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// insertKey identifies an insert within one partition.
type insertKey struct {
	id        schema.BlockID
	attemptID uint64
}

// getKey includes the attempt ID of an insert without a token, because a drop frees its generation for a distinct insert.
func (i Insert) getKey(id schema.BlockID) insertKey {
	if i.Block.HasContentID() {
		return insertKey{id, i.AttemptID}
	}
	return insertKey{id: id}
}

// ContainsInserts reports whether files have each insert of required. For one with a token, any attempt counts.
func ContainsInserts(files, required []*File) bool {
	identities := map[insertKey]manifest.BlockIdentity{}
	for _, file := range files {
		for _, insert := range file.Inserts {
			for _, id := range insert.Block.ListIDs() {
				identities[insert.getKey(id)] = insert.Block.BlockIdentity
			}
		}
	}
	for _, file := range required {
		for _, insert := range file.Inserts {
			if !slices.ContainsFunc(insert.Block.ListIDs(), func(id schema.BlockID) bool {
				identity, found := identities[insert.getKey(id)]
				return found && identity.HasContentOf(insert.Block.BlockIdentity)
			}) {
				return false
			}
		}
	}
	return true
}
