// Package restore tests the loss and the restore of the registry on real clusters.
package restore

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	table        = "ads.events"
	replicaScope = " SETTINGS read_scope = 'replica'"
	whereTable   = " WHERE database = 'ads' AND table = 'events'"
)

// fixture is one shard with ads.events, and the client's record of what it inserted.
type fixture struct {
	*clustertest.Cluster
	t         *testing.T
	target    *drill.Target
	options   drill.Options
	record    *drill.Record
	today     time.Time
	batchRows int
}

func startFixture(t *testing.T, restoreMode string) *fixture {
	t.Helper()
	return startFixtureWith(t, localcluster.Options{Restore: restoreMode})
}

func startFixtureWith(t *testing.T, clusterOptions localcluster.Options) *fixture {
	t.Helper()
	cluster := clustertest.Start(t, clusterOptions)
	target, err := drill.ConnectLocal(cluster.Cluster)
	require.NoError(t, err)
	t.Cleanup(target.Close)
	options := drill.DefaultOptions()
	options.SeedParts, options.Timeout = 0, clustertest.Timeout
	require.NoError(t, drill.SetUp(t.Context(), target, options))
	return &fixture{
		Cluster: cluster, t: t, target: target, options: options, batchRows: 200,
		record: &drill.Record{Table: table, Seed: options.Seed}, today: time.Now().UTC().Truncate(24 * time.Hour),
	}
}

func (f *fixture) getPartitionID(dayAge int) string {
	return f.today.AddDate(0, 0, -dayAge).Format("20060102")
}

// addBatch records a new batch in the partition that is dayAge days old.
func (f *fixture) addBatch(dayAge int, outcome drill.Outcome) workload.Batch {
	batch := workload.Batch{
		Number: uint64(len(f.record.Batches)), RowCount: f.batchRows, StartTime: f.today.AddDate(0, 0, -dayAge), Duration: time.Hour,
	}
	f.record.Batches = append(f.record.Batches, drill.RecordedBatch{Batch: batch, Shard: 1, Outcome: outcome})
	return batch
}

func (f *fixture) buildInsert(batch workload.Batch, formatName string) client.Request {
	f.t.Helper()
	data, err := format.Encode(formatName, workload.EventFields, workload.NewGenerator(f.record.Seed).Generate(batch))
	require.NoError(f.t, err)
	return client.Request{
		Query: workload.BuildInsert(table, formatName), Token: fmt.Sprint("batch-", batch.Number), Data: data,
	}
}

func (f *fixture) query(node *clustertest.Node, statement string) string {
	f.t.Helper()
	return node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
}

// saveBatches inserts count new batches, one part each, through the first node.
func (f *fixture) saveBatches(dayAge, count int) (batches []workload.Batch) {
	f.t.Helper()
	for range count {
		batch := f.addBatch(dayAge, drill.Saved)
		f.Nodes[0].MustExecuteWithRetries(f.t, f.buildInsert(batch, "Native"))
		batches = append(batches, batch)
	}
	return batches
}

// expectRefusal requires that node ends up answering request with code 242, and never accepts it.
func (f *fixture) expectRefusal(node *clustertest.Node, buildRequest func() client.Request) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, node.Name+" refuses inserts with code 242", func() error {
		_, err := node.Execute(f.t, buildRequest())
		if !client.IsRetryable(err) {
			f.t.Fatalf("insert through %s while the registry is damaged: error %v, expected code 242", node.Name, err)
		}
		if errcode.Is(err, errcode.TableIsReadOnly) {
			return nil
		}
		return err
	})
}

// runOnAllReplicas sends statement to the three replicas at once.
func (f *fixture) runOnAllReplicas(statement string) {
	f.t.Helper()
	errs := make([]error, len(f.Nodes))
	var requests sync.WaitGroup
	for index, node := range f.Nodes {
		requests.Go(func() { _, errs[index] = node.ExecuteWithRetries(f.t, client.Request{Query: statement}) })
	}
	requests.Wait()
	require.NoError(f.t, errors.Join(errs...))
}

func (f *fixture) runRestore() {
	f.t.Helper()
	f.runOnAllReplicas("SYSTEM RESTORE REPLICA " + table)
}

func (f *fixture) waitForSync() {
	f.t.Helper()
	f.runOnAllReplicas("SYSTEM SYNC REPLICA " + table)
}

func (f *fixture) readReplicaColumn(node *clustertest.Node, name string) string {
	f.t.Helper()
	return f.query(node, "SELECT "+name+" FROM system.replicas"+whereTable)
}

func (f *fixture) readFetchedBytes(node *clustertest.Node) int64 {
	f.t.Helper()
	fetchedBytes, err := strconv.ParseInt(f.readReplicaColumn(node, "fetched_bytes"), 10, 64)
	require.NoError(f.t, err)
	return fetchedBytes
}

func (f *fixture) getRegistryPrefix() string {
	f.t.Helper()
	return strings.TrimSuffix(f.readReplicaColumn(f.Nodes[0], "registry_path"), "/") + "/"
}

// wipeKeys deletes the keys under prefix, and returns the etcd revision of the deletion.
func (f *fixture) wipeKeys(prefix string) int64 {
	f.t.Helper()
	response, err := f.target.Registry.Delete(f.t.Context(), prefix, clientv3.WithPrefix())
	require.NoError(f.t, err)
	if response.Deleted == 0 {
		f.t.Fatalf("the registry has no key under %s", prefix)
	}
	return response.Header.Revision
}

// activePart is one row of system.parts.
type activePart struct {
	path               string
	minBlock, maxBlock uint64
	sizeBytes          int64
}

func (f *fixture) listParts(node *clustertest.Node) (parts []activePart) {
	f.t.Helper()
	text := f.query(node, "SELECT min_block_number, max_block_number, bytes_on_disk, path FROM system.parts"+whereTable+
		" AND active ORDER BY partition_id, min_block_number")
	for line := range strings.Lines(text) {
		var part activePart
		_, err := fmt.Sscan(line, &part.minBlock, &part.maxBlock, &part.sizeBytes)
		require.NoError(f.t, err)
		part.path = strings.TrimSuffix(line[strings.LastIndexByte(line, '\t')+1:], "\n")
		parts = append(parts, part)
	}
	return parts
}

func sumSizes(parts []activePart) (sizeBytes int64) {
	for _, part := range parts {
		sizeBytes += part.sizeBytes
	}
	return sizeBytes
}

// runChecker runs the drill's checker: every replica's content, and one registry digest.
func (f *fixture) runChecker() *drill.Report {
	f.t.Helper()
	report, err := drill.Verify(f.t.Context(), f.target, f.options, f.record)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) verifyReplicas() {
	f.t.Helper()
	if report := f.runChecker(); !report.Passed || report.Verified.ReplicaCount != len(f.Nodes) {
		f.t.Fatalf("verified %d replicas; violations:\n%s", report.Verified.ReplicaCount, strings.Join(report.Violations, "\n"))
	}
}
