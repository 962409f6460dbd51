package catalog

import (
	"context"
	"math/rand/v2"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// RecordDiscard commits a manifest.Discard of group, and returns its marker. Before cluster format version 5 it returns 0.
func (c *Catalog) RecordDiscard(ctx context.Context, group manifest.GroupID) (marker uint64, _ error) {
	if c.config.FormatVersion.Get() < clusterformat.Version5 {
		return 0, nil
	}
	marker = rand.Uint64() | 1
	return marker, c.commitWithoutWaiting(ctx, nil, func(state *ddl.State) *ddl.Change { return state.PlanDiscard(group, marker) })
}
