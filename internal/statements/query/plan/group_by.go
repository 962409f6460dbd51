package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// addAggregation adds GROUP BY, the aggregate functions and HAVING.
func (s *selectAnalyzer) addAggregation(c *clauses) error {
	calls := findCalls(isAggregateCall, slices.Concat(listValues(c.selected), []sql.Expression{c.having}, c.orderBy, c.limitBy)...)
	keys := s.listGroupingKeys(c)
	if calls == nil && keys == nil {
		if s.query.WithTotals {
			return errcode.New(errcode.NotImplemented, "WITH TOTALS needs GROUP BY or an aggregate function")
		}
		return s.addHaving(c, &Aggregate{})
	}
	calls, err := s.factorAggregates(calls)
	if err != nil {
		return err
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
		resolved, err := s.resolveAggregateCall(call)
		if err != nil {
			return err
		}
		step.Calls, results[call] = append(step.Calls, resolved), resolved.Name
		if s.hasNonNullableTuple(call, resolved.Name) {
			if err := s.replaceNullResult(call, results); err != nil {
				return err
			}
		}
	}
	s.pipeline.addStep(Step{Aggregate: step})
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
			calls := findCalls(isAggregateCall, e)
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
		findCalls(isArrayJoinCall, e) != nil || !isDeterministic(e) || !isSameOnEveryNode(e) && s.pipeline.readsSeveralNodes()
}

func (p *Pipeline) readsSeveralNodes() bool {
	source := &p.Source
	return source.Scope == AllReplicas || source.Scope == OneReplicaPerShard && (source.Table == nil || source.Table.ShardCount > 1) ||
		slices.ContainsFunc(source.Union, (*Pipeline).readsSeveralNodes)
}

// resolveAggregateCall describes a call whose arguments are materialized.
func (s *selectAnalyzer) resolveAggregateCall(call *sql.Function) (AggregateCall, error) {
	resolved := AggregateCall{Function: call.Name}
	for _, parameter := range call.Parameters {
		number, err := s.evaluateNumber(parameter, "a parameter of "+call.Name)
		if err != nil {
			return resolved, err
		}
		resolved.Parameters = append(resolved.Parameters, number)
	}
	var types []*column.Type
	for _, argument := range call.Arguments {
		resolved.Arguments, types = append(resolved.Arguments, s.computed[argument]), append(types, s.types[s.computed[argument]])
	}
	function, err := aggregate.Resolve(call.Name, resolved.Parameters, types)
	if err == nil {
		resolved.Name = s.newName(call.Name+"()", function.ResultType)
	}
	return resolved, err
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
