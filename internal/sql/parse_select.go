package sql

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// parseSelect parses a query with its UNION branches.
func (p *parser) parseSelect() *Select {
	defer p.leave(p.enter())
	return p.parseUnion(p.parseBranch())
}

// parseOutermostSelect parses the query of a statement. As in ClickHouse, the settings of its last branch apply to all
// branches, unless that branch is a UNION too.
func (p *parser) parseOutermostSelect() *Select {
	query := p.parseSelect()
	branches := query.UnionAll
	if operand := query.getUnionOperand(); branches == nil && operand != nil {
		branches = operand.UnionAll
	}
	if last := len(branches) - 1; last >= 0 {
		if operand := branches[last].getUnionOperand(); operand != nil && operand.Settings != nil {
			branches[last], query.Settings, operand.Settings = operand, operand.Settings, nil
		}
	}
	return query
}

// getUnionOperand returns the query around which the parser has put s, or nil.
func (s *Select) getUnionOperand() *Select {
	if s.From == nil || !s.From.IsUnionOperand {
		return nil
	}
	return s.From.Select
}

// parseUnion parses the branches that follow first. The settings of each apply only to itself.
func (p *parser) parseUnion(first *Select) *Select {
	result := p.parseIntersection(first)
	for {
		switch {
		case p.accept("UNION"):
			mode := acceptAny(p, "ALL", "DISTINCT")
			if mode == "" {
				p.failExpected("ALL or DISTINCT after UNION")
			}
			if result = p.addBranch(result, "", p.parseIntersection(p.parseBranch())); mode == "DISTINCT" {
				result = p.nestSelect(result)
				result.Distinct = true
			}
		case p.token.is("EXCEPT"):
			operator := p.parseSetOperator(ExceptAll, ExceptDistinct)
			result = p.addBranch(result, operator, p.parseIntersection(p.parseBranch()))
		default:
			return result
		}
	}
}

// parseIntersection parses each INTERSECT that follows first. It binds more tightly than UNION and EXCEPT.
func (p *parser) parseIntersection(first *Select) *Select {
	for p.token.is("INTERSECT") {
		operator := p.parseSetOperator(IntersectAll, IntersectDistinct)
		first = p.addBranch(first, operator, p.parseBranch())
	}
	return first
}

func (p *parser) parseSetOperator(all, distinct SetOperator) SetOperator {
	if p.advance(); acceptAny(p, "ALL", "DISTINCT") == "DISTINCT" {
		return distinct
	}
	return all
}

// addBranch returns left operator right. An empty operator is UNION ALL.
func (p *parser) addBranch(left *Select, operator SetOperator, right *Select) *Select {
	if left.Settings != nil || left.UnionAll != nil && (left.Operator != "" || operator != "") {
		left = p.nestSelect(left)
	}
	if right.UnionAll != nil || right.Settings != nil {
		right = selectAllFrom(right)
		p.addLevel()
	}
	left.UnionAll, left.Operator = append(left.UnionAll, right), operator
	return left
}

// nestSelect returns SELECT * FROM (inner) with the WITH clause of inner, which later branches see too.
func (p *parser) nestSelect(inner *Select) *Select {
	outer := selectAllFrom(inner)
	outer.With, inner.With = inner.With, nil
	p.addLevel()
	return outer
}

func selectAllFrom(source *Select) *Select {
	return &Select{Columns: []Expression{&Asterisk{}}, From: &TableSource{Select: source, IsUnionOperand: true}}
}

func (p *parser) parseParenthesizedSelect() *Select {
	p.expect("(")
	query := p.parseSelect()
	p.expect(")")
	return query
}

func (p *parser) parseBranch() *Select {
	if p.token.is("(") {
		return p.parseParenthesizedSelect()
	}
	p.refuse("a subquery with ", "EXPLAIN")
	query := &Select{}
	if p.accept("WITH") {
		p.refuse("WITH ", "RECURSIVE")
		query.With = parseList(p, p.parseWithItem)
	}
	p.expect("SELECT")
	p.parseColumns(query)
	if p.accept("FROM") {
		query.From = p.parseTableSource()
	}
	for join, ok := p.parseJoin(query.From != nil); ok; join, ok = p.parseJoin(query.From != nil) {
		query.Joins = append(query.Joins, join)
		p.addLevel()
	}
	p.parseFilters(query)
	p.parseGrouping(query)
	if p.accept("WINDOW") {
		query.Windows = parseList(p, p.parseNamedWindow)
	}
	if p.accept("QUALIFY") {
		query.Qualify = p.parseElement()
	}
	p.parseOrdering(query)
	p.parseLimits(query)
	if p.accept("SETTINGS") {
		query.Settings = p.parseSettings()
	}
	return query
}

