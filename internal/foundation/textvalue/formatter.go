package textvalue

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Formatter appends the text of one row of vector to buffer.
type Formatter func(buffer []byte, vector column.Vector, row int) []byte

// Style selects the spelling of DateTime and DateTime64. Its values are those of date_time_output_format.
type Style string

// The styles. Any other value means StyleSimple. As in ClickHouse, they show a date outside the years 0 to 9999 as the nearest one within.
const (
	StyleSimple        Style = "simple"         // 2024-01-31 23:59:59, in the zone of the type.
	StyleISO           Style = "iso"            // 2024-01-31T23:59:59Z.
	StyleUnixTimestamp Style = "unix_timestamp" // 1706745599.
	// styleUnclamped is StyleSimple, but also spells the years before 0 and after 9999. Partition IDs and stored expressions depend on that.
	styleUnclamped Style = "unclamped"
)

// NewFormatter returns a formatter for the plain spelling of t, which is that of toString. NULL is \N.
func NewFormatter(t *column.Type) Formatter { return styleUnclamped.NewFormatter(t) }

// NewLiteralFormatter returns a formatter for the SQL literals of t.
func NewLiteralFormatter(t *column.Type) Formatter { return styleUnclamped.NewLiteralFormatter(t) }

// NewFormatter is the function NewFormatter in style s.
func (s Style) NewFormatter(t *column.Type) Formatter {
	return WrapNullable(t, `\N`, s.newBaseFormatter(t))
}

// NewLiteralFormatter is the function NewLiteralFormatter in style s.
func (s Style) NewLiteralFormatter(t *column.Type) Formatter {
	format := s.newBaseFormatter(t)
	switch {
	case t.Kind.IsString() || t.Kind.IsEnum():
		getValue := NewStringGetter(t)
		format = func(buffer []byte, vector column.Vector, row int) []byte {
			return AppendQuoted(buffer, getValue(vector, row))
		}
	case IsQuoted(t):
		format = WrapQuotes('\'', format)
	}
	return WrapNullable(t, "NULL", format)
}

// WrapNullable extends format, a formatter of t.Base(), to t. It writes nullText for NULL.
func WrapNullable(t *column.Type, nullText string, format Formatter) Formatter {
	if t.Kind == column.KindNothing {
		return func(buffer []byte, _ column.Vector, _ int) []byte { return append(buffer, nullText...) }
	}
	if !t.Nullable {
		return format
	}
	return func(buffer []byte, vector column.Vector, row int) []byte {
		nullable := vector.(*column.Nullable)
		if nullable.Nulls[row] != 0 {
			return append(buffer, nullText...)
		}
		return format(buffer, nullable.Values, row)
	}
}

// WrapQuotes returns a formatter that encloses the text of format in quote, without escapes.
func WrapQuotes(quote byte, format Formatter) Formatter {
	return func(buffer []byte, vector column.Vector, row int) []byte {
		return append(format(append(buffer, quote), vector, row), quote)
	}
}

func isNumeric(t *column.Type) bool { return t.Kind <= column.KindDecimal }

// IsQuoted reports whether t is a scalar type whose literals are quoted.
func IsQuoted(t *column.Type) bool { return !isNumeric(t) && len(t.Elements) == 0 }

// FindEnumName returns the name of the member of t with value.
func FindEnumName(t *column.Type, value int16) (name string, ok bool) {
	index, ok := slices.BinarySearchFunc(t.EnumValues, value, func(member column.EnumValue, value int16) int {
		return cmp.Compare(member.Value, value)
	})
	if !ok {
		return "", false
	}
	return t.EnumValues[index].Name, true
}

// NewStringGetter returns a function that gets the read-only text of a string or an enum without a copy.
// The vector is of t.Base(). An enum value without a member is its number.
func NewStringGetter(t *column.Type) func(vector column.Vector, row int) []byte {
	if !t.Kind.IsEnum() {
		return func(vector column.Vector, row int) []byte { return vector.(column.StringVector).Get(row) }
	}
	return func(vector column.Vector, row int) []byte {
		value := int16(getSigned(vector, row))
		if name, ok := FindEnumName(t, value); ok {
			return unsafe.Slice(unsafe.StringData(name), len(name))
		}
		return strconv.AppendInt(nil, int64(value), 10)
	}
}

func getSigned(vector column.Vector, row int) int64 {
	switch fixed := vector.(type) {
	case *column.Fixed[int8]:
		return int64(fixed.Values[row])
	case *column.Fixed[int16]:
		return int64(fixed.Values[row])
	case *column.Fixed[int32]:
		return int64(fixed.Values[row])
	default:
		return vector.(*column.Fixed[int64]).Values[row]
	}
}

func newFixedFormatter[T column.Scalar](appendValue func(buffer []byte, value T) []byte) Formatter {
	return func(buffer []byte, vector column.Vector, row int) []byte {
		return appendValue(buffer, vector.(*column.Fixed[T]).Values[row])
	}
}

func formatUnsigned[T column.Integer](buffer []byte, vector column.Vector, row int) []byte {
	return strconv.AppendUint(buffer, uint64(vector.(*column.Fixed[T]).Values[row]), 10)
}

