package backups

import (
	"fmt"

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
