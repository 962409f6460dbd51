package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// startWithAbsentHolder returns a shard whose registry is wiped, and the batches that only its first node
// holds. That node is down. The first four of the batches share one merged part in each partition.
// statements run before the batches, so they too are on the holder's branch only.
func startWithAbsentHolder(t *testing.T, statements ...string) (f *fixture, holder *clustertest.Node, exclusive []int) {
	t.Helper()
	f = startFixture(t, localcluster.Options{})
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(holder, 3)
	f.mergeParts(holder) // A merge of these rows on the holder's branch alone would be detached as unexpected.
	f.verifyReplicas()
	lagging.Kill()
	for _, statement := range statements {
		f.query(holder, statement)
	}
	exclusive = f.insertBatches(holder, 4)
	f.mergePartsWithout(holder, lagging)
	if mergedCount := f.queryNumber(holder, "SELECT count() FROM system.parts"+whereTable+" AND active AND rows >= 40"); mergedCount != partitionCount {
		t.Fatalf("%d merged parts hold the new batches, expected %d", mergedCount, partitionCount)
	}
	exclusive = append(exclusive, f.insertBatches(holder, 2)...)
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	lagging.WaitForResult(t, "SELECT count() FROM system.replicas"+whereTable+" AND toString(waiting_for) LIKE '%"+holder.Name+"%'", "1")
	return f, holder, exclusive
}

// waitForNoStagedFiles precedes a fork after which a test checks the detached files of node. A failed attempt leaves
// staged files until its ticket ends, and the fork would hold them as salvage-unlogged.
func (f *fixture) waitForNoStagedFiles(node *clustertest.Node) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, node.Name+" has no staged file", func() error {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "*.staged"))
		if len(paths) > 0 {
			return fmt.Errorf("staged files %v", paths)
		}
		return err
	})
}

// loseHolder leaves holder down as the only replica with the newest entries. lagging has been down, and is started.
func (f *fixture) loseHolder(holder, erased, lagging *clustertest.Node) {
	f.t.Helper()
	holder.Kill()
	require.NoError(f.t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(erased, lagging)
}

// startWithoutJournals starts the stopped nodes with only their part files, and an empty registry.
func (f *fixture) startWithoutJournals() {
	f.t.Helper()
	for _, node := range f.Nodes {
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
}

func TestRestoreWaitsForOnlyHolder(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.requireRefusal(f.Nodes[2], holder.Name)
	for _, group := range []string{f.runDryRun(3).Error, f.runRestore(3).Error} {
		require.Contains(t, group, "the registry is missing")
	}
	require.Contains(t, strings.Join(f.runDryRun(3).Report.WaitingFor, ","), holder.Name)
	if keys := f.readRegistry(); len(keys) > 0 {
		t.Fatalf("a restore that waits wrote %d keys", len(keys))
	}
	f.startNodes(holder)
	f.acceptEmptyDisk(f.Nodes[1])
	f.verifyReplicas()
	f.retryBatches(f.Nodes[1], true, exclusive...)
}

// assumeLost restores without holder, and removes the batches that only it holds from the record.
func (f *fixture) assumeLost(holder *clustertest.Node, exclusive []int) {
	f.t.Helper()
	planned := f.runDryRun(2, "--assume-lost", holder.Name, "--abandon-ddl").Report
	require.Contains(f.t, strings.Join(planned.Warnings, "\n"), holder.Name+" is assumed lost")
	f.setExpected(exclusive, false)
	restored := f.runRestore(0, "--assume-lost", holder.Name, "--abandon-ddl").Report
	if expectedRows := uint64(len(f.expected) * rowsPerShare); planned.RowCount != expectedRows || restored.RowCount != expectedRows {
		f.t.Fatalf("the dry run keeps %d rows and the restore %d, expected %d", planned.RowCount, restored.RowCount, expectedRows)
	}
}

func (f *fixture) setExpected(batches []int, isExpected bool) {
	for _, batch := range batches {
		for partition := range partitionCount {
			if delete(f.expected, share{batch, partition}); isExpected {
				f.expected[share{batch, partition}] = true
			}
		}
	}
}

func TestAssumedLostReplicaReturnsItsRowsOnce(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	f.insertBatches(f.Nodes[1], 3)
	f.retryBatches(f.Nodes[2], false, exclusive[1], exclusive[4]) // One is merged on the holder, and one is not.
	f.mergePartsWithout(f.Nodes[2], holder)
	f.verifyReplicas()
	f.requireCount(f.Nodes[1], "", len(f.expected)/partitionCount, true)

	f.startNodes(holder)
	f.setExpected(exclusive, true)
	f.verifyReplicas()
	f.waitForUnmarkedResult()
	f.retryBatches(holder, true, exclusive...)
	require.NoError(t, holder.Restart(t.Context()))
	f.verifyReplicas()
	holder.WaitForResult(t, "SELECT count() FROM system.detached_parts", "0")
}

func TestSalvageOfRowsWrittenAfterAbandonedDDL(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"dropped partition": "ALTER TABLE " + table + " DROP PARTITION 7",
		"added column":      "ALTER TABLE " + table + " ADD COLUMN extra UInt8 DEFAULT 5",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, holder, exclusive := startWithAbsentHolder(t, statement)
			f.assumeLost(holder, exclusive)
			f.insertBatches(f.Nodes[1], 1)
			f.adoptOnHolder(holder, "ALTER TABLE "+table)
			f.setExpected(exclusive, true)
			f.verifyReplicas()
			f.retryBatches(holder, true, exclusive...)
			f.insertBatches(holder, 1)
			f.verifyReplicas()
		})
	}
}

