package etcdstore_test

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// readLineage reads through several stores at once, and requires one nonzero result.
func readLineage(t *testing.T, etcd *clientv3.Client) uint64 {
	t.Helper()
	stores, lineages := []*etcdstore.Store{openStore(t, etcd), openStore(t, etcd), openStore(t, etcd)}, make([]uint64, 12)
	require.NoError(t, errors.Join(wait.RunAll(len(lineages), len(lineages), func(index int) (err error) {
		lineages[index], err = stores[index%len(stores)].ReadLineage(t.Context())
		return err
	})...))
	if lineages[0] == 0 || slices.Min(lineages) != slices.Max(lineages) {
		t.Fatalf("lineages %v, expected one nonzero number", lineages)
	}
	return lineages[0]
}

func saveSnapshot(t *testing.T, etcd *clientv3.Client) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "snapshot")
	_, err := snapshot.NewV3(zap.NewNop()).Save(t.Context(), clientv3.Config{Endpoints: etcd.Endpoints(), Logger: zap.NewNop()}, path)
	require.NoError(t, err)
	return path
}

// restoreSnapshot starts an etcd from the snapshot at path. Its restarts advance the new Raft log before any check.
func restoreSnapshot(t *testing.T, path string, revisionBump uint64) *clientv3.Client {
	t.Helper()
	const peerURL = "http://127.0.0.1:0"
	directory := t.TempDir()
	require.NoError(t, snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: path, Name: embed.DefaultName, OutputDataDir: directory, PeerURLs: []string{peerURL},
		InitialCluster: embed.DefaultName + "=" + peerURL, RevisionBump: revisionBump, MarkCompacted: revisionBump > 0,
	}))
	for range 5 {
		_, stop := shardtest.StartEtcdIn(t, directory)
		stop()
	}
	etcd, _ := shardtest.StartEtcdIn(t, directory)
	return etcd
}

func TestLineageChangesWithEachSnapshotRestore(t *testing.T) {
	t.Parallel()
	var lineages []uint64
	requireNewLineage := func(step string, etcd *clientv3.Client) *clientv3.Client {
		t.Helper()
		lineage := readLineage(t, etcd)
		if again := readLineage(t, etcd); slices.Contains(lineages, lineage) || again != lineage {
			t.Fatalf("%s: lineage %d and then %d, expected one number that is not in %v", step, lineage, again, lineages)
		}
		lineages = append(lineages, lineage)
		return etcd
	}
	path := saveSnapshot(t, requireNewLineage("new etcd", shardtest.StartEtcd(t)))
	requireNewLineage("first restore", restoreSnapshot(t, path, 0))
	requireNewLineage("second restore of the snapshot", restoreSnapshot(t, path, 0))
	bumped := requireNewLineage("restore with a revision bump", restoreSnapshot(t, path, 1e9))
	requireNewLineage("snapshot of a restored etcd", restoreSnapshot(t, saveSnapshot(t, bumped), 0))

	key, mirror := etcdstore.GetClusterPrefix("main")+"lineage", shardtest.StartEtcd(t)
	stored, err := bumped.Get(t.Context(), key)
	require.NoError(t, err)
	for _, value := range []string{string(stored.Kvs[0].Value), "", "garbage"} {
		_, err = mirror.Put(t.Context(), key, value)
		require.NoError(t, err)
		requireNewLineage("copied or damaged key", mirror)
	}
}

func TestLineageSurvivesMaintenance(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	etcd, stop := shardtest.StartEtcdIn(t, directory)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = etcd.Put(ctx, "other", "")
			}
		})
	}
	expected := readLineage(t, etcd)
	requireSameLineage := func(step string) {
		t.Helper()
		if actual := readLineage(t, etcd); actual != expected {
			t.Fatalf("lineage %s: %d, expected %d", step, actual, expected)
		}
	}
	for range 20 {
		requireSameLineage("during writes")
	}
	stopWriters()
	writers.Wait()
	response, err := etcd.Delete(t.Context(), "other")
	require.NoError(t, err)
	_, err = etcd.Compact(t.Context(), response.Header.GetRevision(), clientv3.WithCompactPhysical())
	require.NoError(t, err)
	_, err = etcd.Defragment(t.Context(), etcd.Endpoints()[0])
	require.NoError(t, err)
	requireSameLineage("after compaction and defragmentation")
	stop()
	etcd, _ = shardtest.StartEtcdIn(t, directory)
	requireSameLineage("after a restart")
}

func TestFullReadReturnsStampOfHead(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	status, err := etcd.Status(t.Context(), etcd.Endpoints()[0])
	require.NoError(t, err)
	store, expected := openStore(t, etcd), registry.Stamp{Lineage: readLineage(t, etcd), RaftTerm: status.RaftTerm}
	for range 3 {
		result, err := store.Execute(t.Context(), testGroup, &registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true}, lateAttempt)
		if err != nil || result.HeadStamp != expected {
			t.Fatalf("stamp %+v, error %v; expected %+v", result.HeadStamp, err, expected)
		}
		response, err := etcd.Put(t.Context(), etcdstore.GetGroupPrefix("main", testGroup)+registry.HeadKey, "head")
		require.NoError(t, err)
		expected.CreateRevision = cmp.Or(expected.CreateRevision, response.Header.GetRevision())
		expected.Version++
	}
}
