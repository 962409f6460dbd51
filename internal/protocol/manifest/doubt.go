package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Doubt says why nothing proves that rows which a forced restore or a salvage has found belong in the table.
type Doubt string

// The doubts. Each completes a sentence about the rows.
const (
	NoDoubt           Doubt = ""
	MayHaveExpired    Doubt = "can have expired under an earlier TTL"
	PrecedeOperations Doubt = "precede the oldest drop and detach that the catalog has kept"
	HaveNoOrder       Doubt = "have no known order with a drop, detach or attach, because two runs of --abandon-ddl did not know of each other"
	MayBePartial      Doubt = "can belong to inserts whose other partitions are lost"
	MayBeInOtherHome  Doubt = "can have been stored again in another shard, while an earlier forced restore had given them up"
	MayMixAttempts    Doubt = "can belong to inserts of an earlier release of which two attempts have each written some partitions"
)

// VersionRange is the table versions in (After, Before).
type VersionRange struct {
	After, Before uint64
}

// IsForeignVersion reports whether t.ForeignVersions contains version.
func (t *Table) IsForeignVersion(version uint64) bool {
	return slices.ContainsFunc(t.ForeignVersions, func(r VersionRange) bool { return r.After < version && version < r.Before })
}

// FindDoubt returns why GetVisibility can be wrong for rows of partition that are last known to have existed at version.
func (t *Table) FindDoubt(partition string, version uint64) Doubt {
	switch {
	case version < t.OperationsAfter:
		return PrecedeOperations
	case t.IsForeignVersion(version) && t.HasOperationOn(partition):
		return HaveNoOrder
	case version < t.TTLReplacedAt:
		return MayHaveExpired
	}
	return NoDoubt
}

// FindPartDoubt is FindDoubt for the rows of a part, which t.DetachedRows can name. epoch is that of the entry at rows.Max.
func (t *Table) FindPartDoubt(rows Range, epoch Epoch, insertVersion uint64) Doubt {
	if t.DetachedRows.contains(rows, epoch) {
		insertVersion = t.DetachedRows.Version
	}
	return t.FindDoubt(rows.Partition, insertVersion)
}

// HasForeignGeneration reports whether m has logged a generation of the catalog from which table does not descend.
func (m *Manifest) HasForeignGeneration(table *Table) bool {
	return m.GenerationID != 0 && !slices.Contains(table.GenerationIDs, m.GenerationID)
}

// HasOperationOn reports whether the table has had a drop, detach or attach of partition.
func (t *Table) HasOperationOn(partition string) bool {
	return slices.ContainsFunc(t.Operations, func(operation PartitionOperation) bool { return operation.AffectsRows(partition) })
}

// HasKnownAssignment reports whether b is from a release that sets HasAssignmentHash where necessary. Those also store digests.
func (b BlockIdentity) HasKnownAssignment() bool {
	return b.HasAssignmentHash || b.Keys.ValueDigest != schema.Digest{}
}
