package deletes

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
)

const (
	expiringColumns = " (id UInt8, time DateTime, days UInt16, email String) ENGINE = MergeTree PARTITION BY id ORDER BY time"
	expiringTable   = expiringColumns + " TTL time + toIntervalDay(days)"
)

// formatRows returns, for a partition, an expired row, one that has not expired, and one whose TTL overflows.
func formatRows(partition int) string {
	return fmt.Sprintf(" (%d, now() - INTERVAL 40 DAY, 30, 'expired-%[1]d'), (%[1]d, now() - INTERVAL 40 DAY, 400, ''), (%[1]d, now(), 60000, '')", partition)
}

func TestLoadReportsExpiredRowsThatCannotReturn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const load = "ALTER TABLE t ATTACH BACKUP 'before'"
	f.run("CREATE TABLE t"+expiringColumns, "INSERT INTO t VALUES"+formatRows(1)+", (2, now(), 1, ''), (2, now(), 2, '')", "ALTER TABLE t FREEZE WITH NAME 'before'",
		"DELETE FROM t WHERE days = 1", "ALTER TABLE t MODIFY TTL time + toIntervalDay(days) SETTINGS mutations_sync = 2")
	f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1") // The entry that finishes a delete interrupts a load.

	// Neither a deleted row nor one that the present TTL has expired is expected to return.
	f.run(load, "ALTER TABLE t REMOVE TTL", load+" PARTITION 2")
	f.expectError(load, "Their partition IDs: '1'")
	f.expectResult("SELECT days FROM t ORDER BY days", "2, 400, 60000")

	f.run("ALTER TABLE t DROP PARTITION 1", load+" PARTITION 1", load)
	f.expectResult("SELECT days FROM t ORDER BY days", "2, 30, 400, 60000")
}

func TestTTLRemovesSingleRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	const selectExpired = "SELECT id FROM t WHERE days = 30 ORDER BY id"
	f.run("CREATE TABLE t"+expiringTable, "SYSTEM STOP MERGES t", "INSERT INTO t VALUES"+formatRows(1)+","+formatRows(2),
		"ALTER TABLE t DETACH PARTITION 2", "INSERT INTO t VALUES"+formatRows(2), "ALTER TABLE t ON CLUSTER '{cluster}' FREEZE WITH NAME 'before'",
		"CREATE TABLE whole"+expiringTable+" SETTINGS ttl_only_drop_parts = 1", "INSERT INTO whole VALUES"+formatRows(9), "INSERT INTO whole VALUES (8, now() - INTERVAL 2 DAY, 1, '')")
	f.expectError("ALTER TABLE t MATERIALIZE TTL", "STOP MERGES")
	f.expectResult(selectExpired, "1, 2")

	// No statement asks for the first expiry. It spares the detached rows.
	f.run("SYSTEM START MERGES t")
	f.node.WaitForResult(t, "SELECT command, is_done FROM system.mutations", "MATERIALIZE TTL time + toIntervalDay(days)\t1")
	f.run("ALTER TABLE t ATTACH PARTITION 2")
	f.expectResult(selectExpired, "2")

	f.run("INSERT INTO t VALUES"+formatRows(3)+","+formatRows(4), "OPTIMIZE TABLE t PARTITION 3 FINAL")
	f.expectResult(selectExpired, "2, 4")
	f.run("ALTER TABLE t MATERIALIZE TTL SETTINGS mutations_sync = 2", "ALTER TABLE t MATERIALIZE TTL")
	f.expectNoTrace("expired-4")
	f.expectResult("SELECT days, count() FROM t GROUP BY days ORDER BY days", "400 5, 60000 5")
	f.expectResult("SELECT count() FROM system.mutations", "3")

	f.run("ALTER TABLE whole MATERIALIZE TTL", "OPTIMIZE TABLE whole FINAL")
	f.expectResult("SELECT id, days FROM whole ORDER BY days", "9 30, 9 400, 9 60000")

	f.run("ALTER TABLE t MODIFY TTL time + INTERVAL 10 DAY SETTINGS mutations_sync = 1")
	f.expectResult("SELECT days, count() FROM t GROUP BY days", "60000 5")
	f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1") // The entry that finishes a delete interrupts a load.
	f.run("ALTER TABLE t REMOVE TTL", "TRUNCATE TABLE t", "ALTER TABLE t ON CLUSTER '{cluster}' ATTACH BACKUP 'before' PARTITION 1")
	f.expectResult("SELECT days FROM t ORDER BY days", "30, 400, 60000")
	f.expectError("ALTER TABLE t MATERIALIZE TTL", "has no TTL")

	f.run("CREATE TABLE source"+expiringTable, "CREATE TABLE totals (id UInt8, events UInt64) ENGINE = SummingMergeTree ORDER BY id",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT id, count() AS events FROM source GROUP BY id", "INSERT INTO source VALUES"+formatRows(5))
	f.node.WaitForResult(t, "SELECT count() FROM source", "2")
	f.expectResult("SELECT * FROM totals", "5 3")
}

func TestRetryOfDeletedInsertIsDuplicateAfterItsPartHasExpired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	insert := client.Request{Query: "INSERT INTO t VALUES (1, '2090-01-01 00:00:00'), (2, '2001-01-01 00:00:00')", Token: "first"}
	f.run("CREATE TABLE t (id UInt8, expiry DateTime) ENGINE = MergeTree ORDER BY id")
	f.node.MustExecuteWithRetries(t, insert)
	f.run("DELETE FROM t WHERE id = 1 SETTINGS mutations_sync = 2", "ALTER TABLE t MODIFY TTL expiry SETTINGS mutations_sync = 2")
	f.node.MustExecuteWithRetries(t, insert)
	f.expectResult("SELECT count() FROM t", "0")
}
