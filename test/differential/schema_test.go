package differential

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

func readStatements(t *testing.T, name string) []string {
	t.Helper()
	script, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	statements, _ := sql.SplitStatements(string(script) + ";")
	return statements
}

// adaptToSingleNode rewrites a statement of schema.sql for a ClickHouse without a cluster. It drops the TTL.
func adaptToSingleNode(statement string) string {
	for _, rule := range [][2]string{
		{` ON CLUSTER main`, ``},
		{`ReplicatedMergeTree\(.*\)`, `MergeTree`},
		{`TTL .*`, ``},
		{`(?s)CREATE TABLE IF NOT EXISTS ads.events_all.*`, `CREATE VIEW ads.events_all AS SELECT *, event_date FROM ads.events`},
	} {
		statement = regexp.MustCompile(rule[0]).ReplaceAllString(statement, rule[1])
	}
	return statement
}

// TestReferenceQueries runs schema.sql as written and compares the results of queries.sql on the same rows.
func TestReferenceQueries(t *testing.T) {
	const insertCount = 8
	forEachShardCount(t, func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster) {
		engine := startReference(t, "SET param_advertiser = 7, param_since = '2027-03-01'", fmt.Sprint("SET param_seed = ", *seed))
		run := func(statement, format string) []byte {
			result, err := engine.Execute(statement, format)
			require.NoError(t, err)
			return result.Output
		}
		cluster := startCluster()
		first, last := cluster.Nodes[0], cluster.Nodes[len(cluster.Nodes)-1]
		for _, statement := range readStatements(t, "schema.sql") {
			first.Query(t, statement)
			run(adaptToSingleNode(statement), resultFormat)
		}
		// The dates in the queries are fixed, so the rows must outlive the declared 90 days.
		first.Query(t, "ALTER TABLE ads.events ON CLUSTER main MODIFY TTL event_time + INTERVAL 40 YEAR")
		for index := range insertCount {
			run(fmt.Sprint("SET param_start = ", index*5000), resultFormat)
			for _, table := range []string{"events", "conversions"} {
				data := run(readStatements(t, table+".sql")[0], "Native")
				_, err := engine.Insert("ads."+table, "Native", data)
				require.NoError(t, err)
				settings := map[string]string{"insert_shard_id": fmt.Sprint(1 + index%shardCount)}
				first.MustExecute(t, client.Request{Query: "INSERT INTO ads." + table + " FORMAT Native", Data: data, Settings: settings})
			}
		}
		queries := append(readStatements(t, "queries.sql"), "SELECT * FROM ads.conversions ORDER BY user_id, converted_at")
		for _, query := range queries {
			// The view has the materialized column, which * of a table omits.
			expected := run(regexp.MustCompile(`\* FROM ads.events_all`).ReplaceAllString(query, "* FROM ads.events"), resultFormat)
			if bytes.Count(expected, []byte("\n")) < 3 {
				t.Errorf("%s\n\thas no rows to compare", query)
			}
			parameters := map[string]string{"advertiser": "7", "since": "2027-03-01"}
			actual, err := last.Execute(t, client.Request{Query: query, Format: resultFormat, Parameters: parameters})
			if err != nil {
				t.Errorf("%s\n\tfailed: %v", query, err)
			} else if difference := describeDifference(string(actual.Body), string(expected), floatTolerance); difference != "" {
				t.Errorf("%s\n\t%s", query, difference)
			}
		}
	})
}
