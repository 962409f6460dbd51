package ddl

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// RollupChecker fails unless the rows of rollup can be derived from source exactly, and stored in target. It returns
// the value for rollup.CanFail, also beside the error for a view that an earlier release has accepted.
type RollupChecker func(rollup schema.Rollup, source, target *schema.Table) (canFail bool, err error)

// defineStoredSourceView completes a view whose source is a stored table. If the view owns target, p.change has that already.
func (p *planner) defineStoredSourceView(view *schema.Table, statement *sql.CreateView, source, target *schema.Table) error {
	switch {
	case source.IsRollupTarget() || target.IsRollupSource():
		return errcode.New(errcode.NotImplemented, "a chain of materialized views from stored tables is not supported; let each read the first table")
	case source.ShardCount != target.ShardCount:
		return errcode.New(errcode.NotImplemented, "the source of the view has %d shards and its target %d; they must be equal, so run ALTER TABLE ... ADD SHARDS for the smaller", source.ShardCount, target.ShardCount)
	case statement.Populate && statement.To != nil:
		return errcode.New(errcode.SyntaxError, "a view with TO cannot have POPULATE; use INSERT ... SELECT for the earlier rows")
	case statement.Populate && source.IsCollapsing():
		return errcode.New(errcode.NotImplemented, "POPULATE is not supported for a source with the engine %s, because it would count the rows "+
			"before they are combined; use INSERT ... SELECT for the earlier rows", source.GetEngineFamily())
	}
	if view.View.OwnsTarget && statement.Columns == nil {
		inferSimpleFunctions(statement.Select, target)
		view.Columns = ListVisibleColumns(target)
	}
	source, target = p.changeDefinition(source.UUID), p.changeDefinition(target.UUID)
	rollup := schema.Rollup{
		ViewUUID: view.UUID, ViewName: GetName(view).String(), Query: view.View.Query,
		SourceUUID: source.UUID, SourceDatabase: source.Database, SourceName: source.Name, TargetUUID: target.UUID,
	}
	rollup.SetFunctionVersion(view.View.FunctionVersion)
	if statement.Populate {
		rollup.PopulateVersion = source.Version
	} else {
		rollup.FirstVersion, rollup.ArchivedVersion = source.Version, source.Version
	}
	if source.Rollups == nil { // An insert that was planned earlier would not insist on its version.
		source.FenceVersion = source.Version
	}
	for _, table := range []*schema.Table{source, target} {
		table.Rollups, table.RollupVersion = append(slices.Clip(table.Rollups), rollup), table.Version
	}
	canFail, err := p.CheckRollup(rollup, source, target)
	if err == nil && canFail && statement.Populate {
		return errcode.New(errcode.NotImplemented, "POPULATE is not supported for a query that a row can make fail; use INSERT ... SELECT for the earlier rows")
	}
	source.Rollups[len(source.Rollups)-1].CanFail = canFail
	return err
}

// inferSimpleFunctions gives the columns of target that query computes with -SimpleState their function, which no type carries.
func inferSimpleFunctions(query *sql.Select, target *schema.Table) {
	for _, selected := range query.Columns {
		value, name := selected, sql.ColumnName(selected)
		if alias, hasAlias := selected.(*sql.Alias); hasAlias {
			value, name = alias.Expression, alias.Name
		}
		if call, isCall := value.(*sql.Function); isCall && strings.Contains(call.Name, "SimpleState") && target.FindColumn(name) != nil {
			stored := target.FindColumn(name)
			stored.SimpleFunction, stored.IsSummed = aggregate.FindSimpleFunction(call.Name), false
		}
	}
}

