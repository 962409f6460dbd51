package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func findText(actual, expected string) error {
	if !strings.Contains(actual, expected) {
		return fmt.Errorf("text %q is absent from:\n%s", expected, actual)
	}
	return nil
}

// flipBit damages the file at path at the given percentage of its length, and returns its size.
func flipBit(t *testing.T, path string, percent int) (sizeBytes int) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)*percent/100] ^= 0x10
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return len(data)
}

func startWithUnmergedParts(t *testing.T) (f *fixture, batches []int) {
	t.Helper()
	f = startFixture(t, localcluster.Options{})
	f.stopMerges()
	batches = f.insertBatches(f.Nodes[0], 5)
	f.verifyReplicas()
	return f, batches
}

const brokenQuery = "SELECT count() FROM system.detached_parts WHERE reason = 'broken'"

func TestCorruptPartIsNeverServedAndOnlyItIsFetched(t *testing.T) {
	t.Parallel()
	f, _ := startWithUnmergedParts(t)
	node := f.Nodes[1]
	paths, fetchedBytes := f.listPartPaths(node, 0), f.readFetchedBytes(node)

	fetchedBytes += flipBit(t, paths[0], 50)
	if results := f.query(node, "CHECK TABLE "+table+" SETTINGS check_query_single_value_result = 0"); strings.Count(results, "\t0\t") != 1 {
		t.Fatalf("CHECK TABLE, expected one failed part:\n%s", results)
	}
	f.verifyReplicas()
	f.requireFetchedBytes(node, fetchedBytes)

	// The restart empties the cache, so the query reads the damaged header, column, index or footer.
	for index, percent := range []int{0, 10, 40, 99} {
		node.Kill()
		sizeBytes := flipBit(t, paths[index+1], percent)
		f.startNodes(node)
		for _, scope := range []string{replicaScope, ""} {
			result, err := node.Execute(t, client.Request{Query: contentQuery + scope})
			if err == nil {
				f.requireContent(node, result.Text())
			} else if scope == "" {
				t.Fatalf("a query that can use a peer failed: %v", err)
			}
		}
		f.query(node, "CHECK TABLE "+table)
		f.verifyReplicas()
		f.requireFetchedBytes(node, sizeBytes)
	}
	node.WaitForResult(t, brokenQuery, "5")
}

func TestCorruptPartIsNotCopiedOrMerged(t *testing.T) {
	t.Parallel()
	f, _ := startWithUnmergedParts(t)
	for index, node := range f.Nodes[:2] {
		flipBit(t, f.listPartPaths(node, 0)[index], 10)
	}
	require.NoError(t, f.Nodes[2].Erase())
	f.startNodes(f.Nodes[2])
	f.query(f.Nodes[2], "SYSTEM SYNC REPLICA "+table)
	flipBit(t, f.listPartPaths(f.Nodes[2], 1)[2], 10)
	f.query(f.Nodes[0], "SYSTEM START MERGES "+table)
	for _, node := range f.Nodes {
		clustertest.WaitUntil(t, node.Name+" has one part in each partition", func() error {
			f.mergeParts(node)
			return findText(f.query(node, "SELECT count(), sum(rows) FROM system.parts"+whereTable+" AND active"), "2\t100")
		})
	}
	f.verifyReplicas()
}

func TestScrubRepairsUnreadPart(t *testing.T) {
	t.Parallel()
	f, _ := startWithUnmergedParts(t)
	node := f.Nodes[2]
	fetchedBytes := f.readFetchedBytes(node) + flipBit(t, f.listPartPaths(node, 1)[3], 10)
	node.WaitForResult(t, brokenQuery, "1")
	f.verifyReplicas()
	f.requireFetchedBytes(node, fetchedBytes)
}