func (p *parser) parseWithItem() WithItem {
	if p.token.isName() {
		if next := p.peek(); next.is("AS") && p.scanAfter(next).is("(") {
			name := p.advance().text
			p.advance()
			return WithItem{Name: name, Select: p.parseParenthesizedSelect()}
		}
	}
	expression := p.parseExpression()
	p.expect("AS")
	return WithItem{Name: p.parseName("an alias"), Expression: expression}
}

func (p *parser) parseColumns(query *Select) {
	if p.token.is("TOP") && p.peek().kind == tokenNumber {
		p.failUnsupported("SELECT TOP")
	}
	if p.accept("DISTINCT ON (") {
		query.LimitBy = &LimitBy{Limit: &Literal{Value: uint64(1)}, Keys: parseList(p, p.parseElement)}
		p.expect(")")
	} else {
		query.Distinct = acceptAny(p, "DISTINCT", "ALL") == "DISTINCT"
	}
	for {
		query.Columns = append(query.Columns, p.parseAliased(true))
		if !p.accept(",") || p.token.is("FROM") {
			return
		}
	}
}

func (p *parser) parseTableSource() *TableSource {
	source := &TableSource{}
	switch {
	case p.token.is("("):
		source.Select = p.parseParenthesizedSelect()
	case p.token.isName() && p.peek().is("("):
		source.Function = &Function{Name: p.advance().text}
		p.advance()
		p.parseArguments(source.Function)
	default:
		source.Table = p.parseTableName()
	}
	source.Alias = p.parseAlias(true)
	source.IsFinal = p.accept("FINAL")
	p.refuse("", "SAMPLE")
	return source
}

// parseJoin parses a JOIN or ARRAY JOIN clause, if one is next. Only ARRAY JOIN is valid without a table.
func (p *parser) parseJoin(hasTable bool) (Join, bool) {
	if phrase := acceptAny(p, "ARRAY JOIN", "INNER ARRAY JOIN", "LEFT ARRAY JOIN"); phrase != "" {
		join := Join{Kind: ArrayJoin, Arrays: parseList(p, func() Expression { return p.parseAliased(true) })}
		if phrase == "LEFT ARRAY JOIN" {
			join.Kind = LeftArrayJoin
		}
		return join, true
	}
	if !hasTable {
		return Join{}, false
	}
	if p.accept(",") {
		return Join{Kind: CrossJoin, Source: p.parseTableSource()}, true
	}
	start := p.token.start
	join := p.parseJoinKeywords()
	if p.token.start == start && !p.token.is("JOIN") {
		return Join{}, false
	}
	p.expect("JOIN")
	join.Source = p.parseTableSource()
	switch {
	case join.Kind == CrossJoin:
	case p.accept("ON"):
		join.On = p.parseExpression()
	case p.isAt("USING ("):
		p.advance()
		join.Using = p.parseColumnNames()
	case p.accept("USING"):
		join.Using = parseList(p, func() string { return p.parseName("a column name") })
	default:
		p.failExpected("ON or USING")
	}
	return join, true
}

// parseJoinKeywords parses the words before JOIN. The strictness can precede or follow the kind.
func (p *parser) parseJoinKeywords() Join {
	parseStrictness := func() JoinStrictness {
		p.refuse("", "PASTE JOIN", "NATURAL")
		if p.accept("ALL"); p.accept("ONLY") {
			return JoinAnti
		}
		return acceptAny(p, JoinAny, JoinSemi, JoinAnti, JoinAsOf)
	}
	p.accept("GLOBAL")
	join := Join{Strictness: parseStrictness()}
	join.Kind = acceptAny(p, InnerJoin, LeftJoin, RightJoin, FullJoin, CrossJoin)
	p.accept("OUTER")
	if join.Strictness == JoinAll {
		join.Strictness = parseStrictness()
	}
	isSemiOrAnti := join.Strictness == JoinSemi || join.Strictness == JoinAnti
	switch {
	case join.Kind == "" && isSemiOrAnti:
		join.Kind = LeftJoin
	case join.Kind == "":
		join.Kind = InnerJoin
	case isSemiOrAnti && join.Kind != LeftJoin && join.Kind != RightJoin, join.Kind == CrossJoin && join.Strictness != JoinAll:
		p.fail(errcode.SyntaxError, "Syntax error: a %s JOIN cannot be %s", join.Kind, join.Strictness)
	}
	return join
}

func (p *parser) parseFilters(query *Select) {
	if p.accept("PREWHERE") {
		// It filters the first table, which equals a filter of the result unless a join adds rows without that table.
		if slices.ContainsFunc(query.Joins, func(join Join) bool { return join.Kind == RightJoin || join.Kind == FullJoin }) {
			p.failUnsupported("PREWHERE with a RIGHT or FULL JOIN")
		}
		if query.From != nil && query.From.IsFinal { // ClickHouse filters before it combines the rows.
			p.failUnsupported("PREWHERE with FINAL")
		}
		query.Where = p.parseElement()
	}
	if p.accept("WHERE") {
		query.Where = And(query.Where, p.parseElement())
	}
}

