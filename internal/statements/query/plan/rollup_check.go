package plan

import (
	"errors"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// ClickHouse runs the query of a view on each inserted block, and Lodestone on any set of inserts, at any later time. The checks of
// this file and of rollup_batches.go accept only the queries for which that makes no difference.

func refuseView(format string, arguments ...any) error {
	return errcode.New(errcode.NotImplemented, "a materialized view of a stored table "+format, arguments...)
}

// CheckRollup implements ddl.RollupChecker.
func CheckRollup(rollup schema.Rollup, source, target *schema.Table) (canFail bool, err error) {
	query, err := parseSelect(rollup.Query)
	if err != nil || query.Settings != nil {
		return false, refuseView("cannot have SETTINGS")
	}
	a := newStoredQueryAnalyzer(source)
	result, err := a.analyzeView(derivation{rollup: rollup}, settings.Default())
	if err != nil {
		return false, err
	}
	traced, err := a.traceAggregates(result.pipeline)
	if err != nil {
		return false, err
	}
	batchError := a.checkBatchIndependence(query, result, traced, target)
	needsSizeCheck := needsNestedSizeCheck(result, source, target)
	viewSteps, viewTypes := result.pipeline.Steps, a.getColumnTypes(result.pipeline.Output)
	a.options.NeedsOnlyTypes = true // This omits the padding of Nested arrays, which cannot fail although it has a lambda.
	inputTypes, err := a.completeRows(result, rollup, target)
	if err != nil {
		return needsSizeCheck, errors.Join(batchError, err)
	}
	canFail, err = a.checkFailures(result, viewSteps, traced)
	return canFail || needsSizeCheck, errors.Join(batchError, err, checkInputZones(result.names, viewTypes, inputTypes, target))
}

// checkInputZones refuses each default of target that reads a column in a time zone that only v0.4 has passed on to it.
// viewNames and viewTypes describe the result of the view, and inputTypes is the result of completeRows.
func checkInputZones(viewNames []string, viewTypes []*column.Type, inputTypes map[string]*column.Type, target *schema.Table) error {
	var refusals []error
	for _, c := range listVisibleColumns(target) {
		if slices.Contains(viewNames, c.Name) {
			continue
		}
		for _, name := range listInputColumns(target, c.Expression) {
			input, index := target.FindColumn(name), slices.Index(viewNames, name)
			if inputTypes[name] == nil || !input.Type.CastKeepsZoneOf(inputTypes[name]) || index >= 0 && input.Type.CastKeepsZoneOf(viewTypes[index]) {
				continue
			}
			refusals = append(refusals, refuseView("with the functions of v0.4 makes the default of column %s read %s as %s, where ClickHouse uses "+
				"the time zone of its type %s; select %[1]s in the view, or define the query after lodestone upgrade finalize",
				sql.QuoteName(c.Name), sql.QuoteName(name), inputTypes[name], input.Type))
		}
	}
	return errors.Join(refusals...)
}

// checkFailures refuses an expression that could fail, or have another value, after the insert. It reports whether an insert must run the query.
// The rows of view are completed, and viewSteps are its steps before that.
func (a *analyzer) checkFailures(view relation, viewSteps []Step, traced combiners) (canFail bool, err error) {
	viewExpressionCount := len(listExpressions(viewSteps))
	for index, e := range listExpressions(view.pipeline.Steps) {
		if err := a.requireDeterministic(e); err != nil {
			return false, refuseView("computes its rows after the insert, so %w", err)
		}
		if !a.canFail(e) {
			continue
		}
		// An insert checks the query on its own rows, but neither the totals of many inserts nor the columns of the target.
		if canFail = true; index >= viewExpressionCount || traced.isUsedBy(e) {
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

// traceAggregates checks the steps of a view. The result is nil unless they aggregate.
func (a *analyzer) traceAggregates(pipeline *Pipeline) (traced combiners, err error) {
	for _, step := range pipeline.Steps {
		isAggregated := traced != nil
		switch {
		case step.Aggregate != nil && !isAggregated && !step.Aggregate.WithTotals:
			traced = combiners{}
			for _, call := range step.Aggregate.Calls {
				traced[call.Name] = a.findCombiner(call)
			}
		case step.Compute != nil:
			for _, computed := range step.Compute {
				if e := computed.Expression.Expression; traced.isUsedBy(e) {
					traced[computed.Name] = a.findExpressionCombiner(e, traced)
				}
			}
		case isAggregated || step.Filter == nil && step.ArrayJoin == nil:
			return nil, refuseView("can have only expressions, WHERE, ARRAY JOIN and one GROUP BY; the result of %s %s",
				strings.SplitN(formatStep(step), ":", 2)[0], dependsOnBatches)
		}
	}
	if pipeline.Source.Table == nil {
		return nil, refuseView("can read only its source, once")
	}
	return traced, nil
}
