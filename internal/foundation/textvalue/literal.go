package textvalue

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// LiteralParser appends the literal at the start of text to destination, and returns the rest of text.
// After an error, destination can hold part of a value, which Truncate removes.
type LiteralParser func(destination column.Vector, text []byte) (rest []byte, err error)

// NewLiteralParser returns a parser for the literal spelling of t. It skips leading white space.
func NewLiteralParser(t *column.Type, options Options) LiteralParser {
	return newLiteralParser(t, options, false)
}

// newLiteralParser also accepts the strings and arrays of JSON if acceptsJSON is set. SQL cannot: there, a
// double quote starts an identifier.
func newLiteralParser(t *column.Type, options Options, acceptsJSON bool) LiteralParser {
	switch {
	case t.Nullable:
		parseValue := newLiteralParser(t.Base(), options, acceptsJSON)
		return func(destination column.Vector, text []byte) ([]byte, error) {
			if rest, ok := CutKeyword(text, "null"); ok {
				return rest, options.AppendDefault(destination, t)
			}
			nullable := destination.(*column.Nullable)
			nullable.Nulls = append(nullable.Nulls, 0)
			return parseValue(nullable.Values, text)
		}
	case t.Kind == column.KindArray:
		return newListParser('[', ']', options.WrapElementParser(newLiteralParser(t.Elements[0], options, acceptsJSON)))
	case t.Kind == column.KindMap:
		return newListParser('{', '}', options.WrapElementParser(newFieldsParser(t, ':', options, acceptsJSON)))
	case t.Kind == column.KindTuple:
		parseFields := newFieldsParser(t, ',', options, acceptsJSON)
		return func(destination column.Vector, text []byte) (rest []byte, err error) {
			if text, err = expectByte(text, '('); err != nil {
				return nil, err
			}
			if text, err = parseFields(destination, text); err != nil {
				return nil, err
			}
			return expectByte(text, ')')
		}
	}
	return newScalarLiteralParser(t, options, acceptsJSON)
}

// newContainerParser returns the parser of the plain spelling of an array, a map or a tuple.
func newContainerParser(t *column.Type, options Options) Parser {
	parse := newLiteralParser(t, options, options.Lenient)
	return func(destination column.Vector, text []byte) error {
		rowCount := destination.Len()
		rest, err := parse(destination, text)
		if err == nil && len(SkipSpace(rest)) > 0 {
			err = fmt.Errorf("unexpected %s after the value", QuoteExcerpt(rest))
		}
		if err != nil {
			destination.Truncate(rowCount)
		}
		return err
	}
}

const elementsPerReservation = 4096

// WrapElementParser adds the calls of ReserveElements to parseElement.
func (o Options) WrapElementParser(parseElement LiteralParser) LiteralParser {
	if o.ReserveElements == nil {
		return parseElement
	}
	elementCount := 0
	return func(destination column.Vector, text []byte) ([]byte, error) {
		rest, err := parseElement(destination, text)
		if elementCount++; err == nil && elementCount%elementsPerReservation == 0 {
			err = o.ReserveElements()
		}
		return rest, err
	}
}

func newListParser(opening, closing byte, parseElement LiteralParser) LiteralParser {
	return func(destination column.Vector, text []byte) (rest []byte, err error) {
		array := destination.(*column.Array)
		if text, err = expectByte(text, opening); err != nil {
			return nil, err
		}
		for {
			if text = SkipSpace(text); len(text) > 0 && text[0] == closing {
				break
			}
			if text, err = parseElement(array.Elements, text); err != nil {
				return nil, err
			}
			if text = SkipSpace(text); len(text) == 0 || text[0] != ',' {
				break
			}
			text = text[1:]
		}
		array.FinishValue()
		return expectByte(text, closing)
	}
}

// newFieldsParser parses one value of each of t.Elements into a *column.Tuple.
func newFieldsParser(t *column.Type, separator byte, options Options, acceptsJSON bool) LiteralParser {
	parsers := make([]LiteralParser, len(t.Elements))
	for index, element := range t.Elements {
		parsers[index] = newLiteralParser(element, options, acceptsJSON)
	}
	return func(destination column.Vector, text []byte) (rest []byte, err error) {
		for index, field := range destination.(*column.Tuple).Fields {
			if index > 0 {
				if text, err = expectByte(text, separator); err != nil {
					return nil, err
				}
			}
			if text, err = parsers[index](field, text); err != nil {
				return nil, err
			}
		}
		return text, nil
	}
}

func newScalarLiteralParser(t *column.Type, options Options, acceptsJSON bool) LiteralParser {
	options.NumberLiteral = false
	parseQuoted := NewParser(t, options)
	options.NumberLiteral = true
	parseUnquoted := NewParser(t, options)
	return func(destination column.Vector, text []byte) ([]byte, error) {
		text = SkipSpace(text)
		if len(text) > 0 && (text[0] == '\'' || acceptsJSON && text[0] == '"') {
			value, length, err := ScanQuoted(text)
			if err != nil {
				return nil, err
			}
			if text[0] == '"' && bytes.IndexByte(text[:length], '\\') >= 0 {
				var decoded string
				if err := json.Unmarshal(text[:length], &decoded); err != nil {
					return nil, fmt.Errorf("invalid JSON string: %w", err)
				}
				value = []byte(decoded)
			}
			return text[length:], parseQuoted(destination, value)
		}
		token := text[:getTokenLength(text)]
		if !isNumeric(t) && (!t.Kind.IsTemporal() && !t.Kind.IsEnum() || !isNumber(token)) {
			return nil, fmt.Errorf("expected a quoted %s at %s", t.Base(), QuoteExcerpt(text))
		}
		return text[len(token):], parseUnquoted(destination, token)
	}
}

// getTokenLength returns the length of the number or word that starts text.
func getTokenLength(text []byte) int {
	for index, character := range text {
		if !isDigit(character) && (character|0x20)-'a' >= 26 && strings.IndexByte(".-+_", character) < 0 {
			return index
		}
	}
	return len(text)
}

// CutKeyword removes white space and keyword, in any letter case, from the start of text.
func CutKeyword(text []byte, keyword string) (rest []byte, ok bool) {
	text = SkipSpace(text)
	if len(text) < len(keyword) || !equalFold(text[:len(keyword)], keyword) || getTokenLength(text) != len(keyword) {
		return nil, false
	}
	return text[len(keyword):], true
}

// SkipSpace returns text without its leading ASCII white space.
func SkipSpace(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0]-'\t' <= '\r'-'\t') {
		text = text[1:]
	}
	return text
}

func expectByte(text []byte, expected byte) ([]byte, error) {
	if text = SkipSpace(text); len(text) == 0 || text[0] != expected {
		return nil, fmt.Errorf("expected %q at %s", expected, QuoteExcerpt(text))
	}
	return text[1:], nil
}

// MeasureBlockComment returns the length of the comment at the start of text, or -1. Comments nest.
func MeasureBlockComment[T string | []byte](text T) int {
	depth := 0
	for offset := 0; offset+1 < len(text); offset++ {
		switch string(text[offset : offset+2]) {
		case "/*":
			depth++
			offset++
		case "*/":
			depth--
			offset++
			if depth == 0 {
				return offset + 1
			}
		}
	}
	return -1
}
