package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// This case is expected to fail. It requires the wrong row count, so that a fix also removes the known issue.
func TestExpectedFailureAssumedLossUndoesExpiry(t *testing.T) {
	t.Parallel()
	const countQuery = "SELECT count() FROM expiring SETTINGS select_sequential_consistency = 1"
	f := startFixture(t, localcluster.Options{Shards: 2})
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE expiring (expiry DateTime) ORDER BY expiry")
	f.query(holder, "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES ('2001-01-01 00:00:00')")
	f.query(lagging, "SYSTEM SYNC REPLICA expiring")
	lagging.Kill()
	f.query(holder, "ALTER TABLE expiring MODIFY TTL expiry")
	holder.WaitForResult(t, countQuery, "0")
	f.query(holder, "ALTER TABLE expiring REMOVE TTL")
	f.loseHolder(holder, erased, lagging)
	f.requireCommand("restore --assume-lost "+holder.Name+" --address "+erased.HTTPAddress, 0)
	f.startNodes(holder)
	f.query(holder, "SYSTEM SYNC REPLICA expiring")
	if actual := f.query(holder, countQuery); actual != "1" {
		t.Errorf("%s rows, expected the 1 of the known issue; 0 are correct", actual)
	}
}
