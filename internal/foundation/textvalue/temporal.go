package textvalue

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// timestamp is a parsed date or time.
type timestamp struct {
	seconds       int64 // Since 1970-01-01 00:00:00, as the text spells it.
	nanoseconds   int64
	offsetSeconds int64
	hasOffset     bool // If false, the zone of the type applies.
}

func (t timestamp) toTicks(zone *Zone, scale int) (int64, error) {
	seconds := t.seconds - t.offsetSeconds
	if !t.hasOffset {
		seconds = zone.ToUnix(t.seconds)
	}
	ticksPerSecond := int64(powersOfTen[scale])
	fraction := t.nanoseconds / int64(powersOfTen[9-scale])
	if seconds > (math.MaxInt64-fraction)/ticksPerSecond || seconds < math.MinInt64/ticksPerSecond {
		return 0, ErrOutOfRange
	}
	return seconds*ticksPerSecond + fraction, nil
}

// zeroTimeSeconds is 0001-01-01 00:00:00, which Go and .NET write for a time that is not set.
const zeroTimeSeconds = -62135596800

// CanBeUnsetTime reports whether unixSeconds is within a day of 0001-01-01 00:00:00, which covers that time in every zone.
func CanBeUnsetTime(unixSeconds int64) bool {
	return zeroTimeSeconds-secondsPerDay < unixSeconds && unixSeconds < zeroTimeSeconds+secondsPerDay
}

// endOfYear9999 is the first Unix time after the calendar.
const endOfYear9999 = 253402300800

func newTemporalParser(t *column.Type, options Options) Parser {
	zone, err := LoadZone(t.TimeZone)
	if err != nil {
		return func(column.Vector, []byte) error { return err }
	}
	parseDays := func(text []byte) (int64, error) {
		days, err := parseDate(text, options)
		switch {
		case !options.Lenient || days != zeroTimeSeconds/secondsPerDay:
			return days, err
		case t.Kind == column.KindDate32:
			return MinDate32, err
		}
		return 0, err
	}
	parseTicks := func(text []byte) (int64, error) {
		if options.NumberLiteral && options.Lenient && !options.IsVersion2 && ResemblesCompactTime(text) {
			return 0, ErrAmbiguousTime
		}
		if options.NumberLiteral && t.Scale > 0 {
			// An integer is a count of ticks, unless its length is that of a current Unix time in some unit.
			ticks, err := parseInteger[int64](text, 1<<63, math.MaxInt64)
			if err == nil && options.ExpectsUnixSeconds && isNumberInRange(text, startOfYear9999, lastLocalSecond) {
				return 0, errAmbiguousUnit
			}
			// Ticks that resemble YYYYMMDDhhmmss, and would be after the year 2500, are ambiguous.
			isAmbiguous := options.Lenient && !options.IsVersion2 && len(text) >= max(compactTimeLength, t.Scale+11) && isCompactTime(text)
			if err == nil && (ticks < 0 || len(text) < 10 || len(text)%3 != 1) && !isAmbiguous {
				return ticks, nil
			}
		}
		if options.ChecksUnixUnit && options.TimeSyntax == BasicSyntax && t.Scale > 0 && countDigits(text) == len(text) {
			if ticks, err := parseInteger[int64](text, 0, math.MaxInt64); err == nil && ticks >= endOfYear9999 && ticks/int64(powersOfTen[t.Scale]) < endOfYear9999 {
				return ticks, nil
			}
		}
		parsed, err := parseTimestamp(text, t.Kind, options)
		if err != nil {
			return 0, err
		}
		if options.ChecksUnixUnit && options.TimeSyntax != BasicSyntax && parsed.hasOffset && hasAmbiguousUnit(text, t) {
			return 0, errAmbiguousUnit
		}
		if options.Lenient && parsed.seconds == zeroTimeSeconds && t.Kind == column.KindDateTime {
			return 0, nil
		}
		if options.ChecksResolution && t.Kind == column.KindDateTime && parsed.nanoseconds != 0 {
			return 0, errors.New("the type has no fractions of a second: use DateTime64")
		}
		return parsed.toTicks(zone, t.Scale)
	}
	switch t.Kind {
	case column.KindDate:
		return newRangeParser[uint16](parseDays, 0, math.MaxUint16)
	case column.KindDate32:
		if options.SkipsRanges {
			return newRangeParser[int32](parseDays, math.MinInt32, math.MaxInt32)
		}
		return newRangeParser[int32](parseDays, MinDate32, MaxDate32)
	case column.KindDateTime:
		return newRangeParser[uint32](parseTicks, 0, math.MaxUint32)
	default:
		return newFixedParser(parseTicks)
	}
}

