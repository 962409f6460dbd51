package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// ArchiveRead makes a read of a view's target return the rows that the pending archive of that view has to store.
type ArchiveRead struct {
	Rollup schema.Rollup
	// With a SliceCount above 1, a hash of the target's partition key selects the rows.
	SliceIndex, SliceCount int
}

// derivation is the view whose query is being analyzed.
type derivation struct {
	rollup  schema.Rollup
	inserts schema.InsertRange
	scope   Scope
}

// addRollups makes pipeline, which reads target and has no steps, also return the rows that its views have not stored yet.
func (b *binder) addRollups(pipeline *Pipeline, target *schema.Table) error {
	if !target.IsRollupTarget() {
		return nil
	}
	stored := &Pipeline{Source: pipeline.Source}
	stored.Source.Columns = slices.Clone(stored.Source.Columns)
	for index, c := range stored.Source.Columns {
		stored.Source.Columns[index].Name = b.newName(c.TableName, c.Type)
		stored.Output = append(stored.Output, stored.Source.Columns[index].Name)
	}
	pipeline.Source = Source{Union: []*Pipeline{stored}, Columns: pipeline.Source.Columns, isTargetOfViews: true}
	if archive := b.options.Archive; archive != nil {
		branch, err := b.deriveRows(derivation{archive.Rollup, archive.Rollup.GetPendingRange(), stored.Source.Scope}, target, b.with.settings)
		if pipeline.Source.Union[0] = branch; err != nil || archive.SliceCount <= 1 {
			return err
		}
		return b.selectSlice(branch, target, archive)
	}
	for _, rollup := range target.Rollups {
		branch, err := b.deriveRows(derivation{rollup, rollup.GetDerivedRange(), stored.Source.Scope}, target, b.with.settings)
		if err != nil {
			return err
		}
		pipeline.Source.Union = append(pipeline.Source.Union, branch)
	}
	return nil
}

func (a *analyzer) selectSlice(branch *Pipeline, target *schema.Table, archive *ArchiveRead) error {
	var columns []scopeColumn
	for index, stored := range listVisibleColumns(target) {
		columns = append(columns, scopeColumn{table: &scopeTable{}, name: stored.Name, column: branch.Output[index]})
	}
	key := sql.NewCall("tuple")
	for _, text := range target.PartitionBy {
		element, err := a.bindStoredExpression(text, target.GetPartitionFunctionVersion(), columns)
		if err != nil {
			return err
		}
		key.Arguments = append(key.Arguments, element)
	}
	slice := sql.NewCall("modulo", sql.NewCall("cityHash64", sql.NewCall("toString", key)), &sql.Literal{Value: uint64(archive.SliceCount)})
	branch.addStep(Step{Filter: &Expression{sql.NewCall("equals", slice, &sql.Literal{Value: uint64(archive.SliceIndex)})}})
	return nil
}

func listVisibleColumns(table *schema.Table) []schema.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(c schema.Column) bool { return c.Hidden })
}

// deriveRows returns the rows of a view with the visible columns of target.
func (a *analyzer) deriveRows(d derivation, target *schema.Table, outer settings.Settings) (*Pipeline, error) {
	result, err := a.analyzeView(d, outer)
	if err != nil {
		return nil, err
	}
	if err := a.completeRows(result, target); err != nil {
		return nil, err
	}
	hoistKeyColumns(result.pipeline)
	return result.pipeline, nil
}

// hoistKeyColumns makes further keys of the columns that follow from the keys of a view's aggregation, such as their conversions to the
// types of the target. A filter on those can then precede the aggregation.
func hoistKeyColumns(pipeline *Pipeline) {
	index := slices.IndexFunc(pipeline.Steps, func(step Step) bool { return step.Aggregate != nil })
	if index < 0 {
		return
	}
	step := pipeline.Steps[index].Aggregate
	isOther := func(name string) bool { return !slices.Contains(step.Keys, name) }
	var hoisted, remaining []Step
	for _, later := range pipeline.Steps[index+1:] {
		if names := later.ListUsedNames(); later.Compute == nil || names == nil || slices.ContainsFunc(names, isOther) {
			remaining = append(remaining, later)
		} else {
			hoisted, step.Keys = append(hoisted, later), append(step.Keys, later.listDefinedColumns()...)
		}
	}
	pipeline.Steps = slices.Concat(pipeline.Steps[:index], hoisted, pipeline.Steps[index:index+1], remaining)
}

