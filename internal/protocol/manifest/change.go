package manifest

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Operation is what DDL does to partitions.
type Operation uint8

// The operations. Their numbers are stored.
const (
	DropPartition Operation = iota + 1
	DetachPartition
	AttachPartition
	StopMerges
	StartMerges
	// DeleteRows marks the version of a schema.Delete of a statement. It changes no part.
	DeleteRows
	// IndexParts makes each replica read the block IDs of all earlier parts from their files. It ends a RESTORE, which has logged none of them.
	IndexParts
)

// IsKnown reports whether this release can apply the operation.
func (o Operation) IsKnown() bool { return DropPartition <= o && o <= IndexParts }

func (o Operation) String() string {
	if !o.IsKnown() {
		return "unknown operation"
	}
	return [...]string{"DROP", "DETACH", "ATTACH", "STOP MERGES", "START MERGES", "DELETE", "INDEX"}[o-DropPartition]
}

// Change is the DDL between two versions of a table. It applies only to a manifest at PreviousVersion.
type Change struct {
	PreviousVersion uint64               `cbor:"1,keyasint"`
	Version         uint64               `cbor:"2,keyasint"`
	Definition      []byte               `cbor:"3,keyasint,omitempty"` // Nil if it stays.
	FenceVersion    uint64               `cbor:"4,keyasint,omitempty"`
	Operations      []PartitionOperation `cbor:"5,keyasint,omitempty"`
	// IsConfirmed says that Version was the catalog's newest at some time in the entry's epoch. It ends Summary.IsUncertain.
	IsConfirmed bool `cbor:"6,keyasint,omitempty"`
	// Detached lists the detached parts of a history from part files, to which the operations cannot be applied by position.
	Detached     []Range `cbor:"7,keyasint,omitempty"`
	GenerationID uint64  `cbor:"8,keyasint,omitempty"` // Of Definition. See Table.
	// Expired lists parts that are voided before Operations. Only release 76083bc writes it.
	Expired []Range `cbor:"9,keyasint,omitempty"`
	// Consumed lists offsets that the files of a history from part files have.
	Consumed []schema.StreamRange `cbor:"20,keyasint,omitempty"`
	// PartialBatches lists those batches in the files that lack partitions.
	PartialBatches []PartialBatch `cbor:"22,keyasint,omitempty"`
	// StreamPause, if not zero, replaces Summary.StreamPause.
	StreamPause StreamPause `cbor:"21,keyasint,omitzero"`
	Views       Views       `cbor:"100,keyasint,omitzero"`
	// RecordsFence adds the fence of the change to Summary.Fences. It needs cluster format version 5.
	RecordsFence bool `cbor:"150,keyasint,omitempty"`
}

// maxChangeOperations keeps a Change within one registry transaction.
const maxChangeOperations = 1000

// NeedsConfirmation reports whether the manifest takes table only from a confirmed catalog.
func (m *Manifest) NeedsConfirmation(table *Table) bool {
	return m.IsUncertain || table != nil && table.Version > m.Version && table.GetGenerationID() != m.GenerationID
}

// IsAt reports whether table is the one that the manifest has logged last.
func (m *Manifest) IsAt(table *Table) bool {
	return table != nil && table.Version == m.Version && table.GetGenerationID() == m.GenerationID
}

