package ddl

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// A table and all tables that were restored from it form a lineage, whose deletes are recorded beside its backups.

// SetBackupDestination is a statement that adds an element to Table.BackupDestinations of each table of a lineage.
type SetBackupDestination struct {
	sql.Options
	LineageUUID, Destination string
	DestinationID            string // Empty before cluster format version 5.
}

// ForgetBackupDestination is a statement that removes an element of Table.BackupDestinations.
type ForgetBackupDestination struct {
	sql.Options
	TableUUID, Destination string
}

// addBackupDestination keeps an ID that t has. It reports whether t has changed.
func (t *Table) addBackupDestination(name, id string) (isChanged bool) {
	if isChanged = !slices.Contains(t.BackupDestinations, name); isChanged {
		t.BackupDestinations = append(slices.Clip(t.BackupDestinations), name)
	}
	if id == "" || t.BackupDestinationIDs[name] != "" {
		return isChanged
	}
	ids := map[string]string{name: id}
	maps.Copy(ids, t.BackupDestinationIDs)
	t.BackupDestinationIDs = ids
	return true
}

// listChangedTables returns the tables that statement changes, as they are afterwards.
func (s *State) listChangedTables(statement *SetBackupDestination) (changed []*Table) {
	present, _ := s.ListLineage(statement.LineageUUID)
	for _, table := range present {
		if table = table.clone(); table.addBackupDestination(statement.Destination, statement.DestinationID) {
			changed = append(changed, table)
		}
	}
	return changed
}

// NeedsBackupDestination reports whether statement would change s.
func (s *State) NeedsBackupDestination(statement *SetBackupDestination) bool {
	return s.listChangedTables(statement) != nil
}

func (p *planner) setBackupDestination(statement *SetBackupDestination) {
	p.change.Tables = p.state.listChangedTables(statement)
	for _, table := range p.change.Tables {
		p.describeEffect("(%s records its deletes in the backup destination %s)", GetName(table.Definition), statement.Destination)
	}
}

func (p *planner) forgetBackupDestination(statement *ForgetBackupDestination) error {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil {
		return errcode.New(errcode.UnknownTable, "the table with the UUID %s has been dropped", statement.TableUUID)
	}
	if index := slices.Index(table.BackupDestinations, statement.Destination); index >= 0 {
		table = table.clone()
		table.BackupDestinations, table.BackupDestinationIDs = slices.Delete(slices.Clone(table.BackupDestinations), index, index+1), maps.Clone(table.BackupDestinationIDs)
		delete(table.BackupDestinationIDs, statement.Destination)
		p.change.Tables = []*Table{table}
		p.describeEffect("ALTER TABLE %s %s '%s'", GetName(table.Definition), sql.ForgetBackupDestination, statement.Destination)
	}
	return nil
}

// droppedTable is an element of the immutable list of the dropped tables that had deletes or backups, which starts with the latest.
type droppedTable struct {
	// table has only an identity, Deletes and BackupDestinations.
	table    *Table
	previous *droppedTable
}

// rememberDroppedTable keeps what a RESTORE needs to show that a destination has every delete of table.
func (s *State) rememberDroppedTable(table *Table) {
	if d := table.Definition; len(table.Deletes)+len(table.BackupDestinations) > 0 {
		identity := &schema.Table{UUID: d.UUID, Database: d.Database, Name: d.Name, Restored: d.Restored}
		s.lastDroppedTable = &droppedTable{&Table{Definition: identity, Deletes: slices.Clip(table.Deletes), BackupDestinations: table.BackupDestinations}, s.lastDroppedTable}
	}
}

// ListLineage returns the tables with a schema.Table.GetLineageUUID. A dropped one has only an identity, Deletes and BackupDestinations.
func (s *State) ListLineage(lineageUUID string) (present, dropped []*Table) {
	for _, table := range s.tablesByUUID {
		if table.Definition.GetLineageUUID() == lineageUUID {
			present = append(present, table)
		}
	}
	slices.SortFunc(present, func(a, b *Table) int { return compareNames(a.Definition, b.Definition) })
	for element := s.lastDroppedTable; element != nil; element = element.previous {
		if element.table.Definition.GetLineageUUID() == lineageUUID {
			dropped = append(dropped, element.table)
		}
	}
	return present, dropped
}
