package query

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestAnalyticalRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	const from, sides = " FROM (SELECT number AS n FROM numbers(9)) AS a ", "JOIN (SELECT 1 AS n, 2 AS m) AS b ON a.n = b.n"
	for _, test := range []struct {
		text         string
		code         errcode.Code
		expectedText string
	}{
		{"SELECT rank()", errcode.BadArguments, "needs an OVER clause"},
		{"SELECT abs(1) OVER ()", errcode.UnknownFunction, "abs"},
		{"SELECT rank(1) OVER ()", errcode.NumberOfArgumentsDoesntMatch, "1 arguments"},
		{"SELECT 1 WHERE rank() OVER () = 1", errcode.IllegalAggregation, "WHERE"},
		{"SELECT count() HAVING rank() OVER () = 1", errcode.IllegalAggregation, "HAVING"},
		{"SELECT sum(rank() OVER ())", errcode.IllegalAggregation, "argument of an aggregate"},
		{"SELECT sum(rank() OVER ()) OVER ()", errcode.IllegalAggregation, "argument of a window"},
		{"SELECT count(), sum(n) OVER ()" + from, errcode.NotAnAggregate, "column n"},
		{"SELECT arrayMap(x -> sum(x) OVER (), [1])", errcode.IllegalAggregation, "lambda"},
		{"SELECT percent_rank() OVER (ROWS 1 PRECEDING)", errcode.BadArguments, "omit the frame"},
		{"SELECT cume_dist() OVER (RANGE UNBOUNDED PRECEDING)", errcode.BadArguments, "omit the frame"},
		{"SELECT lag(toDecimal32(1, 2), 1, toDecimal32(1, 3)) OVER ()", errcode.BadArguments, "cannot hold"},
		{"SELECT rank() OVER w", errcode.BadArguments, "w is not defined"},
		{"SELECT 1 WINDOW w AS (), w AS ()", errcode.BadArguments, "twice"},
		{"SELECT rank() OVER (w ORDER BY 2) WINDOW w AS (ORDER BY 1)", errcode.BadArguments, "extends w"},
		{"SELECT rank() OVER w WINDOW w AS (ORDER BY rank() OVER w)", errcode.TooDeepAST, "nested"},
		{"SELECT count() OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW)", errcode.BadArguments, "starts after its end"},
		{"SELECT count() OVER (ROWS 0.5 PRECEDING)", errcode.BadArguments, "is 0.5"},
		{"SELECT count() OVER (ROWS n PRECEDING)" + from, errcode.BadArguments, "must be constant"},
		{"SELECT count() OVER (RANGE 1 PRECEDING)", errcode.BadArguments, "exactly 1 key"},
		{"SELECT count() OVER (ORDER BY now64() RANGE 1 PRECEDING)", errcode.NotImplemented, "DateTime64"},
		{"SELECT count() OVER (ORDER BY nullIf(n, 3) RANGE 1 PRECEDING)" + from, errcode.NotImplemented, "NULL or NaN"},
		{"SELECT argMaxIf((n, n), toNullable(n), 1) OVER ()" + from, errcode.NotImplemented, "tuple"},
		{"SELECT count() WITH ROLLUP", errcode.NotImplemented, "WITH ROLLUP"},
		{"SELECT lag(1) OVER (ROWS 1 PRECEDING)", errcode.BadArguments, "lagInFrame"},
		{"SELECT lag(1, -1) OVER ()", errcode.BadArguments, "is -1"},
		{"SELECT lag(1, 'a') OVER ()", errcode.BadArguments, "expected an integer"},
		{"SELECT lag(1, 1, NULL) OVER ()", errcode.BadArguments, "cannot hold"},
		{"SELECT ntile(0) OVER (ORDER BY 1)", errcode.BadArguments, "at least 1"},
		{"SELECT ntile(n + 1) OVER (ORDER BY n)" + from, errcode.BadArguments, "constant"},
		{"SELECT 1" + from + "ASOF " + sides, errcode.NotImplemented, "exactly one inequality"},
		{"SELECT 1" + from + "ASOF " + sides + " AND a.n < m AND a.n > m - 5", errcode.NotImplemented, "exactly one inequality"},
		{"SELECT 1" + from + "ASOF " + sides + " AND toString(a.n) < toString(m)", errcode.IllegalTypeOfArgument, "String"},
		{"SELECT 1" + from + "ASOF RIGHT " + sides, errcode.NotImplemented, "RIGHT ASOF"},
		{"SELECT grouping(n)" + from, errcode.IllegalAggregation, "GROUP BY"},
		{"SELECT grouping(n + 1)" + from + "GROUP BY ROLLUP(n)", errcode.BadArguments, "not a key"},
		{"SELECT 1" + from + "GROUP BY CUBE(" + formatList("n + #", 70) + ")", errcode.TooDeepAST, "grouping sets"},
		{"SELECT 1" + from + "GROUP BY ROLLUP(n) WITH TOTALS HAVING n > 1", errcode.NotImplemented, "WITH TOTALS"},
		{"SELECT JSONExtract('1e20', 'Decimal(9, 2)')", errcode.DecimalOverflow, "1e20"},
		{"SELECT JSONExtract('{}', 'Map(Int8, Int8)')", errcode.IllegalTypeOfArgument, "keys"},
		{"SELECT JSONHas('{}', 1.5)", errcode.IllegalTypeOfArgument, "path"},
	} {
		_, _, err := c.nodes["s1r1"].runFormatted(test.text, "TSV")
		checkError(t, err, test.code, test.expectedText)
	}
	c.checkReleased()
}

