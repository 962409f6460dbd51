package placement

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const allowStale = "fallback_to_stale_replicas_for_distributed_queries = 1"

// wipeShardRegistry returns when every replica of shard has noticed the wipe.
func (x *table) wipeShardRegistry(shard int) {
	x.t.Helper()
	x.wipeRegistry(x.query(shard, "SELECT registry_path FROM system.replicas WHERE table = '$table'"))
	for _, node := range x.getShard(shard) {
		node.WaitForResult(x.t, "SELECT is_readonly FROM system.replicas WHERE table = '"+x.name+"'", "1")
	}
}

// listStoredRows returns the rows of shard. A busy shard passes inserts on, so they are not predictable.
func (x *table) listStoredRows(shard int) []row {
	x.t.Helper()
	return x.parseRows(x.query(shard, selectRows+replicaScope))
}

func (x *table) expectLoss(rows []row) {
	maps.DeleteFunc(x.expected, func(r row, _ bool) bool { return slices.Contains(rows, r) })
}

func TestInsertIsRefusedOnlyIfNoShardTakesIt(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreManual).createTable("events", "")
	x.wipeShardRegistry(3)
	x.handOffBatches(3, homedInEveryShard)
	x.wipeShardRegistry(2)
	x.insertBatches(3, laterBatches)
	x.wipeShardRegistry(1)
	for shard := 1; shard <= x.countShards(); shard++ {
		if _, err := x.getNode(shard).Execute(t, x.buildInsert(250+shard)); !errcode.Is(err, errcode.TableIsReadOnly) {
			t.Fatalf("insert through shard %d without any registry: error %v, expected code 242", shard, err)
		}
		x.requireConsistentRead(shard, "max_threads = 1")
	}
	x.query(2, "SYSTEM RESTORE REPLICA $table")
	x.insertBatches(1, slices.Concat(homedInEveryShard, homedInFailedShard))
	x.runRestore(1)
	x.verifyReplicas()
}

func TestRollbackKeepsAssignmentsAndPendingInserts(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	killNodes(x.getShard(3)...)
	x.handOffBatches(1, homedInFailedShard)
	require.NoError(t, x.SaveSnapshot(t.Context(), snapshotPath))
	x.startNodes(x.Nodes...)
	x.verifyReplicas()
	x.removePartition("DROP", 1) // The snapshot has these rows as pending.
	x.verifyReplicas()
	x.insertBatches(2, homedInEveryShard)
	killNodes(x.getShard(3)...)
	x.insertBatches(2, laterBatches)

	require.NoError(t, x.RestoreSnapshot(t.Context(), snapshotPath))
	retried := slices.Concat(homedInEveryShard, laterBatches)
	x.insertBatches(1, retried)
	x.startNodes(x.Nodes...)
	x.requireDuplicates(retried)
	x.verifyReplicas()
}

func TestForkOfHomeKeepsAssignments(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	holder := x.forkShard(3, func() {
		x.insertBatches(2, homedInFailedShard, setForeground)
		x.insertBatches(2, laterBatches, omitToken, setForeground)
	})
	x.insertBatches(1, homedInFailedShard)
	x.insertBatches(3, laterBatches, omitToken)
	x.requireDuplicates(homedInFailedShard)
	x.startNodes(holder)
	x.verifyReplicas()
}

// forkOwner leaves homedInEveryShard and laterBatches on an abandoned branch of shard 3, and stores the former again through shard 1.
func (x *table) forkOwner() (holder *clustertest.Node) {
	x.t.Helper()
	holder = x.forkShard(3, func() {
		x.insertBatches(3, slices.Concat(homedInEveryShard, laterBatches), setForeground)
		x.query(3, "OPTIMIZE TABLE $table PARTITION 0 FINAL")
		x.syncReplicas(x.getShard(3)[2])
		x.expectLoss(x.listStoredRows(3))
	})
	x.requireRows()
	x.insertBatches(1, homedInEveryShard)
	x.requireRows()
	return holder
}

func (x *table) expectBatches(batches []int) {
	for _, batch := range batches {
		x.expectBatch(batch)
	}
}

func TestForkOfOwnerIsSalvagedOnce(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	holder := x.forkOwner()

	// Only the abandoned branch can answer for its shard.
	killNodes(x.getShard(3)...)
	x.KillCoordinators()
	x.startNodes(holder)
	x.requireConsistentRead(1, allowStale)
	x.requireConsistentRead(3, allowStale)

	require.NoError(t, x.StartAll(t.Context()))
	x.expectBatches(laterBatches)
	x.verifyReplicas()
	x.requireDuplicates(slices.Concat(homedInEveryShard, laterBatches))
}