func TestCorruptJournalRecoversWithoutFetch(t *testing.T) {
	t.Parallel()
	f, batches := startWithUnmergedParts(t)
	node, other := f.Nodes[0], f.Nodes[1]
	// Pebble itself tells damage from a torn write only if it is early in a long write-ahead log, other than a database's first.
	require.NoError(t, node.Restart(t.Context()))
	batches = append(batches, f.insertBatches(node, 20)...)
	for _, letter := range []string{"a", "b"} { // These take the log past its first block of 32 KiB.
		f.query(node, "ALTER TABLE "+table+" MODIFY COMMENT '"+strings.Repeat(letter, 20_000)+"'")
	}
	f.verifyReplicas()
	for index, pattern := range []string{"*.log", "*.sst", "MANIFEST-*"} {
		if pattern != "*.log" {
			require.NoError(t, node.Restart(t.Context())) // The start moves the write-ahead log into a table file.
			f.verifyReplicas()
		}
		// Without the third report, the replica cannot leave the recovering state.
		killNodes(node, other)
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "journal", pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("journal files %s: %q, error %v", pattern, paths, err)
		}
		for _, path := range paths {
			flipBit(t, path, []int{1, 20, 20}[index])
		}
		f.startNodes(node)
		f.waitForStatus(node, "state", "recovering")
		if replaced, err := filepath.Glob(filepath.Join(node.DataDirectory, "journal.corrupt-*")); len(replaced) != index+1 {
			t.Fatalf("%s: replaced journals %q, error %v; expected %d", pattern, replaced, err, index+1)
		}
		if result, err := node.Execute(t, client.Request{Query: contentQuery + replicaScope}); err == nil {
			t.Fatalf("%s: the recovering replica answered:\n%s", pattern, result.Text())
		}
		f.startNodes(other)
		f.verifyReplicas()
		f.requireFetchedBytes(node, 0)
		f.retryBatches(node, true, batches...)
	}
}

// The journal is an old copy, so it lacks the newest part files, and names deleted ones.
func TestJournalWithoutItsEndCatchesUp(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	f.insertBatches(node, 3)
	f.verifyReplicas()
	node.Kill()
	journalPath := filepath.Join(node.DataDirectory, "journal")
	oldJournal := copyDirectory(t, journalPath)
	f.startNodes(node)
	f.dropPartition(node, 1)
	batches := f.insertBatches(node, 3)
	f.mergeParts(node)
	f.verifyReplicas()
	node.Kill()
	require.NoError(t, os.RemoveAll(journalPath))
	require.NoError(t, os.Rename(oldJournal, journalPath))
	f.startNodes(node)
	f.verifyReplicas()
	f.retryBatches(node, true, batches...)
	f.requireFetchedBytes(node, 0)
}

func TestTTLDropsOnlyWhollyExpiredParts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	f.query(node, "CREATE TABLE expiring (id UInt8, time DateTime) ENGINE = MergeTree ORDER BY id TTL time + INTERVAL 1 DAY SETTINGS ttl_only_drop_parts = 1")
	f.query(node, "SYSTEM STOP MERGES expiring PARTITION ID 'all'")
	const expired, current = "'2001-01-01 00:00:00'", "'2101-01-01 00:00:00'"
	for _, values := range []string{"(1, " + expired + "), (2, " + expired + ")", "(3, " + expired + "), (4, " + current + ")", "(5, " + current + ")", "(6, " + expired + ")"} {
		f.query(node, "INSERT INTO expiring VALUES "+values)
	}
	absent := f.Nodes[2]
	f.query(absent, "SYSTEM SYNC REPLICA expiring")
	absent.Kill()
	const idQuery = "SELECT id FROM expiring ORDER BY id" + replicaScope
	node.WaitForResult(t, idQuery, "3\n4\n5")

	// The expired parts of the absent replica do not return in a restore.
	f.wipeRegistry()
	f.startNodes(absent)
	f.runRestore(0)
	for _, node := range f.Nodes {
		f.query(node, "SYSTEM SYNC REPLICA expiring")
		if ids := f.query(node, idQuery); ids != "3\n4\n5" {
			t.Fatalf("IDs on %s: %q, expected 3, 4 and 5", node.Name, ids)
		}
		clustertest.WaitUntil(t, "the expired files of "+node.Name+" are deleted", func() error {
			if paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "*", "*.part")); err != nil || len(paths) != 2 {
				return fmt.Errorf("files %q, expected two", paths)
			}
			return nil
		})
	}
}
