package textvalue

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// TimeSyntax selects the spellings of dates and times that a parser accepts.
type TimeSyntax uint8

// The time syntaxes. All of them refuse a date that the calendar lacks.
const (
	// InputSyntax is that of inserted data: any spelling that has only one reading.
	InputSyntax TimeSyntax = iota
	// BestEffortSyntax is that of ClickHouse's parseDateTimeBestEffort.
	BestEffortSyntax
	// CastSyntax is BestEffortSyntax, and InputSyntax for the text that it refuses, such as the Unix time '0'.
	CastSyntax
	// BasicSyntax is that of ClickHouse's toDateOrNull and toDateTimeOrNull.
	BasicSyntax
)

var errNoSuchDate = errors.New("the calendar has no such date")

// civilTime holds the fields of a time while it is parsed.
type civilTime struct {
	timestamp
	year, month, day     int
	hour, minute, second int
	hasClock             bool
}

func (c *civilTime) toTimestamp() (timestamp, error) {
	if !isValidDate(c.year, c.month, c.day) {
		return timestamp{}, errNoSuchDate
	}
	c.seconds = DaysFromCivil(c.year, c.month, c.day)*secondsPerDay + int64(c.hour*3600+c.minute*60+c.second)
	return c.timestamp, nil
}

// scanFields reads up to two digits for each of fields.
func (s *dateScanner) scanFields(fields ...*int) {
	for _, field := range fields {
		*field, _ = s.scanNumber(2)
	}
}

// scanSeparatedFields reads any separator and from minimumDigits to 2 digits for each of fields.
func (s *dateScanner) scanSeparatedFields(minimumDigits int, fields ...*int) bool {
	for _, field := range fields {
		if len(s.text) == 0 || isDigit(s.text[0]) || countDigits(s.text[1:]) < minimumDigits {
			return false
		}
		s.text = s.text[1:]
		s.scanFields(field)
	}
	return true
}

// parseBasicTime reads YYYY-MM-DD and an optional hh:mm:ss. A number is YYYYMMDD for a date, and Unix seconds for a time.
func parseBasicTime(text []byte, kind column.Kind) (timestamp, error) {
	isDate := kind == column.KindDate || kind == column.KindDate32
	unsigned := bytes.TrimPrefix(text, []byte("-"))
	if !isDate && isPlainNumber(unsigned, kind) && (countDigits(text) > 4 || len(unsigned) < len(text)) {
		return parseUnixTime(text, 0)
	}
	s, c := dateScanner{text: text}, civilTime{}
	c.year, _ = s.scanNumber(4)
	if isDate && countDigits(text) == 8 {
		s.scanFields(&c.month, &c.day)
	} else if countDigits(text) != 4 || !s.scanSeparatedFields(2-int(column.ToByte(isDate)), &c.month, &c.day) {
		return timestamp{}, errDateSyntax
	}
	if len(text) >= DateTimeLength && len(s.text) == len(text)-DateLength && (s.text[0] == ' ' || s.text[0] == 'T') {
		if !s.scanSeparatedFields(2, &c.hour, &c.minute, &c.second) {
			return timestamp{}, errDateSyntax
		}
		if kind != column.KindDateTime && bytes.HasPrefix(s.text, []byte(".")) {
			c.nanoseconds = s.scanFraction()
		}
	}
	if len(s.text) > 0 {
		return timestamp{}, errDateSyntax
	}
	if isDate {
		c.hour, c.minute, c.second = 0, 0, 0
	}
	return c.toTimestamp()
}

// isPlainNumber reports whether text consists of digits, and for a DateTime64 an optional fraction.
func isPlainNumber(text []byte, kind column.Kind) bool {
	rest := text[countDigits(text):]
	return len(rest) < len(text) && (len(rest) == 0 || kind == column.KindDateTime64 && rest[0] == '.' && countDigits(rest[1:]) == len(rest)-1)
}

// parseBestEffortTime reads a date, a time of day and an offset in any order. The day precedes the month unless
// that is impossible, and both default to 1. The year is required.
func parseBestEffortTime(text []byte, kind column.Kind, countsOffsetDigits bool) (timestamp, error) {
	switch digitCount := countDigits(text); {
	case (digitCount == 9 || digitCount == 10) && isPlainNumber(text, kind),
		(digitCount == 13 || digitCount == 16 || digitCount == 19) && digitCount == len(text):
		return parseUnixTime(text, digitCount)
	}
	s, c := dateScanner{text: text, countsOffsetDigits: countsOffsetDigits}, civilTime{}
	for s.skipAll(" ,"); len(s.text) > 0; s.skipAll(" ,") {
		if !s.scanElement(&c) {
			return timestamp{}, errDateSyntax
		}
	}
	if c.year == 0 {
		return timestamp{}, errDateSyntax
	}
	c.month, c.day = cmp.Or(c.month, 1), cmp.Or(c.day, 1)
	return c.toTimestamp()
}