// And returns the conjunction of left and right. Either can be nil.
func And(left, right Expression) Expression {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	}
	return NewCall("and", left, right)
}

func (p *parser) parseGroupingKeys(query *Select) {
	switch {
	case p.accept("ALL"):
		query.GroupByAll = true
	case p.accept("GROUPING SETS ("):
		query.GroupingSets = parseList(p, func() []Expression {
			if p.accept("(") {
				return p.parseElements(")")
			}
			return []Expression{p.parseElement()}
		})
		p.expect(")")
	case p.isAt("ROLLUP (") || p.isAt("CUBE ("):
		query.Subtotals = acceptAny(p, Rollup, Cube)
		p.advance()
		query.GroupBy = parseList(p, p.parseElement)
		p.expect(")")
	default:
		query.GroupBy = parseList(p, func() Expression {
			if p.isAt("ROLLUP (") || p.isAt("CUBE (") || p.isAt("GROUPING SETS") {
				p.failUnsupported(mixedGrouping)
			}
			return p.parseElement()
		})
	}
	if p.token.is(",") && !query.GroupByAll {
		p.failUnsupported(mixedGrouping)
	}
	// GROUP BY (a, b) means GROUP BY a, b.
	if len(query.GroupBy) == 1 && len(GetTupleElements(query.GroupBy[0])) > 1 {
		query.GroupBy = GetTupleElements(query.GroupBy[0])
	}
}

const mixedGrouping = "ROLLUP, CUBE or GROUPING SETS beside other keys of GROUP BY"

func (p *parser) parseGrouping(query *Select) {
	if p.accept("GROUP BY") {
		p.parseGroupingKeys(query)
		if query.Subtotals == NoSubtotals && query.GroupingSets == nil && (p.isAt("WITH ROLLUP") || p.isAt("WITH CUBE")) {
			p.advance()
			query.Subtotals = acceptAny(p, Rollup, Cube)
		}
	}
	p.refuse("this position of ", "WITH ROLLUP", "WITH CUBE")
	query.WithTotals = p.accept("WITH TOTALS")
	if p.accept("HAVING") {
		query.Having = p.parseElement()
	}
}

func (p *parser) parseOrdering(query *Select) {
	if !p.accept("ORDER BY") {
		return
	}
	if query.OrderByAll = p.accept("ALL"); query.OrderByAll {
		query.OrderBy = []OrderItem{p.parseOrderDirection(nil)}
		return
	}
	query.OrderBy = parseList(p, func() OrderItem {
		item := p.parseOrderDirection(p.parseElement())
		if p.accept("WITH FILL") {
			item.Fill = &Fill{From: p.parseClause("FROM"), To: p.parseClause("TO"), Step: p.parseClause("STEP")}
			p.refuse("WITH FILL ", "STALENESS", "INTERPOLATE")
		}
		return item
	})
}

func (p *parser) parseOrderDirection(expression Expression) OrderItem {
	direction := acceptAny(p, "ASC", "ASCENDING", "DESC", "DESCENDING")
	item := OrderItem{Expression: expression, Descending: direction == "DESC" || direction == "DESCENDING"}
	item.NullsFirst = p.accept("NULLS FIRST")
	item.NullsLast = !item.NullsFirst && p.accept("NULLS LAST")
	p.refuse("", "COLLATE")
	return item
}

// parseClause returns the expression after phrase, or nil if phrase is not next.
func (p *parser) parseClause(phrase string) Expression {
	if !p.accept(phrase) {
		return nil
	}
	return p.parseExpression()
}

func (p *parser) parseLimits(query *Select) {
	query.Limit, query.Offset = p.parseLimit()
	if query.Limit != nil && p.token.is("BY") {
		if query.LimitBy != nil {
			p.failUnsupported("DISTINCT ON together with LIMIT BY")
		}
		p.advance()
		p.refuse("LIMIT BY ", "ALL")
		query.LimitBy = &LimitBy{Limit: query.Limit, Offset: query.Offset, Keys: parseList(p, p.parseElement)}
		query.Limit, query.Offset = p.parseLimit()
	}
	if query.Limit == nil && acceptAny(p, "FETCH FIRST", "FETCH NEXT") != "" {
		query.Limit = p.parseExpression()
		acceptAny(p, "ROWS", "ROW")
		p.refuse("FETCH ", "WITH TIES")
		p.expect("ONLY")
	}
	p.refuse("LIMIT ", "WITH TIES")
}

// parseLimit parses [LIMIT [offset,] limit] [OFFSET offset].
func (p *parser) parseLimit() (limit, offset Expression) {
	if limit = p.parseClause("LIMIT"); limit != nil && p.accept(",") {
		return p.parseExpression(), limit
	}
	if offset = p.parseClause("OFFSET"); offset != nil {
		acceptAny(p, "ROWS", "ROW")
	}
	return limit, offset
}
