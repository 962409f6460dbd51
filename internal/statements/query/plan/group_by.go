package plan

import (
	"cmp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// addAggregation adds GROUP BY, the aggregate functions and HAVING.
func (s *selectAnalyzer) addAggregation(c *clauses) error {
	calls := findCalls(isAggregateCall, append(c.listFinalExpressions(), c.having)...)
	if err := s.resolveGrouping(c, calls != nil); err != nil {
		return err
	}
	keys := s.grouping.keys
	if calls == nil && keys == nil && s.grouping.sets == nil {
		if s.query.WithTotals {
			return errcode.New(errcode.NotImplemented, "WITH TOTALS needs GROUP BY or an aggregate function")
		}
		return s.addHaving(c, &Aggregate{})
	}
	calls, err := s.factorAggregates(calls)
	if err != nil {
		return err
	}
	// In a totals row every key has its default value, and so has a key in a grouping set that lacks it.
	if !s.options.isStored && !s.query.WithTotals && s.grouping.sets == nil {
		keys = s.removeDependentKeys(keys)
	}
	// A projection must find the calls as they are written.
	if table := s.pipeline.Source.Table; !s.options.isStored && (table == nil || len(table.definition.Projections) == 0) {
		calls = s.factorLinearSums(calls)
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
		value := cmp.Or(s.aliasColumns.findValue(key), key)
		if _, isLiteral := value.(*sql.Literal); isLiteral || s.grouping.sets != nil && s.isFolded(value) {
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
		if s.hasNonNullableTuple(call, resolved.Name) {
			if err := s.replaceNullResult(call, results); err != nil {
				return err
			}
		}
	}
	if s.grouping.sets == nil {
		s.pipeline.addStep(Step{Aggregate: step})
	} else if err := s.addGroupingSets(c, step, results); err != nil {
		return err
	}
	s.computed, s.isAggregated = results, true
	return s.addHaving(c, step)
}

// hasNonNullableTuple reports whether the column name of call is a nullable tuple that ClickHouse does not make nullable,
// as with the combinator -If.
func (s *selectAnalyzer) hasNonNullableTuple(call *sql.Function, name string) bool {
	t := s.types[name]
	return t.Kind == column.KindTuple && t.Nullable && strings.HasSuffix(call.Name, "If") && !strings.Contains(call.Name, "OrNull")
}

// replaceNullResult makes call stand for its column in results, with the default in place of NULL. That is a step after the
// aggregation, so the states that shards of any release send have one layout.
func (s *selectAnalyzer) replaceNullResult(call *sql.Function, results map[sql.Expression]string) (err error) {
	identifier := s.nodes.getIdentifier(results[call])
	results[identifier] = results[call]
	delete(results, call)
	s.factored[call], err = s.nodes.getCall(sql.NewCall("assumeNotNull", identifier))
	return err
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
			if _, isLambda := e.(*sql.Lambda); calls == nil && !isLambda && s.canDifferBetweenRows(e) {
				keys = append(keys, e)
			}
			return calls != nil && e != calls[0]
		})
	}
	return keys
}

func (s *selectAnalyzer) canDifferBetweenRows(e sql.Expression) bool {
	return slices.ContainsFunc(listNames(e), func(name string) bool { return !s.constants[name] }) ||
		findCalls(isArrayJoinCall, e) != nil || findWindowCalls(e) != nil || !isDeterministic(e) || !isSameOnEveryNode(e) && s.pipeline.readsSeveralNodes()
}

func (p *Pipeline) readsSeveralNodes() bool {
	source := &p.Source
	return source.Scope == AllReplicas || source.Scope == OneReplicaPerShard && (source.Table == nil || source.Table.ShardCount > 1) ||
		slices.ContainsFunc(source.Union, (*Pipeline).readsSeveralNodes)
}

// describeCall describes a call whose arguments are materialized. The result has no Name yet.
func (s *selectAnalyzer) describeCall(call *sql.Function) (AggregateCall, error) {
	resolved := AggregateCall{Function: call.Name, Arguments: s.getComputedNames(call.Arguments)}
	for index := range call.Parameters {
		number, err := s.evaluateParameter(call, index)
		if err != nil {
			return resolved, err
		}
		resolved.Parameters = append(resolved.Parameters, number)
	}
	return resolved, nil
}

func (a *analyzer) evaluateParameter(call *sql.Function, index int) (float64, error) {
	if !aggregate.IsModeParameter(call.Name, index) {
		return a.evaluateNumber(call.Parameters[index], "a parameter of "+call.Name)
	}
	mode, err := a.evaluateString(call.Parameters[index], "a mode of "+call.Name)
	if err != nil {
		return 0, err
	}
	return aggregate.ParseMode(call.Name, mode)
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
	added := mergeFilters(s.pipeline.Steps[stepCount:])
	if len(added) > 1 {
		return errcode.New(errcode.NotImplemented, "arrayJoin or a random function is not supported in HAVING of a query WITH TOTALS")
	}
	step.TotalsFilter = *added[0].Filter
	return nil
}
