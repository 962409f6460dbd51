package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestInsertsSeeTheirNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 1})
	node := cluster.Nodes[1]
	node.Query(t, "CREATE TABLE t (id UInt8, host String DEFAULT hostName()) ENGINE = ReplicatedMergeTree ORDER BY id PARTITION BY toString(id)")
	node.Query(t, "INSERT INTO t (id) SELECT 1")
	node.Query(t, "INSERT INTO t VALUES (2, hostName())")
	for _, receiver := range []*clustertest.Node{node, cluster.Nodes[2]} { // The second is a retry.
		receiver.Query(t, `INSERT INTO t FORMAT JSONEachRow {"id": 3} {"id": 4, "host": "supplied"}`)
	}
	expectResult(t, node, "SELECT * FROM t ORDER BY id", "1 s1r2, 2 s1r2, 3 s1r2, 4 supplied")
	expectError(t, node, "ALTER TABLE t DROP PARTITION hostName()", errcode.BadArguments, "depends on the session")
}
