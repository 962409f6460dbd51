package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// ZeroSumMethod is how an aggregation of a SummingMergeTree omits the keys whose sums are all 0. Each costs more than the one before.
// If one cannot decide, the statement fails before its first output, and starts again with the next.
// Only CombineRows omits a key before the expressions of the query see it, so a statement in which those fail starts again with that.
type ZeroSumMethod uint8

// The methods.
const (
	// FilterRows omits the stored rows that are all 0, which is exact unless rows cancel each other. That takes a row with a negative
	// value, and without one that keeps its key in any case: an unsigned value above 0, or any value in a Nullable column.
	FilterRows ZeroSumMethod = iota
	// CheckTotals is for an aggregation that only sums, to which such keys add nothing. A group with a total other than 0 has another key.
	CheckTotals
	// CombineRows keeps the steps of the collapse.
	CombineRows
)

// undecidedMessage is that of a call of throwIf, which replicas of every release can evaluate.
const undecidedMessage = "the rows of a SummingMergeTree can cancel each other"

// NeedsNextZeroSumMethod reports whether err says that Options.ZeroSumMethod could not decide.
func NeedsNextZeroSumMethod(err error) bool {
	return errcode.Is(err, errcode.BadArguments) && strings.Contains(err.Error(), undecidedMessage)
}

// newDecisionCheck returns a condition that is true, or fails if isUndecided is.
func newDecisionCheck(isUndecided sql.Expression) sql.Expression {
	return sql.NewCall("not", sql.NewCall("throwIf", isUndecided, &sql.Literal{Value: undecidedMessage}))
}

// newNonzeroCondition returns whether the sum in the column name keeps its row.
func (a *analyzer) newNonzeroCondition(name string) sql.Expression {
	if a.types[name].Nullable {
		return sql.NewCall("isNotNull", sql.NewIdentifier(name))
	}
	return sql.NewCall("notEquals", sql.NewIdentifier(name), &sql.Literal{Value: uint64(0)})
}

// omitZeroSums returns the steps of pipeline after c, which satisfy isRepeatedBy, with a replacement for the filter of c.
// It returns nil if there is none.
func (a *analyzer) omitZeroSums(pipeline *Pipeline, c *collapse) []Step {
	steps := pipeline.Steps[c.stepCount:]
	index := slices.IndexFunc(steps, func(step Step) bool { return step.Aggregate != nil || step.Expand != nil })
	hasOnlySums := steps[index].Aggregate != nil && !slices.ContainsFunc(steps[index].Aggregate.Calls, func(call AggregateCall) bool {
		return !slices.Contains([]string{"sum", "sumif"}, strings.ToLower(call.Function))
	})
	if c.sumNames == nil {
		return steps
	}
	if a.options.ReportFallibleKeys != nil && a.canFailBeforeStep(steps, index) {
		if pipeline.followsOutput || a.options.ZeroSumMethod == CombineRows {
			return nil
		}
		a.options.ReportFallibleKeys()
	}
	if hasOnlySums && len(steps[index].Aggregate.Keys) == 0 {
		return steps
	}
	var keepsKey, isNonzero, isNegative []sql.Expression
	for _, name := range c.sumNames {
		if t := a.types[name]; t.Nullable || t.Kind.IsUnsigned() {
			keepsKey = append(keepsKey, a.newNonzeroCondition(name))
		} else {
			isNonzero = append(isNonzero, a.newNonzeroCondition(name))
			isNegative = append(isNegative, sql.NewCall("less", sql.NewIdentifier(name), &sql.Literal{Value: uint64(0)}))
		}
	}
	switch method := a.options.ZeroSumMethod; {
	case isNegative == nil:
	case pipeline.followsOutput || method == CombineRows || method == CheckTotals && !hasOnlySums:
		return nil
	case method == CheckTotals:
		return a.addTotalsCheck(steps, index, c.sumNames)
	default:
		canCancel := joinDisjunction(isNegative).Expression
		if keepsKey != nil {
			canCancel = sql.NewCall("and", canCancel, sql.NewCall("not", joinDisjunction(slices.Clone(keepsKey)).Expression))
		}
		keepsKey = append(keepsKey, sql.NewCall("and", joinDisjunction(isNonzero).Expression, newDecisionCheck(canCancel)))
	}
	return slices.Insert(steps, index, Step{Filter: new(joinDisjunction(keepsKey))})
}

// canFailBeforeStep reports whether an expression before steps[endIndex] can fail. Later filters count, because pushFilters can move them there.
func (a *analyzer) canFailBeforeStep(steps []Step, endIndex int) bool {
	var expressions []sql.Expression
	for index, step := range steps {
		if step.Filter != nil {
			expressions = append(expressions, step.Filter.Expression)
		}
		for _, computed := range step.Compute {
			if index < endIndex {
				expressions = append(expressions, computed.Expression.Expression)
			}
		}
	}
	return expressions != nil && a.canFail(expressions...)
}

// addTotalsCheck applies CheckTotals to the aggregation at steps[index]. It returns nil if only floats are summed, whose total
// can be a rounding error.
func (a *analyzer) addTotalsCheck(steps []Step, index int, sumNames []string) []Step {
	step := *steps[index].Aggregate
	var isNonzero []sql.Expression
	for _, name := range sumNames {
		call := AggregateCall{Function: "sum", Arguments: []string{name}}
		if function, err := a.resolveAggregate(call); err == nil && !a.types[name].Kind.IsFloat() {
			call.Name = a.newName("sum()", function.ResultType)
			step.Calls, isNonzero = append(slices.Clip(step.Calls), call), append(isNonzero, a.newNonzeroCondition(call.Name))
		}
	}
	if isNonzero == nil {
		return nil
	}
	added := []Step{{Aggregate: &step}, {Filter: &Expression{newDecisionCheck(sql.NewCall("not", joinDisjunction(isNonzero).Expression))}}}
	if !slices.ContainsFunc(steps[index+1:], waitsForAllRows) { // No group may leave before all are checked.
		added = append(added, Step{Sort: &Sort{Keys: []SortKey{{Name: step.Calls[len(step.Calls)-1].Name}}}})
	}
	return slices.Concat(steps[:index], added, steps[index+1:])
}

func waitsForAllRows(step Step) bool { return step.Aggregate != nil || step.Sort != nil }
