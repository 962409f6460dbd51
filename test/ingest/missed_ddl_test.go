package ingest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// WRONG-924: no shard can tell that the definition of such a view is outdated.
func TestLaggingNodeReadsReplacedViewOfConstants(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	admin.Query(t, "CREATE VIEW v AS SELECT 0 AS id")
	paused.WaitForResult(t, "SELECT id FROM v", "0")
	for version := 1; version <= 3; version++ {
		pauseNode(t, paused)
		admin.Query(t, fmt.Sprintf("CREATE OR REPLACE VIEW v AS SELECT %d AS id", version))
		resumeWithRequests(t, paused, map[string]string{"SELECT id FROM v SETTINGS select_sequential_consistency = 1": fmt.Sprint(version)})
	}
}

// LOSS-922: the backup had the table that the name had earlier.
func TestLaggingNodeFreezesCurrentTable(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	for _, name := range []string{"a", "b"} {
		admin.Query(t, "CREATE TABLE "+name+" ENGINE = MergeTree ORDER BY id AS SELECT 1 AS id")
		paused.WaitForResult(t, "SELECT count() FROM "+name, "1")
	}
	for index := range 3 {
		pauseNode(t, paused)
		admin.Query(t, "EXCHANGE TABLES a AND b")
		resumeWithRequests(t, paused, map[string]string{fmt.Sprintf("ALTER TABLE a FREEZE WITH NAME '%d'", index): ""})
		entries, err := os.ReadDir(filepath.Join(paused.DataDirectory, "shadow", fmt.Sprint(index)))
		require.NoError(t, err)
		expectedUUID := strings.TrimSpace(admin.Query(t, "SELECT uuid FROM system.tables WHERE name = 'a'"))
		if len(entries) != 1 || entries[0].Name() != expectedUUID {
			t.Fatalf("the backup has the tables %v, expected only %s", entries, expectedUUID)
		}
	}
}

// WRONG-926: under the earlier definition the node had no group, so it answered without any check.
func TestLaggingNodeOfAddedShardReadsItsRows(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	admin := cluster.Nodes[0]
	for index := range 3 {
		admin.Query(t, fmt.Sprintf("CREATE TABLE t%d (id UInt8) ENGINE = MergeTree ORDER BY id", index))
	}
	cluster.GrowTo(t, 2)
	paused := cluster.Nodes[5]
	for index := range 3 {
		query := fmt.Sprintf("SELECT count() FROM t%d SETTINGS read_scope = 'replica', select_sequential_consistency = 1", index)
		paused.WaitForResult(t, query, "0")
		pauseNode(t, paused)
		admin.Query(t, fmt.Sprintf("ALTER TABLE t%d ADD SHARDS TO 2", index))
		admin.Query(t, fmt.Sprintf("INSERT INTO t%d SETTINGS insert_shard_id = 2 VALUES (1)", index))
		resumeWithRequests(t, paused, map[string]string{query: "1"})
	}
}
