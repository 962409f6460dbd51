package deletes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDeleteSurvivesRollbackAndRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, f.SaveSnapshot(t.Context(), snapshotPath))
	absent := f.Nodes[2]
	f.expectUsers("[1,2]")
	absent.Kill()
	f.erase(1, 1)
	f.node.WaitForResult(t, "SELECT is_done, parts_to_do, latest_fail_reason LIKE '%"+absent.Name+"%' FROM system.mutations", "0\t0\t1")
	require.NoError(t, f.RestoreSnapshot(t.Context(), snapshotPath))
	if !f.save("a", 1, 2).Duplicate {
		t.Error("the retry is no duplicate")
	}
	f.expectUsers("[2]")
	f.Nodes[0].Kill()
	f.Nodes[1].Kill()
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.expectUsers("[2]")
	f.waitForNoTrace(formatEmail(1))
}

func TestHistoryFromPartsKeepsDeletes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2, 3)
	f.save("b", 1)
	f.erase(1, 2)
	f.run("SYSTEM STOP MERGES events")
	f.erase(2, 0)
	f.expectUsers("[3]")
	for _, node := range f.Nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.waitForCommand("restore --from-parts", 0, "")
	f.save("a", 1, 2, 3)
	f.save("b", 1)
	f.expectUsers("[3]")
	f.run("SYSTEM START MERGES events")
	f.waitForNoTrace(formatEmail(2))
}

// The DELETE follows a fork that has given up the insert, and precedes its salvage.
func TestSalvageAppliesDelete(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.save("a", 1, 2)
	f.waitForCommand("status", 0, "HEALTHY")
	survivor.Kill()
	f.save("b", 1, 3)
	f.save("c", 1)
	f.run("SYSTEM SYNC REPLICA events")
	holder.Kill()
	require.NoError(t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(erased, survivor)
	f.waitForCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "")
	f.node = survivor
	f.erase(1, 1)
	f.startNodes(holder)
	f.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
	f.save("c", 1)
	f.expectUsers("[2,3]")
	f.waitForNoTrace(formatEmail(1))
}

// copyDisk returns a function that puts the present content of the data directory of node back. It leaves node stopped.
func (f *fixture) copyDisk(node *clustertest.Node) (restore func()) {
	directory := f.t.TempDir()
	node.Kill()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	f.startNodes(node)
	return func() {
		node.Kill()
		require.NoError(f.t, os.RemoveAll(node.DataDirectory))
		require.NoError(f.t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
	}
}

func TestOldDiskReturnsNoErasedRow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	f.expectUsers("[1,2]")
	restoreDisk := f.copyDisk(f.Nodes[1])
	f.erase(1, 2)
	f.expectNoTrace(formatEmail(1))
	restoreDisk()
	f.startNodes(f.Nodes[1])
	f.expectUsers("[2]")
	f.waitForNoTrace(formatEmail(1))

	// Now the old files are the last copy, and only an operator can return them.
	restoreDisk()
	f.removeParts(f.Nodes[0], f.Nodes[2])
	f.startNodes(f.Nodes...)
	f.Nodes[1].WaitForResult(t, "SELECT count() FROM system.detached_parts", "2")
	f.waitForCommand("restore --void-missing", 0, "")
	f.waitForCommand("salvage list", 2, "DELETE whose condition has been erased")
	f.expectResult("SELECT count() FROM events", "0")
	f.waitForCommand("salvage replay --all", 0, "")
	f.expectUsers("[1,2]")
}

// The old files precede an erased condition, so they go to salvage. The table has their insert, detached, so they need no operator.
func TestOldDiskHoldsNoFileOfDetachedPartition(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"DROP PARTITION 2", "DETACH PARTITION 2"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			f := startFixtureWithUsers(t)
			restoreDisk := f.copyDisk(f.Nodes[1])
			f.erase(1, 2)
			f.waitForNoTrace(formatEmail(1))
			f.run("ALTER TABLE events DETACH PARTITION 1", "ALTER TABLE events "+command)
			restoreDisk()
			f.startNodes(f.Nodes[1])
			f.node = f.Nodes[1]
			f.run("SYSTEM SYNC REPLICA events")
			f.waitForCommand("status", 0, "HEALTHY")
			f.run("ALTER TABLE events ATTACH PARTITION 1")
			f.Nodes[1].WaitForResult(t, selectUsers+" SETTINGS read_scope = 'replica'", "[2]")
		})
	}
}

