package ddl

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A home does not know the inserts that other shards have queued for it, so it stores their retries as new inserts. This file finds the
// statements across which such a retry would differ from the acknowledged insert. They follow the delivery of the queues.

// QueueDrainNeededError refuses such a statement. See AfterArchives.DrainedVersions.
type QueueDrainNeededError struct {
	Table *schema.Table
	// SealedPartitionIDs, if not nil, must be sealed from before the drain until the statement.
	SealedPartitionIDs []string
}

func (e *QueueDrainNeededError) Error() string {
	return "the insert queues of " + GetName(e.Table).String() + " must first be delivered"
}

// requireDrainedQueues returns a *QueueDrainNeededError unless the planned change follows the delivery of the inserts that it concerns.
func (p *planner) requireDrainedQueues() error {
	for _, uuid := range slices.Sorted(maps.Keys(p.change.Operations)) {
		table := p.state.FindTableByUUID(uuid).Definition
		var detachedIDs []string
		for _, operation := range p.change.Operations[uuid] {
			if operation.Kind == manifest.DetachPartition {
				detachedIDs = append(detachedIDs, operation.Partition)
			}
		}
		if detachedIDs == nil || !table.HasInsertQueue() || table.IsRollupSource() { // consumeSeal covers a source.
			continue
		}
		// A queued insert that was detached would stay unknown to its home until the attach.
		if slices.ContainsFunc(detachedIDs, func(id string) bool { return !table.Seal.Contains(id) }) || p.drainedVersions[uuid] < table.Seal.Version {
			return &QueueDrainNeededError{Table: table, SealedPartitionIDs: detachedIDs}
		}
		p.changeDefinition(uuid).Seal = nil
	}
	// An insert that is queued after the drain is concurrent with the statement, and no query sees it before its delivery. So it needs no seal.
	for _, changed := range p.change.Tables {
		previous := p.state.FindTableByUUID(changed.Definition.UUID)
		if previous != nil && previous.Definition.HasInsertQueue() && p.drainedVersions[changed.Definition.UUID] == 0 && canRetryDiffer(previous.Definition, changed.Definition) {
			return &QueueDrainNeededError{Table: previous.Definition}
		}
	}
	return nil
}

// canRetryDiffer reports whether an input that is read under altered can give an existing column other values, or return those of a dropped one.
func canRetryDiffer(previous, altered *schema.Table) bool {
	return slices.ContainsFunc(altered.Columns, func(c schema.Column) bool {
		if before := previous.FindColumnByID(c.ID); before != nil {
			return !hasSameMeaning(*before, c)
		}
		return len(altered.Deduplication.DroppedColumns) > 0
	})
}

// hasSameMeaning reports whether an insert treats both columns alike.
func hasSameMeaning(a, b schema.Column) bool {
	return a.ID == b.ID && a.Name == b.Name && a.Type.Equal(b.Type) && a.DefaultKind == b.DefaultKind && a.Expression == b.Expression
}
