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
	// EnablesQueue says that the table must have schema.QueuePresent before the drain.
	EnablesQueue bool
}

func (e *QueueDrainNeededError) Error() string {
	if e.EnablesQueue {
		return "the shards of " + GetName(e.Table).String() + " must first log its insert queue"
	}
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
		if previous == nil {
			continue
		}
		if err := p.followQueueSetting(previous.Definition, changed.Definition); err != nil {
			return err
		}
		for _, table := range p.listTablesWithOtherRetries(previous.Definition, changed.Definition) {
			if table.HasInsertQueue() && p.drainedVersions[table.UUID] == 0 {
				return &QueueDrainNeededError{Table: table}
			}
		}
	}
	return nil
}

// listTablesWithOtherRetries returns the stored tables in which the same input can give a column other values under altered than under previous.
func (p *planner) listTablesWithOtherRetries(previous, altered *schema.Table) (tables []*schema.Table) {
	var views []*schema.Table
	switch {
	case previous.View != nil:
		if previous.View.Query != altered.View.Query && p.state.FindTableByUUID(previous.View.SourceUUID).Definition.Engine == schema.NullEngine {
			views = []*schema.Table{previous}
		}
	case previous.Engine == schema.NullEngine: // A drop removes the column from the result of SELECT *.
		if !slices.EqualFunc(previous.Columns, altered.Columns, hasSameMeaning) {
			views = p.state.ListViewsFrom(previous.UUID)
		}
	case slices.ContainsFunc(altered.Columns, func(c schema.Column) bool {
		before := previous.FindColumnByID(c.ID)
		return before == nil || !hasSameMeaning(*before, c) // A new column takes a field that the queued insert has skipped.
	}):
		tables = []*schema.Table{previous}
	}
	for _, view := range views {
		tables = append(tables, p.state.FindTableByUUID(view.View.TargetUUID).Definition)
	}
	return tables
}

// hasSameMeaning reports whether an insert treats both columns alike.
func hasSameMeaning(a, b schema.Column) bool {
	return a.ID == b.ID && a.Name == b.Name && a.Type.Equal(b.Type) && a.DefaultKind == b.DefaultKind && a.Expression == b.Expression
}
