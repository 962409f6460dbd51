package query

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

func TestLimitsAndRefusals(t *testing.T) {
	t.Parallel()
	c := startReferenceCluster(t, 2)
	doublingAliases, doublingTables := "SELECT number AS a0", "WITH t0 AS (SELECT 1)"
	for level := range 40 {
		doublingAliases += fmt.Sprintf(", a%d + a%[1]d AS a%d", level, level+1)
		doublingTables += fmt.Sprintf(", t%d AS (SELECT * FROM t%d UNION ALL SELECT * FROM t%[2]d)", level+1, level)
	}
	for _, test := range []struct {
		text         string
		code         errcode.Code
		expectedText string
	}{
		{"SELECT count() FROM system.numbers SETTINGS max_execution_time = 0.05", errcode.TimeoutExceeded, "max_execution_time"},
		{"SELECT uniqExact(number) FROM system.numbers SETTINGS max_memory_usage = 1000000", errcode.MemoryLimitExceeded, "max_memory_usage"},
		{"SELECT number FROM system.numbers ORDER BY number SETTINGS max_memory_usage = 1000000", errcode.MemoryLimitExceeded, "max_memory_usage"},
		{"SELECT count() FROM events GROUP BY event_id SETTINGS max_memory_usage = 100000", errcode.MemoryLimitExceeded, "max_memory_usage"},
		{"SELECT 1 IN (SELECT number FROM system.numbers) SETTINGS max_memory_usage = 1000000", errcode.MemoryLimitExceeded, "max_memory_usage"},
		{"SELECT sum(cost_micros) FROM events SETTINGS max_rows_to_read = 40000", errcode.TooManyRows, "max_rows_to_read"},
		{"SELECT event_id FROM events SETTINGS max_result_rows = 10", errcode.TooManyRowsOrBytes, "max_result_rows"},
		{doublingAliases + " FROM numbers(1)", errcode.TooDeepAST, "aliases"},
		{doublingTables + " SELECT * FROM t40", errcode.TooDeepAST, "SELECTs"},
		{"SELECT " + strings.Repeat("1, ", 20000) + "1", errcode.TooDeepAST, "expressions"},
		{"SELECT 1 FROM system.one" + strings.Repeat(", system.one", 200), errcode.TooDeepAST, "joins"},
		{"SELECT arrayJoin(a), range(number + 50000) AS a FROM numbers(1) ORDER BY 1 SETTINGS max_memory_usage = 50000000", errcode.MemoryLimitExceeded, "max_memory_usage"},
		{"SELECT intDiv(1, publisher_id) FROM events", errcode.IllegalDivision, ""},
		{"SELECT count(), anyHeavy(number) FROM numbers(1)", errcode.UnknownFunction, "anyHeavy"},
		{"SELECT sumForEach(number) FROM numbers(1)", errcode.NotImplemented, "-ForEach"},
		{"SELECT * FROM events RIGHT ANY JOIN conversions USING (user_id)", errcode.NotImplemented, "RIGHT ANY JOIN"},
		{"SELECT number AS a, a + 1 AS b FROM numbers(1) ORDER BY a WITH FILL, b WITH FILL", errcode.NotImplemented, "WITH FILL"},
		{"SELECT number FROM numbers(1) ORDER BY number WITH FILL STEP -1", errcode.BadArguments, "STEP"},
		{"SELECT number FROM numbers(1) LIMIT -1", errcode.BadArguments, "LIMIT"},
		{"SELECT * FROM s3('bucket')", errcode.UnknownFunction, "table function s3"},
		{"SELECT * FROM cluster('other', system.one)", errcode.ClusterDoesntExist, "other"},
	} {
		_, _, err := c.nodes["s1r1"].runFormatted(test.text, "TSV")
		checkError(t, err, test.code, test.expectedText)
	}
	c.checkReleased()
}

