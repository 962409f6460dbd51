package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

var jsonScalars = strings.Fields(`0 -0 1 -1 127 300 1.50 -0.5 255.5 1e2 1E-7 1e30 9223372036854775807 18446744073709551615 true false null
	"" "x" "12" "-1.5" "1e2" "true" "a\/\"\\\n\u0001\u001f" "\ud83d\ude00é\u2028" "]},:" "1.2.3.4" "00000000-0000-4000-8000-0000000000ff"`)

var invalidDocuments = []string{
	"", " ", "{", `{"a":1}x`, `{"a":1,}`, "[01]", "[1.]", `["\ud800"]`, `["\udc00\ud800"]`, "[\"\xff\"]", "[\"\t\"]", "{'a':1}", "[NaN]",
	"[1e999]", "[18446744073709551616]", "[-9223372036854775809]", nestInArrays("1", 1024),
}

func nestInArrays(text string, depth int) string {
	return strings.Repeat("[", depth) + text + strings.Repeat("]", depth)
}

func generateJSON(random *rand.Rand, depth int) string {
	if depth == 0 {
		return pick(random, jsonScalars)
	}
	brackets, members := pick(random, []string{"[]", "{}", "{}"}), make([]string, random.IntN(5))
	for index := range members {
		if brackets == "{}" {
			members[index] = pick(random, []string{`"a":`, `"a" : `, `"b":`, `"\u0062":`, `"é":`, `"":`})
		}
		members[index] += generateJSON(random, random.IntN(depth)) + pick(random, []string{"", "", " ", "\n"})
	}
	return pick(random, []string{"", " "}) + brackets[:1] + strings.Join(members, ",") + brackets[1:]
}

// generateDocuments returns the rows of the table documents.
func generateDocuments(random *rand.Rand) (rows [][]string) {
	documents := slices.Concat(jsonScalars, invalidDocuments, []string{"\uFEFF[1]", nestInArrays("", 1024)})
	for range 200 {
		documents = append(documents, generateJSON(random, 1+random.IntN(3)))
	}
	for id, document := range documents {
		rows = append(rows, []string{fmt.Sprint(id), sql.QuoteString(document)})
	}
	return rows
}

// TestAnalyticalQueries compares the statements of testdata/analytics.sql, and queries from the grammar in testdata/analytics.txt.
func TestAnalyticalQueries(t *testing.T) {
	forEachShardCount(t, func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster) {
		f := newQueryFixture(t, shardCount, startCluster)
		f.createTable(t, "documents", "(id UInt32, body String)", "ORDER BY id", generateDocuments(f.random))
		// These optimizations compute a key that its grouping set lacks from other values, instead of giving it the default.
		_, err := f.engine.Query("SET optimize_injective_functions_in_group_by = 0, optimize_group_by_function_keys = 0")
		require.NoError(t, err)
		for _, class := range []struct {
			name       string
			queryCount int
		}{{"window_query", 200}, {"grouping_query", 50}, {"asof_query", 50}, {"json_query", 100}} {
			t.Run(class.name, func(t *testing.T) { f.compareQueries(t, class.name, class.queryCount) })
		}
		t.Run("statements", func(t *testing.T) {
			_, err := f.engine.Query("SET optimize_arithmetic_operations_in_aggregate_functions = 1")
			require.NoError(t, err)
			for _, statement := range readStatements(t, "analytics.sql") {
				expected, expectedErr := f.engine.Execute(statement, resultFormat)
				actual, err := f.cluster.Nodes[0].Execute(t, client.Request{Query: statement, Format: resultFormat})
				if difference := describeDifference(string(actual.Body), string(expected.Output), floatTolerance); err != nil || expectedErr != nil || difference != "" {
					t.Errorf("%s\n\t%s, error %v, and %v in ClickHouse", statement, difference, err, expectedErr)
				}
			}
		})
	})
}
