// Package clients_test runs real ClickHouse clients against a real cluster.
package clients_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// Batch b has the rows with id from b*batchRows. Each row has the time 1700000000 s + id ms, the kind
// 'click' if 4 divides id and otherwise 'view', the note NULL or "it's <id>", and the tags ['a', kind].
const (
	batchRows      = 1000
	createTemplate = "CREATE TABLE %s (id UInt64, time DateTime64(3, 'UTC'), kind LowCardinality(String), " +
		"note Nullable(String), tags Array(String)) ENGINE = ReplicatedMergeTree ORDER BY id"
	reportTemplate = "SELECT count() AS row_count, sum(id) AS id_sum FROM %s WHERE kind = {kind:String} AND id >= {first:UInt64}"
)

// loader is what an application does with one client library.
type loader interface {
	execute(ctx context.Context, statement string) error
	// loadBatch inserts a batch under its own token. It retries, and passes the code of each error to onRetry.
	loadBatch(ctx context.Context, table string, batch int, onRetry func(errcode.Code)) error
	// report runs statement with the parameters kind = 'click' and first = 500, and returns its two numbers.
	report(ctx context.Context, statement string) (string, error)
}

func TestClientsLoadThroughRegistryWipe(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Restore: config.RestoreManual})
	for index, c := range []struct {
		name      string
		newLoader func(*testing.T, *clustertest.Node) loader
	}{
		{"clickhouse_go_native", newNativeLoader},
		{"clickhouse_go_http", newHTTPLoader},
		{"database_sql", newDatabaseLoader},
		{"ch_go", newLowLevelLoader},
		{"curl", newCurlLoader},
		{"javascript", newJavaScriptLoader},
		{"clickhouse_connect", newPythonLoader},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			checkLoader(t, cluster, c.name, c.newLoader(t, cluster.Nodes[index%len(cluster.Nodes)]))
		})
	}
}

func checkLoader(t *testing.T, cluster *clustertest.Cluster, table string, l loader) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	admin := cluster.Nodes[0]
	require.NoError(t, l.execute(ctx, fmt.Sprintf(createTemplate, table)))
	require.NoError(t, l.loadBatch(ctx, table, 0, func(errcode.Code) {}))

	registryPath := admin.Query(t, "SELECT registry_path FROM system.replicas WHERE table = '"+table+"'")
	if keyCount, err := cluster.WipeRegistry(ctx, registryPath); err != nil || keyCount == 0 {
		t.Fatalf("wipe of %q: %d keys, error %v", registryPath, keyCount, err)
	}
	refused, loaded := make(chan struct{}), make(chan error, 1)
	reportRefusal := sync.OnceFunc(func() { close(refused) })
	go func() {
		loaded <- l.loadBatch(ctx, table, 1, func(code errcode.Code) {
			if code == errcode.TableIsReadOnly {
				reportRefusal()
			}
		})
	}()
	select {
	case <-refused:
	case err := <-loaded:
		t.Fatalf("the load ended with %v, expected it to retry code 242", err)
	}
	admin.Query(t, "SYSTEM RESTORE REPLICA "+table)
	require.NoError(t, <-loaded)
	for batch := range 3 { // Two repeats and a new batch.
		require.NoError(t, l.loadBatch(ctx, table, batch, func(errcode.Code) {}))
	}

	report, err := l.report(ctx, fmt.Sprintf(reportTemplate, table))
	require.NoError(t, err)
	if expected := "625 1092500"; strings.Join(strings.Fields(report), " ") != expected {
		t.Errorf("report %q, expected %q", report, expected)
	}
	for _, node := range cluster.Nodes {
		node.WaitForResult(t, "SELECT count(), uniqExact(id), countIf(toUnixTimestamp64Milli(time) = 1700000000000 + id "+
			"AND kind = if(id % 4 = 0, 'click', 'view') AND tags = ['a', kind] "+
			"AND if(id % 2 = 0, note IS NULL, note = concat('it''s ', toString(id)))) FROM "+table+" SETTINGS read_scope = 'replica'",
			"3000\t3000\t3000")
	}
}
