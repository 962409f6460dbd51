package faults

import (
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The backup has the lost IDs 1 and 2. The client repeats only ID 1.
func TestLoadDoesNotDoubleRetryOfLostInsert(t *testing.T) {
	t.Parallel()
	const (
		insert = "INSERT INTO expiring SETTINGS insert_shard_id = 1 VALUES "
		load   = "ALTER TABLE expiring ATTACH BACKUP 'nightly'"
	)
	for name, c := range map[string]struct {
		beforeFork, afterRestore []string
		expectedIDs              string
	}{
		"same generation":  {expectedIDs: "1\n2"},
		"freed generation": {[]string{insert + "(1)", insert + "(3)"}, []string{"TRUNCATE TABLE expiring"}, "1\n1\n2\n3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startExpiryFixture(t, 2)
			holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
			f.query(holder, "DROP TABLE expiring")
			f.query(holder, "CREATE TABLE expiring (id UInt8) ENGINE = ReplicatedMergeTree PARTITION BY id ORDER BY id SETTINGS replicated_deduplication_window = 1")
			f.query(holder, "SYSTEM STOP MERGES expiring")
			for _, statement := range c.beforeFork {
				f.query(holder, statement)
			}
			f.query(lagging, "SYSTEM SYNC REPLICA expiring")
			lagging.Kill()
			for _, statement := range []string{insert + "(2)", insert + "(1)", "ALTER TABLE expiring FREEZE WITH NAME 'nightly'"} {
				f.query(holder, statement)
			}
			f.loseHolder(holder, erased, lagging)
			f.requireCommand("restore --assume-lost "+holder.Name+" --address "+erased.HTTPAddress, 0)
			for _, statement := range append(c.afterRestore, insert+"(1)") {
				f.query(lagging, statement)
			}
			require.NoError(t, os.CopyFS(filepath.Join(lagging.DataDirectory, "shadow"), os.DirFS(filepath.Join(holder.DataDirectory, "shadow"))))
			for range 2 {
				_, err := lagging.ExecuteWithRetries(t, client.Request{Query: load + " SETTINGS allow_non_empty_tables = 1"})
				if !errcode.Is(err, errcode.IncorrectData) {
					t.Errorf("load: error %v, expected code %d", err, errcode.IncorrectData)
				}
				f.checkExpiringIDs(lagging, c.expectedIDs)
			}
		})
	}
}
