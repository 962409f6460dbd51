package reports

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// TestObjectsSurviveRestartAndWipe also checks that equal versions in different shards have one winner.
func TestObjectsSurviveRestartAndWipe(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	runScript(t, cluster.Nodes[0], `
		CREATE TABLE staged (id UInt64, name String, note String, v UInt8) ENGINE = ReplicatedReplacingMergeTree('/a', '{replica}', v) ORDER BY id
		INSERT INTO staged SETTINGS insert_shard_id = 1 VALUES (1, 'b', 'a', 2), (2, 'old', '', 1)
		INSERT INTO staged SETTINGS insert_shard_id = 2 VALUES (1, 'a', 'b', 2), (2, 'new', '', 2)
		RENAME TABLE staged TO campaigns
		CREATE VIEW current AS SELECT id, name FROM campaigns FINAL
		CREATE DICTIONARY names (id UInt32, name String DEFAULT '?') PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE current USER 'u' PASSWORD 'secret')) LAYOUT(FLAT()) LIFETIME(9)
		CREATE TABLE copy ORDER BY id AS SELECT * FROM current
		CREATE TABLE spare AS copy
		EXCHANGE TABLES copy AND spare`)
	_, err := cluster.WipeRegistry(t.Context(), "/")
	require.NoError(t, err)
	cluster.KillAll()
	require.NoError(t, cluster.StartAll(t.Context()))
	runScript(t, cluster.Nodes[4], "INSERT INTO campaigns VALUES (3, 'later', '', 1)")
	for _, node := range cluster.Nodes {
		runScript(t, node, `
			SELECT dictGet(names, 'name', number) FROM numbers(4) => ?, b, new, later
			SELECT note FROM campaigns WHERE id = 1 => a
			SELECT (SELECT count() FROM copy), count() FROM spare => 0 2
			SELECT count() FROM system.tables WHERE create_table_query LIKE '%secret%' => 0
			SHOW TABLES => campaigns, copy, current, names, spare`)
	}
	for _, object := range []string{"VIEW current", "DICTIONARY names", "TABLE campaigns"} {
		request := client.Request{Query: "SHOW CREATE " + object, Format: "TSVRaw"}
		statement := cluster.Nodes[1].MustExecuteWithRetries(t, request).Text()
		runQuery(t, cluster.Nodes[2], "CREATE OR REPLACE"+statement[len("CREATE"):])
		if actual := cluster.Nodes[3].MustExecuteWithRetries(t, request).Text(); actual != statement {
			t.Errorf("definition after it was run again: %s\nexpected %s", actual, statement)
		}
	}
}

// TestNodeThatMissedReplacementUsesNewView queries a node as soon as it resumes.
func TestNodeThatMissedReplacementUsesNewView(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	runScript(t, cluster.Nodes[0], "CREATE TABLE t ORDER BY n AS SELECT 1 AS n\nCREATE VIEW v AS SELECT n - 1 AS n FROM t")
	for version := 1; version <= 2; version++ {
		require.NoError(t, cluster.Nodes[2].Pause())
		runQuery(t, cluster.Nodes[0], fmt.Sprintf("CREATE OR REPLACE VIEW v AS SELECT n * %d AS n FROM t", version))
		runScript(t, cluster.Nodes[0], fmt.Sprint("SELECT metadata_version FROM system.tables WHERE name = 't' => ", 2+version))
		require.NoError(t, cluster.Nodes[2].Resume())
		runScript(t, cluster.Nodes[2], fmt.Sprint("SELECT n FROM v SETTINGS select_sequential_consistency = 1 => ", version))
	}
}

