package backups

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestStatementsOnThreeShards(t *testing.T) {
	t.Parallel()
	otherDirectory := t.TempDir()
	f := startFixture(t, 3, "", config.BackupDestination{Name: "other", Directory: otherDirectory})
	f.runSubtest("identity", testRestoreKeepsTokensAndOffsets)
	f.runSubtest("windows", testEqualInsertsAfterRestore)
	f.runSubtest("incremental", testIncrementalBackups)
	f.runSubtest("deletes", testDeletedRowsNeverReturn)
	f.runSubtest("records", func(f *fixture) { testDeletesThatCannotBeApplied(f, otherDirectory) })
	f.runSubtest("views", testDatabaseWithViews)
	f.runSubtest("tokens", testRenamedViewKeepsTokens)
	f.runSubtest("changed", testChangedTableIsRestored)
	f.runSubtest("erasure", testDeletesOfViews)
	f.runSubtest("live", testDeletesAfterBackupOfLiveViews)
	f.runSubtest("counted", testViewsDoNotCountRemovedInsertsAgain)
	f.runSubtest("reports", testViewsReadRestoredDatabase)
	f.runSubtest("fallback", testFallbackTokenAfterRestore)
	f.runSubtest("names", testNamesLikeTemporaryOnes)
	f.runSubtest("columns", testChangedColumnsAndPartitions)
	f.runSubtest("partitions", testPartitions)
	f.runSubtest("copies", testCopiesDoNotReturnDeletedRows)
	f.runSubtest("inherited", testCopiesIntoRestoredTable)
	f.runSubtest("skipped", testCopyThatLacksEarlierDelete)
	f.runSubtest("positions", testCopiesKeepColumns)
	f.runSubtest("replaced", testReplacementDoesNotReturnDeletedRows)
	f.runSubtest("lineage", testDescendantsDoNotReturnDeletedRows)
	f.runSubtest("original", testOriginalDoesNotReturnDeletedRows)
	f.runSubtest("filled", testFilledTableDoesNotReturnDeletedRows)
	f.runSubtest("suspended", testBackupKeepsSuspendedDeletes)
	f.runSubtest("derived", testCopyOfDerivedTarget)
	f.runSubtest("uncertain", testLoadBesideEqualInsertOfUncertainAge)
	f.runSubtest("siblings", testRestoredNullTableKnowsDroppedView)
	f.runSubtest("damage", testDamagedObjects)
	f.runSubtest("refusals", testRefusals)
	f.runSubtest("drops", testDropSizeLimit)
	f.waitForNoStagingTable()
}

