package faults

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// omitRemainder gives up partition 1, which no replica has, and waits until every replica holds the rest of the only insert.
func (f *fixture) omitRemainder() {
	f.t.Helper()
	f.runRestore(0, "--void-missing", "--table", table, "--omit-unproven", "0")
	clear(f.expected)
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "Held: 1 insert", "incomplete")
}

// The old disk has missed the discard, and has both partitions of the insert.
func TestOldDiskDoesNotUndoDiscard(t *testing.T) {
	t.Parallel()
	f, batch := startWithBatch(t)
	node := f.Nodes[2]
	f.startWithOldDisk(node, f.discardBesideOldDisk())
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "Held: 1 insert with 20 rows", "reappeared")
	for _, reader := range f.Nodes {
		f.requireCount(reader, "", 0, true)
	}
	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert")
	f.waitForUnmarkedResult()
	f.retryBatches(node, true, batch)
	f.verifyReplicas()
}

func TestDiscardDoesNotCoverRowsThatBackupHasReturned(t *testing.T) {
	t.Parallel()
	f, batch := startWithBatch(t)
	node := f.Nodes[0]
	f.query(node, "ALTER TABLE "+table+" FREEZE WITH NAME 'frozen'")
	shadowDirectory := filepath.Join(node.DataDirectory, "shadow")
	require.NoError(t, os.CopyFS(filepath.Join(shadowDirectory, "load"), os.DirFS(filepath.Join(shadowDirectory, "frozen"))))
	f.removePartition(1)
	f.omitRemainder()
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert")
	f.query(node, "ALTER TABLE "+table+" ATTACH BACKUP 'load'")
	f.retryBatches(node, true, batch)
	f.verifyReplicas()

	f.removePartition(1)
	f.runRestore(0, "--void-missing", "--table", table, "--omit-unproven", "0")
	clear(f.expected)
	f.verifyReplicas()
	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert")
	f.expected[share{batch, 0}] = true
	f.verifyReplicas()
}

// discardBesideOldDisk discards the only insert, and returns an earlier copy of the directory of the last node.
func (f *fixture) discardBesideOldDisk() (oldDirectory string) {
	f.t.Helper()
	node := f.Nodes[2]
	node.Kill()
	oldDirectory = copyDirectory(f.t, node.DataDirectory)
	f.startNodes(node)
	f.verifyReplicas()
	f.removePartition(1)
	f.omitRemainder()
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert")
	return oldDirectory
}

func (f *fixture) startWithOldDisk(node *clustertest.Node, oldDirectory string) {
	f.t.Helper()
	require.NoError(f.t, node.Erase())
	require.NoError(f.t, os.CopyFS(node.DataDirectory, os.DirFS(oldDirectory)))
	f.startNodes(node)
}

// The second replica has lost its record of the discard, and the first cannot read its own when the old disk returns.
func TestOldDiskWaitsForOnlyRecordOfDiscard(t *testing.T) {
	t.Parallel()
	f, _ := startWithBatch(t)
	oldDirectory := f.discardBesideOldDisk()
	require.NoError(t, os.Remove(findDiscardLists(t, f.Nodes[1])[0]))
	path := findDiscardLists(t, f.Nodes[0])[0]
	require.NoError(t, errors.Join(os.Rename(path, path+".aside"), os.Mkdir(path, 0o700)))
	f.startWithOldDisk(f.Nodes[2], oldDirectory)
	clustertest.WaitUntil(t, "the salvage names the replica that does not answer", func() error {
		result := clustertest.RunCommand(t, "status", "--json", "--config", f.ConfigPath)
		return findText(result.Stdout, f.Nodes[0].Name+" has not listed the discarded inserts")
	})
	f.Nodes[0].Kill()
	require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".aside", path)))
	f.startNodes(f.Nodes[0])
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "reappeared")
}

// No disk has the record of the discard any more when the old one returns.
func TestOldDiskHoldsInsertAfterLostRecordOfDiscard(t *testing.T) {
	t.Parallel()
	f, _ := startWithBatch(t)
	oldDirectory := f.discardBesideOldDisk()
	for _, node := range f.Nodes[:2] {
		require.NoError(t, os.Remove(findDiscardLists(t, node)[0]))
	}
	f.startWithOldDisk(f.Nodes[2], oldDirectory)
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "reappeared")
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert")
	f.verifyReplicas()
}

// The second replica has no copy of the held file when it runs the discard, as on a disk that has just been replaced.
func TestMarkerOfDiscardIsStoredWithKeysOfAllReplicas(t *testing.T) {
	t.Parallel()
	f, _ := startWithBatch(t)
	f.Nodes[2].Kill()
	oldDirectory := copyDirectory(t, f.Nodes[2].DataDirectory)
	f.startNodes(f.Nodes[2])
	f.verifyReplicas()
	f.removePartition(1)
	f.omitRemainder()
	heldPaths, err := filepath.Glob(filepath.Join(f.Nodes[1].DataDirectory, "*", "*", "detached", "*"))
	require.NoError(t, err)
	if heldPaths == nil {
		t.Fatal("the second replica has no detached file")
	}
	for _, path := range heldPaths { // It can have both its own file and the copy of a peer's.
		require.NoError(t, os.RemoveAll(path))
	}
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert")
	require.NoError(t, os.Remove(findDiscardLists(t, f.Nodes[0])[0]))
	f.startWithOldDisk(f.Nodes[2], oldDirectory)
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "reappeared")
}

// Both other disks are replaced, one at a time, before the old one returns.
func TestDiscardOutlivesDisksThatHaveRunIt(t *testing.T) {
	t.Parallel()
	f, _ := startWithBatch(t)
	oldDirectory := f.discardBesideOldDisk()
	for _, node := range f.Nodes[:2] {
		require.NoError(t, node.Erase())
		f.startNodes(node)
		f.verifyReplicas()
		clustertest.WaitUntil(t, "the new disk has the discard", func() error {
			if findDiscardLists(t, node) == nil {
				return os.ErrNotExist
			}
			return nil
		})
	}
	f.startWithOldDisk(f.Nodes[2], oldDirectory)
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "reappeared")
}

func findDiscardLists(t *testing.T, node *clustertest.Node) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "*", "discarded.json"))
	require.NoError(t, err)
	return paths
}

// The third replica has the only copy of the lost partition. A void under a running leader starts no forced epoch.
func TestVoidBesideAbsentReplicaIsMarkedAndDoesNotBlockSalvage(t *testing.T) {
	t.Parallel()
	f, batch := startWithBatch(t)
	running, holder := f.Nodes[:2], f.Nodes[2]
	holder.Kill()
	for _, node := range running {
		require.NoError(t, os.Remove(f.listPartPaths(node, 1)[0]))
	}
	f.runRestore(0, "--assume-lost", holder.Name, "--void-missing", "--table", table, "--omit-unproven", "0")
	clear(f.expected)
	f.verifyReplicas()
	f.requireCommand("salvage replay --all", 2, "Replayed: 1 insert") // The code is for the replica that does not answer.
	f.expected[share{batch, 0}] = true
	f.verifyReplicas()
	if !running[0].MustExecuteWithRetries(t, client.Request{Query: countQuery}).Stale {
		t.Fatalf("the result is not marked, although %s can return the voided rows", holder.Name)
	}
	f.startNodes(holder)
	f.waitForUnmarkedResult()
	f.requireCount(running[0], "", 1, false)
}
