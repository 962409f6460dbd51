package query

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// ClickHouse fails or has another result for these, or they need several shards.
func TestPlansBeyondClickHouse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE t ENGINE = MergeTree PARTITION BY n % 1 ORDER BY (n) AS SELECT number AS n, n > 0 AS is_positive, toUInt8(n) AS code FROM numbers(4)")
	for text, expected := range map[string]string{
		"SELECT hostName() AS host, count() FROM t GROUP BY ALL ORDER BY host":                                         "s1r1 2 s2r1 2",
		"SELECT a.n FROM t AS a JOIN t AS b USING code WHERE b.is_positive AND intDiv(1, a.n) = 1":                     "1",
		"SELECT a.n FROM t AS a JOIN t AS b USING code WHERE a.is_positive AND intDiv(1, b.n) = 1":                     "1",
		"SELECT a.n FROM t AS a JOIN t AS b ON a.code = b.code AND b.is_positive WHERE intDiv(1, a.n) = 1":             "1",
		"SELECT n FROM t GROUP BY n HAVING max(is_positive) AND intDiv(1, n) = 1":                                      "1",
		"SELECT n FROM t ARRAY JOIN [is_positive] AS e WHERE e AND intDiv(1, n) = 1":                                   "1",
		"SELECT r FROM (SELECT n != 0 AS g, intDiv(3, n) AS r FROM t) WHERE g AND r > 1":                               "3",
		"SELECT n FROM (SELECT n, n != 0 AS g FROM (SELECT n FROM t UNION ALL SELECT 0)) WHERE g AND intDiv(1, n) = 1": "1",
		"SELECT sum(length(if(n > 0, arrayMap(x -> rand(x) % n, [1]), []))) FROM t":                                    "3",
		"SELECT count() FROM t WHERE n > 0 AND arrayAll(x -> rand(x) % n < 9, [1])":                                    "3",
		"SELECT sum(v) FROM (SELECT toNullable(true) AS v UNION ALL SELECT toNullable(code) FROM t)":                   "7",
		"SELECT count() FROM (SELECT toNullable(true) AS code) AS a JOIN t USING code":                                 "1",
		"SELECT sum(toDecimal128(n * 100, 18) / toDecimal128(-700, 18)) FROM t":                                        "-0.857142857142857142",
		"SELECT sum(toDecimal128(n * 50, 18) / toDecimal128(7, 18)) FROM t":                                            "42.857142857142857142",
		"SELECT a.n FROM t AS a ANY JOIN t AS b USING code WHERE b.is_positive AND intDiv(1, a.n) = 1":                 "1",
		"SELECT uniqExact(rand64()) FROM t ARRAY JOIN [rand64(), 1] AS x":                                              "8",
		"SELECT count() FROM system.numbers WHERE 0 SETTINGS max_rows_to_read = 1000000":                               "0",
	} {
		if actual, _, err := c.nodes["s1r1"].runFormatted(text, "TSV"); strings.Join(strings.Fields(actual), " ") != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestPlanningObservesMemoryLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	parameters := map[string]string{"long": strings.Repeat("a", 100_000), "short": "a", "list": "[" + formatList("'a'", 300) + "]"}
	for text, exceedsLimit := range map[string]bool{
		"SELECT " + formatList("length({long:String}) AS c#", 300):                                                              false,
		"SELECT " + formatList("length({long:String})", 300):                                                                    true,
		"SELECT " + formatList("isNull({short:FixedString(1000#)}) AS c#", 110):                                                 true,
		"SELECT isNull({list:Array(FixedString(100000))}) AS c":                                                                 true,
		"SELECT " + formatList("isNull((SELECT toFixedString(toString(number + #), 100000) FROM numbers(0)))", 300):             true,
		"WITH " + formatList("1 AS a#", 3000) + strings.Repeat(" SELECT * FROM (", 100) + "SELECT 1" + strings.Repeat(")", 100): true,
	} {
		request, err := newRequest(text + " SETTINGS max_memory_usage = 10000000")
		require.NoError(t, err)
		request.Parameters = parameters
		_, err = c.nodes["s1r1"].executor.Describe(t.Context(), request)
		if errcode.Is(err, errcode.MemoryLimitExceeded) != exceedsLimit || err != nil && !exceedsLimit {
			t.Errorf("%.100s: error %v; expected to exceed the memory limit: %v", text, err, exceedsLimit)
		}
	}
	c.checkReleased()
}

func TestRowsBeforeLimitCountsAllGroups(t *testing.T) {
	c := startItemCluster(t)
	for text, expected := range map[string]uint64{
		"SELECT value, count() FROM items GROUP BY value LIMIT 10":                                200_000,
		"SELECT value FROM items GROUP BY value HAVING sum(value) % 4 = 0 LIMIT 10":               100_000,
		"SELECT value FROM items GROUP BY value ORDER BY value LIMIT 1 BY value % 50000 LIMIT 10": 50_000,
	} {
		_, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV")
		require.NoError(t, err)
		if *statistics.RowsBeforeLimit != expected || statistics.ResultRows != 10 {
			t.Errorf("%s: %d of %d rows, expected 10 of %d", text, statistics.ResultRows, *statistics.RowsBeforeLimit, expected)
		}
	}
}
