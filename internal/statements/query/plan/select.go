package plan

import (
	"cmp"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/window"
)

// selectAnalyzer builds the pipeline of one SELECT without UNION ALL, clause by clause.
type selectAnalyzer struct {
	binder
	query    *sql.Select
	pipeline *Pipeline
	// computed maps a resolved expression to the column that holds it at the end of pipeline.
	computed map[sql.Expression]string
	// isAggregated says that the columns of FROM are no longer available, except as keys in computed.
	isAggregated bool
	factored     map[sql.Expression]sql.Expression // See factorAggregates.
	grouping     grouping                          // Set with isAggregated.
}

// clauses holds the resolved expressions of the clauses that follow WHERE.
type clauses struct {
	selected                  []bound
	groupBy, orderBy, limitBy []sql.Expression
	orderItems                []sql.OrderItem // One for each of orderBy.
	groupingSets              [][]sql.Expression
	having, qualify           sql.Expression
}

// listFinalExpressions returns the expressions that are evaluated after HAVING.
func (c *clauses) listFinalExpressions() []sql.Expression {
	return slices.Concat(listValues(c.selected), []sql.Expression{c.qualify}, c.orderBy, c.limitBy)
}

func (a *analyzer) analyzeSelect(query *sql.Select, with *withScope) (relation, error) {
	if a.selectCount++; a.selectCount > maximumSelectCount {
		return relation{}, errcode.New(errcode.TooDeepAST, "with its WITH clauses expanded, the statement has more than %d SELECTs", maximumSelectCount)
	}
	s := &selectAnalyzer{
		binder: binder{analyzer: a, with: with, aliases: map[string]*alias{}, subqueries: map[subqueryKey]subqueryResult{}, aliasColumns: newAliasColumns()},
		query:  query, computed: map[sql.Expression]string{},
	}
	scopeBytes := nodeBytes * with.countItems() // Each level of nesting copies the visible WITH items.
	defer func() { a.extraBytes -= scopeBytes }()
	if err := a.reserveBytes(scopeBytes); err != nil {
		return relation{}, err
	}
	for _, addClause := range []func() error{s.registerWindows, s.registerAliases, s.addFrom, s.addWhere} {
		if err := addClause(); err != nil {
			return relation{}, err
		}
	}
	resolved, err := s.bindClauses()
	if err != nil {
		return relation{}, err
	}
	for _, addClause := range []func(*clauses) error{s.addAggregation, s.addWindows, s.addProjection, s.addOrderBy, s.addLimits} {
		if err := addClause(resolved); err != nil {
			return relation{}, err
		}
	}
	result := relation{pipeline: s.pipeline}
	for _, item := range resolved.selected {
		name, err := a.formatLabel(item.label)
		if err != nil {
			return relation{}, err
		}
		a.constantColumns[s.pipeline.Output[len(result.names)]] = s.isConstant(item.value)
		result.names = append(result.names, name)
	}
	return result, nil
}

func (s *selectAnalyzer) isConstant(e sql.Expression) bool {
	isVariable := func(call *sql.Function) bool {
		return isSpecialCall(call) || isGroupingCall(call) || call.Name == "materialize"
	}
	return !slices.ContainsFunc(listNames(e), func(name string) bool { return !s.constants[name] && !s.constantColumns[name] }) &&
		findCalls(isVariable, e) == nil && findWindowCalls(e) == nil && isDeterministic(e)
}

func (s *selectAnalyzer) registerAliases() error {
	query := s.query
	expressions := slices.Concat(query.Columns, query.GroupBy, slices.Concat(query.GroupingSets...))
	expressions = append(expressions, query.Where, query.Having, query.Qualify)
	for _, definition := range query.Windows {
		expressions = append(expressions, &sql.WindowCall{Window: definition.Window})
	}
	for _, item := range query.OrderBy {
		expressions = append(expressions, item.Expression)
	}
	if query.LimitBy != nil {
		expressions = append(expressions, query.LimitBy.Keys...)
	}
	for _, item := range query.With {
		expressions = append(expressions, item.Expression)
	}
	for _, e := range expressions {
		if err := s.collectAliases(e); err != nil {
			return err
		}
	}
	s.inheritAliases()
	s.separatesCopies = findCalls(isRandomCall, expressions...) != nil || query.Subtotals != sql.NoSubtotals || query.GroupingSets != nil ||
		slices.ContainsFunc(query.OrderBy, func(item sql.OrderItem) bool { return item.Fill != nil })
	return nil
}

