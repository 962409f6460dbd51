package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// Invariant: the copy of a replacement that has ended unfinished has no rows, not even detached ones, because a range of
// schema.Replacements.Shown can come to include its version. A DETACH also covers the copies of its partition, and a drop spares
// detached rows, so such a copy is attached before its drop. Table.CanceledCopies has those for which release 81409328 has not done so.

// DropCanceledCopies is a statement that drops the rows of Table.CanceledCopies.
type DropCanceledCopies struct {
	sql.Options
	TableUUID string
}

// CanceledCopy is the copy of a replacement that has ended unfinished after a DETACH.
type CanceledCopy struct {
	PartitionID   string // From manifest.MakeCopyPartition.
	DetachVersion uint64 // Of the last DETACH before that end.
}

// listDetachedCopies returns the canceled copies of a change that gives t the definition next, and adds operations.
func (t *Table) listDetachedCopies(next *schema.Table, operations []manifest.PartitionOperation) (copies []CanceledCopy) {
	for _, pending := range t.Definition.Replacements.Pending {
		copyID := manifest.MakeCopyPartition(pending.Version, pending.PartitionID)
		if next.Replacements.FindPending(pending.ID) != nil || slices.ContainsFunc(operations, func(o manifest.PartitionOperation) bool { return o.SparedPartition == copyID }) {
			continue
		}
		for _, operation := range slices.Backward((&manifest.Table{Operations: t.Operations}).ListOperationsAfter(pending.Version)) {
			if operation.Kind == manifest.DetachPartition && operation.AffectsRows(copyID) {
				copies = append(copies, CanceledCopy{PartitionID: copyID, DetachVersion: operation.Version})
				break
			}
		}
	}
	return copies
}

// removeDroppedCopies reduces CanceledCopies to those that can still have rows.
func (t *Table) removeDroppedCopies() {
	history := &manifest.Table{Operations: t.Operations}
	t.CanceledCopies = slices.DeleteFunc(slices.Clone(t.CanceledCopies), func(c CanceledCopy) bool {
		return history.GetVisibility(c.PartitionID, c.DetachVersion-1) == manifest.Dropped
	})
}

// dropCopies attaches copies, and then adds drops, which must cover them. The first operation takes the version of definition,
// which is from fenceTable, and the last one becomes its version and its fence.
func (p *planner) dropCopies(definition *schema.Table, copies []CanceledCopy, drops ...manifest.PartitionOperation) {
	var operations []manifest.PartitionOperation
	for _, c := range copies {
		operations = append(operations, manifest.PartitionOperation{Kind: manifest.AttachPartition, Partition: c.PartitionID})
	}
	operations = append(operations, drops...)
	for index := range operations {
		operations[index].Version = definition.Version + uint64(index)
	}
	definition.Version = operations[len(operations)-1].Version
	definition.FenceVersion, p.change.Operations[definition.UUID] = definition.Version, operations
}

func (p *planner) dropCanceledCopies(statement *DropCanceledCopies) {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil || len(table.CanceledCopies) == 0 {
		return
	}
	var drops []manifest.PartitionOperation
	for _, c := range table.CanceledCopies {
		drops = append(drops, manifest.PartitionOperation{Kind: manifest.DropPartition, Partition: c.PartitionID})
		p.describeEffect("(the rows of the canceled ALTER TABLE %s REPLACE PARTITION ID '%s' are dropped)", GetName(table.Definition), manifest.TrimCopyPrefix(c.PartitionID))
	}
	p.dropCopies(p.fenceTable(statement.TableUUID).Definition, table.CanceledCopies, drops...)
}
