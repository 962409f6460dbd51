package vectortest

import (
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// VisitWidenings calls visit for many pairs of distinct types for which column.CanWiden holds, with random valid values of the first.
func VisitWidenings(t testing.TB, visit func(from, to *column.Type, values column.Vector)) {
	types := ListTypes(t)
	for _, name := range []string{
		"Decimal(5, 2)", "Decimal(20, 0)", "DateTime('UTC')", "DateTime64(3, 'Europe/Berlin')", "DateTime64(8)", "DateTime64(9)", "Nullable(String)",
		`Enum8('a' = 1, 'b\'c' = -2, '1' = -7)`, `Enum16('a' = 1, 'b\'c' = -2, 'd' = 300)`, `Nullable(Enum8('a' = 1, 'b\'c' = -2))`, "Nullable(Decimal(38, 12))",
		"LowCardinality(UInt32)", "Array(Nullable(Int64))", "Array(LowCardinality(String))", "Array(Float64)", `Array(Enum8('a' = 1))`,
		"Array(Array(Nullable(Float64)))", "Map(String, Nullable(String))", "Tuple(a Int64, b LowCardinality(Nullable(String)))",
	} {
		parsed, err := column.ParseType(name)
		require.NoError(t, err)
		types = append(types, parsed)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, from := range types {
		for _, to := range types {
			if from != to && column.CanWiden(from, to) {
				values := Generate(random, from, 300)
				limitValues(values, from)
				visit(from, to, values)
			}
		}
	}
}

// limitValues puts the values of vector into the range of t.
func limitValues(vector column.Vector, t *column.Type) {
	switch v := vector.(type) {
	case *column.Nullable:
		limitValues(v.Values, t)
	case *column.Array:
		limitValues(v.Elements, t.ElementType())
	case *column.Tuple:
		for index, field := range v.Fields {
			limitValues(field, t.Elements[index])
		}
	case *column.Fixed[uint8]:
		limitIntegers(v.Values, t)
	case *column.Fixed[int8]:
		limitIntegers(v.Values, t)
	case *column.Fixed[int16]:
		limitIntegers(v.Values, t)
	case *column.Fixed[int32]:
		limitIntegers(v.Values, t)
	case *column.Fixed[int64]:
		limitIntegers(v.Values, t)
	case *column.Fixed[column.Int128]:
		for row := 0; row < v.Len() && t.Kind == column.KindDecimal; row++ {
			_, v.Values[row] = v.Values[row].QuoRem(column.PowerOfTen128(t.Precision))
		}
	}
}

func limitIntegers[T uint8 | int8 | int16 | int32 | int64](values []T, t *column.Type) {
	for row, value := range values {
		switch {
		case t.Kind.IsEnum():
			values[row] = T(t.EnumValues[uint64(value)%uint64(len(t.EnumValues))].Value)
		case t.Kind == column.KindBool:
			values[row] &= 1
		case t.Kind == column.KindDecimal:
			values[row] %= T(column.PowerOfTen128(t.Precision).Low)
		case t.Kind == column.KindDateTime64:
			values[row] %= T(2_000_000_000 * column.PowerOfTen128(t.Scale).Low)
		}
	}
}
