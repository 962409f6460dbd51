package backups

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func (f *fixture) createPeople(table string) {
	f.t.Helper()
	f.runStatements("CREATE TABLE "+table+" (id UInt8) ORDER BY id", "INSERT INTO "+table+" VALUES (1), (2), (3), (4)")
}

// requireRestoredIDs takes the text after FROM.
func (f *fixture) requireRestoredIDs(table, location, expected string) {
	f.t.Helper()
	f.runStatements("RESTORE TABLE " + table + " AS default.restored FROM " + location)
	f.requireResult("SELECT arraySort(groupArray(id)) FROM default.restored", expected)
	f.runStatements("DROP TABLE default.restored")
}

func (f *fixture) requireRefusedRestore(table, location string, expectedTexts ...string) {
	f.t.Helper()
	f.requireError("RESTORE TABLE "+table+" AS default.restored FROM "+location, errcode.CannotRestoreTable, expectedTexts...)
}

// listLineageFiles returns the files in directory that record the deletes of table, which must not be a restored one, and match pattern.
func (f *fixture) listLineageFiles(directory, table, pattern string) []string {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, ".deletes", f.runQuery("SELECT uuid FROM system.tables WHERE concat(database, '.', name) = '"+table+"'"), pattern))
	require.NoError(f.t, err)
	return paths
}

// unmountDirectory leaves an empty mount point. mount fails if that has got a file, so no delete may be unfinished before the call.
func unmountDirectory(t *testing.T, directory string) (mount func()) {
	require.NoError(t, os.Rename(directory, directory+".volume"))
	require.NoError(t, os.Mkdir(directory, 0o750))
	return func() {
		t.Helper()
		require.NoError(t, os.Remove(directory))
		require.NoError(t, os.Rename(directory+".volume", directory))
	}
}

func TestDeleteRecordsOfThreeClusters(t *testing.T) {
	t.Parallel()
	offsite := config.BackupDestination{Name: "offsite", Directory: t.TempDir()}
	origin := startFixture(t, 1, "", offsite)
	// One has the cluster file of the origin, as a test cluster from the same template does.
	second := startFixtureWithOptions(t, localcluster.Options{Configure: func(c *config.Config) {
		c.ClusterID, c.BackupDestinations = origin.Config.ClusterID, origin.Config.BackupDestinations
	}})
	third := startFixture(t, 1, origin.directory, offsite)
	for name, test := range map[string]func(origin, second, third *fixture, offsiteDirectory string){
		"histories": testDeletesOfOtherClusters, "ends": testLostLastRecords, "destinations": testLaterDestination, "mounts": testUnmountedDestination,
		"copied": testRecordCopiedAfterBackup, "dropped": testCopiesAfterDropOfBackedUpTable, "erasure": testBackupAfterRemovalOfRecords,
	} {
		origin.runSubtest(name, func(f *fixture) { test(f, second.forTest(f.t), third.forTest(f.t), offsite.Directory) })
	}
	origin.runSubtest("pending", testRecordWithoutFirstNode)
}

func testDeletesOfOtherClusters(origin, second, third *fixture, _ string) {
	const table, location = "histories.t", "File('histories')"
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE "+table+" TO "+location, "DELETE FROM "+table+" WHERE id = 1 SETTINGS mutations_sync = 2")
	second.runStatements("RESTORE TABLE "+table+" FROM "+location, "DELETE FROM "+table+" WHERE id = 2 SETTINGS mutations_sync = 2")
	origin.requireRestoredIDs(table, location, "[2,3,4]")
	second.requireRestoredIDs(table, location, "[3,4]")

	// To the third cluster, the second can be a test cluster or the successor of the first.
	_, err := third.node.Execute(third.t, client.Request{Query: "RESTORE TABLE " + table + " FROM " + location})
	if !errcode.Is(err, errcode.CannotRestoreTable) {
		third.t.Fatalf("error %v, expected code 608", err)
	}
	third.requireError("RESTORE TABLE "+table+" FROM "+location+" SETTINGS apply_deletes_of_clusters = 'misspelled'", errcode.BadArguments, "no DELETE of that cluster")
	third.requireRestoredIDs(table, location+" SETTINGS apply_deletes_of_clusters = ''", "[2,3,4]")
	third.requireRestoredIDs(table, location+" SETTINGS "+regexp.MustCompile(`apply_deletes_of_clusters = '[\w-]+'`).FindString(err.Error()), "[3,4]")
}

