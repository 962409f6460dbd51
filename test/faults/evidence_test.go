package faults

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// startBesideHealthyShard returns the first of two shards. The second keeps the catalog through any fault of the first.
func startBesideHealthyShard(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{Shards: 2})
	f.Cluster, f.shardID = &clustertest.Cluster{Cluster: f.Cluster.Cluster, Nodes: f.Nodes[:3]}, 1
	return f
}

// writeCheckpoint logs enough bytes to move the registry's checkpoint past every earlier entry.
func (f *fixture) writeCheckpoint(node *clustertest.Node) {
	f.t.Helper()
	for _, letter := range []string{"a", "b", "c"} {
		f.query(node, fmt.Sprintf("ALTER TABLE %s MODIFY COMMENT '%s'", table, strings.Repeat(letter, 70_000)))
	}
}

// waitForRefusal requires that new batches are refused, until the replicas have met and give expectedText as the cause.
func (f *fixture) waitForRefusal(node *clustertest.Node, expectedText string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the refusal names its cause", func() error {
		_, err := node.Execute(f.t, f.buildRequest(f.allocateBatch()))
		if !client.IsRetryable(err) {
			f.t.Fatalf("insert through %s: error %v, expected a retryable one", node.Name, err)
		}
		if strings.Contains(err.Error(), expectedText) {
			return nil
		}
		return err
	})
}

func TestBlockIDsReturnWithTheHoldersDisk(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	lagging.Kill()
	batches := f.insertBatches(holder, 5)
	f.writeCheckpoint(holder)
	holder.Kill()
	original := copyDirectory(t, holder.DataDirectory)
	require.NoError(t, holder.Erase())
	require.NoError(t, erased.Erase())
	f.startNodes(f.Nodes...)
	lostRowCount := uint64(len(f.expected) * rowsPerShare)
	// The flag is needed if the lagging replica has missed an epoch.
	if planned, actual := f.runRestore(3, "--dry-run", "--adopt-registry").Report, f.runRestore(3, "--adopt-registry").Report; planned.MissingRowCount != lostRowCount || actual.MissingRowCount != lostRowCount {
		t.Errorf("%d rows are missing in the dry run and %d in the restore, expected %d; dry run: %+v",
			planned.MissingRowCount, actual.MissingRowCount, lostRowCount, planned)
	}
	f.requireRefusal(lagging, "could be counted twice")

	replaceDisk(t, holder, original)
	f.startNodes(holder)
	f.retryBatches(lagging, true, batches...)
	f.verifyReplicas()
}

func TestOneJournalWithoutRegistryWaitsForOperator(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(holder, 2)
	f.verifyReplicas()
	lagging.Kill()
	f.dropPartition(holder, 1)
	exclusive := f.insertBatches(holder, 2)
	holder.Kill()
	original := copyDirectory(t, holder.DataDirectory)
	require.NoError(t, holder.Erase())
	f.loseHolder(holder, erased, lagging)
	f.startNodes(holder)
	f.waitForRefusal(lagging, "may lack saved inserts")

	f.runRestore(0, "--assume-lost", holder.Name)
	f.setExpected(exclusive, false)
	f.insertBatches(lagging, 1)
	f.verifyReplicas()
	replaceDisk(t, holder, original)
	f.startNodes(holder)
	f.setExpected(exclusive, true)
	f.verifyReplicas()
}

func TestOldDiskAndKeysCopiedBackDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", isWiped), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			holder, rewound, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			f.insertBatches(holder, 2)
			f.verifyReplicas()
			killNodes(f.Nodes...)
			oldKeys, oldDisk := f.readRegistry(), copyDirectory(t, rewound.DataDirectory)
			f.startNodes(holder, rewound) // A plain restart without one replica needs no operator.
			f.insertBatches(holder, 2)
			holder.Kill()
			replaceDisk(t, rewound, oldDisk)
			if isWiped {
				_, err := f.registry.Delete(t.Context(), f.prefix, clientv3.WithPrefix())
				require.NoError(t, err)
			}
			for key, value := range oldKeys {
				_, err := f.registry.Put(t.Context(), f.prefix+key, value)
				require.NoError(t, err)
			}
			f.startNodes(rewound, lagging)
			f.waitForRefusal(lagging, "copied back")
			f.startNodes(holder)
			f.verifyReplicas()
		})
	}
}