func TestBackupReturnsNoErasedRow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const load = "ALTER TABLE events ATTACH BACKUP 'nightly'"
	f.save("a", 1, 2, 3)
	f.run("ALTER TABLE events FREEZE WITH NAME 'nightly'")
	f.erase(1, 2)
	f.expectResult("SELECT is_done, older_files, oldest_file LIKE '%/shadow/nightly/%' FROM system.mutations", "1 2 1")
	f.run("TRUNCATE TABLE events", load)
	f.expectUsers("[2,3]")
	f.erase(2, 2)
	f.expectUsers("[3]")

	// Once the backup has left the node, nothing keeps the conditions.
	path, copyPath := filepath.Join(f.node.DataDirectory, "shadow", "nightly"), t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	f.run("ALTER TABLE events UNFREEZE WITH NAME 'nightly'", "DELETE FROM events WHERE 0 SETTINGS mutations_sync = 2")
	f.expectNoTrace(formatEmail(1))
	require.NoError(t, os.CopyFS(path, os.DirFS(copyPath)))
	f.run("TRUNCATE TABLE events")
	f.expectError(load, "allow_deleted_rows")
	f.run(load + " SETTINGS allow_deleted_rows = 1")
	f.expectUsers("[1,2,3]")
}

// The added shard never gets the condition, and about half of the tokens move to it.
func TestUnfinishedDeleteSurvivesGrowthAndRename(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const tokenCount = 6
	for number := range tokenCount {
		f.save(fmt.Sprint(number), 1, 2)
	}
	f.run("SYSTEM STOP MERGES events")
	f.erase(1, 0)
	f.GrowTo(t, 2)
	f.run("ALTER TABLE events ADD SHARDS", "RENAME TABLE events TO renamed", "RENAME TABLE renamed TO events")
	for number := range tokenCount {
		f.save(fmt.Sprint(number), 1, 2)
	}
	f.run("INSERT INTO events SETTINGS insert_shard_id = 2, insert_deduplication_token = 'later' VALUES (1, 1, '')")
	f.node = f.Nodes[len(f.Nodes)-1]
	f.expectResult(selectUsers, "[1,2,2,2,2,2,2]")
	f.run("SYSTEM START MERGES events")
	f.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
	f.expectResult(selectUsers, "[1,2,2,2,2,2,2]")
	f.waitForNoTrace(formatEmail(1))
}

func TestBackupUndoesDeleteOnlyAfterDrop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const undo = "ALTER TABLE events ATTACH BACKUP 'before' SETTINGS allow_deleted_rows = 1"
	f.save("a", 1, 2)
	f.run("ALTER TABLE events FREEZE WITH NAME 'before'", "SYSTEM STOP MERGES events", "DELETE FROM events WHERE user_id = 1")
	f.expectError(undo, "drop these partitions")
	f.run("SYSTEM START MERGES events", "DELETE FROM events WHERE 1 SETTINGS mutations_sync = 2")
	f.expectError(undo, "drop these partitions")

	f.save("b", 3)
	f.run("ALTER TABLE events FREEZE WITH NAME 'after'", "TRUNCATE TABLE events", undo, undo, "ALTER TABLE events ATTACH BACKUP 'after' SETTINGS allow_non_empty_tables = 1")
	f.expectUsers("[1,2,3]")
}

func TestDamagedFileIsListedAsOlder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	directory := filepath.Join(f.node.DataDirectory, "tables", f.run("SELECT uuid FROM system.tables WHERE name = 'events' AND database = 'default'"), "detached")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "broken_1_9_9_0.2_1_1.part"), []byte(formatEmail(1)), 0o600))
	f.erase(1, 2)
	f.expectResult("SELECT is_done, older_files, oldest_file LIKE '%/detached/broken_%' FROM system.mutations", "1 1 1")
	if paths := f.findTraces(formatEmail(1)); len(paths) != 1 {
		t.Errorf("the files %v have the address, expected only the damaged one", paths)
	}
}

