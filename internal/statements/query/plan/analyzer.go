package plan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// These limits keep planning quick. A common table expression counts at each use.
const (
	maximumSelectCount = 2000
	maximumJoinCount   = 100   // JOIN, ARRAY JOIN and arrayJoin, in one statement.
	maximumListLength  = 10000 // The selected columns and keys of one SELECT, or the arguments of its aggregate functions.
)

// Host is what the analyzer needs from its caller.
type Host interface {
	// FindVirtualFields returns the columns of a virtual table, or nil if name is not one.
	FindVirtualFields(name sql.TableName) []column.Field
	// ResolveTable returns a stored table, a plain view or a dictionary.
	ResolveTable(ctx context.Context, name sql.TableName) (*schema.Table, error)
	// Collect runs a subquery and returns all of its rows.
	Collect(ctx context.Context, pipeline *Pipeline) (*column.Block, error)
	// AddData makes data available to the expressions of the statement.
	AddData(name string, data Data)
	// GetExpressionOptions returns options that include everything passed to AddData.
	GetExpressionOptions() expr.Options
}

// Options holds the session state that affects a plan.
type Options struct {
	ClusterName string
	Settings    settings.Settings // With the SETTINGS clause of the statement applied.
	Parameters  map[string]string
	// CheckUnscopedRead, if not nil, can refuse a stored table whose scope neither read_scope nor a table function states.
	CheckUnscopedRead func(sql.TableName) error
	// ReadsInsertedRows plans the query of a materialized view, which sees the rows of its source as they are inserted.
	ReadsInsertedRows bool
	Archive           *ArchiveRead    // Optional.
	Dictionaries      DictionaryCache // Optional.
	// NeedsOnlyTypes takes each dictionary and each subquery of IN as empty, so the plan must not run.
	NeedsOnlyTypes bool
	ZeroSumMethod  ZeroSumMethod
	// ReportFallibleKeys is nil for a stored query. It is called if an expression can fail for a key that CombineRows would omit before it.
	ReportFallibleKeys func()

	isProjection bool
	isStored     bool // The keys and calls of an aggregation are those of stored states, so they stay as written.
}

// analyzer holds the state that all SELECTs of a statement share.
type analyzer struct {
	ctx     context.Context // An analyzer lives for one call of Analyze.
	host    Host
	options Options

	types     map[string]*column.Type // Every name in use. The type of a set or a lambda parameter is nil.
	constants map[string]bool         // The names that are not columns.
	// constantColumns holds the result columns of subqueries that have one value in all rows.
	constantColumns map[string]bool
	// scalarTuples holds the results of the scalar subqueries that select one tuple.
	scalarTuples  map[sql.Expression]bool
	nodes         nodeTable
	parameters    map[string]bound // By name and type.
	reservation   expr.Reservation // Of nodeCount nodes and extraBytes.
	extraBytes    int
	nodeCount     int
	selectCount   int
	joinCount     int
	subqueryCount int
	// readsTable and usesProjection cover all pipelines that have been optimized.
	readsTable, usesProjection bool
	derivation                 *derivation // Nil outside the query of a materialized view.
	// database qualifies names. It is that of the session, or of the innermost of viewDepth named queries.
	database      string
	viewDepth     int
	dictionaries  map[sql.TableName]*dictionary
	lookupCount   int      // Of the calls that read a dictionary.
	volatileCount int      // Of the constants, such as a LIMIT, that can differ in the next statement.
	resolvedUUIDs []string // Of each reference to a table or a named query.
	timeZone      string   // See applyTimeZone.
	// functionVersion is that of the expression that is being bound.
	functionVersion int
}

func newAnalyzer(ctx context.Context, host Host, options Options, reservation expr.Reservation) *analyzer {
	return &analyzer{
		ctx: ctx, host: host, options: options,
		types: map[string]*column.Type{}, constants: map[string]bool{}, nodes: newNodeTable(), parameters: map[string]bound{},
		constantColumns: map[string]bool{}, scalarTuples: map[sql.Expression]bool{}, functionVersion: schema.CurrentFunctionVersion,
		timeZone: options.Settings.GetTimeZone(), reservation: reservation, database: host.GetExpressionOptions().Database, dictionaries: map[sql.TableName]*dictionary{},
	}
}

// Analyze plans query. It runs the scalar and IN subqueries through host.
func Analyze(ctx context.Context, query *sql.Select, host Host, options Options) (*Statement, error) {
	a := newAnalyzer(ctx, host, options, host.GetExpressionOptions().Resources.NewReservation())
	result, err := a.analyzeUnion(query, &withScope{settings: options.Settings})
	if err != nil {
		return nil, err
	}
	result.applyLimitSettings(options.Settings)
	pipeline := a.optimizePipeline(result.pipeline)
	if options.Settings.RequiresProjection && options.Settings.UseProjections && a.readsTable && !a.usesProjection {
		return nil, errcode.New(errcode.ProjectionNotUsed, "no projection can answer the query, and force_optimize_projection = 1")
	}
	return &Statement{Pipeline: pipeline, Fields: a.getFields(result), HasLimit: markRowsBeforeLimit(pipeline)}, nil
}

