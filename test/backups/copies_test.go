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

// WRONG-511: the copy has passed its checks, and waits for its shard. Its node is paused while that shard restarts and logs the DELETE.
func TestDeleteBeforeAdmissionRefusesCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2, "")
	f.runStatements("CREATE TABLE t "+eventColumns, "INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1, 1, 'erased'), (1, 2, 'kept')",
		"BACKUP TABLE t TO File('b')", "RESTORE TABLE t AS lost FROM File('b')")
	f.node.WaitForResult(t, "SELECT count() FROM lost SETTINGS read_scope = 'replica'", "2")
	for _, node := range f.ListReplicas(2) {
		require.NoError(t, node.Pause())
	}
	copyResult := make(chan error, 1)
	go func() {
		// insert_view_mode keeps so small an insert from being forwarded, after which it would follow no DDL.
		_, err := f.node.Execute(t, client.Request{
			Query: "INSERT INTO t SETTINGS insert_shard_id = 2, insert_view_mode = 'skip' SELECT * FROM lost SETTINGS read_scope = 'replica'",
		})
		copyResult <- err
	}()
	clustertest.WaitUntil(t, "the copy has read its rows", func() error {
		if count := f.runQuery("SELECT count() FROM system.processes WHERE startsWith(query, 'INSERT INTO t') AND read_rows = 2"); count == "0" && len(copyResult) == 0 {
			return fmt.Errorf("%s such processes", count)
		}
		return nil
	})
	require.NoError(t, f.node.Pause())
	clustertest.KillNodes(f.ListReplicas(2)...)
	clustertest.StartNodes(t, f.ListReplicas(2)...)
	f.Nodes[1].MustExecuteWithRetries(t, client.Request{Query: "DELETE FROM t WHERE id = 1 SETTINGS lightweight_deletes_sync = 0"})
	require.NoError(t, f.node.Resume())
	if err := <-copyResult; err != nil && !errcode.IsRetryable(err) {
		require.Contains(t, err.Error(), "restore it again")
	}
	f.requireResult("SELECT count() FROM t WHERE id = 1 SETTINGS select_sequential_consistency = 1", "0")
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

// WRONG-681: no restore of the first backup applies the DELETE under another name, but each applies the next one.
func testCopyThatLacksEarlierDelete(f *fixture) {
	f.runStatements("CREATE TABLE skipped.t "+eventColumns, "INSERT INTO skipped.t VALUES (1, 1, 'erased'), (1, 2, 'erased'), (1, 3, 'kept')",
		"BACKUP TABLE skipped.t TO File('skipped-0')", "RESTORE TABLE skipped.t AS skipped.repaired FROM File('skipped-0')",
		"DELETE FROM skipped.repaired WHERE id = 1", "EXCHANGE TABLES skipped.t AND skipped.repaired", "DELETE FROM skipped.t WHERE id = 2",
		"RESTORE TABLE skipped.t AS skipped.early FROM File('skipped-0')")
	for _, location := range []string{"File('skipped-1')", "File('skipped-2')"} {
		f.runStatements("BACKUP TABLE skipped.t TO "+location, "DROP TABLE skipped.t", "RESTORE TABLE skipped.t FROM "+location)
		f.requireError("INSERT INTO skipped.t SELECT * FROM skipped.early", errcode.BadArguments, "restore it again")
	}

	// A copy from a later backup lacks the rows of both statements.
	f.runStatements("RESTORE TABLE skipped.t AS skipped.older FROM File('skipped-1')", "ALTER TABLE skipped.older REPLACE PARTITION 1 FROM skipped.t")
	f.requireResult("SELECT id FROM skipped.older", "3")
}

// WRONG-569. The second cluster has never had the table with the DELETE.
func testCopiesAfterDropOfBackedUpTable(origin, second, _ *fixture, _ string) {
	const copyRows = "INSERT INTO dropped.t SELECT * FROM dropped.early"
	origin.createOlderCopy("dropped")
	origin.runStatements("DROP TABLE dropped.t")
	second.runStatements("RESTORE TABLE dropped.t AS dropped.early FROM File('dropped-before') SETTINGS allow_deleted_rows = 1")
	for _, f := range []*fixture{origin, second} {
		f.runStatements("RESTORE TABLE dropped.t FROM File('dropped-after')")
		f.requireError(copyRows, errcode.BadArguments, "restore it again")
	}

	// The knowledge passes through a further backup, and both kinds of copy that lack the row are accepted.
	second.runStatements("BACKUP TABLE dropped.t TO File('dropped-again')", "DROP TABLE dropped.t", "RESTORE TABLE dropped.t FROM File('dropped-again')")
	second.requireError(copyRows, errcode.BadArguments, "restore it again")
	for _, name := range []string{"dropped-before", "dropped-again"} {
		second.runStatements("DROP TABLE dropped.early", "RESTORE TABLE dropped.t AS dropped.early FROM File('"+name+"')", "ALTER TABLE dropped.t REPLACE PARTITION 1 FROM dropped.early")
		second.requireResult("SELECT count() FROM dropped.t", "29")
	}
}

