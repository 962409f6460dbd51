package ddl

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// A restored copy must not return rows that its table has deleted. Each statement that moves the rows of such a copy into the table, or
// gives it the name of the table, calls checkAppliedDeletes.

// RenameWithDeletedRows is a RENAME or an EXCHANGE with allow_deleted_rows = 1.
type RenameWithDeletedRows struct{ *sql.Rename }

// IsRestoredCopy reports whether source was restored, and is another table of the lineage of target.
func IsRestoredCopy(source, target *schema.Table) bool {
	return source.UUID != target.UUID && source.Restored != nil && source.GetLineageUUID() == target.GetLineageUUID()
}

// checkCopiedRows fails if source is a restored copy of target, and can have rows that target has deleted. A copy of those rows does not
// take the suspended deletes of source with it.
func (s *State) checkCopiedRows(source *schema.Table, target *Table, formatVersion clusterformat.Version) error {
	if IsRestoredCopy(source, target.Definition) && source.HasSuspendedDeletes() {
		return errcode.New(errcode.BadArguments, "the restored table %s can have deleted rows, because its restored deletes are suspended; "+
			"run ALTER TABLE %[1]s REPEAT RESTORED DELETES, or FORGET RESTORED DELETES if such rows should stay", GetName(source))
	}
	return s.checkAppliedDeletes(source, target, formatVersion)
}

// checkAppliedDeletes fails if source is a restored copy of target, and its restore has not applied a DELETE whose rows target lacks.
func (s *State) checkAppliedDeletes(source *schema.Table, target *Table, formatVersion clusterformat.Version) error {
	// Before version 5, a table does not record which deletes its restore has applied.
	if !IsRestoredCopy(source, target.Definition) || formatVersion < clusterformat.Version5 {
		return nil
	}
	for tableUUID, ranges := range s.collectAppliedDeletes(source, target) {
		for _, required := range ranges {
			if version := source.Restored.FindUnappliedDelete(tableUUID, required); version != 0 && tableUUID != source.UUID {
				return errcode.New(errcode.BadArguments, "the restored table %s can have rows that the DELETE with mutation_id %010d has removed from %s; "+
					"restore it again from a backup of %[3]s, or set allow_deleted_rows = 1, which returns such rows unless you have deleted them from the restored table too",
					GetName(source), version, GetName(target.Definition))
			}
		}
	}
	return nil
}

// collectAppliedDeletes returns the DELETE statements whose rows target lacks. Those of a restored target include the ones before its
// restore, unless source is from a backup of target itself. A backup before cluster format version 5 names none of those that precede it,
// but the catalog has them if the backed-up table was in this cluster.
func (s *State) collectAppliedDeletes(source *schema.Table, target *Table) (applied schema.DeleteSet) {
	addDeletes := func(table *Table, lastVersion uint64) {
		var added schema.DeleteRange
		for _, d := range table.Deletes {
			if d.Expiry == nil && d.Version <= lastVersion {
				added.Last = d.Version
			}
		}
		applied = applied.Add(table.Definition.UUID, added)
	}
	if restored := target.Definition.Restored; restored != nil && source.Restored.SourceUUID != target.Definition.UUID {
		applied = restored.AppliedDeletes
		if backedUp := s.findLineageMember(restored.LineageUUID, restored.SourceUUID); backedUp != nil {
			addDeletes(backedUp, restored.GetSourceVersion())
		}
	}
	addDeletes(target, math.MaxUint64)
	return applied
}

// findLineageMember returns the element of ListLineage with tableUUID, or nil.
func (s *State) findLineageMember(lineageUUID, tableUUID string) *Table {
	for _, member := range slices.Concat(s.ListLineage(lineageUUID)) {
		if member.Definition.UUID == tableUUID {
			return member
		}
	}
	return nil
}

// formerName is an element of the immutable list of the names that tables with backups have lost by a drop or a rename, which starts
// with the latest.
type formerName struct {
	name                   sql.TableName
	lineageUUID, tableUUID string
	tableVersion           uint64 // The last one with name.
	previous               *formerName
}

func (s *State) rememberFormerName(table *Table) {
	if d := table.Definition; d.Restored != nil || len(table.Deletes)+len(table.BackupDestinations) > 0 {
		s.lastFormerName = &formerName{GetName(d), d.GetLineageUUID(), d.UUID, d.Version, s.lastFormerName}
	}
}

// findLastTableWithName returns the element of ListLineage that has name or was the last to have it, or nil.
func (s *State) findLastTableWithName(lineageUUID string, name sql.TableName) *Table {
	if table := s.FindTable(name); table != nil && table.Definition.GetLineageUUID() == lineageUUID {
		return table
	}
	for element := s.lastFormerName; element != nil; element = element.previous {
		if element.name == name && element.lineageUUID == lineageUUID {
			return s.findLineageMember(lineageUUID, element.tableUUID)
		}
	}
	return nil
}

// findReplacedTable returns the table whose deletes count if table or its rows get name, or nil. That is the last of the lineage with name,
// if table descends from it through backups, or name is in one of those backups.
func (s *State) findReplacedTable(table *schema.Table, name sql.TableName) *Table {
	restored := table.Restored
	if restored == nil {
		return nil
	}
	replaced := s.findLastTableWithName(restored.LineageUUID, name)
	if replaced == nil {
		return nil
	}
	replacedUUID := replaced.Definition.UUID
	isSource := func(source schema.RestoredSource) bool {
		return source.UUID == replacedUUID || source.Name == name.String()
	}
	// A table that was restored before cluster format version 5 knows only the first table of its lineage.
	if replacedUUID != restored.LineageUUID && !slices.ContainsFunc(restored.ListSources(), isSource) {
		return nil
	}
	return replaced
}

// checkReplacedTable precedes the rename of table to name. It fails if table can have rows that the last of its lineage with name has deleted.
func (p *planner) checkReplacedTable(table *Table, name sql.TableName) error {
	if table.Definition.Restored == nil {
		return p.state.checkReturningOriginal(table, name)
	}
	if replaced := p.state.findReplacedTable(table.Definition, name); replaced != nil {
		return p.state.checkAppliedDeletes(table.Definition, replaced, p.FormatVersion.Get())
	}
	return nil
}

// checkRestoredName is checkReplacedTable for the name that a RESTORE gives table. The restore itself applies the deletes of the backed-up
// table and those under the name in the backup, so only the earlier sources remain.
func (p *planner) checkRestoredName(table *schema.Table) error {
	replaced := p.state.findReplacedTable(table, GetName(table))
	if replaced == nil || replaced.Definition.UUID == table.Restored.SourceUUID || table.Restored.SourceName == GetName(table).String() {
		return nil
	}
	return p.state.checkAppliedDeletes(table, replaced, p.FormatVersion.Get())
}