// checkRollups refuses an ALTER after which a view from or to the table would not be exact.
func (p *planner) checkRollups(altered, previous *schema.Table) error {
	for _, rollup := range altered.Rollups {
		previousSource, previousTarget := p.state.FindTableByUUID(rollup.SourceUUID).Definition, p.state.FindTableByUUID(rollup.TargetUUID).Definition
		source, target := previousSource, altered
		if altered.IsRollupSource() {
			source, target = altered, previousTarget
		}
		view := p.state.FindTableByUUID(rollup.ViewUUID).Definition
		canFail, err := p.CheckRollup(rollup, source, target)
		err = omitEarlierRefusals(err, func() error {
			_, previousErr := p.CheckRollup(rollup, previousSource, previousTarget)
			return previousErr
		})
		if err == nil {
			err = cmp.Or(p.checkSameViewColumns(view, altered, previous), p.keepDerivedRows(rollup, source, altered, previous, canFail))
		}
		if err != nil {
			return errcode.New(errcode.IllegalColumn, "the statement would break the materialized view %s: %w", GetName(view), err)
		}
	}
	return nil
}

// keepDerivedRows makes an archive precede an ALTER after which rollup could derive other values from the earlier inserts.
// canFail is the new result of CheckRollup.
func (p *planner) keepDerivedRows(rollup schema.Rollup, source, altered, previous *schema.Table, canFail bool) error {
	couldFail := slices.ContainsFunc(source.Rollups, func(r schema.Rollup) bool { return r.ViewUUID == rollup.ViewUUID && r.CanFail })
	for _, c := range altered.Columns {
		old := previous.FindColumnByID(c.ID)
		if old == nil || old.Type.Equal(c.Type) && (old.Expression == c.Expression || altered.IsRollupSource()) {
			continue
		}
		isRead := altered.IsRollupSource() && (canReadName(rollup.Query, c.Name) || strings.Contains(strings.ReplaceAll(rollup.Query, "count(*)", ""), "*"))
		if canFail && (!couldFail || isRead && !column.HasSameValues(old.Type, c.Type) || old.Expression != c.Expression) {
			return errcode.New(errcode.IllegalColumn, "a saved row could make it fail after the change of column %q", c.Name)
		}
		if isRead || !altered.IsRollupSource() {
			p.redefinedRollups = append(p.redefinedRollups, rollup)
		}
	}
	// A name can select a column, a field of a tuple, or all arrays of a Nested column, so one that appears or disappears can change its meaning.
	for _, c := range slices.Concat(ListVisibleColumns(altered), ListVisibleColumns(previous)) {
		isDotted := strings.Contains(c.Name, ".") || c.Type.Kind == column.KindTuple
		if altered.IsRollupSource() && isDotted && (altered.FindColumn(c.Name) == nil || previous.FindColumn(c.Name) == nil) && canReadName(rollup.Query, c.Name) {
			if canFail && !couldFail {
				return errcode.New(errcode.IllegalColumn, "a saved row could make it fail after the change of column %q", c.Name)
			}
			p.redefinedRollups = append(p.redefinedRollups, rollup)
		}
	}
	return nil
}

// canReadName reports whether a formatted query, whose names have escapes, contains the first part of name. That selects all arrays of a Nested column.
func canReadName(query, name string) bool {
	prefix, _, _ := strings.Cut(name, ".")
	return strings.Contains(query, strings.Trim(sql.QuoteName(prefix), "`"))
}

// asteriskArgument matches a formatted query in which * can be the argument of a function, and never a multiplication.
var asteriskArgument = regexp.MustCompile(`(\(|, |\.)\*`)

// checkSameViewColumns fails if the query of view, which is still valid, would derive other values from the earlier inserts.
func (p *planner) checkSameViewColumns(view, altered, previous *schema.Table) error {
	for _, c := range altered.Columns {
		if replaced := previous.FindColumn(c.Name); replaced != nil && replaced.ID != c.ID && !c.Hidden {
			return errcode.New(errcode.IllegalColumn, "it replaces column %q; drop and add that in separate statements", c.Name)
		}
	}
	if !altered.IsRollupSource() {
		return nil
	}
	before, previousErr := p.DescribeQuery(view, previous)
	after, err := p.DescribeQuery(view, altered)
	if err := cmp.Or(previousErr, err); err != nil {
		return err
	}
	hasSameSource := slices.EqualFunc(ListVisibleColumns(previous), ListVisibleColumns(altered), func(a, b schema.Column) bool { return a.Name == b.Name })
	if !slices.EqualFunc(before, after, func(a, b column.Field) bool { return a.Name == b.Name }) ||
		!hasSameSource && asteriskArgument.MatchString(strings.ReplaceAll(view.View.Query, "count(*)", "")) {
		return errcode.New(errcode.IllegalColumn, "it changes the columns that * selects; list them with MODIFY QUERY first")
	}
	return nil
}

