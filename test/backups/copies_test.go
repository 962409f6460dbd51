package backups

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func testCopiesDoNotReturnDeletedRows(f *fixture) {
	const replacement = "ALTER TABLE copies.t REPLACE PARTITION 1 FROM copies.lost"
	f.runStatements("CREATE TABLE copies.t " + eventColumns)
	f.insertBatches("copies.t", 0, 1)
	f.runStatements("BACKUP TABLE copies.t TO File('copies-older')")
	for range 8 { // The later backup gets a version above that of the DELETE below.
		f.runStatements("ALTER TABLE copies.t DROP PARTITION 9")
	}
	f.runStatements("BACKUP TABLE copies.t TO File('copies-later')", "DROP TABLE copies.t", "RESTORE TABLE copies.t FROM File('copies-older')",
		"RESTORE TABLE copies.t AS copies.lost FROM File('copies-later')", "DELETE FROM copies.t WHERE id = 1")
	f.requireError("INSERT INTO copies.t SELECT * FROM copies.lost", errcode.BadArguments, "restore it again")
	f.requireError(replacement, errcode.BadArguments, "restore it again")
	f.requireResult("SELECT count() FROM copies.t", "29")
	f.runStatements(replacement + " SETTINGS allow_deleted_rows = 1")
	f.requireResult("SELECT count() FROM copies.t", "30")
	f.runStatements("DROP TABLE copies.lost", "RESTORE TABLE copies.t AS copies.lost FROM File('copies-later')", replacement)
	f.requireResult("SELECT count() FROM copies.t", "29")

	// The DELETE begins while the copy reads. If the copy is committed first, the DELETE removes its rows.
	copyResult := make(chan error, 1)
	go func() {
		_, err := f.node.Execute(f.t, client.Request{
			Query: "INSERT INTO copies.t SELECT * FROM copies.lost UNION ALL SELECT 0, number, '' FROM numbers(50000000) WHERE sipHash64(number) % 1000 = 0 AND number > 100",
		})
		copyResult <- err
	}()
	clustertest.WaitUntil(f.t, "the copy reads rows", func() error {
		if count := f.runQuery("SELECT count() FROM system.processes WHERE startsWith(query, 'INSERT INTO copies.t') AND read_rows > 2000000"); count == "0" && len(copyResult) == 0 {
			return fmt.Errorf("%s such processes", count)
		}
		return nil
	})
	f.runStatements("DELETE FROM copies.t WHERE id = 2")
	if err := <-copyResult; err != nil && !errcode.IsRetryable(err) {
		require.Contains(f.t, err.Error(), "restore it again")
	}
	f.requireResult("SELECT count() FROM copies.t WHERE id = 2 SETTINGS select_sequential_consistency = 1", "0")
}

// createOlderCopy leaves the table early of database, which was restored before a DELETE of its table t. The backups have the name of
// database, and the suffix -before or -after.
func (f *fixture) createOlderCopy(database string) {
	table := database + ".t"
	f.runStatements("CREATE TABLE " + table + " " + eventColumns)
	f.insertBatches(table, 0, 1)
	f.runStatements("BACKUP TABLE "+table+" TO File('"+database+"-before')", "RESTORE TABLE "+table+" AS "+database+".early FROM File('"+database+"-before')",
		"DELETE FROM "+table+" WHERE id = 1", "BACKUP TABLE "+table+" TO File('"+database+"-after')")
}

func testCopiesIntoRestoredTable(f *fixture) {
	f.createOlderCopy("inherited")
	f.runStatements("RESTORE TABLE inherited.t AS inherited.late FROM File('inherited-after')")
	f.requireError("INSERT INTO inherited.late SELECT * FROM inherited.early", errcode.BadArguments, "restore it again")
	f.runStatements("DROP TABLE inherited.t", "RESTORE TABLE inherited.t FROM File('inherited-before')")
	f.requireError("ALTER TABLE inherited.t REPLACE PARTITION 1 FROM inherited.early", errcode.BadArguments, "restore it again")

	// These copies lack the deleted row: by their backup, by their restore, and as descendants of the target.
	f.runStatements("DROP TABLE inherited.early", "RESTORE TABLE inherited.t AS inherited.early FROM File('inherited-before')",
		"BACKUP TABLE inherited.t TO File('inherited-own')", "RESTORE TABLE inherited.t AS inherited.own FROM File('inherited-own')")
	for _, name := range []string{"late", "early", "own"} {
		f.runStatements("ALTER TABLE inherited.t REPLACE PARTITION 1 FROM inherited." + name)
		f.requireResult("SELECT count() FROM inherited.t", "29")
	}
}

// It is correct that the copy is refused.
func TestExpectedFailureOlderCopyReturnsRowsDeletedBeforeBackup(t *testing.T) {
	t.Parallel()
	startFixture(t, 1, "").runSubtest("dropped", func(f *fixture) {
		f.createOlderCopy("dropped")
		f.runStatements("DROP TABLE dropped.t", "RESTORE TABLE dropped.t FROM File('dropped-after')", "INSERT INTO dropped.t SELECT * FROM dropped.early")
		f.requireResult("SELECT count() FROM dropped.t WHERE id = 1 SETTINGS select_sequential_consistency = 1", "1")
	})
}
