package differential

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// TestSpilledQueries compares queries that exceed their memory limit. With several shards, the aggregations use the exchange.
func TestSpilledQueries(t *testing.T) {
	const (
		columns = "(id UInt64, user Nullable(UInt64), campaign UInt32, device LowCardinality(String), url String, cost Decimal(18, 4))"
		values  = "number, nullIf(cityHash64(number) % 900000, 7), if(number % 2 = 0, 0, number % 101), ['phone', 'desktop', 'tv'][1 + number % 3], " +
			"concat('https://example.com/', toString(cityHash64(number, 1) % 700000)), toDecimal64(number % 1000, 4) / 8"
		events = " FROM visits ARRAY JOIN [id, id + 5000000, id + 10000000, ifNull(user, 0)] AS event"
		sides  = "SELECT count(), sum(a.id), sum(length(b.url)) FROM (SELECT user, id FROM visits WHERE id < 400000) AS a %s JOIN " +
			"(SELECT toNullable(id) AS user, url FROM visits WHERE id < 400000) AS b USING (user)"
	)
	forEachShardCount(t, func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster) {
		engine, cluster := startReference(t, "CREATE TABLE visits "+columns+" ENGINE = Memory"), startCluster()
		node := cluster.Nodes[0]
		// The coordinator can redirect its fragment, but only within its shard.
		listSpilledBytes := func() (counters string) {
			for _, replica := range cluster.Nodes[:topology.ReplicaCount] {
				counters += getSpilledBytes(t, replica) + "\n"
			}
			return counters
		}
		node.Query(t, "CREATE TABLE visits "+columns+" ENGINE = MergeTree ORDER BY (campaign, id)")
		shardRowCount := 400_000 / min(shardCount, 2)
		for shard := range shardCount {
			insert := fmt.Sprintf("INSERT INTO visits SELECT %s FROM numbers(%d, %d)", values, shard*shardRowCount, shardRowCount)
			_, err := engine.Query(insert)
			require.NoError(t, err)
			node.MustExecute(t, client.Request{Query: insert, Settings: map[string]string{"insert_shard_id": fmt.Sprint(1 + shard)}})
		}
		var outcomes tally
		queries := []string{
			"SELECT count() - uniqExact(event), uniqExact(url), min(url), sum(cost), avg(id)" + events,
			"SELECT device, uniqExact(event), uniqExactIf(user, id % 5 = 0), argMax(url, id)" + events + " GROUP BY device ORDER BY device",
			"SELECT campaign, count(DISTINCT event) AS n" + events + " GROUP BY campaign WITH TOTALS ORDER BY n DESC, campaign LIMIT 5",
			"SELECT user, count() AS n, sum(cost), uniqExact(url) FROM visits GROUP BY user ORDER BY n DESC, user LIMIT 20",
			"SELECT url, device, count() AS n FROM visits GROUP BY url, device HAVING n > 2 ORDER BY n DESC, url, device LIMIT 100",
			"SELECT n, count(), max(url) FROM (SELECT url, count() AS n FROM visits GROUP BY url) GROUP BY n ORDER BY n",
			"SELECT device, url, count() AS n FROM visits GROUP BY ROLLUP(device, url) ORDER BY n DESC, device, url LIMIT 30",
			"SELECT DISTINCT url, user FROM visits ORDER BY user NULLS FIRST, url LIMIT 300000, 10",
			"SELECT id, url FROM visits ORDER BY url DESC, id LIMIT 350000, 10",
			fmt.Sprintf(sides, "INNER"), fmt.Sprintf(sides, "FULL"), fmt.Sprintf(sides, "LEFT ANTI"),
		}
		for _, query := range queries {
			initialBytes := listSpilledBytes()
			settings := map[string]string{"max_memory_usage": "24000000", "max_threads": "2"}
			result, err := node.Execute(t, client.Request{Query: query, Format: resultFormat, Settings: settings})
			outcomes.compare(t, engine, query, string(result.Body), err)
			if listSpilledBytes() == initialBytes {
				t.Errorf("%s\n\twrote no temporary file", query)
			}
		}
		if outcomes.equalCount != len(queries) {
			t.Errorf("outcomes %+v, expected %d equal results", outcomes, len(queries))
		}
	})
}

// getSpilledBytes returns the text of the counter.
func getSpilledBytes(t *testing.T, node *clustertest.Node) string {
	response, err := node.Client.Send(t.Context(), http.MethodGet, "/metrics", nil, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(regexp.MustCompile(`(?m)^lodestone_query_spilled_bytes_total .*`).Find(metrics))
}
