package replication

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ListBlockIDs returns the IDs in r that Submit looks up, so that the caller can read them before. Submit can need others too.
func (r *Request) ListBlockIDs() (ids []schema.BlockID) {
	if r.Reserve != nil {
		for _, block := range r.Reserve.Blocks {
			ids = append(ids, block.ListIDs()...)
		}
	}
	if r.Commit != nil {
		for _, block := range r.Commit.Insert.Blocks {
			ids = append(ids, manifest.Block{ID: block.ID, BlockIdentity: block.BlockIdentity}.ListIDs()...)
		}
	}
	return ids
}
