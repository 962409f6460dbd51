package function

import (
	"bytes"
	"regexp"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
	"lodestone.example/lodestone.git/internal/sql/expr/jsontext"
)

// The simpleJSON functions do not validate. They read what directly follows the first "name": at any level.

func listSimpleJSONFunctions() []definition {
	return []definition{
		defineSimpleJSONScalar("Has", column.UInt8, func(field []byte) uint8 { return column.ToByte(field != nil) }),
		defineSimpleJSONScalar("ExtractBool", column.UInt8, func(field []byte) uint8 {
			return column.ToByte(bytes.HasPrefix(field, []byte("true")))
		}),
		defineSimpleJSONScalar("ExtractUInt", column.UInt64, func(field []byte) uint64 { return readIntegerPrefix(field, strconv.ParseUint) }),
		defineSimpleJSONScalar("ExtractInt", column.Int64, func(field []byte) int64 { return readIntegerPrefix(field, strconv.ParseInt) }),
		defineSimpleJSONScalar("ExtractFloat", column.Float64, readFloatPrefix),
		defineSimpleJSONText("ExtractRaw", jsontext.ReadRawPrefix),
		defineSimpleJSONText("ExtractString", jsontext.ReadStringPrefix),
	}
}

// defineSimpleJSON defines a function whose operation gets the document and the text that precedes the field.
func defineSimpleJSON(suffix string, t *column.Type, operation graph.Operation) definition {
	return definition{"simpleJSON" + suffix + " visitParam" + suffix, 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
		if !b.requireKinds(func(kind column.Kind) bool { return kind == column.KindString }, arguments...) {
			return b.Fail(b.err)
		}
		return b.apply(t, operation, arguments[0], b.NewLiteral(`"`+b.requireString(arguments[1], "the name of the field")+`":`))
	}}
}

func defineSimpleJSONScalar[T column.Scalar](suffix string, t *column.Type, read func(field []byte) T) definition {
	return defineSimpleJSON(suffix, t, measureStringPairs(func(document, prefix []byte) T {
		_, field, _ := bytes.Cut(document, prefix)
		return read(field)
	}))
}

func defineSimpleJSONText(suffix string, read func(field []byte) []byte) definition {
	return defineSimpleJSON(suffix, column.String, buildStrings(func(operands []column.Vector) rowAppender {
		documents, prefixes := readStrings(operands[0]), readStrings(operands[1])
		return func(buffer []byte, row int) []byte {
			_, field, _ := bytes.Cut(documents.get(row), prefixes.get(row))
			return append(buffer, read(field)...)
		}
	}))
}

// readIntegerPrefix returns the integer that starts text, after an optional quote, or 0 if parse refuses it.
func readIntegerPrefix[T int64 | uint64](text []byte, parse func(text string, base, bitSize int) (T, error)) T {
	text = bytes.TrimPrefix(bytes.TrimPrefix(text, []byte(`"`)), []byte("+"))
	rest := bytes.TrimLeft(bytes.TrimPrefix(text, []byte("-")), "0123456789")
	if value, err := parse(string(text[:len(text)-len(rest)]), 10, 64); err == nil {
		return value
	}
	return 0
}

var floatPrefixPattern = regexp.MustCompile(`^[-+]?(?:(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?|(?i:inf|nan))`)

func readFloatPrefix(text []byte) float64 {
	value, _ := strconv.ParseFloat(string(floatPrefixPattern.Find(bytes.TrimPrefix(text, []byte(`"`)))), 64) // 0 without a number.
	return value
}
