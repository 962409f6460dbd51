package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// This case requires the error, so that a fix also removes the known issue. The rows must be correct.
func TestExpectedFailureLoadOfExpiredRowsNeedsCatalog(t *testing.T) {
	t.Parallel()
	const load = "ALTER TABLE expiring ATTACH BACKUP 'nightly' SETTINGS allow_non_empty_tables = 1"
	f := startExpiryFixture(t, 2)
	node := f.Nodes[0]
	f.query(node, "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES (1, '2001-01-01 00:00:00')")
	f.query(node, "ALTER TABLE expiring FREEZE WITH NAME 'nightly'")
	f.query(node, "ALTER TABLE expiring MODIFY TTL expiry")
	node.WaitForResult(t, expiringQuery, "")
	f.query(node, "ALTER TABLE expiring REMOVE TTL")
	killNodes(f.Nodes[3:]...)
	_, err := node.Execute(t, client.Request{Query: load})
	if !errcode.Is(err, errcode.Unfinished) {
		t.Fatalf("load: error %v, expected the code %d of the known issue", err, errcode.Unfinished)
	}
	require.Contains(t, err.Error(), "the catalog has not recorded the load")
	f.startNodes(f.Nodes[3:]...)
	f.checkExpiringIDs(node, "1")
	f.query(node, load)
	f.checkExpiringIDs(node, "1")
}