func newRangeParser[T column.Integer](parse func([]byte) (int64, error), minimum, maximum int64) Parser {
	return newFixedParser(func(text []byte) (T, error) {
		value, err := parse(text)
		if err == nil && (value < minimum || value > maximum) {
			err = ErrOutOfRange
		}
		return T(value), err
	})
}

// parseDate returns days since 1970. It ignores a time of day and its offset.
func parseDate(text []byte, options Options) (int64, error) {
	if days, ok := ScanDate(text); ok && len(text) == DateLength {
		return days, nil
	}
	if number, err := parseInteger[int64](text, 1<<63, math.MaxInt64); err == nil && len(text) < 9 {
		if options.NumberLiteral {
			return number, nil
		}
		if _, ok := parseCompactDate(text); !ok {
			return 0, errors.New("expected a date such as 2024-01-31")
		}
	}
	if options.Lenient && options.NumberLiteral && !options.IsVersion2 {
		if days, err := strconv.ParseFloat(string(text), 64); err == nil && math.Abs(days) < 1e8 {
			if days != math.Trunc(days) {
				return 0, errors.New("expected a whole count of days")
			}
			return int64(days), nil
		}
		if ResemblesCompactTime(text) {
			return 0, ErrAmbiguousTime
		}
	}
	parsed, err := parseTimestamp(text, column.KindDate, options)
	days, secondOfDay := divideFloor(parsed.seconds, secondsPerDay)
	if err == nil && options.ChecksResolution && (secondOfDay != 0 || parsed.nanoseconds != 0) {
		return 0, errors.New("the type has no time of day: use DateTime")
	}
	return days, err
}

func parseTimestamp(text []byte, kind column.Kind, options Options) (timestamp, error) {
	if options.TimeSyntax == BasicSyntax {
		return parseBasicTime(text, kind)
	}
	if seconds, ok := ScanDateTime(text); ok {
		parsed := timestamp{seconds: seconds}
		scanner := dateScanner{text: text[DateTimeLength:]}
		parsed.nanoseconds = scanner.scanFraction()
		if scanner.scanOffset(&parsed) && len(scanner.text) == 0 {
			return parsed, nil
		}
	}
	if days, ok := ScanDate(text); ok && len(text) == DateLength {
		return timestamp{seconds: days * secondsPerDay}, nil
	}
	if options.TimeSyntax != InputSyntax {
		if parsed, err := parseBestEffortTime(text, kind, options.CountsOffsetDigits); err == nil || options.TimeSyntax == BestEffortSyntax {
			return parsed, err
		}
	}
	if !options.NumberLiteral {
		if seconds, ok := parseCompactDate(text); ok {
			return timestamp{seconds: seconds}, nil
		}
	}
	unsigned, _ := cutSign(text)
	digitCount := countDigits(unsigned)
	if digitCount == 0 || !isNumber(text) {
		scanner := dateScanner{text: text, order: options.DateOrder}
		scanner.checksHyphen = (options.Lenient || options.CompactTimes) && !options.IsVersion2 && kind != column.KindDate
		return scanner.scanTimestamp()
	}
	if options.ExpectsUnixSeconds && isNumberInRange(text, firstTwelveDigitSecond, lastLocalSecond) {
		if !isNumberInRange(text, startOfYear9999, lastSecond) {
			return timestamp{}, errAmbiguousUnit
		}
		return parseUnixTime(text, 0)
	}
	checksAmbiguity := options.Lenient || options.CompactTimes
	if checksAmbiguity && !options.NumberLiteral && digitCount < 9 && !isUnixTimeZero(text, options.ChecksUnixUnit) {
		return timestamp{}, errors.New("the number is ambiguous: expected a date such as 2024-01-31 or a Unix time of at least 9 digits")
	}
	if options.IsVersion2 && (len(text) != len("YYYYMMDDhhmm") || string(text[:2]) != "20") {
		return parseUnixTime(text, digitCount)
	}
	if seconds, isValid := parseCompactDate(text[:digitCount]); isValid && checksAmbiguity && !options.NumberLiteral {
		scanner := dateScanner{text: text[digitCount:]}
		if nanoseconds := scanner.scanFraction(); len(scanner.text) == 0 {
			return timestamp{seconds: seconds, nanoseconds: nanoseconds}, nil
		}
	}
	isAmbiguous := isCompactTime(text) || bytes.ContainsAny(text, "eE") && ResemblesCompactTime(text)
	if !checksAmbiguity || !isAmbiguous || options.NumberLiteral && options.IsVersion2 {
		return parseUnixTime(text, digitCount)
	}
	return timestamp{}, ErrAmbiguousTime
}