func (s Style) newBaseFormatter(t *column.Type) Formatter {
	switch t.Kind {
	case column.KindBool:
		return newFixedFormatter(func(buffer []byte, value uint8) []byte { return strconv.AppendBool(buffer, value != 0) })
	case column.KindNothing, column.KindUInt8:
		return formatUnsigned[uint8]
	case column.KindUInt16:
		return formatUnsigned[uint16]
	case column.KindUInt32:
		return formatUnsigned[uint32]
	case column.KindUInt64:
		return formatUnsigned[uint64]
	case column.KindInt8, column.KindInt16, column.KindInt32, column.KindInt64:
		return func(buffer []byte, vector column.Vector, row int) []byte {
			return strconv.AppendInt(buffer, getSigned(vector, row), 10)
		}
	case column.KindFloat32:
		return newFixedFormatter(func(buffer []byte, value float32) []byte { return AppendFloat(buffer, float64(value), 32) })
	case column.KindFloat64:
		return newFixedFormatter(func(buffer []byte, value float64) []byte { return AppendFloat(buffer, value, 64) })
	case column.KindDecimal:
		return func(buffer []byte, vector column.Vector, row int) []byte {
			if wide, ok := vector.(*column.Fixed[column.Int128]); ok {
				return AppendDecimal(buffer, wide.Values[row], t.Scale)
			}
			value := getSigned(vector, row)
			return AppendDecimal(buffer, column.NewInt128(value), t.Scale)
		}
	case column.KindDate:
		return newFixedFormatter(func(buffer []byte, days uint16) []byte { return AppendDate(buffer, int64(days)) })
	case column.KindDate32:
		return newFixedFormatter(func(buffer []byte, days int32) []byte {
			if s != styleUnclamped {
				days = min(max(days, startOfYear0/secondsPerDay), endOfYear9999/secondsPerDay-1)
			}
			return AppendDate(buffer, int64(days))
		})
	case column.KindDateTime:
		appendTime := s.newTimeAppender(t)
		return newFixedFormatter(func(buffer []byte, seconds uint32) []byte { return appendTime(buffer, int64(seconds)) })
	case column.KindDateTime64:
		return newFixedFormatter(s.newTimeAppender(t))
	case column.KindUUID:
		return newFixedFormatter(AppendUUID)
	case column.KindIPv4:
		return newFixedFormatter(AppendIPv4)
	case column.KindIPv6:
		return func(buffer []byte, vector column.Vector, row int) []byte {
			return AppendIPv6(buffer, vector.(column.StringVector).Get(row))
		}
	case column.KindArray:
		return NewListFormatter('[', ']', s.NewLiteralFormatter(t.Elements[0]))
	case column.KindMap:
		return NewListFormatter('{', '}', NewFieldsFormatter("", ":", "", s.newElementFormatters(t)))
	case column.KindTuple:
		return NewFieldsFormatter("(", ",", ")", s.newElementFormatters(t))
	default:
		getValue := NewStringGetter(t)
		return func(buffer []byte, vector column.Vector, row int) []byte {
			return append(buffer, getValue(vector, row)...)
		}
	}
}

func (s Style) newTimeAppender(t *column.Type) func(buffer []byte, ticks int64) []byte {
	switch s {
	case StyleISO:
		return func(buffer []byte, ticks int64) []byte {
			start := len(buffer)
			buffer = AppendDateTime(buffer, ClampToCalendar(ticks, t.Scale, UTC), t.Scale, UTC)
			buffer[start+bytes.IndexByte(buffer[start:], ' ')] = 'T'
			return append(buffer, 'Z')
		}
	case StyleUnixTimestamp:
		return func(buffer []byte, ticks int64) []byte {
			magnitude := uint64(ticks)
			if ticks < 0 {
				buffer, magnitude = append(buffer, '-'), -magnitude
			}
			start, seconds := len(buffer), magnitude/powersOfTen[t.Scale]
			buffer = strconv.AppendUint(buffer, seconds, 10)
			if _, isDate := parseCompactDate(buffer[start:]); isDate && ticks > 0 && seconds < 1e8 {
				buffer = appendPadded(buffer[:start], seconds, 10) // A parser would read the 8 digits as YYYYMMDD.
			}
			if t.Scale > 0 {
				buffer = appendPadded(append(buffer, '.'), magnitude, t.Scale)
			}
			return buffer
		}
	}
	zone, err := LoadZone(t.TimeZone)
	if err != nil {
		panic(err) // Every constructor of a type validates its zone.
	}
	if s != styleUnclamped && t.Kind == column.KindDateTime64 {
		return func(buffer []byte, ticks int64) []byte {
			return AppendDateTime(buffer, ClampToCalendar(ticks, t.Scale, zone), t.Scale, zone)
		}
	}
	return func(buffer []byte, ticks int64) []byte { return AppendDateTime(buffer, ticks, t.Scale, zone) }
}

func (s Style) newElementFormatters(t *column.Type) []Formatter {
	formatters := make([]Formatter, len(t.Elements))
	for index, element := range t.Elements {
		formatters[index] = s.NewLiteralFormatter(element)
	}
	return formatters
}

// NewListFormatter returns a formatter of a *column.Array that separates the elements with commas.
func NewListFormatter(opening, closing byte, formatElement Formatter) Formatter {
	return func(buffer []byte, vector column.Vector, row int) []byte {
		array := vector.(*column.Array)
		buffer = append(buffer, opening)
		for element := array.Offsets[row]; element < array.Offsets[row+1]; element++ {
			if element > array.Offsets[row] {
				buffer = append(buffer, ',')
			}
			buffer = formatElement(buffer, array.Elements, int(element))
		}
		return append(buffer, closing)
	}
}

// NewFieldsFormatter returns a formatter of a *column.Tuple.
func NewFieldsFormatter(opening, separator, closing string, formatters []Formatter) Formatter {
	return func(buffer []byte, vector column.Vector, row int) []byte {
		buffer = append(buffer, opening...)
		for index, field := range vector.(*column.Tuple).Fields {
			if index > 0 {
				buffer = append(buffer, separator...)
			}
			buffer = formatters[index](buffer, field, row)
		}
		return append(buffer, closing...)
	}
}