func testLostLastRecords(origin, second, _ *fixture, _ string) {
	const table, location = "ends.t", "File('ends')"
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE "+table+" TO "+location, "DELETE FROM "+table+" WHERE id = 1 SETTINGS mutations_sync = 2")
	endPaths := origin.listLineageFiles(origin.directory, table, "end")
	origin.runStatements("DELETE FROM " + table + " WHERE id = 2 SETTINGS mutations_sync = 2")
	lastRecord := origin.listLineageFiles(origin.directory, table, "*."+origin.runQuery("SELECT max(toUInt64(mutation_id)) FROM system.mutations WHERE database = 'ends'"))[0]
	origin.runStatements("DROP TABLE " + table)
	second.requireRestoredIDs(table, location, "[3,4]")

	require.NoError(origin.t, os.Rename(lastRecord, lastRecord+".lost"))
	second.requireRefusedRestore(table, location, "lacks the record of the DELETE")
	require.NoError(origin.t, os.Remove(endPaths[0]))
	second.requireRefusedRestore(table, location, "names the last DELETE")
	origin.requireRefusedRestore(table, location, "lacks the record of the DELETE")
	// A later backup does not vouch for the records of the earlier one.
	second.runStatements("RESTORE TABLE "+table+" FROM "+location+" SETTINGS allow_deleted_rows = 1", "BACKUP TABLE "+table+" TO File('ends-later')")
	second.requireRefusedRestore(table, location, "names the last DELETE")
	require.NoError(origin.t, os.Rename(lastRecord+".lost", lastRecord))
	origin.requireRestoredIDs(table, location, "[3,4]")
}

// HANG-985. The last step of an erasure removes the record of the origin, which the object "end" still names.
func testBackupAfterRemovalOfRecords(origin, second, third *fixture, _ string) {
	const table, location = "erasure.t", "File('erasure-third')"
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE "+table+" TO File('erasure-first')", "DELETE FROM "+table+" WHERE id = 1 SETTINGS mutations_sync = 2")
	second.runStatements("RESTORE TABLE "+table+" FROM File('erasure-first')", "ALTER TABLE "+table+" FORGET RESTORED DELETES",
		"BACKUP TABLE "+table+" TO File('erasure-second')")
	require.NoError(origin.t, os.Remove(origin.listLineageFiles(origin.directory, table, "*_*")[0]))
	second.runStatements("BACKUP TABLE "+table+" TO "+location, "DELETE FROM "+table+" WHERE id = 2 SETTINGS mutations_sync = 2")
	third.requireRestoredIDs(table, location, "[3,4]")
	// A backup that precedes the removed record still needs it.
	third.requireRefusedRestore(table, "File('erasure-first')", "lacks the record of the DELETE")
}

func testLaterDestination(origin, second, third *fixture, offsiteDirectory string) {
	const table, local, offsite = "destinations.t", "Disk('local', 'destinations')", "Disk('offsite', 'destinations')"
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE "+table+" TO "+local, "BACKUP TABLE "+table+" TO "+offsite)
	// The first backup does not know the second destination.
	second.runStatements("RESTORE TABLE "+table+" FROM "+local, "DELETE FROM "+table+" WHERE id = 1 SETTINGS mutations_sync = 2", "DROP TABLE "+table)
	second.requireRestoredIDs(table, offsite, "[2,3,4]")

	// A cluster that has never seen that destination takes its mount point for an unused one.
	mount := unmountDirectory(origin.t, offsiteDirectory)
	third.runStatements("RESTORE TABLE "+table+" FROM "+local+" SETTINGS apply_deletes_of_clusters = ''", "DELETE FROM "+table+" WHERE id = 2 SETTINGS mutations_sync = 2")
	mount()
	third.requireRefusedRestore(table, offsite, "lacks the record of the DELETE")
	second.requireRefusedRestore(table, offsite, "have deleted rows from their own copies")
}

// A wrong DELETE is undone, and its record reaches the destination of a later backup only afterwards.
func testRecordCopiedAfterBackup(origin, second, _ *fixture, offsiteDirectory string) {
	const table, first = "copied.t", "Disk('local', 'copied')"
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE "+table+" TO "+first, "DELETE FROM "+table+" WHERE id > 1 SETTINGS mutations_sync = 2")
	deleteTime, recordPath := time.Now(), origin.listLineageFiles(origin.directory, table, "*_*")[0]
	origin.runStatements("DROP TABLE " + table)
	time.Sleep(time.Until(deleteTime.Add(time.Second))) // A record has whole seconds.
	for path, f := range map[string]*fixture{"origin": origin, "second": second} {
		f.runStatements("RESTORE TABLE "+table+" FROM "+first+" SETTINGS allow_deleted_rows = 1", "BACKUP TABLE "+table+" TO Disk('offsite', 'copied-"+path+"')")
	}
	copiedPath := filepath.Join(offsiteDirectory, strings.TrimPrefix(recordPath, origin.directory))
	require.NoError(origin.t, os.Link(recordPath, copiedPath))
	origin.requireRestoredIDs(table, "Disk('offsite', 'copied-origin')", "[1,2,3,4]")
	// The catalog of the second cluster has never had the delete, and the times are too close to decide.
	origin.requireRefusedRestore(table, "Disk('offsite', 'copied-second')", "can precede or follow")

	var stored struct{ Content json.RawMessage }
	content, err := os.ReadFile(copiedPath)
	require.NoError(origin.t, errors.Join(err, json.Unmarshal(content, &stored), os.Remove(copiedPath)))
	older := regexp.MustCompile(`"time":"\d{4}`).ReplaceAll(stored.Content, []byte(`"time":"2020`))
	require.NoError(origin.t, os.WriteFile(copiedPath, fmt.Appendf(nil, `{"format_version":1,"sha256":"%x","content":%s}`, sha256.Sum256(older), older), 0o600))
	origin.requireRestoredIDs(table, "Disk('offsite', 'copied-second')", "[1,2,3,4]")
}