func TestSecondForkAdoptsAbandonedBranch(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	holder, replicas := x.forkOwner(), x.getShard(3)
	x.insertBatches(2, homedInFailedShard)
	x.requireRows()
	x.syncReplicas(replicas[0])

	killNodes(replicas...)
	require.NoError(t, replicas[1].Erase())
	x.wipeRegistry("")
	x.startNodes(replicas[1], holder)
	x.requireConsistentRead(3, allowStale)
	x.runRestore(3, "--assume-lost", replicas[0].Name)
	all := slices.Concat(homedInEveryShard, laterBatches, homedInFailedShard)
	x.insertBatches(3, all)
	x.requireRows()
	x.startNodes(replicas[0])
	x.verifyReplicas()
	x.requireDuplicates(all)
}

func TestFromPartsAdoptsBothBranches(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", "")
	x.forkOwner()
	x.insertBatches(2, homedInFailedShard, setForeground)
	x.restoreFromParts(3)
	x.expectBatches(laterBatches)
	x.requireConsistentRead(3, allowStale)
	x.verifyReplicas()
	x.requireDuplicates(slices.Concat(homedInEveryShard, laterBatches, homedInFailedShard))
}

// handOffToShard2 leaves homedInFailedShard pending in shard 2, the only one with a registry. It needs manual restores.
func (x *table) handOffToShard2() {
	x.t.Helper()
	x.wipeShardRegistry(1)
	x.wipeShardRegistry(3)
	x.handOffBatches(2, homedInFailedShard)
	x.syncReplicas(x.getShard(2)[1:]...)
}

func TestPendingInsertsOfAbandonedBranchAreSalvaged(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreManual).createTable("events", "")
	holder := x.forkShard(2, x.handOffToShard2)
	saved := x.expected
	x.expected = map[row]bool{}
	x.insertBatches(1, homedInFailedShard[:2])
	x.requireRows()
	x.expected = saved
	x.removePartition("DROP", 1)
	x.startNodes(holder)
	x.verifyReplicas()
}

func TestFromPartsKeepsPendingInserts(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreManual).createTable("events", "")
	x.insertBatches(1, homedInEveryShard)
	x.insertBatches(2, laterBatches, omitToken)
	x.requireRows()
	x.handOffToShard2()
	x.restoreFromParts(2)
	x.requireDuplicates(slices.Concat(homedInEveryShard, homedInFailedShard))
	x.requireDuplicates(laterBatches, omitToken)
	x.verifyReplicas()
}

func TestVoidedInsertsCanBeSentAgain(t *testing.T) {
	t.Parallel()
	for _, holderReturns := range []bool{false, true} {
		t.Run(fmt.Sprint("holderReturns=", holderReturns), func(t *testing.T) {
			t.Parallel()
			x := startFixture(t, config.RestoreManual).createTable("events", "")
			x.insertBatches(2, homedInEveryShard)
			voided := x.listStoredRows(2)
			x.handOffToShard2()
			for _, batch := range homedInFailedShard {
				voided = append(voided, makeRow(batch, 1))
			}
			damaged := x.getShard(2)
			killNodes(damaged...)
			if holderReturns {
				damaged = damaged[:2]
			}
			for _, node := range damaged {
				for _, path := range slices.Concat(x.listFiles(node, "1_*.part"), x.listFiles(node, "~1_*.part")) {
					require.NoError(t, os.Remove(path))
				}
			}
			x.startNodes(damaged...)
			x.runRestore(2, "--void-missing")
			x.expectLoss(slices.DeleteFunc(voided, func(r row) bool { return r.Bucket != 1 }))
			x.requireRows()
			x.insertBatches(1, slices.Concat(homedInEveryShard[2:], homedInFailedShard[2:]))
			x.requireRows()
			if holderReturns {
				x.startNodes(x.Nodes...)
				x.expectBatches(slices.Concat(homedInEveryShard, homedInFailedShard))
			}
			x.verifyReplicas()
		})
	}
}

func TestPendingPartsAreRepaired(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreManual).createTable("events", "")
	x.handOffToShard2()
	require.NoError(t, x.getShard(2)[1].Erase())
	x.startNodes(x.Nodes...)
	x.syncReplicas(x.getShard(2)...)
	if x.listFiles(x.getShard(2)[1], pendingFilePattern) == nil {
		t.Fatal("the replaced disk is in sync without pending parts")
	}
	leader := x.FindNode(x.query(2, "SELECT leader FROM system.replicas WHERE table = '$table'"))
	for _, path := range x.listFiles(leader, pendingFilePattern) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)/8] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	x.runRestore(1)
	x.verifyReplicas()
}
