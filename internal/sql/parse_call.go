package sql

import (
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// getSpecialForm returns the parser of the arguments of a function with its own syntax, or nil.
// keyword is the uppercase name.
func getSpecialForm(keyword string) func(p *parser, name string) *Function {
	switch keyword {
	case "CAST":
		return (*parser).parseCast
	case "EXTRACT":
		return (*parser).parseExtract
	case "SUBSTRING":
		return (*parser).parseSubstring
	case "POSITION":
		return (*parser).parsePosition
	case "TRIM", "LTRIM", "RTRIM":
		return (*parser).parseTrim
	case "DATEADD", "DATE_ADD", "TIMESTAMPADD", "TIMESTAMP_ADD", "DATESUB", "DATE_SUB", "TIMESTAMPSUB", "TIMESTAMP_SUB":
		return (*parser).parseDateArithmetic
	case "DATEDIFF", "DATE_DIFF", "TIMESTAMPDIFF", "TIMESTAMP_DIFF":
		return (*parser).parseDateDiff
	}
	return nil
}

// parseCall parses name(...). keyword is the uppercase name, or empty if the name is quoted.
func (p *parser) parseCall(keyword string) *Function {
	if keyword == "COLUMNS" {
		p.failUnsupported("COLUMNS(...)")
	}
	name := p.advance().text
	p.advance()
	if parseForm := getSpecialForm(keyword); parseForm != nil {
		return parseForm(p, name)
	}
	call := &Function{Name: name}
	p.parseArguments(call)
	if p.accept("(") {
		call.Parameters = call.Arguments
		p.parseArguments(call)
	}
	if p.accept("FILTER (") {
		p.expect("WHERE")
		if len(call.Arguments) == 1 && !call.Distinct && strings.EqualFold(name, "count") {
			if _, isAsterisk := call.Arguments[0].(*Asterisk); isAsterisk { // Before FILTER, ClickHouse drops a qualified one too.
				call.Arguments = nil
			}
		}
		call.Name, call.IsShorthand = call.Name+"If", true
		call.Arguments = append(call.Arguments, p.parseExpression())
		p.expect(")")
	}
	if AcceptsNullTreatment(call.Name) {
		call.RespectNulls = acceptAny(p, "RESPECT NULLS", "IGNORE NULLS") == "RESPECT NULLS"
	}
	p.refuse("this function with ", "RESPECT NULLS", "IGNORE NULLS")
	return call
}

// AcceptsNullTreatment reports whether RESPECT NULLS or IGNORE NULLS can follow a call of the function name.
func AcceptsNullTreatment(name string) bool {
	return name == "any" || name == "anyLast" || strings.EqualFold(name, "first_value") || strings.EqualFold(name, "last_value")
}

func isOnlyAsterisk(arguments []Expression) bool {
	if len(arguments) != 1 {
		return false
	}
	asterisk, ok := arguments[0].(*Asterisk)
	return ok && asterisk.Qualifier == nil && asterisk.Except == nil
}

// parseArguments parses the arguments of call and the closing parenthesis.
func (p *parser) parseArguments(call *Function) {
	if p.isAtSelect() {
		call.Arguments = []Expression{&Subquery{Select: p.parseSelect()}}
		p.expect(")")
		return
	}
	if p.token.is("DISTINCT") || p.token.is("ALL") {
		if next := p.peek(); !next.is(")") && !next.is(",") {
			call.Distinct = p.advance().is("DISTINCT")
		}
	}
	call.Arguments = p.parseElements(")")
	// In arrayMap(x, y -> x + y, a, b), the names before the lambda are its parameters.
	for index, argument := range call.Arguments {
		if lambda, ok := argument.(*Lambda); ok {
			if names, ok := getSimpleNames(call.Arguments[:index]); ok && len(lambda.Parameters) == 1 {
				lambda.Parameters = append(names, lambda.Parameters...)
				call.Arguments = call.Arguments[index:]
			}
			break
		}
	}
}

// finishCall parses any further comma-separated arguments and the closing parenthesis.
func (p *parser) finishCall(name string, arguments ...Expression) *Function {
	if p.accept(",") {
		return NewCall(name, append(arguments, p.parseElements(")")...)...)
	}
	p.expect(")")
	return NewCall(name, arguments...)
}

func (p *parser) parseCast(string) *Function {
	value := p.parseExpression()
	if p.token.is("AS") {
		// The name is an alias in CAST(x AS name AS Type) and in CAST(x AS name, 'Type').
		if afterName := p.scanAfter(p.peek()); afterName.is("AS") || afterName.is(",") {
			value = &Alias{Expression: value, Name: p.parseAlias(false)}
		}
	}
	if p.accept("AS") {
		return p.finishCall("CAST", value, &Literal{Value: p.parseTypeName()})
	}
	return p.finishCall("CAST", value)
}

func (p *parser) parseSubstring(string) *Function {
	arguments := []Expression{p.parseElement()}
	if p.accept("FROM") {
		arguments = append(arguments, p.parseElement())
		if p.accept("FOR") {
			arguments = append(arguments, p.parseElement())
		}
	}
	return p.finishCall("substring", arguments...)
}

func (p *parser) parsePosition(string) *Function {
	call := p.finishCall("position", p.parseElement())
	if in, ok := call.Arguments[0].(*Function); ok && len(call.Arguments) == 1 && in.Name == "in" && len(in.Arguments) == 2 {
		call.Arguments = []Expression{in.Arguments[1], in.Arguments[0]}
	}
	return call
}

var trimFunctions = map[string]string{
	"TRIM": "trimBoth", "LTRIM": "trimLeft", "RTRIM": "trimRight", "BOTH": "trimBoth", "LEADING": "trimLeft", "TRAILING": "trimRight",
}

func (p *parser) parseTrim(name string) *Function {
	side := acceptAny(p, "BOTH", "LEADING", "TRAILING")
	if side == "" {
		return p.finishCall(trimFunctions[strings.ToUpper(name)], p.parseElement())
	}
	if p.accept("FROM") {
		return p.finishCall(trimFunctions[side], p.parseElement())
	}
	characters := p.parseElement()
	p.expect("FROM")
	return p.finishCall(trimFunctions[side], p.parseElement(), characters)
}

// timeUnits maps the uppercase spellings of a unit to the suffix of its toInterval function.
var timeUnits = func() map[string]string {
	units := map[string]string{}
	for unit, abbreviations := range map[string]string{
		"Nanosecond": "NS", "Microsecond": "MCS", "Millisecond": "MS", "Second": "SS S", "Minute": "MI N", "Hour": "HH H",
		"Day": "DD D", "Week": "WK WW", "Month": "MM M", "Quarter": "QQ Q", "Year": "YYYY YY",
	} {
		upper := strings.ToUpper(unit)
		for _, spelling := range append(strings.Fields(abbreviations), upper, upper+"S") {
			units[spelling] = unit
		}
	}
	return units
}()

// getTimeUnit returns the unit that t names, or the empty string.
func (t token) getTimeUnit() string {
	if t.kind != tokenWord {
		return ""
	}
	return timeUnits[strings.ToUpper(t.text)]
}

// extractFunctions holds the functions of EXTRACT that are not named to<Unit>.
var extractFunctions = map[string]string{
	"DAY": "toDayOfMonth", "WEEK": "toISOWeek", "EPOCH": "toUnixTimestamp", "DOY": "toDayOfYear",
	"ISODOW": "toDayOfWeek", "ISOYEAR": "toISOYear",
}

func (p *parser) parseExtract(string) *Function {
	if p.token.kind != tokenWord || !p.peek().is("FROM") {
		return p.finishCall("extract", p.parseElement())
	}
	function := extractFunctions[strings.ToUpper(p.token.text)]
	if unit := p.token.getTimeUnit(); unit != "" {
		if function = extractFunctions[strings.ToUpper(unit)]; function == "" {
			function = "to" + unit
		}
	}
	if function == "" {
		p.failUnsupported("EXTRACT of this field")
	}
	p.advance()
	p.advance()
	return p.finishCall(function, p.parseElement())
}

// acceptUnitArgument consumes a first argument such as DAY, and its comma.
func (p *parser) acceptUnitArgument(allowString bool) string {
	candidate := p.token
	if allowString && candidate.kind == tokenString {
		candidate.kind = tokenWord
	}
	unit := candidate.getTimeUnit()
	if unit == "" || !p.peek().is(",") {
		return ""
	}
	p.advance()
	p.advance()
	return unit
}

func (p *parser) parseDateArithmetic(name string) *Function {
	function := "plus"
	if strings.HasSuffix(strings.ToUpper(name), "SUB") {
		function = "minus"
	}
	first := p.token
	unit := p.acceptUnitArgument(true)
	if unit == "" {
		return p.finishCall(function, p.parseElement())
	}
	length := p.parseElement()
	if p.accept(")") { // In dateAdd(d, INTERVAL 1 DAY), d is a column.
		return NewCall(function, NewIdentifier(first.text), length)
	}
	p.expect(",")
	p.addLevel()
	return p.finishCall(function, p.parseElement(), NewCall("toInterval"+unit, length))
}

func (p *parser) parseDateDiff(string) *Function {
	if unit := p.acceptUnitArgument(false); unit != "" {
		return p.finishCall("dateDiff", &Literal{Value: strings.ToLower(unit)}, p.parseElement())
	}
	return p.finishCall("dateDiff", p.parseElement())
}

// startsIntervalLength reports whether the word INTERVAL before next is the keyword and not a column.
func (p *parser) startsIntervalLength(next token) bool {
	if next.is("-") {
		return p.scanAfter(p.scanAfter(next)).getTimeUnit() != ""
	}
	if next.kind == tokenSymbol {
		return next.is("(") || next.is("{")
	}
	return next.kind != tokenEnd && !next.isIn(reservedWords) && !next.is("ASC") && !next.is("DESC")
}

func (p *parser) parseInterval() Expression {
	p.advance()
	if p.token.kind == tokenString && p.peek().getTimeUnit() == "" {
		return p.parseIntervalString()
	}
	length := p.parseExpression()
	if literal, ok := length.(*Literal); ok {
		if text, ok := literal.Value.(string); ok {
			length = p.parseIntervalLength(text)
		}
	}
	unit := p.token.getTimeUnit()
	if unit == "" {
		p.failExpected("a unit of time, such as DAY")
	}
	p.advance()
	return NewCall("toInterval"+unit, length)
}

// parseIntervalString parses the string of INTERVAL '2 day'.
func (p *parser) parseIntervalString() Expression {
	fields := strings.Fields(p.token.text)
	if len(fields) > 2 {
		p.failUnsupported("an INTERVAL with several units")
	}
	if len(fields) != 2 || timeUnits[strings.ToUpper(fields[1])] == "" {
		p.failExpected("an interval such as '2 day'")
		return &Literal{}
	}
	length := p.parseIntervalLength(fields[0])
	p.advance()
	return NewCall("toInterval"+timeUnits[strings.ToUpper(fields[1])], length)
}

func (p *parser) parseIntervalLength(text string) Expression {
	length, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		p.fail(errcode.SyntaxError, "Syntax error: the length %.40q of the interval is not an integer", text)
	}
	if length < 0 {
		return &Literal{Value: length}
	}
	return &Literal{Value: uint64(length)}
}

func (p *parser) parseCase() Expression {
	p.advance()
	call := NewCall("multiIf")
	if !p.token.is("WHEN") {
		call = NewCall("caseWithExpression", p.parseExpression())
	}
	p.expect("WHEN")
	for hasBranch := true; hasBranch; hasBranch = p.accept("WHEN") {
		condition := p.parseExpression()
		p.expect("THEN")
		call.Arguments = append(call.Arguments, condition, p.parseExpression())
	}
	var otherwise Expression = &Literal{}
	if p.accept("ELSE") {
		otherwise = p.parseExpression()
	}
	call.Arguments = append(call.Arguments, otherwise)
	p.expect("END")
	return call
}
