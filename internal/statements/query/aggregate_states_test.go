package query

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// Large values reach an aggregate function a few at a time, so a memory limit ends it first. Without one, the offsets do.
func TestAggregateOfMoreThan4GiBIsRefused(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	for _, call := range []string{"groupArray(s)", "any(s)", "anyLast(s)", "min(s)", "max(s)", "argMin(s, number)", "argMax(s, number)"} {
		text := "WITH repeat('x', 1000000) AS s SELECT length(" + call + ") FROM numbers(5000) GROUP BY number" +
			" SETTINGS max_memory_usage = 20000000"
		if _, _, err := node.runFormatted(text, "TSV"); !errcode.Is(err, errcode.MemoryLimitExceeded) {
			t.Errorf("%s: error %v, expected code %d", call, err, errcode.MemoryLimitExceeded)
		}
	}
	err := operator.CatchPanic(func() error {
		column.Repeat(column.NewStrings(strings.Repeat("x", 1_000_000)), 0, 5000)
		return nil
	})
	checkError(t, err, errcode.MemoryLimitExceeded, "4294967295")
}

func TestSketchesAreMergedAcrossShards(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	const rows = "SELECT number % 3 AS k, nullIf(intDiv(number, 3), 7) AS v FROM numbers(60000)"
	c.createTable("CREATE TABLE timings ENGINE = MergeTree PARTITION BY k ORDER BY (k) AS\n" + rows)
	const calls = "SELECT uniqHLL12(v), uniqCombined(v), uniqCombined64If(15)(v, v < 100), quantilesTiming(0.5, 0.999)(v), " +
		"round(quantileTDigest(0.99)(v), -1) FROM "
	expected, _, err := c.nodes["s1r1"].runFormatted(calls+"("+rows+") GROUP BY k WITH TOTALS ORDER BY k", "TSV")
	require.NoError(t, err)
	if actual, _, err := c.nodes["s1r1"].runFormatted(calls+"timings GROUP BY k WITH TOTALS ORDER BY k", "TSV"); actual != expected || err != nil {
		t.Errorf("result %q, error %v; expected %q", actual, err, expected)
	}
}
