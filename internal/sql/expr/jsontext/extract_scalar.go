package jsontext

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// getNumberText returns the text that a conversion of v to a number reads.
func (v Value) getNumberText() []byte {
	switch {
	case v[0] == '"':
		return v.Unquote()
	case v[0] == 't':
		return []byte("1")
	case v[0] == 'f' || string(v) == "-0":
		return []byte("0")
	}
	return v
}

func parseFloat(text []byte) (float64, bool) {
	number, err := strconv.ParseFloat(string(text), 64)
	return number, !errors.Is(err, strconv.ErrSyntax) && !bytes.ContainsAny(text, "xX_")
}

func appendFloat[T float32 | float64](destination column.Vector, value Value) bool {
	number, ok := parseFloat(value.getNumberText())
	if floats := destination.(*column.Fixed[T]); ok {
		floats.Values = append(floats.Values, T(number))
	}
	return ok
}

// parseInteger reads an integer within limits. It truncates a fraction.
func parseInteger(text []byte, limits *cast.Limits) (column.Int128, bool) {
	var integer column.Int128
	if signed, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		integer = column.NewInt128(signed)
	} else if unsigned, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		integer.Low = unsigned
	} else {
		number, ok := parseFloat(text)
		if !ok || math.IsNaN(number) || number < limits.Minimum.Float64() || number > limits.Maximum.Float64() || number >= 1<<64 {
			return integer, false
		}
		integer.Low = uint64(math.Abs(number))
		if number < 0 {
			integer = integer.Negate()
		}
	}
	return integer, limits.Contains(integer)
}

func newIntegerAppender(t *column.Type) appender {
	limits, _ := cast.GetLimits(cast.GetStorageType(t))
	return func(destination column.Vector, value Value) bool {
		integer, ok := parseInteger(value.getNumberText(), limits)
		if t.Kind == column.KindBool {
			integer.Low = min(integer.Low, 1)
		}
		if ok {
			copy(destination.(column.FixedWidth).Extend(1), binary.LittleEndian.AppendUint64(make([]byte, 0, 8), integer.Low))
		}
		return ok
	}
}

// newDecimalAppender reads a string exactly. As in ClickHouse, a number with a fraction has the shortest digits of its Float64.
func (e *Extractor) newDecimalAppender(t *column.Type) appender {
	parse := textvalue.NewParser(t, textvalue.Options{})
	return func(destination column.Vector, value Value) bool {
		kind := value.GetKind()
		if kind != Double && kind != Int64 && kind != UInt64 {
			return kind == String && parse(destination, value.Unquote()) == nil
		}
		if parse(destination, value.AppendNormalized(nil)) != nil {
			e.Err = errcode.New(errcode.DecimalOverflow, "the JSON number %.100s is outside the range of %s", []byte(value), t)
			return false
		}
		return true
	}
}

func newStringAppender(t *column.Type) appender {
	return func(destination column.Vector, value Value) bool {
		texts := destination.(*column.Strings)
		start := len(texts.Data)
		if value.GetKind() == String {
			texts.Data = append(texts.Data, value.Unquote()...)
		} else {
			texts.Data = value.AppendNormalized(texts.Data)
		}
		if t.Kind == column.KindFixedString {
			paddingBytes := t.Length - (len(texts.Data) - start)
			if paddingBytes < 0 {
				texts.Data = texts.Data[:start]
				return false
			}
			texts.Data = append(texts.Data, make([]byte, paddingBytes)...)
		}
		texts.FinishValue()
		return true
	}
}

// newParsingAppender returns the appender for a date, a time, an enum, a UUID or an address.
func (e *Extractor) newParsingAppender(t *column.Type) appender {
	parseText := textvalue.NewParser(t, textvalue.Options{TimeSyntax: cast.Mode(0).GetTimeSyntax(t)})
	parseNumber, appendTicks := textvalue.NewParser(t, textvalue.Options{NumberLiteral: true}), newIntegerAppender(column.Int64)
	return func(destination column.Vector, value Value) bool {
		switch kind := value.GetKind(); {
		case kind == String && t.Kind.IsEnum(): // The parser would also accept the number of a member.
			name := value.Unquote()
			isMember := slices.ContainsFunc(t.EnumValues, func(member column.EnumValue) bool { return member.Name == string(name) })
			return isMember && parseText(destination, name) == nil
		case kind == String:
			text := value.Unquote()
			return (!cast.IsDate(t) || len(text) <= textvalue.DateLength) && parseText(destination, text) == nil
		case kind == Int64 && t.Kind == column.KindDateTime64:
			return appendTicks(destination, value)
		case kind == Int64 && (t.Kind == column.KindDateTime || t.Kind.IsEnum()), kind == Double && t.Kind == column.KindDateTime64:
			text := value.AppendNormalized(nil)
			if kind == Double && !e.ReadsWholeFloatsAsTicks && !bytes.ContainsAny(text, ".e") {
				text = append(text, ".0"...)
			}
			return parseNumber(destination, text) == nil
		}
		return false
	}
}