func TestRefusals(t *testing.T) {
	runScript(t, clustertest.Start(t, localcluster.Options{}).Nodes[0], `
		CREATE TABLE t (id UInt64, name String, v UInt8) ENGINE = ReplacingMergeTree(v) ORDER BY id
		CREATE TABLE r (id UInt64) ENGINE = ReplacingMergeTree ORDER BY id => error: without a version column
		CREATE TABLE r AS t ENGINE = ReplacingMergeTree(name) => error: expected an integer
		CREATE TABLE r AS t ENGINE = ReplacingMergeTree(v, id) => error: is_deleted column
		CREATE TABLE r AS t ENGINE = ReplacingMergeTree(missing) => error: which the table lacks
		CREATE TABLE r AS t SETTINGS non_replicated_deduplication_window = 9 => error: not supported for ReplacingMergeTree
		ALTER TABLE t MODIFY TTL toDate(id) => error: a TTL is not supported
		ALTER TABLE t DROP COLUMN v => error: the engine uses it
		CREATE TABLE s AS t ENGINE = MergeTree
		CREATE MATERIALIZED VIEW m TO t AS SELECT id, max(v) AS v FROM s GROUP BY id => error: cannot aggregate into a ReplacingMergeTree
		CREATE VIEW a AS SELECT * FROM missing => error: does not exist
		CREATE VIEW a AS SELECT {n:UInt8} => error: query parameter is not supported
		CREATE VIEW a (other UInt8) AS SELECT 1 AS n => error: returns no column
		CREATE VIEW a AS SELECT id FROM t
		CREATE VIEW b AS SELECT id FROM a
		CREATE OR REPLACE VIEW a AS SELECT id FROM b => error: itself
		CREATE OR REPLACE VIEW t AS SELECT 1 => error: cannot replace
		INSERT INTO a VALUES (1) => error: is a view
		TRUNCATE TABLE a => error: is a view
		SELECT * FROM cluster(default, a) => error: in a table function
		CREATE MATERIALIZED VIEW m TO s AS SELECT id FROM a => error: is a view
		EXCHANGE TABLES a AND b
		SELECT * FROM a => error: read each other
		DROP VIEW a, b
		DROP VIEW t => error: is not a view
		CREATE DICTIONARY d (id UInt64) PRIMARY KEY id SOURCE(MYSQL(PASSWORD 'x')) LAYOUT(FLAT()) => error: source MYSQL
		CREATE DICTIONARY d (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(HOST 'x' TABLE t)) LAYOUT(FLAT()) => error: parameter HOST
		CREATE DICTIONARY d (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE t)) LAYOUT(RANGE_HASHED()) => error: layout RANGE_HASHED
		CREATE DICTIONARY d (id UInt64, v UInt8 DEFAULT 'x') PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE t)) LAYOUT(FLAT()) => error: must be a constant
		CREATE DICTIONARY d (id UInt64, name String) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE t)) LAYOUT(FLAT())
		SELECT dictGet('d', 'id', 1) => error: has no attribute
		SELECT dictGet('d', 'name', -1) => error: -1
		SELECT dictGet('d', 'name', (1, 2)) => error: has 2 elements
		SELECT dictGetUInt8('d', 'name', 1) => error: expected UInt8
		SELECT dictGet('t', 'name', 1) => error: dictionary default.t does not exist
		SELECT _dictionaryValue(1, 0, 0) => error: unsupported argument types
		CREATE MATERIALIZED VIEW m TO t AS SELECT id, dictGet('d', 'name', id) AS name FROM s => error: a dictionary in a materialized view
		DELETE FROM s WHERE dictHas(d, id) => error: dict
		DELETE FROM t WHERE name = '' => error: ORDER BY
		DELETE FROM s WHERE id = 1 SETTINGS session_timezone = 'Asia/Tokyo' => error: reads its values in UTC
		CREATE MATERIALIZED VIEW m TO t AS SELECT * FROM s
		RENAME TABLE s TO z => error: the materialized view default.m uses it
		CREATE OR REPLACE TABLE t ORDER BY n AS SELECT 1 AS n => error: the materialized view default.m uses it
		CREATE TABLE z ORDER BY n AS SELECT throwIf(number = 5) AS n FROM numbers(9) => error: throwIf
		CREATE TABLE z ENGINE = Null AS SELECT 1 => error: with the engine Null
		RENAME TABLE d TO z, z TO t => error: already exists
		SHOW TABLES => d, m, s, t
		SELECT windowFunnel(1, 'strict_once')(1, 1) => error: strict_once
		SELECT count() GROUP BY 'a' WITH TOTALS EXCEPT SELECT 1 => error: WITH TOTALS in a branch of EXCEPT`)
}