// abandonDelete gives up a DELETE of user 1, which only the first two replicas have. The holder runs laterStatements, keeps its disk,
// and stays down.
func (f *fixture) abandonDelete(laterStatements ...string) (holder, erased *clustertest.Node) {
	f.t.Helper()
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.waitForCommand("status", 0, "HEALTHY")
	survivor.Kill()
	f.erase(1, 1)
	f.run(laterStatements...)
	holder.Kill()
	require.NoError(f.t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(erased, survivor)
	f.waitForCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "")
	f.node = survivor
	return holder, erased
}

func TestAbandonedDeleteLeavesReplicasEqual(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2, 3)
	f.erase(3, 2)
	holder, _ := f.abandonDelete()
	f.startNodes(holder)
	f.waitForCommand("restore --abandon-ddl", 0, "")
	f.node = holder
	f.expectResult("SELECT count() FROM events WHERE user_id = 1", "2")
	f.expectUsers("[1,2]")
	f.waitForCommand("status", 0, "HEALTHY")
}

func TestLastCopyWithAbandonedDeleteReturnsAfterVoid(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	holder, erased := f.abandonDelete()
	f.removeParts(f.node, erased)
	f.startNodes(f.Nodes...)
	f.waitForCommand("restore --abandon-ddl", 3, "no reachable replica holds 4 rows")
	holder.WaitForResult(t, "SELECT count() FROM system.detached_parts", "2")
	f.waitForCommand("restore --void-missing", 0, "")
	f.node.WaitForResult(t, selectUsers, "[2]")
	f.expectUsers("[2]")
}

// removeParts stops nodes, and deletes their part files.
func (f *fixture) removeParts(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "*"))
		require.NoError(f.t, errors.Join(err, errors.Join(column.MapSlice(paths, os.Remove)...)))
	}
}

// The end of a delete releases its columns, and a file from before it can still return.
func TestFinishedDeleteAppliesAfterItsColumnHasChanged(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	tables := map[string]struct{ column, change string }{
		"dropped":  {"expiry DateTime DEFAULT toDateTime(seconds)", "DROP COLUMN expiry, ADD COLUMN expiry String"},
		"widened":  {"expiry DateTime DEFAULT toDateTime(seconds)", "MODIFY COLUMN expiry Nullable(DateTime)"},
		"computed": {"expiry DateTime MATERIALIZED toDateTime(seconds)", "DROP COLUMN expiry"}, // The table keeps no record of its type.
	}
	for name, table := range tables {
		f.run(fmt.Sprintf("CREATE TABLE %s (seconds UInt32, %s) ENGINE = MergeTree ORDER BY seconds", name, table.column),
			"INSERT INTO "+name+" (seconds) VALUES (1000), (4000000000)", "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' "+name)
	}
	f.save("a", 1, 2)
	f.run("ALTER TABLE events FREEZE WITH NAME 'nightly'")
	restoreDisk := f.copyDisk(f.Nodes[1])
	for name, table := range tables {
		f.run("ALTER TABLE "+name+" MODIFY TTL expiry SETTINGS mutations_sync = 2", "ALTER TABLE "+name+" REMOVE TTL", "ALTER TABLE "+name+" "+table.change)
	}
	f.erase(1, 2)
	f.run("ALTER TABLE events DROP COLUMN email", "TRUNCATE TABLE events", "ALTER TABLE events ATTACH BACKUP 'nightly'")
	f.expectResult(selectUsers, "[2]")

	restoreDisk()
	f.startNodes(f.Nodes[1])
	for name := range tables {
		f.Nodes[1].WaitForResult(t, "SELECT seconds FROM "+name+" SETTINGS read_scope = 'replica', select_sequential_consistency = 1", "4000000000")
	}
}

func TestNodeThatMissesDeleteKeepsItsConditionForBackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	holder := &fixture{Cluster: f.Cluster, t: t, node: f.Nodes[2]}
	f.save("a", 1, 2)
	holder.run("ALTER TABLE events FREEZE WITH NAME 'nightly'", "TRUNCATE TABLE events", "SYSTEM SYNC REPLICA events")
	holder.node.Kill()
	f.erase(1, 0)
	f.startNodes(holder.node)
	holder.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
	for _, node := range f.Nodes[:2] {
		clustertest.WaitUntil(t, node.Name+" erases the condition", func() error {
			if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "deletes", "*")); err != nil || paths != nil {
				return fmt.Errorf("files %v", paths)
			}
			return nil
		})
	}
	holder.run("ALTER TABLE events ATTACH BACKUP 'nightly'")
	f.expectUsers("[2]")
}