// The forced generation prevails, although the abandoned one has more entries.
func TestSalvageAfterDDLOnBothBranches(t *testing.T) {
	t.Parallel()
	const columns = " (x UInt8) ENGINE = MergeTree ORDER BY x"
	f, holder, exclusive := startWithAbsentHolder(t, "ALTER TABLE "+table+" ADD COLUMN abandoned UInt8 DEFAULT 5", "CREATE TABLE first"+columns, "CREATE TABLE second"+columns)
	f.assumeLost(holder, exclusive)
	for _, statement := range []string{"ALTER TABLE " + table + " ADD COLUMN adopted UInt8 DEFAULT 7", "CREATE TABLE later" + columns, "INSERT INTO later VALUES (1)"} {
		f.query(f.Nodes[1], statement)
	}
	f.adoptOnHolder(holder, "ADD COLUMN abandoned", "default.first", "default.second")
	f.setExpected(exclusive, true)
	f.verifyReplicas()
	f.query(holder, "INSERT INTO "+table+" (batch, adopted) VALUES (1000, 9)")
	f.insertBatches(holder, 1)
	f.mergeParts(holder)
	for _, node := range f.Nodes {
		node.WaitForResult(t, "SELECT x FROM later", "1")
		if values := f.query(node, "SELECT DISTINCT batch = 1000, adopted FROM "+table+" ORDER BY adopted"+replicaScope); values != "0\t7\n1\t9" {
			t.Errorf("values of the new column on %s: %q, expected 9 in the one row that set it, and otherwise 7", node.Name, values)
		}
	}
}

func TestSalvageSkipsDroppedPartitionsAndConflictingTokens(t *testing.T) {
	t.Parallel()
	f, holder, exclusive := startWithAbsentHolder(t)
	f.assumeLost(holder, exclusive)
	// A new batch takes the token of one that is merged on the holder.
	conflicting, replacement := exclusive[2], f.allocateBatch()
	request, _ := buildInsert(replacement)
	request.Token = fmt.Sprint("batch-", conflicting)
	_, err := f.Nodes[1].ExecuteWithRetries(f.t, request)
	require.NoError(t, err)
	f.setExpected(append(slices.DeleteFunc(exclusive, func(batch int) bool { return batch == conflicting }), replacement), true)
	f.dropPartition(f.Nodes[1], 0)

	f.startNodes(holder)
	f.verifyReplicas()
	holder.WaitForResult(t, "SELECT DISTINCT partition_id, reason FROM system.detached_parts ORDER BY partition_id", "0\tsalvage-dropped\n1\tsalvage-conflict")
}

