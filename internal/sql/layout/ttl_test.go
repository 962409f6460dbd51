package layout

import (
	"math"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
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
		{"time + INTERVAL 100 YEAR", march2, march2 + 36524*secondsPerDay, false},
		{"toStartOfDay(time + INTERVAL 100 YEAR)", march2, march2 + 36524*secondsPerDay, false},
		{"CAST(toDateTime64(time, 3) + INTERVAL 100 YEAR AS DateTime)", march2, march2 + 36524*secondsPerDay, false},
		{"toStartOfDay(toDateTime64(time, 3)) + INTERVAL 1 DAY", march2, march2 + secondsPerDay, false},
		{"addDays(time, 36500)", march2, march2 + 36500*secondsPerDay, false},
		{"toDateTime(toDate(time) + 50000)", march2, march2 + 50000*secondsPerDay, false},
		{"toDate(time) + INTERVAL 800 YEAR", march2, march2 + 2*146097*secondsPerDay, false},
		{"toDateTime64(time, 9) + INTERVAL 400 YEAR", march2, march2 + 146097*secondsPerDay, false},
	} {
		table := newTable()
		table.TTL = testCase.ttl
		compiled, times := mustCompile(t, table), column.NewFixed(testCase.earliestTime, march2)
		expiry, err := compiled.ComputeExpiry(&column.Block{RowCount: 2, Vectors: []column.Vector{times}})
		if expiry != testCase.expectedExpiry || err != nil {
			t.Errorf("%s: expiry %d, error %v, expected %d", testCase.ttl, expiry, err, testCase.expectedExpiry)
		}
		minimums, maximums := []column.Vector{times.Slice(0, 1)}, []column.Vector{times.Slice(1, 2)}
		if _, isExpired := compiled.AnalyzeExpiry(minimums, maximums, expiry-1); isExpired {
			t.Errorf("%s: the range is expired before its last row", testCase.ttl)
		}
		if !testCase.isAnalyzed {
			continue
		}
		mayBeExpiredBefore, _ := compiled.AnalyzeExpiry(minimums, maximums, expiry-2*secondsPerDay)
		if _, isExpiredAfter := compiled.AnalyzeExpiry(minimums, maximums, expiry+2*secondsPerDay); mayBeExpiredBefore || !isExpiredAfter {
			t.Errorf("%s: the range does not decide two days from the expiry", testCase.ttl)
		}
	}
}