func testRestoreKeepsTokensAndOffsets(f *fixture) {
	const withoutToken = "INSERT INTO identity.t (day, id) VALUES (7, 7)"
	f.runStatements("CREATE TABLE identity.t " + eventColumns)
	f.insertBatches("identity.t", 0, 12)
	f.runStatements(withoutToken, formatStreamInsert("identity.t", "s-0", 0, 10), strings.Replace(formatStreamInsert("identity.t", "s-1", 100, 110), "SETTINGS", "SETTINGS insert_stream_start = 100,", 1))
	target := f.runQuery("SELECT shard % 3 + 1 FROM system.streams WHERE database = 'identity' AND name = 's-0'")
	f.runStatements("ALTER TABLE identity.t MOVE STREAM 's-0' TO SHARD "+target, formatStreamInsert("identity.t", "s-0", 10, 20), formatStreamInsert("identity.t", "s-0", 30, 40),
		"ALTER TABLE identity.t SKIP STREAM 's-2' TO OFFSET 5", "ALTER TABLE identity.t ADD COLUMN doubled UInt64 DEFAULT id * 2", "OPTIMIZE TABLE identity.t PARTITION 1 FINAL")
	const streamQuery = "SELECT name, next_offset, gap_end, first_offset, end_offset, gaps, skipped_to, shard FROM system.streams WHERE database = 'identity' ORDER BY name"
	digest, streams, definition := f.readDigest("identity.t"), f.runQuery(streamQuery), f.runQuery("SHOW CREATE TABLE identity.t")

	f.requireResult("BACKUP TABLE identity.t ON CLUSTER '{cluster}' TO File('"+f.directory+"/identity/') SETTINGS id = 'first'", "first\tBACKUP_CREATED")
	f.runStatements("DROP TABLE identity.t")
	f.requireResult("RESTORE TABLE identity.t FROM Disk('local', 'identity') SETTINGS id = 'second'", "second\tRESTORED")

	requireIdentity := func() {
		f.t.Helper()
		f.requireResult(streamQuery, streams)
		f.requireResult("SHOW CREATE TABLE identity.t", definition)
		if count := f.insertBatches("identity.t (day, id, user)", 0, 12); count != 12 {
			f.t.Fatalf("%d retries were duplicates, expected 12", count)
		}
		f.runStatements(formatStreamInsert("identity.t", "s-0", 0, 10), formatStreamInsert("identity.t", "s-0", 10, 20))
		f.requireError(formatStreamInsert("identity.t", "s-0", 15, 25), errcode.DuplicateDataPart, "next_offset=20")
		f.requireError("INSERT INTO identity.t (day, id) SETTINGS insert_deduplication_token = 'batch-3' VALUES (1, 1)", errcode.IncorrectData)
		f.requireError(withoutToken, errcode.IncorrectData) // Its age is unknown, so it can be a retry or a new insert.
		f.requireDigest("identity.t", digest)
		f.requireResult("SELECT countIf(doubled != id * 2) FROM identity.t", "0")
	}
	requireIdentity()
	f.runStatements("OPTIMIZE TABLE identity.t FINAL", "BACKUP TABLE identity.t TO File('identity-again')", "DROP TABLE identity.t", "RESTORE ALL FROM File('identity-again')")
	requireIdentity()
	f.runStatements(formatStreamInsert("identity.t", "s-0", 20, 30), "DELETE FROM identity.t WHERE day = 7", "ALTER TABLE identity.t DROP PARTITION 0")
	f.requireResult("SELECT count() FROM identity.t", fmt.Sprint(12*20+5*2))
}

// The age of a restored insert without a token is unknown, so an equal one is refused for one window, and never silently discarded.
func testEqualInsertsAfterRestore(f *fixture) {
	for name, window := range map[string]string{"brief": "1", "endless": "4294967295"} {
		table := "windows." + name
		f.runStatements("CREATE TABLE "+table+" "+eventColumns+" SETTINGS replicated_deduplication_window_seconds = "+window, "INSERT INTO "+table+" VALUES (1, 1, ''), (1, 2, '')",
			"DELETE FROM "+table+" WHERE id = 1")
	}
	f.runStatements("BACKUP DATABASE windows TO File('windows')", "RESTORE DATABASE windows AS windows2 FROM File('windows')")
	f.requireError("INSERT INTO windows2.endless VALUES (1, 1, ''), (1, 2, '')", errcode.IncorrectData)
	clustertest.WaitUntil(f.t, "the window has ended", func() error {
		_, err := f.node.Execute(f.t, client.Request{Query: "INSERT INTO windows2.brief VALUES (1, 1, ''), (1, 2, '')"})
		return err
	})
	f.requireResult("SELECT count() FROM windows2.brief", "3")
}

