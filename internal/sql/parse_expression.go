package sql

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// The precedence of operators in ClickHouse, from the loosest to the tightest.
const (
	precedenceLambda = iota + 1
	precedenceTernary
	precedenceOr
	precedenceAnd
	precedenceNot
	precedenceIs
	precedenceBetween
	precedenceComparison
	precedenceConcat
	precedenceAdditive
	precedenceMultiplicative
	precedenceNegate
	precedencePostfix
)

// binaryOperator is a left-associative operator.
type binaryOperator struct {
	phrase, function string
	precedence       int
}

// isVariadic reports whether a chain of the operator becomes one call.
func (o *binaryOperator) isVariadic() bool {
	return o.precedence == precedenceOr || o.precedence == precedenceAnd || o.precedence == precedenceConcat
}

// binaryOperators lists the canonical spelling of a function first.
var binaryOperators = []binaryOperator{
	{"OR", "or", precedenceOr},
	{"AND", "and", precedenceAnd},
	{"<=>", "isNotDistinctFrom", precedenceIs},
	{"IS NOT DISTINCT FROM", "isNotDistinctFrom", precedenceIs},
	{"IS DISTINCT FROM", "isDistinctFrom", precedenceIs},
	{"=", "equals", precedenceComparison},
	{"==", "equals", precedenceComparison},
	{"!=", "notEquals", precedenceComparison},
	{"<>", "notEquals", precedenceComparison},
	{"<", "less", precedenceComparison},
	{"<=", "lessOrEquals", precedenceComparison},
	{">", "greater", precedenceComparison},
	{">=", "greaterOrEquals", precedenceComparison},
	{"LIKE", "like", precedenceComparison},
	{"ILIKE", "ilike", precedenceComparison},
	{"NOT LIKE", "notLike", precedenceComparison},
	{"NOT ILIKE", "notILike", precedenceComparison},
	{"REGEXP", "match", precedenceComparison},
	{"IN", "in", precedenceComparison},
	{"NOT IN", "notIn", precedenceComparison},
	{"GLOBAL IN", "globalIn", precedenceComparison},
	{"GLOBAL NOT IN", "globalNotIn", precedenceComparison},
	{"||", "concat", precedenceConcat},
	{"+", "plus", precedenceAdditive},
	{"-", "minus", precedenceAdditive},
	{"*", "multiply", precedenceMultiplicative},
	{"/", "divide", precedenceMultiplicative},
	{"%", "modulo", precedenceMultiplicative},
	{"MOD", "modulo", precedenceMultiplicative},
	{"DIV", "intDiv", precedenceMultiplicative},
}

func newKeywordSet(keywords string) map[string]bool {
	set := map[string]bool{}
	for keyword := range strings.FieldsSeq(keywords) {
		set[keyword] = true
	}
	return set
}

// reservedWords cannot be an alias without AS or quotes, because they continue the statement.
var reservedWords = newKeywordSet(`ALL AND ANTI ANY ARRAY AS ASOF BETWEEN CROSS DIV ELSE END EXCEPT FETCH FINAL FORMAT FROM
	FULL GLOBAL GROUP HAVING ILIKE IN INNER INTERSECT INTO IS JOIN LEFT LIKE LIMIT MOD NATURAL NOT OFFSET ON ONLY OR ORDER
	PASTE PREWHERE QUALIFY REGEXP RIGHT SAMPLE SELECT SEMI SETTINGS THEN UNION USING WHEN WHERE WINDOW WITH`)

// nonOperands cannot start an expression, unless as the name of a function.
var nonOperands = newKeywordSet(`AND AS FROM OR SELECT THEN WHEN WHERE`)

func (t token) isIn(keywords map[string]bool) bool {
	return t.kind == tokenWord && keywords[strings.ToUpper(t.text)]
}

func (p *parser) parseExpression() Expression { return p.parseOperators(precedenceLambda) }

// parseAliased parses an expression and its alias, which needs AS unless allowImplicit is set.
func (p *parser) parseAliased(allowImplicit bool) Expression {
	expression := p.parseExpression()
	if name := p.parseAlias(allowImplicit); name != "" {
		return &Alias{Expression: expression, Name: name}
	}
	return expression
}

func (p *parser) parseElement() Expression { return p.parseAliased(false) }

func (p *parser) parseAlias(allowImplicit bool) string {
	if p.accept("AS") || allowImplicit && p.token.isName() && !p.token.isIn(reservedWords) && !p.isAtComment() {
		return p.parseName("an alias")
	}
	return ""
}

