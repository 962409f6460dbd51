package layout

import (
	"math"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

func TestRowsExpireWithTheirLatestTTL(t *testing.T) {
	const never = math.MaxInt64
	for _, testCase := range []struct {
		ttl            string
		earliestTime   uint32
		expectedExpiry int64
		isAnalyzed     bool // Ranges decide, unless the expiry is near.
	}{
		{"time + INTERVAL 90 DAY", march2 - 1000, march2 + 90*secondsPerDay, true},
		{"toDate(time) + 1", march2 - 1000, march2 + secondsPerDay, true},
		{"toDateTime(time) + INTERVAL 1 HOUR", march2 - 1000, march2 + 3600, true},
		{"toTimeZone(time, 'Europe/Berlin') + INTERVAL 30 DAY", march2 - 1000, march2 + 30*secondsPerDay - 3600, true},
		{"time + INTERVAL 1 MONTH", march2 - 1000, march2 + 31*secondsPerDay, true},
		{"toStartOfMonth(time) + INTERVAL 1 MONTH", march2 - 1000, march2 + 30*secondsPerDay, true},
		{"time + toIntervalDay(toDayOfMonth(time))", march2 - 1000, march2 + 2*secondsPerDay, false},
		{"time + INTERVAL 1 DAY", 0, march2 + secondsPerDay, false},
		{"time", 0, never, false},
		{"toDate(time, 'America/New_York')", 0, never, false},
		{"toDate(time)", 1000, never, false},
		{"toDateTime64(time, 3) + INTERVAL 500 MILLISECOND", 0, never, false},
		{"time + INTERVAL 100 YEAR", march2, never, false},
		{"toStartOfDay(time + INTERVAL 100 YEAR)", march2, never, false},
		{"CAST(toDateTime64(time, 3) + INTERVAL 100 YEAR AS DateTime)", march2, never, false},
		{"toStartOfDay(toDateTime64(time, 3)) + INTERVAL 1 DAY", march2, march2 + secondsPerDay, false},
		{"addDays(time, 36500)", march2, never, false},
		{"toDateTime(toDate(time) + 50000)", march2, never, false},
		{"toDate(time) + INTERVAL 800 YEAR", march2, never, false},
		{"toDateTime64(time, 9) + INTERVAL 400 YEAR", march2, never, false},
	} {
		for _, functionVersion := range []int{0, schema.CurrentFunctionVersion} {
			expectedExpiry := testCase.expectedExpiry
			table := newTable()
			table.TTL, table.Deduplication.FollowsEngine = testCase.ttl, true
			table.TTLFunctionVersion = functionVersion
			compiled, times := mustCompile(t, table), column.NewFixed(testCase.earliestTime, march2)
			expiry, err := compiled.ComputeExpiry(t.Context(), &column.Block{RowCount: 2, Vectors: []column.Vector{times}})
			if expiry != expectedExpiry || err != nil {
				t.Errorf("%s: expiry %d, error %v, expected %d", testCase.ttl, expiry, err, expectedExpiry)
			}
			minimums, maximums := []column.Vector{times.Slice(0, 1)}, []column.Vector{times.Slice(1, 2)}
			if _, isExpired := compiled.AnalyzeExpiry(t.Context(), minimums, maximums, expiry-1); isExpired {
				t.Errorf("%s: the range is expired before its last row", testCase.ttl)
			}
			if !testCase.isAnalyzed {
				continue
			}
			mayBeExpiredBefore, _ := compiled.AnalyzeExpiry(t.Context(), minimums, maximums, expiry-2*secondsPerDay)
			if _, isExpiredAfter := compiled.AnalyzeExpiry(t.Context(), minimums, maximums, expiry+2*secondsPerDay); mayBeExpiredBefore || !isExpiredAfter {
				t.Errorf("%s: the range does not decide two days from the expiry", testCase.ttl)
			}
		}
	}
}

// checkExpiry evaluates ttl for one row with the time march2. An empty value is omitted, so that valueDefault applies.
func checkExpiry(t *testing.T, valueType, valueDefault, value, ttl string, expectsExpiry bool) {
	t.Helper()
	parsedType, err := column.ParseType(valueType)
	require.NoError(t, err)
	compiled, err := Compile(&schema.Table{TTL: ttl, Deduplication: schema.Deduplication{FollowsEngine: true}, Columns: []schema.Column{
		{ID: 1, Name: "time", Type: column.DateTime}, {ID: 2, Name: "value", Type: parsedType, Expression: valueDefault},
		{ID: 3, Name: "copy", Type: parsedType, Expression: "value"},
	}})
	if err != nil {
		t.Errorf("%s: %v", ttl, err)
		return
	}
	supplied := []column.Vector{column.NewFixed[uint32](march2), nil, nil}
	if value != "" {
		supplied[1], err = expr.EvaluateText(value, parsedType)
		require.NoError(t, err)
	}
	block, err := compiled.Complete(supplied, nil, 1, nil)
	require.NoError(t, err)
	inputs := column.MapSlice(compiled.GetTTLColumns(), func(id schema.ColumnID) column.Vector { return block.Vectors[id-1] })
	const nowSeconds = march2 + 60*366*secondsPerDay
	expiry, err := compiled.ComputeExpiry(t.Context(), &column.Block{RowCount: 1, Vectors: inputs})
	if err != nil || (expiry <= nowSeconds) != expectsExpiry {
		t.Errorf("%s with the value %q and the default %q: expiry %d, error %v, expected expiry: %t", ttl, value, valueDefault, expiry, err, expectsExpiry)
	}
	if parsedType.Nullable || parsedType.Kind >= column.KindArray {
		inputs = make([]column.Vector, len(inputs))
	}
	if mayBeExpired, isExpired := compiled.AnalyzeExpiry(t.Context(), inputs, inputs, nowSeconds); isExpired && !expectsExpiry || !mayBeExpired && expectsExpiry {
		t.Errorf("%s with the value %q: mayBeExpired %t, isExpired %t, expected expiry: %t", ttl, value, mayBeExpired, isExpired, expectsExpiry)
	}
}

func TestOverflowAtAnyStepKeepsRow(t *testing.T) {
	for _, c := range []struct{ ttl, valueType, fittingValue, overflowingValue string }{
		{"if(value > 1, toStartOfDay(addYears(time, value)), toStartOfDay(time))", "UInt8", "50", "100"},
		{"if(value = 1, time + INTERVAL 100 YEAR, time + INTERVAL 1 DAY)", "UInt8", "0", "1"},
		{"if(value = 1, toDate('2149-06-06'), time)", "UInt8", "0", "1"},
		{"greatest(value, time)", "Date", "'1970-01-01'", "'2149-06-06'"},
		{"coalesce(value, time)", "Nullable(Date)", "NULL", "'2149-06-06'"},
		{"toDate(time) + toIntervalDay(value)", "UInt32", "30", "4294967295"},
		{"time + toIntervalSecond(value)", "UInt64", "30", "18446744073709551615"},
		{"time + toIntervalSecond(value)", "Int64", "-30", "9223372036854775807"},
		{"time + toIntervalDay(value)", "Int64", "30", "4611686018427387904"},
		{"time + toIntervalDay(value)", "Float64", "30.5", "1e30"},
		{"time - toIntervalSecond(value)", "Int64", "-30", "-9223372036854775808"},
		{"addDays(toDateTime64(time, 9, 'Europe/Berlin'), value)", "UInt32", "30", "200000"},
		{"arrayMax(x -> addYears(x, value), [time])", "UInt8", "50", "100"},
		{"subtractYears(time, value)", "Int8", "-50", "-100"},
		{"time + value * value", "UInt64", "30", "4294967296"},
		{"time + toUInt16(value)", "UInt32", "65535", "65536"},
		{"time + toInt32(value)", "UInt32", "30", "4294967295"},
		{"time + intDiv(value, toInt8(2))", "UInt32", "30", "4294967295"},
		{"time + bitShiftLeft(toUInt32(1), value)", "UInt8", "10", "40"},
		{"time + arraySum(value)", "Array(UInt64)", "[1, 2]", "[18446744073709551615, 2]"},
		{"arrayMax(CAST(value AS Array(DateTime)))", "Array(Date)", "['2030-01-01']", "['2030-01-01', '2149-06-06']"},
		{"CAST(value AS Tuple(DateTime, UInt8)).1", "Tuple(Date, UInt8)", "('2030-01-01', 1)", "('2149-06-06', 1)"},
		{"makeDate(value, 1, 1) + 1", "UInt16", "2030", "9999"},
		{"toDate(value)", "UInt32", "1803945600", "100000"},
		{"toDate('2020-01-01') + toUInt8(value)", "UInt32", "30", "100000"},
		{"ifNull(toDateTimeOrNull(value), time)", "String", "'none'", "'2200-01-01 00:00:00'"},
	} {
		checkExpiry(t, c.valueType, "", c.fittingValue, c.ttl, true)
		checkExpiry(t, c.valueType, "", c.overflowingValue, c.ttl, false)
	}
	checkExpiry(t, "UInt8", "", "", "greatest(time, toDate('2149-06-06'))", false)
	checkExpiry(t, "Int64", "", "-5", "time + cityHash64(value) % 10 + intHash32(value) % 10 + bitAnd(value, 7)", true)
}

func TestOverflowOfDefaultKeepsRow(t *testing.T) {
	for _, ttl := range []string{"value", "copy + INTERVAL 1 DAY"} {
		checkExpiry(t, "DateTime", "time + INTERVAL 50 YEAR", "", ttl, true)
		checkExpiry(t, "DateTime", "time + INTERVAL 100 YEAR", "", ttl, false)
		checkExpiry(t, "DateTime", "time + INTERVAL 100 YEAR", "'2030-01-01'", ttl, true)
		checkExpiry(t, "DateTime", "toDate('2149-06-06')", "", ttl, false)
		checkExpiry(t, "DateTime", "now() + INTERVAL 100 YEAR", "", ttl, false)
		checkExpiry(t, "DateTime", "now()", "'2030-01-01'", ttl, true)
		checkExpiry(t, "DateTime", "toDateTime(concat('x', toString(time)))", "'2030-01-01'", ttl, true)
	}
}

func TestTTLCanMentionEliminatedColumn(t *testing.T) {
	checkExpiry(t, "DateTime", "", "'2030-01-01'", "coalesce(value, time + INTERVAL 30 DAY)", true)
}
