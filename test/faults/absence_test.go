package faults

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var absentInsertCount = flag.Int("absent-inserts", 6000, "number of inserts that a stopped replica misses; the full size is 100000")

// runLoad saves new batches on connectionCount connections, until count are saved or ctx ends.
func (f *fixture) runLoad(ctx context.Context, node *clustertest.Node, connectionCount, count int) error {
	var clients errgroup.Group
	var startedCount atomic.Int64
	for range connectionCount {
		clients.Go(func() (err error) {
			for err == nil && ctx.Err() == nil && startedCount.Add(1) <= int64(count) {
				_, err = f.saveBatch(node, f.allocateBatch())
			}
			return err
		})
	}
	return clients.Wait()
}

func TestStoppedReplicaCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	const (
		roundCount       = 20
		maxRegistryBytes = 160 << 10 // The log of the default insert count alone is about twice as large.
		maxPartCount     = 2 * 300
	)
	connectionCount := max(16, *absentInsertCount/1000)
	f := startFixture(t, localcluster.Options{})
	// The leader stops. Its successor knows least precisely what it holds.
	nodes := f.listByRole()
	absent, node := nodes[0], nodes[1]
	// If the replica fetched these rows again, it would exceed the limit.
	require.NoError(t, f.runLoad(t.Context(), node, connectionCount, *absentInsertCount/5))
	f.verifyReplicas()
	heldBlock := f.queryNumber(absent, "SELECT max(max_block_number) FROM system.parts"+whereTable)
	absent.Kill()

	const activeParts = " FROM system.parts" + whereTable + " AND active"
	var peakRegistryBytes, peakPartCount int
	loadStart := time.Now()
	for range roundCount {
		require.NoError(t, f.runLoad(t.Context(), node, connectionCount, *absentInsertCount/roundCount))
		registryBytes := 0
		for key, value := range f.readRegistry() {
			registryBytes += len(key) + len(value)
		}
		peakRegistryBytes, peakPartCount = max(peakRegistryBytes, registryBytes), max(peakPartCount, f.queryNumber(node, "SELECT count()"+activeParts))
	}
	loadDuration, newParts := time.Since(loadStart), fmt.Sprint(activeParts, " AND max_block_number > ", heldBlock)
	if mergedCount := f.queryNumber(node, "SELECT count()"+newParts+" AND level > 0"); mergedCount == 0 || peakPartCount > maxPartCount {
		t.Errorf("%d merged parts and up to %d parts, expected merges and at most %d parts", mergedCount, peakPartCount, maxPartCount)
	}
	if peakRegistryBytes > maxRegistryBytes {
		t.Errorf("the registry reached %d bytes, expected at most %d", peakRegistryBytes, maxRegistryBytes)
	}

	// A part can have rows on both sides of heldBlock. Only its share of new rows counts as lacked.
	lackedRows := *absentInsertCount / roundCount * roundCount * partitionCount * rowsPerShare
	lackedBytes := f.queryNumber(node, fmt.Sprintf("SELECT intDiv(sum(bytes_on_disk) * %d, sum(rows))%s", lackedRows, newParts))
	sharedRows := f.queryNumber(node, "SELECT sum(rows)"+newParts) - lackedRows
	// Inserts before its start would add to what the replica lacks, so the load resumes once it listens.
	returnStart := time.Now()
	f.startNodes(absent)
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load errgroup.Group
	load.Go(func() error { return f.runLoad(loadContext, node, 2, 1<<30) })
	f.query(absent, "SYSTEM SYNC REPLICA "+table)
	catchUpDuration := time.Since(returnStart)
	require.NoError(t, f.runLoad(t.Context(), absent, 2, 100))
	stopLoad()
	require.NoError(t, load.Wait())
	f.verifyReplicas()
	fetchedBytes := f.readFetchedBytes(absent)
	t.Logf("%d inserts in %v; peak of %d registry bytes and %d parts; in sync after %v; fetched %d of %d lacked bytes; %d held rows were merged with new ones",
		*absentInsertCount, loadDuration, peakRegistryBytes, peakPartCount, catchUpDuration, fetchedBytes, lackedBytes, sharedRows)
	if 10*fetchedBytes > 11*lackedBytes {
		t.Errorf("fetched %d bytes, expected at most 1.1 times %d", fetchedBytes, lackedBytes)
	}
	f.retryBatches(absent, true, 0, *absentInsertCount/2, *absentInsertCount)
}