func testIncrementalBackups(f *fixture) {
	f.runStatements("CREATE TABLE incremental.t "+eventColumns, "SYSTEM STOP MERGES incremental.t")
	var digests []string
	for index, settings := range []string{"", ", base_backup = Disk('local', 'chain/0')", ", base_backup = File('chain/1')"} {
		f.insertBatches("incremental.t", 3*index, 3*index+3)
		digests = append(digests, f.readDigest("incremental.t"))
		f.runStatements(fmt.Sprintf("BACKUP TABLE incremental.t TO Disk('local', 'chain/%d') SETTINGS id = 'chain'%s", index, settings))
		f.requireResult("SELECT num_files, num_entries, total_size >= compressed_size FROM system.backups WHERE id = 'chain'", fmt.Sprintf("%d\t9\t1", 9*(index+1)))
	}
	for index, digest := range digests {
		f.runStatements(fmt.Sprintf("RESTORE TABLE incremental.t AS incremental.t%d FROM Disk('local', 'chain/%[1]d')", index))
		f.requireDigest(fmt.Sprint("incremental.t", index), digest)
	}
	// A new backup replaces the object that its base has lost.
	require.NoError(f.t, os.Remove(f.listFiles("chain/0", "*.part")[0]))
	f.requireError("RESTORE TABLE incremental.t AS incremental.lost FROM Disk('local', 'chain/2')", errcode.BackupEntryNotFound, "nothing was restored", "chain/0/")
	f.runStatements("BACKUP TABLE incremental.t TO Disk('local', 'chain/3') SETTINGS base_backup = Disk('local', 'chain/2'), id = 'chain' ASYNC")
	f.node.WaitForResult(f.t, "SELECT status, num_entries FROM system.backups WHERE id = 'chain'", "BACKUP_CREATED\t1")
	f.runStatements("RESTORE TABLE incremental.t AS incremental.t3 FROM Disk('local', 'chain/3')")
	f.requireDigest("incremental.t3", digests[2])
	// It also replaces one that is damaged, and has its size.
	path := f.listFiles("chain/1", "*.part")[0]
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	content[len(content)/4] ^= 1
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	f.runStatements("BACKUP TABLE incremental.t TO Disk('local', 'chain/4') SETTINGS base_backup = Disk('local', 'chain/3'), id = 'chain'",
		"RESTORE TABLE incremental.t AS incremental.t4 FROM Disk('local', 'chain/4')")
	f.requireResult("SELECT num_entries FROM system.backups WHERE id = 'chain'", "1")
	f.requireDigest("incremental.t4", digests[2])
}

func testDeletedRowsNeverReturn(f *fixture) {
	const erased = "zq-erased-person@mail.example"
	f.runStatements("CREATE TABLE deletes.t "+eventColumns, "SYSTEM STOP MERGES deletes.t", "INSERT INTO deletes.t VALUES (1, 9999, '"+erased+"'), (1, 9998, '')")
	f.insertBatches("deletes.t", 0, 6)
	containsErased := func(backup string) (isFound bool) {
		for _, path := range f.listFiles(backup, "*.part") {
			content, err := os.ReadFile(path)
			require.NoError(f.t, err)
			isFound = isFound || bytes.Contains(content, []byte(erased))
		}
		return isFound
	}
	original := f.readDigest("deletes.t")
	// Stopped merges keep the hidden row in the files.
	f.runStatements("BACKUP TABLE deletes.t TO File('before')", "DELETE FROM deletes.t WHERE id = 9999", "BACKUP TABLE deletes.t TO File('after') SETTINGS base_backup = File('before')")
	if !containsErased("before") || containsErased("after") || len(f.listFiles("after", "*.part")) != 1 {
		f.t.Fatal("expected the erased value only in the first backup, and one rewritten file in the second")
	}
	f.runStatements("SYSTEM START MERGES deletes.t", "DELETE FROM deletes.t IN PARTITION 2 WHERE user IN (SELECT 'person-1@mail.example') SETTINGS mutations_sync = 2")
	digest := f.readDigest("deletes.t")
	f.runStatements("DROP TABLE deletes.t")
	for _, backup := range []string{"before", "after"} {
		f.runStatements("RESTORE TABLE deletes.t AS deletes." + backup + " FROM File('" + backup + "')")
		f.requireDigest("deletes."+backup, digest)
		f.insertBatches("deletes."+backup, 0, 6)
		f.requireDigest("deletes."+backup, digest)
	}

	// A delete in a copy spares the backup. One in the table that has taken the name does not.
	f.runStatements("DELETE FROM deletes.before WHERE 1", "RESTORE TABLE deletes.t FROM File('after')")
	f.requireDigest("deletes.t", digest)
	f.runStatements("DELETE FROM deletes.t WHERE user = 'person-2@mail.example'")
	digest = f.readDigest("deletes.t")
	f.runStatements("DROP TABLE deletes.t", "RESTORE TABLE deletes.t FROM File('before')",
		"RESTORE TABLE deletes.t AS deletes.original FROM File('before') SETTINGS allow_deleted_rows = 1")
	f.requireDigest("deletes.t", digest)
	f.requireDigest("deletes.original", original)

	// A delete spares the rows that follow it, also in a later backup of the same lineage.
	f.runStatements("ALTER TABLE deletes.t FORGET RESTORED DELETES")
	f.insertBatches("deletes.t", 6, 8)
	f.runStatements("BACKUP TABLE deletes.t TO File('later')", "RESTORE TABLE deletes.t AS deletes.later FROM File('later')")
	f.requireDigest("deletes.later", f.readDigest("deletes.t"))
}