// ErrAmbiguousTime is wrapped by the error for a number that can be the digits of a date as well as a Unix time.
var ErrAmbiguousTime = errors.New("the number is ambiguous: it resembles both YYYYMMDDhhmmss and a Unix time; write a time such as 2024-01-31 10:00")

// ResemblesCompactTime reports whether the integer part of the number text is a valid YYYYMMDD, YYYYMMDDhhmm or YYYYMMDDhhmmss of
// 1900 to 2199, or of 9999-12-31, which commonly stands for no end. The last can have three more digits. YYYYMMDDhh is omitted,
// because the Unix times of 2033 and 2034 have that form.
func ResemblesCompactTime(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("+"))
	digits := viewString(text[:countDigits(text)])
	if bytes.ContainsAny(text, "eE") {
		number, err := parseScaled(text, 0)
		if err != nil || number.isNegative || number.magnitude.High != 0 {
			return false
		}
		digits = strconv.FormatUint(number.magnitude.Low, 10)
	}
	if !slices.Contains([]int{8, 12, 14, 17}, len(digits)) || (digits < "19" || digits >= "22") && !strings.HasPrefix(digits, "99991231") {
		return false
	}
	_, isValid := parseCompactDate([]byte((digits + "000000")[:compactTimeLength]))
	return isValid
}

const compactTimeLength = len("YYYYMMDDhhmmss")

// isCompactTime reports whether the integer part of text is a valid YYYYMMDDhhmm, or has the length of YYYYMMDDhhmmss
// and 0, 3, 6 or 9 fractional digits, with a year from 1900 to 2199. As a Unix time, the latter is after the year 2500.
func isCompactTime(text []byte) bool {
	digits := viewString(text[:countDigits(text)])
	if digits < "19" || digits >= "22" {
		return false
	}
	if len(digits) == len("YYYYMMDDhhmm") {
		_, isValid := parseCompactDate([]byte(digits + "00"))
		return isValid
	}
	return len(digits) >= compactTimeLength && (len(digits)-compactTimeLength)%3 == 0
}

// IsAmbiguousUnixTime reports whether the integer part of the number text can also be YYYYMMDD or YYYYMMDDhhmmss, or has the
// length of milliseconds and is also valid as seconds.
func IsAmbiguousUnixTime(text []byte) bool {
	digits := text[:countDigits(text)]
	_, isDate := parseCompactDate(digits)
	if date := viewString(digits); len(date) == len("YYYYMMDD") {
		return isDate && (date >= "18" && date < "23" || date >= "9999") // The year 9999 commonly stands for no end.
	}
	return isDate || isCompactTime(text) || len(digits) == len(lastSecond) && string(digits) <= lastSecond
}

