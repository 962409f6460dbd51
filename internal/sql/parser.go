package sql

import (
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// Limits on a statement.
const (
	// MaximumLength is the length in bytes, without the data of an INSERT.
	MaximumLength = 1 << 20
	// MaximumDepth is the nesting of expressions and subqueries.
	MaximumDepth = 1000
	// maximumWeight is the token count after the expansion of BETWEEN, which repeats its left operand.
	maximumWeight = 2 * MaximumLength
)

// Parse parses one statement. It stops at the data of an INSERT, so text can be a prefix of a request body.
func Parse(text string) (Statement, error) { return ParseWithParameters(text, nil) }

// ParseWithParameters is Parse with the values of {name:Identifier}. Other parameters stay in the tree.
func ParseWithParameters(text string, parameters map[string]string) (Statement, error) {
	p := newParser(text, parameters)
	statement := p.parseStatement()
	if insert, ok := statement.(*Insert); !ok || insert.Select != nil {
		for p.accept(";") {
			if p.token.kind != tokenEnd && !p.token.is(";") {
				p.fail(errcode.SyntaxError, "a request can hold only one statement")
			}
		}
		p.expectEnd()
	}
	if p.err != nil {
		return nil, p.err
	}
	return statement, nil
}

// ParseExpression parses text as one expression.
func ParseExpression(text string) (Expression, error) {
	return newParser(text, nil).parseWholeExpression()
}

// ParseFormattedExpression is ParseExpression for the result of FormatExpression, which can exceed MaximumLength.
// In the expressions that formats 1 and 2 stored, a <=> b = c means a <=> (b = c). Later ones have parentheses.
func ParseFormattedExpression(text string) (Expression, error) {
	p := &parser{text: text, maximumLength: len(text), isFormatted: true}
	p.advance()
	return p.parseWholeExpression()
}

func (p *parser) parseWholeExpression() (Expression, error) {
	expression := p.parseAliased(false)
	if p.expectEnd(); p.err != nil {
		return nil, p.err
	}
	return expression, nil
}

// parser records its first error and then behaves as if the text had ended, so its methods return no errors.
// It never backtracks, which keeps its time linear.
type parser struct {
	text          string
	maximumLength int
	isFormatted   bool // See ParseFormattedExpression.
	parameters    map[string]string
	token         token // The next token to consume.
	err           error
	cluster       string // The name after ON CLUSTER.
	weight        int    // Bounded by maximumWeight.
	castOffset    int    // Of the latest :: after a closing bracket.
	depth         int    // The nesting of the node being parsed.
	deepest       int    // The greatest depth of any node in the innermost expression being parsed.
}

func newParser(text string, parameters map[string]string) *parser {
	p := &parser{text: text, maximumLength: MaximumLength, parameters: parameters}
	p.advance()
	return p
}

// scanAfter returns the token after previous. It reads at most one byte past maximumLength.
func (p *parser) scanAfter(previous token) token {
	if p.err != nil {
		return p.token
	}
	next := scanToken(p.text[:min(len(p.text), p.maximumLength+1)], previous)
	if next.end > p.maximumLength {
		next.kind, next.text = tokenInvalid, fmt.Sprintf("the statement exceeds the limit of %d bytes", p.maximumLength)
	}
	return next
}

// advance consumes the current token and returns it.
func (p *parser) advance() token {
	consumed := p.token
	if consumed.kind == tokenInvalid {
		p.failExpected("a token")
	}
	p.token = p.scanAfter(consumed)
	p.weight++
	return consumed
}

func (p *parser) peek() token { return p.scanAfter(p.token) }

// isAt reports whether the next tokens are the space-separated keywords or symbols of phrase.
func (p *parser) isAt(phrase string) bool {
	const caseBit = 'a' - 'A'
	if p.token.text == "" || p.token.text[0]|caseBit != phrase[0]|caseBit { // Most calls end here.
		return false
	}
	for current := p.token; ; current = p.scanAfter(current) {
		word, rest, hasMore := strings.Cut(phrase, " ")
		if !current.is(word) {
			return false
		}
		if !hasMore {
			return true
		}
		phrase = rest
	}
}

// accept consumes phrase if it is next.
func (p *parser) accept(phrase string) bool {
	if !p.isAt(phrase) {
		return false
	}
	for range strings.Count(phrase, " ") + 1 {
		p.advance()
	}
	return true
}

// acceptAny consumes and returns the first of phrases that is next, or returns the empty string.
func acceptAny[T ~string](p *parser, phrases ...T) T {
	for _, phrase := range phrases {
		if p.accept(string(phrase)) {
			return phrase
		}
	}
	return ""
}

func (p *parser) expect(phrase string) {
	if !p.accept(phrase) {
		p.failExpected("'" + phrase + "'")
	}
}

func (p *parser) expectEnd() {
	if p.token.kind != tokenEnd {
		p.failExpected("the end of the statement")
	}
}

// fail records an error at the current token.
func (p *parser) fail(code errcode.Code, format string, arguments ...any) {
	p.failAt(p.token.start, code, format, arguments...)
}

func (p *parser) failAt(offset int, code errcode.Code, format string, arguments ...any) {
	if p.err != nil {
		return
	}
	const excerptBytes = 40
	location := "at the end of the statement"
	if offset < len(p.text) {
		end := min(offset+excerptBytes, len(p.text))
		if location = fmt.Sprintf("near %q", p.text[offset:end]); secretPattern.MatchString(p.text[:end]) {
			location = "near or after a secret"
		}
	}
	before := p.text[:offset]
	p.err = errcode.New(code, "%s: position %d (line %d, column %d), %s", fmt.Sprintf(format, arguments...),
		offset+1, strings.Count(before, "\n")+1, offset-strings.LastIndexByte(before, '\n'), location)
	p.token = token{kind: tokenEnd, start: len(p.text), end: len(p.text)}
}

func (p *parser) failExpected(expected string) {
	if p.token.kind == tokenInvalid {
		p.fail(errcode.SyntaxError, "Syntax error: %s", p.token.text)
	}
	p.fail(errcode.SyntaxError, "Syntax error: expected %s", expected)
}

func (p *parser) failUnsupported(construct string) {
	p.fail(errcode.NotImplemented, "%s is not supported", construct)
}

// refuse fails if one of phrases is next. The error names the phrase after prefix.
func (p *parser) refuse(prefix string, phrases ...string) {
	for _, phrase := range phrases {
		if p.isAt(phrase) {
			p.failUnsupported(prefix + phrase)
		}
	}
}

// refuseKeywords fails and names the next one or two words after prefix as an unsupported construct.
func (p *parser) refuseKeywords(prefix string) {
	if p.token.kind != tokenWord {
		p.failExpected("a keyword")
	}
	construct := prefix + strings.ToUpper(p.token.text)
	if next := p.peek(); next.kind == tokenWord && next.text == strings.ToUpper(next.text) {
		construct += " " + next.text
	}
	p.failUnsupported(construct[:min(len(construct), 100)])
}

// enter starts a nested node. The caller passes the result to leave.
func (p *parser) enter() (outerDeepest int) {
	outerDeepest = p.deepest
	p.deepest = p.depth
	p.depth++
	p.addLevel()
	return outerDeepest
}

func (p *parser) leave(outerDeepest int) {
	p.depth--
	p.deepest = max(p.deepest, outerDeepest)
}

// addLevel records that the expression being parsed became the child of a new node.
func (p *parser) addLevel() {
	if p.deepest++; p.deepest > MaximumDepth {
		p.fail(errcode.TooDeepAST, "nesting exceeds the limit of %d levels", MaximumDepth)
	}
}

// parseList parses one or more comma-separated items.
func parseList[T any](p *parser, parseItem func() T) []T {
	items := []T{parseItem()}
	for p.accept(",") {
		items = append(items, parseItem())
	}
	return items
}

// parseName parses an identifier or {name:Identifier}.
func (p *parser) parseName(expected string) string {
	if p.token.is("{") {
		start := p.token.start
		identifier, ok := p.parseParameter().(*Identifier)
		if !ok {
			p.failAt(start, errcode.SyntaxError, "Syntax error: expected %s or a parameter of type Identifier", expected)
			return ""
		}
		return identifier.Parts[0]
	}
	if !p.token.isName() {
		p.failExpected(expected)
	}
	return p.advance().text
}

// parseColumnName also takes the name of a field of a Nested column without quotes.
func (p *parser) parseColumnName() string {
	parts := []string{p.parseName("a column name")}
	for p.accept(".") {
		parts = append(parts, p.parseName("a field name"))
	}
	return strings.Join(parts, ".")
}

func (p *parser) parseDatabaseName() string { return p.parseName("a database name") }

func (p *parser) parseTableName() TableName {
	name := p.parseName("a table name")
	if p.accept(".") {
		return TableName{Database: name, Name: p.parseName("a table name")}
	}
	return TableName{Name: name}
}

func (p *parser) parseString() string {
	if p.token.kind != tokenString {
		p.failExpected("a string")
	}
	return p.advance().text
}

// parseParameter parses {name:Type}. It returns an *Identifier for the type Identifier.
func (p *parser) parseParameter() Expression {
	start := p.advance().start
	if !p.token.isName() {
		p.failExpected("a parameter name")
	}
	name := p.advance().text
	p.expect(":")
	typeName := p.parseTypeName()
	p.expect("}")
	if typeName != "Identifier" {
		return &Parameter{Name: name, Type: typeName}
	}
	value, ok := p.parameters[name]
	if !ok {
		p.failAt(start, errcode.UnknownQueryParameter, "the query parameter %.100q is not set", name)
	} else if value == "" {
		p.failAt(start, errcode.BadQueryParameter, "the Identifier parameter %.100q is empty", name)
	}
	p.addWeight(len(value))
	return NewIdentifier(value)
}

func (p *parser) addWeight(weight int) {
	if p.weight += weight; p.weight > maximumWeight {
		p.fail(errcode.TooDeepAST, "the statement expands to more than %d elements", maximumWeight)
	}
}

// typeSynonyms maps the type names of several words.
var typeSynonyms = [][2]string{
	{"DOUBLE PRECISION", "Float64"}, {"TINYINT UNSIGNED", "UInt8"}, {"SMALLINT UNSIGNED", "UInt16"},
	{"INT UNSIGNED", "UInt32"}, {"INTEGER UNSIGNED", "UInt32"}, {"BIGINT UNSIGNED", "UInt64"},
}

// parseTypeName returns a type as text, for column.ParseType.
func (p *parser) parseTypeName() string {
	for _, synonym := range typeSynonyms {
		if p.accept(synonym[0]) {
			return synonym[1]
		}
	}
	if !p.token.isName() {
		p.failExpected("a type")
	}
	name := p.advance().text
	if p.token.is("(") {
		name += "(" + p.parseParenthesizedText() + ")"
	}
	return name
}

// parseParenthesizedText returns the tokens between balanced parentheses, with normalized spacing.
func (p *parser) parseParenthesizedText() string {
	p.expect("(")
	var text strings.Builder
	var previous token
	for depth := 1; p.token.kind != tokenEnd && (depth > 1 || !p.token.is(")")); previous = p.advance() {
		if previous.is(",") || previous.is("=") || p.token.is("=") || previous.isName() && p.token.kind != tokenSymbol {
			text.WriteByte(' ')
		}
		switch {
		case p.token.kind == tokenString:
			text.WriteString(QuoteString(p.token.text))
			continue
		case p.token.kind == tokenQuotedName:
			text.WriteString(QuoteName(p.token.text))
			continue
		case p.token.is("("):
			depth++
		case p.token.is(")"):
			depth--
		}
		text.WriteString(p.token.text)
	}
	p.expect(")")
	return text.String()
}

// parseSettings parses name = value, ....
func (p *parser) parseSettings() []Setting { return parseList(p, p.parseSetting) }

func (p *parser) parseSetting() Setting {
	name := p.parseName("a setting name")
	p.expect("=")
	return Setting{Name: name, Value: p.parseSettingValue(name)}
}

func (p *parser) parseSettingValue(name string) string {
	start := p.token.start
	switch {
	case p.token.is("{"):
		return FormatSettingMap(p.parseSettingMap())
	case p.accept("DEFAULT"):
		if value, isKnown := settings.GetDefaultValue(name); isKnown {
			return value
		}
	case p.token.is("NULL"):
	case p.accept("-"):
		if p.token.kind == tokenNumber {
			return "-" + p.advance().text
		}
	case p.token.kind == tokenNumber || p.token.kind == tokenString || p.token.isName():
		return p.advance().text
	}
	p.failAt(start, errcode.SyntaxError, "Syntax error: expected the value of a setting")
	return ""
}

// parseOptions parses the SETTINGS and FORMAT clauses that end a statement, in either order.
func (p *parser) parseOptions(options *Options) {
	for {
		p.refuse("", "INTO OUTFILE")
		switch {
		case p.accept("SETTINGS"):
			options.Settings = append(options.Settings, p.parseSettings()...)
		case options.Format == "" && p.accept("FORMAT"):
			options.Format = p.parseName("a format name")
		default:
			return
		}
	}
}
