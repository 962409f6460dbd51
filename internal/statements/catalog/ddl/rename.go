package ddl

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// CreationPrefix begins the name of a table that CREATE TABLE ... AS SELECT is filling.
const CreationPrefix = "_tmp_create_"

// RestorePrefix begins the name of a table that RESTORE is filling.
const RestorePrefix = "_tmp_restore_"

// PublishTable gives a table that CREATE TABLE ... AS SELECT has filled under StagingName the name of that statement.
type PublishTable struct {
	*sql.CreateTable
	StagingName sql.TableName
	// RestoredSources has the Table.ListRestoredSources of each table that the query has read. It is nil with allow_deleted_rows = 1.
	RestoredSources []*schema.Table
}

// createOrReplace runs create, and with orReplace drops the table that has the name in the same entry.
func (p *planner) createOrReplace(name sql.TableName, orReplace bool, create func() error) error {
	if !orReplace {
		return create()
	}
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "CREATE OR REPLACE"); err != nil {
		return err
	}
	p.replaced = p.state.FindTable(Qualify(name, p.Database))
	if err := create(); err != nil || p.replaced == nil {
		return err
	}
	p.dropTable(p.replaced)
	if err := p.finishViewDrops(); err != nil {
		return err
	}
	p.fenceTargets()
	return nil
}

// publishTable raises no fence, because no client has used the staging name.
func (p *planner) publishTable(statement *PublishTable) error {
	name := Qualify(statement.Table, p.Database)
	staged, err := p.state.Resolve(statement.StagingName)
	if err != nil {
		return err
	}
	if _, err := p.checkNewName(name, false); err != nil {
		return err
	}
	for _, source := range statement.RestoredSources {
		if err := p.state.checkOriginalSource(source, name); err != nil {
			return err
		}
		if replaced := p.state.findReplacedTable(source, name); replaced != nil {
			if err := p.state.checkSourceRows(source, replaced, p.FormatVersion.Get()); err != nil {
				return err
			}
		}
	}
	published := p.changeTable(staged.UUID)
	definition := published.Definition
	definition.Name = name.Name
	if err := p.settleCopiedSources(published); err != nil {
		return err
	}
	p.describeEffect("RENAME TABLE %s TO %s", statement.StagingName, name)
	return p.bindDistributedTables(definition)
}

func (p *planner) renameTables(statement *sql.Rename, allowsDeletedRows bool) error {
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "RENAME or EXCHANGE"); err != nil {
		return err
	}
	renamed := &State{databases: p.state.databases, tables: maps.Clone(p.state.tables)}
	var names []sql.TableName
	for _, pair := range statement.Pairs {
		from, to := Qualify(pair.From, p.Database), Qualify(pair.To, p.Database)
		table, err := renamed.GetTable(from)
		switch {
		case err != nil && pair.IfExists:
			continue
		case err != nil:
			return err
		case statement.IsExchange:
			renamed.tables[from], err = renamed.GetTable(to)
			p.describeEffect("EXCHANGE TABLES %s AND %s", from, to)
		case renamed.tables[to] != nil:
			return errcode.New(errcode.TableAlreadyExists, "Table %s already exists", to)
		default:
			delete(renamed.tables, from)
			err = p.checkTableName(to)
			p.describeEffect("RENAME TABLE %s TO %s", from, to)
		}
		if err != nil {
			return err
		}
		p.awaitDrops(to)
		renamed.tables[to], names = table, append(names, from, to)
	}
	p.recordRenameTime()
	for _, name := range names {
		if table := renamed.tables[name]; table != nil && GetName(table.Definition) != name {
			if err := p.renameTable(table, name); err != nil {
				return err
			}
			if err := cmp.Or(p.checkReplacedTable(table, name), p.settleCopiedSources(p.changeTable(table.Definition.UUID))); err != nil && !allowsDeletedRows {
				return err
			}
		}
	}
	return nil
}

// renameTable makes the shards refuse the requests that were planned under the former name.
func (p *planner) renameTable(table *Table, name sql.TableName) error {
	definition := table.Definition
	if definition.View != nil || definition.IsInput() {
		return errcode.New(errcode.NotImplemented, "renaming %s, whose engine is %s, is not supported", GetName(definition), GetEngineName(definition))
	}
	if views := slices.Concat(p.state.ListViewsFrom(definition.UUID), p.state.ListViewsTo(definition.UUID)); views != nil {
		return errcode.New(errcode.HaveDependentObjects, "cannot rename %s, because the materialized view %s uses it; drop the view first",
			GetName(definition), GetName(views[0]))
	}
	if stored, err := p.state.Resolve(GetName(definition)); err == nil {
		p.fenceTable(stored.UUID)
	}
	p.fenceQuerySources(definition, map[sql.TableName]bool{})
	changed := p.changeTable(definition.UUID).Definition
	changed.Database, changed.Name = name.Database, name.Name
	return nil
}

// checkTableName returns an error unless a table can have the qualified name.
func (p *planner) checkTableName(name sql.TableName) error {
	if name.Database == SystemDatabase {
		return errcode.New(errcode.BadArguments, "tables cannot be created in the database %s", SystemDatabase)
	}
	return cmp.Or(p.state.CheckDatabase(name.Database), validateName("table", name.Name))
}
