package format

import (
	"bytes"
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// jsonParser appends the value that starts text, which is not empty. After an error, destination can hold
// part of a value. It is not safe for concurrent use.
type jsonParser func(destination column.Vector, text []byte) (rest []byte, err error)

// jsonParserFactory creates the parsers of one reader, which share its scratch buffer.
type jsonParserFactory struct {
	jsonSkipper
	builder *batchBuilder
	// textOptions are those of the column whose parser is being created.
	textOptions textvalue.Options
	// hasUnnamedSkip says that the current row has a skipped value that its key does not locate. The whole row is then recorded.
	hasUnnamedSkip bool
}

func isJSONNull(text []byte) bool { return bytes.HasPrefix(text, []byte("null")) }

// newElementParser also accepts null, as NULL or as the default.
func (f *jsonParserFactory) newElementParser(t *column.Type) jsonParser {
	parse := f.newParser(t.Base())
	return func(destination column.Vector, text []byte) ([]byte, error) {
		if isJSONNull(text) {
			if !t.Nullable && f.builder.options.RejectNulls {
				return nil, fmt.Errorf("the value is null, and %s is not nullable", t)
			}
			return text[len("null"):], f.builder.getTextOptions().AppendDefault(destination, t)
		}
		if nullable, ok := destination.(*column.Nullable); ok {
			nullable.Nulls, destination = append(nullable.Nulls, 0), nullable.Values
		}
		return parse(destination, text)
	}
}

// newParser returns a parser for t, which is not nullable. Every type accepts its text in a JSON string.
func (f *jsonParserFactory) newParser(t *column.Type) jsonParser {
	parseString := textvalue.NewParser(t, f.textOptions)
	readsEmptyAsZero := t.Kind.IsInteger() && t.Kind != column.KindBool || t.Kind == column.KindDecimal // As in ClickHouse.
	var parseOther jsonParser
	switch t.Kind {
	case column.KindArray:
		parseOther = f.newArrayParser(t)
	case column.KindMap:
		parseOther = f.newMapParser(t)
	case column.KindTuple:
		parseOther = f.newTupleParser(t)
	default:
		parseOther = f.newUnquotedParser(t)
	}
	return func(destination column.Vector, text []byte) (rest []byte, err error) {
		if text[0] != '"' {
			return parseOther(destination, text)
		}
		if f.scratch, rest, err = appendJSONString(f.scratch[:0], text); err != nil {
			return nil, err
		}
		if len(f.scratch) == 0 && readsEmptyAsZero {
			f.scratch = append(f.scratch, '0')
		}
		return rest, parseString(destination, f.scratch)
	}
}

// newUnquotedParser parses numbers and booleans. A string column takes the text of any JSON value.
func (f *jsonParserFactory) newUnquotedParser(t *column.Type) jsonParser {
	options := f.textOptions
	options.NumberLiteral = true
	parse := textvalue.NewParser(t, options)
	return func(destination column.Vector, text []byte) ([]byte, error) {
		rest, err := f.skipValue(text, 0)
		if err != nil {
			return nil, err
		}
		return rest, parse(destination, text[:len(text)-len(rest)])
	}
}

func (f *jsonParserFactory) newReservingParser(t *column.Type) textvalue.LiteralParser {
	return f.builder.getTextOptions().WrapElementParser(textvalue.LiteralParser(f.newElementParser(t)))
}

func (f *jsonParserFactory) newArrayParser(t *column.Type) jsonParser {
	parseElement := f.newReservingParser(t.Elements[0])
	return func(destination column.Vector, text []byte) ([]byte, error) {
		array := destination.(*column.Array)
		defer array.FinishValue()
		return visitJSONList(text, '[', func(text []byte) ([]byte, error) { return parseElement(array.Elements, text) })
	}
}

func (f *jsonParserFactory) newMapParser(t *column.Type) jsonParser {
	parseKey, parseValue := textvalue.NewParser(t.Elements[0], f.textOptions), f.newReservingParser(t.Elements[1])
	return func(destination column.Vector, text []byte) ([]byte, error) {
		array := destination.(*column.Array)
		defer array.FinishValue()
		entries := array.Elements.(*column.Tuple)
		return visitJSONList(text, '{', func(text []byte) (rest []byte, err error) {
			if f.scratch, text, err = cutJSONKey(f.scratch[:0], text); err != nil {
				return nil, err
			}
			if err := parseKey(entries.Fields[0], f.scratch); err != nil {
				return nil, err
			}
			return parseValue(entries.Fields[1], text)
		})
	}
}

// newTupleParser accepts an array of all the fields, or an object in which absent fields take defaults.
func (f *jsonParserFactory) newTupleParser(t *column.Type) jsonParser {
	parsers := column.MapSlice(t.Elements, f.newElementParser)
	names := fieldIndex{fields: listTupleFields("", t)}
	innerNames := fieldIndex{fields: appendTupleFields(nil, names.fields)}
	// inexactValues holds the value of a key that only resembles the name of a field. An exact name takes precedence.
	inexactValues := make([][]byte, len(parsers))
	return func(destination column.Vector, text []byte) (rest []byte, err error) {
		fields, row, count := destination.(*column.Tuple).Fields, destination.Len(), 0
		if text[0] != '{' {
			rest, err = visitJSONList(text, '[', func(text []byte) ([]byte, error) {
				if count++; count > len(fields) {
					return f.skipValue(text, 0)
				}
				return parsers[count-1](fields[count-1], text)
			})
			if err == nil && count != len(fields) {
				err = fmt.Errorf("the tuple has %d fields, expected %d", count, len(fields))
			}
			return rest, err
		}
		clear(inexactValues)
		rest, err = visitJSONList(text, '{', func(text []byte) (rest []byte, err error) {
			if f.scratch, text, err = cutJSONKey(f.scratch[:0], text); err != nil {
				return nil, err
			}
			index, isExact := names.find(f.scratch, count)
			switch count++; {
			case index == unknownField && f.builder.options.SkipUnknownFields && t.FieldNames != nil:
				if err := innerNames.checkSkippedName(f.scratch); err != nil {
					return nil, err
				}
				f.hasUnnamedSkip = true
				return f.skipValue(text, 0)
			case index == unknownField:
				return nil, fmt.Errorf("unknown tuple field %s", textvalue.QuoteExcerpt(f.scratch))
			case isExact && fields[index].Len() > row, !isExact && inexactValues[index] != nil:
				return nil, errDuplicateKey
			case !isExact:
				inexactValues[index] = text
				return f.skipValue(text, 0)
			}
			return parsers[index](fields[index], text)
		})
		for index := 0; index < len(fields) && err == nil; index++ {
			switch isSet := fields[index].Len() > row; {
			case !isSet && inexactValues[index] != nil:
				_, err = parsers[index](fields[index], inexactValues[index])
			case !isSet:
				err = f.builder.getTextOptions().AppendDefault(fields[index], t.Elements[index])
			case inexactValues[index] != nil && !f.builder.options.SkipUnknownFields:
				err = errDuplicateKey
			case inexactValues[index] != nil:
				f.hasUnnamedSkip = true
			}
		}
		return rest, err
	}
}

var errDuplicateKey = errors.New("the object has the key twice")