func TestNodeMemoryLimitCoversAllQueries(t *testing.T) {
	c := startCluster(t, 1)
	node := c.nodes["s1r1"]
	node.executor.memory = operator.NewMemory(nil, "the node", 12<<20)
	node.executor.timing.admissionTimeout = 50 * time.Millisecond
	const text = "SELECT number FROM numbers(250000) ORDER BY number"
	var innerError error
	_, err := node.runInto(t.Context(), text, &blockCollector{onBlock: func() error {
		if innerError == nil {
			_, _, innerError = node.runFormatted(text, "TSV")
		}
		return nil
	}})
	require.NoError(t, err)
	checkError(t, innerError, errcode.MemoryLimitExceeded, "the node")
	if !errcode.IsRetryable(innerError) {
		t.Errorf("error %v is permanent, expected a retryable one because another query caused it", innerError)
	}
	c.checkReleased()
}

// The partial states of all rows would take 72 MB, so equal keys have to be merged on the way.
func TestAggregationMemoryFollowsGroupsNotRows(t *testing.T) {
	t.Parallel()
	const text = `SELECT count(), sum(n), max(m) FROM (SELECT cityHash64(number) % 700000 AS k, count() AS n, max(number) AS m
		FROM numbers_mt(3000000) GROUP BY k) SETTINGS max_threads = 2, max_memory_usage = 60000000`
	const expected = "690301\t3000000\t2999999\n"
	if actual, _, err := startCluster(t, 1).nodes["s1r1"].runFormatted(text, "TSV"); actual != expected || err != nil {
		t.Errorf("result %q, error %v; expected %q", actual, err, expected)
	}
}

// A worker empties its table every 65,536 rows, so the remainder is what its last table holds. With several workers, scheduling decides that.
func TestAggregationMemoryIsIndependentOfLastTable(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	var peaks []int64
	for _, remainder := range []int{0, 500, 1728, 8192} {
		_, statistics, err := node.runFormatted(fmt.Sprintf(`SELECT sum(n), sum(m) FROM (SELECT count() AS n, sum(number) AS m
			FROM numbers(%d) GROUP BY cityHash64(number) %% 700000) SETTINGS max_threads = 1`, 8<<16+remainder), "TSV")
		require.NoError(t, err)
		if peaks = append(peaks, statistics.PeakMemoryBytes); statistics.PeakMemoryBytes > peaks[0]+1<<20 {
			t.Errorf("%d more rows raise the peak from %d to %d bytes", remainder, peaks[0], statistics.PeakMemoryBytes)
		}
	}
}

// Every worker sees most of the 400,000 values, so a set or a table for each would exceed the limit.
func TestMemoryDoesNotGrowWithThreads(t *testing.T) {
	t.Parallel()
	rowCount := 6_000_000
	if testing.Short() {
		rowCount = 1_000_000
	}
	source := fmt.Sprintf(" FROM (SELECT cityHash64(number) %% 400000 AS v FROM numbers_mt(%d))", rowCount)
	node := startCluster(t, 1).nodes["s1r1"]
	for _, text := range []string{
		"SELECT uniqExact(v)" + source,
		"SELECT sum(n) FROM (SELECT uniqExact(v) AS n" + source + " GROUP BY v % 200)",
		"SELECT sum(n) FROM (SELECT uniq(v) AS n" + source + " GROUP BY v % 20)",
		"SELECT length(groupUniqArray(v))" + source,
		"SELECT count() FROM (SELECT v" + source + " GROUP BY v)",
		"SELECT count() FROM (SELECT DISTINCT v" + source + ")",
	} {
		expected, serial, err := node.runFormatted(text+" SETTINGS max_threads = 1", "TSV")
		require.NoError(t, err)
		limited := fmt.Sprintf("%s SETTINGS max_threads = 8, max_memory_usage = %d", text, min(serial.PeakMemoryBytes, 32<<20)+24<<20)
		if actual, _, err := node.runFormatted(limited, "TSV"); actual != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", limited, actual, err, expected)
		}
	}
}

func TestPruningBoundsRowsRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable(`CREATE TABLE wide ENGINE = MergeTree PARTITION BY toDate(time) ORDER BY (key, time) AS
		SELECT toDateTime(1803859200 + number, 'UTC') AS time, number % 10 AS key, toString(number) AS text FROM numbers(345600)`)
	c.createTable(`CREATE TABLE named ENGINE = MergeTree PARTITION BY kind < 5 ORDER BY (kind, name) AS
		SELECT number % 2 AS kind, concat('name ', toString(cityHash64(number))) AS name FROM numbers(100000)`)
	for text, maximumRows := range map[string]uint64{
		"SELECT count() FROM named WHERE kind = 1 AND name = 'name 5'":                         2 * 8192,
		"SELECT count() FROM (SELECT * FROM wide UNION ALL SELECT * FROM wide) WHERE key = 10": 0,
		"SELECT count() FROM numbers(5) AS a, wide AS b WHERE a.number = b.key AND b.key = 10": 5,
		"SELECT max(text) FROM wide WHERE time >= '2027-03-04 00:00:00'":                       86400,
		"SELECT max(text) FROM wide WHERE toYYYYMMDD(time) = 20270302 AND key IN (4)":          2 * 8192,
		"SELECT max(text) FROM wide WHERE key = 10":                                            0,
		"SELECT * FROM (SELECT key, max(text) FROM wide GROUP BY key) WHERE key = 0":           4 * 2 * 8192,
		"SELECT * FROM wide ORDER BY time DESC LIMIT 3 SETTINGS max_threads = 1":               86400,
		"SELECT * FROM wide ORDER BY key DESC LIMIT 3 SETTINGS max_threads = 1":                4 * 2 * 8192,
	} {
		if _, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV"); err != nil || statistics.ReadRows > maximumRows {
			t.Errorf("%s: read %d rows with error %v, expected at most %d", text, statistics.ReadRows, err, maximumRows)
		}
	}
	// A condition that the statistics prove needs no column.
	actual, statistics, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM wide WHERE key < 10", "TSV")
	if actual != "345600\n" || statistics.ReadBytes != 0 || err != nil {
		t.Errorf("count %q, %d bytes read, error %v; expected 345600 without reading", actual, statistics.ReadBytes, err)
	}
}

// The table is large enough for a condition to be evaluated on the dictionary of its segment.
func TestStringFilterOnSharedValuesAndLiterals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable(`CREATE TABLE pages ENGINE = MergeTree PARTITION BY id < 1000000 ORDER BY (id) AS
		SELECT number AS id, concat('https://example.com/page/', toString(if(number % 3 = 0, number, number % 700))) AS url FROM numbers(200000)`)
	for _, condition := range []string{"url LIKE '%/12%'", "url NOT LIKE '%7'", "url = 'absent'", "id > 9000 AND endsWith(url, '0') AND length(url) < 30"} {
		expected, _, err := c.nodes["s1r1"].runFormatted(fmt.Sprintf("SELECT countIf(%s), sumIf(cityHash64(id, url), %[1]s) FROM pages", condition), "TSV")
		require.NoError(t, err)
		if actual, _, err := c.nodes["s1r1"].runFormatted("SELECT count(), sum(cityHash64(id, url)) FROM pages WHERE "+condition, "TSV"); actual != expected || err != nil {
			t.Errorf("WHERE %s: result %q, error %v; expected %q", condition, actual, err, expected)
		}
	}
}

// FuzzSelect checks that no statement causes an internal error.
func FuzzSelect(f *testing.F) {
	for _, test := range readSelectCases(f) {
		f.Add(test.text)
	}
	c := startCluster(f, 2)
	c.createReferenceTables(strings.NewReplacer("numbers(60000)", "numbers(50)", "numbers(400)", "numbers(20)"))
	f.Fuzz(func(t *testing.T, text string) {
		request, err := newRequest(text)
		if err != nil {
			return
		}
		request.Settings.MaxMemoryUsage, request.Settings.MaxResultRows, request.Settings.MaxRowsToRead = 50<<20, 100_000, 100_000
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.nodes["s1r1"].executor.Run(ctx, request, &blockCollector{}); errcode.Is(err, errcode.LogicalError) || errcode.Is(err, errcode.StdException) {
			t.Errorf("%s: %v", text, err)
		}
	})
}
