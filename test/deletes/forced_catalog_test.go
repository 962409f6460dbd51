package deletes

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// startFixtureWithUsers returns one shard whose replicas all have the users 1 and 2.
func startFixtureWithUsers(t *testing.T) *fixture {
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	f.expectUsers("[1,2]")
	f.waitForCommand("status", 0, "HEALTHY")
	return f
}

// forceCatalog gives up what only holder knows. survivor then takes the statements.
func (f *fixture) forceCatalog(holder, erased, survivor *clustertest.Node) {
	holder.Kill()
	require.NoError(f.t, erased.Erase())
	f.wipeRegistry()
	f.startNodes(erased, survivor)
	f.waitForCommand("restore --abandon-ddl --assume-lost "+holder.Name, 0, "")
	f.node = survivor
}

// mergeUnderForcedCatalog merges the user 3 into the parts of survivor after forceCatalog. holder is then started.
func (f *fixture) mergeUnderForcedCatalog(holder, erased, survivor *clustertest.Node) {
	f.forceCatalog(holder, erased, survivor)
	f.save("b", 3)
	f.run("OPTIMIZE TABLE events FINAL")
	f.startNodes(holder)
}

func TestReinstatedDeleteReachesMergedParts(t *testing.T) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	survivor.Kill()
	f.erase(1, 1)
	f.mergeUnderForcedCatalog(holder, erased, survivor)
	f.waitForCommand("restore --abandon-ddl --keep-catalog "+holder.Name, 0, "")
	f.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
	f.expectUsers("[2,3]")
}

// The abandoned generation has dropped the column of both deletes, so the merged rows have its default, which both match.
func TestReinstatedDeletesSpareRowsThatLackTheirColumn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.run("CREATE TABLE t (id UInt8, time DateTime) ENGINE = MergeTree ORDER BY id", "INSERT INTO t VALUES (1, 5), (2, 100), (3, now())",
		"SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' t")
	f.waitForCommand("status", 0, "HEALTHY")
	survivor.Kill()
	f.run("DELETE FROM t WHERE time < 10", "ALTER TABLE t MODIFY TTL time + INTERVAL 1 DAY", "ALTER TABLE t MATERIALIZE TTL")
	f.forceCatalog(holder, erased, survivor)
	f.run("ALTER TABLE t DROP COLUMN time", "INSERT INTO t VALUES (4)", "OPTIMIZE TABLE t")
	for _, node := range []*clustertest.Node{erased, survivor} {
		node.WaitForResult(t, "SELECT count() FROM system.parts WHERE table = 't' AND active", "1")
	}
	f.startNodes(holder)
	f.waitForCommand("restore --abandon-ddl --keep-catalog "+holder.Name, 0, "")
	f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1")
	f.expectResult("SELECT id FROM t WHERE id > 2 ORDER BY id", "3, 4")
	f.waitForCommand("status", 2, "NO_SUCH_COLUMN_IN_TABLE")
}

// WRONG-450. The delete has finished, so its condition is erased, and nothing can judge the merged parts.
// The replay must skip an insert that a replica has without the deleted rows. If none has, it returns them once, as docs/deletes.md says.
func TestReinstatedFinishedDeleteHoldsMergedParts(t *testing.T) {
	t.Parallel()
	t.Run("a replica has the insert", func(t *testing.T) { checkReinstatedFinishedDelete(t, true) })
	t.Run("all replicas have the merged parts", func(t *testing.T) { checkReinstatedFinishedDelete(t, false) })
}

