package backups

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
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

// LOSS-13: the age of a restored insert is uncertain, so an equal one after its drop can be a retry or a new insert.
func testLoadBesideEqualInsertOfUncertainAge(f *fixture) {
	const alter, values = "ALTER TABLE uncertain.copy ON CLUSTER '{cluster}' ", " VALUES (1, 1, '')"
	f.runStatements("CREATE TABLE uncertain.t "+eventColumns, "INSERT INTO uncertain.t"+values, "BACKUP TABLE uncertain.t TO File('uncertain')",
		"RESTORE TABLE uncertain.t AS uncertain.copy FROM File('uncertain')", alter+"FREEZE WITH NAME 'uncertain'", alter+"DROP PARTITION 1", "INSERT INTO uncertain.copy"+values)
	f.requireError(alter+"ATTACH BACKUP 'uncertain' SETTINGS allow_non_empty_tables = 1", errcode.IncorrectData, "can be its retry")
	f.requireResult("SELECT count() FROM uncertain.copy SETTINGS select_sequential_consistency = 1", "1")

	// WRONG-910: both attempts are frozen and dropped.
	f.runStatements(alter + "FREEZE WITH NAME 'retried'")
	for _, names := range [][2]string{{"uncertain", "retried"}, {"retried", "uncertain"}} {
		load := alter + "ATTACH BACKUP '%s' SETTINGS allow_non_empty_tables = 1"
		f.runStatements(alter+"DROP PARTITION 1", fmt.Sprintf(load, names[0]), fmt.Sprintf(load, names[0]))
		f.requireError(fmt.Sprintf(load, names[1]), errcode.IncorrectData, "can be its retry")
		f.requireResult("SELECT count() FROM uncertain.copy SETTINGS select_sequential_consistency = 1", "1")
	}
}