func testDeletesThatCannotBeApplied(f *fixture, otherDirectory string) {
	const restore = "RESTORE TABLE records.t AS records.copy FROM Disk('other', 'b')"
	f.runStatements("CREATE TABLE records.t " + eventColumns)
	f.insertBatches("records.t", 0, 2)
	f.runStatements("BACKUP TABLE records.t TO Disk('other', 'b')", "DELETE FROM records.t WHERE id = 1 SETTINGS mutations_sync = 2")

	// While the destination is not mounted, a delete hides its rows and is not done.
	require.NoError(f.t, os.Rename(otherDirectory, otherDirectory+".unmounted"))
	f.requireError("DELETE FROM records.t WHERE id = 2", errcode.Unfinished, "the rows are hidden", "FORGET BACKUP DESTINATION 'other'")
	f.node.WaitForResult(f.t, "SELECT countIf(latest_fail_reason LIKE '%backup destination other%') FROM system.mutations WHERE database = 'records' AND NOT is_done", "1")
	require.NoError(f.t, os.Rename(otherDirectory+".unmounted", otherDirectory))
	f.node.WaitForResult(f.t, "SELECT countIf(is_done) FROM system.mutations WHERE database = 'records'", "2")
	f.runStatements(restore)
	f.requireDigest("records.copy", f.readDigest("records.t"))
	f.runStatements("DROP TABLE records.copy")

	require.NoError(f.t, os.CopyFS(filepath.Join(f.directory, "copied"), os.DirFS(filepath.Join(otherDirectory, "b"))))
	f.requireError("RESTORE TABLE records.t AS records.copy FROM File('copied')", errcode.CannotRestoreTable, "without the directory .deletes")

	listRecords := func() []string {
		paths, err := filepath.Glob(filepath.Join(otherDirectory, ".deletes/*/*-*.*"))
		require.NoError(f.t, err)
		slices.SortFunc(paths, func(a, b string) int { return strings.Compare(filepath.Ext(a), filepath.Ext(b)) }) // The versions have one digit.
		return paths
	}
	records := listRecords()
	requireRefusalWithout := func(path string) {
		f.t.Helper()
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(path, bytes.Replace(content, []byte("records.t"), []byte("records.u"), 1), 0o600))
		f.requireError(restore, errcode.CannotRestoreTable, "is damaged")
		require.NoError(f.t, os.Remove(path))
		f.requireError(restore, errcode.CannotRestoreTable, "lacks the record of the DELETE")
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
	requireRefusalWithout(records[1]) // The catalog knows the last one.

	f.runStatements("ALTER TABLE records.t ADD COLUMN added UInt8", "DELETE FROM records.t WHERE added = 0 AND id = 3 SETTINGS mutations_sync = 2")
	f.requireError(restore, errcode.CannotRestoreTable, `column "added"`, "allow_deleted_rows")
	f.runStatements("ALTER TABLE records.t FORGET BACKUP DESTINATION 'other'", "DELETE FROM records.t WHERE id = 4", "DROP TABLE records.t")
	all := listRecords()
	if len(all) != 3 {
		f.t.Fatalf("the destination has the records %q, expected 3", all)
	}
	require.NoError(f.t, os.Remove(all[2]))
	requireRefusalWithout(records[0]) // The next record names it.
}

