// Package backups tests BACKUP and RESTORE on real clusters.
package backups

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const eventColumns = "(day UInt8, id UInt64, user String) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id"

// fixture is a cluster with the destination "local" in directory. Its helpers retry only where their names say so.
type fixture struct {
	*clustertest.Cluster
	t         *testing.T
	node      *clustertest.Node
	directory string
}

// startFixture takes the directory of another fixture, or the empty string.
func startFixture(t *testing.T, shardCount int, directory string, others ...config.BackupDestination) *fixture {
	if directory == "" {
		directory = t.TempDir()
	}
	return startFixtureWithOptions(t, localcluster.Options{Shards: shardCount, Configure: func(c *config.Config) {
		c.BackupDestinations = append([]config.BackupDestination{{Name: "local", Directory: directory}}, others...)
	}})
}

func startFixtureWithOptions(t *testing.T, options localcluster.Options) *fixture {
	cluster := clustertest.Start(t, options)
	return &fixture{Cluster: cluster, t: t, node: cluster.Nodes[0], directory: cluster.Config.BackupDestinations[0].Directory}
}

// forTest returns a copy of f that reports to t.
func (f *fixture) forTest(t *testing.T) *fixture {
	nested := *f
	nested.t = t
	return &nested
}

// runSubtest runs test on the same cluster, in a database of its own.
func (f *fixture) runSubtest(database string, test func(*fixture)) {
	f.t.Run(database, func(t *testing.T) {
		nested := f.forTest(t)
		nested.runStatements("CREATE DATABASE " + database)
		test(nested)
	})
}

func (f *fixture) runStatements(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		f.runQuery(statement)
	}
}

// runQuery retries retryable errors.
func (f *fixture) runQuery(query string) string {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, client.Request{Query: query}).Text()
}

func (f *fixture) requireResult(query, expected string) {
	f.t.Helper()
	if actual := f.runQuery(query); actual != expected {
		f.t.Fatalf("%s returned %q, expected %q", query, actual, expected)
	}
}

func (f *fixture) requireError(query string, code errcode.Code, expectedTexts ...string) {
	f.t.Helper()
	_, err := f.node.ExecuteWithRetries(f.t, client.Request{Query: query})
	if !errcode.Is(err, code) {
		f.t.Fatalf("%s: error %v, expected code %d", query, err, code)
	}
	require.Contains(f.t, err.Error()[len(f.node.Name+": "+query[:min(len(query), 200)]):], expectedTexts...)
}

// formatBatch returns 30 rows in three partitions, of five users.
func formatBatch(batch int) []byte {
	var rows strings.Builder
	for id := 30 * batch; id < 30*(batch+1); id++ {
		fmt.Fprintf(&rows, "%d\t%d\tperson-%d@mail.example\n", id%3, id, id%5)
	}
	return []byte(rows.String())
}

// insertBatches returns how many of the batches from first to before end were duplicates.
func (f *fixture) insertBatches(table string, first, end int) (duplicateCount int) {
	f.t.Helper()
	for batch := first; batch < end; batch++ {
		if f.node.Insert(f.t, table, "TabSeparated", fmt.Sprint("batch-", batch), formatBatch(batch)).Duplicate {
			duplicateCount++
		}
	}
	return duplicateCount
}

func formatStreamInsert(table, stream string, from, to int) string {
	return fmt.Sprintf("INSERT INTO %s (day, id) SETTINGS insert_stream = '%s', insert_stream_from = %d, insert_stream_to = %d VALUES (1, %[3]d), (2, %[4]d)", table, stream, from, to)
}

// readDigest returns the counts from the footers and from a scan, and a hash of the rows.
func (f *fixture) readDigest(table string) string {
	f.t.Helper()
	return f.runQuery(fmt.Sprintf("SELECT (SELECT count() FROM %s), count(), sum(cityHash64(day, id, user)) FROM %[1]s SETTINGS select_sequential_consistency = 1", table))
}

func (f *fixture) requireDigest(table, expected string) {
	f.t.Helper()
	if actual := f.readDigest(table); actual != expected {
		f.t.Fatalf("table %s has the digest %q, expected %q", table, actual, expected)
	}
}

// listFiles returns the files below a path of the destination whose names match pattern.
func (f *fixture) listFiles(path, pattern string) (paths []string) {
	f.t.Helper()
	require.NoError(f.t, filepath.WalkDir(filepath.Join(f.directory, path), func(path string, entry fs.DirEntry, err error) error {
		if isMatch, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && isMatch && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (f *fixture) waitForNoStagingTable() {
	f.t.Helper()
	f.node.WaitForResult(f.t, "SELECT count() FROM system.tables WHERE name LIKE '%tmp%restore%'", "0")
}

func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "/lodestone/")
	require.NoError(f.t, err)
}
