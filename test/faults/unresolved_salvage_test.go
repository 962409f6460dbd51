package faults

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestSalvageKeepsAndReportsRowsThatItCannotDecide(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (amount UInt32) ENGINE = ReplicatedMergeTree PARTITION BY amount ORDER BY amount")
	const withoutToken = "INSERT INTO amounts SETTINGS insert_shard_id = 1 VALUES "
	const withToken = "INSERT INTO amounts SETTINGS insert_shard_id = 1, insert_deduplication_token = "
	lagging.Kill()
	for _, insert := range []string{withoutToken + "(1)", withoutToken + "(2)", withToken + "'reused' VALUES (3)", withToken + "'retried' VALUES (4)"} {
		f.query(holder, insert)
	}
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	for _, insert := range []string{withoutToken + "(1)", withToken + "'reused' VALUES (5)", withToken + "'retried' VALUES (4)"} {
		f.query(lagging, insert)
	}
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "amounts")
	holder.WaitForResult(t, "SELECT amount FROM amounts ORDER BY amount", "1\n2\n4\n5")
	const expectedFiles = "1\tsalvage-equal\n3\tsalvage-conflict"
	if actual := f.query(holder, "SELECT partition_id, reason FROM system.detached_parts ORDER BY partition_id"); actual != expectedFiles {
		t.Errorf("detached files %q, expected %q", actual, expectedFiles)
	}
	f.requireCommand("status", 2, holder.Name+": may have saved rows that the table lacks, in 2 files")
	// The steps of the runbook.
	f.query(holder, withToken+"'second' VALUES (1)")
	f.query(holder, withToken+"'absent' VALUES (3)")
	f.requireCommand("salvage replay --all", 2, "Replayed: 0 inserts", "Held: 2 inserts")
	f.requireCommand("salvage discard --all", 0, "Given up: 2 inserts with 2 rows.")
	holder.WaitForResult(t, "SELECT amount FROM amounts ORDER BY amount", "1\n1\n2\n3\n4\n5")
	f.requireCommand("status --wait 1m", 0)
}

// startWithUnloggedFiles returns a cluster whose holder has acknowledged an insert, lost the renames of its staged files, and then
// its journal. Only fileCount of those files remain.
func startWithUnloggedFiles(t *testing.T, fileCount int) *fixture {
	f := startBesideHealthyShard(t)
	holder, lost, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	lagging.Kill()
	f.insertBatches(holder, 1)
	f.query(holder, "SYSTEM SYNC REPLICA events")
	var paths []string
	for partition := range partitionCount {
		paths = append(paths, f.listPartPaths(holder, partition)...)
	}
	killNodes(holder, lost)
	for _, path := range paths[fileCount:] {
		require.NoError(t, os.Remove(path))
	}
	for _, path := range paths[:fileCount] {
		file, _ := inventory.ParseFileName(filepath.Base(path))
		staged := inventory.StagedFile{
			Ticket: manifest.Ticket{Epoch: file.Epoch, Sequence: 1}, Partition: file.Partition, RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum,
		}
		require.NoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), staged.FileName())))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(holder.DataDirectory, "journal")))
	require.NoError(t, lost.Erase())
	f.wipeRegistry()
	f.startNodes(holder, lagging)
	f.runRestore(0, "--assume-lost", lost.Name)
	holder.WaitForResult(t, "SELECT count() FROM system.detached_parts WHERE reason = 'salvage-unlogged'", strconv.Itoa(fileCount))
	f.startNodes(lost)
	lost.SyncBesideHeldInserts(t, "events")
	return f
}

func TestRunbookReplaysUnloggedFiles(t *testing.T) {
	t.Parallel()
	f := startWithUnloggedFiles(t, partitionCount)
	f.requireCommand("salvage replay --all --reason unlogged", 0, "Replayed: 1 insert")
	f.verifyReplicas()
}

func TestReplayOfUnloggedInsertsOmitsIncompleteOne(t *testing.T) {
	t.Parallel()
	f := startWithUnloggedFiles(t, 1)
	f.requireCommand("salvage list", 2, "unlogged,incomplete", "unlogged: it was only staged", "a replay publishes only a part")
	f.requireCommand("salvage replay --all --reason unlogged", 0, "Replayed: 0 inserts")
	f.requireCommand("salvage replay --all --reason incomplete", 0, "Replayed: 0 inserts")
	f.requireCommand("salvage replay --all --reason incomplete,unlogged", 0, "Replayed: 1 insert")
}

// The catalog of format version 1 has discarded the operations that followed the insert.
func TestVoidedPartOlderThanKnownOperationsIsHeld(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	table := *s.Catalog.Load()
	table.OperationsAfter = table.Version + 1
	s.Catalog.Store(&table)
	s.SetComment("upgraded")
	s.Sync()
	s.Stop(2)
	for _, r := range s.Replicas[:2] {
		require.NoError(t, r.Disk.Remove(r.Host.ListParts(shardtest.Table.UUID)[0].Path))
	}
	if report := s.Restore(shard.RestoreOptions{VoidMissing: true, Unproven: inventory.Choice{KeepsOthers: true}}); report.PartCount != 1 {
		t.Fatalf("report %+v, expected one remaining part", report)
	}
	s.Start(2)
	requireHeld(t, s, replay.Undated)
	s.ReplayHeld()
	s.Verify(shardtest.ListShares(0))
}