// parseUnixTime takes the unit from digitCount, the length of the integer part: up to 11 digits are
// seconds, and each further three select milliseconds, microseconds and nanoseconds.
func parseUnixTime(text []byte, digitCount int) (timestamp, error) {
	number, err := parseScaled(text, 9-min(max(digitCount-9, 0)/3*3, 9))
	if err != nil || number.magnitude.High >= 1e9 {
		return timestamp{}, ErrOutOfRange
	}
	seconds, nanoseconds := bits.Div64(number.magnitude.High, number.magnitude.Low, 1e9)
	if seconds >= endOfYear9999 {
		return timestamp{}, ErrOutOfRange
	}
	parsed := timestamp{seconds: int64(seconds), nanoseconds: int64(nanoseconds), hasOffset: true}
	if number.isNegative {
		borrow, fraction := divideFloor(-parsed.nanoseconds, 1e9)
		parsed.seconds, parsed.nanoseconds = borrow-parsed.seconds, fraction
	}
	return parsed, nil
}

// parseCompactDate parses YYYYMMDD and YYYYMMDDhhmmss.
func parseCompactDate(text []byte) (seconds int64, ok bool) {
	if len(text) != 8 && len(text) != 14 || countDigits(text) != len(text) {
		return 0, false
	}
	expanded := []byte("####-##-## ##:##:##")
	for index, character := range expanded {
		if character != '#' {
			continue
		}
		if expanded[index] = '0'; len(text) > 0 {
			expanded[index], text = text[0], text[1:]
		}
	}
	return ScanDateTime(expanded)
}

var (
	errDateSyntax = errors.New("expected a date such as 2024-01-31 or a time such as 2024-01-31 23:59:59")
	monthNames    = []string{
		"january", "february", "march", "april", "may", "june", "july", "august", "september", "october",
		"november", "december",
	}
	weekdayNames = []string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}
)

// dateScanner parses the spellings of dates and times other than the canonical one.
type dateScanner struct {
	text  []byte // The unread input.
	order DateOrder
	// checksHyphen makes a hyphen after the date start a time of day with seconds. Anything shorter can also be an offset, and is refused.
	checksHyphen bool
	// countsOffsetDigits is Options.CountsOffsetDigits.
	countsOffsetDigits bool
}

// skip consumes one byte if it is among characters.
func (s *dateScanner) skip(characters string) bool {
	if len(s.text) == 0 || strings.IndexByte(characters, s.text[0]) < 0 {
		return false
	}
	s.text = s.text[1:]
	return true
}

func (s *dateScanner) skipAll(characters string) { s.text = bytes.TrimLeft(s.text, characters) }

// skipWord consumes the first of words that starts the input, in any letter case.
func (s *dateScanner) skipWord(words ...string) bool {
	for _, word := range words {
		if len(s.text) >= len(word) && equalFold(s.text[:len(word)], word) {
			s.text = s.text[len(word):]
			return true
		}
	}
	return false
}

// scanName consumes one of names or its abbreviation, and returns its position from 1, or 0.
func (s *dateScanner) scanName(names []string) int {
	for index, name := range names {
		if s.skipWord(name, name[:min(4, len(name))], name[:3]) {
			return index + 1
		}
	}
	return 0
}

func (s *dateScanner) scanNumber(maxDigits int) (value, digitCount int) {
	number, digitCount := scanDigitsBytewise(s.text[:min(maxDigits, len(s.text))])
	s.text = s.text[digitCount:]
	return int(number), digitCount
}

func (s *dateScanner) scanFraction() (nanoseconds int64) {
	if len(s.text) < 2 || !isDigit(s.text[1]) || !s.skip(".,") {
		return 0
	}
	fraction, digitCount := s.scanNumber(9)
	s.text = s.text[countDigits(s.text):]
	return int64(fraction) * int64(powersOfTen[9-digitCount])
}

// scanOffset consumes an optional Z, UTC, GMT or numeric offset, and reports whether it is well-formed.
func (s *dateScanner) scanOffset(parsed *timestamp) bool {
	if len(s.text) == 0 {
		return true
	}
	s.skipAll(" ")
	parsed.hasOffset = s.skip("Zz") || s.skipWord("utc", "gmt")
	isNegative := s.skip("-")
	if !isNegative && !s.skip("+") {
		return true
	}
	hours, digitCount := s.scanNumber(2)
	s.skip(":")
	minutes, minuteDigits := s.scanNumber(2)
	if parsed.hasOffset, parsed.offsetSeconds = true, int64(hours*3600+minutes*60); isNegative {
		parsed.offsetSeconds = -parsed.offsetSeconds
	}
	s.skipWord(" utc")
	return digitCount > 0 && minuteDigits != 1 && hours <= 23 && minutes <= 59
}