// forkByOldDisk returns a shard whose second and third nodes have saved inserts without the effects of writeBranch,
// which the first has. That node is down. An old disk and a restored registry do not vouch for each other, so that takes an operator.
func forkByOldDisk(t *testing.T, writeBranch func(*fixture)) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{})
	holder, rewound, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(holder, 2)
	f.verifyReplicas()
	killNodes(f.Nodes...)
	snapshotPath, oldDisk := filepath.Join(t.TempDir(), "snapshot.db"), copyDirectory(t, rewound.DataDirectory)
	require.NoError(t, f.SaveSnapshot(t.Context(), snapshotPath))
	f.startNodes(holder, rewound)
	writeBranch(f)
	holder.Kill()
	replaceDisk(t, rewound, oldDisk)
	require.NoError(t, f.RestoreSnapshot(t.Context(), snapshotPath))
	f.startNodes(rewound, lagging)
	f.waitForRefusal(lagging, "restored from a snapshot")
	if group := f.runRestore(0, "--assume-lost", holder.Name, "--abandon-ddl"); !group.IsLossUnknown {
		t.Fatalf("the restore claims to know its loss: %+v", group.Report)
	}
	f.insertBatches(lagging, 2)
	return f
}

func TestOldDiskWithMatchingRollbackIsSalvaged(t *testing.T) {
	t.Parallel()
	var exclusive []int
	f := forkByOldDisk(t, func(f *fixture) { exclusive = f.insertBatches(f.Nodes[0], 3) })
	f.startNodes(f.Nodes[0])
	f.verifyReplicas()
	f.retryBatches(f.Nodes[2], true, exclusive...)
}

// An old disk and equally old data directories of etcd cannot be told from a power loss, so the shard forks only by a flag.
func TestOldDiskWithOldEtcdDirectoriesIsSalvaged(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	holder, rewound, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.insertBatches(holder, 2)
	f.verifyReplicas()
	f.KillAll()
	oldCopies := map[string]string{rewound.DataDirectory: copyDirectory(t, rewound.DataDirectory), lagging.DataDirectory: copyDirectory(t, lagging.DataDirectory)}
	for _, member := range f.Coordinators {
		oldCopies[member.DataDirectory] = copyDirectory(t, member.DataDirectory)
	}
	require.NoError(t, f.StartCoordinators(t.Context()))
	f.startNodes(f.Nodes...)
	f.verifyReplicas()
	lagging.Kill()
	exclusive := f.insertBatches(holder, 3)
	f.KillAll()
	for dataDirectory, oldCopy := range oldCopies {
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Rename(oldCopy, dataDirectory))
	}
	require.NoError(t, f.StartCoordinators(t.Context()))
	f.startNodes(rewound, lagging)
	f.waitForStatusText("`lodestone restore --assume-lost s1r1`")
	f.requireRefusal(lagging, "")
	f.runRestore(0, "--assume-lost", holder.Name)
	f.setExpected(exclusive, false)
	f.insertBatches(lagging, 2)
	f.retryBatches(lagging, false, exclusive[0])
	f.verifyReplicas()

	f.startNodes(holder)
	f.setExpected(exclusive, true)
	f.verifyReplicas()
	f.retryBatches(lagging, true, exclusive...)
}

