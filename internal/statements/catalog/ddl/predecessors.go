package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// A predecessor of a table is a stored table that had its name shortly before. A token stays with its table, so only the predecessor
// knows the earlier attempt of an insert that is retried across the rename. journal/bugs/WRONG-210.md explains the bounds.
const (
	// predecessorSeconds is how long a table is a predecessor after it has lost the name. It equals the default deduplication window.
	predecessorSeconds = 3600
	// maximumPredecessorCount bounds the lookups of one insert.
	maximumPredecessorCount = 4
)

// tableRename is an element of the immutable list of the renames of stored tables, which starts with the latest.
type tableRename struct {
	tableUUID        string
	formerName, name sql.TableName
	tableVersion     uint64 // After the rename.
	unixTime         int64
	previous         *tableRename
}

func (p *planner) recordRenameTime() {
	if p.FormatVersion.Get() >= clusterformat.Version5 {
		p.change.RenameUnixTime = p.UnixTime
	}
}

func (s *State) rememberRename(before, after *Table, unixTime int64) {
	if unixTime != 0 && after.IsStored() {
		s.lastRename = &tableRename{after.Definition.UUID, GetName(before.Definition), GetName(after.Definition), after.Definition.Version, unixTime, s.lastRename}
	}
}

// ListPredecessors returns, the latest first, the tables whose tokens an insert into the partitions of table must not repeat at unixTime.
// It returns nil where such a repeat is a reload: for a table that was created under its name, and after a drop of all those partitions.
// A table of the same lineage is no predecessor, because a backup keeps the token of each of its rows.
func (s *State) ListPredecessors(table *schema.Table, listPartitionIDs func() []string, unixTime int64) (predecessors []*schema.Table) {
	name, isRenamed := GetName(table), false
	for rename := s.lastRename; rename != nil && max(unixTime-rename.unixTime, rename.unixTime-unixTime) < predecessorSeconds; rename = rename.previous {
		renamed := s.tablesByUUID[rename.tableUUID]
		switch {
		case renamed == nil:
		case rename.tableUUID == table.UUID && rename.name == name && !isRenamed:
			if isRenamed = true; renamed.hasDroppedPartitions(listPartitionIDs(), rename.tableVersion) {
				return nil
			}
		case rename.formerName == name && renamed.Definition.GetLineageUUID() != table.GetLineageUUID() &&
			len(predecessors) < maximumPredecessorCount && !slices.Contains(predecessors, renamed.Definition):
			predecessors = append(predecessors, renamed.Definition)
		}
	}
	if !isRenamed {
		return nil
	}
	return predecessors
}

// hasDroppedPartitions reports whether the operations after version have dropped all partitions, or each of partitionIDs if there are any.
func (t *Table) hasDroppedPartitions(partitionIDs []string, version uint64) bool {
	operations := (&manifest.Table{Operations: t.Operations}).ListOperationsAfter(version)
	isDropped := func(id string) bool {
		return slices.ContainsFunc(operations, func(o manifest.PartitionOperation) bool { return o.Kind == manifest.DropPartition && o.Partition == id })
	}
	return isDropped("") || len(partitionIDs) > 0 && !slices.ContainsFunc(partitionIDs, func(id string) bool { return !isDropped(id) })
}
