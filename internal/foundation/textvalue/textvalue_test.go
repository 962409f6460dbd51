package textvalue

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// spellingCase has the canonical text of the input, or an empty string if the input is refused.
type spellingCase struct {
	typeName, input, expected string
}

var strictCases = []spellingCase{
	{"Int8", "-128", "-128"}, {"Int8", "128", ""}, {"Int8", "-129", ""}, {"UInt8", "+007", "7"}, {"UInt8", "-0", "0"},
	{"UInt8", "-1", ""}, {"UInt8", " 1", ""}, {"UInt8", "1.0", ""}, {"UInt8", "", ""},
	{"UInt64", "18446744073709551615", "18446744073709551615"}, {"UInt64", "18446744073709551616", ""},
	{"Int64", "-9223372036854775808", "-9223372036854775808"}, {"Int64", "9223372036854775808", ""},
	{"Float64", "1e21", "1e21"}, {"Float64", "1e20", "100000000000000000000"}, {"Float64", "0.00000015", "1.5e-7"},
	{"Float64", "-0", "-0"}, {"Float64", ".5", "0.5"}, {"Float64", "-NaN", "nan"}, {"Float64", "-Infinity", "-inf"},
	{"Float64", "0x10", ""}, {"Float64", "1_0", ""}, {"Float64", "1e400", ""}, {"Float32", "123456792", "123456790"},
	{"Float32", "0.000001", "0.000001"}, {"Decimal(5, 2)", "-999.999", "-999.99"}, {"Decimal(5, 2)", "1000", ""},
	{"Decimal(5, 2)", "5e-2", "0.05"}, {"Decimal(5, 2)", "1.10", "1.1"}, {"Decimal(5, 2)", ".", ""},
	{"Decimal(38, 0)", "-" + strings.Repeat("9", 38), "-" + strings.Repeat("9", 38)}, {"Decimal(38, 0)", "1e38", ""},
	{"Date", "2149-06-06", "2149-06-06"}, {"Date", "2149-06-07", ""}, {"Date", "1969-12-31", ""}, {"Date", "2023-02-29", ""},
	{"Date", "2024/1/5", "2024-01-05"}, {"Date", "20240105", "2024-01-05"}, {"Date", "45356", ""},
	{"Date", "13/01/2024", "2024-01-13"}, {"Date", "01/13/2024", "2024-01-13"}, {"Date", "01/02/2024", ""}, {"Date", "1.2.24", ""},
	{"Date32", "1900-01-01", "1900-01-01"}, {"Date32", "2300-01-01", ""},
	{"DateTime", "Fri, 5th Jan 2024 12:30 AM GMT", "2024-01-05 00:30:00"}, {"DateTime", "20240105T013000-0130", "2024-01-05 03:00:00"},
	{"DateTime", "05/Jan/2024:01:02:03 +0100", "2024-01-05 00:02:03"}, {"DateTime", "2024-01-05 24:00:00", ""},
	{"DateTime", "2024-01-05 01:02:03 EST", ""}, {"DateTime", "4294967295", "2106-02-07 06:28:15"}, {"DateTime", "4294967296", ""},
	{"DateTime('America/New_York')", "2021-03-14 02:30:00", "2021-03-14 01:30:00"},
	{"DateTime64(1)", "-0.5", "1969-12-31 23:59:59.5"}, {"DateTime64(9)", "2263-01-01", ""},
	{"DateTime64(6)", "1706695200123456789", "2024-01-31 10:00:00.123456"}, {"DateTime64(3)", "0001-01-01 00:00:00,1", "0001-01-01 00:00:00.100"},
	{"FixedString(2)", "a", "a\x00"}, {"FixedString(2)", "abc", ""}, {"Bool", "ON", "true"},
	{"Enum8('a' = 1)", "1", "a"}, {"Enum8('a' = 1)", "A", ""}, {"Enum8('a' = 1)", "257", ""},
	{"UUID", "00112233-4455-6677-8899-AABBCCDDEEFF", "00112233-4455-6677-8899-aabbccddeeff"}, {"UUID", "00112233+4455-6677-8899-aabbccddeeff", ""},
	{"IPv4", "::1", ""}, {"IPv6", "1.2.3.4", "::ffff:1.2.3.4"}, {"IPv6", "::102:304", "::1.2.3.4"}, {"IPv6", "fe80::1%eth0", ""},
	{"Nullable(UInt8)", `\N`, `\N`}, {"Array(String)", `[ 'a''\x41' , '' ]`, `['a\'A','']`}, {"Array(String)", "[a]", ""},
	{"Array(UInt8)", "[1,NULL]", ""}, {"Array(UInt8)", "[1]]", ""}, {"Tuple(UInt8, UInt8)", "(1)", ""},
	{"Map(String, Nullable(Date))", "{'a':NULL,'b':1}", "{'a':NULL,'b':'1970-01-02'}"},
}

