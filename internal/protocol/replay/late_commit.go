package replay

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// IsLateCommit reports whether no client can have had the inserts of a salvaged file acknowledged: it is a staged file of an
// epoch in the history of state, and no forced restore or void can have removed a committed entry since. Those inserts take effect
// when they are salvaged, so they count as inserts then, and their deduplication window begins then.
func IsLateCommit(state *manifest.Manifest, formerName string) bool {
	staged, isStaged := inventory.ParseStagedFileName(formerName)
	epoch := staged.Ticket.Epoch
	return isStaged && epoch >= max(state.ForcedIn, state.RebuiltIn) && state.GetEpoch(state.VoidedAt) < epoch &&
		slices.ContainsFunc(state.Epochs, func(start manifest.Position) bool { return start.Epoch == epoch })
}

// IsReplayed returns the manifest.Block.IsReplayed of b.Blocks[index].
func (b *Batch) IsReplayed(index int) bool {
	return slices.ContainsFunc(b.Sources[index], func(file *File) bool { return !file.IsLateCommit })
}

// precedesDelete reports whether a DELETE of table, which can be nil, applies to rows of b.Blocks[index]. A late commit is then no new
// insert, because its salvage omits those rows, and an equal insert without a token must not be its duplicate.
func (b *Batch) precedesDelete(index int, table *manifest.Table) bool {
	for position, source := range b.Sources[index] {
		if table != nil && table.HasDeleteAfter(source.Partition, b.records[index][position].TableVersion) {
			return true
		}
	}
	return false
}
