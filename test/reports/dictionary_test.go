package reports

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// TestDictionaryIsReadOnceForEachStateOfSource uses max_rows_to_read, which only a statement that reads the source exceeds.
func TestDictionaryIsReadOnceForEachStateOfSource(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	first := cluster.Nodes[0]
	runScript(t, first, `
		CREATE TABLE facts (id UInt64) ORDER BY id
		INSERT INTO facts SETTINGS insert_shard_id = 1 VALUES (1), (1000000)
		INSERT INTO facts SETTINGS insert_shard_id = 2 VALUES (99999)
		CREATE TABLE source (id UInt64, name String, v UInt8) ENGINE = ReplacingMergeTree(v) PARTITION BY v ORDER BY id
		INSERT INTO source SELECT number, repeat('a', 30) || toString(number), 1 FROM numbers(100000)
		CREATE TABLE other ORDER BY id AS SELECT 1 AS id, 'other' AS name
		CREATE VIEW names AS SELECT id, name FROM source FINAL
		CREATE DICTIONARY d (id UInt64, name String DEFAULT '-') PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE names)) LAYOUT(HASHED())
		CREATE DICTIONARY clock (id UInt64, time Int64) PRIMARY KEY id LAYOUT(HASHED()) SOURCE(CLICKHOUSE(QUERY 'SELECT id, toUnixTimestamp64Nano(now64(9)) AS time FROM other'))`)
	const query = "SELECT right(dictGet(d, 'name', id), 5) AS name FROM facts WHERE dictHas(d, id) OR id > 0 ORDER BY id"
	for index, change := range [][2]string{
		{"SYSTEM RELOAD DICTIONARY d", "aaaa1, 99999, -"},
		{"INSERT INTO source SETTINGS insert_shard_id = 2 VALUES (1, 'new', 2)", "new, 99999, -"},
		{"ALTER TABLE source DETACH PARTITION 2", "aaaa1, 99999, -"},
		{"DELETE FROM source WHERE id IN (SELECT id FROM names WHERE dictGet(d, 'name', id) LIKE '%99999')", "aaaa1, -, -"},
		{"CREATE OR REPLACE VIEW names AS SELECT id, upper(name) AS name FROM source FINAL", "AAAA1, -, -"},
		{"EXCHANGE TABLES names AND other", "other, -, -"},
	} {
		runQuery(t, cluster.Nodes[5-index], change[0])
		for _, node := range []*clustertest.Node{first, cluster.Nodes[4]} {
			clustertest.WaitUntil(t, "a query uses the cached dictionary", func() error { // The end of a DELETE is one more change.
				runScript(t, node, query+" => "+change[1])
				result, err := node.Execute(t, client.Request{Query: query + " SETTINGS max_rows_to_read = 100"})
				if actual := strings.ReplaceAll(result.Text(), "\n", ", "); err == nil && actual != change[1] {
					t.Errorf("after %s: %q from the cache, expected %q", change[0], actual, change[1])
				}
				return err
			})
		}
	}
	runQuery(t, first, "EXCHANGE TABLES names AND other")
	request := client.Request{Query: "SELECT dictGet(clock, 'time', 1)"}
	if earlier := first.MustExecuteWithRetries(t, request).Text(); earlier == first.MustExecuteWithRetries(t, request).Text() {
		t.Errorf("now() in the source had the value %s twice", earlier)
	}
	if _, err := first.Execute(t, client.Request{Query: query + " SETTINGS max_rows_to_read = 100"}); err == nil || !strings.Contains(err.Error(), "max_rows_to_read") {
		t.Errorf("error %v, expected one for max_rows_to_read, because the source has changed", err)
	}
}

// The bounds are constants of the plan, and not expressions of its rows.
func TestDictionaryWithTimeInBoundIsNotCached(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runQuery(t, node, "CREATE TABLE ids ORDER BY id AS SELECT number AS id FROM numbers(200)")
	for clause, isCached := range map[string]bool{
		"LIMIT 5": true, "LIMIT 1 + toUInt64(now()) % 5": false, "LIMIT 1 + rand() % 5 BY id": false,
		"WITH FILL TO 300": true, "WITH FILL TO 300 + toUInt64(now()) % 5": false, "WITH FILL TO 300 STEP 1 + toUInt64(now()) % 5": false,
	} {
		runQuery(t, node, "CREATE OR REPLACE DICTIONARY d (id UInt64) PRIMARY KEY id LAYOUT(HASHED()) SOURCE(CLICKHOUSE(QUERY 'SELECT id FROM ids ORDER BY id "+clause+"'))")
		runScript(t, node, "SELECT dictHas(d, 0) => 1")
		_, err := node.ExecuteWithRetries(t, client.Request{Query: "SELECT dictHas(d, 0) SETTINGS max_rows_to_read = 100"})
		if isRead := err != nil && strings.Contains(err.Error(), "max_rows_to_read"); isRead == isCached {
			t.Errorf("%s: error %v of the second lookup, expected isCached = %t", clause, err, isCached)
		}
	}
}

func TestDictionaryHasAllShardsWithReplicaScope(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	runScript(t, cluster.Nodes[0], `
		CREATE TABLE source (id UInt64, name String) ORDER BY id
		INSERT INTO source SETTINGS insert_shard_id = 1 VALUES (1, 'local')
		INSERT INTO source SETTINGS insert_shard_id = 2 VALUES (2, 'remote')
		CREATE DICTIONARY d (id UInt64, name String) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE source)) LAYOUT(HASHED())
		SELECT id, dictGet(d, 'name', id + 1) FROM source SETTINGS read_scope = 'replica' => 1 remote
		SELECT count() FROM d SETTINGS read_scope = 'replica' => 2`)
}
