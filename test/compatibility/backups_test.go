package compatibility

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var backupsArchiveName = flag.String("write-backups-archive", "", "write testdata/backups/`NAME`.zip; never replace the archive of a release")

const (
	tokenlessValues            = " SETTINGS insert_shard_id = 1 VALUES (7), (8)"
	allowNewerRows             = " SETTINGS allow_non_empty_tables = 1"
	expectTwoRows              = " SETTINGS backup_row_count = 2"
	allowNewerRowsAndExpectTwo = allowNewerRows + ", backup_row_count = 2"
)

func runStatements(t *testing.T, node *clustertest.Node, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		node.MustExecuteWithRetries(t, client.Request{Query: statement})
	}
}

// writeBackupsArchive freezes tokenlessValues as backup first of three tables. Shard 2 stays empty. The same values follow
// a TRUNCATE of table replaced, where they are backup second, and a drop of one partition of table completed.
func writeBackupsArchive(t *testing.T, path string) {
	cluster := startCluster(t, 2)
	node := cluster.Nodes[0]
	insertAndFreeze := func(tableName, backupName string) {
		runStatements(t, node, "INSERT INTO "+tableName+tokenlessValues, "SYSTEM SYNC REPLICA ON CLUSTER main "+tableName,
			"ALTER TABLE "+tableName+" ON CLUSTER main FREEZE WITH NAME '"+backupName+"'")
	}
	for _, name := range []string{"replaced", "completed", "unchanged"} {
		runStatements(t, node, "CREATE TABLE "+name+" (n UInt8) ENGINE = ReplicatedMergeTree PARTITION BY n ORDER BY n")
		insertAndFreeze(name, "first")
	}
	runStatements(t, node, "TRUNCATE TABLE replaced", "ALTER TABLE completed DROP PARTITION 8")
	insertAndFreeze("replaced", "second")
	insertAndFreeze("completed", "second")
	saveArchive(t, cluster, path)
}

func TestStoredBackups(t *testing.T) {
	directory := filepath.Join("testdata", "backups")
	if *backupsArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeBackupsArchive(t, filepath.Join(directory, *backupsArchiveName+".zip")) })
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		node := startBackupsArchive(t, path)
		t.Run("equal inserts", func(t *testing.T) { testStoredEqualInserts(t, node) })
		t.Run("retries", func(t *testing.T) { testStoredRetries(t, node) })
		t.Run("empty shard", func(t *testing.T) { testStoredEmptyShard(t, node) })
		t.Run("direct upgrade", func(t *testing.T) {
			node := startWithBarrier(t, 2, path).Nodes[0]
			testStoredEqualInserts(t, node)
			testStoredEmptyShard(t, node)
		})
	})
}

func startBackupsArchive(t *testing.T, path string) *clustertest.Node {
	t.Helper()
	cluster := startCluster(t, 2)
	require.NoError(t, cluster.RestoreSnapshot(t.Context(), loadArchive(t, cluster, path)))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	runRestore(t, cluster)
	return cluster.Nodes[0]
}

func requireValues(t *testing.T, node *clustertest.Node, tableName, expected string) {
	t.Helper()
	query := "SELECT groupArray(n) FROM (SELECT n FROM " + tableName + " ORDER BY n) SETTINGS select_sequential_consistency = 1"
	if actual := string(node.MustExecuteWithRetries(t, client.Request{Query: query}).Body); actual != expected+"\n" {
		t.Fatalf("table %s has %q, expected %s", tableName, actual, expected)
	}
}

func requireRefusal(t *testing.T, node *clustertest.Node, statement string, expectedCode errcode.Code, expectedText string) {
	t.Helper()
	_, err := node.ExecuteWithRetries(t, client.Request{Query: statement})
	if !errcode.Is(err, expectedCode) {
		t.Fatalf("%s: error %v, expected code %d", statement, err, expectedCode)
	}
	require.Contains(t, err.Error(), expectedText)
}

func testStoredEqualInserts(t *testing.T, node *clustertest.Node) {
	const load = "ALTER TABLE replaced ATTACH BACKUP "
	for _, names := range []struct{ present, other string }{{"'second'", "'first'"}, {"'first'", "'second'"}} {
		for _, settings := range []string{expectTwoRows, allowNewerRowsAndExpectTwo} {
			runStatements(t, node, load+names.present+settings)
			requireRefusal(t, node, load+names.other+settings, errcode.IncorrectData, "the table has an equal one")
			requireValues(t, node, "replaced", "[7,8]")
		}
		runStatements(t, node, "TRUNCATE TABLE replaced")
	}
}