// changeRollup calls change with the index of the view in the Rollups of its source and of its target, unless the plan drops them. A
// target that remains needs the earlier rows of the view first.
func (p *planner) changeRollup(view *schema.Table, change func(table *schema.Table, index int)) {
	isOfView := func(rollup schema.Rollup) bool { return rollup.ViewUUID == view.UUID }
	for _, uuid := range []string{view.View.SourceUUID, view.View.TargetUUID} {
		if slices.Contains(p.change.DroppedTables, uuid) || !slices.ContainsFunc(p.state.FindTableByUUID(uuid).Definition.Rollups, isOfView) {
			continue
		}
		table := p.changeDefinition(uuid)
		index := slices.IndexFunc(table.Rollups, isOfView)
		if uuid == view.View.TargetUUID {
			p.redefinedRollups = append(p.redefinedRollups, table.Rollups[index])
		}
		table.Rollups, table.RollupVersion = slices.Clone(table.Rollups), table.Version
		change(table, index)
	}
}

// removeDroppedRollups removes the dropped views from the definitions of the tables that remain.
func (p *planner) removeDroppedRollups() {
	for _, uuid := range p.change.DroppedTables {
		if view := p.state.FindTableByUUID(uuid).Definition; view.View != nil {
			p.changeRollup(view, func(table *schema.Table, index int) {
				if table.Rollups = slices.Delete(table.Rollups, index, index+1); len(table.Rollups) == 0 {
					table.Rollups, table.Seal, table.AbandonedVersions = nil, nil, nil
				}
			})
		}
	}
}

// modifyViewQuery plans ALTER TABLE name MODIFY QUERY.
func (p *planner) modifyViewQuery(name sql.TableName, commands []sql.AlterCommand) error {
	found, err := p.state.GetTable(name)
	if err != nil {
		return err
	}
	if found.Definition.View == nil || len(commands) > 1 {
		return errcode.New(errcode.BadArguments, "MODIFY QUERY must be the only command of an ALTER of a materialized view")
	}
	table, described := found.clone(), *found.Definition.View
	view, target := table.Definition, p.state.FindTableByUUID(described.TargetUUID).Definition
	query, source, err := p.qualifyViewQuery(commands[0].Query)
	if err != nil {
		return err
	}
	if source.UUID != described.SourceUUID {
		return errcode.New(errcode.NotImplemented, "MODIFY QUERY is supported only for a view that keeps reading the same table")
	}
	described.Query, view.View = query, &described
	if !source.IsInput() { // An archive stores the rows of the earlier query first.
		described.FunctionVersion = schema.GetStoredFunctionVersion(p.FormatVersion.Get())
	}
	fields, err := p.DescribeQuery(view, source)
	if err == nil {
		err = cmp.Or(checkViewFields(fields, target), checkDefaultZones(fields, source, target))
	}
	if err != nil {
		return err
	}
	if !described.OwnsTarget {
		view.Columns = nil
		for _, field := range fields {
			view.Columns = append(view.Columns, schema.Column{Name: field.Name, Type: field.Type})
		}
	}
	p.change.Tables = append(p.change.Tables, table)
	p.describeEffect("ALTER TABLE %s MODIFY QUERY", name)
	if source.IsInput() {
		p.fenceViewTargets(source.UUID)
		return nil
	}
	p.changeRollup(view, func(changed *schema.Table, index int) { // Its seal leaves no insert that the new query has not checked.
		var canFail bool
		changed.Rollups[index].Query = query
		changed.Rollups[index].SetFunctionVersion(described.FunctionVersion)
		canFail, err = p.CheckRollup(changed.Rollups[index], source, target)
		changed.Rollups[index].CanFail = canFail && changed.UUID == source.UUID
	})
	return err
}
