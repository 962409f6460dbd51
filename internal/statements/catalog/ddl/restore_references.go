package ddl

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// This file changes the names and UUIDs by which a restored object refers to others.

// linkRestoredView takes a materialized view of the backup, whose source and target are restored too.
func (p *planner) linkRestoredView(backedUp *schema.Table, isArchived bool, restored restoredObjects) (err error) {
	view, described := restored.bySourceUUID[backedUp.UUID].Definition, *backedUp.View
	source, target := restored.bySourceUUID[described.SourceUUID].Definition, restored.bySourceUUID[described.TargetUUID].Definition
	view.View, described.SourceUUID, described.TargetUUID = &described, source.UUID, target.UUID
	if described.OwnsTarget {
		target.Database, target.Name = view.Database, InnerTablePrefix+view.UUID
	} else {
		described.TargetClause = "TO " + GetName(target).String()
	}
	if described.Query, err = sql.RenameSources(described.Query, restored.rename); err == nil {
		_, err = p.DescribeQuery(view, source)
	}
	if err != nil {
		return errcode.New(errcode.CannotRestoreTable, "the query of the view %s fails with the new names: %w", GetName(backedUp), err)
	}
	if source.Engine == schema.NullEngine {
		earlierSource, earlierTarget := restored.sources[backedUp.View.SourceUUID].Definition, restored.sources[backedUp.View.TargetUUID].Definition
		return p.restoreViewScope(view, source, target, earlierTarget, earlierTarget.GetViewScope(GetName(backedUp).String(), GetName(earlierSource).String()))
	}
	// The inserts keep their versions, so the boundaries of the archives hold as they are.
	for sourceUUID, table := range map[string]*schema.Table{backedUp.View.SourceUUID: source, backedUp.View.TargetUUID: target} {
		earlier := restored.sources[sourceUUID].Definition
		index := slices.IndexFunc(earlier.Rollups, func(rollup schema.Rollup) bool { return rollup.ViewUUID == backedUp.UUID })
		if index < 0 { // The source is an input table.
			continue
		}
		rollup := earlier.Rollups[index]
		rollup.ViewUUID, rollup.ViewName, rollup.Query, rollup.TargetUUID = view.UUID, GetName(view).String(), described.Query, target.UUID
		rollup.SourceUUID, rollup.SourceDatabase, rollup.SourceName = source.UUID, source.Database, source.Name
		if isArchived {
			rollup.ArchivedVersion = source.Restored.Version + 1
		}
		table.Rollups, table.RollupVersion, table.AbandonedVersions = append(table.Rollups, rollup), table.Version, earlier.AbandonedVersions
	}
	return nil
}

func renameDistributedTarget(table *Table, target sql.TableName) error {
	engine, err := sql.ParseFormattedExpression(table.Definition.Engine)
	if err != nil {
		return err
	}
	call := engine.(*sql.Function)
	call.Arguments[1], call.Arguments[2] = &sql.Literal{Value: target.Database}, &sql.Literal{Value: target.Name}
	table.Target, table.Definition.Engine = &target, formatEngine(call)
	return nil
}

// renameQuerySources changes a plain view or a dictionary whose tables have all moved to one other database. A name can also be in a string, as
// that of dictGet, so it refuses any other change, and a query that still mentions the former database.
func renameQuerySources(table *schema.Table, rename func(sql.TableName) sql.TableName) (err error) {
	named := *table.NamedQuery
	named.ReadNames = slices.Clone(named.ReadNames)
	newDatabases, formerName := map[string]string{}, ""
	isExact := true
	for index, read := range named.ReadNames {
		name := sql.TableName{Database: read[0], Name: read[1]}
		renamed := rename(name)
		isExact = isExact && renamed.Name == name.Name && cmp.Or(newDatabases[name.Database], renamed.Database) == renamed.Database
		newDatabases[name.Database], named.ReadNames[index] = renamed.Database, [2]string{renamed.Database, renamed.Name}
		if renamed != name {
			formerName = name.String()
		}
	}
	if formerName == "" {
		return nil
	}
	if named.Query, err = sql.RenameSources(named.Query, rename); err != nil {
		return err
	}
	for former, database := range newDatabases {
		mention := regexp.MustCompile(`(^|\W)` + regexp.QuoteMeta(former) + "(`?\\.|')|(?i:cluster\\w*)\\([^,()]*, *`?" + regexp.QuoteMeta(former) + "`?,")
		isExact = isExact && (former == database || !mention.MatchString(named.Query+strings.Join(named.Clauses, " ")))
	}
	if !isExact {
		return errcode.New(errcode.CannotRestoreTable, "%s reads %s, and its query cannot be changed to the new name; leave it out, and create it again", GetName(table), formerName)
	}
	named.Database = cmp.Or(newDatabases[named.Database], named.Database)
	table.NamedQuery = &named
	return nil
}
