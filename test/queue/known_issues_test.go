package queue

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// LOSS-201. The second insert should be refused, or the result should have its rows or a stale mark.
func TestExpectedFailureResultLacksAcknowledgedInsertWithReusedToken(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.save("reused", 1)
	f.killHome()
	f.enqueue("reused", 2)
	f.startNodes(f.home...)
	f.requireResult(selectBatches, "reused\t[1]")
	if result := f.node.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM events"}); result.Stale || result.Text() != "1" {
		t.Errorf("%s rows and stale %t, expected the unmarked 1 of the known issue", result.Text(), result.Stale)
	}
}

// The views commit separately, and the target of one has lost its registry. Both should have the row, or neither.
func TestExpectedFailureOnlyOneViewHasInsertOfUnknownOutcome(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Restore: config.RestoreManual})
	f := &fixture{Cluster: cluster, t: t, node: cluster.Nodes[0]}
	f.query("CREATE TABLE input (id UInt8) ENGINE = Null")
	for _, name := range []string{"healthy", "wiped"} {
		f.query("CREATE TABLE " + name + " (id UInt8) ORDER BY id")
		f.query("CREATE MATERIALIZED VIEW " + name + "_view TO " + name + " AS SELECT id FROM input")
	}
	f.query("INSERT INTO input SETTINGS insert_deduplication_token = 'first' VALUES (1)")
	_, err := cluster.WipeRegistry(t.Context(), f.query("SELECT registry_path FROM system.replicas WHERE table = 'wiped'"))
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		node.WaitForResult(t, "SELECT is_readonly FROM system.replicas WHERE table = 'wiped'", "1")
	}
	f.requireError(client.Request{Query: "INSERT INTO input VALUES (2)"}, errcode.UnknownStatusOfInsert, "")
	f.query("SYSTEM RESTORE REPLICA wiped")
	f.requireResult("SELECT (SELECT max(id) FROM healthy), (SELECT max(id) FROM wiped)", "2\t1")
}