func (s *selectAnalyzer) addFrom() (err error) {
	s.sources = []*sql.TableSource{s.query.From}
	for _, clause := range s.query.Joins {
		s.sources = append(s.sources, clause.Source)
	}
	if s.pipeline, s.columns, err = s.analyzeSource(s.query.From); err != nil {
		return err
	}
	defer func() {
		if err == nil && slices.ContainsFunc(s.tables, func(table *scopeTable) bool { return table.isFinal }) {
			err = errcode.New(errcode.IllegalFinal, "FINAL applies only to a stored table")
		}
	}()
	for _, clause := range s.query.Joins {
		if clause.Source == nil {
			err = s.addArrayJoin(clause)
		} else {
			err = s.addJoin(clause)
		}
		if err != nil {
			return err
		}
		// The clause can have replaced the columns that an alias refers to.
		for _, definition := range s.aliases {
			definition.value = nil
		}
		// Each row of the result gets random values of its own.
		maps.DeleteFunc(s.computed, func(e sql.Expression, _ string) bool { return !isDeterministic(e) })
	}
	return nil
}

func (s *selectAnalyzer) addWhere() error {
	if s.query.Where == nil {
		return nil
	}
	condition, err := s.bind(s.query.Where)
	if err != nil {
		return err
	}
	return s.addFilter(condition.value, "WHERE")
}

func (s *selectAnalyzer) addFilter(condition sql.Expression, clause string) error {
	operands := []sql.Expression{condition}
	if s.computed[condition] == "" && !isDeterministic(condition) { // An operand guards the random columns of the later ones.
		operands = splitCondition(condition)
	}
	for _, operand := range operands {
		if err := s.addRandomColumns([]sql.Expression{operand}, clause); err != nil {
			return err
		}
		rewritten, err := s.rewrite(operand, clause)
		if err == nil {
			err = s.applyTimeZone(&rewritten)
		}
		if err != nil {
			return err
		}
		s.pipeline.addStep(Step{Filter: &Expression{rewritten}})
	}
	return nil
}

func (s *selectAnalyzer) bindClauses() (*clauses, error) {
	query, c := s.query, &clauses{}
	var err error
	if c.selected, err = s.bindList(query.Columns); err != nil {
		return nil, err
	}
	if c.groupBy, err = s.bindKeys(query.GroupBy, c.selected, "GROUP BY"); err != nil {
		return nil, err
	}
	for _, set := range query.GroupingSets {
		keys, err := s.bindKeys(set, c.selected, "GROUPING SETS")
		if err != nil {
			return nil, err
		}
		c.groupingSets = append(c.groupingSets, keys)
	}
	if c.having, err = s.bindOptional(query.Having); err != nil {
		return nil, err
	}
	if c.qualify, err = s.bindOptional(query.Qualify); err != nil {
		return nil, err
	}
	for _, item := range query.OrderBy {
		keys := listValues(c.selected)
		if !query.OrderByAll {
			if keys, err = s.bindKeys([]sql.Expression{item.Expression}, c.selected, "ORDER BY"); err != nil {
				return nil, err
			}
		}
		c.orderBy, c.orderItems = append(c.orderBy, keys...), append(c.orderItems, slices.Repeat([]sql.OrderItem{item}, len(keys))...)
	}
	if query.LimitBy != nil {
		c.limitBy, err = s.bindKeys(query.LimitBy.Keys, c.selected, "LIMIT BY")
	}
	return c, err
}

// bindOptional returns the resolved value of e, or nil if e is nil.
func (b *binder) bindOptional(e sql.Expression) (sql.Expression, error) {
	if e == nil {
		return nil, nil
	}
	result, err := b.bind(e)
	return result.value, err
}

