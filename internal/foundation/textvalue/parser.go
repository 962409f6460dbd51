// Package textvalue converts single values to and from text, in the spelling of ClickHouse.
//
// A value has two spellings. The plain one is that of toString: a string is its bytes. The literal one
// is that of SQL and of the elements of arrays, maps and tuples: strings, dates and addresses are quoted.
//
// Parsers and formatters dispatch on the type once, when they are created. They hold no mutable state and
// are safe for concurrent use. A parser never wraps or clamps: a value outside the range of its type is an
// error. It drops the fractional digits beyond the scale of a Decimal or a time, as ClickHouse does.
package textvalue

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ErrOutOfRange is wrapped by the error for a well-formed value that its type cannot hold.
var ErrOutOfRange = errors.New("the value is out of range")

var errSyntax = errors.New("invalid syntax")

// DateOrder selects the reading of a date such as 01/02/2024.
type DateOrder uint8

// The date orders. With DateOrderUnknown, a date that has two readings is an error.
const (
	DateOrderUnknown DateOrder = iota
	DateOrderDayFirst
	DateOrderMonthFirst
)

// Options configures a parser.
type Options struct {
	// Lenient also accepts what spreadsheets write: surrounding spaces, digit groups, a decimal comma,
	// 1.0, 1e3 and true for an integer, and enum names in another letter case. It reads 0001-01-01 as the least
	// value of a Date, a Date32 or a DateTime.
	Lenient bool
	// NumberLiteral states that the text is an unquoted number of SQL or JSON. Such a number is a count of
	// days for a Date, the value of an enum member, and never a date like 20240131.
	NumberLiteral bool
	// CompactTimes keeps a number that resembles YYYYMMDDhhmmss, or its start, from being read as a Unix time. Lenient implies it.
	CompactTimes bool
	// ChecksUnixUnit refuses a Unix time whose unit is ambiguous. In BasicSyntax, it reads an integer that is too large for seconds as ticks.
	// It accepts 0.000, which is the same time in every unit.
	ChecksUnixUnit bool
	// ExpectsUnixSeconds reads 12 digits as seconds if those are in the year 9999. It refuses other numbers that can be such seconds,
	// instead of reading them as milliseconds.
	ExpectsUnixSeconds bool
	// ChecksScale refuses a Decimal with a nonzero digit beyond the scale of its type.
	ChecksScale bool
	// ChecksResolution refuses a time of day for a date, and a fraction of a second for a DateTime, unless it is zero.
	ChecksResolution bool
	// CountsOffsetDigits makes the best-effort syntax read the digits after a sign by their count: hhmmss is a time of day, and hmm an offset.
	CountsOffsetDigits bool
	// IsVersion2 makes Lenient read the numbers for dates and times as format 2 did.
	IsVersion2 bool
	// SkipsRanges accepts every Decimal and Date32 that the vector holds. The caller checks the range of the type.
	SkipsRanges bool
	DateOrder   DateOrder
	TimeSyntax  TimeSyntax
	// RecordNotation, if not nil, receives each number with a point or a comma, unless it is a NumberLiteral.
	RecordNotation func(notation Notation, text []byte)
	// ReservePadding, if not nil, can refuse the bytes of a default or of padding, which the text does not bound.
	ReservePadding func(sizeBytes int) error
	// ReserveElements, if not nil, is called after every elementsPerReservation elements of arrays or maps, and can refuse them.
	ReserveElements func() error
}

func (o Options) reservePadding(sizeBytes int) error {
	if o.ReservePadding == nil {
		return nil
	}
	return o.ReservePadding(sizeBytes)
}

// Parser appends the value that text spells to destination, a vector from column.NewVector. It does not
// retain text. On error, destination is unchanged and the error has the code CannotParseText.
type Parser func(destination column.Vector, text []byte) error

// NewParser returns a parser for the plain spelling of t. For a nullable type, \N is NULL.
func NewParser(t *column.Type, options Options) Parser {
	if t.Nullable {
		parseValue := NewParser(t.Base(), options)
		return func(destination column.Vector, text []byte) error {
			if string(text) == `\N` {
				return options.AppendDefault(destination, t)
			}
			nullable := destination.(*column.Nullable)
			if err := parseValue(nullable.Values, text); err != nil {
				return err
			}
			nullable.Nulls = append(nullable.Nulls, 0)
			return nil
		}
	}
	parse := newBaseParser(t, options)
	trimsSpace := options.Lenient && !t.Kind.IsString() && !t.Kind.IsEnum()
	return func(destination column.Vector, text []byte) error {
		if trimsSpace {
			text = bytes.TrimSpace(text)
		}
		if err := parse(destination, text); err != nil {
			return errcode.New(errcode.CannotParseText, "cannot parse %s as %s: %w", QuoteExcerpt(text), t.Base(), err)
		}
		return nil
	}
}

// QuoteExcerpt returns the start of text, quoted for an error message.
func QuoteExcerpt(text []byte) string {
	const maxExcerptBytes = 64
	if len(text) > maxExcerptBytes {
		return fmt.Sprintf("%q...", text[:maxExcerptBytes])
	}
	return fmt.Sprintf("%q", text)
}

