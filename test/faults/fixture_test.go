// Package faults tests lost, old and damaged disks and registries. Most tests run real processes. Those
// in hosts_test.go run in one process, because they inject faults into the file system.
package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func TestMain(m *testing.M) {
	// The tests mostly wait for timeouts, so the default does not depend on the core count.
	if err := flag.Set("test.parallel", "5"); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

const (
	table        = "default.events"
	whereTable   = " WHERE table = 'events'"
	replicaScope = " SETTINGS read_scope = 'replica'"
	// Each batch has rowsPerShare rows in each of partitionCount partitions.
	partitionCount = 2
	rowsPerShare   = 10
)

// share is the rows of one batch in one partition.
type share struct{ batch, partition int }

// fixture is one shard with one table, and the client's record of what the table must hold.
type fixture struct {
	*clustertest.Cluster
	t        *testing.T
	registry *clientv3.Client
	prefix   string // Of the table's registry keys.
	shardID  int    // If not 0, the shard that takes every batch.

	mutex      sync.Mutex
	batchCount int
	expected   map[share]bool
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	options.NodeCores = 2
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, expected: map[share]bool{}}
	var err error
	f.registry, err = f.ConnectRegistry()
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.registry.Close() })
	f.query(f.Nodes[0], "CREATE TABLE "+table+" (batch UInt32, bucket UInt8, payload UInt64) ENGINE = MergeTree PARTITION BY bucket ORDER BY batch")
	f.prefix = f.readStatus(f.Nodes[0], "registry_path")
	return f
}

// buildInsert returns the request for a batch, and the sum of its payloads in each partition.
func buildInsert(batch int) (request client.Request, sums [partitionCount]uint64) {
	random := rand.New(rand.NewPCG(uint64(batch), 0))
	request = client.Request{Query: "INSERT INTO " + table + " (batch, bucket, payload) FORMAT CSV", Token: fmt.Sprint("batch-", batch)}
	for row := range partitionCount * rowsPerShare {
		payload := random.Uint64()
		sums[row%partitionCount] += payload
		request.Data = fmt.Appendf(request.Data, "%d,%d,%d\n", batch, row%partitionCount, payload)
	}
	return request, sums
}

func (f *fixture) buildRequest(batch int) client.Request {
	request, _ := buildInsert(batch)
	if f.shardID != 0 {
		request.Query = strings.Replace(request.Query, "FORMAT", fmt.Sprintf("SETTINGS insert_shard_id = %d FORMAT", f.shardID), 1)
	}
	return request
}

func (f *fixture) query(node *clustertest.Node, statement string) string {
	f.t.Helper()
	return node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
}

func (f *fixture) queryNumber(node *clustertest.Node, statement string) int {
	f.t.Helper()
	number, err := strconv.Atoi(f.query(node, statement))
	require.NoError(f.t, err)
	return number
}

func (f *fixture) readStatus(node *clustertest.Node, columns string) string {
	f.t.Helper()
	return f.query(node, "SELECT "+columns+" FROM system.replicas"+whereTable)
}

func (f *fixture) waitForStatus(node *clustertest.Node, columns, expected string) {
	f.t.Helper()
	node.WaitForResult(f.t, "SELECT "+columns+" FROM system.replicas"+whereTable, expected)
}

func (f *fixture) readFetchedBytes(node *clustertest.Node) int {
	f.t.Helper()
	return f.queryNumber(node, "SELECT fetched_bytes FROM system.replicas"+whereTable)
}

func (f *fixture) requireFetchedBytes(node *clustertest.Node, expectedBytes int) {
	f.t.Helper()
	if fetchedBytes := f.readFetchedBytes(node); fetchedBytes != expectedBytes {
		f.t.Fatalf("%s fetched %d bytes, expected %d", node.Name, fetchedBytes, expectedBytes)
	}
}

