package query

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

type selectCase struct {
	text, expected string
}

// readSelectCases reads testdata/*.txt. A case is a query, a line "----", what ClickHouse 26.7 returns for it
// over testdata/tables.sql, and a line "====".
func readSelectCases(t testing.TB) []selectCase {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	var cases []selectCase
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for entry := range strings.SplitSeq(strings.TrimSuffix(string(content), "====\n"), "====\n") {
			text, expected, _ := strings.Cut(entry, "\n----\n")
			cases = append(cases, selectCase{text: text, expected: expected})
		}
	}
	if len(cases) == 0 {
		t.Fatal("testdata has no cases")
	}
	return cases
}

func TestResultsMatchClickHouse(t *testing.T) {
	for _, setup := range []struct {
		shardCount  int
		coordinator string
	}{{1, "s1r1"}, {4, "s2r3"}} {
		t.Run(fmt.Sprintf("%d shards", setup.shardCount), func(t *testing.T) {
			t.Parallel()
			c := startReferenceCluster(t, setup.shardCount)
			for _, test := range readSelectCases(t) {
				actual, _, err := c.nodes[setup.coordinator].runFormatted(test.text, "TSVWithNamesAndTypes")
				if err != nil {
					actual = fmt.Sprintf("error: %s\n", errcode.Get(err))
				}
				if actual != test.expected {
					t.Errorf("%s\nreturned (error %v)\n%sexpected\n%s", test.text, err, actual, test.expected)
				}
			}
			c.checkReleased()
		})
	}
}

func TestLimitZeroKeepsTotals(t *testing.T) {
	node := startCluster(t, 1).nodes["s1r1"]
	const groups = "SELECT number % 2 AS k, count() AS c FROM numbers(10) GROUP BY k WITH TOTALS"
	const divisionByZero = "SELECT intDiv(1, number) AS k FROM numbers(1)" // Without totals, LIMIT 0 must not run its input.
	for text, expected := range map[string]string{
		groups + " LIMIT 0":                                                                     "0 10",
		groups + " ORDER BY k LIMIT 0 OFFSET 1":                                                 "0 10",
		groups + " ORDER BY c WITH FILL TO 1000000000000 LIMIT 0":                               "0 10",
		"SELECT c FROM (" + groups + " UNION ALL SELECT 1, 1) LIMIT 0":                          "10",
		"SELECT c FROM (" + groups + ") AS l JOIN (SELECT 1 AS k) AS r USING k LIMIT 0":         "10",
		"SELECT k FROM (" + divisionByZero + " UNION ALL SELECT 1) LIMIT 0":                     "",
		"SELECT k FROM (" + divisionByZero + ") AS l JOIN (SELECT 1 AS k) AS r USING k LIMIT 0": "",
		"SELECT k FROM (" + divisionByZero + ") ARRAY JOIN [k] AS e LIMIT 0":                    "",
	} {
		if actual, _, err := node.runFormatted(text, "TSV"); strings.Join(strings.Fields(actual), " ") != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestDescribeReadsNoRows(t *testing.T) {
	request, err := newRequest("SELECT toDate(number) AS day, count() FROM system.numbers GROUP BY day")
	require.NoError(t, err)
	request.Progress = &Progress{}
	fields, err := startCluster(t, 1).nodes["s1r1"].executor.Describe(t.Context(), request)
	const expected = "[{day Date} {count() UInt64}]"
	if actual, readRows := fmt.Sprint(fields), request.Progress.GetStatistics().ReadRows; actual != expected || readRows != 0 || err != nil {
		t.Errorf("fields %s, %d rows read, error %v; expected %s and no rows", actual, readRows, err, expected)
	}
}

// ClickHouse converts the left side of IN to the type of the subquery, and keeps the precision of a decimal that is multiplied by an integer.
func TestListedDifferencesOfOperandTypes(t *testing.T) {
	node := startCluster(t, 1).nodes["s1r1"]
	const hours = " FROM (SELECT toDateTime('2026-03-01 00:00:00') + number * 3600 AS time FROM numbers(72))"
	for text, expected := range map[string]string{
		"SELECT countIf(time IN (SELECT toDate('2026-03-02'))), countIf(time = toDate('2026-03-02'))" + hours:   "1 1",
		"SELECT countIf(toDate(time) IN (SELECT toDate('2026-03-02')))" + hours:                                 "24",
		"SELECT CAST(1.5 AS Decimal(12, 2)) * toUInt32(number + 2) AS total, toTypeName(total) FROM numbers(1)": "3 Decimal(18, 2)",
	} {
		if actual, _, err := node.runFormatted(text, "TSV"); strings.Join(strings.Fields(actual), " ") != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", text, actual, err, expected)
		}
	}
}

// ClickHouse repeats or omits values around a NULL key, and refuses a fractional step of a Decimal.
func TestFillBeyondClickHouse(t *testing.T) {
	node := startCluster(t, 1).nodes["s1r1"]
	for text, expected := range map[string]string{
		"SELECT nullIf(number * 2, 2) AS n FROM numbers(3) ORDER BY n WITH FILL TO 6":             `0 1 2 3 4 5 \N`,
		"SELECT nullIf(number * 2, 2) AS n FROM numbers(3) ORDER BY n NULLS FIRST WITH FILL":      `\N 0 1 2 3 4`,
		"SELECT toDecimal32(number, 1) AS d FROM numbers(2) ORDER BY d WITH FILL STEP 0.5":        "0 0.5 1",
		"SELECT number AS n FROM numbers(1) ORDER BY n WITH FILL TO 100000000000 LIMIT 3":         "0 1 2",
		"SELECT number % 2 AS k, number AS n FROM numbers(0) ORDER BY k, n WITH FILL FROM 1 TO 3": "0 1 0 2",
		"SELECT toUInt8(number) AS n FROM numbers(1) ORDER BY n WITH FILL TO 200 STEP 300":        "0",
		"SELECT toDate(number) AS d FROM numbers(1) ORDER BY d WITH FILL TO toDate(3) STEP 65537": "1970-01-01",
		"SELECT toUInt8(250) AS n FROM numbers(1) ORDER BY n WITH FILL TO 255 STEP 4 LIMIT 10":    "250 254",
	} {
		if actual, _, err := node.runFormatted(text, "TSV"); strings.Join(strings.Fields(actual), " ") != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", text, actual, err, expected)
		}
	}
}

func TestRowsBeforeLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.createTable("CREATE TABLE t ENGINE = MergeTree PARTITION BY n < 500 ORDER BY (n) AS SELECT number AS n FROM numbers(1000)")
	for text, expected := range map[string]string{
		"SELECT n FROM t ORDER BY n OFFSET 998":                       "none",
		"SELECT n FROM t WHERE n < 900 ORDER BY n % 7 LIMIT 3":        "900",
		"SELECT n % 7 AS k FROM t GROUP BY k ORDER BY k LIMIT 1, 2":   "7",
		"SELECT DISTINCT n % 7 AS k FROM t ORDER BY k LIMIT 2":        "2",
		"SELECT n FROM t WHERE n < 5 LIMIT 10":                        "5",
		"SELECT count() FROM (SELECT n FROM t ORDER BY -n LIMIT 3)":   "1000",
		"SELECT 1 LIMIT 1 UNION ALL SELECT 2 FROM numbers(3) LIMIT 5": "4",
	} {
		actual := "none"
		_, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV")
		if statistics.RowsBeforeLimit != nil {
			actual = fmt.Sprint(*statistics.RowsBeforeLimit)
		}
		if actual != expected || err != nil {
			t.Errorf("%s: %s rows before LIMIT, error %v; expected %s", text, actual, err, expected)
		}
	}
}

func TestFillRefusesBoundOutsideKeyType(t *testing.T) {
	const text = "SELECT toUInt32(1) AS n ORDER BY n WITH FILL TO -2 LIMIT 3"
	if actual, _, err := startCluster(t, 1).nodes["s1r1"].runFormatted(text, "TSV"); !errcode.Is(err, errcode.CannotConvertType) {
		t.Errorf("%s: result %q, error %v; expected CannotConvertType", text, actual, err)
	}
}
