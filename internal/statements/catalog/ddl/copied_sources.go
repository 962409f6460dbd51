package ddl

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// Two kinds of table that RESTORE has not created can return deleted rows to a name: one that was filled from a restored copy, and an
// original whose restored replacement has had a DELETE. The first has Table.CopiedSources, which are checked like the copies themselves.

// maximumCopiedSourceCount bounds Table.CopiedSources. The later ones are not recorded.
const maximumCopiedSourceCount = 16

// RecordCopiedSources is a statement that adds to Table.CopiedSources. It precedes the commit of their rows.
type RecordCopiedSources struct {
	sql.Options
	TableUUID string
	Sources   []*schema.Table
}

// ListRestoredSources returns the restored tables whose rows a query of t can read, and t itself if it can be the original of one.
func (t *Table) ListRestoredSources() []*schema.Table {
	if t.Definition.Restored == nil && len(t.BackupDestinations) == 0 {
		return t.CopiedSources
	}
	return append(slices.Clip(t.CopiedSources), t.Definition)
}

// CheckRestoredSources precedes a copy of the rows of sources into target. It fails if they can include rows that were deleted from
// target, or from a table that had its name. It returns the sources that need a RecordCopiedSources first.
func (s *State) CheckRestoredSources(sources []*schema.Table, target *Table, formatVersion clusterformat.Version) (unrecorded []*schema.Table, _ error) {
	for _, source := range sources {
		if err := s.checkOriginalSource(source, GetName(target.Definition)); err != nil {
			return nil, err
		}
		if source.Restored == nil {
			continue
		}
		replaced := target
		if source.GetLineageUUID() != target.Definition.GetLineageUUID() {
			replaced = s.findReplacedTable(source, GetName(target.Definition))
		}
		isRecorded := func(recorded *schema.Table) bool {
			return recorded.UUID == source.UUID && (recorded.HasSuspendedDeletes() || !source.HasSuspendedDeletes())
		}
		if replaced != nil {
			if err := s.checkSourceRows(source, replaced, formatVersion); err != nil {
				return nil, err
			}
		}
		// checkReturningOriginal accepts a truncated original, so only a record shows what has filled it since.
		isTruncatedOriginal := replaced == target && target.Definition.Restored == nil && target.hasDroppedPartitions(nil, source.Restored.GetSourceVersion())
		switch {
		case replaced != nil && (!isTruncatedOriginal || source.Restored.HasSourceName(GetName(target.Definition).String())):
		case formatVersion < clusterformat.Version5 || source.Restored.HasSourceName(GetName(source).String()): // That is no copy, but the table in use.
		case len(target.CopiedSources)+len(unrecorded) < maximumCopiedSourceCount && !slices.ContainsFunc(slices.Concat(target.CopiedSources, unrecorded), isRecorded):
			unrecorded = append(unrecorded, source)
		}
	}
	return unrecorded, nil
}

// checkSourceRows is checkCopiedRows for a restored table or for an element of Table.CopiedSources.
func (s *State) checkSourceRows(source *schema.Table, replaced *Table, formatVersion clusterformat.Version) error {
	err := s.checkCopiedRows(source, replaced, formatVersion)
	if err != nil && source.Columns == nil {
		return fmt.Errorf("the statement uses a table that was filled from %s since its last TRUNCATE; fill it again, or delete those rows from it and "+
			"set allow_deleted_rows = 1: %w", GetName(source), err)
	}
	return err
}

func (p *planner) recordCopiedSources(statement *RecordCopiedSources) error {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil {
		return errcode.New(errcode.UnknownTable, "the table with the UUID %s has been dropped", statement.TableUUID)
	}
	unrecorded, err := p.state.CheckRestoredSources(statement.Sources, table, p.FormatVersion.Get())
	if unrecorded == nil {
		return err
	}
	table = table.clone()
	for _, source := range unrecorded {
		table.CopiedSources = append(slices.Clip(table.CopiedSources), &schema.Table{UUID: source.UUID, Database: source.Database, Name: source.Name, Restored: source.Restored})
		p.describeEffect("(%s gets rows of the restored table %s)", GetName(table.Definition), GetName(source))
	}
	p.change.Tables = []*Table{table}
	return nil
}