func testDatabaseWithViews(f *fixture) {
	f.runStatements("CREATE TABLE views.t "+eventColumns, "ALTER TABLE views.t ADD PROJECTION users (SELECT user, count() GROUP BY user)")
	f.insertBatches("views.t", 0, 2) // No view covers these.
	f.runStatements("CREATE TABLE views.days (day UInt8, events UInt64) ENGINE = SummingMergeTree ORDER BY day",
		"CREATE MATERIALIZED VIEW views.days_view TO views.days AS SELECT day, count() AS events FROM views.t GROUP BY day",
		"CREATE MATERIALIZED VIEW views.reach ENGINE = AggregatingMergeTree ORDER BY day POPULATE AS SELECT day, uniqExactState(id) AS ids FROM views.t GROUP BY day",
		"CREATE TABLE views.input (id UInt64) ENGINE = Null", "CREATE MATERIALIZED VIEW views.input_view TO views.t AS SELECT 9 AS day, id FROM views.input",
		"CREATE TABLE views.everywhere AS views.t ENGINE = Distributed('{cluster}', views, t)", "CREATE VIEW views.total AS SELECT sum(events) AS events FROM views.days")
	f.insertBatches("views.t", 2, 6)
	f.runStatements("ALTER TABLE views.t ON CLUSTER '{cluster}' DROP PARTITION 0")
	f.insertBatches("views.t", 6, 8)
	f.runStatements("BACKUP DATABASE views TO File('views')", "RESTORE DATABASE views AS views2 FROM File('views')", "RESTORE TABLE views.days AS default.days FROM File('views')")
	f.requireResult("SELECT sum(events) FROM default.days", "180")
	f.requireError("RESTORE TABLE views.days_view AS default.v FROM File('views')", errcode.BadArguments, "needs all partitions of views.t")
	f.requireError("RESTORE DATABASE views EXCEPT TABLES total FROM File('views')", errcode.CannotRestoreTable, "exists")
	f.runStatements("DROP DATABASE views ON CLUSTER '{cluster}'", "RESTORE DATABASE views FROM File('views')")
	for _, database := range []string{"views", "views2"} {
		query := strings.ReplaceAll("SELECT (SELECT events FROM D.total), (SELECT uniqExactMerge(ids) FROM D.reach), (SELECT count() FROM D.everywhere)", "D.", database+".")
		f.requireResult(query, "180\t240\t180")
		f.insertBatches(database+".everywhere", 6, 9)
		f.runStatements("INSERT INTO " + database + ".input VALUES (1000)")
		f.requireResult(query, "211\t271\t211")
		// The views keep the rows of a dropped partition, so its retry is refused.
		f.runStatements("ALTER TABLE " + database + ".t ON CLUSTER '{cluster}' DROP PARTITION 1")
		f.requireError("INSERT INTO "+database+".t SETTINGS insert_deduplication_token = 'batch-7' FORMAT TabSeparated\n"+string(formatBatch(7)), errcode.BadArguments)
		f.requireResult(query, "211\t271\t121")
		f.requireResult("SELECT count() FROM "+database+".everywhere WHERE user = 'person-1@mail.example' SETTINGS force_optimize_projection = 1", "24")
	}
}

