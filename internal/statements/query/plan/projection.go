package plan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// projectionFormatVersion is part of each Projection.ID, so a build ignores the caches of another version. It must rise when
// the states of an aggregate function change their meaning but not their type.
const projectionFormatVersion = 1

// maximumInlinedNodes bounds the expressions of an aggregation that is compared with projections.
const maximumInlinedNodes = 5000

// Projection is an aggregation of one table whose states a replica can cache. It is immutable.
type Projection struct {
	Name string
	// ID is a hash of everything but the rows that determines the states.
	ID string
	// Source and RowSteps give the input of Aggregate, whose functions are Functions.
	Source    Source
	RowSteps  []Step
	Aggregate *Aggregate
	Functions []*aggregate.Function
	// StateTable has a column for each key of Aggregate, and then one for the state of each call.
	StateTable *schema.Table

	inlined *inlinedAggregation
}

// inlinedAggregation is the first aggregation of a pipeline in a form that does not depend on the names in its statement.
type inlinedAggregation struct {
	stepIndex  int
	conditions []sql.Expression
	keys       []sql.Expression
	calls      []string
	// columns has the source columns, by their names in the expressions.
	columns map[string]SourceColumn
}

// inlineAggregation returns nil unless pipeline has an aggregation that only deterministic filters and computed columns precede.
func inlineAggregation(pipeline *Pipeline) *inlinedAggregation {
	result := &inlinedAggregation{columns: map[string]SourceColumn{}}
	definitions, nodeCount := map[string]sql.Expression{}, 0
	for _, source := range pipeline.Source.Columns {
		result.columns[fmt.Sprint("column#", source.ID)] = source
	}
	columnNames := map[string]string{}
	for name, source := range result.columns {
		columnNames[source.Name] = name
	}
	var inline func(sql.Expression) (sql.Expression, error)
	inline = func(e sql.Expression) (sql.Expression, error) {
		if nodeCount++; nodeCount > maximumInlinedNodes {
			return e, nil
		}
		if identifier, ok := e.(*sql.Identifier); ok {
			if definition := definitions[identifier.Parts[0]]; definition != nil {
				return inline(definition)
			}
			return sql.NewIdentifier(cmp.Or(columnNames[identifier.Parts[0]], identifier.Parts[0])), nil
		}
		e, _ = sql.MapChildren(e, inline)
		call, ok := e.(*sql.Function)
		if !ok {
			return e, nil
		}
		call = &sql.Function{Name: getCanonicalName(call.Name), Parameters: call.Parameters, Arguments: call.Arguments}
		if isRandomCall(call) {
			nodeCount = maximumInlinedNodes + 1
		}
		if call.Name == "toDateTime" && len(call.Arguments) == 1 && result.getTimeKind(call.Arguments[0]) == column.KindDateTime {
			return call.Arguments[0], nil // The time macros of Grafana add this call.
		}
		return call, nil
	}
	inlineColumn := func(name string) sql.Expression {
		e, _ := inline(sql.NewIdentifier(name))
		return e
	}
	for index, step := range pipeline.Steps {
		for _, computed := range step.Compute {
			definitions[computed.Name] = computed.Expression.Expression
		}
		switch {
		case step.Filter != nil:
			condition, _ := inline(step.Filter.Expression)
			result.conditions = append(result.conditions, SplitConjunction(condition)...)
		case step.Aggregate != nil:
			result.stepIndex, result.keys = index, column.MapSlice(step.Aggregate.Keys, inlineColumn)
			for _, call := range step.Aggregate.Calls {
				if lower := strings.ToLower(call.Function); aggregate.IsFunction(lower) {
					call.Function = lower
				}
				arguments := sql.NewCall(call.Function, column.MapSlice(call.Arguments, inlineColumn)...)
				result.calls = append(result.calls, fmt.Sprint(sql.FormatExpression(arguments), call.Parameters))
			}
			if nodeCount > maximumInlinedNodes {
				return nil
			}
			return result
		case step.Compute == nil:
			return nil
		}
	}
	return nil
}

// findColumn returns the source column that e is, if it is one.
func (i *inlinedAggregation) findColumn(e sql.Expression) (source SourceColumn, isFound bool) {
	if identifier, ok := e.(*sql.Identifier); ok {
		source, isFound = i.columns[identifier.Parts[0]]
	}
	return source, isFound
}

