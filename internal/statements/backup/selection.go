package backup

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// temporaryNamePattern matches the random names of the tables that a statement is filling, and no other that begins like them.
var temporaryNamePattern = regexp.MustCompile(`^(` + stagingPrefix + `[\w-]+\.[A-Z2-7]{26,}|` + ddl.CreationPrefix + `[0-9a-f-]{36})$`)

// selection is what the elements of a statement name, among the objects of the catalog or of a backup.
type selection struct {
	databases []*ddl.Database // With their new names.
	tables    []*selectedTable
}

type selectedTable struct {
	record       *ddl.Table
	newName      sql.TableName
	partitionIDs []string      // Nil means all.
	viewName     sql.TableName // See ddl.RestoredObject.
}

func (s *selection) findTable(tableUUID string) *selectedTable {
	if index := slices.IndexFunc(s.tables, func(table *selectedTable) bool { return table.record.Definition.UUID == tableUUID }); index >= 0 {
		return s.tables[index]
	}
	return nil
}

// candidates is the objects of the catalog or of a backup. newMissingError takes the description of one that it lacks.
type candidates struct {
	databases       []*ddl.Database
	tables          []*ddl.Table
	newMissingError func(code errcode.Code, description string) error
	isBackup        bool
}

func (c candidates) findTable(matches func(*ddl.Table) bool) *ddl.Table {
	if index := slices.IndexFunc(c.tables, matches); index >= 0 {
		return c.tables[index]
	}
	return nil
}

// selectObjects adds the table that a selected view owns. It fails if a materialized view lacks a whole source or target.
func (c candidates) selectObjects(elements []sql.BackupElement, sessionDatabase string) (*selection, error) {
	selected := &selection{}
	for _, element := range elements {
		addElement := c.addDatabases
		if element.Name.Name != "" {
			addElement = c.addTable
		}
		if err := addElement(selected, element, sessionDatabase); err != nil {
			return nil, err
		}
	}
	for index, table := range selected.tables {
		c.replaceViewByTable(selected, table)
		definition := table.record.Definition
		if selected.findTable(definition.UUID) != selected.tables[index] {
			return nil, errcode.New(errcode.BadArguments, "the statement names %s more than once", ddl.GetName(definition))
		}
		if definition.View == nil {
			continue
		}
		for _, tableUUID := range []string{definition.View.SourceUUID, definition.View.TargetUUID} {
			linked := c.findTableByUUID(tableUUID)
			if isOwned := definition.View.OwnsTarget && tableUUID == definition.View.TargetUUID; isOwned && selected.findTable(tableUUID) == nil {
				selected.tables = append(selected.tables, &selectedTable{record: linked, newName: ddl.GetName(linked.Definition)})
			}
			if found := selected.findTable(tableUUID); found == nil || found.partitionIDs != nil {
				return nil, errcode.New(errcode.BadArguments, "the materialized view %s needs all partitions of %s in the same statement; add that table, or leave out the view",
					ddl.GetName(definition), ddl.GetName(linked.Definition))
			}
		}
	}
	return selected, nil
}

// replaceViewByTable gives the name of a view with ENGINE to its table, if the source is left out because no backup can restore it.
func (c candidates) replaceViewByTable(selected *selection, table *selectedTable) {
	view := table.record.Definition.View
	if c.isBackup && view != nil && view.OwnsTarget && selected.findTable(view.SourceUUID) == nil && c.findTableByUUID(view.SourceUUID).HasKafkaPassword() {
		table.record, table.viewName = c.findTableByUUID(view.TargetUUID), ddl.GetName(table.record.Definition)
	}
}

func (c candidates) isOwnedByView(table *ddl.Table) bool {
	return strings.HasPrefix(table.Definition.Name, ddl.InnerTablePrefix) && slices.ContainsFunc(c.tables, func(other *ddl.Table) bool {
		return other.Definition.View != nil && other.Definition.View.OwnsTarget && other.Definition.View.TargetUUID == table.Definition.UUID
	})
}

func (c candidates) findTableByUUID(tableUUID string) *ddl.Table {
	return c.findTable(func(table *ddl.Table) bool { return table.Definition.UUID == tableUUID })
}

func (c candidates) addTable(selected *selection, element sql.BackupElement, sessionDatabase string) error {
	name := ddl.Qualify(element.Name, sessionDatabase)
	table := &selectedTable{record: c.findTable(func(table *ddl.Table) bool { return ddl.GetName(table.Definition) == name })}
	if table.record == nil {
		return c.newMissingError(errcode.UnknownTable, "table "+name.String())
	}
	table.newName = ddl.Qualify(cmp.Or(element.NewName, name), sessionDatabase)
	if element.Partitions != nil && !table.record.IsStored() {
		return errcode.New(errcode.BadArguments, "%s stores no rows, so it has no partitions", name)
	}
	for _, partition := range element.Partitions {
		id, err := ddl.GetPartitionID(table.record.Definition, partition)
		if err != nil {
			return err
		}
		table.partitionIDs = append(table.partitionIDs, id)
	}
	if slices.Contains(table.partitionIDs, "") {
		table.partitionIDs = nil
	}
	selected.tables = append(selected.tables, table)
	return nil
}

func (c candidates) addDatabases(selected *selection, element sql.BackupElement, sessionDatabase string) error {
	isSelected := func(name string) bool {
		return name != ddl.SystemDatabase && cmp.Or(element.Name.Database, name) == name && !slices.Contains(element.ExceptDatabases, name)
	}
	isFound := element.Name.Database == ""
	for _, database := range c.databases {
		if isSelected(database.Name) {
			isFound = true
			selected.databases = append(selected.databases, &ddl.Database{Name: cmp.Or(element.NewName.Database, database.Name), Comment: database.Comment})
		}
	}
	for _, table := range c.tables {
		name := ddl.GetName(table.Definition)
		isOmitted := temporaryNamePattern.MatchString(name.Name) || c.isOwnedByView(table) ||
			slices.ContainsFunc(element.ExceptTables, func(except sql.TableName) bool {
				return ddl.Qualify(except, cmp.Or(element.Name.Database, sessionDatabase)) == name
			})
		if isSelected(name.Database) && !isOmitted {
			isFound, name.Database = true, cmp.Or(element.NewName.Database, name.Database)
			selected.tables = append(selected.tables, &selectedTable{record: table, newName: name})
		}
	}
	if !isFound {
		return c.newMissingError(errcode.UnknownDatabase, "database "+sql.QuoteName(element.Name.Database))
	}
	return nil
}

func includesPartition(partitionIDs []string, id string) bool {
	return partitionIDs == nil || slices.Contains(partitionIDs, manifest.TrimCopyPrefix(id))
}

func getTable(state *ddl.State, tableUUID string) (*ddl.Table, error) {
	if table := state.FindTableByUUID(tableUUID); table != nil {
		return table, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "the table with the UUID %s has been dropped during the statement", tableUUID)
}