// WRONG-571: the scope of a dropped view follows its Null table to the new name.
func testRestoredNullTableKnowsDroppedView(f *fixture) {
	const insert = "INSERT INTO %s.input SETTINGS insert_deduplication_token = 'batch' VALUES (7)"
	f.runStatements("CREATE TABLE siblings.input (id UInt8) ENGINE = Null", "CREATE TABLE siblings.events (id UInt8) ORDER BY id",
		"CREATE MATERIALIZED VIEW siblings.low TO siblings.events AS SELECT id FROM siblings.input WHERE id < 5",
		"CREATE MATERIALIZED VIEW siblings.high TO siblings.events AS SELECT id FROM siblings.input WHERE id >= 5",
		fmt.Sprintf(insert, "siblings"), "DROP VIEW siblings.high", "ALTER TABLE siblings.low MODIFY QUERY SELECT id FROM siblings.input",
		"BACKUP DATABASE siblings TO File('siblings')", "RESTORE DATABASE siblings AS restored_siblings FROM File('siblings')")
	f.requireError(fmt.Sprintf(insert, "restored_siblings"), errcode.IncorrectData, "have changed since")
	f.requireResult("SELECT count() FROM restored_siblings.events", "1")
}

// WRONG-820
func testCopiesKeepColumns(f *fixture) {
	const copyRows = "INSERT INTO positions.t SELECT * FROM positions.lost"
	f.runStatements("CREATE TABLE positions.t (id UInt8, clicks UInt32, cost UInt32) ORDER BY id", "INSERT INTO positions.t VALUES (1, 7, 200)",
		"BACKUP TABLE positions.t TO File('positions')", "RESTORE TABLE positions.t AS positions.lost FROM File('positions')",
		"TRUNCATE TABLE positions.t", "ALTER TABLE positions.t RENAME COLUMN cost TO price", copyRows)
	f.requireResult("SELECT id, clicks, price FROM positions.t", "1\t7\t200")

	f.runStatements("TRUNCATE TABLE positions.t", "ALTER TABLE positions.t DROP COLUMN clicks", "ALTER TABLE positions.t ADD COLUMN refund UInt32")
	for _, query := range []string{"SELECT * FROM positions.lost", "SELECT 2, 0, 0 UNION ALL SELECT * FROM positions.lost", "SELECT l.* FROM (SELECT * FROM positions.lost) AS l",
		"WITH l AS (SELECT * FROM positions.lost) SELECT * FROM l", "SELECT l.* FROM positions.t AS t RIGHT JOIN positions.lost AS l ON t.id = l.id"} {
		f.requireError("INSERT INTO positions.t "+query, errcode.BadArguments, `"clicks"`, `"price"`, "name the columns")
	}
	f.runStatements("INSERT INTO positions.t SELECT * EXCEPT (clicks), 1 FROM positions.lost", "INSERT INTO positions.t (id, refund) SELECT id + 1, cost FROM positions.lost")
	f.requireResult("SELECT id, price, refund FROM positions.t ORDER BY id", "1\t200\t1\n2\t0\t200")

	// OTHER-912: the asterisk does not read the copy, whose column "clicks" has another ID.
	f.runStatements("TRUNCATE TABLE positions.t", "ALTER TABLE positions.t RENAME COLUMN refund TO clicks", "CREATE TABLE positions.staging AS positions.t",
		"INSERT INTO positions.staging VALUES (1, 2, 3), (4, 5, 6)", "INSERT INTO positions.t SELECT * FROM positions.staging WHERE id NOT IN (SELECT id FROM positions.lost)")
	f.requireResult("SELECT id, price, clicks FROM positions.t", "4\t5\t6")
}

