package manifest

import (
	"errors"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Table is what a committed catalog says about one table. It is immutable. The leader of each of the table's groups
// logs the difference between it and the manifest.
type Table struct {
	Version uint64
	// FenceVersion is the version of the last change of columns or names. An insert that was planned before it is refused.
	FenceVersion uint64
	Definition   []byte // The JSON of the schema.Table at Version.
	// Operations holds, by strictly ascending version, every drop, detach and attach after OperationsAfter, and the
	// merge stops and starts that still have an effect.
	Operations []PartitionOperation
	// OperationsAfter is 0, unless format version 1 has discarded the operations up to this version.
	OperationsAfter uint64
	// IsStarted says that the catalog records that this shard's group has logged a definition. Until then the group
	// takes no insert, so a replica without a journal cannot have forgotten one.
	IsStarted bool
	// IsTTLSuspended says that an operator has given up DDL, which may have removed the TTL.
	IsTTLSuspended bool
	// GenerationIDs holds the random ID of each generation of the catalog that was forced since the table's creation.
	// Versions of two generations have no order unless one generation descends from the other.
	GenerationIDs []uint64
	// ForeignVersions holds the versions that only a forced generation from which the table does not descend can have used.
	ForeignVersions []VersionRange
	// TTLReplacedAt is the last version that changed or removed a TTL, or 0. A history that has missed a drop by that TTL cannot repeat it.
	TTLReplacedAt uint64
	// DetachedRows is of this shard's group at a version from OperationsAfter, or nil.
	DetachedRows *DetachedRows
	// Deletes holds every delete of the table, by ascending version.
	Deletes []schema.Delete
	// Shard is the number of this group's shard, by which it finds its segments in Streams.
	Shard   int
	Streams schema.StreamCatalog
	Views   Views
	// RestoredLoss is schema.Restored.RecordLoss if that has this shard, and otherwise nil.
	RestoredLoss *schema.RecordLoss
	// RestoredDrops is schema.Restored.DroppedPartitionIDs.
	RestoredDrops []string
	// HasGrown says that the table has got more shards. StartVersion is the version that has added this one, or 0.
	HasGrown     bool
	StartVersion uint64
	// LossPosition, if not zero, is of this shard's history, at or after its last forced restore or void. See Manifest.HasUnrecordedLoss.
	LossPosition Position
	// Discards holds each `lodestone salvage discard` in this shard, by ascending version.
	Discards []Discard
}

// Discard is the record of a command that has given up held inserts. Only the disks of the shard record which ones, together with Marker.
type Discard struct {
	Marker  uint64 // Random.
	Version uint64 // It is above that of each discarded insert.
}

// GetGenerationID returns the last of GenerationIDs, or 0.
func (t *Table) GetGenerationID() uint64 {
	if len(t.GenerationIDs) == 0 {
		return 0
	}
	return t.GenerationIDs[len(t.GenerationIDs)-1]
}

// ErrCatalogDiverged means that two copies of the catalog are not prefixes of one history.
var ErrCatalogDiverged = errors.New("the catalog has diverged")

// PartitionOperation is one numbered operation of a table.
type PartitionOperation struct {
	Version   uint64    `cbor:"1,keyasint"           json:"version"`
	Kind      Operation `cbor:"2,keyasint"           json:"kind"`
	Partition string    `cbor:"3,keyasint,omitempty" json:"partition,omitempty"` // Empty means every partition.
	// SparedPartition is the copy that replaces Partition in a drop. It needs cluster format version 4.
	SparedPartition string `cbor:"4,keyasint,omitempty" json:"spared_partition,omitempty"`
}

// AffectsRows reports whether the operation drops, detaches or attaches partition.
func (o PartitionOperation) AffectsRows(partition string) bool {
	return CoversPartition(o.Partition, partition) && o.Kind <= AttachPartition && (o.SparedPartition == "" || o.SparedPartition != partition)
}

// ChangesRows is AffectsRows, and is also true for a delete of some rows of partition.
func (o PartitionOperation) ChangesRows(partition string) bool {
	if o.Kind == DeleteRows {
		o.Kind = DropPartition
	}
	return o.AffectsRows(partition)
}

// ListOperationsAfter returns the operations whose version is above version.
func (t *Table) ListOperationsAfter(version uint64) []PartitionOperation {
	return t.Operations[sort.Search(len(t.Operations), func(index int) bool { return t.Operations[index].Version > version }):]
}

// HasDeleteAfter reports whether a DELETE statement applies to the rows that were saved in partition at insertVersion.
func (t *Table) HasDeleteAfter(partition string, insertVersion uint64) bool {
	return slices.ContainsFunc(t.ListOperationsAfter(insertVersion), func(o PartitionOperation) bool { return o.Kind == DeleteRows && o.ChangesRows(partition) })
}

// Visibility is what the operations of a table have done to a row.
type Visibility uint8

// The visibilities.
const (
	Visible Visibility = iota
	Detached
	Dropped
)

// GetVisibility returns the visibility, at t.Version, of a row that was saved in partition at insertVersion. It
// depends on no log position, so it is the same on every branch of a forked history.
func (t *Table) GetVisibility(partition string, insertVersion uint64) Visibility {
	visibility, _ := t.applyOperationsToRow(partition, insertVersion)
	return visibility
}

func (t *Table) applyOperationsToRow(partition string, insertVersion uint64) (visibility Visibility, dropVersion uint64) {
	for _, operation := range t.ListOperationsAfter(insertVersion) {
		switch {
		case !operation.AffectsRows(partition):
		case operation.Kind == DetachPartition:
			visibility = Detached
		case operation.Kind == AttachPartition:
			visibility = Visible
		case visibility == Visible:
			return Dropped, operation.Version
		}
	}
	return visibility, 0
}