// settleCopiedSources follows the rename of a changed table. It checks the Table.CopiedSources that concern its new name, and forgets
// them, because the table is then the one in use.
func (p *planner) settleCopiedSources(table *Table) (err error) {
	table.CopiedSources = slices.DeleteFunc(slices.Clone(table.CopiedSources), func(source *schema.Table) bool {
		replaced := p.state.findReplacedTable(source, GetName(table.Definition))
		if replaced != nil && err == nil {
			err = p.state.checkSourceRows(source, replaced, p.FormatVersion.Get())
		}
		return replaced != nil
	})
	return err
}

// checkOriginalSource is checkReturningOriginal for a copy of the rows of source. It accepts a restored table.
func (s *State) checkOriginalSource(source *schema.Table, name sql.TableName) error {
	if source.Restored != nil {
		return nil
	}
	if original := s.FindTableByUUID(source.UUID); original != nil {
		return s.checkReturningOriginal(original, name)
	}
	return nil
}

// checkReturningOriginal precedes the move of original, which RESTORE has not created, or of its rows to name. It fails if a restored table has
// replaced it under that name, and lacks the rows of a DELETE that original has not had.
func (s *State) checkReturningOriginal(original *Table, name sql.TableName) error {
	originalUUID := original.Definition.UUID
	replaced := s.findLastTableWithName(originalUUID, name)
	if replaced == nil || replaced.Definition.Restored == nil {
		return nil
	}
	restored := replaced.Definition.Restored
	// The name under which the copy was restored belongs to whichever of the two is not in use.
	if !restored.HasSourceName(name.String()) && (s.listNames(replaced)[0] == name || !slices.Contains(s.listNames(original), name)) {
		return nil
	}
	if s.isTruncatedSinceName(original, name) {
		return nil
	}
	applied := restored.AppliedDeletes.Add(replaced.Definition.UUID, schema.DeleteRange{Last: math.MaxUint64})
	for _, member := range slices.Concat(s.ListLineage(originalUUID)) {
		memberUUID := member.Definition.UUID
		for _, d := range member.Deletes {
			isApplied := slices.ContainsFunc(applied[memberUUID], func(r schema.DeleteRange) bool { return r.After < d.Version && d.Version <= r.Last })
			if isApplied && memberUUID != originalUUID && d.Expiry == nil && !d.IsRepeated {
				return errcode.New(errcode.BadArguments, "table %s can have rows that the DELETE with mutation_id %010d has removed from its restored replacement %s; "+
					"run the DELETE statements of the replacement on it, and set allow_deleted_rows = 1, which otherwise returns such rows",
					GetName(original.Definition), d.Version, GetName(member.Definition))
			}
		}
	}
	return nil
}

// isTruncatedSinceName reports whether a table with backups has lost name, and then all rows that it had under it.
func (s *State) isTruncatedSinceName(table *Table, name sql.TableName) bool {
	for element := s.lastFormerName; element != nil; element = element.previous {
		if element.tableUUID == table.Definition.UUID && element.name == name {
			return table.hasDroppedPartitions(nil, element.tableVersion)
		}
	}
	return false
}

// listNames returns the names of a table with backups, the oldest first. It omits the one under which RESTORE has filled it.
func (s *State) listNames(table *Table) []sql.TableName {
	names := []sql.TableName{GetName(table.Definition)}
	for element := s.lastFormerName; element != nil; element = element.previous {
		if element.tableUUID == table.Definition.UUID && !strings.HasPrefix(element.name.Name, RestorePrefix) {
			names = append(names, element.name)
		}
	}
	slices.Reverse(names)
	return names
}
