package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The age of both inserts is uncertain after the loss of the journals. Only one of them is whole.
func TestRetryWithoutTokenIsToldOfLostPartition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	f.query(node, "ALTER TABLE "+table+" MODIFY SETTING non_replicated_deduplication_window = 100")
	const incomplete, whole = "INSERT INTO " + table + " VALUES (1, 0, 0), (1, 1, 0)", "INSERT INTO " + table + " VALUES (2, 2, 0), (2, 3, 0)"
	f.query(node, incomplete)
	f.query(node, whole)
	for _, replica := range f.Nodes {
		f.query(replica, "SYSTEM SYNC REPLICA "+table)
	}
	f.removePartition(1)
	killNodes(f.Nodes...)
	f.startWithoutJournals()
	f.runRestore(0, "--from-parts", "--keep-unproven")

	_, err := node.ExecuteWithRetries(t, client.Request{Query: whole})
	checkAmbiguousRetry(t, err)
	if _, err = node.ExecuteWithRetries(t, client.Request{Query: incomplete}); !errcode.Is(err, errcode.BadArguments) {
		t.Fatalf("retry of the incomplete insert: error %v, expected code %d", err, errcode.BadArguments)
	}
	require.Contains(t, err.Error(), "only some partitions")
}
