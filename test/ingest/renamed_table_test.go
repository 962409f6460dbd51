package ingest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// makeBatches returns inserts into table whose tokens select several shards.
func makeBatches(table, tokenPrefix, settings string, firstID int) (requests []client.Request) {
	for index := range 4 {
		query := fmt.Sprintf("INSERT INTO %s (day, id) %s VALUES (1, %d)", table, settings, firstID+index)
		requests = append(requests, client.Request{Query: query, Token: fmt.Sprint(tokenPrefix, index)})
	}
	return requests
}

// WRONG-210
func TestRetryWithTokenAcrossRenameIsRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	nodes := cluster.Nodes
	const definition = "(day UInt8, id UInt32) PARTITION BY day ORDER BY id"
	const createNext, copyRows, exchange = "CREATE TABLE next " + definition, "INSERT INTO next (day, id) SELECT day, id FROM t", "EXCHANGE TABLES t AND next"
	node, batches := nodes[0], makeBatches("t", "batch", "", 0)
	resetTables := func(t *testing.T, statements ...string) {
		runStatements(t, node, "DROP TABLE IF EXISTS t, next, previous, third", "CREATE TABLE t "+definition)
		checkNewInserts(t, node, batches)
		runStatements(t, node, statements...)
	}
	for name, statements := range map[string][]string{
		"exchange":        {createNext, copyRows, exchange},
		"rename":          {createNext, copyRows, "RENAME TABLE t TO previous, next TO t"},
		"two renames":     {createNext, copyRows, "RENAME TABLE t TO previous", "RENAME TABLE next TO t"},
		"two exchanges":   {createNext, copyRows, exchange, "CREATE TABLE third " + definition + " AS SELECT * FROM t", "EXCHANGE TABLES t AND third"},
		"other columns":   {"CREATE TABLE next (note String, id UInt64, day UInt8) ORDER BY day", copyRows, exchange},
		"other partition": {createNext, copyRows, exchange, "ALTER TABLE t DROP PARTITION 2"},
		"insert queue":    {createNext + " SETTINGS insert_queue = 1", copyRows, exchange},
	} {
		t.Run(name, func(t *testing.T) {
			resetTables(t, statements...)
			for index, retry := range batches {
				checkRefusal(t, nodes[index], retry, errcode.BadArguments, "RENAME or EXCHANGE")
			}
			checkRowCount(t, node, "the retries", 4)
			checkNewInserts(t, node, makeBatches("t", "later", "", 0))

			// A replay says that it is none, and its own retry then needs no setting.
			checkNewInserts(t, node, makeBatches("t", "batch", "SETTINGS insert_is_first_attempt = 1", 0))
			checkDuplicates(t, node, batches)
			checkRowCount(t, node, "the replay", 12)
		})
	}

	t.Run("one of two partitions", func(t *testing.T) {
		insert := []client.Request{{Query: "INSERT INTO t VALUES (1, 8), (2, 9)", Token: "two days"}}
		resetTables(t, createNext)
		checkNewInserts(t, node, insert)
		runStatements(t, node, copyRows, exchange, "ALTER TABLE t REPLACE PARTITION 2 FROM next")
		checkRefusal(t, node, insert[0], errcode.BadArguments, "RENAME or EXCHANGE")
	})
	t.Run("other values", func(t *testing.T) {
		resetTables(t, createNext, exchange)
		checkNewInserts(t, node, makeBatches("t", "batch", "", 10))
	})
	t.Run("files", func(t *testing.T) {
		resetTables(t, createNext)
		path := filepath.Join(t.TempDir(), "rows.csv")
		require.NoError(t, os.WriteFile(path, []byte("2,9\n"), 0o600))
		for range 2 {
			if result := clustertest.RunCommand(t, "sql", "--config", cluster.ConfigPath, "--table", "next", path); result.ExitCode != 0 {
				t.Fatalf("exit code %d, expected 0: %s", result.ExitCode, result.Stderr)
			}
			node.Query(t, exchange)
		}
		checkRowCount(t, node, "the batches and the file", 5)
	})
	t.Run("loaded into both", func(t *testing.T) {
		resetTables(t, createNext)
		checkNewInserts(t, node, makeBatches("next", "batch", "", 0))
		node.Query(t, exchange)
		checkDuplicates(t, node, batches)
	})
	for name, statements := range map[string][]string{
		"truncated staging": {exchange, "TRUNCATE TABLE next"},
		"dropped partition": {exchange, "ALTER TABLE next DROP PARTITION 1"},
		"replaced staging":  {exchange, "CREATE OR REPLACE TABLE next " + definition},
		"selected staging":  {exchange, "DROP TABLE next", createNext + " AS SELECT * FROM t WHERE day < 1"},
		"renamed staging":   {"RENAME TABLE t TO previous, next TO t", "DROP TABLE previous", createNext},
	} {
		t.Run(name, func(t *testing.T) {
			resetTables(t, createNext)
			for range 3 {
				checkNewInserts(t, nodes[3], makeBatches("next", "batch", "", 0))
				runStatements(t, node, statements...)
				checkRowCount(t, node, "a reload", 4)
			}
		})
	}
}
