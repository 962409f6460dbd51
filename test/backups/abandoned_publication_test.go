package backups

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// LOSS-947: the table has its staging name again, so its node dropped it, and salvage deleted the files that its history lacked.
func TestAbandonedPublicationKeepsLaterInserts(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	server := startGatedServer(t, &destination)
	f := startFixture(t, 1, "", destination)
	holder, erased, survivor := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	// The gate holds only the part of the second table.
	f.runStatements("CREATE TABLE first "+eventColumns, "CREATE TABLE second "+eventColumns, "INSERT INTO first VALUES (1, 1, '')", "INSERT INTO second VALUES (2, 1, '')",
		"BACKUP TABLE first, TABLE second TO Disk('s3', 'b')")
	require.NoError(t, server.interruptStatement(t, holder, "RESTORE TABLE first AS copy.first, TABLE second AS copy.second FROM Disk('s3', 'b')", func() {
		survivor.WaitForResult(t, "SELECT count() FROM system.parts WHERE table LIKE '%tmp%restore%'", "1")
		survivor.Kill()
	}))
	holder.Query(t, "INSERT INTO copy.first VALUES (7, 2, 'saved')")
	tableUUID := holder.Query(t, "SELECT uuid FROM system.tables WHERE database = 'copy' AND name = 'first'")

	waitForOutput := func(expectedText string, arguments ...string) {
		t.Helper()
		clustertest.WaitUntil(t, "the command prints "+expectedText, func() error {
			if result := clustertest.RunCommand(t, append(arguments, "--config", f.ConfigPath)...); !strings.Contains(result.Stdout, expectedText) {
				return errors.New(result.Stdout + result.Stderr)
			}
			return nil
		})
	}
	holder.Kill()
	require.NoError(t, erased.Erase())
	f.wipeRegistry()
	clustertest.StartNodes(t, erased, survivor)
	waitForOutput(" 0 failed", "restore", "--abandon-ddl", "--keep-unproven", "--assume-lost", holder.Name)
	clustertest.StartNodes(t, holder)
	clustertest.WaitUntil(t, "the holder has given up the publication", func() error {
		result := clustertest.RunCommand(t, "restore", "--abandon-ddl", "--config", f.ConfigPath)
		if holder.Query(t, "SELECT count() FROM system.tables WHERE database = 'copy'") != "0" {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
	waitForOutput("can have given up the end of its RESTORE", "status")
	waitForOutput("undated", "salvage", "list")
	paths, err := filepath.Glob(filepath.Join(holder.DataDirectory, "tables", tableUUID, "detached", "salvage-undated_7_*"))
	if err != nil || len(paths) != 1 {
		t.Errorf("the held files of the insert are %v, with the error %v; expected one", paths, err)
	}
}