func (a *analyzer) analyzeView(d derivation, outer settings.Settings) (relation, error) {
	query, err := parseSelect(d.rollup.Query)
	if err != nil {
		return relation{}, err
	}
	if query.Limit == nil && query.LimitBy == nil && query.Offset == nil { // The target has its own order.
		query.OrderBy, query.OrderByAll = nil, false
	}
	scope := &withScope{settings: settings.Default()}
	scope.settings.ReadScope, scope.settings.ReadRejectedInserts = outer.ReadScope, outer.ReadRejectedInserts
	a.derivation = &d
	defer func() { a.derivation = nil }()
	defer a.setFunctionVersion(d.rollup.GetFunctionVersion())()
	result, err := a.analyzeUnion(query, scope)
	if err != nil {
		return relation{}, err
	}
	steps := result.pipeline.Steps
	if index := slices.IndexFunc(steps, func(step Step) bool { return step.Aggregate != nil }); index >= 0 {
		step := steps[index].Aggregate
		if step.IsPerShard = true; step.Keys == nil { // With a key, no rows give no group.
			step.Keys = []string{a.newName("", column.UInt8)}
			constant := NamedExpression{Name: step.Keys[0], Expression: Expression{&sql.Literal{Value: uint64(0)}}}
			result.pipeline.Steps = slices.Insert(steps, index, Step{Compute: []NamedExpression{constant}})
		}
	}
	return result, nil
}

// analyzeViewSource is analyzeTable for the table that the query of a view reads.
func (b *binder) analyzeViewSource(table *scopeTable) (*Pipeline, []scopeColumn, error) {
	d := b.derivation
	name := sql.TableName{Database: d.rollup.SourceDatabase, Name: d.rollup.SourceName}
	stored, err := b.host.ResolveTable(b.ctx, name)
	if err != nil {
		return nil, nil, err
	}
	// The shards check the version of each table, which is sound only if both definitions have the same boundary.
	hasSameBoundary := func(r schema.Rollup) bool {
		return r.ViewUUID == d.rollup.ViewUUID && r.ArchivedVersion == d.rollup.ArchivedVersion
	}
	if !slices.ContainsFunc(stored.Rollups, hasSameBoundary) {
		return nil, nil, errcode.New(errcode.MetadataMismatch, "a materialized view of %s has changed while the query was planned; retry the query", name)
	}
	table.aliases, table.refusesAliases = stored.Aliases, true
	planned := newTable(name, stored)
	return b.newSource(Source{Table: planned, Scope: d.scope, Inserts: &d.inserts}, table, stored.Columns)
}

// completeRows sets the Output of the view's pipeline to the visible columns of target, with their types and defaults.
func (a *analyzer) completeRows(view relation, target *schema.Table) error {
	pipeline, table := view.pipeline, &scopeTable{}
	columns, outputs := []scopeColumn{{table: table}}, map[string]string{} // The defaults read columns.
	// A default can read another, so a column that cannot be computed yet is tried again.
	for remaining := listVisibleColumns(target); len(remaining) > 0; {
		var later []schema.Column
		var lastError error
		for _, stored := range remaining {
			value, err := a.findColumnValue(view, stored, columns)
			if err != nil {
				later, lastError = append(later, stored), err
				continue
			}
			name, isColumn := a.getColumnName(value)
			index := slices.Index(view.names, stored.Name)
			if !isColumn || !a.types[name].Equal(stored.Type) {
				conversion := newCast(value, stored.Type)
				// As in ClickHouse, a result of the view saturates, which keeps the order for min and max, and a default wraps.
				if index >= 0 && cast.CanWrapTime(a.types[pipeline.Output[index]], stored.Type) {
					conversion = sql.NewCall(expr.CastWithSaturation, value, &sql.Literal{Value: stored.Type.String()})
				}
				if name, err = a.addCastColumn(pipeline, conversion, stored.Type); err != nil {
					return err
				}
			}
			if name, err = a.resizeNestedArray(name, &stored, view, target); err != nil {
				return err
			}
			outputs[stored.Name] = name
			// As in ClickHouse, a default reads the time of the view in its zone. ddl refuses the other forms in which zones differ.
			if index >= 0 && stored.Type.CastKeepsZoneOf(a.types[pipeline.Output[index]]) {
				name = pipeline.Output[index]
			}
			columns = append(columns, scopeColumn{table: table, name: stored.Name, column: name})
		}
		if len(later) == len(remaining) {
			return lastError
		}
		remaining = later
	}
	pipeline.Output = column.MapSlice(listVisibleColumns(target), func(stored schema.Column) string { return outputs[stored.Name] })
	return nil
}

func (a *analyzer) findColumnValue(view relation, stored schema.Column, completed []scopeColumn) (sql.Expression, error) {
	if index := slices.Index(view.names, stored.Name); index >= 0 {
		return sql.NewIdentifier(view.pipeline.Output[index]), nil
	}
	if stored.Expression != "" {
		return a.bindStoredExpression(stored.Expression, stored.GetInsertFunctionVersion(), completed)
	}
	return a.addDefaultConstant(stored.Type), nil
}

func (a *analyzer) addDefaultConstant(t *column.Type) sql.Expression {
	value := column.NewVector(t)
	column.AppendDefaults(value, t, 1)
	return a.addConstant("default", t, value)
}

// compileRollup returns the projection that caches the aggregation of a view of source, or an error if it has none.
func compileRollup(source *schema.Table, rollup schema.Rollup) (*Projection, error) {
	a := newStoredQueryAnalyzer(source)
	result, err := a.analyzeView(derivation{rollup: rollup, inserts: rollup.GetDerivedRange()}, settings.Default())
	if err != nil {
		return nil, err
	}
	return a.newProjection(".view."+rollup.ViewUUID, a.optimizePipeline(result.pipeline))
}
