package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// The expected values are the results of 7db1556.
func TestColumnsOfFormat1KeepTheirValues(t *testing.T) {
	for _, c := range []struct{ expression, expected string }{
		{`toDateTimeOrNull('2024-03-01T12:30:45Z')`, "2024-03-01 12:30:45"},
		{`toDateOrNull('2024-03-01T12:30:45Z')`, "2024-03-01"},
		{`toDateTime64OrZero('1 March 2024 10:00', 3)`, "2024-03-01 10:00:00.000"},
		{`CAST('1 March 2024' AS Nullable(Date))`, "2024-03-01"},
		{`parseDateTimeBestEffortOrNull('202403')`, "1970-01-03 08:13:23"},
		{`toDateTime('202403')`, "1970-01-03 08:13:23"},
		{`toDateTime('2020-01-01') > '202403'`, "1"},
		{`toDate32OrZero('x')`, "1970-01-01"},
		{`cityHash64(1, [1])`, "12642990100955474044"},
		{`sipHash64('a', [[1, 2], [3]], (1, ['b']))`, "2620076963178889187"},
		{`cityHash64([1, 2], 3)`, "13600197789296330780"},
		{`isNotDistinctFrom((1, NULL), (1, NULL))`, "0"},
		{`arraySlice([1, 2, 3], 2, CAST(NULL AS Nullable(UInt8)))`, "[]"},
		{`least(1., nan, 2.)`, "2"},
		{`greatest(1., 2., nan)`, "nan"},
		{`lengthUTF8('a\x80\x80')`, "3"},
		{`substringUTF8('\xe2ab', 2, 1)`, "a"},
		{`positionUTF8('\x80\x80a', 'a')`, "3"},
		{`positionCaseInsensitiveUTF8('\x80\x80Ä', 'ä')`, "3"},
		{`lowerUTF8('ΟΔΟΣ İ')`, "οδοσ i"},
		{`upperUTF8('ﬁß')`, "ﬁSS"},
		{`extractAll('aaa', '^a')`, "['a','a','a']"},
		{`splitByRegexp('^a', 'aab')`, "['','','b']"},
		{`accurateCastOrNull(toDecimal32(1.5, 1), 'UInt8')`, "NULL"},
		{`accurateCastOrNull(2, 'Bool')`, "NULL"},
		{`arrayAvg([toDecimal32(1, 0), toDecimal32(2, 0)])`, "1.5"},
		{`arrayPushFront([toDateTime(0, 'Asia/Tokyo')], toDateTime(0, 'UTC'))`, "['1970-01-01 00:00:00','1970-01-01 00:00:00']"},
		{`cutWWW('//www.a')`, "//a"},
		{`cutWWW('user@www.example.com')`, "user@example.com"},
		{`toStartOfInterval(toDateTime64(-0.0015, 6), INTERVAL 1 MILLISECOND)`, "1969-12-31 23:59:59.999"},
		{`log2(1.0000001)`, "1.442694970155145e-7"},
		{`moduloOrZero(1.5, 0)`, "0"},
		{`toDateTime(1000) % toInt8(-3)`, "232"},
		{`toIPv4OrNull('1.2.3.04')`, "NULL"},
		{`toUnixTimestamp(-1)`, "0"},
		{`unhex('41zz42')`, "A"},
		{`formatReadableQuantity(1e28)`, "10000.00 septillion"},
		{`timezoneOf(CAST(NULL AS Nullable(DateTime)))`, "NULL"},
	} {
		table := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "added", Type: column.String, Expression: "ifNull(toString(" + c.expression + "), 'NULL')"}}}
		values, err := mustCompile(t, table).ComputeDefault(t.Context(), 1, nil, 1)
		require.NoError(t, err)
		if actual := string(values.(column.StringVector).Get(0)); actual != c.expected {
			t.Errorf("%s is %q, expected %q", c.expression, actual, c.expected)
		}
	}
}

func TestNewRowsAndColumnsUseCurrentFunctions(t *testing.T) {
	const expression = "isNull(toDateTimeOrNull('2024-03-01T12:30:45Z'))"
	compiled := mustCompile(t, &schema.Table{Deduplication: schema.Deduplication{FirstAddedColumnID: 2}, Columns: []schema.Column{
		{ID: 1, Name: "earlier", Type: column.UInt8, Expression: expression}, {ID: 2, Name: "later", Type: column.UInt8, Expression: expression},
	}})
	inserted, err := compiled.Complete(make([]column.Vector, 2), nil, 1, nil)
	require.NoError(t, err)
	computed, err := compiled.ComputeDefault(t.Context(), 2, nil, 1)
	require.NoError(t, err)
	for index, values := range append(inserted.Vectors, computed) {
		if column.GetValues[uint8](values)[0] != 1 {
			t.Errorf("vector %d has the value of format 1", index)
		}
	}
}
