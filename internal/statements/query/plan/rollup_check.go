package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// ClickHouse runs the query of a view on each inserted block, and Lodestone on any set of inserts, at any later time. The checks of
// this file accept only the queries for which that makes no difference.

func refuseView(format string, arguments ...any) error {
	return errcode.New(errcode.NotImplemented, "a materialized view of a stored table "+format, arguments...)
}

// CheckRollup implements ddl.RollupChecker.
func CheckRollup(rollup schema.Rollup, source, target *schema.Table) (canFail bool, err error) {
	if query, err := parseSelect(rollup.Query); err != nil || query.Settings != nil {
		return false, refuseView("cannot have SETTINGS")
	}
	a := newStoredQueryAnalyzer(source)
	result, err := a.analyzeView(derivation{rollup: rollup}, settings.Default())
	if err != nil {
		return false, err
	}
	pipeline, viewSteps := result.pipeline, result.pipeline.Steps
	functions, err := a.traceAggregates(pipeline)
	if functions != nil && target.Replacing != nil {
		return false, refuseView("cannot aggregate into a ReplacingMergeTree, whose rows would depend on how the rows are divided into inserts")
	}
	for index := 0; index < len(result.names) && err == nil; index++ {
		name := pipeline.Output[index]
		err = checkStoredAggregate(functions[name], a.types[name], target, target.FindColumn(result.names[index]))
	}
	if err == nil && functions != nil {
		err = checkSummedColumns(result.names, column.MapSlice(pipeline.Output, func(name string) string { return functions[name] }), target)
	}
	if err == nil {
		err = a.completeRows(result, target)
	}
	if err != nil {
		return false, err
	}
	viewExpressionCount := len(listExpressions(viewSteps))
	for index, e := range listExpressions(pipeline.Steps) {
		if err := a.requireDeterministic(e); err != nil {
			return false, refuseView("computes its rows after the insert, so %w", err)
		}
		if !a.canFail(e) {
			continue
		}
		// An insert checks the query on its own rows, but neither the totals of many inserts nor the columns of the target.
		if canFail = true; index >= viewExpressionCount || usesAggregate(e, functions) {
			return false, refuseView("computes %s after the insert, which could fail; give the column of the target the type that the query "+
				"returns, and compute its value in the query", sql.FormatExpression(e))
		}
	}
	return canFail || slices.ContainsFunc(viewSteps, func(step Step) bool {
		return step.ArrayJoin != nil && len(step.ArrayJoin.Arrays) > 1 || step.Aggregate != nil && slices.ContainsFunc(step.Aggregate.Calls, func(call AggregateCall) bool {
			return strings.Contains(call.Function, "Map") || strings.Contains(call.Function, "Merge")
		})
	}), nil
}

func usesAggregate(e sql.Expression, functions map[string]string) bool {
	return slices.ContainsFunc(listNames(e), func(name string) bool { return functions[name] != "" })
}

// traceAggregates returns, for each column of pipeline that depends on an aggregate, the function that combines its values of
// several sets of inserts. That is "state" for a state.
func (a *analyzer) traceAggregates(pipeline *Pipeline) (functions map[string]string, err error) {
	for _, step := range pipeline.Steps {
		isAggregated := functions != nil
		switch {
		case step.Aggregate != nil && !isAggregated && !step.Aggregate.WithTotals:
			functions = map[string]string{}
			for _, call := range step.Aggregate.Calls {
				if functions[call.Name], err = a.findCombiningFunction(call); err != nil {
					return nil, err
				}
			}
		case step.Compute != nil:
			for _, computed := range step.Compute {
				if e := computed.Expression.Expression; usesAggregate(e, functions) {
					if functions[computed.Name] = "sum"; !a.isLinear(e, functions) {
						return nil, refuseView("cannot compute %s, which would depend on how the rows are divided into inserts; store the "+
							"aggregates, and compute that when you read them", sql.FormatExpression(e))
					}
				}
			}
		case isAggregated || step.Filter == nil && step.ArrayJoin == nil:
			return nil, refuseView("can have only expressions, WHERE, ARRAY JOIN and one GROUP BY; the result of %s would depend on how "+
				"the rows are divided into inserts", strings.SplitN(formatStep(step), ":", 2)[0])
		}
	}
	if pipeline.Source.Table == nil {
		return nil, refuseView("can read only its source, once")
	}
	return functions, nil
}

// combiningFunctions maps an aggregate function to the one that combines its results.
var combiningFunctions = map[string]string{
	"count": "sum", "sum": "sum", "sumwithoverflow": "sum", "summap": "summap", "minmap": "minmap", "maxmap": "maxmap",
	"min": "min", "max": "max", "any": "any", "anylast": "any", "groupbitand": "groupbitand", "groupbitor": "groupbitor", "groupbitxor": "groupbitxor",
	"grouparray": "grouparray", "groupuniqarray": "groupuniqarray",
}

