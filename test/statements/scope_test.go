package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestTargetOfDistributedTableRequiresScope(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	runStatements(t, node, "CREATE DATABASE ads", "CREATE TABLE ads.l (id UInt8, day Date, note String) PARTITION BY id ORDER BY id",
		"CREATE TABLE ads.d AS ads.l ENGINE = Distributed(main, ads, l)", "CREATE TABLE totals (total UInt64) ORDER BY total",
		"INSERT INTO ads.l (id) SETTINGS insert_shard_id = 1 VALUES (1)", "INSERT INTO ads.d (id) SETTINGS insert_shard_id = 2 VALUES (1), (2)")
	for _, query := range []string{
		"SELECT count() FROM ads.l", "INSERT INTO totals SELECT count() FROM ads.l", "SELECT (SELECT count() FROM ads.l)",
		"SELECT count() FROM ads.d WHERE id IN (SELECT id FROM ads.l)", "SELECT count() FROM ads.d JOIN ads.l USING (id)",
		"EXPLAIN SELECT count() FROM ads.l", "EXPLAIN SELECT (SELECT count() FROM ads.l)",
	} {
		expectError(t, node, query, errcode.BadArguments, "read ads.d or set read_scope = 'cluster'")
	}
	for _, statement := range []string{
		"ALTER TABLE ads.l DROP PARTITION 1", "ALTER TABLE ads.l DETACH PARTITION ALL", "ALTER TABLE ads.l ADD COLUMN other UInt8, DROP COLUMN note",
		"ALTER TABLE ads.l MODIFY TTL day + 1", "TRUNCATE TABLE IF EXISTS ads.l", "DROP TABLE ads.d, ads.l", "DROP DATABASE ads",
	} {
		expectError(t, node, statement, errcode.BadArguments, "add ON CLUSTER")
	}
	for query, expected := range map[string]string{
		"SELECT count() FROM ads.d": "3", "SELECT count() FROM cluster(main, ads.l)": "3", "SELECT count() FROM ads.l SETTINGS read_scope = 'cluster'": "3",
		"SELECT count() FROM (SELECT id FROM ads.l SETTINGS read_scope = 'cluster')": "3",
		"SELECT count() FROM ads.l SETTINGS read_scope = 'replica'":                  "1",
	} {
		expectResult(t, node, query, expected)
	}
	runStatements(t, node, "DESCRIBE ads.l", "EXPLAIN SELECT id FROM ads.l SETTINGS read_scope = 'cluster'",
		"INSERT INTO totals SELECT count() FROM ads.l SETTINGS read_scope = 'replica'",
		"ALTER TABLE ads.l ON CLUSTER '{cluster}' DROP PARTITION 1", "DROP TABLE ads.d")
	expectResult(t, node, "SELECT id, (SELECT total FROM totals) FROM ads.l", "2 1")
}