// listByRole returns the leader of the table and then its followers. Every node must be running.
func (f *fixture) listByRole() []*clustertest.Node {
	f.t.Helper()
	index := -1
	clustertest.WaitUntil(f.t, "the table has a leader", func() error {
		if index = slices.IndexFunc(f.Nodes, func(node *clustertest.Node) bool { return f.readStatus(node, "is_leader") == "1" }); index < 0 {
			return fmt.Errorf("none of %d nodes leads", len(f.Nodes))
		}
		return nil
	})
	return slices.Concat(f.Nodes[index:], f.Nodes[:index])
}

func (f *fixture) allocateBatch() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.batchCount++
	return f.batchCount - 1
}

// saveBatch inserts batch until it is acknowledged. Any goroutine can call it.
func (f *fixture) saveBatch(node *clustertest.Node, batch int) (isDuplicate bool, err error) {
	result, err := node.ExecuteWithRetries(f.t, f.buildRequest(batch))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for partition := range partitionCount {
		f.expected[share{batch, partition}] = true
	}
	return result.Duplicate, err
}

// insertBatches saves count new batches, one after another.
func (f *fixture) insertBatches(node *clustertest.Node, count int) (batches []int) {
	f.t.Helper()
	for range count {
		batches = append(batches, f.allocateBatch())
		_, err := f.saveBatch(node, batches[len(batches)-1])
		require.NoError(f.t, err)
	}
	return batches
}

// retryBatches sends batches again, and requires the given answer to whether each was a duplicate.
func (f *fixture) retryBatches(node *clustertest.Node, expectedDuplicate bool, batches ...int) {
	f.t.Helper()
	for _, batch := range batches {
		if isDuplicate, err := f.saveBatch(node, batch); err != nil || isDuplicate != expectedDuplicate {
			f.t.Fatalf("retry of batch %d: duplicate %t, error %v; expected duplicate %t", batch, isDuplicate, err, expectedDuplicate)
		}
	}
}

// requireRefusal sends a new batch once, and requires a retryable error that contains expectedText.
func (f *fixture) requireRefusal(node *clustertest.Node, expectedText string) {
	f.t.Helper()
	if _, err := node.Execute(f.t, f.buildRequest(f.allocateBatch())); !client.IsRetryable(err) || !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("insert through %s: error %v, expected a retryable error with %q", node.Name, err, expectedText)
	}
}

func (f *fixture) dropPartition(node *clustertest.Node, partition int) {
	f.t.Helper()
	f.query(node, fmt.Sprintf("ALTER TABLE %s DROP PARTITION %d", table, partition))
	maps.DeleteFunc(f.expected, func(rows share, _ bool) bool { return rows.partition == partition })
}

func (f *fixture) mergeParts(node *clustertest.Node) {
	f.t.Helper()
	f.query(node, "OPTIMIZE TABLE "+table+" FINAL")
}

// mergePartsWithout is mergeParts on either side of the position of absent, which is stopped.
func (f *fixture) mergePartsWithout(node, absent *clustertest.Node) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the parts are merged", func() error {
		_, err := node.Execute(f.t, client.Request{Query: "OPTIMIZE TABLE " + table + " FINAL"})
		if err != nil && strings.Contains(err.Error(), replication.FormatLaggingReplica(absent.Name)) {
			return nil
		}
		return err
	})
	f.query(node, "SYSTEM SYNC REPLICA "+table)
}

func (f *fixture) stopMerges() {
	f.t.Helper()
	f.query(f.Nodes[0], "SYSTEM STOP MERGES "+table)
}

const contentQuery = "SELECT batch, bucket, count(), sum(payload) FROM " + table + " GROUP BY batch, bucket ORDER BY batch, bucket"

// requireContent compares the result of contentQuery with the record.
func (f *fixture) requireContent(node *clustertest.Node, actual string) {
	f.t.Helper()
	var expected strings.Builder
	for batch := range f.batchCount {
		_, sums := buildInsert(batch)
		for partition, sum := range sums {
			if f.expected[share{batch, partition}] {
				fmt.Fprintf(&expected, "%d\t%d\t%d\t%d\n", batch, partition, rowsPerShare, sum)
			}
		}
	}
	if difference := cmp.Diff(strings.TrimSuffix(expected.String(), "\n"), actual); difference != "" {
		f.t.Fatalf("rows on %s (-expected +actual):\n%.2000s", node.Name, difference)
	}
}

