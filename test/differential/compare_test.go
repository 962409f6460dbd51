// Package differential compares Lodestone with ClickHouse 26.7 on generated tables and queries. The tests that need
// ClickHouse skip without it; package reference says how to install it.
package differential

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/reference"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the generated tables and queries")
	caseFactor = flag.Int("factor", 1, "multiplier of the number of generated queries")
)

const resultFormat = "TabSeparatedWithNamesAndTypes"

func TestMain(m *testing.M) { clustertest.Main(m) }

func newRandom(stream int) *rand.Rand { return rand.New(rand.NewPCG(*seed, uint64(stream))) }

func startReference(t *testing.T, statements ...string) *reference.Engine {
	t.Helper()
	engine, err := reference.Start(t.Context(), t.TempDir())
	if errors.Is(err, reference.ErrNotConfigured) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = engine.Close() }) // The context of the test has already killed the process.
	// The rewrite of max(c - x) as c - min(x) changes the result of no rows. A runtime filter changes the totals of a subquery.
	const settings = "SET max_threads = 1, enable_join_runtime_filters = 0, optimize_arithmetic_operations_in_aggregate_functions = 0"
	for _, statement := range append([]string{settings}, statements...) {
		_, err := engine.Query(statement)
		require.NoError(t, err)
	}
	return engine
}

// documentedRefusals matches "query => error" for input that ClickHouse accepts. docs/functions.md lists them.
var documentedRefusals = regexp.MustCompile(strings.Join([]string{
	`have no common type`, // ClickHouse returns a Variant.
	`function (greatest|least): unsupported argument types \[.*Int64`, // ClickHouse returns an Int128.
	`function (cityHash64|sipHash64): unsupported argument types \[Nullable`,
	`a Nullable argument is not supported`,
	`128.* => decimal arithmetic overflows`,            // ClickHouse wraps a 128-bit product.
	`LIMIT [0-9, OFSET]+ => .*(division|overflows)`,    // ClickHouse can skip the rows beyond the limit.
	`from Decimal\(38, 0\) to U?Int`,                   // ClickHouse wraps an integer that overflows in rounding.
	`intDiv\(.*, -1\).* => .*division is out of range`, // ClickHouse negates the smallest integer, which wraps.
}, "|"))

// unsupportedTypes matches the result types that only ClickHouse has.
var unsupportedTypes = regexp.MustCompile(`Variant\(|Nullable\(Tuple`)

// documentedDifferences matches "query => difference" where ClickHouse has a defect or an accident of its optimizer.
// docs/functions.md lists them.
var documentedDifferences = regexp.MustCompile(strings.Join([]string{
	`indexOf\(\[[a-z_, ]*null_label.*\], ''\)`,
	`if\(.* => line 2: "DateTime(64)?\(.*expected "DateTime`,
	`(WHERE (toBool\()?length\(code\)|length\(code\) AS x.* ORDER BY x)`,
}, "|"))

// lowCardinalityResult matches the header of an expression. ClickHouse omits LowCardinality beside the few constant
// arguments that it does not fold.
var lowCardinalityResult = regexp.MustCompile(`^result\nLowCardinality\((.*)\)\n`)

// tally counts the outcomes of comparisons.
type tally struct {
	equalCount, refusedCount, differentCount, referenceErrorCount int
}

// compare checks the outcome of query in Lodestone against that in ClickHouse.
func (c *tally) compare(t *testing.T, engine *reference.Engine, query, actual string, actualErr error) {
	t.Helper()
	expected, expectedErr := engine.Execute(query, resultFormat)
	switch {
	case expectedErr != nil:
		c.referenceErrorCount++
	case actualErr != nil && documentedRefusals.MatchString(query+" => "+actualErr.Error()), unsupportedTypes.Match(expected.Output):
		c.refusedCount++
	case actualErr != nil:
		t.Errorf("%s\n\tfailed: %v", query, actualErr)
	default:
		switch difference := describeDifference(actual, string(expected.Output), floatTolerance); {
		case difference == "":
			c.equalCount++
		case documentedDifferences.MatchString(query + " => " + difference),
			describeDifference(lowCardinalityResult.ReplaceAllString(actual, "result\n$1\n"), string(expected.Output), floatTolerance) == "":
			c.differentCount++
			t.Logf("documented difference: %s\n\t%s", query, difference)
		default:
			t.Errorf("%s\n\t%s", query, difference)
		}
	}
}

// check fails if errors hide most of the comparisons, or if the documented differences are not rare.
func (c *tally) check(t *testing.T) {
	t.Helper()
	t.Logf("seed %d: %+v", *seed, *c)
	if c.differentCount > 1+c.equalCount/3000 {
		t.Errorf("more than 1 in 3,000 queries had a documented difference: %+v", *c)
	}
	if c.equalCount < 3*(c.refusedCount+c.referenceErrorCount) {
		t.Errorf("fewer than 75%% of the queries had a result to compare: %+v", *c)
	}
}

// floatTolerance allows for the order of a sum, and for math libraries. It is relative.
const floatTolerance = 1e-9

// describeDifference returns the first difference between two results in resultFormat, or an empty string.
// Only Float64 columns have a tolerance.
func describeDifference(actual, expected string, tolerance float64) string {
	actualLines, expectedLines := strings.Split(actual, "\n"), strings.Split(expected, "\n")
	for line := range min(len(actualLines), len(expectedLines)) {
		actualCells, expectedCells := strings.Split(actualLines[line], "\t"), strings.Split(expectedLines[line], "\t")
		isEqual := len(actualCells) == len(expectedCells)
		for index := 0; isEqual && index < len(actualCells); index++ {
			isEqual = actualCells[index] == expectedCells[index] || line > 1 &&
				strings.Contains(strings.Split(expectedLines[1], "\t")[index], "Float64") &&
				areClose(actualCells[index], expectedCells[index], tolerance)
		}
		if !isEqual {
			return fmt.Sprintf("line %d: %q, expected %q", line+1, actualLines[line], expectedLines[line])
		}
	}
	if len(actualLines) != len(expectedLines) {
		return fmt.Sprintf("%d lines, expected %d", len(actualLines), len(expectedLines))
	}
	return ""
}

// areClose compares two numbers, or two arrays of numbers.
func areClose(actual, expected string, tolerance float64) bool {
	actualValues, expectedValues := strings.Split(strings.Trim(actual, "[]"), ","), strings.Split(strings.Trim(expected, "[]"), ",")
	isClose := len(actualValues) == len(expectedValues)
	for index := 0; isClose && index < len(actualValues); index++ {
		a, actualErr := strconv.ParseFloat(actualValues[index], 64)
		e, expectedErr := strconv.ParseFloat(expectedValues[index], 64)
		isClose = actualValues[index] == expectedValues[index] ||
			actualErr == nil && expectedErr == nil && !math.IsInf(e, 0) && math.Abs(a-e) <= tolerance*math.Abs(e)
	}
	return isClose
}