// PlanChange returns the next change that brings the manifest to table, or nil. isConfirmed says that table was the
// catalog's newest at some time in the present epoch.
func (m *Manifest) PlanChange(table *Table, isConfirmed bool) *Change {
	if m.NeedsConfirmation(table) && !isConfirmed || !m.IsUncertain && table.Version <= m.Version {
		return nil
	}
	change := &Change{PreviousVersion: m.Version, Version: m.Version, Operations: table.ListOperationsAfter(m.Version), Views: table.Views}
	// Rows that were saved in a generation from which table does not descend can be newer than any of its drops.
	if m.NeedsInspection() || m.HasForeignGeneration(table) {
		change.Operations = slices.DeleteFunc(slices.Clone(change.Operations), func(o PartitionOperation) bool { return o.AffectsRows(o.Partition) })
		if len(change.Operations) > maxChangeOperations { // This change cannot be divided, because it must have the definition.
			change.Operations = removeRepeatedOperations(change.Operations)
		}
	} else if len(change.Operations) > maxChangeOperations {
		change.Operations = change.Operations[:maxChangeOperations]
		change.Version = change.Operations[maxChangeOperations-1].Version
		return change
	}
	change.IsConfirmed = m.IsUncertain
	if table.Version > m.Version {
		change.Version, change.FenceVersion, change.Definition = table.Version, table.FenceVersion, table.Definition
		change.GenerationID = table.GetGenerationID()
	}
	return change
}

// removeRepeatedOperations keeps the last operation of each kind and partition, in order. That has the same effect, because
// operations that do not affect rows only set a value. It modifies its argument.
func removeRepeatedOperations(operations []PartitionOperation) []PartitionOperation {
	lastVersions := map[PartitionOperation]uint64{}
	getKey := func(o PartitionOperation) PartitionOperation {
		return PartitionOperation{Kind: o.Kind, Partition: o.Partition}
	}
	for _, operation := range operations {
		lastVersions[getKey(operation)] = operation.Version
	}
	return slices.DeleteFunc(operations, func(o PartitionOperation) bool { return o.Version != lastVersions[getKey(o)] })
}

// NeedsInspection reports whether the manifest was derived from part files, and has not been compared with the
// table's operations yet.
func (m *Manifest) NeedsInspection() bool { return m.RebuiltIn != 0 && m.Version == 0 }

func (m *Manifest) applyChange(change *Change) (changed []string) {
	if change.PreviousVersion != m.Version || change.Version < m.Version {
		return nil
	}
	m.applyStreamChange(change)
	m.applyViewChange(change)
	m.Version, m.FenceVersion = change.Version, max(m.FenceVersion, change.FenceVersion)
	m.IsUncertain = m.IsUncertain && !change.IsConfirmed
	if change.Definition != nil {
		m.Definition, m.GenerationID = change.Definition, change.GenerationID
	}
	for _, expired := range change.Expired {
		changed = append(changed, m.applyVoid([]Void{{Range: expired}})...)
	}
	for _, operation := range change.Operations {
		changed = append(changed, m.applyOperation(operation.Kind, operation.Partition, m.Index())...)
		changed = append(changed, m.applyToDerivedPartitions(operation)...)
	}
	for _, detached := range change.Detached {
		changed = append(changed, m.applyOperation(DetachPartition, detached.Partition, detached.Max)...)
	}
	return changed
}

// applyOperation applies operation to the block numbers up to index, and returns the partitions that it changed.
func (m *Manifest) applyOperation(operation Operation, partitionID string, index uint64) []string {
	switch operation {
	case DeleteRows:
		m.DeletedAt = index
		return nil
	case IndexParts:
		m.DeletedAt, m.IndexedAt = index, index // The parts can lack deleted rows.
		return nil
	}
	changed := []string{partitionID}
	if partitionID == "" {
		changed = slices.Sorted(maps.Keys(m.Partitions))
		if operation == StopMerges || operation == StartMerges {
			m.MergesStopped = operation == StopMerges
		}
	}
	for _, id := range changed {
		m.EnsurePartition(id).applyOperation(operation, index)
	}
	return changed
}

func (p *Partition) applyOperation(operation Operation, index uint64) {
	switch operation {
	case DropPartition:
		if p.DetachedThrough < index { // The operations of one change share an index.
			p.remove(Tombstone{Min: p.DetachedThrough + 1, Max: index})
		}
	case DetachPartition:
		p.DetachedThrough = index
	case AttachPartition:
		p.DetachedThrough = 0
	case StopMerges, StartMerges:
		p.MergesStopped = operation == StopMerges
	}
}