// relation is a pipeline and the names by which SQL refers to its output.
type relation struct {
	pipeline *Pipeline
	names    []string
}

func (r relation) applyLimitSettings(s settings.Settings) {
	if s.Limit == 0 && s.Offset == 0 {
		return
	}
	limit := &Limit{Offset: s.Offset, Count: s.Limit}
	if s.Limit == 0 {
		limit.Count = unlimitedRows
	}
	r.pipeline.addStep(Step{Limit: limit})
}

func (p *Pipeline) addStep(step Step) { p.Steps = append(p.Steps, step) }

func (a *analyzer) getFields(r relation) []column.Field {
	fields := make([]column.Field, len(r.names))
	for index, name := range r.names {
		fields[index] = column.Field{Name: name, Type: a.types[r.pipeline.Output[index]]}
	}
	return fields
}

// withScope is one level of the WITH clauses that are visible to a SELECT.
type withScope struct {
	parent     *withScope
	items      []sql.WithItem
	settings   settings.Settings
	isSubquery bool // The items of parent belong to an enclosing SELECT.
}

// findSelect returns the common table expression called name, and the scope that it sees.
func (s *withScope) findSelect(name string) (*sql.Select, *withScope) {
	for owner := s; s != nil; s = s.parent {
		for index, item := range s.items {
			if item.Select != nil && item.Name == name {
				others := slices.Delete(slices.Clone(s.items), index, index+1)
				return item.Select, &withScope{parent: s.parent, items: others, settings: owner.settings}
			}
		}
		if s.isSubquery { // A branch of a UNION shares the WITH clause, and applies its own settings to it.
			owner = s.parent
		}
	}
	return nil, nil
}

func (s *withScope) countItems() (count int) {
	for ; s != nil; s = s.parent {
		count += len(s.items)
	}
	return count
}

// newName reserves a unique name that resembles hint.
func (a *analyzer) newName(hint string, t *column.Type) string {
	name := hint
	for number := len(a.types); ; number++ {
		if _, isUsed := a.types[name]; !isUsed && name != "" {
			break
		}
		name = fmt.Sprintf("%s#%d", hint, number)
	}
	a.types[name] = t
	return name
}

// addData names data and returns its identifier.
func (a *analyzer) addData(hint string, data Data) sql.Expression {
	var t *column.Type
	if data.Kind == ConstantData {
		t = data.Fields[0].Type
	}
	name := a.newName(hint, t)
	a.constants[name] = true
	a.host.AddData(name, data)
	return a.nodes.getIdentifier(name)
}

func (a *analyzer) compileExpressions(expressions []sql.Expression) (*expr.Program, error) {
	if err := a.ctx.Err(); err != nil {
		return nil, err
	}
	return expr.CompileAll(expressions, a.listInputs(expressions), a.host.GetExpressionOptions())
}

func (a *analyzer) listInputs(expressions []sql.Expression) (inputs []column.Field) {
	for _, name := range listNames(expressions...) {
		if !a.constants[name] {
			inputs = append(inputs, column.Field{Name: name, Type: a.types[name]})
		}
	}
	return inputs
}

// canFail reports whether the value of a row can make one of the resolved expressions fail. The step that evaluates an
// invalid expression reports its error.
func (a *analyzer) canFail(expressions ...sql.Expression) bool {
	program, err := a.compileExpressions(expressions)
	if err != nil {
		return true
	}
	defer program.Release()
	return program.CanFail()
}

// getTypes returns the types of resolved expressions.
func (a *analyzer) getTypes(expressions ...sql.Expression) ([]*column.Type, error) {
	program, err := a.compileExpressions(expressions)
	if err != nil {
		return nil, err
	}
	defer program.Release()
	return program.Types(), nil
}

// getColumnName returns the name of the column that e is, if it is one.
func (a *analyzer) getColumnName(e sql.Expression) (string, bool) {
	if identifier, ok := e.(*sql.Identifier); ok && !a.constants[identifier.Parts[0]] {
		return identifier.Parts[0], true
	}
	return "", false
}

