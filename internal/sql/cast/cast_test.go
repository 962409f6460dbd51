package cast

import (
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func parseType(t *testing.T, name string) *column.Type {
	t.Helper()
	parsed, err := column.ParseType(name)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestExactKeepsOrRefuses(t *testing.T) {
	const refused = ""
	for _, c := range []struct{ from, literal, to, expected string }{
		{"Int64", "255", "UInt8", "255"},
		{"Int64", "256", "UInt8", refused},
		{"Int8", "-1", "UInt64", refused},
		{"UInt64", "9223372036854775808", "Int64", refused},
		{"UInt8", "2", "Bool", refused},
		{"Float64", "3", "Int8", "3"},
		{"Float64", "3.5", "Int8", refused},
		{"Float64", "nan", "Int64", refused},
		{"Float64", "18446744073709551616", "UInt64", refused},
		{"Float64", "0.1", "Float32", "0.1"},
		{"Float64", "1e300", "Float32", refused},
		{"Float64", "0.29", "Decimal(9, 2)", "0.29"},
		{"Float64", "0.295", "Decimal(9, 2)", refused},
		{"Decimal(38, 4)", "1.25", "Decimal(3, 2)", "1.25"},
		{"Decimal(38, 4)", "10", "Decimal(3, 2)", refused},
		{"Decimal(9, 2)", "1.25", "Decimal(9, 1)", refused},
		{"Int64", "1803945600", "DateTime", "'2027-03-02 00:00:00'"},
		{"Int64", "-1", "DateTime", refused},
		{"Int64", "1709782160147", "DateTime64(3)", refused},
		{"Decimal(18, 1)", "-1709782160147", "DateTime64(6)", refused},
		{"Int64", "1803945600", "DateTime64(3)", "'2027-03-02 00:00:00.000'"},
		{"DateTime64(3)", "'2027-03-02 00:00:01.000'", "DateTime", "'2027-03-02 00:00:01'"},
		{"DateTime64(3)", "'2027-03-02 00:00:01.500'", "DateTime", refused},
		{"DateTime64(3)", "'2290-01-01 00:00:00'", "DateTime64(9)", refused},
		{"DateTime", "'2027-03-02 00:00:01'", "Date", refused},
		{"Date32", "'1969-12-31'", "Date", refused},
		{"Date", "'2149-01-01'", "DateTime", refused},
		{"String", "'b'", "Enum8('a' = 1, 'b' = 2)", "'b'"},
		{"UInt8", "3", "Enum8('a' = 1, 'b' = 2)", refused},
		{"Enum16('b' = 7)", "'b'", "Enum8('a' = 1, 'b' = 2)", "'b'"},
		{"String", "'abc'", "FixedString(2)", refused},
		{"String", "'x'", "Nullable(UInt8)", refused},
		{"Nullable(String)", "NULL", "Nullable(UInt8)", "NULL"},
		{"Nullable(UInt8)", "NULL", "UInt8", refused},
		{"IPv6", "'::1'", "IPv4", refused},
		{"Array(Nullable(Int64))", "[1,2]", "Array(UInt8)", "[1,2]"},
		{"Array(Array(Int64))", "[[1],[2,300]]", "Array(Array(UInt8))", refused},
		{"Map(String, Int64)", "{'a':1}", "Map(LowCardinality(String), Nullable(UInt8))", "{'a':1}"},
		{"Tuple(a Int64, b String)", "(1,'x')", "Tuple(b String, a UInt8)", "('x',1)"},
	} {
		from, to := parseType(t, c.from), parseType(t, c.to)
		// The value is the second row of a slice, so that row numbers and offsets are tested.
		source := column.NewVector(from)
		for range 2 {
			if _, err := textvalue.NewLiteralParser(from, textvalue.Options{})(source, []byte(c.literal)); err != nil {
				t.Fatalf("%+v: %v", c, err)
			}
		}
		actual := refused
		result, err := Exact(source.Slice(1, 2), from, to)
		if err == nil {
			actual = string(textvalue.NewLiteralFormatter(to)(nil, result, 0))
		} else if _, ok := errors.AsType[*RowError](err); !ok {
			t.Errorf("%+v: error %v, expected a RowError", c, err)
		}
		if actual != c.expected {
			t.Errorf("%+v: %q", c, actual)
		}
	}
}

func TestErrorNamesFirstFailingRowThatIsNotNull(t *testing.T) {
	source := &column.Nullable{Nulls: []uint8{1, 0, 0, 0}, Values: column.NewFixed[int64](-5, 1, 300, 400)}
	_, err := Exact(source, column.Int64.WithNullable(true), column.UInt8.WithNullable(true))
	if rowErr, ok := errors.AsType[*RowError](err); !ok || rowErr.Row != 2 {
		t.Errorf("error %v, expected one for row 2", err)
	}
}

func TestFindSupertype(t *testing.T) {
	for _, c := range [][3]string{
		{"UInt32", "Int8", "Int64"},
		{"UInt64", "Int8", ""},
		{"UInt16", "Float32", "Float32"},
		{"Int32", "Float32", "Float64"},
		{"Int64", "Float64", ""},
		{"Decimal(9, 2)", "Int32", "Decimal(18, 2)"},
		{"Date", "DateTime('Asia/Tokyo')", "DateTime('Asia/Tokyo')"},
		{"Date32", "DateTime", "DateTime64(0)"},
		{"LowCardinality(String)", "Nullable(FixedString(2))", "Nullable(String)"},
		{"Array(Nothing)", "Array(Nullable(Int8))", "Array(Nullable(Int8))"},
		{"Array(UInt8)", "Nullable(Nothing)", ""},
		{"Tuple(UInt8, String)", "Tuple(Int8, String)", "Tuple(Int16, String)"},
	} {
		actual := ""
		if result, err := FindSupertype(parseType(t, c[0]), parseType(t, c[1])); err == nil {
			actual = result.String()
		}
		if actual != c[2] {
			t.Errorf("%s and %s: %q, expected %q", c[0], c[1], actual, c[2])
		}
	}
}
