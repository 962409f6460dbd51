package plan

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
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
	target  *schema.Table // Only deriveRows needs it.
}

// findTarget returns nil for the UUID of any other table.
func (d *derivation) findTarget(uuid string) *schema.Table {
	if uuid != d.rollup.TargetUUID {
		return nil
	}
	return d.target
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
		branch, err := b.deriveRows(derivation{archive.Rollup, archive.Rollup.GetPendingRange(), stored.Source.Scope, target}, b.with.settings)
		if pipeline.Source.Union[0] = branch; err != nil || archive.SliceCount <= 1 {
			return err
		}
		return b.selectSlice(branch, target, archive)
	}
	for _, rollup := range target.Rollups {
		branch, err := b.deriveRows(derivation{rollup, rollup.GetDerivedRange(), stored.Source.Scope, target}, b.with.settings)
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

// deriveRows returns the rows of a view with the visible columns of its target.
func (a *analyzer) deriveRows(d derivation, outer settings.Settings) (*Pipeline, error) {
	result, err := a.analyzeView(d, outer)
	if err == nil {
		err = a.correctWrappedSums(result, d.target)
	}
	if err != nil {
		return nil, err
	}
	if _, err := a.completeRows(result, d.rollup, d.target); err != nil {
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
	return b.newSource(Source{Table: planned, Scope: d.scope, Inserts: &d.inserts, derivation: d}, table, stored.Columns)
}

// completeRows sets the Output of the view's pipeline to the visible columns of target, with their types and defaults.
// It returns the types in which the defaults read the columns, by name. Such a type can have a time zone that the column lacks.
func (a *analyzer) completeRows(view relation, rollup schema.Rollup, target *schema.Table) (map[string]*column.Type, error) {
	pipeline, table, inputTypes := view.pipeline, &scopeTable{}, map[string]*column.Type{}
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
			output, input, err := a.convertColumnValue(view, rollup, &stored, value)
			if err != nil {
				return nil, err
			}
			if outputs[stored.Name], err = a.resizeNestedArray(output, &stored, view, target); err != nil {
				return nil, err
			}
			input = cmp.Or(input, outputs[stored.Name])
			columns, inputTypes[stored.Name] = append(columns, scopeColumn{table: table, name: stored.Name, column: input}), a.types[input]
		}
		if len(later) == len(remaining) {
			return nil, lastError
		}
		remaining = later
	}
	pipeline.Output = column.MapSlice(listVisibleColumns(target), func(stored schema.Column) string { return outputs[stored.Name] })
	return inputTypes, nil
}

// convertColumnValue returns a column of the view's pipeline with value in the type of stored. zonedName, if not empty, is the column
// that defaults read in its stead, which has the time zone of value.
func (a *analyzer) convertColumnValue(view relation, rollup schema.Rollup, stored *schema.Column, value sql.Expression) (name, zonedName string, _ error) {
	valueName, isColumn := a.getColumnName(value)
	if isColumn && a.types[valueName].Equal(stored.Type) {
		return valueName, "", nil
	}
	conversion, index := newCast(value, stored.Type), slices.Index(view.names, stored.Name)
	isSelected := index >= 0
	if isSelected { // It can be a constant.
		valueName = view.pipeline.Output[index]
	}
	// As in ClickHouse, a result of the view saturates, which keeps the order for min and max, and a default wraps.
	if isSelected && cast.CanWrapTime(a.types[valueName], stored.Type) {
		conversion = sql.NewCall(expr.CastWithSaturation, value, &sql.Literal{Value: stored.Type.String()})
	}
	name, err := a.addCastColumn(view.pipeline, conversion, stored.Type)
	switch {
	case err != nil || !stored.Type.UsesDefaultZone():
		return name, "", err
	case isSelected && stored.Type.CastKeepsZoneOf(a.types[valueName]): // As in ClickHouse. ddl refuses the other forms in which zones differ.
		return name, valueName, nil
	case rollup.GetFunctionVersion() > schema.FunctionVersion4:
		return name, "", nil
	}
	// v0.4 has passed on the zone of any value, also of a default or of another type of time. A view keeps that until MODIFY QUERY.
	if types, err := a.getTypes(conversion); err != nil || !stored.Type.CastKeepsZoneOf(types[0]) {
		return name, "", err
	}
	zonedNames, err := a.addColumns(view.pipeline, conversion)
	if err != nil {
		return "", "", err
	}
	return name, zonedNames[0], nil
}

// GetDefaultInputTypes returns the types in which the defaults of target read its visible columns in the rows of rollup, by name.
func GetDefaultInputTypes(rollup schema.Rollup, source, target *schema.Table) (map[string]*column.Type, error) {
	a := newStoredQueryAnalyzer(source)
	result, err := a.analyzeView(derivation{rollup: rollup}, settings.Default())
	if err != nil {
		return nil, err
	}
	return a.completeRows(result, rollup, target)
}

func (a *analyzer) findColumnValue(view relation, stored schema.Column, completed []scopeColumn) (sql.Expression, error) {
	if index := slices.Index(view.names, stored.Name); index >= 0 {
		return sql.NewIdentifier(view.pipeline.Output[index]), nil
	}
	if stored.Expression != "" {
		return a.bindStoredExpression(stored.Expression, stored.GetInsertFunctionVersion(), completed)
	}
	return a.addConstant("default", stored.Type, layout.NewAbsentValues(&stored, 1)), nil
}

func (a *analyzer) addDefaultConstant(t *column.Type) sql.Expression {
	value := column.NewVector(t)
	column.AppendDefaults(value, t, 1)
	return a.addConstant("default", t, value)
}

// compileRollup returns the projection that caches the aggregation of a view of source, or an error if it has none.
func compileRollup(source, target *schema.Table, rollup schema.Rollup) (*Projection, error) {
	a := newStoredQueryAnalyzer(source)
	result, err := a.analyzeView(derivation{rollup: rollup, inserts: rollup.GetDerivedRange()}, settings.Default())
	if err == nil {
		err = a.correctWrappedSums(result, target)
	}
	if err != nil {
		return nil, err
	}
	return a.newProjection(".view."+rollup.ViewUUID, a.optimizePipeline(result.pipeline))
}