// parseOperators parses an operand and the operators after it that bind at least as tightly as minimum.
func (p *parser) parseOperators(minimum int) Expression {
	defer p.leave(p.enter())
	startWeight := p.weight
	left := p.parseOperand()
	var chain *Function // left, if the previous operator was variadic.
	for {
		operator := p.acceptBinaryOperator(minimum)
		if operator == nil {
			result := p.parseSpecialOperator(left, minimum, p.weight-startWeight)
			if result == nil {
				return left
			}
			left, chain = result, nil
			p.addLevel()
			continue
		}
		if chain != nil && chain.Name == operator.function {
			chain.Arguments = append(chain.Arguments, p.parseOperators(operator.precedence+1))
			continue
		}
		p.addLevel()
		function := p.acceptQuantifier(operator)
		call := NewCall(function, left, p.parseOperators(operator.precedence+1))
		left, chain = call, nil
		if operator.isVariadic() {
			chain = call
		}
	}
}

func (p *parser) acceptBinaryOperator(minimum int) *binaryOperator {
	if p.token.is(",") || p.token.is(")") {
		return nil
	}
	if !p.isFormatted && minimum <= precedenceComparison && p.accept("<=>") { // It binds more tightly than IS NOT DISTINCT FROM.
		return &binaryOperator{"<=>", "isNotDistinctFrom", precedenceComparison}
	}
	for index := range binaryOperators {
		if operator := &binaryOperators[index]; operator.precedence >= minimum && p.accept(operator.phrase) {
			return operator
		}
	}
	return nil
}

// acceptQuantifier returns the function of operator. It turns = ANY (SELECT ...) into in, and != ALL into notIn.
func (p *parser) acceptQuantifier(operator *binaryOperator) string {
	isAny := p.isAt("ANY ( SELECT")
	switch {
	case isAny && operator.function == "equals":
		p.advance()
		return "in"
	case p.isAt("ALL ( SELECT") && operator.function == "notEquals":
		p.advance()
		return "notIn"
	case isAny || p.isAt("ALL ( SELECT"):
		p.failUnsupported(operator.phrase + " " + strings.ToUpper(p.token.text) + " (subquery)")
	}
	return operator.function
}

// parseSpecialOperator parses an operator that is not a binaryOperator. It returns nil if none is next.
func (p *parser) parseSpecialOperator(left Expression, minimum, leftWeight int) Expression {
	switch {
	case p.accept("["):
		index := p.parseElement()
		p.expect("]")
		return NewCall("arrayElement", left, index)
	case p.accept("."):
		if p.token.kind == tokenNumber {
			return NewCall("tupleElement", left, p.parseNumber(""))
		}
		return NewCall("tupleElement", left, &Literal{Value: p.parseName("a tuple field")})
	case p.accept("::"):
		return NewCall("CAST", left, &Literal{Value: p.parseTypeName()})
	case minimum <= precedenceBetween && (p.token.is("BETWEEN") || p.isAt("NOT BETWEEN")):
		p.addWeight(leftWeight)
		return p.parseBetween(left)
	case minimum <= precedenceIs && p.accept("IS"):
		return p.parseIs(left)
	case minimum <= precedenceTernary && p.accept("?"):
		whenTrue := p.parseOperators(precedenceTernary)
		p.expect(":")
		return NewCall("if", left, whenTrue, p.parseOperators(precedenceTernary))
	case minimum <= precedenceLambda && p.token.is("->"):
		return p.parseLambda(left)
	}
	return nil
}

func (p *parser) parseBetween(value Expression) Expression {
	negated := p.accept("NOT")
	p.advance()
	lower := p.parseOperators(precedenceBetween + 1)
	p.expect("AND")
	upper := p.parseOperators(precedenceBetween + 1)
	p.addLevel()
	if negated {
		return NewCall("or", NewCall("less", value, lower), NewCall("greater", value, upper))
	}
	return NewCall("and", NewCall("greaterOrEquals", value, lower), NewCall("lessOrEquals", value, upper))
}

func (p *parser) parseIs(value Expression) Expression {
	nullTest, valueTest := "isNull", "isNotDistinctFrom"
	if p.accept("NOT") {
		nullTest, valueTest = "isNotNull", "isDistinctFrom"
	}
	if truth := acceptAny(p, "TRUE", "FALSE"); truth != "" {
		return NewCall(valueTest, value, &Literal{Value: truth == "TRUE"})
	}
	p.expect("NULL")
	return NewCall(nullTest, value)
}

