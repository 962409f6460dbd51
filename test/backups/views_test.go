package backups

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// backUpDuringInserts returns the path of a backup of database whose table t has inserts after the archive, which needs one in between.
func (f *fixture) backUpDuringInserts(database string) string {
	for attempt := range 50 {
		path := fmt.Sprint(database, "-busy", attempt)
		f.runStatements(fmt.Sprintf("BACKUP DATABASE %s TO File('%s') SETTINGS id = '%[2]s' ASYNC", database, path))
		for batch := 1000 * attempt; f.runQuery("SELECT status FROM system.backups WHERE id = '"+path+"'") == "CREATING_BACKUP"; batch++ {
			f.insertBatches(database+".t", batch, batch+1)
		}
		root, err := os.ReadFile(f.listFiles(path, ".backup")[0])
		if require.NoError(f.t, err); strings.Contains(string(root), "has_unarchived_inserts") {
			return path
		}
	}
	f.t.Fatal("no backup has an insert after its archive")
	return ""
}

func testDeletesAfterBackupOfLiveViews(f *fixture) {
	f.runStatements("CREATE TABLE live.t "+eventColumns, "CREATE TABLE live.users (user String, events UInt64) ENGINE = SummingMergeTree ORDER BY user",
		"CREATE MATERIALIZED VIEW live.users_view TO live.users AS SELECT user, count() AS events FROM live.t GROUP BY user",
		"CREATE MATERIALIZED VIEW live.days ENGINE = SummingMergeTree ORDER BY day AS SELECT day, count() AS events FROM live.t GROUP BY day")
	f.insertBatches("live.t", 0, 3)
	path := f.backUpDuringInserts("live")
	f.runStatements("DELETE FROM live.t WHERE day = 1", "DELETE FROM live.users WHERE user = 'person-2@mail.example'",
		"RESTORE DATABASE live AS live2 FROM File('"+path+"')", "RESTORE TABLE live.t AS live3.t FROM File('"+path+"') SETTINGS allow_deleted_rows = 1")
	requireViews := func(userCondition string) {
		f.t.Helper()
		// A view keeps the rows that its source has deleted.
		f.requireResult("SELECT day, sum(events) FROM live2.days GROUP BY day ORDER BY day", f.runQuery("SELECT day, count() FROM live3.t GROUP BY day ORDER BY day"))
		f.requireResult("SELECT user, events FROM live2.users ORDER BY user", f.runQuery("SELECT user, count() FROM live3.t WHERE "+userCondition+" GROUP BY user ORDER BY user"))
	}
	requireViews("id % 5 != 2")
	f.requireDigest("live2.t", f.readDigest("(SELECT * FROM live3.t WHERE day != 1)"))

	// The views count a later insert, and no restored one again. A later delete covers the rows that the restore has derived.
	f.runStatements("ALTER TABLE live2.t FORGET RESTORED DELETES", "ALTER TABLE live2.users FORGET RESTORED DELETES")
	for _, table := range []string{"live2.t", "live3.t"} {
		f.insertBatches(table, 0, 3)
		f.insertBatches(table, 900_000, 900_001)
	}
	f.runStatements("DELETE FROM live2.users WHERE user = 'person-3@mail.example'")
	requireViews("(id % 5 != 2 OR id >= 30 * 900000) AND id % 5 != 3")
}