// getTimeKind returns KindNothing unless e is a source column of type Date or DateTime.
func (i *inlinedAggregation) getTimeKind(e sql.Expression) column.Kind {
	if source, ok := i.findColumn(e); ok && !source.Type.Nullable && (source.Type.Kind == column.KindDate || source.Type.Kind == column.KindDateTime) {
		return source.Type.Kind
	}
	return column.KindNothing
}

// tableHost is the Host of a stored query, which reads one table and has no parameter or subquery.
type tableHost struct {
	table     *schema.Table
	constants map[string]expr.Constant
}

var errStoredSubquery = errcode.New(errcode.NotImplemented, "a subquery is not supported, because its result can change")

func (tableHost) FindVirtualFields(sql.TableName) []column.Field { return nil }

func (h tableHost) ResolveTable(context.Context, sql.TableName) (*schema.Table, error) {
	return h.table, nil
}

func (tableHost) Collect(context.Context, *Pipeline) (*column.Block, error) {
	return nil, errStoredSubquery
}

func (h tableHost) AddData(name string, data Data) {
	h.constants[name] = expr.Constant{Type: data.Fields[0].Type, Value: data.Block.Vectors[0]}
}

func (h tableHost) GetExpressionOptions() expr.Options { return expr.Options{Constants: h.constants} }

// storedQueryReservation bounds the memory of planning outside a query.
type storedQueryReservation struct{}

func (storedQueryReservation) Reserve(sizeBytes int) error {
	if limitBytes := 64 << 20; sizeBytes > limitBytes {
		return errcode.New(errcode.TooDeepAST, "the plan needs more than %d bytes", limitBytes)
	}
	return nil
}

func (r storedQueryReservation) Resize(sizeBytes int) error { return r.Reserve(sizeBytes) }

func (storedQueryReservation) Release() {}

func newStoredQueryAnalyzer(table *schema.Table) *analyzer {
	options := Options{Settings: settings.Default()}
	options.Settings.UseProjections = false
	return newAnalyzer(context.Background(), tableHost{table, map[string]expr.Constant{}}, options, storedQueryReservation{})
}

// requireDeterministic refuses an expression whose value does not depend on the rows alone.
func (a *analyzer) requireDeterministic(e sql.Expression) error {
	program, err := a.compileExpressions([]sql.Expression{e})
	if err == nil && (!program.IsDeterministic() || findCalls(func(call *sql.Function) bool { return strings.EqualFold(call.Name, "revision") }, e) != nil) {
		return errcode.New(errcode.BadArguments, "the expression %s must be deterministic", sql.FormatExpression(e))
	}
	return err
}

func parseSelect(text string) (*sql.Select, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return statement.(*sql.Select), nil
}

// CheckProjection implements ddl.ProjectionChecker.
func CheckProjection(table *schema.Table, definition schema.Projection) error {
	_, err := compileProjection(table, definition)
	return err
}

func compileProjection(table *schema.Table, definition schema.Projection) (*Projection, error) {
	query, err := parseSelect(definition.Query)
	if err != nil {
		return nil, err
	}
	query.From = &sql.TableSource{Table: sql.TableName{Database: table.Database, Name: table.Name}}
	a := newStoredQueryAnalyzer(table)
	a.options.ReadsInsertedRows, a.options.isProjection = true, true
	result, err := a.analyzeUnion(query, &withScope{settings: a.options.Settings})
	if err != nil {
		return nil, err
	}
	for _, e := range listExpressions(a.optimizePipeline(result.pipeline).Steps) {
		if err := a.requireDeterministic(e); err != nil {
			return nil, err
		}
	}
	return a.newProjection(definition.Name, result.pipeline)
}