func (p *parser) parseLambda(parameters Expression) Expression {
	names, ok := getSimpleNames(GetTupleElements(parameters))
	if !ok {
		p.fail(errcode.SyntaxError, "Syntax error: the parameters of a lambda must be names")
	}
	p.advance()
	return &Lambda{Parameters: names, Body: p.parseExpression()}
}

// GetTupleElements returns the elements of tuple(...), no element for nil, and otherwise e alone.
func GetTupleElements(e Expression) []Expression {
	if e == nil {
		return nil
	}
	if call, ok := e.(*Function); ok && call.Name == "tuple" {
		return call.Arguments
	}
	return []Expression{e}
}

// getSimpleNames reports whether every expression is an unqualified identifier, and returns their names.
func getSimpleNames(expressions []Expression) ([]string, bool) {
	var names []string
	for _, expression := range expressions {
		identifier, ok := expression.(*Identifier)
		if !ok || len(identifier.Parts) != 1 {
			return nil, false
		}
		names = append(names, identifier.Parts[0])
	}
	return names, true
}

// parseOperand parses a primary expression with its prefix operators.
func (p *parser) parseOperand() Expression {
	switch {
	case p.token.kind == tokenNumber:
		return p.parseNumberOperand("")
	case p.token.kind == tokenString:
		return &Literal{Value: p.advance().text}
	case p.accept("- inf"):
		return &Literal{Value: math.Inf(-1)}
	case p.accept("- nan"):
		return &Literal{Value: math.NaN()}
	case p.accept("-"):
		if p.token.kind == tokenNumber {
			return p.parseNumberOperand("-")
		}
		return NewCall("negate", p.parseOperators(precedenceNegate))
	case p.accept("+"):
		return p.parseOperators(precedenceNegate)
	case p.accept("NOT"):
		return NewCall("not", p.parseOperators(precedenceNot))
	case p.token.is("(") || p.token.is("["):
		return p.parseBracketed()
	case p.accept("*"):
		return p.parseAsterisk(nil)
	case p.token.is("{"):
		parameter := p.parseParameter()
		if identifier, ok := parameter.(*Identifier); ok {
			return p.parseQualifiedName(identifier.Parts[0])
		}
		return parameter
	case p.token.isName():
		return p.parseNamedOperand()
	}
	p.failExpected("an expression")
	return &Literal{}
}

// parseNumberOperand parses a number. Before :: it stays text, so that a cast to Decimal is exact.
func (p *parser) parseNumberOperand(sign string) Expression {
	if text := p.token.text; p.peek().is("::") && !strings.ContainsAny(text, "xXbB_") {
		p.parseNumber(sign)
		return &Literal{Value: sign + text}
	}
	return p.parseNumber(sign)
}

// parseBracketed parses an operand in parentheses or square brackets. Before :: an array or a tuple of numbers and
// strings stays text, like a single number.
func (p *parser) parseBracketed() (result Expression) {
	first := p.token
	if p.accept("[") {
		result = &Function{Name: "array", Arguments: p.parseElements("]"), IsShorthand: true}
	} else {
		result = p.parseParenthesized()
	}
	if !p.token.is("::") || p.err != nil {
		return result
	}
	containsCast := p.castOffset > first.start
	if p.castOffset = p.token.start; containsCast { // No token is scanned again more than once.
		return result
	}
	if literal, ok := result.(*Literal); ok {
		if literal.Text != "" {
			return &Literal{Value: literal.Text}
		}
		return literal
	}
	last := first
	for next := first; next.start < p.token.start; last, next = next, p.scanAfter(next) {
		isDecimal := next.kind == tokenNumber && !strings.ContainsAny(next.text, "xXbB_")
		if !isDecimal && next.kind != tokenString && !slices.ContainsFunc([]string{"(", ")", "[", "]", ",", "-"}, next.is) ||
			last.is(",") && (next.is(")") || next.is("]")) ||
			next.is("-") && (!slices.ContainsFunc([]string{"(", "[", ","}, last.is) || p.scanAfter(next).kind != tokenNumber) {
			return result
		}
	}
	return &Literal{Value: p.text[first.start:last.end]}
}