func checkReinstatedFinishedDelete(t *testing.T, holderKeepsInsert bool) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	restoreDisk := f.copyDisk(survivor)
	f.erase(1, 2)
	restoreDisk()
	f.forceCatalog(holder, erased, survivor)
	f.save("b", 3)
	f.run("OPTIMIZE TABLE events FINAL", "INSERT INTO events VALUES (3, 1, 'later')")
	for _, node := range []*clustertest.Node{erased, survivor} { // An unmerged part of the second insert would need no replay.
		node.WaitForResult(t, "SELECT count() FROM system.parts WHERE table = 'events' AND active", "3")
	}
	restoreHolder := f.copyDisk(holder)
	clustertest.WaitUntil(t, "holder replaces its parts with the merged ones", func() error {
		if actual, expected := listPartFiles(t, holder), listPartFiles(t, survivor); !slices.Equal(actual, expected) {
			return fmt.Errorf("parts %v, expected %v", actual, expected)
		}
		return nil
	})
	f.waitForCommand("restore --dry-run --abandon-ddl --keep-catalog "+holder.Name, 2, "repeat that DELETE")
	f.waitForCommand("restore --abandon-ddl --keep-catalog "+holder.Name, 3, "--void-missing")
	for _, node := range f.Nodes {
		if result, err := node.Execute(t, client.Request{Query: selectUsers + " SETTINGS read_scope = 'replica'"}); err == nil {
			t.Errorf("node %s returned %s, expected a refusal", node.Name, result.Text())
		}
	}
	if holderKeepsInsert {
		clustertest.WaitUntil(t, "no peer has the merged parts for another fetch", func() error {
			if names := slices.Concat(listPartFiles(t, erased), listPartFiles(t, survivor)); len(names) != 2 {
				return fmt.Errorf("parts %v, expected only that of day 3 on each", names)
			}
			return nil
		})
		restoreHolder()
		f.startNodes(holder)
	}
	f.waitForCommand("restore --void-missing", 0, "")
	f.waitForCommand("salvage list", 2, "DELETE whose condition has been erased")
	f.waitForCommand("salvage replay --all", 0, "")
	const selectRows = "SELECT arraySort(groupArray((day, user_id))) FROM events"
	if !holderKeepsInsert {
		f.node.WaitForResult(t, selectRows, "[(1,1),(1,2),(1,3),(2,1),(2,2),(2,3),(3,1)]")
		f.run("DELETE FROM events WHERE user_id = 1 AND day < 3")
	}
	f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1")
	f.waitForCommand("status", 0, "HEALTHY")
	f.expectResult(selectRows+" SETTINGS select_sequential_consistency = 1", "[(1,2),(1,3),(2,2),(2,3),(3,1)]")
}

// listPartFiles returns the sorted names of the part files of node.
func listPartFiles(t *testing.T, node *clustertest.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "*.part"))
	require.NoError(t, err)
	for index, path := range paths {
		paths[index] = filepath.Base(path)
	}
	return paths
}

// interruptReinstatement gives up a finished delete, runs abandoned and a merge, and leaves every node with the kept catalog,
// as a second command does that is interrupted before its forced entry.
func (f *fixture) interruptReinstatement(abandoned ...string) {
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	restoreDisk := f.copyDisk(survivor)
	f.erase(1, 2)
	restoreDisk()
	f.forceCatalog(holder, erased, survivor)
	keptLog, err := os.ReadFile(filepath.Join(holder.DataDirectory, "catalog.log"))
	require.NoError(f.t, err)
	followers := []*clustertest.Node{erased, survivor}
	if abandoned != nil { // A delete finishes only with all three replicas.
		require.NoError(f.t, holder.Erase())
		f.startNodes(holder)
		followers = f.Nodes
	}
	f.run(abandoned...)
	f.node.WaitForResult(f.t, "SELECT count() FROM system.mutations WHERE NOT is_done", "0")
	f.save("b", 3) // It waits until the shard has logged the end of the delete.
	f.run("OPTIMIZE TABLE events FINAL")
	for _, node := range followers {
		node.WaitForResult(f.t, "SELECT count() FROM system.parts WHERE table = 'events' AND active", "2")
	}
	for _, node := range followers {
		node.Kill()
		require.NoError(f.t, os.WriteFile(filepath.Join(node.DataDirectory, "catalog.log"), keptLog, 0o600))
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDirectory, "catalog.vote")))
	}
	f.startNodes(f.Nodes...)
	clustertest.WaitUntil(f.t, "the shard has a leader", func() error {
		if result := clustertest.RunCommand(f.t, "restore", "--config", f.ConfigPath, "--dry-run", "--abandon-ddl"); !strings.Contains(result.Stdout+result.Stderr, "in the log of shard 1") {
			return fmt.Errorf("the dry run names no delete: %+v", result)
		}
		return nil
	})
}

