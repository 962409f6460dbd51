package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// This file has what all materialized views share: their names, their columns, and the statements that they forbid.

// InnerTablePrefix and the UUID of a view form the name of the target that it owns.
const InnerTablePrefix = ".inner_id."

// GetDisplayName returns the name by which users know table: that of the view that owns it, or its own.
func (s *State) GetDisplayName(table *schema.Table) sql.TableName {
	if viewUUID, isInner := strings.CutPrefix(table.Name, InnerTablePrefix); isInner && s.tablesByUUID[viewUUID] != nil {
		return GetName(s.tablesByUUID[viewUUID].Definition)
	}
	return GetName(table)
}

// FormatDisplayName is schema.Table.GetQualifiedName for GetDisplayName.
func (s *State) FormatDisplayName(table *schema.Table) string {
	name := s.GetDisplayName(table)
	return name.Database + "." + name.Name
}

// QueryDescriber returns the result columns of the query of view over source. It fails if the query reads another table.
type QueryDescriber func(view, source *schema.Table) ([]column.Field, error)

// ListViewsFrom returns the views that read the table with the given UUID, ordered by name.
func (s *State) ListViewsFrom(sourceUUID string) []*schema.Table {
	return s.listViews(func(view *schema.View) bool { return view.SourceUUID == sourceUUID })
}

// ListViewsTo returns the views that write to the table with the given UUID, ordered by name.
func (s *State) ListViewsTo(targetUUID string) []*schema.Table {
	return s.listViews(func(view *schema.View) bool { return view.TargetUUID == targetUUID })
}

func (s *State) listViews(matches func(*schema.View) bool) (views []*schema.Table) {
	for _, table := range s.tables {
		if view := table.Definition.View; view != nil && matches(view) {
			views = append(views, table.Definition)
		}
	}
	slices.SortFunc(views, compareNames)
	return views
}

// resolveView returns the target of view, if a statement gives the same result under either name.
func (s *State) resolveView(view *schema.Table) (*schema.Table, error) {
	table := s.tablesByUUID[view.View.TargetUUID]
	if table == nil { // Only while a change that drops both is being applied.
		return nil, errcode.New(errcode.UnknownTable, "the target of the view %s does not exist", GetName(view))
	}
	target := table.Definition
	if !view.View.OwnsTarget && checkTargetColumns(view, target) != nil {
		return nil, errcode.New(errcode.NotImplemented, "the view %s has other columns than its target; use %s", GetName(view), GetName(target))
	}
	return target, nil
}

func (p *planner) createView(statement *sql.CreateView) error {
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "CREATE MATERIALIZED VIEW"); err != nil {
		return err
	}
	name := Qualify(statement.Name, p.Database)
	if isNew, err := p.checkNewName(name, statement.IfNotExists); !isNew {
		return err
	}
	query, source, err := p.qualifyViewQuery(statement.Select)
	if err != nil {
		return err
	}
	view := &schema.Table{
		// An owned target takes p.UUID, which balances the leaders of stored tables.
		UUID: uuid.NewSHA1(uuid.Nil, []byte(p.UUID)).String(), Database: name.Database, Name: name.Name, Engine: schema.MaterializedView,
		Comment: statement.Comment, View: &schema.View{SourceUUID: source.UUID, Query: query, FunctionVersion: schema.GetStoredFunctionVersion(p.FormatVersion.Get())},
	}
	fields, err := p.DescribeQuery(view, source)
	if err != nil {
		return err
	}
	columns := statement.Columns
	if columns == nil {
		columns = column.MapSlice(fields, func(f column.Field) sql.ColumnDefinition { return sql.ColumnDefinition{Name: f.Name, Type: f.Type} })
	}
	target, err := p.defineViewTarget(view, statement, columns)
	if err == nil {
		err = cmp.Or(checkViewFields(fields, target), checkDefaultZones(fields, source, target))
	}
	if err != nil {
		return err
	}
	if target.UUID == source.UUID {
		return errcode.New(errcode.BadArguments, "the view %s would write to its source", name)
	}
	p.change.Tables = append(p.change.Tables, &Table{Definition: view})
	p.describeEffect("CREATE MATERIALIZED VIEW %s", name)
	if source.IsInput() {
		return cmp.Or(p.defineInputView(view, statement, source, target), validateEncoding(view))
	}
	return cmp.Or(p.defineStoredSourceView(view, statement, source, target), validateEncoding(view))
}

// qualifyViewQuery returns the text of query with the qualified name of the table that it reads, and that table.
func (p *planner) qualifyViewQuery(query *sql.Select) (text string, source *schema.Table, err error) {
	parsed, err := sql.Parse(sql.FormatSelect(query)) // A copy.
	if err != nil {
		return "", nil, err
	}
	var from *sql.TableSource
	var items []sql.WithItem
	for current := parsed.(*sql.Select); current != nil; {
		if from, items = current.From, append(items, current.With...); from == nil || from.Function != nil {
			return "", nil, errcode.New(errcode.BadArguments, "the query of a materialized view must read a table")
		}
		isReferenced := func(item sql.WithItem) bool {
			return item.Select != nil && from.Table == sql.TableName{Name: item.Name}
		}
		if current = from.Select; slices.ContainsFunc(items, isReferenced) {
			index := slices.IndexFunc(items, isReferenced)
			current = items[index].Select
			items = slices.Delete(items, index, index+1)
		}
	}
	from.Table = Qualify(from.Table, p.Database)
	if table := p.state.FindTable(from.Table); table != nil && table.Definition.View != nil {
		return "", nil, errcode.New(errcode.NotImplemented, "a materialized view that reads the view %s is not supported", from.Table)
	}
	source, err = p.state.resolveColumns(from.Table)
	return sql.FormatSelect(parsed.(*sql.Select)), source, err
}

