package layout

import (
	"math"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

func TestStoredExpressionsKeepValuesOfFormat2(t *testing.T) {
	formatDeclared := func(text string) string {
		expression, err := sql.ParseExpression(text)
		require.NoError(t, err)
		return sql.FormatExpression(expression)
	}
	for _, test := range []struct {
		stored   string
		expected uint8
	}{
		{"count <=> 1 = 0", 0},
		{"isNull(accurateCastOrNull(toFloat64(count), 'DateTime64(1)'))", 1},
		{"arraySum(arrayConcat([false], [toUInt8(count)]))", 1},
		{"toYear(toDateTime64(concat(toString(count), '3072000000'), 3)) = 2701", 1},
		{"toYear(transform(count, [2], [toDateTime64('63072000000', 3)], toDateTime64(0, 3))) = 3968", 1},
		{"toYear(toDateTime(toDate(count - 2), 'Europe/Berlin')) = 2106", 1},
		{"toYear(greatest(toDate(65533 + count), toDateTime(0))) = 2013", 1},
		{"isNull(toDateTime64OrNull(concat('170669520012', toString(count)), 3))", 1},
		{"toDate(65533 + count) IN (toDate32('1969-12-31'))", 1},
		{"isNull((count, 1) = (100, NULL))", 1},
		{"length(if(count = 2, toFixedString('a', 3), 'b'))", 1},
		{"revision() + count = 54462", 1},
		{"toHour(parseDateTimeBestEffort(concat('2024031', toString(count), '-143045'))) = 11", 1},
		{"isNull(accurateCastOrNull(16777215 + count, 'Float32'))", 0},
		{"positionCaseInsensitiveUTF8(repeat('ẞ', count), 'ß')", 0},
		{"length(toString(fromUnixTimestamp64Second(1700000000000 + count))) = 20", 1},
		{"length(formatDateTime(fromUnixTimestamp64Second(1700000000000 + count), '%Y'))", 5},
		{"position(toTypeName(CAST(tuple(count) AS Tuple(p Int8))), 'p ')", 7},
		{"toUnixTimestamp(toDate(count), 'Europe/Berlin') = 169200", 1},
		{formatDeclared("count <=> 1 = 0"), 1},
		{formatDeclared(formatDeclared("count <=> (1 = 0)")), 0},
		{formatDeclared(formatDeclared("(count IS DISTINCT FROM 1) <=> 0")), 0},
	} {
		table := newTable(test.stored)
		table.Columns[0].Expression, table.Deduplication.FirstAddedColumnID = test.stored, 1
		compiled, counts := mustCompile(t, table), column.NewFixed[int8](2)
		values, err := compiled.ComputeDefault(t.Context(), 1, []column.Vector{counts}, 1)
		require.NoError(t, err)
		partitions, err := compiled.SplitByPartition(&column.Block{RowCount: 1, Vectors: []column.Vector{3: counts}})
		require.NoError(t, err)
		if actual := column.GetValues[uint8](values)[0]; actual != test.expected || partitions[0].ID != string('0'+rune(test.expected)) {
			t.Errorf("%s: default %d, partition %s; expected %d", test.stored, actual, partitions[0].ID, test.expected)
		}
	}
}

func TestTTLKeepsDefaultThatFormat2Wrapped(t *testing.T) {
	compiled := mustCompile(t, &schema.Table{TTL: "expiry", Deduplication: schema.Deduplication{FollowsEngine: true}, Columns: []schema.Column{
		{ID: 1, Name: "at", Type: column.DateTime}, {ID: 2, Name: "last_day", Type: column.Date},
		{ID: 3, Name: "expiry", Type: column.DateTime, Expression: "if(last_day > toDate(at), last_day, at)"},
	}})
	for day, expected := range map[uint16]int64{math.MaxUint16: math.MaxInt64, 1: 86400} {
		inputs := []column.Vector{column.NewFixed[uint32](1), column.NewFixed(day)}
		stored := column.NewFixed(uint32(day) * 86400)
		if actual, err := compiled.ComputeExpiry(t.Context(), &column.Block{RowCount: 1, Vectors: append(inputs, stored)}); actual != expected || err != nil {
			t.Errorf("day %d: expiry %d and error %v, expected %d", day, actual, err, expected)
		}
	}
}