// addColumns adds a step to pipeline that computes each of expressions as a new column.
func (a *analyzer) addColumns(pipeline *Pipeline, expressions ...sql.Expression) ([]string, error) {
	if len(expressions) == 0 {
		return nil, nil
	}
	types, err := a.getTypes(expressions...)
	if err != nil {
		return nil, err
	}
	names, step := make([]string, len(expressions)), Step{}
	for index, e := range expressions {
		if err := a.applyTimeZone(&e); err != nil {
			return nil, err
		}
		names[index] = a.newName("", types[index])
		step.Compute = append(step.Compute, NamedExpression{Name: names[index], Expression: Expression{e}})
	}
	pipeline.addStep(step)
	return names, nil
}

// convertColumn returns a column of pipeline with the values of the column name and type t.
func (a *analyzer) convertColumn(pipeline *Pipeline, name string, t *column.Type) (string, error) {
	if a.types[name].Equal(t) {
		return name, nil
	}
	var value sql.Expression = sql.NewIdentifier(name)
	// Unlike CAST, if keeps a UInt8 above 1, and saturates a Date.
	if !cast.WidenBooleans(t, a.types[name]).Equal(t) || cast.ConvertsDateToDateTime(a.types[name], t) {
		value = sql.NewCall("if", &sql.Literal{Value: false}, newCast(value, t), value)
	}
	return a.addCastColumn(pipeline, newCast(value, t), t)
}

// newCast returns the CAST of SQL. If t is a time without a zone, the result has the zone of e; see requireCastType.
func newCast(e sql.Expression, t *column.Type) sql.Expression {
	return sql.NewCall("CAST", e, &sql.Literal{Value: t.String()})
}

// requireCastType returns conversion, which is a cast to t, with exactly the type t. The planner must never record another type for a
// column than that of its expression, because a step that moves to the expression is compiled with the latter.
func (a *analyzer) requireCastType(conversion sql.Expression, t *column.Type) (sql.Expression, error) {
	if t.Elements != nil || !t.UsesDefaultZone() {
		return conversion, nil
	}
	types, err := a.getTypes(conversion)
	if err != nil || types[0].Equal(t) {
		return conversion, err
	}
	// CASE has the zone of its first branch. Unlike a function of the planner, every release can compile it.
	zero := &sql.Literal{Value: uint64(0)}
	return newCast(sql.NewCall("caseWithExpression", zero, &sql.Literal{Value: uint64(1)}, newCast(zero, t), conversion), t), nil
}

// addCastColumn adds a column of type t to pipeline. conversion is a cast to t.
func (a *analyzer) addCastColumn(pipeline *Pipeline, conversion sql.Expression, t *column.Type) (string, error) {
	conversion, err := a.requireCastType(conversion, t)
	if err != nil {
		return "", err
	}
	names, err := a.addColumns(pipeline, conversion)
	if err != nil {
		return "", err
	}
	return names[0], nil
}

// analyzeSubquery plans a SELECT that is nested in another, and so can have settings of its own.
func (a *analyzer) analyzeSubquery(query *sql.Select, outer *withScope, isUnionOperand bool) (relation, error) {
	scope := &withScope{parent: outer, settings: outer.settings, isSubquery: !isUnionOperand}
	scope.settings.Limit, scope.settings.Offset = 0, 0
	for _, setting := range query.Settings {
		if err := scope.settings.Set(setting.Name, setting.Value); err != nil {
			return relation{}, err
		}
	}
	if name := findChangedStatementSetting(&outer.settings, &scope.settings); name != "" {
		return relation{}, errcode.New(errcode.NotImplemented, "setting %s is not supported in a subquery; set it for the whole statement", name)
	}
	result, err := a.analyzeUnion(query, scope)
	if err == nil {
		result.applyLimitSettings(scope.settings)
	}
	return result, err
}

// findChangedStatementSetting names a setting that differs in inner, although a statement has only one value of it.
func findChangedStatementSetting(outer, inner *settings.Settings) string {
	switch {
	case inner.GetStaleReads() != outer.GetStaleReads():
		return "select_sequential_consistency or fallback_to_stale_replicas_for_distributed_queries"
	case (inner.ReadScope == settings.ReadScopeReplica) != (outer.ReadScope == settings.ReadScopeReplica):
		return "read_scope"
	case inner.SkipUnavailableShards != outer.SkipUnavailableShards:
		return "skip_unavailable_shards"
	case inner.GetTimeZone() != outer.GetTimeZone():
		return "session_timezone"
	case inner.ReadRejectedInserts && !outer.ReadRejectedInserts:
		return "read_rejected_inserts"
	case inner.MaxRowsToRead != outer.MaxRowsToRead:
		return "max_rows_to_read"
	case inner.InsertDeduplicationToken != outer.InsertDeduplicationToken:
		return "insert_deduplication_token"
	case inner.InsertFallbackToken != outer.InsertFallbackToken:
		return "insert_fallback_token"
	case inner.InsertStream != outer.InsertStream || inner.InsertStreamFrom != outer.InsertStreamFrom || inner.InsertStreamTo != outer.InsertStreamTo ||
		inner.InsertStreamIsEmpty != outer.InsertStreamIsEmpty || inner.InsertStreamSourceEnd != outer.InsertStreamSourceEnd || inner.InsertStreamStart != outer.InsertStreamStart:
		return "insert_stream"
	case inner.AsyncInsertDeduplicate != outer.AsyncInsertDeduplicate:
		return "async_insert_deduplicate"
	case inner.InsertShardID != outer.InsertShardID:
		return "insert_shard_id"
	case inner.InsertDeduplicate != outer.InsertDeduplicate:
		return "insert_deduplicate"
	case inner.DeduplicateInsert != outer.DeduplicateInsert:
		return "deduplicate_insert"
	case inner.DeduplicateInsertSelect != outer.DeduplicateInsertSelect:
		return "deduplicate_insert_select"
	}
	return ""
}