func (a *analyzer) findCombiningFunction(call AggregateCall) (string, error) {
	if a.types[call.Name].State != nil && strings.Contains(call.Function, "State") {
		return "state", nil
	}
	if function := findCombiningFunction(call.Function); function != "" && call.Parameters == nil {
		return function, nil
	}
	return "", refuseView("cannot store the result of %s, which would depend on how the rows are divided into inserts; use %[1]sState", call.Function)
}

func findCombiningFunction(name string) string {
	name = strings.Replace(name, "SimpleState", "", 1)
	for _, suffix := range []string{"", "If", "Array"} {
		if name = strings.TrimSuffix(name, suffix); combiningFunctions[strings.ToLower(name)] != "" {
			break
		}
	}
	return combiningFunctions[strings.ToLower(name)]
}

// isLinear reports whether e is a sum of multiples of sums.
func (a *analyzer) isLinear(e sql.Expression, functions map[string]string) bool {
	call, isCall := e.(*sql.Function)
	if !isCall {
		name, _ := a.getColumnName(e)
		return functions[name] == "sum"
	}
	isLinear := column.MapSlice(call.Arguments, func(operand sql.Expression) bool { return a.isLinear(operand, functions) })
	types, err := a.getTypes(append([]sql.Expression{e}, call.Arguments...)...)
	if err != nil || isLinear == nil {
		return false
	}
	switch getCanonicalName(call.Name) {
	case "plus", "minus", "negate", "toFloat64":
		return !slices.Contains(isLinear, false)
	case "toUInt64", "toInt64":
		return isLinear[0] && types[1].Kind.IsInteger()
	case "multiply":
		return isLinear[0] && listNames(call.Arguments[1]) == nil || isLinear[1] && listNames(call.Arguments[0]) == nil
	case "divide":
		return isLinear[0] && listNames(call.Arguments[1]) == nil && types[0].Kind.IsFloat()
	}
	return false
}

// checkSummedColumns refuses a key, constant or default in a summed column of an aggregating view, which would count once for each
// group. names and functions describe the results of the view.
func checkSummedColumns(names, functions []string, target *schema.Table) error {
	for _, stored := range target.Columns {
		index := slices.Index(names, stored.Name)
		isOtherValue := index >= 0 && functions[index] == "" || index < 0 && stored.Expression != "" && stored.Expression != "0"
		if isOtherValue && target.IsCollapsing() && findCombiningFunction(getCollapseFunction(&stored)) == "sum" {
			return refuseView("needs an aggregate for the summed column %s, whose total would depend on how the rows are divided into "+
				"inserts; add it to ORDER BY, or list the columns to sum", sql.QuoteName(stored.Name))
		}
	}
	return nil
}

// checkStoredAggregate checks that stored, a column of target, holds and combines the results of function, which have type t.
func checkStoredAggregate(function string, t *column.Type, target *schema.Table, stored *schema.Column) error {
	if function == "" || function == "state" {
		return nil
	}
	if collapsing := getCollapseFunction(stored); target.IsCollapsing() && findCombiningFunction(collapsing) != function {
		return refuseView("needs %s for column %s, and %s applies %s; declare it as a SimpleAggregateFunction, or store a state",
			function, sql.QuoteName(stored.Name), target.GetEngineFamily(), collapsing)
	}
	isWide := stored.Type.Kind == t.Kind && stored.Type.Precision >= t.Precision && stored.Type.Scale >= t.Scale || stored.Type.Kind == column.KindFloat64 ||
		t.Kind.IsInteger() && (stored.Type.Kind == column.KindUInt64 || stored.Type.Kind == column.KindInt64)
	if function == "sum" && !isWide {
		return refuseView("sums many inserts at once, which could overflow the type %s of column %s; declare it as %s", stored.Type, sql.QuoteName(stored.Name), t)
	}
	changesSign := stored.Type.Kind == column.KindUInt64 && t.Kind.IsSigned() || stored.Type.Kind == column.KindInt64 && t.Kind == column.KindUInt64
	// The OpenTelemetry exporter needs this conversion. It saturates, so it keeps the order.
	dropsFraction := t.Kind == column.KindDateTime64 && stored.Type.Kind == column.KindDateTime
	if (function == "min" || function == "max") && (!isWide || changesSign) && !dropsFraction {
		return refuseView("applies %s before the conversion to %s, which could change the order; declare column %s as %s", function, stored.Type, sql.QuoteName(stored.Name), t)
	}
	return nil
}
