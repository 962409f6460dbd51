package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone/internal/clustertest"
	"lodestone.example/lodestone/internal/config"
	"lodestone.example/lodestone/internal/registry"
)

func (f *fixture) readPartFiles(node *clustertest.Node) map[string][]byte {
	f.t.Helper()
	files := map[string][]byte{}
	for _, part := range f.listParts(node) {
		data, err := os.ReadFile(part.path)
		clustertest.Check(f.t, err)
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

// The first replica holds a merged part and its sources, the second only the sources, and the third is behind.
func TestRestoreFetchesOnlyMissingRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreManual)
	merged, unmerged, behind := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	prefix := f.getRegistryPrefix()
	f.query(merged, "SYSTEM STOP MERGES "+table)
	f.saveBatches(0, 4)
	f.waitForSync()
	sourceFiles := []map[string][]byte{f.readPartFiles(merged), f.readPartFiles(unmerged)}
	behind.Kill()

	f.query(merged, "SYSTEM START MERGES "+table)
	f.query(merged, "OPTIMIZE TABLE "+table+" FINAL")
	f.query(merged, "SYSTEM STOP MERGES "+table)
	for _, node := range f.Nodes[:2] {
		node.WaitForResult(t, "SELECT count() FROM system.parts"+whereTable+" AND active", "1")
	}
	f.saveBatches(0, 2)
	f.query(merged, "SYSTEM SYNC REPLICA "+table)
	f.query(unmerged, "SYSTEM SYNC REPLICA "+table)
	missingParts, mergedPath := f.listParts(merged)[1:], f.listParts(unmerged)[0].path

	merged.Kill()
	unmerged.Kill()
	clustertest.Check(t, os.Remove(mergedPath))
	for _, files := range sourceFiles {
		for path, data := range files {
			clustertest.Check(t, os.WriteFile(path, data, 0o600))
		}
	}
	f.wipe(prefix)
	for _, node := range f.Nodes {
		clustertest.Check(t, node.Start(t.Context()))
	}
	f.restore()
	f.verify()
	f.expectFetchedBytes(0, 0, sumSizes(missingParts))
	if detached := f.query(merged, "SELECT count() FROM clusterAllReplicas('main', system.detached_parts)"); detached != "0" {
		t.Errorf("%s parts are detached, expected none", detached)
	}
}

func TestRestoreRecordsAndFetchesDeletedParts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreManual)
	damaged := f.Nodes[1]
	f.query(damaged, "SYSTEM STOP MERGES "+table)
	f.saveBatches(0, 6)
	f.waitForSync()
	parts, prefix := f.listParts(damaged), f.getRegistryPrefix()
	var expectedBytes []int64
	for _, node := range f.Nodes {
		expectedBytes = append(expectedBytes, f.readFetchedBytes(node))
	}

	wipeRevision := f.wipe(prefix)
	deletedParts := []activePart{parts[1], parts[4]}
	var expectedGaps []string
	for _, part := range deletedParts {
		clustertest.Check(t, os.Remove(part.path))
		expectedGaps = append(expectedGaps, fmt.Sprintf("%s %d-%d", f.getPartitionID(0), part.minBlock, part.maxBlock))
	}
	f.restore()
	f.verify()
	expectedBytes[1] += sumSizes(deletedParts)
	f.expectFetchedBytes(expectedBytes...)

	gapHistory := f.readGapHistory(prefix, damaged.Name, wipeRevision)
	if difference := cmp.Diff(expectedGaps, gapHistory[0]); difference != "" {
		t.Errorf("gaps in the first record of %s after the wipe (-expected +actual):\n%s", damaged.Name, difference)
	}
}

// readGapHistory returns the gaps in each of a replica's records after revision, up to the first without any.
func (f *fixture) readGapHistory(prefix, nodeName string, revision int64) (history [][]string) {
	f.t.Helper()
	key := registry.PutReplicaRecord(nodeName, registry.ReplicaRecord{}).Key
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.Timeout)
	defer cancel()
	for response := range f.target.Registry.Watch(ctx, prefix+key, clientv3.WithRev(revision+1), clientv3.WithFilterDelete()) {
		for _, event := range response.Events {
			record, found := registry.ReadImage([]registry.KeyValue{{Key: key, Value: event.Kv.Value}}).Records[nodeName]
			if !found {
				clustertest.Check(f.t, errors.New("the value of "+key+" is not a replica record"))
			}
			var gaps []string
			for _, gap := range record.Gaps {
				gaps = append(gaps, fmt.Sprintf("%s %d-%d", gap.Partition, gap.Min, gap.Max))
			}
			if history = append(history, gaps); gaps == nil {
				return history
			}
		}
	}
	f.t.Fatalf("the records of %s have gaps %q, and none is without gaps", nodeName, history)
	return nil
}