// scanElement consumes one group of numbers, one word or one offset, and reports whether it is valid.
func (s *dateScanner) scanElement(c *civilTime) bool {
	switch first := s.text[0]; {
	case isDigit(first):
		return s.scanNumbers(c)
	case (first == '+' || first == '-') && s.countsOffsetDigits:
		return s.scanSignedDigits(c)
	case first == '+' || first == '-':
		return s.scanOffset(&c.timestamp)
	case first == '.':
		c.nanoseconds = s.scanFraction()
		s.skip(".")
		return c.hasClock
	case s.scanName(weekdayNames) != 0, s.skip("T"):
	case s.skip("Z"), s.skipWord("utc", "gmt"):
		c.hasOffset = true
	case s.skipWord("msk"):
		c.hasOffset, c.offsetSeconds = true, 3*3600
	case s.skipWord("msd"):
		c.hasOffset, c.offsetSeconds = true, 4*3600
	case s.skipWord("am"):
		c.hour -= 12 * int(column.ToByte(c.hour == 12))
	case s.skipWord("pm"):
		c.hour += 12 * int(column.ToByte(c.hour < 12))
	case c.month != 0:
		return false
	default:
		c.month = s.scanName(monthNames)
		return c.month != 0
	}
	return true
}

// scanSignedDigits consumes a sign and an offset, or the hhmmss of a text such as 20240131-100000.
func (s *dateScanner) scanSignedDigits(c *civilTime) bool {
	switch digitCount := countDigits(s.text[1:]); {
	case digitCount == len("hhmmss") && !c.hasClock && c.year != 0 && c.day != 0:
		s.skip("+-")
		return s.scanNumbers(c)
	case digitCount == len("hmm"):
		s.text = slices.Insert(slices.Clip(s.text), 1, '0')
	case digitCount > len("hhmm"):
		return false
	}
	return s.scanOffset(&c.timestamp)
}

// scanNumbers tells the meaning of a number from its length, from the separator after it and from the fields that are set.
func (s *dateScanner) scanNumbers(c *civilTime) bool {
	digitCount := countDigits(s.text)
	separator := s.text[digitCount:min(digitCount+1, len(s.text))]
	switch isInDate := bytes.ContainsAny(separator, "-/."); {
	case c.year == 0 && (digitCount == 4 || digitCount == 6 || digitCount == 8 || digitCount == 14):
		c.year, _ = s.scanNumber(4)
		s.scanFields([]*int{&c.month, &c.day, &c.hour, &c.minute, &c.second}[:digitCount/2-2]...)
		c.hasClock = c.hasClock || digitCount == 14
		return digitCount > 4 || !isInDate ||
			s.scanSeparatedFields(1, &c.month) && (!bytes.HasPrefix(s.text, separator) || s.scanSeparatedFields(1, &c.day))
	case digitCount <= 2 && c.day == 0 && string(separator) != ":":
		s.scanFields(&c.day)
		return !s.skip("-/.") || s.scanMonthAndYear(c)
	case c.hasClock || digitCount > 2 && digitCount != 6:
		return false
	}
	c.hasClock = true
	s.scanFields(&c.hour, &c.minute, &c.second)
	for _, field := range []*int{&c.minute, &c.second} {
		if bytes.HasPrefix(s.text, []byte(":")) && !s.scanSeparatedFields(1, field) {
			return false
		}
	}
	return true
}

// scanMonthAndYear consumes the rest of a date that starts with its day. A year of two digits is from 1970 to 2069.
func (s *dateScanner) scanMonthAndYear(c *civilTime) bool {
	if c.month != 0 {
		return false
	}
	c.month = s.scanName(monthNames)
	if c.month == 0 {
		s.scanFields(&c.month)
	}
	if c.month > 12 {
		c.day, c.month = c.month, c.day
	}
	if c.year != 0 || !s.skip("-/.") {
		return c.month != 0
	}
	year, digitCount := s.scanNumber(5)
	c.year = year
	if digitCount == 2 {
		c.year = 1970 + (year+30)%100
	}
	return c.month != 0 && (digitCount == 2 || digitCount == 4)
}
