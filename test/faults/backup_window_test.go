package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	insertExpiring = "INSERT INTO expiring VALUES "
	freezeExpiring = "ALTER TABLE expiring FREEZE WITH NAME 'nightly'"
	loadExpiring   = "ALTER TABLE expiring ATTACH BACKUP 'nightly' PARTITION 1, PARTITION 2, PARTITION 3"
)

// startCountWindowFixture runs statements on a table whose deduplication window is two inserts.
func startCountWindowFixture(t *testing.T, statements ...string) *fixture {
	t.Helper()
	f := startExpiryFixture(t, 1)
	f.runStatements("DROP TABLE expiring", "CREATE TABLE expiring (id UInt8) ENGINE = ReplicatedMergeTree PARTITION BY id ORDER BY id SETTINGS replicated_deduplication_window = 2")
	f.runStatements(append(statements, "SYSTEM SYNC REPLICA ON CLUSTER main expiring")...)
	return f
}

func (f *fixture) runStatements(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		f.query(f.Nodes[0], statement)
	}
}

func TestLoadAndRetryAfterRestoreFromPartsStoreOneCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ accepted, refused string }{
		"retry first": {insertExpiring + "(1)", loadExpiring + " SETTINGS allow_non_empty_tables = 1"},
		"load first":  {loadExpiring, insertExpiring + "(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCountWindowFixture(t, insertExpiring+"(2)", insertExpiring+"(3)", insertExpiring+"(1)", freezeExpiring, "ALTER TABLE expiring DROP PARTITION 1")
			killNodes(f.Nodes...)
			f.startWithoutJournals()
			f.requireCommand("restore --from-parts", 0)
			f.runStatements(c.accepted)
			if _, err := f.Nodes[0].ExecuteWithRetries(t, client.Request{Query: c.refused}); !errcode.Is(err, errcode.IncorrectData) {
				t.Errorf("%s: error %v, expected code %d", c.refused, err, errcode.IncorrectData)
			}
			f.checkExpiringIDs(f.Nodes[0], "1\n2\n3")
			f.runStatements(insertExpiring+"(4)", insertExpiring+"(5)", insertExpiring+"(1)")
			f.checkExpiringIDs(f.Nodes[0], "1\n1\n2\n3\n4\n5")
		})
	}
}

// Only the registry's checkpoint has the insert 1 and its drop, so no index has their record.
func TestRetryAfterLossOfJournalsAndLoadStoresOneCopy(t *testing.T) {
	t.Parallel()
	f := startCountWindowFixture(t, insertExpiring+"(2)", insertExpiring+"(3)")
	f.Nodes[2].Kill()
	f.runStatements(insertExpiring+"(1)", "SYSTEM SYNC REPLICA expiring", freezeExpiring, "ALTER TABLE expiring DROP PARTITION 1")
	for _, letter := range []string{"a", "b", "c"} {
		f.runStatements("ALTER TABLE expiring MODIFY COMMENT '" + strings.Repeat(letter, 70_000) + "'")
	}
	killNodes(f.Nodes[:2]...)
	for _, node := range f.Nodes[:2] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.startNodes(f.Nodes...)
	f.requireCommand("restore --adopt-registry", 0) // The third replica can have missed an epoch.
	f.runStatements("SYSTEM SYNC REPLICA expiring", loadExpiring)
	// The retry is a duplicate if the registry still had the entries.
	if _, err := f.Nodes[0].ExecuteWithRetries(t, client.Request{Query: insertExpiring + "(1)"}); err != nil && !errcode.Is(err, errcode.IncorrectData) {
		t.Errorf("retry: error %v, expected none or code %d", err, errcode.IncorrectData)
	}
	f.checkExpiringIDs(f.Nodes[0], "1\n2\n3")
	f.runStatements(insertExpiring+"(4)", insertExpiring+"(5)", insertExpiring+"(1)")
	f.checkExpiringIDs(f.Nodes[0], "1\n1\n2\n3\n4\n5")
}

func TestLoadDoesNotAdvanceCountWindow(t *testing.T) {
	t.Parallel()
	f := startCountWindowFixture(t, insertExpiring+"(2)", insertExpiring+"(3)", freezeExpiring, "TRUNCATE TABLE expiring",
		insertExpiring+"(1)", strings.Replace(loadExpiring, "PARTITION 1, ", "", 1), insertExpiring+"(1)", insertExpiring+"(3)", insertExpiring+"(2)")
	f.checkExpiringIDs(f.Nodes[0], "1\n2\n2\n3")
}

// checkAmbiguousRepeat requires code 117 for the insert 1, until two other inserts have ended its window.
func (f *fixture) checkAmbiguousRepeat() {
	f.t.Helper()
	if _, err := f.Nodes[0].ExecuteWithRetries(f.t, client.Request{Query: insertExpiring + "(1)"}); !errcode.Is(err, errcode.IncorrectData) {
		f.t.Errorf("the repeat of the insert 1: error %v, expected code %d", err, errcode.IncorrectData)
	}
	f.checkExpiringIDs(f.Nodes[0], "1\n2\n3")
	f.runStatements(insertExpiring+"(4)", insertExpiring+"(5)", insertExpiring+"(1)")
	f.checkExpiringIDs(f.Nodes[0], "1\n1\n2\n3\n4\n5")
}

// The files do not say whether the loaded inserts 2 and 3 had ended the window of the insert 1.
func TestFromPartsDoesNotCountLoadedInserts(t *testing.T) {
	t.Parallel()
	for name, inserts := range map[string][]string{
		"later inserts":   {insertExpiring + "(1)", insertExpiring + "(2)", insertExpiring + "(3)"},
		"earlier inserts": {insertExpiring + "(2)", insertExpiring + "(3)", insertExpiring + "(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCountWindowFixture(t, append(inserts, freezeExpiring,
				"ALTER TABLE expiring DROP PARTITION 2", "ALTER TABLE expiring DROP PARTITION 3", loadExpiring)...)
			killNodes(f.Nodes...)
			f.startWithoutJournals()
			f.requireCommand("restore --from-parts", 0)
			f.checkAmbiguousRepeat()
		})
	}
}

// The lost inserts 2 and 3 had ended the window of the insert 1, but the backup is the same if they preceded it.
func TestLoadOfLostInsertsLeavesWindowAmbiguous(t *testing.T) {
	t.Parallel()
	f := startCountWindowFixture(t, insertExpiring+"(1)", insertExpiring+"(2)", insertExpiring+"(3)", "SYSTEM SYNC REPLICA expiring", freezeExpiring)
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", "[23]_*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	f.startWithoutJournals()
	f.requireCommand("restore --from-parts", 0)
	f.runStatements(loadExpiring)
	f.checkAmbiguousRepeat()
}