// defineViewTarget sets the columns and the target of view. It creates the target if the view owns it.
func (p *planner) defineViewTarget(view *schema.Table, statement *sql.CreateView, columns []sql.ColumnDefinition) (target *schema.Table, err error) {
	if statement.To == nil {
		create := *statement.Storage
		create.Table, create.Columns = sql.TableName{Database: view.Database, Name: InnerTablePrefix + view.UUID}, columns
		if err := p.createTable(&create); err != nil {
			return nil, err
		}
		if !p.change.Tables[0].IsStored() {
			return nil, errcode.New(errcode.NotImplemented, "a materialized view with the engine %s is not supported", create.Engine.Name)
		}
		target = p.change.Tables[0].Definition
		view.Columns, view.View.TargetUUID = ListVisibleColumns(target), target.UUID
		view.View.OwnsTarget, view.View.TargetClause = true, "ENGINE = "+FormatEngine(target, " ")
		return target, nil
	}
	name := Qualify(*statement.To, p.Database)
	if table := p.state.FindTable(name); table != nil && !table.IsStored() && table.Target == nil {
		return nil, errcode.New(errcode.NotImplemented, "a materialized view that writes to %s, whose engine is %s, is not supported",
			name, GetEngineName(table.Definition))
	}
	if target, err = p.state.Resolve(name); err != nil {
		return nil, err
	}
	for _, declared := range columns {
		if declared.Default != nil {
			return nil, errcode.New(errcode.NotImplemented, "column %q: a view with TO uses the defaults of its target", declared.Name)
		}
		view.Columns = append(view.Columns, schema.Column{Name: declared.Name, Type: declared.Type, Comment: declared.Comment})
	}
	view.View.TargetUUID, view.View.TargetClause = target.UUID, "TO "+GetName(target).String()
	return target, nil
}

// checkViewFields checks that target stores each result column of a view. They match by name.
func checkViewFields(fields []column.Field, target *schema.Table) error {
	for index, field := range fields {
		stored := target.FindColumn(field.Name)
		switch {
		case stored == nil:
			return errcode.New(errcode.ThereIsNoColumn, "the query of the view returns the column %.255q, which its target %s lacks; "+
				"columns match by name, so use AS", field.Name, GetName(target))
		case slices.ContainsFunc(fields[:index], func(other column.Field) bool { return other.Name == field.Name }):
			return errcode.New(errcode.DuplicateColumn, "the query of the view returns the column %q twice", field.Name)
		case stored.DefaultKind == schema.Materialized:
			return errcode.New(errcode.IllegalColumn, "the query of the view returns the column %q, which is MATERIALIZED in %s", field.Name, GetName(target))
		}
		if _, err := cast.ConvertInserted(column.NewBlock(fields[index : index+1]).Vectors[0], field.Type, stored.Type); err != nil {
			return fmt.Errorf("column %q of the view: %w", field.Name, err)
		}
	}
	return nil
}

// checkDependentViews refuses an ALTER after which a view from or to the table would fail.
func (p *planner) checkDependentViews(altered *schema.Table) error {
	getDefinition := func(uuid string) *schema.Table {
		if uuid == altered.UUID {
			return altered
		}
		return p.state.FindTableByUUID(uuid).Definition
	}
	for _, view := range slices.Concat(p.state.ListViewsFrom(altered.UUID), p.state.ListViewsTo(altered.UUID)) {
		source, target := getDefinition(view.View.SourceUUID), getDefinition(view.View.TargetUUID)
		fields, err := p.DescribeQuery(view, source)
		if err == nil {
			zoneError := omitEarlierRefusals(checkDefaultZones(fields, source, target), func() error { return p.state.checkViewZones(view, p.DescribeQuery) })
			err = cmp.Or(checkViewFields(fields, target), zoneError, p.archiveBeforeZonedDefault(view, fields, target))
		}
		if err != nil {
			return errcode.New(errcode.IllegalColumn, "the statement would break the materialized view %s: %w", GetName(view), err)
		}
	}
	return nil
}

// finishViewDrops drops the targets that the dropped views own, and refuses to drop a table that a remaining view uses.
func (p *planner) finishViewDrops() error {
	for _, uuid := range p.change.DroppedTables {
		if view := p.state.FindTableByUUID(uuid).Definition.View; view != nil && view.OwnsTarget {
			p.dropTable(p.state.FindTableByUUID(view.TargetUUID))
		}
	}
	for _, uuid := range p.change.DroppedTables {
		for _, view := range slices.Concat(p.state.ListViewsFrom(uuid), p.state.ListViewsTo(uuid)) {
			if !slices.Contains(p.change.DroppedTables, view.UUID) {
				return errcode.New(errcode.HaveDependentObjects, "cannot drop %s, because the materialized view %s uses it; drop the view first",
					GetName(p.state.FindTableByUUID(uuid).Definition), GetName(view))
			}
		}
	}
	return nil
}

// refuseViewChange returns an error if the qualified name is that of a view.
func (p *planner) refuseViewChange(action string, name sql.TableName) error {
	table := p.state.FindTable(name)
	if table == nil || table.Definition.View == nil {
		return nil
	}
	return errcode.New(errcode.NotImplemented, "%s of a materialized view is not supported; its target is %s",
		action, GetName(p.state.FindTableByUUID(table.Definition.View.TargetUUID).Definition))
}
