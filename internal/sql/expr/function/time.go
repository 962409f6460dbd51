package function

import (
	"fmt"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

func listTimeFunctions() []definition {
	definitions := []definition{
		{"toTimezone toTimeZone", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(hasTimeOfDay, arguments[0])
			return b.applyZone(arguments[0], arguments[1:])
		}},
		{"timezoneOffset timeZoneOffset", 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(hasTimeOfDay, arguments[0])
			return b.fromInt64(b.mapIntegers(b.getSeconds(arguments[0], ""), nil, b.getZone(arguments[0].Type).GetOffset), column.Int32)
		}},
		{"toUnixTimestamp", 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
			if kind := arguments[0].Type.Kind; kind == column.KindDateTime64 || isNumber(kind) || kind.IsEnum() {
				return b.convert(arguments[0], column.UInt32)
			}
			midnight := b.call("toDateTime", arguments...)
			seconds := b.convert(midnight, column.UInt32)
			// East of UTC, toDateTime moves the first Date to the next midnight.
			if arguments[0].Type.Kind == column.KindDate && b.err == nil && b.getZone(midnight.Type).GetOffset(0) > 0 &&
				!b.omitsCorrection(schema.FunctionVersion4) {
				return b.call("if", b.convert(arguments[0], column.UInt16), seconds, b.convert(arguments[0], column.UInt32))
			}
			return seconds
		}},
		{"fromUnixTimestamp FROM_UNIXTIME", 1, 3, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			if arguments[0].Type.Kind.IsInteger() || len(arguments) == 1 {
				arguments[0] = b.call("toDateTime", arguments[0])
			}
			if len(arguments) == 1 {
				return arguments[0]
			}
			return bindFormatDateTime(b, arguments)
		}},
		{"formatDateTime DATE_FORMAT", 2, 3, caseInsensitive, bindFormatDateTime},
		{"monthName", 1, 1, caseInsensitive, withArguments("formatDateTime", "%M")},
	}
	for suffix, scale := range map[string]int{"Second": 0, "Milli": 3, "Micro": 6, "Nano": 9} {
		definitions = append(definitions,
			definition{"toUnixTimestamp64" + suffix, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
				b.requireKinds(func(k column.Kind) bool { return k == column.KindDateTime64 }, arguments[0])
				return b.toInt64(b.convert(arguments[0], &column.Type{Kind: column.KindDateTime64, Scale: scale}))
			}},
			definition{"fromUnixTimestamp64" + suffix, 1, 2, 0, func(b *Builder, arguments []*Node) *Node {
				b.requireKinds(column.Kind.IsInteger, arguments[0])
				t := &column.Type{Kind: column.KindDateTime64, Scale: scale, TimeZone: b.getZoneName(column.Int64, arguments[1:])}
				return b.fromInt64(arguments[0], t)
			}})
	}
	return definitions
}

// layoutsBySpecifier holds the specifiers of formatDateTime that a Go layout expresses.
var layoutsBySpecifier = map[byte]string{
	'a': "Mon", 'b': "Jan", 'c': "01", 'd': "02", 'D': "01/02/06", 'e': "2", 'F': "2006-01-02", 'h': "03", 'H': "15",
	'i': "04", 'I': "03", 'j': "002", 'k': "15", 'l': "03", 'm': "01", 'M': "January", 'p': "PM", 'r': "03:04 PM",
	'R': "15:04", 's': "05", 'S': "05", 'T': "15:04:05", 'W': "Monday", 'y': "06", 'Y': "2006", 'z': "-0700",
}

type timeAppender func(buffer []byte, value time.Time) []byte

func newTimeAppender(specifier byte) timeAppender {
	appendNumber := func(width int, compute func(time.Time) int) timeAppender {
		return func(buffer []byte, value time.Time) []byte { return fmt.Appendf(buffer, "%0*d", width, compute(value)) }
	}
	if layout, ok := layoutsBySpecifier[specifier]; ok {
		return func(buffer []byte, value time.Time) []byte { return value.AppendFormat(buffer, layout) }
	}
	switch specifier {
	case 'C':
		return appendNumber(2, func(value time.Time) int { return value.Year() / 100 })
	case 'f':
		return appendNumber(6, func(value time.Time) int { return value.Nanosecond() / 1000 })
	case 'g':
		return appendNumber(2, func(value time.Time) int { year, _ := value.ISOWeek(); return year % 100 })
	case 'G':
		return appendNumber(4, func(value time.Time) int { year, _ := value.ISOWeek(); return year })
	case 'Q':
		return appendNumber(1, func(value time.Time) int { return (int(value.Month()) + 2) / 3 })
	case 'u':
		return appendNumber(1, func(value time.Time) int { return (int(value.Weekday())+6)%7 + 1 })
	case 'V':
		return appendNumber(2, func(value time.Time) int { _, week := value.ISOWeek(); return week })
	case 'w':
		return appendNumber(1, func(value time.Time) int { return int(value.Weekday()) })
	}
	if text, ok := map[byte]string{'n': "\n", 't': "\t", '%': "%"}[specifier]; ok {
		return newTextAppender(text)
	}
	return nil
}

func newTextAppender(text string) timeAppender {
	return func(buffer []byte, _ time.Time) []byte { return append(buffer, text...) }
}

func bindFormatDateTime(b *Builder, arguments []*Node) *Node {
	var appenders []timeAppender
	format := b.requireString(arguments[1], "the format")
	rowBytes := 5 * len(format) // The two bytes of a specifier produce up to ten.
	for format != "" {
		text, rest, hasSpecifier := strings.Cut(format, "%")
		appenders = append(appenders, newTextAppender(text))
		if !hasSpecifier {
			break
		}
		if rest == "" || newTimeAppender(rest[0]) == nil {
			return b.fail(errcode.BadArguments, "unsupported specifier %q", "%"+rest[:min(1, len(rest))])
		}
		appenders, format = append(appenders, newTimeAppender(rest[0])), rest[1:]
	}
	b.requireKinds(column.Kind.IsTemporal, arguments[0])
	t := &column.Type{Kind: column.KindDateTime64, Scale: arguments[0].Type.Scale, TimeZone: b.getZoneName(arguments[0].Type, arguments[2:])}
	zone, multiplier := b.getZone(t), cast.PowerOfTen(t.Scale)
	clampsYear := cast.CanExceedCalendar(arguments[0].Type) && !b.omitsCorrection(schema.FunctionVersion4)
	operation := formatValues(func(buffer []byte, ticks int64) []byte {
		if clampsYear {
			ticks = textvalue.ClampToCalendar(ticks, t.Scale, zone)
		}
		value := time.Unix(ticks/multiplier, ticks%multiplier*(1e9/multiplier)).In(zone.Location)
		for _, appendPart := range appenders {
			buffer = appendPart(buffer, value)
		}
		return buffer
	})
	operation.EstimateBytes = func(operands []column.Vector) int { return operands[0].Len() * rowBytes }
	return b.apply(column.String, operation, b.convert(arguments[0], t))
}
