package backups

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRemovalOfObjectsByAge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.runStatements("CREATE TABLE t " + eventColumns)
	f.insertBatches("t", 0, 1)
	f.runStatements("BACKUP TABLE t TO File('old')", "DELETE FROM t WHERE id = 1 SETTINGS mutations_sync = 2", "DROP TABLE t", "RESTORE TABLE t FROM File('old')")
	expiryTime := time.Now().Add(-30 * 24 * time.Hour)
	for _, path := range f.listFiles("", "*") {
		require.NoError(t, os.Chtimes(path, time.Time{}, expiryTime.Add(-time.Hour)))
	}
	f.runStatements("BACKUP TABLE t TO File('kept')")
	for _, path := range f.listFiles("", "*") {
		info, err := os.Stat(path)
		if require.NoError(t, err); info.ModTime().Before(expiryTime) {
			require.NoError(t, os.Remove(path))
		}
	}
	f.runStatements("BACKUP TABLE t TO File('new')", "DELETE FROM t WHERE id = 2", "RESTORE TABLE t AS copy FROM File('kept')")
	f.requireResult("SELECT count() FROM copy", "28")

	// The restored table has lost the record with which it compares new rows.
	waitForStatus := func(expected string) {
		t.Helper()
		clustertest.WaitUntil(t, "the status has "+expected, func() error {
			if output := clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout; !strings.Contains(output, expected) {
				return fmt.Errorf("status: %s", output)
			}
			return nil
		})
	}
	if _, err := f.node.Execute(t, client.Request{Query: "INSERT INTO t VALUES (1, 100, '')"}); !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Fatalf("error %v, expected code %d", err, errcode.TableIsReadOnly)
	}
	waitForStatus("inserts are refused, because the deletes")
	f.runStatements("ALTER TABLE t FORGET RESTORED DELETES", "INSERT INTO t VALUES (1, 100, '')")
	waitForStatus("is HEALTHY")
}
