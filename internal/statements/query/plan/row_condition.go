package plan

import (
	"context"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/expr/function"
)

// RowCondition is a condition on the stored rows of one table, whose value depends on nothing else.
type RowCondition struct {
	Expression sql.Expression
	Columns    []SourceColumn
	// DataNames lists the constants and sets that Expression refers to. The host has their values.
	DataNames []string
}

// AnalyzeRowCondition resolves the WHERE of a DELETE. It evaluates subqueries, parameters and functions such as now() once.
func AnalyzeRowCondition(ctx context.Context, table *schema.Table, where sql.Expression, host Host, options Options) (*RowCondition, error) {
	a := newAnalyzer(ctx, host, options, host.GetExpressionOptions().Resources.NewReservation())
	query := &sql.Select{Where: where}
	s := &selectAnalyzer{
		binder: binder{analyzer: a, with: &withScope{settings: options.Settings}, aliases: map[string]*alias{}, subqueries: map[subqueryKey]subqueryResult{}},
		query:  query, computed: map[sql.Expression]string{},
	}
	scope := &scopeTable{name: sql.TableName{Database: table.Database, Name: table.Name}, aliases: table.Aliases}
	var err error
	if err = s.registerAliases(); err == nil {
		s.pipeline, s.columns, err = s.newSource(Source{}, scope, table.Columns)
	}
	if err != nil {
		return nil, err
	}
	if len(s.pipeline.Steps) > 0 {
		return nil, errcode.New(errcode.NotImplemented, "additional_table_filters is not supported for the table of a DELETE; add its condition to WHERE")
	}
	s.tables = []*scopeTable{scope}
	resolved, err := s.bind(where)
	if err != nil {
		return nil, err
	}
	result := &RowCondition{}
	if result.Expression, err = a.foldEnvironment(resolved.value); err != nil {
		return nil, err
	}
	// IsDeterministic would also refuse materialize, which any comparison with a constant NULL has.
	program, err := a.compileExpressions([]sql.Expression{result.Expression})
	if err == nil && program.DependsOnEnvironment() {
		err = errcode.New(errcode.BadArguments, "the condition of a DELETE must be deterministic: a function such as now can have only literal arguments")
	}
	for _, name := range listNames(result.Expression) {
		if index := slices.IndexFunc(s.pipeline.Source.Columns, func(c SourceColumn) bool { return c.Name == name }); index >= 0 {
			result.Columns = append(result.Columns, s.pipeline.Source.Columns[index])
		} else {
			result.DataNames = append(result.DataNames, name)
		}
	}
	return result, err
}

// foldEnvironment replaces each constant call that depends on the time, the session or the node by its value.
func (a *analyzer) foldEnvironment(e sql.Expression) (sql.Expression, error) {
	e, err := sql.MapChildren(e, a.foldEnvironment)
	call, isCall := e.(*sql.Function)
	switch {
	case err != nil || !isCall:
		return e, err
	case call.Name == function.DictionaryRow:
		return nil, errcode.New(errcode.NotImplemented, "dictGet and dictHas are not supported in the condition of a DELETE; use key IN (SELECT key FROM dictionary WHERE ...)")
	case isRandomCall(call) || strings.EqualFold(call.Name, "revision"):
		return nil, errcode.New(errcode.BadArguments, "the condition of a DELETE must be deterministic, and %s is not", call.Name)
	case slices.ContainsFunc(call.Arguments, func(argument sql.Expression) bool { _, isLiteral := argument.(*sql.Literal); return !isLiteral }):
		return e, nil
	}
	options, isDeterministic := a.host.GetExpressionOptions(), true
	options.OnNondeterministic = func() { isDeterministic = false }
	// An interval is no value by itself. Any other error recurs when the whole condition is compiled.
	if constant, err := expr.EvaluateConstant(call, options); err == nil && !isDeterministic {
		return a.addConstant(call.Name, constant.Type, constant.Value), nil
	}
	return e, nil
}