// WRONG-821
func testReplacementDoesNotReturnDeletedRows(f *fixture) {
	const restore, exchange = "RESTORE TABLE replaced.t AS replaced.copy FROM File('replaced')", "EXCHANGE TABLES replaced.t AND replaced.copy"
	requireIDs := func(expected string) {
		f.t.Helper()
		f.requireResult("SELECT arraySort(groupArray(id)) FROM replaced.t", expected)
	}
	requireRefusals := func(statements ...string) {
		f.t.Helper()
		for _, statement := range statements {
			f.requireError(statement, errcode.BadArguments, "restore it again")
		}
	}
	f.createPeople("replaced.t")
	f.runStatements("BACKUP TABLE replaced.t TO File('replaced')", restore, "DELETE FROM replaced.t WHERE id = 1")
	requireRefusals(exchange, "EXCHANGE TABLES replaced.copy AND replaced.t", "RENAME TABLE replaced.t TO replaced.old, replaced.copy TO replaced.t")
	f.runStatements("RENAME TABLE replaced.copy TO replaced.other", "DROP TABLE replaced.other", restore, exchange, exchange, exchange)
	requireIDs("[2,3,4]")

	// The replaced table is a restored one, and loses its name in an earlier statement.
	f.runStatements("DROP TABLE replaced.copy", restore, "DELETE FROM replaced.t WHERE id = 2")
	for _, statement := range []string{"RENAME TABLE replaced.t TO replaced.old", "DROP TABLE replaced.old"} {
		f.runStatements(statement)
		requireRefusals("RENAME TABLE replaced.copy TO replaced.t")
	}
	f.runStatements("RENAME TABLE replaced.copy TO replaced.t SETTINGS allow_deleted_rows = 1")
	requireIDs("[2,3,4]")

	// The table that leaves the name need not have the deletes of its replacement.
	f.runStatements(restore, "DELETE FROM replaced.copy WHERE id = 3", exchange)
	requireIDs("[4]")
}

// WRONG-911
func testDescendantsDoNotReturnDeletedRows(f *fixture) {
	const (
		restoreCopy = "RESTORE TABLE lineage.copy AS lineage.%s FROM File('lineage-%d')"
		create      = "CREATE OR REPLACE TABLE lineage.t ORDER BY id AS SELECT * FROM lineage.%s"
		allow       = " SETTINGS allow_deleted_rows = 1"
	)
	requireIDs := func(expected string) {
		f.t.Helper()
		f.requireResult("SELECT arraySort(groupArray(id)) FROM lineage.t", expected)
	}
	requireRefusals := func(statements ...string) {
		f.t.Helper()
		for _, statement := range statements {
			f.requireError(statement, errcode.BadArguments, "restore it again")
		}
	}
	f.createPeople("lineage.t")
	f.runStatements("DELETE FROM lineage.t WHERE id = 4", "BACKUP TABLE lineage.t TO File('lineage-0')", "RESTORE TABLE lineage.t AS lineage.copy FROM File('lineage-0')",
		"BACKUP TABLE lineage.copy TO File('lineage-1')", fmt.Sprintf(restoreCopy, "second", 1))
	const exchange = "EXCHANGE TABLES lineage.t AND lineage.second"
	f.runStatements(exchange, exchange, "DELETE FROM lineage.t WHERE id = 1")
	requireRefusals(exchange, fmt.Sprintf(create, "copy"), fmt.Sprintf(create, "second"))

	// The restored table has the name in its backup, and takes the present one of the backed-up table.
	f.runStatements("RENAME TABLE lineage.t TO lineage.live", "RESTORE TABLE lineage.t FROM File('lineage-0')", "DELETE FROM lineage.live WHERE id = 2")
	requireRefusals("EXCHANGE TABLES lineage.live AND lineage.t")
	f.runStatements("DROP TABLE lineage.live")
	requireRefusals("RENAME TABLE lineage.t TO lineage.live")

	// The last table with the name is no ancestor of the copy, but its successor.
	f.runStatements("DELETE FROM lineage.t WHERE id = 2", "DROP TABLE lineage.t")
	requireRefusals(fmt.Sprintf(restoreCopy, "t", 1), fmt.Sprintf(create, "copy"))
	f.runStatements("DROP TABLE lineage.copy", "RESTORE TABLE lineage.t AS lineage.copy FROM File('lineage-0')", "BACKUP TABLE lineage.copy TO File('lineage-2')",
		fmt.Sprintf(restoreCopy, "t", 2))
	requireIDs("[3]")
	f.runStatements(fmt.Sprintf(create, "copy"))
	requireIDs("[3]")
	f.runStatements(fmt.Sprintf(create, "second") + allow)
	requireIDs("[1,2,3]")
	f.runStatements("DROP TABLE lineage.t", fmt.Sprintf(restoreCopy, "t", 1)+allow)
	requireIDs("[1,2,3]")
}