func testViewsDoNotCountRemovedInsertsAgain(f *fixture) {
	f.runStatements("CREATE TABLE counted.t "+eventColumns,
		"CREATE MATERIALIZED VIEW counted.v ENGINE = SummingMergeTree ORDER BY day AS SELECT day, count() AS events FROM counted.t GROUP BY day")
	formatInsert := func(table string, day int) string {
		return fmt.Sprintf("INSERT INTO %s SETTINGS insert_deduplication_token = 'day-%d' VALUES (%[2]d, 1, '')", table, day)
	}
	withoutTokens := []string{" VALUES (7, 2, '')", " SETTINGS insert_fallback_token = 'request' VALUES (7, 3, '')"}
	f.runStatements("INSERT INTO counted.t"+withoutTokens[0], "INSERT INTO counted.t"+withoutTokens[1])
	f.insertBatches("counted.t", 0, 4)
	f.runStatements(formatInsert("counted.t", 7), formatInsert("counted.t", 8), formatInsert("counted.t", 9))
	for _, command := range []string{"DROP PARTITION 0", "DROP PARTITION 7", "DETACH PARTITION 8"} {
		f.runStatements("ALTER TABLE counted.t ON CLUSTER '{cluster}' " + command)
	}
	// The records also survive a backup of the restored table.
	for _, names := range [][2]string{{"counted", "counted2"}, {"counted2", "counted3"}} {
		f.runStatements(fmt.Sprintf("BACKUP DATABASE %s TO File('%[1]s')", names[0]), fmt.Sprintf("RESTORE DATABASE %s AS %s FROM File('%[1]s')", names[0], names[1]))
		table := names[1] + ".t"
		for _, retry := range []string{
			formatInsert(table, 7), formatInsert(table, 8), "INSERT INTO " + table + withoutTokens[0], "INSERT INTO " + table + withoutTokens[1],
			"INSERT INTO " + table + " SETTINGS insert_deduplication_token = 'batch-2' FORMAT TabSeparated\n" + string(formatBatch(2)),
		} {
			f.requireError(retry, errcode.BadArguments, "keep what they have counted")
		}
		f.runStatements(formatInsert(table, 9))
		f.requireResult("SELECT sum(events) FROM "+names[1]+".v", "125")
	}
	// Without a view, the retry returns the rows.
	f.runStatements("RESTORE TABLE counted.t AS counted.alone FROM File('counted')", formatInsert("counted.alone", 7))
	f.requireResult("SELECT count() FROM counted.alone", "82")
}

func testViewsReadRestoredDatabase(f *fixture) {
	f.createPeople("reports.t")
	var names []string
	for index, source := range []string{"cluster('{cluster}', reports, t)", "cluster('{cluster}', reports.t)", "cluster('{cluster}', 'reports.t')", "clusterAllReplicas('{cluster}', 'reports', 't')"} {
		names = append(names, fmt.Sprint("v", index))
		f.runStatements("CREATE VIEW reports." + names[index] + " AS SELECT max(id) FROM " + source)
	}
	// The restore does not change a subquery of ORDER BY.
	f.runStatements("CREATE VIEW reports.ordered AS SELECT id FROM reports.t ORDER BY id IN (SELECT id FROM cluster('{cluster}', reports, t))",
		"BACKUP DATABASE reports TO File('reports')", "INSERT INTO reports.t VALUES (5)", "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' reports.t")
	f.requireError("RESTORE DATABASE reports AS reports2 FROM File('reports')", errcode.CannotRestoreTable, "reports2.ordered reads reports.t")
	f.runStatements("RESTORE DATABASE reports AS reports2 EXCEPT TABLES ordered FROM File('reports')", "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' reports2.t")
	for _, name := range names {
		f.requireResult("SELECT * FROM reports2."+name, "4")
	}
}

func (f *fixture) createCountedTable(database string) {
	f.runStatements("CREATE TABLE "+database+".t "+eventColumns, "CREATE TABLE "+database+".days (day UInt8, events UInt64) ENGINE = SummingMergeTree ORDER BY day",
		fmt.Sprintf("CREATE MATERIALIZED VIEW %s.v TO %[1]s.days AS SELECT day, count() AS events FROM %[1]s.t GROUP BY day", database))
}

func formatDayInsert(database string, day int) string {
	return fmt.Sprintf("INSERT INTO %s.t SETTINGS insert_deduplication_token = 'day-%d' VALUES (%[2]d, 1, '')", database, day)
}

// WRONG-825. An upload reads the list of its base between the opening of its export and the scan of its index.
func TestCountedInsertsAreThoseOfBackupPosition(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	server := startGatedServer(t, &destination)
	f := startFixture(t, 1, "", destination)
	// restoreInterruptedBackup runs statements while both tables of database wait there, and restores that backup with the suffix 2.
	restoreInterruptedBackup := func(f *fixture, database string, statements ...string) {
		f.runStatements(fmt.Sprintf("BACKUP DATABASE %s TO Disk('s3', '%[1]s-base')", database))
		reached, opened := make(chan struct{}), make(chan struct{})
		openGate := sync.OnceFunc(func() { close(opened) })
		defer openGate()
		server.interceptRequests(f.t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/parts.json") {
				select {
				case reached <- struct{}{}:
				case <-opened:
				}
				<-opened
			}
			proxy.ServeHTTP(w, request)
		})
		f.runStatements(fmt.Sprintf("BACKUP DATABASE %s TO Disk('s3', '%[1]s') SETTINGS base_backup = Disk('s3', '%[1]s-base'), id = '%[1]s' ASYNC", database))
		<-reached
		<-reached
		f.runStatements(statements...)
		openGate()
		f.node.WaitForResult(f.t, "SELECT status, error FROM system.backups WHERE id = '"+database+"'", "BACKUP_CREATED\t")
		f.runStatements(fmt.Sprintf("RESTORE DATABASE %s AS %[1]s2 FROM Disk('s3', '%[1]s')", database))
	}
	f.runSubtest("later", func(f *fixture) {
		f.createCountedTable("later")
		f.runStatements(formatDayInsert("later", 1))
		restoreInterruptedBackup(f, "later", formatDayInsert("later", 2), "ALTER TABLE later.t DROP PARTITION 2", "ALTER TABLE later.t DROP PARTITION 1")
		f.runStatements(formatDayInsert("later2", 1), formatDayInsert("later2", 2))
		f.requireResult("SELECT day, sum(events) FROM later2.days GROUP BY day ORDER BY day", "1\t1\n2\t1")
	})
	f.runSubtest("unlinked", func(f *fixture) {
		f.createCountedTable("unlinked")
		f.runStatements(formatDayInsert("unlinked", 1), "ALTER TABLE unlinked.t DROP PARTITION 1")
		restoreInterruptedBackup(f, "unlinked", "DROP VIEW unlinked.v")
		f.runStatements(formatDayInsert("unlinked2", 1))
		f.requireResult("SELECT day, sum(events) FROM unlinked2.days GROUP BY day", "1\t1")
	})
}

