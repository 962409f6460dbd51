package faults

import (
	"os"
	"path/filepath"
	"testing"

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
	node.Kill()
	oldDirectory := copyDirectory(t, node.DataDirectory)
	f.startNodes(node)
	f.verifyReplicas()
	f.removePartition(1)
	f.omitRemainder()
	f.requireCommand("salvage discard --all", 0, "Given up: 1 insert")

	require.NoError(t, node.Erase())
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(oldDirectory)))
	f.startNodes(node)
	f.verifyReplicas()
	f.requireCommand("salvage list", 2, "Held: 1 insert with 20 rows", "reappeared")
	f.requireCommand("salvage replay --all", 0, "Replayed: 1 insert")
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