// WRONG-913
func testOriginalDoesNotReturnDeletedRows(f *fixture) {
	const exchange = "EXCHANGE TABLES original.t AND original.copy"
	requireIDs := func(expected string) {
		f.t.Helper()
		f.requireResult("SELECT arraySort(groupArray(id)) FROM original.t", expected)
	}
	requireRefusals := func(statements ...string) {
		f.t.Helper()
		for _, statement := range statements {
			f.requireError(statement, errcode.BadArguments, "its restored replacement")
		}
	}
	// The original has had the DELETE that its replacement repeats.
	f.createPeople("original.t")
	f.runStatements("BACKUP TABLE original.t TO File('original')", "TRUNCATE TABLE original.t", "INSERT INTO original.t VALUES (1), (2), (3), (4)",
		"DELETE FROM original.t WHERE id = 4", "RESTORE TABLE original.t AS original.copy FROM File('original')",
		exchange, "ALTER TABLE original.t REPEAT RESTORED DELETES", exchange, exchange, "DELETE FROM original.t WHERE id = 1")
	requireRefusals(exchange, "RENAME TABLE original.t TO original.old, original.copy TO original.t", "INSERT INTO original.t SELECT * FROM original.copy",
		"ALTER TABLE original.t REPLACE PARTITION tuple() FROM original.copy", "CREATE OR REPLACE TABLE original.t ORDER BY id AS SELECT * FROM original.copy")
	requireIDs("[2,3]")

	// A second replacement lacks the row by its restore.
	f.runStatements("DROP TABLE original.t", "RESTORE TABLE original.t FROM File('original')")
	requireRefusals(exchange)
	f.runStatements("DROP TABLE original.t")
	requireRefusals("RENAME TABLE original.copy TO original.t")
	f.runStatements("RENAME TABLE original.copy TO original.t SETTINGS allow_deleted_rows = 1")
	requireIDs("[1,2,3]")

	// The name in use is not that of the backup.
	const exchangeLive = "EXCHANGE TABLES original.live AND original.copy"
	f.runStatements("RENAME TABLE original.t TO original.live", "RESTORE TABLE original.t AS original.copy FROM File('original')", exchangeLive, "DELETE FROM original.live WHERE id = 2")
	requireRefusals(exchangeLive)
	f.runStatements(exchangeLive+" SETTINGS allow_deleted_rows = 1", exchangeLive)

	// After a TRUNCATE, the original has only the rows that have filled it since.
	f.runStatements("DELETE FROM original.live WHERE id = 3", "TRUNCATE TABLE original.copy",
		"INSERT INTO original.copy SELECT * FROM original.live", exchangeLive)
	f.requireResult("SELECT count() FROM original.live WHERE id IN (2, 3)", "0")
}

// WRONG-913
func testFilledTableDoesNotReturnDeletedRows(f *fixture) {
	const fill = "INSERT INTO filled.%s SELECT * FROM filled.%s"
	f.createPeople("filled.t")
	f.runStatements("BACKUP TABLE filled.t TO File('filled')", "RESTORE TABLE filled.t AS filled.copy FROM File('filled')",
		"CREATE TABLE filled.selected ORDER BY id AS SELECT * FROM filled.copy", "CREATE TABLE filled.derived ORDER BY id AS SELECT * FROM filled.selected",
		"CREATE TABLE filled.inserted AS filled.t", fmt.Sprintf(fill, "inserted", "copy"),
		"CREATE TABLE filled.replaced AS filled.t", "ALTER TABLE filled.replaced REPLACE PARTITION tuple() FROM filled.copy", "DELETE FROM filled.t WHERE id = 1")
	for _, name := range []string{"selected", "derived", "inserted", "replaced"} {
		for _, statement := range []string{
			"EXCHANGE TABLES filled.t AND filled.%s", "INSERT INTO filled.t SELECT * FROM filled.%s", "CREATE OR REPLACE TABLE filled.t ORDER BY id AS SELECT * FROM filled.%s",
		} {
			f.requireError(fmt.Sprintf(statement, name), errcode.BadArguments, "was filled from filled.copy")
		}
	}
	f.requireError("ALTER TABLE filled.t REPLACE PARTITION tuple() FROM filled.replaced", errcode.BadArguments, "was filled from filled.copy")

	// A table can be filled again, and the one in use keeps no record of its source.
	f.runStatements("RENAME TABLE filled.derived TO filled.report", "RESTORE TABLE filled.t AS filled.later FROM File('filled')",
		"TRUNCATE TABLE filled.inserted", fmt.Sprintf(fill, "inserted", "later"), "EXCHANGE TABLES filled.t AND filled.inserted")
	f.requireResult("SELECT arraySort(groupArray(id)) FROM filled.t", "[2,3,4]")
	f.runStatements("EXCHANGE TABLES filled.t AND filled.selected SETTINGS allow_deleted_rows = 1", "CREATE OR REPLACE TABLE filled.t ORDER BY id AS SELECT * FROM filled.t")
	f.requireResult("SELECT arraySort(groupArray(id)) FROM filled.t", "[1,2,3,4]")

	f.runStatements("CREATE OR REPLACE TABLE filled.t AS filled.copy")
	f.requireError(fmt.Sprintf(fill, "t", "copy"), errcode.BadArguments, "restore it again")
	f.runStatements(fmt.Sprintf(fill, "t", "later"))
	f.requireResult("SELECT arraySort(groupArray(id)) FROM filled.t", "[2,3,4]")
}