func testStoredRetries(t *testing.T, node *clustertest.Node) {
	runStatements(t, node, "TRUNCATE TABLE unchanged", "INSERT INTO unchanged"+tokenlessValues)
	for _, name := range []string{"completed", "unchanged"} {
		load := "ALTER TABLE " + name + " ATTACH BACKUP 'first'"
		runStatements(t, node, load+expectTwoRows, load+allowNewerRowsAndExpectTwo)
		requireValues(t, node, name, "[7,8]")
	}
}

func testStoredEmptyShard(t *testing.T, node *clustertest.Node) {
	const load = "ALTER TABLE unchanged ON CLUSTER main ATTACH BACKUP 'first'" + expectTwoRows
	runStatements(t, node, "TRUNCATE TABLE unchanged", load, load)
	requireValues(t, node, "unchanged", "[7,8]")
}

// findBackupPath returns the only path that matches pattern, which follows the UUID of table unchanged in a backup.
func findBackupPath(t *testing.T, node *clustertest.Node, backupName, pattern string) string {
	t.Helper()
	pattern = node.Query(t, "SELECT uuid FROM system.tables WHERE name = 'unchanged'") + pattern
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shadow", backupName, pattern))
	if err != nil || len(paths) != 1 {
		t.Fatalf("%q match %s, error %v; expected one path", paths, pattern, err)
	}
	return paths[0]
}

func TestInterruptedCopyOfStoredPartsIsRefused(t *testing.T) {
	node := startBackupsArchive(t, "testdata/backups/version2.zip")
	for _, name := range []string{"new", "first"} {
		freeze, load := "ALTER TABLE unchanged FREEZE WITH NAME '"+name+"'", "ALTER TABLE unchanged ATTACH BACKUP '"+name+"'"
		runStatements(t, node, freeze, load)
		for _, pattern := range []string{"/backup.json", "/7_*.part"} {
			require.NoError(t, os.Remove(findBackupPath(t, node, name, pattern)))
			requireRefusal(t, node, load, errcode.NoSuchDataPart, "lacks backup.json")
		}
		runStatements(t, node, freeze, load)
	}
}

func TestNewBackupOfStoredPartsKeepsPartitions(t *testing.T) {
	const load = "ALTER TABLE unchanged ATTACH BACKUP 'new'"
	node := startBackupsArchive(t, "testdata/backups/version2.zip")
	runStatements(t, node, "ALTER TABLE unchanged DETACH PARTITION 8", "ALTER TABLE unchanged FREEZE WITH NAME 'new'",
		"ALTER TABLE unchanged ATTACH PARTITION 8", "TRUNCATE TABLE unchanged", "ALTER TABLE unchanged UNFREEZE PARTITION 7 WITH NAME 'new'")
	requireRefusal(t, node, load, errcode.BadArguments, "detached at its FREEZE")
	runStatements(t, node, load+allowNewerRows)
	requireValues(t, node, "unchanged", "[8]")
}

// The table's release left the same directory for an empty shard.
func TestEmptyCopyOfStoredTableIsRefused(t *testing.T) {
	node := startBackupsArchive(t, "testdata/backups/version2.zip")
	runStatements(t, node, "ALTER TABLE unchanged FREEZE WITH NAME 'new'", "TRUNCATE TABLE unchanged")
	for _, pattern := range []string{"/backup.json", "/7_*.part", "/8_*.part"} {
		require.NoError(t, os.Remove(findBackupPath(t, node, "new", pattern)))
	}
	requireRefusal(t, node, "ALTER TABLE unchanged ATTACH BACKUP 'new'", errcode.NoSuchDataPart, "backup_row_count")
	requireRefusal(t, node, "ALTER TABLE unchanged ATTACH BACKUP 'new'"+expectTwoRows, errcode.NoSuchDataPart, "the backup has 0 rows")
}

// FREEZE PARTITION 7 of that release left the same files.
func TestIncompleteCopyOfStoredBackupIsRefused(t *testing.T) {
	const load = "ALTER TABLE unchanged ATTACH BACKUP 'first'"
	node := startBackupsArchive(t, "testdata/backups/version2.zip")
	require.NoError(t, os.Remove(findBackupPath(t, node, "first", "/8_*.part")))
	runStatements(t, node, "TRUNCATE TABLE unchanged")
	requireRefusal(t, node, load, errcode.NoSuchDataPart, "backup_row_count")
	requireRefusal(t, node, load+expectTwoRows, errcode.NoSuchDataPart, "the backup has 1 rows")
	requireValues(t, node, "unchanged", "[]")
	runStatements(t, node, load+" SETTINGS backup_row_count = 1")
	requireValues(t, node, "unchanged", "[7]")
}