var lenientCases = []spellingCase{
	{"Int32", " 1 ", "1"}, {"Int32", "1.0", "1"}, {"Int32", "1.5e3", "1500"}, {"Int32", "1,234,567", "1234567"},
	{"Int32", "TRUE", "1"}, {"Int32", "1.000", ""}, {"Int32", "1,5", ""}, {"Int32", "1e10", ""}, {"Int32", "\u22125", "-5"},
	{"Float64", "1,5", "1.5"}, {"Float64", "0,125", "0.125"}, {"Float64", "1,234", ""}, {"Float64", "1,234.5", "1234.5"},
	{"Float64", "2 750,125", "2750.125"}, {"Float64", "2 750.125", "2750.125"}, {"Int32", "2 750,125", ""}, {"Float64", "1.234 567,5", ""},
	{"Float64", "1\u00a0234,5", "1234.5"}, {"Decimal(9, 2)", "1.234.567,8", "1234567.8"}, {"Enum8('a' = 1)", " A", "a"},
}

func TestSpellings(t *testing.T) {
	for index, c := range slices.Concat(strictCases, lenientCases) {
		valueType, err := column.ParseType(c.typeName)
		if err != nil {
			t.Fatal(err)
		}
		vector, actual := column.NewVector(valueType), ""
		if err = NewParser(valueType, Options{Lenient: index >= len(strictCases)})(vector, []byte(c.input)); err == nil {
			actual = string(NewFormatter(valueType)(nil, vector, 0))
		}
		if actual != c.expected || err != nil && (vector.Len() != 0 || !errcode.Is(err, errcode.CannotParseText)) {
			t.Errorf("%s %q: %q, %d rows, error %v, expected %q", c.typeName, c.input, actual, vector.Len(), err, c.expected)
		}
	}
}

func checkScanners(t *testing.T, text string) {
	padded := []byte(text + strings.Repeat(",", 30))
	digits := text[:countDigits([]byte(text))]
	expected, err := strconv.ParseUint(digits, 10, 64)
	if value, length := ScanDigits(padded); err != nil && length != 0 || err == nil && (value != expected || length != len(digits)) {
		t.Fatalf("ScanDigits(%q) = %d, %d", text, value, length)
	}
	for _, bitSize := range []int{32, 64} {
		if value, length := ScanFloat(padded, bitSize); length > 0 {
			if bitSize == 32 {
				value = float64(float32(value))
			}
			if expected, err := strconv.ParseFloat(text[:length], bitSize); err != nil || math.Float64bits(value) != math.Float64bits(expected) {
				t.Fatalf("ScanFloat(%q, %d) = %v, expected %v", text, bitSize, value, expected)
			}
		}
	}
	if seconds, ok := ScanDateTime(padded); ok {
		if expected, err := time.Parse(time.DateTime, text[:10]+" "+text[11:DateTimeLength]); err != nil || seconds != expected.Unix() {
			t.Fatalf("ScanDateTime(%q) = %d, expected %v, error %v", text, seconds, expected, err)
		}
	}
}

func TestScannersMatchStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		number := strconv.FormatUint(random.Uint64()>>random.IntN(64), 10)
		point := random.IntN(len(number))
		checkScanners(t, number+"0123456789"[point%10:][:point%2])
		checkScanners(t, number[:point]+"."+number[point:])
		// Near the midpoint of two Float32 values, rounding twice goes wrong.
		lower := float32(random.Float64() * 1000)
		midpoint := (float64(lower) + float64(math.Nextafter32(lower, 2000))) / 2
		checkScanners(t, strconv.FormatFloat(midpoint, 'f', 12+random.IntN(6), 64))
	}
}

func TestCalendarMatchesStandardLibrary(t *testing.T) {
	for days := int64(-800_000); days < 3_000_000; days += 1 + max(days, -days)/100_000*17 {
		date := time.Unix(days*secondsPerDay, 0).UTC()
		year, month, day := CivilFromDays(days)
		if year != date.Year() || month != int(date.Month()) || day != date.Day() || DaysFromCivil(year, month, day) != days ||
			(day == GetDaysInMonth(year, month)) != (date.AddDate(0, 0, 1).Day() == 1) {
			t.Fatalf("day %d is %d-%d-%d, expected %v", days, year, month, day, date)
		}
	}
}

func TestZonesMatchStandardLibrary(t *testing.T) {
	for _, name := range []string{"America/New_York", "Australia/Lord_Howe", "Pacific/Apia", "Asia/Kathmandu", "Etc/GMT+5"} {
		zone, err := LoadZone(name)
		if err != nil {
			t.Fatal(err)
		}
		for seconds := int64(zoneTableStart - 1e6); seconds < zoneTableEnd+1e6; seconds += 100_003 {
			_, expected := time.Unix(seconds, 0).In(zone.Location).Zone()
			localSeconds := seconds + zone.GetOffset(seconds)
			if earliest := zone.ToUnix(localSeconds); localSeconds != seconds+int64(expected) || earliest > seconds || earliest+zone.GetOffset(earliest) != localSeconds {
				t.Fatalf("%s at %d: local time %d converts back to %d, expected offset %d", name, seconds, localSeconds, earliest, expected)
			}
		}
	}
	for _, name := range []string{"Local", "Mars/Olympus", "Europe//Berlin"} {
		if _, err := LoadZone(name); !errcode.Is(err, errcode.BadArguments) {
			t.Errorf("zone %s: error %v", name, err)
		}
	}
}

// FuzzParser checks that the text of an accepted value is a fixed point, and that an error appends nothing.
func FuzzParser(f *testing.F) {
	types := vectortest.ListTypes(f)
	for index, c := range slices.Concat(strictCases, lenientCases) {
		typeIndex := slices.IndexFunc(types, func(t *column.Type) bool { return strings.HasPrefix(t.String(), c.typeName[:4]) })
		f.Add(uint8(typeIndex), index%2 == 0, index%3 == 0, c.input)
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, isLenient, isNumberLiteral bool, text string) {
		checkScanners(t, text)
		valueType := types[int(typeIndex)%len(types)]
		vector, format := column.NewVector(valueType), NewLiteralFormatter(valueType)
		if NewParser(valueType, Options{Lenient: isLenient, NumberLiteral: isNumberLiteral})(vector, []byte(text)) != nil {
			if vector.SizeBytes() != 0 {
				t.Fatalf("%s %q: the error left %d bytes", valueType, text, vector.SizeBytes())
			}
			return
		}
		literal := format(nil, vector, 0)
		rest, err := NewLiteralParser(valueType, Options{})(vector, literal)
		// A count of ticks can be outside the years that have four digits.
		if valueType.Kind != column.KindDateTime64 && (err != nil || len(rest) > 0 || string(format(nil, vector, 1)) != string(literal)) {
			t.Fatalf("%s %q: the literal %s does not parse back: rest %q, error %v", valueType, text, literal, rest, err)
		}
	})
}