func testDeletesOfViews(f *fixture) {
	deleteFromView := func(day int) {
		name := f.runQuery("SELECT name FROM system.tables WHERE database = 'erasure' AND name LIKE '.inner%'")
		f.runStatements(fmt.Sprintf("DELETE FROM erasure.`%s` WHERE day = %d", name, day))
	}
	f.runStatements("CREATE TABLE erasure.t "+eventColumns,
		"CREATE MATERIALIZED VIEW erasure.v ENGINE = SummingMergeTree ORDER BY day AS SELECT day, count() AS events FROM erasure.t GROUP BY day")
	f.insertBatches("erasure.t", 0, 1)
	f.runStatements("BACKUP DATABASE erasure TO File('idle')", "DROP DATABASE erasure ON CLUSTER '{cluster}'", "RESTORE DATABASE erasure FROM File('idle')")
	deleteFromView(1) // The restore has given the inner table another name.
	f.runStatements("RESTORE DATABASE erasure AS erasure2 FROM File('idle')")
	f.requireResult("SELECT arraySort(groupUniqArray(day)), sum(events) FROM erasure2.v", "[0,2]\t20")
}

func testChangedColumnsAndPartitions(f *fixture) {
	const columns = "(day UInt8, id UInt64, user String, cost Int16 DEFAULT id) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id"
	f.runStatements("CREATE TABLE columns.t "+columns, "CREATE TABLE columns.stage "+columns, "INSERT INTO columns.stage VALUES (1, 500, 'corrected', 7)")
	f.insertBatches("columns.t (day, id, user)", 0, 4)
	f.runStatements("ALTER TABLE columns.t REPLACE PARTITION 1 FROM columns.stage", "ALTER TABLE columns.t MODIFY COLUMN cost Int32", "BACKUP TABLE columns.t TO File('columns')",
		"ALTER TABLE columns.t MODIFY COLUMN cost Int64", "ALTER TABLE columns.t RENAME COLUMN cost TO price",
		"DELETE FROM columns.t WHERE cityHash64(price) % 2 = 0 AND price BETWEEN 20 AND 5000000000", // The hash depends on the type.
		"RESTORE TABLE columns.t AS columns.copy FROM File('columns')", "RESTORE TABLE columns.t AS columns.one PARTITION 1 FROM File('columns')")
	f.requireDigest("columns.copy", f.readDigest("columns.t"))
	f.requireResult("SELECT user, cost, toTypeName(cost) FROM columns.one", "corrected\t7\tInt32")
	f.runStatements("ALTER TABLE columns.copy DROP PARTITION 1")
	f.requireResult("SELECT countIf(day = 1), countIf(cost != id) FROM columns.copy", "0\t0")
}

func testNamesLikeTemporaryOnes(f *fixture) {
	f.runStatements("CREATE TABLE names._tmp_create_report "+eventColumns, "BACKUP DATABASE names TO File('names')", "RESTORE DATABASE names AS names2 FROM File('names')")
	f.requireResult("EXISTS TABLE names2._tmp_create_report", "1")
}

func testPartitions(f *fixture) {
	f.runStatements("CREATE TABLE partitions.t " + eventColumns)
	f.insertBatches("partitions.t", 0, 4)
	f.runStatements("ALTER TABLE partitions.t DETACH PARTITION 0", "BACKUP TABLE partitions.t TO File('attached')", "BACKUP TABLE partitions.t PARTITIONS 1, ID '0' TO File('one')",
		"RESTORE TABLE partitions.t AS partitions.attached FROM File('attached')", "RESTORE TABLE partitions.t AS partitions.one FROM File('one')",
		"RESTORE TABLE partitions.t AS new_database.two PARTITION 2 FROM File('attached')")
	for table, expected := range map[string]string{"partitions.attached": "[1,2]\t80", "partitions.one": "[1]\t40", "new_database.two": "[2]\t40"} {
		f.requireResult("SELECT arraySort(groupUniqArray(day)), count() FROM "+table, expected)
		f.insertBatches(table, 0, 4) // As after a drop, a retry adds the absent partitions.
		f.requireResult("SELECT count(), uniqExact(id) FROM "+table, "120\t120")
	}
	f.requireError("RESTORE TABLE partitions.t AS partitions.u PARTITION 2 FROM File('one')", errcode.BackupEntryNotFound, "other partitions")
}

