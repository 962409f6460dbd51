package faults

import (
	"errors"
	"strings"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	countQuery      = "SELECT count() FROM " + table
	fallbackSetting = " SETTINGS fallback_to_stale_replicas_for_distributed_queries = "
)

// requireCount runs countQuery over both protocols, and checks the rows and the stale marks.
func (f *fixture) requireCount(node *clustertest.Node, settings string, batchCount int, expectedStale bool) {
	f.t.Helper()
	if result := node.MustExecute(f.t, client.Request{Query: countQuery + settings}); result.Stale != expectedStale {
		f.t.Fatalf("HTTP with %q: stale %t, expected %t", settings, result.Stale, expectedStale)
	}
	connection, err := clickhouse.Open(&clickhouse.Options{
		Addr: []string{node.NativeAddress}, Compression: &clickhouse.Compression{Method: clickhouse.CompressionLZ4},
	})
	require.NoError(f.t, err)
	defer func() { _ = connection.Close() }()
	hasWarning, rowCount := false, uint64(0)
	ctx := clickhouse.Context(f.t.Context(), clickhouse.WithLogs(func(entry *clickhouse.Log) {
		hasWarning = strings.Contains(entry.Text, "stale")
	}))
	require.NoError(f.t, connection.QueryRow(ctx, countQuery+settings).Scan(&rowCount))
	if expected := uint64(batchCount * partitionCount * rowsPerShare); rowCount != expected || hasWarning != expectedStale {
		f.t.Fatalf("native with %q: %d rows, warning %t; expected %d rows, warning %t", settings, rowCount, hasWarning, expected, expectedStale)
	}
}

func (f *fixture) waitForUnmarkedResult() {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "a result is not marked stale", func() error {
		if f.Nodes[0].MustExecuteWithRetries(f.t, client.Request{Query: countQuery}).Stale {
			return errors.New("the result is marked")
		}
		return nil
	})
}

func (f *fixture) requireUnconfirmedRead(node *clustertest.Node, settings string) {
	f.t.Helper()
	_, err := node.Execute(f.t, client.Request{Query: countQuery + settings})
	if !client.IsRetryable(err) || !errcode.Is(err, errcode.AllReplicasAreStale) {
		f.t.Fatalf("read with %q: error %v, expected the retryable code %s", settings, err, errcode.AllReplicasAreStale)
	}
}

func TestStaleReadIsTheDefaultOnlyWithoutValidRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	lagging := f.Nodes[2]
	f.stopMerges()
	f.insertBatches(f.Nodes[0], 1)
	oldRegistry := f.readRegistry()
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
	f.requireCount(lagging, "", 2, false)
	lagging.Kill()
	f.insertBatches(f.Nodes[0], 1)
	killNodes(f.Nodes[:2]...)
	f.startNodes(lagging)

	f.requireUnconfirmedRead(lagging, "")
	f.requireUnconfirmedRead(lagging, replicaScope)
	f.requireCount(lagging, fallbackSetting+"1", 2, true)

	for key, value := range oldRegistry {
		_, err := f.registry.Put(t.Context(), f.prefix+key, value)
		require.NoError(t, err)
	}
	f.requireCount(lagging, "", 2, true)

	f.wipeRegistry()
	f.requireUnconfirmedRead(lagging, fallbackSetting+"0")
	f.requireUnconfirmedRead(lagging, fallbackSetting+"1, select_sequential_consistency = 1")
	f.requireCount(lagging, "", 2, true)
}

func TestReadWaitsForLeaderElection(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	nodes := f.listByRole()
	nodes[0].Kill()
	f.requireCount(nodes[1], "", 2, false)
}
