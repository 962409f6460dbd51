package format

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// MaxExpressionBytes limits a value of VALUES that is not a literal.
const MaxExpressionBytes = 1 << 20

// valuesDecoder decodes the rows of INSERT ... VALUES.
type valuesDecoder struct {
	builder      *batchBuilder
	columns      []*columnBuilder
	parsers      []textvalue.LiteralParser // For each column, created on first use.
	hasSemicolon bool
}

func newValuesReader(source io.Reader, options ReaderOptions) Reader {
	reader := newRowReader("Values", true, source, options)
	reader.decoder = &valuesDecoder{builder: &reader.builder}
	return reader
}

func (d *valuesDecoder) decodeHeader([]byte, bool) (int, error) {
	d.columns = d.builder.selectAllFields()
	d.parsers = make([]textvalue.LiteralParser, len(d.columns))
	return 0, nil
}

func (d *valuesDecoder) checkEnd() error { return nil }

// skipComments consumes white space and SQL comments. rest is empty only if text holds nothing else.
// As in ClickHouse, comments nest within a value, but not between rows.
func skipComments(text []byte, isInValue bool) (rest []byte, err error) {
	for {
		if text = textvalue.SkipSpace(text); len(text) == 0 || text[0] != '-' && text[0] != '/' {
			return text, nil
		}
		isClosed := len(text) > 1
		switch {
		case bytes.HasPrefix(text, []byte("--")):
			_, text, isClosed = bytes.Cut(text, []byte("\n"))
		case isInValue && bytes.HasPrefix(text, []byte("/*")):
			length := textvalue.MeasureBlockComment(text)
			text, isClosed = text[max(length, 0):], length >= 0
		case bytes.HasPrefix(text, []byte("/*")):
			_, text, isClosed = bytes.Cut(text[2:], []byte("*/"))
		case isClosed:
			return text, nil
		}
		if !isClosed {
			return nil, errIncomplete
		}
	}
}

// commentWithRowPattern matches a line comment that has a parenthesis, as a row does.
var commentWithRowPattern = regexp.MustCompile(`--.*\(.*\)`)

func (d *valuesDecoder) decodeRow(window []byte) (int, error) {
	text, err := skipComments(window, false)
	switch {
	case err == nil && len(text) == 0 && d.builder.hasNoLineEnd && commentWithRowPattern.Match(window):
		return 0, errors.New("the last comment can hold rows, so the input can have lost its line ends; " + lineEndAdvice)
	case err != nil || len(text) < len(window):
		return len(window) - len(text), err
	case text[0] == ';' || text[0] == ',':
		d.hasSemicolon = d.hasSemicolon || text[0] == ';'
		return 1, nil
	case d.hasSemicolon:
		return 0, fmt.Errorf("expected the end of the input after the semicolon, found %s", quoteLine(text))
	case text[0] != '(':
		return 0, fmt.Errorf("expected '(' at the start of a row, found %s", quoteLine(text))
	}
	for index, c := range d.columns {
		if text[0] == ')' {
			return 0, c.describeError(fmt.Errorf("the row has %d values, expected %d", index, len(d.columns)))
		}
		if text, err = d.decodeValue(index, textvalue.SkipSpace(text[1:])); err != nil {
			return 0, c.describeError(err)
		}
	}
	if text[0] == ',' {
		if text = textvalue.SkipSpace(text[1:]); len(text) == 0 {
			return 0, errIncomplete
		} else if text[0] != ')' {
			return 0, fmt.Errorf("the row has more than %d values", len(d.columns))
		}
	}
	d.builder.rowCount++
	return len(window) - len(text) + 1, nil
}

func startsWithValueEnd(text []byte) bool { return len(text) > 0 && (text[0] == ',' || text[0] == ')') }

