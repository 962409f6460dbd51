// Package compatibility starts this build on the data directories and registry snapshots of earlier
// releases. Each is an archive in testdata, which every later release must pass unchanged.
package compatibility

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster uses manual restores, so that an unreadable registry is not replaced silently.
func startCluster(t *testing.T, shardCount int, destinations ...config.BackupDestination) *clustertest.Cluster {
	t.Helper()
	return clustertest.Start(t, localcluster.Options{
		Shards: shardCount, Restore: config.RestoreManual, NodeCores: 2,
		Configure: func(cluster *config.Config) {
			cluster.ClusterID, cluster.BackupDestinations = "compatibility", destinations
		},
	})
}

func syncReplicas(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA " + table})
	}
}

func wipeAndRestore(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	_, err := cluster.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	runRestore(t, cluster)
}

func runRestore(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	if result := clustertest.RunCommand(t, "restore", "--config", cluster.ConfigPath); result.ExitCode != 0 {
		t.Fatalf("restore: exit code %d, expected 0:\n%s%s", result.ExitCode, result.Stdout, result.Stderr)
	}
}

func requireRows(t *testing.T, cluster *clustertest.Cluster, expectedRows []string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if difference := cmp.Diff(expectedRows, strings.Split(node.Query(t, selectRows), "\n")); difference != "" {
			t.Fatalf("rows on %s (-expected +actual):\n%.3000s", node.Name, difference)
		}
	}
}

func requireResult(t *testing.T, cluster *clustertest.Cluster, query, expected string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if actual := node.Query(t, query); actual != expected {
			t.Fatalf("%s on %s: %q, expected %q", query, node.Name, actual, expected)
		}
	}
}

// requireDuplicates repeats the batches in [first, end), each through another node than at first.
func requireDuplicates(t *testing.T, cluster *clustertest.Cluster, first, end int, expectedDuplicate bool) {
	t.Helper()
	for batch := first; batch < end; batch++ {
		if result := cluster.Nodes[(batch+1)%len(cluster.Nodes)].MustExecuteWithRetries(t, buildInsert(batch)); result.Duplicate != expectedDuplicate {
			t.Fatalf("batch %d: duplicate %t, expected %t", batch, result.Duplicate, expectedDuplicate)
		}
	}
}

func waitForRemovalOfCatalogGroup(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	registry, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	clustertest.WaitUntil(t, "the catalog of format 1 is removed", func() error {
		for _, name := range []string{"catalog", filepath.Join("tables", manifest.LegacyCatalogUUID)} {
			if paths, err := filepath.Glob(filepath.Join(cluster.Directory, "*", name)); err != nil || paths != nil {
				return errors.Join(err, fmt.Errorf("files %q", paths))
			}
		}
		response, err := registry.Get(t.Context(), etcdstore.GetTablePrefix("main", manifest.LegacyCatalogUUID), clientv3.WithPrefix())
		if err == nil && response.Count > 0 {
			return fmt.Errorf("key %s", response.Kvs[0].Key)
		}
		return err
	})
}

func TestStoredDataOpens(t *testing.T) {
	if *archiveName != "" {
		t.Run("write", func(t *testing.T) { writeArchive(t, filepath.Join("testdata", *archiveName+".zip")) })
	}
	verifyArchives(t, "testdata", verifyArchive)
}

func TestStoredDataReturnsFromBackup(t *testing.T) {
	verifyArchives(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		cluster := startCluster(t, 1, config.BackupDestination{Name: "local", Directory: t.TempDir()})
		startWithoutRegistry(t, cluster, loadArchive(t, cluster, path))
		runRestore(t, cluster)
		cluster.FinalizeUpgrade(t)
		for _, statement := range []string{"BACKUP TABLE %s TO File('old')", "DROP TABLE %s", "RESTORE TABLE %s FROM File('old')"} {
			cluster.Nodes[0].Query(t, fmt.Sprintf(statement, table))
		}
		// Only tokens are repeated: the finalization confirms that no client retries another insert of these releases.
		for batch := mergedBatchCount; batch < batchCount; batch += 2 {
			requireDuplicates(t, cluster, batch, batch+1, true)
		}
		syncReplicas(t, cluster)
		requireRows(t, cluster, listExpectedRows(batchCount, 0))
		requireDuplicates(t, cluster, 0, 1, false) // It writes only its dropped rows.
		syncReplicas(t, cluster)
		requireRows(t, cluster, listExpectedRows(batchCount, 1))
	})
}

func verifyArchives(t *testing.T, directory string, verify func(t *testing.T, path string)) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d archives in %s, error %v; expected at least one", len(paths), directory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { verify(t, path) })
	}
}

// startWithoutRegistry checks the rows before it restores the snapshot. Without etcd no replica can repair another, so each
// answers from its own catalog, journal and parts.
func startWithoutRegistry(t *testing.T, cluster *clustertest.Cluster, snapshotPath string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	requireRows(t, cluster, listExpectedRows(batchCount, 0))
	const mergedPartCount, freshPartCount = monthCount - 1, (batchCount - mergedBatchCount) * monthCount
	requireResult(t, cluster, "SELECT countIf(level > 0), countIf(level = 0) FROM system.parts WHERE table = 'events' AND active",
		fmt.Sprintf("%d\t%d", mergedPartCount, freshPartCount))

	require.NoError(t, cluster.RestoreSnapshot(t.Context(), snapshotPath))
	syncReplicas(t, cluster)
	requireResult(t, cluster, "SELECT fetched_bytes FROM system.replicas WHERE table = 'events'", "0")
	waitForRemovalOfCatalogGroup(t, cluster)
}

func verifyArchive(t *testing.T, path string) {
	cluster := startCluster(t, 1)
	startWithoutRegistry(t, cluster, loadArchive(t, cluster, path))
	requireDuplicates(t, cluster, mergedBatchCount, batchCount, true)
	conflicting := buildInsert(1)
	conflicting.Token = buildInsert(0).Token
	if _, err := cluster.Nodes[0].Execute(t, conflicting); !errcode.Is(err, errcode.IncorrectData) {
		t.Fatalf("other rows under a stored token: error %v, expected code %d", err, errcode.IncorrectData)
	}
	requireRows(t, cluster, listExpectedRows(batchCount, 0))
	requireResult(t, cluster, "SELECT fetched_bytes FROM system.replicas WHERE table = 'events'", "0")

	// A repeat of a merged batch writes only its dropped rows. Stored parts then merge with new ones.
	wipeAndRestore(t, cluster)
	requireDuplicates(t, cluster, 0, mergedBatchCount, false)
	requireDuplicates(t, cluster, batchCount, batchCount+1, false)
	syncReplicas(t, cluster)
	cluster.Nodes[0].Query(t, "SYSTEM START MERGES "+table)
	cluster.Nodes[0].Query(t, "OPTIMIZE TABLE "+table+" FINAL")
	requireDuplicates(t, cluster, 0, batchCount+1, true)
	requireRows(t, cluster, listExpectedRows(batchCount+1, mergedBatchCount))
}
