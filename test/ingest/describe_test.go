package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const describedIDColumn = "('id','UInt32','','','','','')"

func TestLaggingNodeDescribesAddedColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	admin.Query(t, "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
	paused.WaitForResult(t, "SELECT count() FROM t", "0")
	expected := describedIDColumn
	for index := range 3 {
		pauseNode(t, paused)
		admin.Query(t, fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d UInt8", index))
		expected += fmt.Sprintf(",('c%d','UInt8','','','','','')", index)
		resumeWithRequests(t, paused, map[string]string{"DESCRIBE TABLE t FORMAT Values": expected})
	}
}

// The driver sends only the fields that the node's header names.
func TestLaggingNodeSendsAddedColumnInHeader(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	admin.Query(t, "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
	paused.WaitForResult(t, "SELECT count() FROM t", "0")
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{paused.NativeAddress}})
	require.NoError(t, err)
	defer connection.Close()
	for index := range 3 {
		require.NoError(t, connection.Ping(t.Context()))
		pauseNode(t, paused)
		admin.Query(t, fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d UInt8", index))
		resumeErrors := make(chan error, 1)
		time.AfterFunc(100*time.Millisecond, func() { resumeErrors <- paused.Resume() })
		batch, err := connection.PrepareBatch(t.Context(), "INSERT INTO t")
		require.NoError(t, <-resumeErrors)
		require.NoError(t, err)
		if columnCount := len(batch.Columns()); columnCount != index+2 {
			t.Errorf("the header has %d columns, expected %d", columnCount, index+2)
		}
		require.NoError(t, batch.Abort())
	}
}

func TestDescribeIsAsAvailableAsRead(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	nodes, request := cluster.Nodes, client.Request{Query: "DESCRIBE TABLE t FORMAT Values"}
	nodes[0].Query(t, "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
	nodes[0].WaitForResult(t, "SELECT count() FROM t", "0")
	nodes[1].Kill()
	nodes[2].Kill()
	if _, err := nodes[0].Client.Query(t.Context(), request.Query); !errcode.IsRetryable(err) {
		t.Errorf("error %v on a lone node with a valid registry, expected a retryable one", err)
	}
	for _, coordinator := range cluster.Coordinators {
		coordinator.Kill()
	}
	if actual := string(nodes[0].MustExecuteWithRetries(t, request).Body); actual != describedIDColumn {
		t.Errorf("columns %q without a registry, expected %q", actual, describedIDColumn)
	}
}