func newBaseParser(t *column.Type, options Options) Parser {
	switch t.Kind {
	case column.KindBool:
		return newFixedParser(parseBool)
	case column.KindUInt8:
		return newIntegerParser[uint8](0, math.MaxUint8, options)
	case column.KindUInt16:
		return newIntegerParser[uint16](0, math.MaxUint16, options)
	case column.KindUInt32:
		return newIntegerParser[uint32](0, math.MaxUint32, options)
	case column.KindUInt64:
		return newIntegerParser[uint64](0, math.MaxUint64, options)
	case column.KindInt8:
		return newIntegerParser[int8](1<<7, math.MaxInt8, options)
	case column.KindInt16:
		return newIntegerParser[int16](1<<15, math.MaxInt16, options)
	case column.KindInt32:
		return newIntegerParser[int32](1<<31, math.MaxInt32, options)
	case column.KindInt64:
		return newIntegerParser[int64](1<<63, math.MaxInt64, options)
	case column.KindFloat32:
		return newFloatParser[float32](32, options)
	case column.KindFloat64:
		return newFloatParser[float64](64, options)
	case column.KindDecimal:
		return newDecimalParser(t, options)
	case column.KindDate, column.KindDate32, column.KindDateTime, column.KindDateTime64:
		return newTemporalParser(t, options)
	case column.KindString:
		return parseString
	case column.KindFixedString:
		return func(destination column.Vector, text []byte) error {
			return options.appendFixedString(destination.(*column.Strings), text, t.Length)
		}
	case column.KindUUID:
		return newFixedParser(parseUUID)
	case column.KindIPv4:
		return newFixedParser(parseIPv4)
	case column.KindIPv6:
		return parseIPv6
	case column.KindEnum8:
		return newEnumParser[int8](t, options)
	case column.KindEnum16:
		return newEnumParser[int16](t, options)
	case column.KindArray, column.KindMap, column.KindTuple:
		return newContainerParser(t, options)
	default:
		return func(column.Vector, []byte) error { return errors.New("expected NULL") }
	}
}

func newFixedParser[T column.Scalar](parse func(text []byte) (T, error)) Parser {
	return func(destination column.Vector, text []byte) error {
		value, err := parse(text)
		if err == nil {
			fixed := destination.(*column.Fixed[T])
			fixed.Values = append(fixed.Values, value)
		}
		return err
	}
}

func parseString(destination column.Vector, text []byte) error {
	destination.(*column.Strings).Append(text)
	return nil
}

// maxPaddedBytes limits a vector that padding and defaults make much larger than its input.
const maxPaddedBytes = 256 << 20

var errTooMuchPadding = fmt.Errorf("with padding and defaults, the values exceed the limit of %d bytes", maxPaddedBytes)

// AppendDefault appends NULL or the default value of t. It fails if destination is too large.
func (o Options) AppendDefault(destination column.Vector, t *column.Type) error {
	if t.Kind != column.KindArray && t.Kind != column.KindMap && destination.SizeBytes() > maxPaddedBytes {
		return errTooMuchPadding
	}
	sizeBytes, _ := column.MeasureDefault(t)
	if err := o.reservePadding(sizeBytes); err != nil {
		return err
	}
	column.AppendDefaults(destination, t, 1)
	return nil
}

// appendFixedString appends value, padded with zero bytes to length. A longer value is an error.
func (o Options) appendFixedString(destination *column.Strings, value []byte, length int) error {
	if len(value) > length {
		return fmt.Errorf("the value has %d bytes, expected at most %d", len(value), length)
	}
	if len(destination.Data) > maxPaddedBytes {
		return errTooMuchPadding
	}
	if err := o.reservePadding(length - len(value)); err != nil {
		return err
	}
	destination.Data = append(append(destination.Data, value...), make([]byte, length-len(value))...)
	destination.FinishValue()
	return nil
}

var boolSpellings = [...][2]string{
	{"false", "true"}, {"0", "1"}, {"f", "t"}, {"no", "yes"}, {"n", "y"}, {"off", "on"},
	{"disable", "enable"}, {"disabled", "enabled"},
}

func parseBool(text []byte) (uint8, error) {
	for _, pair := range boolSpellings {
		for value, spelling := range pair {
			if equalFold(text, spelling) {
				return uint8(value), nil
			}
		}
	}
	return 0, errors.New("expected true or false")
}

func newEnumParser[T int8 | int16](t *column.Type, options Options) Parser {
	valuesByName := make(map[string]int16, len(t.EnumValues))
	for _, member := range t.EnumValues {
		valuesByName[member.Name] = member.Value
	}
	return newFixedParser(func(text []byte) (T, error) {
		if value, ok := valuesByName[string(text)]; ok && !options.NumberLiteral {
			return T(value), nil
		}
		if options.Lenient {
			text = bytes.TrimSpace(text)
		}
		if value, err := parseInteger[int16](text, 1<<15, math.MaxInt16); err == nil {
			if _, ok := FindEnumName(t, value); ok {
				return T(value), nil
			}
		}
		matchCount, matchedValue := 0, int16(0)
		for _, member := range t.EnumValues {
			if options.Lenient && !options.NumberLiteral && equalFold(text, member.Name) {
				matchCount, matchedValue = matchCount+1, member.Value
			}
		}
		if matchCount != 1 {
			return 0, errors.New("unknown enum member")
		}
		return T(matchedValue), nil
	})
}

func equalFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

// viewString returns text as a string without a copy. The result must not outlive the call that uses it.
func viewString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