// WRONG-913. TRUNCATE keeps the detached rows. The last EXCHANGE should be refused.
func TestExpectedFailureTruncatedOriginalReturnsAttachedRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.runStatements("CREATE TABLE t "+eventColumns, "INSERT INTO t VALUES (1, 1, '')", "BACKUP TABLE t TO File('b')", "RESTORE TABLE t AS other FROM File('b')",
		"EXCHANGE TABLES t AND other", "DELETE FROM t WHERE id = 1",
		"ALTER TABLE other DETACH PARTITION 1", "TRUNCATE TABLE other", "ALTER TABLE other ATTACH PARTITION 1", "EXCHANGE TABLES t AND other")
	f.requireResult("SELECT count() FROM t WHERE id = 1", "1")
}

// WRONG-913. A table that a query has filled belongs to no lineage. The result should lack the deleted row, or a statement should be refused.
func TestExpectedFailureDeleteOfFilledTableIsNotChecked(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.createPeople("t")
	f.runStatements("BACKUP TABLE t TO File('b')", "RESTORE TABLE t AS copy FROM File('b')", "CREATE OR REPLACE TABLE t ORDER BY id AS SELECT * FROM copy",
		"DELETE FROM t WHERE id = 1", "EXCHANGE TABLES t AND copy")
	f.requireResult("SELECT count() FROM t WHERE id = 1", "1")
}

// WRONG-822
func testBackupKeepsSuspendedDeletes(f *fixture) {
	const resend, copyRows = "INSERT INTO suspended.lost VALUES (5)", "INSERT INTO suspended.t SELECT * FROM suspended.%s WHERE id = 5"
	f.createPeople("suspended.t")
	f.runStatements("BACKUP TABLE suspended.t TO File('suspended-0')", "INSERT INTO suspended.t VALUES (5)", "DELETE FROM suspended.t WHERE id = 5",
		"RESTORE TABLE suspended.t AS suspended.lost FROM File('suspended-0')", "ALTER TABLE suspended.lost SUSPEND RESTORED DELETES", resend,
		"BACKUP TABLE suspended.lost TO File('suspended-1')", "RESTORE TABLE suspended.lost AS suspended.again FROM File('suspended-1')")
	for _, name := range []string{"lost", "again"} {
		f.requireError(fmt.Sprintf(copyRows, name), errcode.BadArguments, "deletes are suspended")
		f.requireError("ALTER TABLE suspended.t REPLACE PARTITION tuple() FROM suspended."+name, errcode.BadArguments, "deletes are suspended")
		f.runStatements("ALTER TABLE suspended."+name+" REPEAT RESTORED DELETES", fmt.Sprintf(copyRows, name))
	}
	f.requireResult("SELECT arraySort(groupArray(id)) FROM suspended.t", "[1,2,3,4]")
}

// WRONG-824: the restore repeats an archive, after which the copy has a version above that of the last DELETE.
func testCopyOfDerivedTarget(f *fixture) {
	f.createCountedTable("derived")
	path := f.backUpDuringInserts("derived")
	f.runStatements("DROP VIEW derived.v", "DELETE FROM derived.t WHERE id = 1", "RESTORE DATABASE derived AS derived2 FROM File('"+path+"')",
		"DELETE FROM derived.days WHERE day = 2")
	f.requireError("INSERT INTO derived.days SELECT * FROM derived2.days", errcode.BadArguments, "restore it again")
}