// bindKeys resolves keys, of which an integer is a position in selected. A negative one counts from the end.
func (s *selectAnalyzer) bindKeys(keys []sql.Expression, selected []bound, clause string) ([]sql.Expression, error) {
	var values []sql.Expression
	for _, key := range keys {
		position, isPosition, unaliased := int64(0), false, key
		if definition, ok := key.(*sql.Alias); ok {
			unaliased = definition.Expression
		}
		if literal, ok := unaliased.(*sql.Literal); ok {
			switch number := literal.Value.(type) {
			case uint64:
				position, isPosition = int64(min(number, 1<<32))-1, true
			case int64:
				position, isPosition = int64(len(selected))+number, true
			}
		}
		if !isPosition {
			list, err := s.bindList([]sql.Expression{key})
			if err != nil {
				return nil, err
			}
			values = append(values, listValues(list)...)
			continue
		}
		if position < 0 || position >= int64(len(selected)) {
			return nil, errcode.New(errcode.BadArguments, "position %s in %s is not between 1 and %d", sql.FormatExpression(key), clause, len(selected))
		}
		values = append(values, selected[position].value)
	}
	return values, nil
}

func isAggregateCall(call *sql.Function) bool { return aggregate.IsFunction(call.Name) }

func isArrayJoinCall(call *sql.Function) bool { return call.Name == "arrayJoin" }

func isSpecialCall(call *sql.Function) bool { return isAggregateCall(call) || isArrayJoinCall(call) }

// findCalls returns the distinct outermost calls in expressions that match.
func findCalls(matches func(*sql.Function) bool, expressions ...sql.Expression) []*sql.Function {
	var calls []*sql.Function
	visited := map[*sql.Function]bool{}
	for _, e := range expressions {
		sql.Walk(e, func(node sql.Expression) bool {
			call, ok := node.(*sql.Function)
			if !ok {
				return true
			}
			if visited[call] {
				return false
			}
			if visited[call] = true; matches(call) {
				calls = append(calls, call)
				return false
			}
			return true
		})
	}
	return calls
}

func rejectCalls(e sql.Expression, clause string, matches func(*sql.Function) bool) error {
	if calls := findCalls(matches, e); calls != nil {
		return errcode.New(errcode.IllegalAggregation, "function %s is not allowed in %s", calls[0].Name, clause)
	}
	return nil
}

// rewrite returns e in terms of the columns at the end of the pipeline. It adds a step for each arrayJoin.
func (s *selectAnalyzer) rewrite(e sql.Expression, clause string) (sql.Expression, error) {
	windowCall, isWindowCall := e.(*sql.WindowCall)
	if name, ok := s.computed[e]; ok && (s.isAggregated || isWindowCall || len(findCalls(isArrayJoinCall, e)) > 0 || !isDeterministic(e)) {
		return sql.NewIdentifier(name), nil
	}
	if replacement, ok := s.factored[e]; ok && s.isAggregated {
		return s.rewrite(replacement, clause)
	}
	if value := s.aliasColumns.findValue(e); value != nil {
		return s.rewrite(value, clause)
	}
	if name, ok := s.getColumnName(e); ok && s.isAggregated {
		index := slices.IndexFunc(s.columns, func(c scopeColumn) bool { return c.column == name })
		return nil, errcode.New(errcode.NotAnAggregate, "column %s in %s is neither in GROUP BY nor in an aggregate function",
			s.columns[max(index, 0)].name, clause)
	}
	call, _ := e.(*sql.Function)
	switch {
	case isWindowCall:
		return nil, errcode.New(errcode.IllegalAggregation, "window function %s is not allowed in %s", windowCall.Function.Name, clause)
	case call != nil && isGroupingCall(call):
		return s.rewriteGroupingCall(call, clause)
	case call != nil && window.IsFunction(call.Name):
		return nil, errcode.New(errcode.BadArguments, "window function %s needs an OVER clause", call.Name)
	case call != nil && isAggregateCall(call):
		return nil, rejectCalls(call, clause, isAggregateCall)
	case call != nil && !isArrayJoinCall(call) && !expr.IsFunction(call.Name):
		// It can be an unsupported aggregate function, whose arguments would be reported as not aggregated.
		return nil, errcode.New(errcode.UnknownFunction, "function %s is unknown or not supported", call.Name)
	case call != nil && isArrayJoinCall(call):
		if len(call.Arguments) != 1 {
			return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "function arrayJoin needs 1 argument, not %d", len(call.Arguments))
		}
		elements, err := s.unnest(call.Arguments, false, "arrayJoin")
		if err != nil {
			return nil, err
		}
		s.computed[e] = elements[0]
		return sql.NewIdentifier(elements[0]), nil
	}
	return sql.MapChildren(e, func(child sql.Expression) (sql.Expression, error) { return s.rewrite(child, clause) })
}

