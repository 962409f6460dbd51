// Package vectortest generates and compares vectors of every type, for tests of storage and sorting.
package vectortest

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// ListTypes returns a type for every kind of vector, and several nestings.
func ListTypes(t testing.TB) []*column.Type {
	var types []*column.Type
	for _, name := range []string{
		"Bool", "UInt8", "UInt16", "UInt32", "UInt64", "Int8", "Int16", "Int32", "Int64", "Float32", "Float64",
		"Decimal(9, 2)", "Decimal(18, 6)", "Decimal(38, 10)", "Date", "Date32", "DateTime('Europe/Berlin')",
		"DateTime64(3, 'UTC')", "String", "LowCardinality(String)", "FixedString(3)", "UUID", "IPv4", "IPv6",
		`Enum8('a' = 1, 'b\'c' = -2)`, "Enum16('a' = 1000)", "Nullable(UInt64)", "Nullable(Int8)", "Nullable(Float64)",
		"Nullable(UUID)", "LowCardinality(Nullable(String))", "Array(UInt32)", "Array(String)", "Array(Float32)",
		"Array(Array(Nullable(Int16)))", "Map(LowCardinality(String), String)", "Map(UInt8, Array(String))",
		"Tuple(a Int32, b Nullable(String))", "Array(Tuple(String, Decimal(38, 0)))",
	} {
		parsed, err := column.ParseType(name)
		if err != nil {
			t.Fatal(err)
		}
		types = append(types, parsed)
	}
	return types
}

// Generate returns rowCount rows of type t, from a distribution that is itself chosen at random.
func Generate(random *rand.Rand, t *column.Type, rowCount int) column.Vector {
	switch vector := column.NewVector(t).(type) {
	case *column.Nullable:
		nullShare := []float64{0, 0.1, 0.9, 1}[random.IntN(4)]
		for range rowCount {
			vector.Nulls = append(vector.Nulls, column.ToByte(random.Float64() < nullShare))
		}
		vector.Values = Generate(random, t.WithNullable(false), rowCount)
		return vector
	case *column.Array:
		vector.Offsets[0] = random.Uint32N(3)
		for row, limit := 0, 1+random.Uint32N(5); row < rowCount; row++ {
			vector.Offsets = append(vector.Offsets, vector.Offsets[row]+random.Uint32N(limit))
		}
		vector.Elements = Generate(random, t.ElementType(), int(vector.Offsets[rowCount]))
		return vector
	case *column.Tuple:
		for index, element := range t.Elements {
			vector.Fields[index] = Generate(random, element, rowCount)
		}
		return vector
	case *column.Strings:
		return generateStrings(random, t, rowCount)
	case *column.Fixed[float32]:
		return column.NewFixed(generateFloats[float32](random, rowCount)...)
	case *column.Fixed[float64]:
		return column.NewFixed(generateFloats[float64](random, rowCount)...)
	default:
		fixed, nextLow, nextHigh := vector.(column.FixedWidth), newSequence(random), newSequence(random)
		for range rowCount {
			copy(fixed.Extend(1), binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, nextLow()), nextHigh()))
		}
		return fixed
	}
}

// newSequence returns a source of integers with one of the patterns that the encodings exploit.
func newSequence(random *rand.Rand) func() uint64 {
	current := []uint64{0, random.Uint64(), math.MaxUint64 - 100, 1<<63 - 50}[random.IntN(4)]
	shift, seed := random.IntN(64), random.Uint64()
	getOffset := func() uint64 { return random.Uint64() >> shift }
	getSkewed := func() uint64 { return uint64(math.Pow(float64(2+seed%5000), random.Float64())) * (seed | 1) }
	return []func() uint64{
		func() uint64 { return current },
		random.Uint64,
		func() uint64 { return current + getOffset() },
		func() uint64 { return current + random.Uint64N(100)*(seed%1000) },
		func() uint64 { current += getOffset(); return current },
		func() uint64 { current += random.Uint64N(7) - 4; return current },
		getSkewed,
		func() uint64 {
			if random.IntN(1+4*shift) == 0 {
				current = random.Uint64()
			}
			return current
		},
	}[random.IntN(8)]
}