func TestAnalyticalQueriesObserveLimits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, text := range []string{
		"SELECT count() OVER () FROM system.numbers",
		"SELECT groupArray(number) OVER (ORDER BY number) FROM numbers(100000)",
		"SELECT groupArray(number) OVER (ROWS 30000 PRECEDING) FROM numbers(100000)",
		"SELECT max(repeat('a', 999999 * (number = 0))) OVER (ROWS UNBOUNDED PRECEDING) FROM numbers(10000)",
		"SELECT 1 FROM numbers(1) AS a ASOF JOIN system.numbers AS b ON a.number % 2 = b.number % 2 AND a.number < b.number",
		"SELECT JSONExtract('[' || repeat('1,', 400000 + number) || '1]', 'Array(FixedString(200))') FROM numbers(1)",
	} {
		_, _, err := c.nodes["s1r1"].runFormatted(text+" SETTINGS max_memory_usage = 20000000", "Null")
		checkError(t, err, errcode.MemoryLimitExceeded, "max_memory_usage")
	}
	for _, text := range []string{
		"SELECT sum(DISTINCT number) OVER (ORDER BY number) FROM numbers(1000000)",
		"SELECT sum(DISTINCT number) OVER (ROWS 50000 PRECEDING) FROM numbers(100000)",
		"SELECT count() FROM system.numbers GROUP BY CUBE(" + formatList("number < #", 10) + ")",
	} {
		_, _, err := c.nodes["s1r1"].runFormatted(text+" SETTINGS max_execution_time = 0.3", "Null")
		checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	}
	c.checkReleased()
}

func TestExplainShowsStepsOfShardsAndReadsNoRows(t *testing.T) {
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE t ENGINE = MergeTree PARTITION BY n < 5 ORDER BY (n) AS SELECT number AS n, n % 3 AS k, 1 AS unused FROM numbers(9)")
	request, err := newRequest(`SELECT k, rank() OVER (ORDER BY sum(n) DESC) AS r
		FROM t ASOF LEFT JOIN numbers(3) AS b ON n > number WHERE n > 2 GROUP BY k LIMIT 5`)
	require.NoError(t, err)
	request.Progress = &Progress{}
	lines, err := c.nodes["s1r1"].executor.Explain(t.Context(), request)
	expectedLines := []string{
		"On one replica of each shard:",
		"  Read default.t: n, k",
		"  Filter: n > 2",
		"  Join: LEFT ASOF ON n > number",
		"    Read numbers(0, 3): number",
		"  Aggregate: sum(n) AS `sum()` GROUP BY k",
		"Merge aggregate states",
		"Sort: `sum()` DESC",
		"Window: rank() AS `rank()` ORDER BY `sum()` DESC",
		"Limit: 5",
		"Output: k UInt8, `rank()` AS r UInt64",
	}
	if readRows := request.Progress.GetStatistics().ReadRows; !slices.Equal(lines, expectedLines) || readRows != 0 || err != nil {
		t.Errorf("lines %q, %d rows read, error %v; expected %q and no rows", lines, readRows, err, expectedLines)
	}
}
