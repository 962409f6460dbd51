package sql

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

// FormatExpression returns SQL that parses back to e.
func FormatExpression(e Expression) string {
	var f formatter
	f.writeExpression(e, 0)
	return f.String()
}

// FormatSelect returns SQL that parses back to query.
func FormatSelect(query *Select) string {
	var f formatter
	f.writeSelect(query)
	if query.Format != "" {
		f.write(" FORMAT ", QuoteName(query.Format))
	}
	return f.String()
}

func newEscaper(quote string) *strings.Replacer {
	return strings.NewReplacer(`\`, `\\`, quote, `\`+quote, "\n", `\n`, "\t", `\t`, "\r", `\r`, "\x00", `\0`, "\b", `\b`, "\f", `\f`)
}

var stringEscaper, nameEscaper = newEscaper("'"), newEscaper("`")

// QuoteString returns value as a string literal. The literal is valid UTF-8, also if value is not.
func QuoteString(value string) string {
	if !utf8.ValidString(value) {
		return "x'" + hex.EncodeToString([]byte(value)) + "'"
	}
	return "'" + stringEscaper.Replace(value) + "'"
}

// Backquote returns name in backquotes.
func Backquote(name string) string { return "`" + nameEscaper.Replace(name) + "`" }

// operandKeywords have a meaning of their own at the start of an expression or of a clause.
var operandKeywords = newKeywordSet(`CASE CURRENT_DATE CURRENT_TIMESTAMP DISTINCT FALSE INF INTERVAL NAN NULL RECURSIVE TRUE`)

func isWord(name string) bool {
	return name != "" && !isDigit(name[0]) && skipWhile(name, 0, isWordByte) == len(name)
}

// QuoteName returns name as an identifier, in backquotes if it needs them.
func QuoteName(name string) string {
	if keyword := strings.ToUpper(name); isWord(name) && !reservedWords[keyword] && !operandKeywords[keyword] {
		return name
	}
	return Backquote(name)
}

// String returns the name as SQL.
func (n TableName) String() string {
	if n.Database == "" {
		return QuoteName(n.Name)
	}
	return QuoteName(n.Database) + "." + QuoteName(n.Name)
}

// callKeywords cannot be the unquoted name of an ordinary function.
var callKeywords = newKeywordSet(`ALL COLUMNS CUBE FROM NOT ROLLUP SELECT WITH`)

// plainSpecialForms are special forms that also accept the ordinary call syntax, given a first argument.
var plainSpecialForms = newKeywordSet(`CAST extract substring`)

func quoteFunctionName(call *Function) string {
	keyword := strings.ToUpper(call.Name)
	isOrdinary := getSpecialForm(keyword) == nil && !callKeywords[keyword] && !operandKeywords[keyword]
	if keyword == "ANY" && len(call.Arguments) > 0 {
		isOrdinary = !startsWithSubquery(call.Arguments[0])
	}
	hasPlainArguments := len(call.Arguments) > 1 && call.Parameters == nil && !call.Distinct
	if isWord(call.Name) && isOrdinary || hasPlainArguments && (plainSpecialForms[call.Name] || call.Name == "position" ||
		call.Name == "dateDiff" && isLiteral(call.Arguments[0])) {
		return call.Name
	}
	return Backquote(call.Name)
}

func isLiteral(e Expression) bool {
	_, ok := e.(*Literal)
	return ok
}

func startsWithSubquery(e Expression) bool {
	_, ok := e.(*Subquery)
	return ok
}

type formatter struct {
	strings.Builder
}

func (f *formatter) write(texts ...string) {
	for _, text := range texts {
		f.WriteString(text)
	}
}

func writeList[T any](f *formatter, items []T, separator string, writeItem func(T)) {
	for index, item := range items {
		if index > 0 {
			f.write(separator)
		}
		writeItem(item)
	}
}

func (f *formatter) writeNames(names []string, separator string) {
	writeList(f, names, separator, func(name string) { f.write(QuoteName(name)) })
}

func (f *formatter) writeElements(opening string, elements []Expression, closing string) {
	f.write(opening)
	writeList(f, elements, ", ", func(element Expression) { f.writeExpression(element, 0) })
	f.write(closing)
}

// findOperator returns the operator that spells call, or nil.
func findOperator(call *Function) *binaryOperator {
	if call.Parameters != nil || call.Distinct {
		return nil
	}
	for index := range binaryOperators {
		operator := &binaryOperators[index]
		if operator.function == call.Name && (len(call.Arguments) == 2 || len(call.Arguments) > 2 && operator.isVariadic()) {
			if operator.precedence == precedenceConcat || operator.phrase == "REGEXP" || operator.phrase == "DIV" {
				return nil // ClickHouse prints these as functions.
			}
			return operator
		}
	}
	return nil
}

func isPlainCall(call *Function, name string) bool {
	return call.Name == name && call.Parameters == nil && !call.Distinct
}

// getPrecedence returns how tightly the SQL of e binds. An alias has precedence 0.
func getPrecedence(e Expression) int {
	switch node := e.(type) {
	case *Alias:
		return 0
	case *Lambda:
		return precedenceLambda
	case *Function:
		if operator := findOperator(node); operator != nil {
			return operator.precedence
		}
		if isPlainCall(node, "not") && len(node.Arguments) == 1 {
			return precedenceNot
		}
	}
	return precedencePostfix
}

// writeExpression writes e, in parentheses if it binds less tightly than minimum.
func (f *formatter) writeExpression(e Expression, minimum int) {
	if getPrecedence(e) < minimum {
		f.write("(")
		defer f.write(")")
	}
	switch node := e.(type) {
	case *Literal:
		if node.Text != "" {
			f.write(node.Text)
		} else {
			f.write(formatValue(node.Value))
		}
	case *Identifier:
		f.writeNames(node.Parts, ".")
	case *Function:
		f.writeCall(node)
	case *WindowCall:
		f.write(quoteFunctionName(&node.Function))
		f.writeArguments(&node.Function)
		f.writeOver(node, f.getSQLSpelling())
	case *Lambda:
		f.write("(")
		f.writeNames(node.Parameters, ", ")
		f.write(") -> ")
		f.writeExpression(node.Body, precedenceLambda)
	case *Alias:
		f.writeExpression(node.Expression, precedenceLambda)
		f.write(" AS ", QuoteName(node.Name))
	case *Subquery:
		f.writeSubquery(node.Select)
	case *Parameter:
		f.write("{", QuoteName(node.Name), ":", node.Type, "}")
	case *Asterisk:
		f.writeAsterisk(node)
	}
}

func (f *formatter) writeAsterisk(asterisk *Asterisk) {
	for _, name := range asterisk.Qualifier {
		f.write(QuoteName(name), ".")
	}
	f.write("*")
	if asterisk.Except != nil {
		f.write(" EXCEPT (")
		f.writeNames(asterisk.Except, ", ")
		f.write(")")
	}
}

func (f *formatter) writeCall(call *Function) {
	if operator := findOperator(call); operator != nil {
		precedence := operator.precedence
		if operator.phrase == "<=>" { // The text has the same meaning for ParseExpression and ParseFormattedExpression.
			precedence = precedenceComparison
		}
		minimum := precedence
		if operator.isVariadic() {
			minimum++
		}
		writeList(f, call.Arguments, " "+operator.phrase+" ", func(operand Expression) {
			f.writeExpression(operand, minimum)
			minimum = precedence + 1
		})
		return
	}
	switch {
	case getPrecedence(call) == precedenceNot:
		f.write("NOT ")
		f.writeExpression(call.Arguments[0], precedenceNot)
	case isPlainCall(call, "array"):
		f.writeElements("[", call.Arguments, "]")
	case isPlainCall(call, "tuple") && len(call.Arguments) > 1:
		f.writeElements("(", call.Arguments, ")")
	default:
		f.write(quoteFunctionName(call))
		f.writeArguments(call)
	}
}

func (f *formatter) writeArguments(call *Function) {
	if call.Parameters != nil {
		f.writeElements("(", call.Parameters, ")")
	}
	if call.Distinct {
		f.writeElements("(DISTINCT ", call.Arguments, ")")
	} else {
		f.writeElements("(", call.Arguments, ")")
	}
	f.writeIf(call.RespectNulls, " RESPECT NULLS")
}

// formatValue spells the value of a literal as ClickHouse does.
func formatValue(value any) string {
	switch v := value.(type) {
	case bool:
		return strconv.FormatBool(v)
	case uint64:
		return strconv.FormatUint(v, 10)
	case int64:
		return strconv.FormatInt(v, 10)
	case float64:
		return formatFloat(v)
	case string:
		return QuoteString(v)
	}
	return "NULL"
}

func formatFloat(value float64) string {
	magnitude := math.Abs(value)
	switch {
	case math.IsNaN(value) || math.IsInf(value, 0):
		return strings.TrimPrefix(strings.ToLower(strconv.FormatFloat(value, 'f', -1, 64)), "+")
	case magnitude >= 1e21 || magnitude != 0 && magnitude < 1e-6:
		return strings.NewReplacer("e+", "e", "e-0", "e-").Replace(strconv.FormatFloat(value, 'e', -1, 64))
	case value == math.Trunc(value):
		return strconv.FormatFloat(value, 'f', -1, 64) + "."
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}
