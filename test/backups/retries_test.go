package backups

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

func testFallbackTokenAfterRestore(f *fixture) {
	formatInsert := func(table string) string {
		return "INSERT INTO " + table + " SETTINGS insert_fallback_token = 'request-1' VALUES (1, 1, ''), (1, 2, '')"
	}
	f.runStatements("CREATE TABLE fallback.t "+eventColumns, formatInsert("fallback.t"), "BACKUP TABLE fallback.t TO File('fallback')",
		"RESTORE TABLE fallback.t AS fallback.copy FROM File('fallback')", formatInsert("fallback.copy"), "DELETE FROM fallback.t WHERE id = 1", formatInsert("fallback.t"))
	f.requireResult("SELECT (SELECT count() FROM fallback.copy), (SELECT count() FROM fallback.t)", "2\t1")
}

// The other cluster has another key for the digests of tokens, and cannot ask a shard that is down for that of a record.
func TestQueuedRetriesInAnotherClusterAreDuplicates(t *testing.T) {
	t.Parallel()
	const batchCount = 12
	origin := startFixture(t, 2, "")
	origin.runStatements("CREATE TABLE t " + eventColumns + " SETTINGS insert_queue = 1")
	origin.insertBatches("t", 0, batchCount)
	origin.runStatements("BACKUP TABLE t TO File('b')")
	origin.Abort()

	f := startFixture(t, 2, origin.directory)
	f.runStatements("RESTORE TABLE t FROM File('b')")
	clustertest.KillNodes(f.ListReplicas(2)...)
	if f.insertBatches("t", 0, batchCount) == batchCount {
		t.Fatal("no retry was queued")
	}
	clustertest.StartNodes(t, f.ListReplicas(2)...)
	f.requireResult("SELECT count() FROM t SETTINGS select_sequential_consistency = 1", fmt.Sprint(30*batchCount))
	f.requireResult("SELECT count() FROM t SETTINGS select_sequential_consistency = 1, read_rejected_inserts = 1", "0")
}