func (s *dateScanner) scanTimestamp() (timestamp, error) {
	year, month, day, err := s.scanDate()
	if err != nil {
		return timestamp{}, err
	}
	if !isValidDate(year, month, day) {
		return timestamp{}, errNoSuchDate
	}
	parsed := timestamp{seconds: DaysFromCivil(year, month, day) * secondsPerDay}
	hasHyphen := s.checksHyphen && s.skip("-")
	if hasHyphen && countDigits(s.text) != len("hhmmss") && bytes.Count(s.text[:min(len("hh:mm:"), len(s.text))], []byte(":")) != 2 {
		return timestamp{}, errors.New("the hyphen is ambiguous: it can precede a time of day or an offset; write a time such as 2024-01-31 10:00")
	}
	if hasHyphen || s.skip("Tt ,_:") {
		if s.skipAll(" "); len(s.text) > 0 && isDigit(s.text[0]) && !s.scanClock(&parsed) {
			return timestamp{}, errors.New("invalid time of day")
		}
	}
	if !s.scanOffset(&parsed) || len(s.text) > 0 {
		return timestamp{}, errDateSyntax
	}
	return parsed, nil
}

func (s *dateScanner) scanDate() (year, month, day int, err error) {
	if countDigits(s.text) == 8 {
		number, _ := s.scanNumber(8)
		return number / 10000, number / 100 % 100, number % 100, nil
	}
	if s.scanName(weekdayNames) != 0 {
		s.skipAll(", ")
	}
	var values, digitCounts [3]int // The digit count of a month name is 0.
	usesDots := false
	for index := range values {
		if index > 0 {
			usesDots = s.skip(".")
			s.skip("-/,")
			s.skipAll(" ")
		}
		if values[index], digitCounts[index] = s.scanNumber(4); digitCounts[index] > 0 {
			s.skipWord("st", "nd", "rd", "th")
		} else if values[index] = s.scanName(monthNames); values[index] == 0 || index == 2 {
			return 0, 0, 0, errDateSyntax
		}
	}
	first, second := values[0], values[1]
	switch {
	case digitCounts[0] == 4 && digitCounts[2] <= 2:
		return first, second, values[2], nil
	case digitCounts[2] != 4:
		return 0, 0, 0, errors.New("the date is ambiguous: expected a year of four digits")
	case digitCounts[0] == 0 && digitCounts[1] == 0:
		return 0, 0, 0, errDateSyntax
	case digitCounts[0] == 0:
		return values[2], first, second, nil
	case digitCounts[1] == 0 || s.order == DateOrderDayFirst || s.order == DateOrderUnknown && (usesDots || first > 12):
		return values[2], second, first, nil
	case s.order == DateOrderMonthFirst || second > 12 || first == second:
		return values[2], first, second, nil
	}
	return 0, 0, 0, errors.New("the order of day and month is ambiguous: write YYYY-MM-DD, or set date_time_input_format to best_effort_us or best_effort_day_first")
}

func (s *dateScanner) scanClock(parsed *timestamp) bool {
	hour, _ := s.scanNumber(2)
	s.skip(":")
	minute, minuteDigits := s.scanNumber(2)
	hasColon := s.skip(":")
	second, secondDigits := s.scanNumber(2)
	if secondDigits > 0 {
		parsed.nanoseconds = s.scanFraction()
	}
	s.skipAll(" \u00a0\u202f")
	if isAfternoon := s.skipWord("pm"); isAfternoon || s.skipWord("am") {
		if hour < 1 || hour > 12 {
			return false
		}
		if hour %= 12; isAfternoon {
			hour += 12
		}
	}
	parsed.seconds += int64(hour*3600 + minute*60 + second)
	return minuteDigits == 2 && (secondDigits == 2 || secondDigits == 0 && !hasColon) &&
		hour <= 23 && minute <= 59 && second <= 59
}
