package compatibility

import (
	"flag"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var windowsArchiveName = flag.String("write-windows-archive", "", "write testdata/windows/`NAME`.zip; never replace the archive of a release")

const otherTokenlessValues = " SETTINGS insert_shard_id = 1 VALUES (1)"

// writeWindowsArchive freezes and truncates tokenlessValues twice, as the backups first and second of two tables with a window
// of one insert. They are two attempts of one insert in table retried, and two inserts in table repeated.
func writeWindowsArchive(t *testing.T, path string) {
	cluster := startCluster(t, 2)
	node := cluster.Nodes[0]
	for _, name := range []string{"retried", "repeated"} {
		runStatements(t, node, "CREATE TABLE "+name+" (n UInt8) ENGINE = ReplicatedMergeTree PARTITION BY n ORDER BY n SETTINGS replicated_deduplication_window = 1")
		for _, backupName := range []string{"first", "second"} {
			runStatements(t, node, "INSERT INTO "+name+tokenlessValues, "SYSTEM SYNC REPLICA "+name, "ALTER TABLE "+name+" FREEZE WITH NAME '"+backupName+"'")
			if name == "repeated" && backupName == "first" {
				runStatements(t, node, "INSERT INTO "+name+otherTokenlessValues)
			}
			runStatements(t, node, "TRUNCATE TABLE "+name, "SYSTEM SYNC REPLICA ON CLUSTER main "+name)
		}
	}
	saveArchive(t, cluster, path)
}

func TestStoredWindows(t *testing.T) {
	directory := filepath.Join("testdata", "windows")
	if *windowsArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeWindowsArchive(t, filepath.Join(directory, *windowsArchiveName+".zip")) })
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		node := startBackupsArchive(t, path)
		t.Run("two attempts", func(t *testing.T) { testStoredAttemptsLoadOnce(t, node) })
		t.Run("two inserts", func(t *testing.T) { testStoredInsertKeepsItsWindow(t, node) })
	})
}

func testStoredAttemptsLoadOnce(t *testing.T, node *clustertest.Node) {
	const load = "ALTER TABLE retried ATTACH BACKUP "
	runStatements(t, node, "INSERT INTO retried"+otherTokenlessValues, "INSERT INTO retried"+tokenlessValues)
	for range 2 {
		runStatements(t, node, load+"'first'"+allowNewerRowsAndExpectTwo)
		requireRefusal(t, node, load+"'second'"+allowNewerRowsAndExpectTwo, errcode.IncorrectData, "can be its retry")
		requireValues(t, node, "retried", "[1,7,7,8,8]")
	}
	runStatements(t, node, "ALTER TABLE retried FREEZE WITH NAME 'renumbered'", "ALTER TABLE retried DROP PARTITION 8", load+"'first'"+allowNewerRowsAndExpectTwo)
	requireValues(t, node, "retried", "[1,7,7,8]")

	runStatements(t, node, "TRUNCATE TABLE retried", load+"'first'"+expectTwoRows)
	requireRefusal(t, node, load+"'renumbered'"+allowNewerRows, errcode.IncorrectData, "can be its retry")
	requireValues(t, node, "retried", "[1,7,7,8,8]")
}

func testStoredInsertKeepsItsWindow(t *testing.T, node *clustertest.Node) {
	const load, retry = "ALTER TABLE repeated ATTACH BACKUP ", "INSERT INTO repeated" + tokenlessValues
	runStatements(t, node, load+"'first'"+expectTwoRows)
	requireRefusal(t, node, retry, errcode.IncorrectData, "nothing was stored now")
	requireValues(t, node, "repeated", "[7,8]")
	runStatements(t, node, "TRUNCATE TABLE repeated", load+"'second'"+expectTwoRows, retry)
	requireValues(t, node, "repeated", "[7,8]")
}