func TestEveryMissedDropIsLoggedBeforeInserts(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	for range 2 {
		batches := f.insertBatches(holder, 2)
		f.verifyReplicas()
		lagging.Kill()
		f.dropPartition(holder, 1)
		f.query(holder, "ALTER TABLE "+table+" DROP PARTITION 7"+strings.Repeat(", DROP PARTITION 8", 40))
		exclusive := f.insertBatches(holder, 2)
		f.loseHolder(holder, erased, lagging)
		f.runRestore(0, "--assume-lost", holder.Name)
		f.setExpected(exclusive, false)
		f.retryBatches(lagging, false, batches[0])
		f.verifyReplicas()
		f.startNodes(holder)
		f.setExpected(exclusive, true)
		f.verifyReplicas()
	}
}

func TestSalvageHoldsDetachedRowsUntilReplay(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	lagging.Kill()
	exclusive := f.insertBatches(holder, 1)
	f.query(holder, "ALTER TABLE "+table+" DETACH PARTITION 1, DROP PARTITION 1")
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.startNodes(holder)
	f.setExpected(exclusive, false)
	f.verifyReplicas()
	f.requireCommand("status", 2, holder.Name+": may have saved rows that the table lacks, in 2 files", "lodestone salvage")
	const heldQuery, heldFiles = "SELECT partition_id, reason FROM system.detached_parts WHERE bytes_on_disk > 0 ORDER BY partition_id", "0\tsalvage-detached\n1\tsalvage-detached"
	for _, node := range f.Nodes[:3] {
		node.WaitForResult(t, heldQuery, heldFiles)
	}
	require.NoError(t, holder.Erase())
	f.startNodes(holder)
	holder.WaitForResult(t, heldQuery, heldFiles)
	f.query(lagging, "ALTER TABLE "+table+" ATTACH PARTITION 1")
	f.verifyReplicas()
	f.requireCommand("salvage replay --all", 0)
	f.setExpected(exclusive, true)
	f.verifyReplicas()
	f.requireCommand("status --wait 1m", 0)
	holder.WaitForResult(t, "SELECT count() FROM system.detached_parts", "0")
}

func TestSalvageDoesNotDoubleRowsThatADefaultHasMoved(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE moved (key UInt32 DEFAULT rand(), region UInt8) ENGINE = MergeTree PARTITION BY key ORDER BY region")
	const insert = "INSERT INTO moved (region) SETTINGS insert_deduplication_token = 'token', insert_shard_id = 1 VALUES (1), (2)"
	lagging.Kill()
	f.query(holder, insert)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, insert)
	f.query(lagging, "ALTER TABLE moved DROP PARTITION "+f.query(lagging, "SELECT key FROM moved WHERE region = 1"))
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "moved")
	if regions := f.query(holder, "SELECT groupArray(region) FROM moved"); regions != "[2]" {
		t.Fatalf("regions %s, expected [2]", regions)
	}
}

func TestVoidKeepsIntactSourcesOfPendingMerge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.stopMerges()
	batches := f.insertBatches(f.Nodes[0], 3)
	f.verifyReplicas()
	var intactPaths []string
	for _, node := range f.Nodes {
		paths := f.listPartPaths(node, 0)
		require.NoError(t, os.Truncate(paths[1], 0))
		intactPaths = append(intactPaths, paths[0], paths[2])
	}
	f.query(f.Nodes[0], "SYSTEM START MERGES "+table)
	_, _ = f.Nodes[0].Execute(t, client.Request{Query: "OPTIMIZE TABLE " + table + " FINAL SETTINGS receive_timeout = 2"}) // The merge is logged, and fails.
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SELECT count() FROM system.detached_parts WHERE reason = 'broken'", "1")
	}
	if report := f.runRestore(0, "--void-missing", "--keep-unproven").Report; report.VoidedRowCount != rowsPerShare {
		t.Errorf("%d rows were given up, expected %d", report.VoidedRowCount, rowsPerShare)
	}
	delete(f.expected, share{batches[1], 0})
	f.verifyReplicas()
	for _, path := range intactPaths {
		_, err := os.Stat(path) // The rows have never left the manifest.
		require.NoError(t, err)
	}
	f.retryBatches(f.Nodes[1], true, batches[0], batches[2])
	f.retryBatches(f.Nodes[1], false, batches[1])
	f.verifyReplicas()
}

func TestFromPartsKeepsIntactRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.stopMerges()
	batches := f.insertBatches(f.Nodes[0], 2)
	f.query(f.Nodes[0], "ALTER TABLE "+table+" DETACH PARTITION 1")
	f.writeCheckpoint(f.Nodes[0])
	maps.DeleteFunc(f.expected, func(rows share, _ bool) bool { return rows.partition == 1 })
	f.verifyReplicas()
	var lostPaths []string
	for _, node := range f.Nodes {
		lostPaths = append(lostPaths, f.listPartPaths(node, 0)[1], filepath.Join(node.DataDirectory, "journal"))
	}
	killNodes(f.Nodes...)
	for _, path := range lostPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	f.startNodes(f.Nodes...)
	if report := f.runRestore(3, "--from-parts").Report; report.MissingRowCount != rowsPerShare {
		t.Fatalf("%d rows are missing, expected %d", report.MissingRowCount, rowsPerShare)
	}
	f.runRestore(0, "--void-missing", "--keep-unproven")
	delete(f.expected, share{batches[1], 0})
	f.verifyReplicas()
	f.query(f.Nodes[0], "ALTER TABLE "+table+" ATTACH PARTITION 1")
	f.retryBatches(f.Nodes[1], true, batches[0])
	f.retryBatches(f.Nodes[1], false, batches[1])
	f.verifyReplicas()
}

func TestFromPartsOnEmptyDisksGivesUpNothing(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	batches := f.insertBatches(f.Nodes[0], 3)
	killNodes(f.Nodes...)
	var originals []string
	for _, node := range f.Nodes {
		originals = append(originals, copyDirectory(t, node.DataDirectory))
		require.NoError(t, node.Erase())
	}
	f.startNodes(f.Nodes...)
	for _, group := range []string{f.runDryRun(3, "--from-parts").Error, f.runRestore(3, "--from-parts").Error} {
		require.Contains(t, group, fmt.Sprintf("the registry lists %d rows", len(f.expected)*rowsPerShare))
	}
	killNodes(f.Nodes...)
	for index, node := range f.Nodes {
		replaceDisk(t, node, originals[index])
	}
	f.startNodes(f.Nodes...)
	f.retryBatches(f.Nodes[0], true, batches...)
	f.verifyReplicas()
}

func TestManualRestoreFinishesWhenAwaitedReplicaReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	f.insertBatches(f.Nodes[0], 2)
	killNodes(f.Nodes...)
	f.wipeRegistry()
	f.startNodes(f.Nodes[:2]...)
	f.runRestore(3)
	f.startNodes(f.Nodes[2])
	f.insertBatches(f.Nodes[0], 1)
	f.verifyReplicas()
}

func TestRegistryOfLaterReleaseIsNotOverwritten(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.insertBatches(f.Nodes[0], 1)
	killNodes(f.Nodes...)
	later := []byte{'L', manifest.FormatVersion + 1, 0}
	_, err := f.registry.Put(t.Context(), f.prefix+registry.HeadKey, string(binary.LittleEndian.AppendUint64(later, xxh3.Hash(later))))
	require.NoError(t, err)
	expected := f.readRegistry()
	f.startNodes(f.Nodes...)
	require.Contains(t, f.runRestore(3).Error, fmt.Sprint("unknown format version ", manifest.FormatVersion+1))
	if !maps.Equal(f.readRegistry(), expected) {
		t.Fatal("the registry was changed")
	}
}

func TestReplicaThatMissedTheCreationIsEvidence(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	lagging.Kill()
	f.query(holder, "CREATE TABLE later (x UInt8) ENGINE = MergeTree ORDER BY x")
	f.query(holder, "INSERT INTO later SETTINGS insert_shard_id = 1, insert_deduplication_token = 'a' VALUES (7)")
	f.loseHolder(holder, erased, lagging)
	f.startNodes(holder)
	f.acceptEmptyDisk(erased) // The flag suffices only if lagging is a voter.
	if actual := f.query(lagging, "SELECT x FROM later SETTINGS select_sequential_consistency = 1"); actual != "7" {
		t.Fatalf("rows %q, expected 7", actual)
	}
}