// materialize returns a column for each of expressions, and adds a step that computes the missing ones.
func (s *selectAnalyzer) materialize(expressions []sql.Expression, clause string) ([]string, error) {
	if len(expressions) > maximumListLength {
		return nil, errcode.New(errcode.TooDeepAST, "%s has %d expressions, the limit is %d", clause, len(expressions), maximumListLength)
	}
	if err := s.addRandomColumns(expressions, clause); err != nil {
		return nil, err
	}
	return s.addMissingColumns(expressions, clause)
}

func (s *selectAnalyzer) addMissingColumns(expressions []sql.Expression, clause string) ([]string, error) {
	var missing, rewritten []sql.Expression
	for _, e := range expressions {
		if _, ok := s.computed[e]; ok || slices.Contains(missing, e) {
			continue
		}
		result, err := s.rewrite(e, clause)
		if err := cmp.Or(err, s.ctx.Err()); err != nil {
			return nil, err
		}
		if name, ok := s.getColumnName(result); ok && !(s.separatesCopies && s.aliasColumns.findValue(e) != nil) {
			s.computed[e] = name
		} else {
			missing, rewritten = append(missing, e), append(rewritten, result)
		}
	}
	added, err := s.addColumns(s.pipeline, rewritten...)
	if err != nil {
		return nil, err
	}
	for index, e := range missing {
		s.computed[e] = added[index]
	}
	names := make([]string, len(expressions))
	for index, e := range expressions {
		names[index] = s.computed[e]
	}
	return names, nil
}

// addProjection computes the selected columns and the keys of the later clauses, and applies DISTINCT.
func (s *selectAnalyzer) addProjection(c *clauses) error {
	names, err := s.materialize(slices.Concat(listValues(c.selected), c.orderBy, c.limitBy), "SELECT")
	if err != nil {
		return err
	}
	s.pipeline.Output = slices.Clone(names[:len(c.selected)])
	if s.query.Distinct {
		s.pipeline.addStep(Step{Distinct: &Distinct{Keys: names[:len(c.selected)]}})
	}
	return nil
}

func (s *selectAnalyzer) addLimits(c *clauses) error {
	if clause := s.query.LimitBy; clause != nil {
		limit, err := s.evaluateLimit(clause.Limit, clause.Offset)
		if err != nil {
			return err
		}
		keys, err := s.materialize(c.limitBy, "LIMIT BY")
		if err != nil {
			return err
		}
		s.pipeline.addStep(Step{LimitBy: &LimitBy{Keys: keys, Limit: limit}})
	}
	if err := s.addFill(c); err != nil || s.query.Limit == nil && s.query.Offset == nil {
		return err
	}
	limit, err := s.evaluateLimit(s.query.Limit, s.query.Offset)
	s.pipeline.addStep(Step{Limit: &limit})
	return err
}

func (s *selectAnalyzer) evaluateLimit(count, offset sql.Expression) (limit Limit, err error) {
	if limit.Count, err = s.evaluateCount(count, "LIMIT", unlimitedRows); err == nil {
		limit.Offset, err = s.evaluateCount(offset, "OFFSET", 0)
	}
	return limit, err
}
