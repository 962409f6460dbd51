package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// rewriteKeys puts each key under prefix again, with its present value.
func (f *fixture) rewriteKeys(prefix string) {
	f.t.Helper()
	response, err := f.registry.Get(f.t.Context(), prefix, clientv3.WithPrefix())
	if err != nil || len(response.Kvs) == 0 {
		f.t.Fatalf("read the keys under %s: error %v, expected at least one key", prefix, err)
	}
	for _, stored := range response.Kvs {
		_, err := f.registry.Put(f.t.Context(), string(stored.Key), "", clientv3.WithIgnoreValue())
		require.NoError(f.t, err)
	}
}

func TestHealthyClusterRestartsWithoutOneReplica(t *testing.T) {
	t.Parallel()
	for name, damageRegistry := range map[string]func(*fixture){
		"wipe":           (*fixture).wipeRegistry,
		"copied witness": func(f *fixture) { f.rewriteKeys("/lodestone/main/catalog/") },
		"copied head":    func(f *fixture) { f.rewriteKeys(f.prefix + "head") },
		"snapshot": func(f *fixture) {
			path := filepath.Join(f.t.TempDir(), "snapshot.db")
			require.NoError(f.t, f.SaveSnapshot(f.t.Context(), path))
			require.NoError(f.t, f.RestoreSnapshot(f.t.Context(), path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			f.insertBatches(f.Nodes[0], 1)
			f.requireCommand("status --wait 1m", 0)
			damageRegistry(f)
			f.insertBatches(f.Nodes[0], 1)
			f.requireCommand("status --wait 1m", 0)
			killNodes(f.Nodes...)
			f.startNodes(f.Nodes[:2]...)
			f.insertBatches(f.Nodes[0], 1)
			f.verifyReplicas()
		})
	}
}

// restoreCounts holds the numbers of a restore report.
type restoreCounts struct {
	rowCount, voidedRowCount uint64
	partCount                int
}

// requireRestoreCounts runs a dry run and then the restore, and requires that both report exactly expected.
func (f *fixture) requireRestoreCounts(expected restoreCounts, dryRunExitCode int, arguments ...string) {
	f.t.Helper()
	for _, group := range []admin.GroupRestore{f.runDryRun(dryRunExitCode, arguments...), f.runRestore(0, arguments...)} {
		report := group.Report
		if actual := (restoreCounts{report.RowCount, report.VoidedRowCount, report.PartCount}); actual != expected || report.IsUpperBound {
			f.t.Errorf("report %+v, expected exactly %+v", report, expected)
		}
	}
}

func TestDryRunAppliesMissedDDL(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(holder, 1)
	f.verifyReplicas()
	droppedPath := f.listPartPaths(lagging, 1)[0]
	lagging.Kill()
	require.NoError(t, os.Remove(droppedPath)) // A dropped part does not count as missing.
	f.dropPartition(holder, 1)
	f.loseHolder(holder, erased, lagging)
	f.requireRestoreCounts(restoreCounts{rowCount: rowsPerShare, partCount: 1}, 2, "--assume-lost", holder.Name)
}

func TestDryRunCountsVoidOfDetachedRows(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.stopMerges()
	f.insertBatches(holder, 1)
	f.verifyReplicas()
	lagging.Kill()
	f.insertBatches(holder, 1)
	f.query(holder, "ALTER TABLE "+table+" DETACH PARTITION 1")
	holder.Kill()
	require.NoError(t, erased.Erase())
	f.startNodes(erased, lagging)
	expected := restoreCounts{rowCount: rowsPerShare, voidedRowCount: partitionCount * rowsPerShare, partCount: 1}
	f.requireRestoreCounts(expected, 3, "--assume-lost", holder.Name, "--void-missing", "--adopt-registry") // lagging can have missed an epoch.
}

func TestForkToEmptyHistoryIsReported(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.requireCommand("status --wait 1m", 0)
	lagging.Kill()
	f.query(holder, "CREATE TABLE later"+oneColumn)
	f.query(holder, "INSERT INTO later SETTINGS insert_shard_id = 1 VALUES (7)")
	f.loseHolder(holder, erased, lagging)
	f.requireCommand("restore --table default.later --assume-lost "+holder.Name, 0, "from an empty history", holder.Name+" is assumed lost")
}

func TestDryRunWaitsForStartingReplica(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	s.Stop(0, 1, 2)
	s.WipeRegistry()
	s.Start(0, 1)
	result := make(chan error, 1)
	go func() {
		_, err := s.Client.Restore(t.Context(), shardtest.Group, shard.RestoreOptions{DryRun: true})
		result <- err
	}()
	select {
	case err := <-result:
		t.Fatalf("the dry run ended without the third replica: error %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	s.Start(2)
	require.NoError(t, <-result)
}
