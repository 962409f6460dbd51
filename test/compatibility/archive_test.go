package compatibility

import (
	"archive/zip"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/diraddress"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var archiveName = flag.String("write-archive", "", "write testdata/`NAME`.zip with this build; never replace the archive of a release")

// snapshotFile is the etcd snapshot in an archive. Beside it is a data directory for each node.
const snapshotFile = "registry.snapshot"

// writeArchive builds the table that rows_test.go describes, and stores the state that a crash leaves.
func writeArchive(t *testing.T, path string) {
	cluster := startCluster(t, 1)
	node := cluster.Nodes[0]
	insertBatches := func(first, end int) {
		for batch := first; batch < end; batch++ {
			cluster.Nodes[batch%len(cluster.Nodes)].MustExecuteWithRetries(t, buildInsert(batch))
		}
		syncReplicas(t, cluster)
	}
	node.Query(t, "CREATE DATABASE billing")
	node.Query(t, createTable)
	insertBatches(0, mergedBatchCount)
	node.Query(t, "OPTIMIZE TABLE "+table+" FINAL")
	node.Query(t, "SYSTEM STOP MERGES "+table)
	node.Query(t, "ALTER TABLE "+table+" DROP PARTITION 202502")
	insertBatches(mergedBatchCount, firstAlteredBatch)

	// A journal stores its manifest again only after this much log. Until then, that of the empty table is all it has.
	node.Query(t, "ALTER TABLE "+table+" MODIFY COMMENT '"+strings.Repeat("x", replication.DefaultLimits.MinCheckpointBytes)+"'")
	node.Query(t, "ALTER TABLE "+table+" MODIFY COMMENT ''")
	syncReplicas(t, cluster)

	// The restart moves the journals so far into table files, and the restore puts the parts into a checkpoint.
	cluster.KillAll()
	require.NoError(t, cluster.StartAll(t.Context()))
	wipeAndRestore(t, cluster)

	node.Query(t, "ALTER TABLE "+table+" DROP COLUMN obsolete")
	node.Query(t, "ALTER TABLE "+table+" ADD COLUMN note String DEFAULT concat('row-', toString(id))")
	insertBatches(firstAlteredBatch, batchCount)
	requireRows(t, cluster, listExpectedRows(batchCount, 0))
	saveArchive(t, cluster, path)
}

// saveArchive kills the nodes of cluster, and writes their data directories and an etcd snapshot to path. Each backup destination
// is a directory of its name there.
func saveArchive(t *testing.T, cluster *clustertest.Cluster, path string) {
	directory := t.TempDir()
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.Name), os.DirFS(node.DataDirectory)))
	}
	for _, destination := range cluster.Config.BackupDestinations {
		require.NoError(t, os.CopyFS(filepath.Join(directory, destination.Name), os.DirFS(destination.Directory)))
	}
	require.NoError(t, cluster.SaveSnapshot(t.Context(), filepath.Join(directory, snapshotFile)))
	file, err := os.Create(path)
	require.NoError(t, err)
	writer := zip.NewWriter(file)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), file.Close()))
}

// loadArchive is extractArchive for a cluster that has run 76083bc since. Nothing bars its inserts without a token, and the records
// of earlier releases still match them. That release raises the version of a directory first, and this build converts the rest.
func loadArchive(t *testing.T, cluster *clustertest.Cluster, path string) (snapshotPath string) {
	t.Helper()
	snapshotPath = extractArchive(t, cluster, path)
	for _, node := range cluster.Nodes {
		identityPath := filepath.Join(node.DataDirectory, "identity.json")
		data, err := os.ReadFile(identityPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(identityPath, regexp.MustCompile(`"format_version":[1-3]`).ReplaceAll(data, []byte(`"format_version":4`)), 0o600))
	}
	return snapshotPath
}

// extractArchive stops cluster and replaces its data directories. It returns the path of the etcd snapshot.
func extractArchive(t *testing.T, cluster *clustertest.Cluster, path string) (snapshotPath string) {
	t.Helper()
	reader, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, reader))
	cluster.KillAll()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Erase())
		require.NoError(t, os.Rename(filepath.Join(directory, node.Name), node.DataDirectory))
		if _, err := os.Stat(filepath.Join(node.DataDirectory, diraddress.FileName)); err == nil { // Format 4 records the peer address.
			result := clustertest.RunCommand(t, append([]string{"relocate", "--move"}, node.Command[2:]...)...)
			require.Contains(t, result.Stdout+result.Stderr, "now belongs to "+node.Name)
		}
	}
	return filepath.Join(directory, snapshotFile)
}
