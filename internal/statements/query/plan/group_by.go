package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// addAggregation adds GROUP BY, the aggregate functions and HAVING.
func (s *selectAnalyzer) addAggregation(c *clauses) error {
	calls := findCalls(isAggregateCall, append(c.listFinalExpressions(), c.having)...)
	if err := s.resolveGrouping(c); err != nil {
		return err
	}
	keys := s.grouping.keys
	if calls == nil && keys == nil && s.grouping.sets == nil {
		if s.query.WithTotals {
			return errcode.New(errcode.NotImplemented, "WITH TOTALS needs GROUP BY or an aggregate function")
		}
		return s.addHaving(c, &Aggregate{})
	}
	var linearSums []linearSum
	// In a totals row every key has its default value, and its filter reads only the columns of the Aggregate step.
	// A key has that value in a grouping set that lacks it, too.
	if !s.query.WithTotals && s.grouping.sets == nil {
		keys = s.removeDependentKeys(keys)
		linearSums, calls = s.extractLinearSums(calls)
	}
	inputs := slices.Clone(keys)
	for _, call := range calls {
		inputs = append(inputs, call.Arguments...)
	}
	if _, err := s.materialize(inputs, "GROUP BY or the argument of an aggregate function"); err != nil {
		return err
	}
	step, results := &Aggregate{WithTotals: s.query.WithTotals}, map[sql.Expression]string{}
	for _, key := range keys {
		if results[key] = s.computed[key]; !slices.Contains(step.Keys, s.computed[key]) {
			step.Keys = append(step.Keys, s.computed[key])
		}
		// A constant key stays a constant, because some functions need constant arguments.
		if _, isLiteral := key.(*sql.Literal); isLiteral {
			delete(results, key)
		}
	}
	for _, call := range calls {
		resolved, err := s.describeCall(call)
		if err != nil {
			return err
		}
		function, err := s.resolveAggregate(resolved)
		if err != nil {
			return err
		}
		resolved.Name = s.newName(call.Name+"()", function.ResultType)
		step.Calls, results[call] = append(step.Calls, resolved), resolved.Name
	}
	if s.grouping.sets == nil {
		s.pipeline.addStep(Step{Aggregate: step})
	} else if err := s.addGroupingSets(c, step, results); err != nil {
		return err
	}
	s.computed, s.isAggregated = results, true
	if err := s.addLinearSums(linearSums); err != nil {
		return err
	}
	return s.addHaving(c, step)
}

func (s *selectAnalyzer) listGroupingKeys(c *clauses) []sql.Expression {
	var keys []sql.Expression
	for _, key := range c.groupBy {
		// GROUP BY (a, b) means GROUP BY a, b.
		if call, ok := key.(*sql.Function); ok && call.Name == "tuple" {
			keys = append(keys, call.Arguments...)
			if len(call.Arguments) == 0 { // A constant key, with which no rows give no group.
				keys = append(keys, s.nodes.getLiteral(&sql.Literal{Value: uint64(0)}))
			}
		} else {
			keys = append(keys, key)
		}
	}
	if !s.query.GroupByAll {
		return keys
	}
	for _, item := range c.selected {
		sql.Walk(item.value, func(e sql.Expression) bool {
			if windowCalls := findWindowCalls(e); windowCalls != nil {
				return e != windowCalls[0]
			}
			calls := findCalls(func(call *sql.Function) bool { return isAggregateCall(call) || isGroupingCall(call) }, e)
			if calls == nil && s.usesColumn(e) {
				keys = append(keys, e)
			}
			return calls != nil && e != calls[0]
		})
	}
	return keys
}

func (a *analyzer) usesColumn(e sql.Expression) bool {
	return slices.ContainsFunc(listNames(e), func(name string) bool { return !a.constants[name] })
}

// describeCall describes a call whose arguments are materialized. The result has no Name yet.
func (s *selectAnalyzer) describeCall(call *sql.Function) (AggregateCall, error) {
	resolved := AggregateCall{Function: call.Name, Arguments: s.getComputedNames(call.Arguments)}
	for index, parameter := range call.Parameters {
		evaluate := s.evaluateNumber
		if aggregate.IsModeParameter(call.Name, index) {
			evaluate = s.evaluateMode
		}
		number, err := evaluate(parameter, "a parameter of "+call.Name)
		if err != nil {
			return resolved, err
		}
		resolved.Parameters = append(resolved.Parameters, number)
	}
	return resolved, nil
}

func (a *analyzer) evaluateMode(e sql.Expression, clause string) (float64, error) {
	constant, err := a.evaluateConstant(e, clause)
	if err != nil {
		return 0, err
	}
	if !constant.Type.Kind.IsString() {
		return 0, errcode.New(errcode.BadArguments, "%s has type %s, expected a string", clause, constant.Type)
	}
	return aggregate.ParseMode(string(constant.Value.(column.StringVector).Get(0)))
}

func (s *selectAnalyzer) getComputedNames(expressions []sql.Expression) []string {
	return column.MapSlice(expressions, func(e sql.Expression) string { return s.computed[e] })
}

func (a *analyzer) getColumnTypes(names []string) []*column.Type {
	return column.MapSlice(names, func(name string) *column.Type { return a.types[name] })
}

func (a *analyzer) resolveAggregate(call AggregateCall) (*aggregate.Function, error) {
	return aggregate.Resolve(call.Function, call.Parameters, a.getColumnTypes(call.Arguments))
}

func (s *selectAnalyzer) addHaving(c *clauses, step *Aggregate) error {
	if c.having == nil {
		return nil
	}
	stepCount := len(s.pipeline.Steps)
	if err := s.addFilter(c.having, "HAVING"); err != nil || !step.WithTotals {
		return err
	}
	filter := s.pipeline.Steps[stepCount].Filter
	if filter == nil {
		return errcode.New(errcode.NotImplemented, "arrayJoin is not supported in HAVING of a query WITH TOTALS")
	}
	step.TotalsFilter = *filter
	return nil
}
