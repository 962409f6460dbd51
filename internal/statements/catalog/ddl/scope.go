package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// In ClickHouse, the name of the target of a Distributed table stands for one shard. Here it stands for all, so a job for each
// shard would count, or remove, the rows of the others. The checks in this file make such a statement state its scope.

// findScopingTable returns the first Distributed table that requires a scope for the qualified name, or nil.
func (s *State) findScopingTable(name sql.TableName) (found *Table) {
	if target := s.tables[name]; target == nil || target.Definition.ShardCount < 2 {
		return nil
	}
	for _, table := range s.tables {
		if table.Definition.RequiresTargetScope && *table.Target == name && (found == nil || table.Definition.UUID < found.Definition.UUID) {
			found = table
		}
	}
	return found
}

// CheckUnscopedRead returns an error if a query that reads the qualified name must state its scope.
func (s *State) CheckUnscopedRead(name sql.TableName) error {
	distributed := s.findScopingTable(name)
	if distributed == nil {
		return nil
	}
	return errcode.New(errcode.BadArguments, "a read of %s must state its scope, because it is the target of a Distributed table: "+
		"for all %d shards, read %s or set read_scope = 'cluster'; for this node's shard alone, set read_scope = 'replica'",
		name, s.tables[name].Definition.ShardCount, GetName(distributed.Definition))
}

// checkRemovalScope refuses a statement without ON CLUSTER that removes data from a table which requires a scope.
func (p *planner) checkRemovalScope() error {
	if p.Statement.GetOptions().Cluster != "" {
		return nil
	}
	for _, name := range p.listRemovalTargets() {
		name = Qualify(name, p.Database)
		if distributed := p.state.findScopingTable(name); distributed != nil {
			return errcode.New(errcode.BadArguments, "the statement would remove or rename data of %s in all %d shards, and it is the target of the "+
				"Distributed table %s: add ON CLUSTER '{cluster}' to confirm that, and run it once. No statement removes the data of one shard alone",
				name, p.state.tables[name].Definition.ShardCount, GetName(distributed.Definition))
		}
	}
	return nil
}

var removalKinds = []sql.AlterKind{sql.DropPartition, sql.DetachPartition, sql.DropColumn, sql.ModifyTTL}

// listRemovalTargets returns the tables from which the statement can remove data.
func (p *planner) listRemovalTargets() (names []sql.TableName) {
	switch statement := p.Statement.(type) {
	case *sql.DropDatabase:
		for _, table := range p.state.ListStoredTables() {
			if table.Database == statement.Name {
				names = append(names, GetName(table))
			}
		}
	case *sql.DropTable:
		names = statement.Tables
	case *sql.Rename:
		for _, pair := range statement.Pairs {
			names = append(names, pair.From, pair.To)
		}
	case *sql.CreateTable, *PublishTable:
		if p.replaced != nil {
			names = append(names, GetName(p.replaced.Definition))
		}
	case *DeleteRows:
		names = append(names, statement.Table)
	case *BeginReplacement:
		names = append(names, statement.Table)
	case *sql.Truncate:
		names = append(names, statement.Table)
	case *sql.AlterTable:
		if slices.ContainsFunc(statement.Commands, func(command sql.AlterCommand) bool { return slices.Contains(removalKinds, command.Kind) }) {
			names = append(names, statement.Table)
		}
	}
	return names
}