// verifyReplicas requires that each running replica gets in sync and holds exactly the recorded rows.
func (f *fixture) verifyReplicas() {
	f.t.Helper()
	running := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *clustertest.Node) bool { return !node.IsRunning() })
	for _, node := range running {
		node.SyncBesideHeldInserts(f.t, table)
	}
	for _, node := range running {
		// An earlier replica was in sync before a later one had finished its salvage.
		node.SyncBesideHeldInserts(f.t, table)
		f.requireContent(node, f.query(node, contentQuery+replicaScope))
	}
}

func (f *fixture) startNodes(nodes ...*clustertest.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.Launch())
	}
	for _, node := range nodes {
		require.NoError(f.t, node.Start(f.t.Context()))
	}
}

func killNodes(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

// wipeRegistry deletes every key, those of the catalog included.
func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "")
	require.NoError(f.t, err)
}

// readRegistry returns the table's keys, without their prefix.
func (f *fixture) readRegistry() map[string]string {
	f.t.Helper()
	response, err := f.registry.Get(f.t.Context(), f.prefix, clientv3.WithPrefix())
	require.NoError(f.t, err)
	values := map[string]string{}
	for _, stored := range response.Kvs {
		values[strings.TrimPrefix(string(stored.Key), f.prefix)] = string(stored.Value)
	}
	return values
}

// runRestore runs `lodestone restore`, requires expectedCode, and returns the outcome for the table.
func (f *fixture) runRestore(expectedCode int, arguments ...string) admin.GroupRestore {
	f.t.Helper()
	result := clustertest.RunCommand(f.t, append([]string{"restore", "--json", "--config", f.ConfigPath}, arguments...)...)
	var summary struct{ Groups []admin.GroupRestore }
	err := json.Unmarshal([]byte(result.Stdout), &summary)
	index := slices.IndexFunc(summary.Groups, func(group admin.GroupRestore) bool {
		return group.Table == table && group.Report != nil && (f.shardID == 0 || group.Shard == f.shardID)
	})
	if err != nil || index < 0 || result.ExitCode != expectedCode {
		f.t.Fatalf("restore %q: exit code %d, expected %d and a report of %s:\n%s%s", arguments, result.ExitCode, expectedCode, table, result.Stdout, result.Stderr)
	}
	return summary.Groups[index]
}

// runDryRun is runRestore with --dry-run. It requires that the registry stays as it is.
func (f *fixture) runDryRun(expectedCode int, arguments ...string) admin.GroupRestore {
	f.t.Helper()
	before := f.readRegistry()
	group := f.runRestore(expectedCode, append(arguments, "--dry-run")...)
	if after := f.readRegistry(); !maps.Equal(before, after) {
		f.t.Fatalf("the dry run changed the registry from %q to %q", slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
	}
	return group
}

// listPartPaths returns the files of the active parts of a partition, in order.
func (f *fixture) listPartPaths(node *clustertest.Node, partition int) []string {
	f.t.Helper()
	return strings.Split(f.query(node, fmt.Sprintf("SELECT path FROM system.parts%s AND active AND partition_id = '%d' ORDER BY min_block_number",
		whereTable, partition)), "\n")
}

// copyDirectory returns the path of a copy of source.
func copyDirectory(t *testing.T, source string) string {
	t.Helper()
	target := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

// writeConfig returns the path of a changed copy of the cluster file.
func (f *fixture) writeConfig(change func(*config.Config)) string {
	f.t.Helper()
	data, err := os.ReadFile(f.ConfigPath)
	require.NoError(f.t, err)
	changed, err := config.Parse(data, f.t.TempDir())
	require.NoError(f.t, err)
	change(changed)
	path, err := changed.Save()
	require.NoError(f.t, err)
	return path
}