func (a *analyzer) analyzeUnion(query *sql.Select, outer *withScope) (relation, error) {
	scope := &withScope{parent: outer, items: query.With, settings: outer.settings}
	first, err := a.analyzeSelect(query, scope)
	if err != nil || len(query.UnionAll) == 0 {
		return first, err
	}
	branches, operator := []*Pipeline{first.pipeline}, cmp.Or(string(query.Operator), "UNION ALL")
	for _, branch := range query.UnionAll {
		next, err := a.analyzeSelect(branch, &withScope{parent: scope, items: branch.With, settings: scope.settings})
		if err != nil {
			return relation{}, err
		}
		if len(next.names) != len(first.names) {
			return relation{}, errcode.New(errcode.UnionAllResultStructuresMismatch, "a branch of %s has %d columns, expected %d", operator, len(next.names), len(first.names))
		}
		branches = append(branches, next.pipeline)
	}
	fields := make([]column.Field, len(first.names))
	for index, name := range first.names {
		if fields[index].Type, err = a.unifyBranches(branches, index); err != nil {
			return relation{}, fmt.Errorf("column %s of %s: %w", name, operator, err)
		}
		fields[index].Name = name
	}
	if query.Operator != "" {
		pipeline, err := a.applySetOperator(query.Operator, branches, fields)
		return relation{pipeline: pipeline, names: first.names}, err
	}
	return relation{pipeline: a.newUnion(branches, fields), names: first.names}, nil
}

// newUnion returns the rows of branches. Its columns have the types of fields, and similar names.
func (a *analyzer) newUnion(branches []*Pipeline, fields []column.Field) *Pipeline {
	union := &Pipeline{Source: Source{Union: branches}}
	for _, field := range fields {
		field.Name = a.newName(field.Name, field.Type)
		union.Source.Columns = append(union.Source.Columns, SourceColumn{Field: field})
		union.Output = append(union.Output, field.Name)
	}
	return union
}

// unifyBranches converts output column index of every branch to a common type, and returns that type.
func (a *analyzer) unifyBranches(branches []*Pipeline, index int) (*column.Type, error) {
	var types []*column.Type
	for _, branch := range branches {
		types = append(types, a.types[branch.Output[index]])
	}
	t, err := cast.FindSupertype(types...)
	for _, branch := range branches {
		if err == nil {
			branch.Output[index], err = a.convertColumn(branch, branch.Output[index], t)
		}
	}
	return t, err
}

// listNames returns the distinct names of the columns and constants in expressions. It skips nil.
func listNames(expressions ...sql.Expression) []string {
	var names []string
	seen := map[string]bool{}
	for _, e := range expressions {
		sql.Walk(e, func(node sql.Expression) bool {
			switch n := node.(type) {
			case *sql.Lambda:
				for _, parameter := range n.Parameters {
					seen[parameter] = true
				}
			case *sql.Identifier:
				if name := strings.Join(n.Parts, "."); !seen[name] {
					seen[name] = true
					names = append(names, name)
				}
			}
			return true
		})
	}
	return names
}

// SplitConjunction returns the operands of nested ANDs, in order.
func SplitConjunction(e sql.Expression) []sql.Expression {
	call, ok := e.(*sql.Function)
	if !ok || call.Name != "and" || len(call.Arguments) < 2 {
		return []sql.Expression{e}
	}
	var operands []sql.Expression
	for _, argument := range call.Arguments {
		operands = append(operands, SplitConjunction(argument)...)
	}
	return operands
}

// JoinConjunction returns the AND of operands, or nil if there are none.
func JoinConjunction(operands []sql.Expression) sql.Expression {
	switch len(operands) {
	case 0:
		return nil
	case 1:
		return operands[0]
	}
	return sql.NewCall("and", operands...)
}
