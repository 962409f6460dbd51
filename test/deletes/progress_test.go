package deletes

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

// HANG-304. Stopped merges keep the last delete unfinished, as a steady series of deletes keeps its newest one.
func TestDeleteFinishesBeforeLaterDelete(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2, 3)
	f.run("SYSTEM STOP MERGES events PARTITION 1", "SYSTEM STOP MERGES events PARTITION 2")
	for _, userID := range []int{1, 2} {
		f.run("ALTER TABLE events DELETE IN PARTITION 1 WHERE email = '" + formatEmail(userID) + "' OR email = 'first-condition'")
	}
	// The part of partition 2 must have these deletes before the one that needs its rewrite.
	f.node.WaitForResult(t, "SELECT count(), sum(parts_to_do) FROM clusterAllReplicas(default, system.mutations) WHERE table = 'events'", "6\t6")
	f.run("ALTER TABLE events DELETE IN PARTITION 2 WHERE user_id = 3")
	f.node.Kill() // This ends an attempt from before the last delete.
	f.startNodes(f.node)
	f.run("SYSTEM START MERGES events PARTITION 1")
	const selectStates = "SELECT groupArray((is_done, latest_fail_reason LIKE '%merges are stopped%')) FROM (SELECT * FROM system.mutations WHERE table = 'events' ORDER BY mutation_id)"
	f.node.WaitForResult(t, selectStates, "[(1,0),(1,0),(0,1)]")
	f.waitForNoTrace("first-condition")
	f.run("SYSTEM START MERGES events PARTITION 2")
	f.node.WaitForResult(t, selectStates, "[(1,0),(1,0),(1,0)]")
	f.expectResult("SELECT day, user_id FROM events ORDER BY day, user_id", "1 3, 2 1, 2 2")
}

// HANG-760. The TTL must read each row, so a DELETE arrives during every search for expired parts.
func TestPartExpiresBesideDeletes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE TABLE t (id UInt32, time String) ENGINE = MergeTree ORDER BY id SETTINGS ttl_only_drop_parts = 1",
		"INSERT INTO t SELECT number, toString(toDateTime(1000000000 + number)) FROM numbers(1000000)",
		"ALTER TABLE t MODIFY TTL parseDateTimeBestEffort(time) + INTERVAL 1 DAY")
	clustertest.WaitUntil(t, "the part is dropped", func() error {
		if rowCount := f.run("DELETE FROM t WHERE id = 2000000", "SELECT count() FROM t"); rowCount != "0" {
			return fmt.Errorf("the table has %s rows", rowCount)
		}
		return nil
	})
}