// decodeValue sets one value. rest starts with the comma or the parenthesis after it.
func (d *valuesDecoder) decodeValue(index int, text []byte) (rest []byte, err error) {
	if len(text) == 0 {
		return nil, errIncomplete
	}
	var length int
	c := d.columns[index]
	switch {
	case text[0] != '\'':
		length = c.scanNumber(text, d.builder.rowCount)
	case c.scanKind == scanString:
		c.strings.Data, length = appendUntil(c.strings.Data, text[1:], '\'', '\\', '\\')
		c.strings.FinishValue()
		if length += 2; length > len(text) || text[length-1] != '\'' {
			length = 0
		}
	default:
		length = c.scanQuotedText(text, d.builder.rowCount)
	}
	if length > 0 && startsWithValueEnd(text[length:]) {
		return text[length:], nil
	}
	if text, err = skipComments(text, true); err != nil {
		return nil, err
	}
	expression, rest, err := cutExpression(text)
	if err != nil {
		return nil, err
	}
	return rest, d.decodeExpression(index, expression)
}

func (d *valuesDecoder) decodeExpression(index int, expression []byte) error {
	c := d.columns[index]
	switch {
	case len(expression) == 0:
		return errors.New("expected a value")
	case bytes.EqualFold(expression, []byte("NULL")):
		return c.setNull()
	case bytes.EqualFold(expression, []byte("DEFAULT")):
		c.setMissing()
		return nil
	}
	if d.parsers[index] == nil {
		d.parsers[index] = textvalue.NewLiteralParser(c.baseType, c.getTextOptions())
	}
	rest, err := d.parsers[index](c.beginValue(), expression)
	if err == nil && len(rest) == 0 {
		c.commitValue()
		return nil
	}
	if expression[0] == '\'' {
		if value, length, _ := textvalue.ScanQuoted(expression); length == len(expression) {
			return c.parseText(value)
		}
	}
	evaluate := d.builder.options.EvaluateExpression
	switch {
	case errors.Is(err, textvalue.ErrOutOfRange), errors.Is(err, textvalue.ErrAmbiguousTime) && isNumberLiteral(expression), err != nil && evaluate == nil:
		return err
	case evaluate == nil:
		return fmt.Errorf("expected a literal, found %s", quoteLine(expression))
	case c.baseType.Kind.IsString() && isOversizedInteger(string(expression)):
		return fmt.Errorf("the integer %s has more than 64 bits, so SQL would round it; quote it", quoteLine(expression))
	case len(expression) > MaxExpressionBytes:
		return errors.Join(fmt.Errorf("the expression exceeds the limit of %d bytes", MaxExpressionBytes), err)
	}
	vector, err := evaluate(string(expression), c.field.Type)
	if err == nil {
		err = d.builder.reserveBytes(column.MeasureExpanded(vector))
	}
	if err == nil {
		_, err = ValidateVector(vector, c.field.Type)
	}
	if err != nil {
		return err
	}
	if nullable, ok := vector.(*column.Nullable); ok {
		if nullable.Nulls[0] != 0 {
			return c.setNull()
		}
		vector = nullable.Values
	}
	c.beginValue().AppendRange(vector, 0, 1)
	c.commitValue()
	return nil
}

func isNumberLiteral(expression []byte) bool {
	_, err := strconv.ParseFloat(string(expression), 64)
	return err == nil
}

func isOversizedInteger(text string) bool {
	_, signedErr := strconv.ParseInt(text, 10, 64)
	_, unsignedErr := strconv.ParseUint(text, 10, 64)
	return errors.Is(signedErr, strconv.ErrRange) && unsignedErr != nil
}

// cutExpression consumes text up to a comma or a parenthesis outside brackets, quotes and comments.
// The expression has no trailing white space or comment.
func cutExpression(text []byte) (expression, rest []byte, err error) {
	depth, length := 0, 0
	for rest = text; ; length = len(text) - len(rest) {
		if rest, err = skipComments(rest, true); err != nil || len(rest) == 0 {
			return nil, nil, errIncomplete
		}
		tokenLength := 1
		switch character := rest[0]; {
		case depth == 0 && startsWithValueEnd(rest):
			return text[:length], rest, nil
		case character == '(' || character == '[' || character == '{':
			if depth++; depth > MaxNestingDepth {
				return nil, nil, errTooDeep
			}
		case character == ')' || character == ']' || character == '}':
			if depth--; depth < 0 {
				return nil, nil, fmt.Errorf("unbalanced %q", character)
			}
		case character == '\'' || character == '"' || character == '`':
			if _, tokenLength, err = textvalue.ScanQuoted(rest); err != nil {
				return nil, nil, fmt.Errorf("%w: %w", errIncomplete, err)
			}
		}
		rest = rest[tokenLength:]
	}
}