func TestReinstatedDeleteIsFoundWithoutAbandonedCatalog(t *testing.T) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	f.interruptReinstatement()
	f.waitForCommand("restore --abandon-ddl", 3, "--void-missing")
	for _, node := range f.Nodes {
		if result, err := node.Execute(t, client.Request{Query: selectUsers + " SETTINGS read_scope = 'replica'"}); err == nil {
			t.Errorf("node %s returned %s, expected a refusal", node.Name, result.Text())
		}
	}
	f.waitForCommand("restore --void-missing", 0, "")
	f.waitForCommand("salvage list", 2, "DELETE whose condition has been erased")
	f.waitForCommand("salvage replay --all", 0, "")
	f.erase(1, 2)
	f.expectUsers("[2,3]")
}

// The abandoned generation has finished a delete of its own. It is correct that the table lacks the user 1, or refuses reads.
func TestExpectedFailureReinstatedDeleteNeedsAbandonedCatalog(t *testing.T) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	f.interruptReinstatement("DELETE FROM events WHERE user_id = 9 SETTINGS mutations_sync = 2")
	f.waitForCommand("restore --abandon-ddl", 0, "merges that can lack DELETE statements")
	f.expectResult(selectUsers+" SETTINGS read_scope = 'replica'", "[1,2,3]")
}

// The forced catalog has the delete as unfinished, and no node has its condition any more.
func TestAbandonedEndOfDeleteKeepsTableReadable(t *testing.T) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	f.Nodes[2].Kill()
	f.erase(1, 1)
	earlierLog, err := os.ReadFile(filepath.Join(f.node.DataDirectory, "catalog.log"))
	require.NoError(t, err)
	f.startNodes(f.Nodes[2])
	f.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
	f.waitForNoTrace(formatEmail(1))
	for _, node := range f.Nodes {
		node.Kill()
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "catalog.log"), earlierLog, 0o600))
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "catalog.vote"))) // It has the last entry too.
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.waitForCommand("restore --abandon-ddl", 0, "")
	f.save("b", 1)
	f.expectUsers("[1,2]")
	f.expectResult("SELECT count() FROM events", "4")
	f.node.WaitForResult(t, "SELECT is_done FROM system.mutations", "1")
}

// The kept catalog has widened the column, so the merged file has its values in the earlier type.
func TestReinstatedDeleteReachesPartWithNarrowerColumn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.reinstateStatements([]string{"ALTER TABLE t MODIFY COLUMN consent UInt32", "DELETE FROM t WHERE consent = 0"}, "INSERT INTO t VALUES (4, 1)")
	f.expectResult("SELECT id FROM t ORDER BY id", "2, 3, 4")
}

func TestReinstatedDeleteOfLateVersionSparesRowsThatLackItsColumn(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	var statements []string
	for index := range 10 {
		statements = append(statements, fmt.Sprint("ALTER TABLE t ADD COLUMN added", index, " UInt8"))
	}
	f.reinstateStatements(append(statements, "DELETE FROM t WHERE consent = 0"), "ALTER TABLE t DROP COLUMN consent", "INSERT INTO t VALUES (4)")
	f.expectResult("SELECT id FROM t WHERE id > 1 ORDER BY id", "2, 3, 4")
}

// reinstateStatements runs kept on table t, gives them up, runs abandoned and a merge, and then returns to the catalog of kept.
func (f *fixture) reinstateStatements(kept []string, abandoned ...string) {
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.run("CREATE TABLE t (id UInt8, consent UInt8) ENGINE = MergeTree ORDER BY id", "INSERT INTO t VALUES (1, 0), (2, 1), (3, 1)",
		"SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' t")
	f.waitForCommand("status", 0, "HEALTHY")
	survivor.Kill()
	f.run(kept...)
	f.forceCatalog(holder, erased, survivor)
	f.run(append(abandoned, "OPTIMIZE TABLE t")...)
	for _, node := range []*clustertest.Node{erased, survivor} {
		node.WaitForResult(f.t, "SELECT count() FROM system.parts WHERE table = 't' AND active", "1")
	}
	f.startNodes(holder)
	f.waitForCommand("restore --abandon-ddl --keep-catalog "+holder.Name, 0, "")
	f.node.WaitForResult(f.t, "SELECT min(is_done) FROM system.mutations", "1")
}
