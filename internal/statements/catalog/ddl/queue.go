package ddl

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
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
		if err := p.consumeQueueSeal(table, detachedIDs); err != nil {
			return err
		}
	}
	// A retry looks for the tokens of other views only in their homes, so it would double even an insert that was queued just before the statement.
	for _, target := range p.listTargetsWithMovedRows() {
		if err := p.consumeQueueSeal(target, []string{""}); err != nil {
			return err
		}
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

// consumeQueueSeal removes the seal of table, if its queues were delivered under one that contains partitionIDs.
func (p *planner) consumeQueueSeal(table *schema.Table, partitionIDs []string) error {
	if slices.ContainsFunc(partitionIDs, func(id string) bool { return !table.Seal.Contains(id) }) || p.drainedVersions[table.UUID] < table.Seal.Version {
		return &QueueDrainNeededError{Table: table, SealedPartitionIDs: partitionIDs}
	}
	p.changeDefinition(table.UUID).Seal = nil
	return nil
}

// listTargetsWithMovedRows returns the remaining tables with an insert queue in which, after the planned change, one view of a Null table
// can take a row that another has saved. The successor of a dropped view can be created at any later time.
func (p *planner) listTargetsWithMovedRows() (targets []*schema.Table) {
	addTarget := func(view *schema.Table) {
		if target := p.state.FindTableByUUID(view.View.TargetUUID).Definition; target.HasInsertQueue() && !slices.Contains(p.change.DroppedTables, target.UUID) {
			targets = append(targets, target)
		}
	}
	for _, uuid := range p.change.DroppedTables { // Before version 5, no retry looks for the token of a dropped view.
		if dropped := p.state.FindTableByUUID(uuid).Definition; p.state.isViewOfNullTable(dropped) && p.FormatVersion.Get() >= clusterformat.Version5 {
			addTarget(dropped)
		}
	}
	for _, changed := range p.change.Tables {
		var views []*schema.Table
		if previous := p.state.FindTableByUUID(changed.Definition.UUID); previous != nil {
			views = p.listViewsWithOtherRows(previous.Definition, changed.Definition)
		} else if changed.Definition.View != nil {
			views = []*schema.Table{changed.Definition}
		}
		for _, view := range views {
			if slices.ContainsFunc(p.state.ListViewsFrom(view.View.SourceUUID), func(other *schema.Table) bool {
				return other.UUID != view.UUID && other.View.TargetUUID == view.View.TargetUUID && p.state.isViewOfNullTable(other)
			}) {
				addTarget(view)
			}
		}
	}
	return targets
}

func (s *State) isViewOfNullTable(table *schema.Table) bool {
	return table.View != nil && s.FindTableByUUID(table.View.SourceUUID).Definition.Engine == schema.NullEngine
}

// listViewsWithOtherRows returns the views of Null tables that can make other rows of the same input under altered than under previous.
func (p *planner) listViewsWithOtherRows(previous, altered *schema.Table) []*schema.Table {
	switch {
	case p.state.isViewOfNullTable(previous) && previous.View.Query != altered.View.Query:
		return []*schema.Table{previous}
	case previous.Engine == schema.NullEngine && !slices.EqualFunc(previous.Columns, altered.Columns, hasSameMeaning): // A drop removes the column from the result of SELECT *.
		return p.state.ListViewsFrom(previous.UUID)
	}
	return nil
}

// listTablesWithOtherRetries returns the stored tables in which the same input can give a column other values under altered than under previous.
func (p *planner) listTablesWithOtherRetries(previous, altered *schema.Table) (tables []*schema.Table) {
	if previous.View == nil && previous.Engine != schema.NullEngine && slices.ContainsFunc(altered.Columns, func(c schema.Column) bool {
		before := previous.FindColumnByID(c.ID)
		return before == nil || !hasSameMeaning(*before, c) // A new column takes a field that the queued insert has skipped.
	}) {
		return []*schema.Table{previous}
	}
	for _, view := range p.listViewsWithOtherRows(previous, altered) {
		tables = append(tables, p.state.FindTableByUUID(view.View.TargetUUID).Definition)
	}
	return tables
}

// hasSameMeaning reports whether an insert treats both columns alike.
func hasSameMeaning(a, b schema.Column) bool {
	return a.ID == b.ID && a.Name == b.Name && a.Type.Equal(b.Type) && a.DefaultKind == b.DefaultKind && a.Expression == b.Expression
}
