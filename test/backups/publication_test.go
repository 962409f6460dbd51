package backups

import (
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestTablesChangeDuringStatements(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	server := startGatedServer(t, &destination)
	f := startFixture(t, 1, "", destination)
	// The gate holds only the part of the second table.
	f.runStatements("CREATE TABLE first "+eventColumns, "CREATE TABLE second "+eventColumns, "INSERT INTO first VALUES (1, 1, ''), (1, 2, '')", "INSERT INTO second VALUES (2, 1, '')",
		"BACKUP TABLE first, TABLE second TO Disk('s3', 'b')")
	const restore = "RESTORE TABLE first AS copy.first, TABLE second AS copy.second FROM Disk('s3', 'b')"
	findStagingName := func() string {
		return f.runQuery("SELECT DISTINCT table FROM clusterAllReplicas('{cluster}', system.parts) WHERE table LIKE '%tmp%restore%'")
	}

	for _, change := range [][2]string{{"INSERT INTO", "VALUES (1, 3, '')"}, {"DELETE FROM", "WHERE id = 1"}} {
		err := server.interruptStatement(t, f.node, restore, func() { f.runStatements(change[0] + " `" + findStagingName() + "` " + change[1]) })
		if !errcode.Is(err, errcode.CannotRestoreTable) {
			t.Fatalf("after %s the staging table: error %v, expected code 608", change[0], err)
		}
		f.waitForNoStagingTable()
	}

	// A replica returns with a part of an abandoned branch, which the statement has loaded again.
	require.NoError(t, server.interruptStatement(t, f.node, restore, func() {
		name, replica := findStagingName(), f.Nodes[2]
		f.runStatements("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' `" + name + "`")
		replica.WaitForResult(t, "SELECT count() FROM system.parts WHERE table = '"+name+"'", "1")
		path, tableUUID := replica.Query(t, "SELECT path FROM system.parts WHERE table = '"+name+"'"), f.runQuery("SELECT uuid FROM system.tables WHERE name = '"+name+"'")
		replica.Kill()
		salvagePath := filepath.Join(replica.DataDirectory, "tables", tableUUID, "salvage", "abandoned_"+filepath.Base(path))
		require.NoError(t, os.MkdirAll(filepath.Dir(salvagePath), 0o750))
		require.NoError(t, os.Link(path, salvagePath))
		clustertest.StartNodes(t, replica)
		clustertest.WaitUntil(t, "the salvage has ended", func() error {
			if _, err := os.Stat(salvagePath); err == nil {
				return os.ErrExist
			}
			return nil
		})
	}))
	f.requireDigest("copy.first", f.readDigest("first"))

	// A backup follows the tables that are replaced or dropped before their turn. The gate holds that of second.
	f.runStatements("CREATE TABLE third "+eventColumns, "CREATE TABLE unused "+eventColumns)
	require.NoError(t, server.interruptStatement(t, f.node, "BACKUP DATABASE default TO Disk('s3', 'changing')", func() {
		f.runStatements("CREATE OR REPLACE TABLE third ORDER BY id AS SELECT 7 AS id", "DROP TABLE unused", "RENAME TABLE first TO renamed")
	}))
	f.runStatements("RESTORE DATABASE default AS changing FROM Disk('s3', 'changing')")
	f.requireResult("SELECT arraySort(groupArray(name)), (SELECT id FROM changing.third) FROM system.tables WHERE database = 'changing'", "['renamed','second','third']\t7")
}
