package column

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var canonicalTypeNames = map[string]string{
	"bigint":                                 "Int64",
	"VARCHAR(255)":                           "String",
	"Decimal64( 6 )":                         "Decimal(18, 6)",
	"NUMERIC":                                "Decimal(10, 0)",
	"DateTime('America/New_York')":           "DateTime('America/New_York')",
	"DateTime(3)":                            "DateTime64(3)",
	"Nullable(DateTime64(6,'UTC'))":          "Nullable(DateTime64(6, 'UTC'))",
	"Enum('b' = 300, 'it''s' = -1, 'c')":     `Enum16('it\'s' = -1, 'c' = 0, 'b' = 300)`,
	"LowCardinality(Nullable(String))":       "LowCardinality(Nullable(String))",
	"Map(String,Array(FixedString(3)))":      "Map(String, Array(FixedString(3)))",
	"Tuple(`a` UInt8, \"b `c\" String)":      "Tuple(a UInt8, `b \\`c` String)",
	"Tuple(date Date, b Tuple(UUID, IPv6) )": "Tuple(date Date, b Tuple(UUID, IPv6))",
}

func TestParseTypeAcceptsAliases(t *testing.T) {
	for name, expected := range canonicalTypeNames {
		var parsed Type
		if err := parsed.UnmarshalText([]byte(name)); err != nil || parsed.String() != expected {
			t.Errorf("type %q: %s, error %v, expected %s", name, &parsed, err, expected)
		}
	}
}

func TestParseTypeRefusesInvalidNames(t *testing.T) {
	for name, expected := range map[string]errcode.Code{
		"":                             errcode.SyntaxError,
		"UInt8 x":                      errcode.SyntaxError,
		"Enum8('purchase'":             errcode.SyntaxError,
		"Strng":                        errcode.UnknownType,
		"UInt256":                      errcode.NotImplemented,
		"Decimal(39, 0)":               errcode.ArgumentOutOfBound,
		"FixedString(0)":               errcode.ArgumentOutOfBound,
		"Enum8('a' = 127, 'b')":        errcode.ArgumentOutOfBound,
		"Enum8('a' = 1, 'b' = 1)":      errcode.BadArguments,
		"DateTime('../../etc/passwd')": errcode.BadArguments,
		"Tuple(a UInt8, UInt8)":        errcode.BadArguments,
		"Nullable(Array(UInt8))":       errcode.IllegalTypeOfArgument,
		strings.Repeat("Array(", 1000): errcode.TooDeepAST,
	} {
		if _, err := ParseType(name); !errcode.Is(err, expected) {
			t.Errorf("ParseType(%.40q): error %v, expected %s", name, err, expected)
		}
	}
}

func FuzzParseType(f *testing.F) {
	for name := range canonicalTypeNames {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		parsed, err := ParseType(name)
		if err != nil {
			return
		}
		if reparsed, err := ParseType(parsed.String()); err != nil || !reparsed.Equal(parsed) {
			t.Fatalf("%s parses to %v, error %v", parsed, reparsed, err)
		}
	})
}

// WRONG-992. It is correct that the labels are `a\%` and "A", as in ClickHouse.
func TestExpectedFailureTypeStringDropsBackslashOfLabel(t *testing.T) {
	const expected = "Enum8('a%' = 1, 'x41' = 2)"
	if actual, err := ParseType(`Enum8('a\%' = 1, '\x41' = 2)`); err != nil || actual.String() != expected {
		t.Errorf("type %v and error %v, expected %s", actual, err, expected)
	}
}