func TestVoidMissingGivesUpOnlyPartsWithoutHolder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.stopMerges()
	batches := f.insertBatches(f.Nodes[0], 4)
	f.verifyReplicas()
	// The part of batch 1 is on no disk, that of batch 2 on an absent one, and that of batch 3 on a present one.
	absent := f.Nodes[2]
	var paths []string
	for index, node := range f.Nodes {
		held := f.listPartPaths(node, 0)
		paths = append(paths, [][]string{held[1:4], held[1:3], held[1:2]}[index]...)
	}
	killNodes(f.Nodes...)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	f.startNodes(f.Nodes[:2]...)
	f.insertBatches(f.Nodes[0], 1)

	missing := f.runRestore(3).Report.MissingParts
	if len(missing) != 2 {
		t.Fatalf("missing parts %q, expected two", missing)
	}
	if _, err := f.Nodes[0].Execute(t, client.Request{Query: contentQuery}); !errcode.Is(err, errcode.NoReplicaHasPart) || !strings.Contains(err.Error(), missing[0]) {
		t.Fatalf("query: error %v, expected one that names part %s", err, missing[0])
	}
	planned := f.runRestore(3, "--void-missing", "--keep-unproven", "--dry-run").Report.VoidedParts
	voided := f.runRestore(0, "--void-missing", "--keep-unproven").Report.VoidedParts
	if !slices.Equal(planned, missing) || !slices.Equal(voided, missing) {
		t.Fatalf("the dry run gives up %q and the restore %q, expected %q", planned, voided, missing)
	}
	delete(f.expected, share{batches[1], 0})
	delete(f.expected, share{batches[2], 0})
	f.verifyReplicas()

	f.startNodes(absent)
	f.expected[share{batches[2], 0}] = true
	f.verifyReplicas()
	f.retryBatches(absent, false, batches[1])
	f.retryBatches(absent, true, batches...)
	f.verifyReplicas()
}

func TestFromPartsAdoptsEveryReplicasFiles(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	batches := f.insertBatches(f.Nodes[0], 4)
	f.verifyReplicas()
	f.Nodes[2].Kill() // It keeps the sources of the next merge.
	f.mergePartsWithout(f.Nodes[0], f.Nodes[2])
	batches = append(batches, f.insertBatches(f.Nodes[0], 2)...)
	f.stopMerges()
	f.verifyReplicas()
	// No replica has every part.
	first, second := f.listPartPaths(f.Nodes[0], 0), f.listPartPaths(f.Nodes[1], 1)
	killNodes(f.Nodes...)
	require.NoError(t, os.Remove(first[len(first)-1]))
	require.NoError(t, os.Remove(second[len(second)-1]))
	f.startWithoutJournals()

	require.Contains(t, f.runRestore(3).Error, "--from-parts")
	f.requireRefusal(f.Nodes[0], "--from-parts")
	planned := f.runDryRun(2, "--from-parts").Report
	restored := f.runRestore(0, "--from-parts").Report
	if !planned.IsUpperBound || restored.IsUpperBound {
		t.Errorf("IsUpperBound is %t in the dry run and %t in the restore, expected true and false", planned.IsUpperBound, restored.IsUpperBound)
	}
	for _, warnings := range [][]string{planned.Warnings, restored.Warnings} {
		require.Contains(t, strings.Join(warnings, "\n"), "it is unknown whether parts are missing")
	}
	if expectedRows := uint64(len(f.expected) * rowsPerShare); planned.RowCount != expectedRows || restored.RowCount != expectedRows {
		t.Fatalf("the dry run keeps %d rows and the restore %d, expected %d", planned.RowCount, restored.RowCount, expectedRows)
	}
	f.verifyReplicas()
	f.retryBatches(f.Nodes[2], true, batches...)
	f.insertBatches(f.Nodes[1], 1)
	f.verifyReplicas()
}

func TestRetryCompletesInsertThatFromPartsRecoveredInPart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	f.stopMerges()
	batches := f.insertBatches(f.Nodes[0], 2)
	f.verifyReplicas()
	var lostPaths []string
	for _, node := range f.Nodes {
		lostPaths = append(lostPaths, f.listPartPaths(node, 1)[1], filepath.Join(node.DataDirectory, "journal"))
	}
	killNodes(f.Nodes...)
	for _, path := range lostPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.runRestore(0, "--from-parts", "--keep-unproven")

	f.retryBatches(f.Nodes[1], true, batches[0])
	f.retryBatches(f.Nodes[1], false, batches[1])
	f.retryBatches(f.Nodes[2], true, batches...)
	f.verifyReplicas()
}