func (a *analyzer) newProjection(name string, pipeline *Pipeline) (*Projection, error) {
	inlined := inlineAggregation(pipeline)
	if inlined == nil {
		return nil, errcode.New(errcode.NotImplemented, "only an aggregation is supported, without arrayJoin and with at most %d terms", maximumInlinedNodes)
	}
	p := &Projection{
		Name: name, Source: pipeline.Source, RowSteps: pipeline.Steps[:inlined.stepIndex], Aggregate: pipeline.Steps[inlined.stepIndex].Aggregate,
		StateTable: &schema.Table{Database: pipeline.Source.Table.Name.Database, Name: name, Version: 1}, inlined: inlined,
	}
	types := a.getColumnTypes(p.Aggregate.Keys)
	// The files of a partition divide it by the time of the inserts, so a time is the least useful prefix of their order.
	for _, isTemporal := range []bool{false, true} {
		for index, t := range types {
			if t.Kind.IsTemporal() == isTemporal && t.Elements == nil {
				p.StateTable.SortKey = append(p.StateTable.SortKey, schema.ColumnID(index+1))
			}
		}
	}
	for _, call := range p.Aggregate.Calls {
		function, err := a.resolveAggregate(call)
		if err != nil {
			return nil, err
		}
		p.Functions, types = append(p.Functions, function), append(types, function.StateType)
	}
	for index, t := range types {
		p.StateTable.Columns = append(p.StateTable.Columns, schema.Column{ID: schema.ColumnID(index + 1), Name: strconv.Itoa(index + 1), Type: t})
	}
	description := fmt.Sprintf("%d %d %q %v %q %q %q %q %q", projectionFormatVersion, a.findOldestFunctionVersion(p.RowSteps), p.Source.Table.UUID, p.Source.Inserts,
		formatExpressions(inlined.conditions), formatExpressions(inlined.keys), inlined.calls, types,
		column.MapSlice(p.Source.Columns, func(c SourceColumn) string { return fmt.Sprint(c.ID, c.Type) }))
	p.ID = fmt.Sprintf("%x", xxh3.HashString128(description).Bytes())
	p.StateTable.UUID, p.StateTable.NextColumnID = p.ID, schema.ColumnID(len(types)+1)
	return p, nil
}

// findOldestFunctionVersion returns the first version with projections if steps have the present values in it. An upgrade then keeps their states.
func (a *analyzer) findOldestFunctionVersion(steps []Step) int {
	expressions, options := listExpressions(steps), a.host.GetExpressionOptions()
	options.FunctionVersion, options.IsQueryExpression = schema.FunctionVersion4, true
	if program, err := expr.CompileAll(expressions, a.listInputs(expressions), options); err != nil || len(program.ListOutdatedFunctions()) > 0 {
		return schema.CurrentFunctionVersion
	}
	return schema.FunctionVersion4
}

func formatExpressions(expressions []sql.Expression) []string {
	return column.MapSlice(expressions, sql.FormatExpression)
}

// compiledProjections maps a table's UUID to a *compiledTable of the definition that was used last.
var compiledProjections sync.Map

type compiledTable struct {
	table       *schema.Table
	projections []*Projection
	views       sync.Map // Maps the UUID of a view of table to a *compiledView.
}

type compiledView struct {
	target     *schema.Table
	projection *Projection // Can be nil.
}

func getCompiledTable(table *schema.Table) *compiledTable {
	if cached, ok := compiledProjections.Load(table.UUID); ok && cached.(*compiledTable).table == table {
		return cached.(*compiledTable)
	}
	compiled := &compiledTable{table: table}
	for _, definition := range table.Projections {
		if p, err := compileProjection(table, definition); err == nil {
			compiled.projections = append(compiled.projections, p)
		}
	}
	compiledProjections.Store(table.UUID, compiled)
	return compiled
}

// ListProjections returns the compiled projections of table. No result needs them, so it omits those that cannot be compiled.
func ListProjections(table *schema.Table) []*Projection {
	if len(table.Projections) == 0 {
		return nil
	}
	return slices.Clip(getCompiledTable(table).projections)
}

// ListViewProjections returns a projection for each view of source that aggregates. findTable returns the definition with a UUID, or nil.
// The projection of a view depends on the types of its target, and is omitted without that.
func ListViewProjections(source *schema.Table, findTable func(uuid string) *schema.Table) (projections []*Projection) {
	if !source.IsRollupSource() {
		return nil
	}
	compiled := getCompiledTable(source)
	for _, rollup := range source.Rollups {
		target := findTable(rollup.TargetUUID)
		if target == nil {
			continue
		}
		cached, _ := compiled.views.Load(rollup.ViewUUID)
		view, _ := cached.(*compiledView)
		if view == nil || view.target != target {
			view = &compiledView{target: target}
			view.projection, _ = compileRollup(source, target, rollup)
			compiled.views.Store(rollup.ViewUUID, view)
		}
		if view.projection != nil {
			projections = append(projections, view.projection)
		}
	}
	return projections
}

// ForgetProjections releases what ListProjections and ListViewProjections have cached for a table.
func ForgetProjections(tableUUID string) { compiledProjections.Delete(tableUUID) }
