package restore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

func (f *fixture) readPartFiles(node *clustertest.Node) map[string][]byte {
	f.t.Helper()
	files := map[string][]byte{}
	for _, part := range f.listParts(node) {
		data, err := os.ReadFile(part.path)
		require.NoError(f.t, err)
		files[part.path] = data
	}
	return files
}

func (f *fixture) expectFetchedBytes(expected ...int64) {
	f.t.Helper()
	for index, node := range f.Nodes {
		if actual := f.readFetchedBytes(node); actual != expected[index] {
			f.t.Errorf("%s fetched %d bytes, expected %d", node.Name, actual, expected[index])
		}
	}
}

// The first replica holds a merged part and its sources, the second only the sources, and the third is
// behind: it has only the sources, and lacks two later inserts.
func TestRestoreFetchesOnlyMissingRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreManual)
	merged, unmerged, behind := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	prefix := f.getRegistryPrefix()
	f.query(merged, "SYSTEM STOP MERGES "+table)
	f.saveBatches(0, 4)
	f.waitForSync()
	var sourceFiles []map[string][]byte
	for _, node := range f.Nodes {
		sourceFiles = append(sourceFiles, f.readPartFiles(node))
	}
	f.query(merged, "SYSTEM START MERGES "+table)
	clustertest.WaitUntil(t, "the parts are merged", func() error {
		f.query(merged, "OPTIMIZE TABLE "+table+" FINAL")
		if partCount := len(f.listParts(merged)); partCount != 1 {
			return fmt.Errorf("%d active parts", partCount)
		}
		return nil
	})
	f.query(merged, "SYSTEM STOP MERGES "+table)
	var removedPaths []string
	for _, node := range []*clustertest.Node{unmerged, behind} {
		node.WaitForResult(t, "SELECT count() FROM system.parts"+whereTable+" AND active", "1")
		removedPaths = append(removedPaths, f.listParts(node)[0].path)
	}

	behind.Kill()
	f.saveBatches(0, 2)
	f.query(merged, "SYSTEM SYNC REPLICA "+table)
	f.query(unmerged, "SYSTEM SYNC REPLICA "+table)
	missingParts := f.listParts(merged)[1:]

	merged.Kill()
	unmerged.Kill()
	for _, path := range removedPaths {
		require.NoError(t, os.Remove(path))
	}
	for _, files := range sourceFiles {
		for path, data := range files {
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	f.wipeKeys(prefix)
	for _, node := range f.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	f.runRestore()
	f.verifyReplicas()
	f.expectFetchedBytes(0, 0, sumSizes(missingParts))
	if detached := f.query(merged, "SELECT count() FROM clusterAllReplicas('main', system.detached_parts)"); detached != "0" {
		t.Errorf("%s parts are detached, expected none", detached)
	}
}

func TestRestoreRecordsAndFetchesDeletedParts(t *testing.T) {
	t.Parallel()
	// A gap that is repaired before the next write of the records is rightly never recorded, so fetches are slow.
	f := startFixtureWith(t, localcluster.Options{
		Restore: config.RestoreManual, Configure: func(cluster *config.Config) { cluster.Limits.FetchMiBPerSecond = 1 },
	})
	f.batchRows = 60_000
	damaged := f.Nodes[1]
	f.query(damaged, "SYSTEM STOP MERGES "+table)
	f.saveBatches(0, 6)
	f.waitForSync()
	parts, prefix := f.listParts(damaged), f.getRegistryPrefix()
	var expectedBytes []int64
	for _, node := range f.Nodes {
		expectedBytes = append(expectedBytes, f.readFetchedBytes(node))
	}

	wipeRevision := f.wipeKeys(prefix)
	deletedParts := []activePart{parts[1], parts[4]}
	var expectedGaps []string
	for _, part := range deletedParts {
		require.NoError(t, os.Remove(part.path))
		expectedGaps = append(expectedGaps, fmt.Sprintf("%s %d-%d", f.getPartitionID(0), part.minBlock, part.maxBlock))
	}
	f.runRestore()
	f.verifyReplicas()
	expectedBytes[1] += sumSizes(deletedParts)
	f.expectFetchedBytes(expectedBytes...)

	f.checkGapHistory(prefix, damaged.Name, wipeRevision, expectedGaps)
}

// checkGapHistory reads a replica's records after revision. One must state a gap, none may state another than
// expectedGaps, and a later one must be without gaps.
func (f *fixture) checkGapHistory(prefix, nodeName string, revision int64, expectedGaps []string) {
	f.t.Helper()
	key := registry.PutReplicaRecord(nodeName, registry.ReplicaRecord{}).Key
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.Timeout)
	defer cancel()
	hasSeenGap := false
	for response := range f.target.Registry.Watch(ctx, prefix+key, clientv3.WithRev(revision+1), clientv3.WithFilterDelete()) {
		for _, event := range response.Events {
			record, found := registry.ReadImage(registry.Result{Keys: []registry.KeyValue{{Key: key, Value: event.Kv.Value}}}).Records[nodeName]
			if !found {
				f.t.Fatalf("the value of %s is not a replica record", key)
			}
			if hasSeenGap && len(record.Gaps) == 0 {
				return
			}
			for _, gap := range record.Gaps {
				hasSeenGap = true
				if text := fmt.Sprintf("%s %d-%d", gap.Partition, gap.Min, gap.Max); !slices.Contains(expectedGaps, text) {
					f.t.Fatalf("the record of %s has the gap %s, expected only %q", nodeName, text, expectedGaps)
				}
			}
		}
	}
	f.t.Fatalf("the records of %s never stated a gap and then its repair; stated a gap: %t", nodeName, hasSeenGap)
}