// WRONG-826
func TestBackupKeepsRefusalsAfterLossOfJournals(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.runStatements("CREATE DATABASE lost")
	f.createCountedTable("lost")
	f.runStatements(formatDayInsert("lost", 1), formatDayInsert("lost", 2), "ALTER TABLE lost.t DROP PARTITION 1")
	f.restoreFromParts("lost")

	// The refusal also survives a backup of the restored table.
	for _, names := range [][2]string{{"lost", "lost2"}, {"lost2", "lost3"}} {
		f.runStatements(fmt.Sprintf("BACKUP DATABASE %s TO File('%[1]s')", names[0]), fmt.Sprintf("RESTORE DATABASE %s AS %s FROM File('%[1]s')", names[0], names[1]))
		f.requireError(formatDayInsert(names[1], 1), errcode.BadArguments, "has lost the record")
		f.runStatements(formatDayInsert(names[1], 2), formatDayInsert(names[1], 3))
		f.requireResult("SELECT sum(events) FROM "+names[1]+".days", "3")
	}
	// A repeat of the drop ends it, and a table without views has none.
	f.runStatements("ALTER TABLE lost3.t DROP PARTITION 1", formatDayInsert("lost3", 1), "RESTORE TABLE lost.t AS alone.t FROM File('lost')", formatDayInsert("alone", 1))
}

// restoreFromParts deletes the journals and the registry. database has the only tables.
func (f *fixture) restoreFromParts(database string) {
	for _, node := range f.Nodes {
		node.Query(f.t, "SYSTEM SYNC REPLICA "+database+".t")
		node.Query(f.t, "SYSTEM SYNC REPLICA "+database+".days")
	}
	clustertest.KillNodes(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry()
	clustertest.StartNodes(f.t, f.Nodes...)
	clustertest.WaitUntil(f.t, "the shard is restored", func() error {
		if result := clustertest.RunCommand(f.t, "restore", "--config", f.ConfigPath, "--from-parts", "--keep-unproven"); result.ExitCode != 0 {
			return fmt.Errorf("restore: %+v", result)
		}
		return nil
	})
	f.runStatements("ALTER TABLE "+database+".t RESUME STREAMS", "ALTER TABLE "+database+".days RESUME STREAMS")
}

// Only the log of the restored table has the record of the dropped insert, and its catalog has no such drop.
func TestRestoredSourceKeepsDropsThroughLossOfJournals(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, "")
	f.runStatements("CREATE DATABASE d")
	f.createCountedTable("d")
	f.runStatements(formatDayInsert("d", 1), formatDayInsert("d", 2), "ALTER TABLE d.t DROP PARTITION 1")
	for _, name := range []string{"first", "second"} {
		f.runStatements("BACKUP DATABASE d TO File('"+name+"')", "DROP DATABASE d", "RESTORE DATABASE d FROM File('"+name+"')")
	}
	f.restoreFromParts("d")
	f.requireError(formatDayInsert("d", 1), errcode.BadArguments, "has lost the record")
	f.runStatements(formatDayInsert("d", 2), formatDayInsert("d", 3))
	f.requireResult("SELECT sum(events) FROM d.days", "3")
	f.runStatements("ALTER TABLE d.t DROP PARTITION 1", formatDayInsert("d", 1))
}