func testUnmountedDestination(f, _, _ *fixture, offsiteDirectory string) {
	const table, location = "mounts.t", "Disk('offsite', 'mounts')"
	f.createPeople(table)
	f.createPeople("mounts.other")
	f.runStatements("BACKUP TABLE " + table + " TO " + location)
	mount := unmountDirectory(f.t, offsiteDirectory)
	f.requireError("DELETE FROM "+table+" WHERE id = 1", errcode.Unfinished, "is not mounted")
	f.requireError("BACKUP TABLE mounts.other TO Disk('offsite', 'other')", errcode.BadArguments, "is not mounted")
	f.node.WaitForResult(f.t, "SELECT count() FROM system.mutations WHERE database = 'mounts' AND NOT is_done AND latest_fail_reason LIKE '%is not mounted%'", "1")
	mount()
	f.node.WaitForResult(f.t, "SELECT is_done FROM system.mutations WHERE database = 'mounts'", "1")
	f.requireRestoredIDs(table, location, "[2,3,4]")
}

func testRecordWithoutFirstNode(f *fixture) {
	const table, location = "pending.t", "File('pending')"
	f.node = f.Nodes[1]
	f.createPeople(table)
	f.runStatements("BACKUP TABLE "+table+" TO "+location, "RENAME TABLE "+table+" TO pending.original", "RESTORE TABLE "+table+" FROM "+location)
	clustertest.KillNodes(f.Nodes[0])
	mount := unmountDirectory(f.t, f.directory)
	f.requireError("DELETE FROM "+table+" WHERE id = 1", errcode.Unfinished)
	mount()
	clustertest.WaitUntil(f.t, "another node has recorded the DELETE", func() error {
		if f.listLineageFiles(f.directory, "pending.original", "*_*") == nil {
			return os.ErrNotExist
		}
		return nil
	})
	f.requireRestoredIDs(table, location, "[2,3,4]")
}

func TestDeleteIsRecordedWithoutFirstShard(t *testing.T) {
	const table, location = "default.people", "File('people')"
	f := startFixture(t, 3, "")
	f.node = f.ListReplicas(3)[0]
	f.createPeople(table)
	f.runStatements("BACKUP TABLE " + table + " TO " + location)
	mount := unmountDirectory(t, f.directory)
	f.requireError("DELETE FROM "+table+" WHERE id = 1", errcode.Unfinished)
	clustertest.KillNodes(f.ListReplicas(1)...)
	mount()
	clustertest.WaitUntil(t, "another shard has recorded the DELETE", func() error {
		if f.listLineageFiles(f.directory, table, "*_*") == nil {
			return os.ErrNotExist
		}
		return nil
	})
	clustertest.StartNodes(t, f.ListReplicas(1)...)
	f.requireRestoredIDs(table, location, "[2,3,4]")
}

// WRONG-823
func TestReadOnlyDestinationDoesNotReturnDeletedRows(t *testing.T) {
	t.Parallel()
	const table, location = "default.people", "File('people')"
	origin := startFixture(t, 1, "")
	origin.createPeople(table)
	origin.runStatements("BACKUP TABLE " + table + " TO " + location)
	origin.Abort()

	f := startFixtureWithOptions(t, localcluster.Options{Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: origin.directory, ReadOnly: true}}
	}})
	f.runStatements("RESTORE TABLE "+table+" AS copy FROM "+location, "DELETE FROM copy WHERE id = 2", "RESTORE TABLE "+table+" FROM "+location, "DELETE FROM "+table+" WHERE id = 1")
	f.requireRefusedRestore(table, location, "lacks the record of the DELETE", "read_only")
	f.runStatements("DROP TABLE " + table)
	f.requireRefusedRestore(table, location, "lacks the record of the DELETE", "read_only")
	f.requireRestoredIDs(table, location+" SETTINGS allow_deleted_rows = 1", "[1,2,3,4]")
}