func generateFloats[T float32 | float64](random *rand.Rand, rowCount int) []T {
	specials := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 0, math.MaxFloat32, 1e-40}
	values, next := make([]T, rowCount), newSequence(random)
	divisor, specialShare := []float64{1, 100, 1e4, math.Pi}[random.IntN(4)], []float64{0, 0, 0.0005, 0.3}[random.IntN(4)]
	for row := range values {
		if values[row] = T(float64(int16(next())) / divisor); random.Float64() < specialShare {
			values[row] = T(specials[random.IntN(len(specials))])
		}
	}
	return values
}

func generateStrings(random *rand.Rand, t *column.Type, rowCount int) column.Vector {
	length := t.Length
	if t.Kind == column.KindIPv6 {
		length = 16
	}
	values, next, style := column.NewStrings(), newSequence(random), random.IntN(5)
	for range rowCount {
		number := next()
		raw := string(binary.LittleEndian.AppendUint64(nil, number))
		switch {
		case length > 0:
			values.AppendString(strings.Repeat(raw, length)[:length])
		case style == 0:
			values.AppendString(raw[:number%9])
		case style == 1:
			values.AppendString(strings.Repeat("\x00", int(number%11)) + strings.Repeat("a", int(number/11%3)))
		case style == 2:
			values.AppendString(strings.Repeat(fmt.Sprintf(`{"level":"info","id":%d}`, number%977), int(number%7)))
		default:
			values.AppendString(fmt.Sprintf("https://example.org/%d/é/%x%s", number%100, number, raw[:number%4001/4000]))
		}
	}
	if rowCount == 0 || random.IntN(2) == 0 {
		return values
	}
	dictionary := &column.Dictionary{Values: values.Slice(0, 1+random.IntN(rowCount)>>random.IntN(12)).(*column.Strings)}
	for range rowCount {
		dictionary.Codes = append(dictionary.Codes, random.Uint32N(uint32(dictionary.Values.Len())))
	}
	return dictionary
}

// AppendRow appends a byte string that is equal for two rows exactly if their values are equal bit for bit.
func AppendRow(buffer []byte, vector column.Vector, row int) []byte {
	switch v := vector.(type) {
	case *column.Nullable:
		if buffer = append(buffer, v.Nulls[row]); v.Nulls[row] != 0 {
			return buffer
		}
		return AppendRow(buffer, v.Values, row)
	case *column.Array:
		buffer = binary.AppendUvarint(buffer, uint64(v.Offsets[row+1]-v.Offsets[row]))
		for element := v.Offsets[row]; element < v.Offsets[row+1]; element++ {
			buffer = AppendRow(buffer, v.Elements, int(element))
		}
		return buffer
	case *column.Tuple:
		for _, field := range v.Fields {
			buffer = AppendRow(buffer, field, row)
		}
		return buffer
	case column.StringVector:
		return append(binary.AppendUvarint(buffer, uint64(len(v.Get(row)))), v.Get(row)...)
	default:
		fixed := vector.(column.FixedWidth)
		return append(buffer, fixed.Bytes()[row*fixed.Width():][:fixed.Width()]...)
	}
}

// CheckEqual fails the test unless the vectors have the same rows.
func CheckEqual(t testing.TB, description string, actual, expected column.Vector) {
	t.Helper()
	if actual.Len() != expected.Len() {
		t.Fatalf("%s: %d rows, expected %d", description, actual.Len(), expected.Len())
	}
	var actualRow, expectedRow []byte
	for row := range expected.Len() {
		actualRow, expectedRow = AppendRow(actualRow[:0], actual, row), AppendRow(expectedRow[:0], expected, row)
		if !slices.Equal(actualRow, expectedRow) {
			t.Fatalf("%s: row %d is %.200q, expected %.200q", description, row, actualRow, expectedRow)
		}
	}
}