func (p *parser) parseNumber(sign string) *Literal {
	text, base := strings.ToLower(strings.ReplaceAll(p.token.text, "_", "")), 10
	if strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0b") {
		base = 0
	}
	literal := &Literal{}
	if value, err := strconv.ParseUint(text, base, 64); err == nil && (sign == "" || value == 0) {
		literal.Value = value
	} else if value, err := strconv.ParseInt(sign+text, base, 64); err == nil {
		literal.Value = value
	} else if value, err := strconv.ParseFloat(sign+text, 64); base == 10 && (err == nil || errors.Is(err, strconv.ErrRange)) {
		literal.Value, literal.Text = value, sign+text
	} else {
		p.failExpected("a number")
	}
	p.advance()
	return literal
}

// parseElements parses expressions up to closing. It allows a trailing comma.
func (p *parser) parseElements(closing string) []Expression {
	var elements []Expression
	for !p.token.is(closing) {
		elements = append(elements, p.parseElement())
		if !p.accept(",") {
			break
		}
	}
	p.expect(closing)
	return elements
}

func (p *parser) isAtSelect() bool { return p.token.is("SELECT") || p.token.is("WITH") }

// parseParenthesized parses a subquery, a tuple or a grouping.
func (p *parser) parseParenthesized() Expression {
	p.advance()
	if p.accept(")") {
		return NewCall("tuple")
	}
	var first Expression
	if p.isAtSelect() {
		first = &Subquery{Select: p.parseSelect()}
	} else {
		first = p.parseElement()
		if subquery, ok := first.(*Subquery); ok {
			first = &Subquery{Select: p.parseUnion(subquery.Select)}
		}
		if p.accept(",") {
			return NewCall("tuple", append([]Expression{first}, p.parseElements(")")...)...)
		}
	}
	p.expect(")")
	return first
}

func (p *parser) parseAsterisk(qualifier []string) Expression {
	asterisk := &Asterisk{Qualifier: qualifier}
	if p.token.is("EXCEPT") && !p.isAt("EXCEPT SELECT") && !p.isAt("EXCEPT ( SELECT") && !p.isAt("EXCEPT ALL") && !p.isAt("EXCEPT DISTINCT") {
		p.advance()
		asterisk.Except = p.parseColumnNames()
	}
	p.refuse("* ", "APPLY", "REPLACE")
	return asterisk
}

// parseColumnNames parses (a, b), or one name without parentheses.
func (p *parser) parseColumnNames() []string {
	if !p.accept("(") {
		return []string{p.parseColumnName()}
	}
	names := parseList(p, p.parseColumnName)
	p.expect(")")
	return names
}

var keywordLiterals = map[string]any{"NULL": nil, "TRUE": true, "FALSE": false, "INF": math.Inf(1), "NAN": math.NaN()}

// keywordFunctions are called without parentheses.
var keywordFunctions = map[string]string{"CURRENT_DATE": "today", "CURRENT_TIMESTAMP": "now"}

// parseNamedOperand parses an operand that starts with a word or a quoted name.
func (p *parser) parseNamedOperand() Expression {
	keyword, next := "", p.peek()
	if p.token.kind == tokenWord {
		keyword = strings.ToUpper(p.token.text)
	}
	if value, ok := keywordLiterals[keyword]; ok {
		p.advance()
		return &Literal{Value: value}
	}
	switch {
	case keyword == "CASE":
		return p.parseCase()
	case keyword == "INTERVAL" && p.startsIntervalLength(next):
		return p.parseInterval()
	case keyword == "DATE" && next.kind == tokenString:
		p.advance()
		return NewCall("toDate", &Literal{Value: p.parseString()})
	case keyword == "TIMESTAMP" && next.kind == tokenString:
		p.advance()
		return NewCall("toDateTime", &Literal{Value: p.parseString()})
	case next.is("(") && keyword != "SELECT":
		return p.parseOver(p.parseCall(keyword))
	case keywordFunctions[keyword] != "":
		p.advance()
		return NewCall(keywordFunctions[keyword])
	case nonOperands[keyword]:
		p.failExpected("an expression")
	}
	return p.parseQualifiedName(p.advance().text)
}

// parseQualifiedName parses the rest of a.b.c or a.*.
func (p *parser) parseQualifiedName(first string) Expression {
	parts := []string{first}
	for p.token.is(".") && p.peek().kind != tokenNumber {
		p.advance()
		if p.accept("*") {
			return p.parseAsterisk(parts)
		}
		parts = append(parts, p.parseName("a column name"))
	}
	return NewIdentifier(parts...)
}
