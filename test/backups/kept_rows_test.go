package backups

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

// The DELETE succeeds, because only the backup still has the row for which its condition fails.
func TestRestoreReportsRowForWhichDeleteFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.runStatements("CREATE TABLE default.texts (text String) ENGINE = MergeTree ORDER BY text", "INSERT INTO default.texts VALUES ('1'), ('2'), ('n/a')",
		"BACKUP TABLE default.texts TO Disk('local', 'texts')", "TRUNCATE TABLE default.texts", "DELETE FROM default.texts WHERE toUInt8(text) = 1",
		"RESTORE TABLE default.texts AS default.restored FROM Disk('local', 'texts')")
	f.requireResult("SELECT arraySort(groupArray(text)) FROM default.restored", "['2','n/a']")
	clustertest.WaitUntil(t, "the status reports the kept row", func() error {
		if output := clustertest.RunCommand(t, "status", "--config", f.ConfigPath).Stdout; !strings.Contains(output, "the DELETE has kept each row") {
			return fmt.Errorf("status: %s", output)
		}
		return nil
	})
}