func testDamagedObjects(f *fixture) {
	const restore = "RESTORE TABLE damage.t AS damage.copy FROM File('damage')"
	f.runStatements("CREATE TABLE damage.t " + eventColumns)
	f.insertBatches("damage.t", 0, 3)
	// The backup takes a corrupt part from another replica.
	f.runStatements("SYSTEM STOP MERGES damage.t", "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' damage.t")
	for _, name := range []string{"s1r1", "s2r2", "s3r3"} {
		for path := range strings.FieldsSeq(f.FindNode(name).Query(f.t, "SELECT path FROM system.parts WHERE database = 'damage' LIMIT 1")) {
			content, err := os.ReadFile(path)
			require.NoError(f.t, err)
			content[20] ^= 1
			require.NoError(f.t, os.WriteFile(path, content, 0o600))
		}
	}
	f.runStatements("BACKUP TABLE damage.t TO File('damage')")
	parts := f.listFiles("damage", "*.part")
	otherPart, err := os.ReadFile(parts[1])
	require.NoError(f.t, err)
	for path, missingCode := range map[string]errcode.Code{
		parts[0]: errcode.BackupEntryNotFound, f.listFiles("damage", "parts.json")[0]: errcode.BackupEntryNotFound, f.listFiles("damage", ".backup")[0]: errcode.BackupNotFound,
	} {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		flipped := bytes.Clone(content)
		flipped[len(flipped)*3/4] ^= 1
		for _, damaged := range [][]byte{flipped, content[:len(content)/2], otherPart} {
			require.NoError(f.t, os.WriteFile(path, damaged, 0o600))
			f.requireError(restore, errcode.BackupDamaged, filepath.Base(path))
		}
		require.NoError(f.t, os.Remove(path))
		f.requireError(restore, missingCode, filepath.Base(path))
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
	f.requireResult("EXISTS TABLE damage.copy", "0")
	f.runStatements(restore)
	f.requireDigest("damage.copy", f.readDigest("damage.t"))
}

func testRefusals(f *fixture) {
	f.runStatements("CREATE TABLE refusals.t "+eventColumns, "BACKUP TABLE refusals.t TO File('empty')", "RESTORE TABLE refusals.t AS refusals.copy FROM File('empty')")
	for statement, code := range map[string]errcode.Code{
		"BACKUP TABLE refusals.t TO File('empty')":                                            errcode.BackupAlreadyExists,
		"BACKUP TABLE refusals.t TO File('../outside')":                                       errcode.BadArguments,
		"BACKUP TABLE refusals.t TO File('" + f.directory + "-outside/b')":                    errcode.BadArguments,
		"BACKUP TABLE refusals.t TO File('" + f.directory + "/a/../../b')":                    errcode.BadArguments,
		"BACKUP TABLE refusals.t TO Disk('local', '.deletes')":                                errcode.BadArguments,
		"BACKUP TABLE refusals.t TO Disk('local', '')":                                        errcode.BadArguments,
		"BACKUP TABLE refusals.t TO Disk('default', 'b')":                                     errcode.BadArguments,
		"BACKUP TABLE refusals.t TO Disk('local', 'b.zip')":                                   errcode.NotImplemented,
		"BACKUP TABLE refusals.t TO File('b') SETTINGS structure_only = 1":                    errcode.NotImplemented,
		"BACKUP TABLE refusals.t TO File('b') SETTINGS base_backup = File('absent')":          errcode.BackupNotFound,
		"BACKUP TABLE refusals.t TO Disk('other', 'c') SETTINGS base_backup = File('empty')":  errcode.WrongBaseBackup,
		"BACKUP TABLE refusals.absent TO File('b')":                                           errcode.UnknownTable,
		"BACKUP DATABASE absent TO File('b')":                                                 errcode.UnknownDatabase,
		"BACKUP TABLE refusals.t TO File('b') SETTINGS readonly = 1":                          errcode.Readonly,
		"RESTORE TABLE refusals.t FROM File('empty')":                                         errcode.CannotRestoreTable,
		"RESTORE TABLE refusals.t FROM File('empty') SETTINGS allow_non_empty_tables = 1":     errcode.CannotRestoreTable,
		"RESTORE TABLE refusals.t AS system.t FROM File('empty')":                             errcode.BadArguments,
		"RESTORE TABLE refusals.copy AS refusals.u FROM File('empty')":                        errcode.BackupEntryNotFound,
		"RESTORE TABLE refusals.t AS refusals.u FROM File('absent')":                          errcode.BackupNotFound,
		"RESTORE TABLE refusals.t AS u FROM File('empty') SETTINGS base_backup = File('one')": errcode.WrongBaseBackup,
	} {
		f.requireError(statement, code)
	}
}

func testDropSizeLimit(f *fixture) {
	f.runStatements("CREATE TABLE drops.t "+eventColumns, "INSERT INTO drops.t SELECT number = 0, rand64(), '' FROM numbers(10000)")
	const tableLimit, partitionLimit = " SETTINGS max_table_size_to_drop = 50000", " SETTINGS max_partition_size_to_drop = 50000"
	f.runStatements("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' drops.t")
	for _, statement := range []string{
		"DROP TABLE drops.t" + tableLimit, "DROP DATABASE drops" + tableLimit, "TRUNCATE TABLE drops.t" + tableLimit, "CREATE OR REPLACE TABLE drops.t " + eventColumns + tableLimit,
		"ALTER TABLE drops.t DROP PARTITION 0" + partitionLimit, "ALTER TABLE drops.t DROP PARTITION ALL" + partitionLimit,
	} {
		f.requireError(statement, errcode.DropSizeExceeded, "size_to_drop = 0")
	}
	f.runStatements("ALTER TABLE drops.t DROP PARTITION 1" + partitionLimit)
	f.requireResult("SELECT count() FROM drops.t", "9999")
	f.runStatements("DROP TABLE drops.t SETTINGS max_table_size_to_drop = 0")
}

func testChangedTableIsRestored(f *fixture) {
	f.runStatements("CREATE TABLE changed.t (day UInt8, id UInt32, code UInt16, twice ALIAS code * 2, INDEX i code TYPE bloom_filter) ENGINE = MergeTree PARTITION BY day ORDER BY id",
		"CREATE TABLE changed.source AS changed.t", "INSERT INTO changed.t SELECT number % 2, number, number FROM numbers(4000)",
		"INSERT INTO changed.source SELECT 1, number, 7 FROM numbers(3000)", "ALTER TABLE changed.t REPLACE PARTITION 1 FROM changed.source",
		"ALTER TABLE changed.t MODIFY COLUMN code UInt64", "ALTER TABLE changed.t RENAME COLUMN code TO wide",
		"BACKUP TABLE changed.t TO Disk('local', 'changed')", "RESTORE TABLE changed.t AS changed.copy FROM Disk('local', 'changed')")
	const query = "SELECT day, count(), sum(twice) FROM changed.copy WHERE wide IN (6, 7, 9) GROUP BY day ORDER BY day"
	f.requireResult(query, "0\t1\t12\n1\t3000\t42000")
	f.runStatements("ALTER TABLE changed.copy REPLACE PARTITION 0 FROM changed.t", "ALTER TABLE changed.copy REPLACE PARTITION 1 FROM changed.t")
	f.requireResult(query, "0\t1\t12\n1\t3000\t42000")
	f.runStatements("ALTER TABLE changed.copy DROP PARTITION 1")
	f.requireResult(query, "0\t1\t12")
}
