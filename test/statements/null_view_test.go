package statements

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestViewsOfNullTableStoreEachInsertOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	node := cluster.Nodes[0]
	runStatements(t, node, "CREATE TABLE messages (body String, origin String DEFAULT 'web') ENGINE = Null", "INSERT INTO messages (body) VALUES ('no view')",
		"CREATE TABLE bids (id UInt8, floor Float64, origin String, at DateTime DEFAULT now()) ENGINE = ReplicatedMergeTree PARTITION BY origin ORDER BY id",
		"CREATE MATERIALIZED VIEW bids_view TO bids AS SELECT JSONExtractUInt(body, 'id') AS id, floor, origin FROM messages "+
			"ARRAY JOIN JSONExtract(body, 'floors', 'Array(Float64)') AS floor WHERE isValidJSON(body)",
		"CREATE MATERIALIZED VIEW rejected ENGINE = MergeTree ORDER BY body AS SELECT body FROM messages WHERE NOT isValidJSON(body)")
	const counts = "SELECT (SELECT count() FROM bids), (SELECT count() FROM rejected), (SELECT count() FROM messages)"
	data := []byte("{\"id\": 1, \"floors\": [0.5, 1.25]}\n{\"id\": 2,\n")
	for index, other := range cluster.Nodes {
		if result := other.Insert(t, "messages (body)", "TSV", "first", data); result.Duplicate != (index > 0) {
			t.Errorf("attempt %d: duplicate is %v", index, result.Duplicate)
		}
	}
	expectResult(t, node, "SELECT id, floor, origin, at > '2020-01-01' FROM bids ORDER BY ALL", "1 0.5 web 1, 1 1.25 web 1")
	expectResult(t, node, counts, "2 1 0")

	// Equal results of different inserts are all stored, although the target deduplicates by content.
	node.Insert(t, "messages (body)", "TSV", "second", data)
	runStatements(t, node, `INSERT INTO messages (body) VALUES ('{"id": 1, "floors": [2], "n": 1}')`,
		`INSERT INTO messages (body) SELECT '{"id": 1, "floors": [2], "n": 2}'`)
	expectResult(t, node, counts, "6 2 0")

	// A row that one view cannot store keeps every view from writing.
	_, err := node.Execute(t, client.Request{Query: `INSERT INTO messages (body) VALUES ('bad'), ('{"id": 300, "floors": [1]}')`})
	if err == nil || client.IsRetryable(err) || !strings.Contains(err.Error(), `view default.bids_view: row 1, column "id"`) {
		t.Fatalf("error %v, expected a refusal that names the view and the column", err)
	}
	expectResult(t, node, counts, "6 2 0")
	expectResult(t, node, "SELECT name, engine, as_select != '' FROM system.tables WHERE name IN ('messages', 'rejected') ORDER BY name",
		"messages Null 0, rejected MaterializedView 1")
	expectResult(t, node, "DESCRIBE messages", "body String     , origin String DEFAULT \\'web\\'   ")
	const batch = "INSERT INTO messages (body) SETTINGS insert_stream = 's', insert_stream_from = %d, insert_stream_to = %d VALUES ('%s')"
	expectError(t, node, fmt.Sprintf(batch, 0, 1, "bad"), errcode.NotImplemented, "exactly one view")
	runStatements(t, node, "DROP VIEW rejected", fmt.Sprintf(batch, 0, 1, "bad"), fmt.Sprintf(batch, 1, 2, `{"floors": [3]}`), fmt.Sprintf(batch, 1, 2, `{"floors": [3]}`))
	expectError(t, node, fmt.Sprintf(batch, 0, 3, `{"floors": [3]}`), errcode.DuplicateDataPart, "offset")
	// A request that has lost its body consumes no offsets.
	const bodiless = "INSERT INTO messages (body) SETTINGS insert_stream = 's', insert_stream_from = %d, insert_stream_to = %d, insert_stream_is_empty = %d FORMAT CSV"
	expectError(t, node, fmt.Sprintf(bodiless, 2, 4, 0), errcode.NoDataToInsert, "insert_stream_is_empty")
	runStatements(t, node, fmt.Sprintf(batch, 2, 4, `{"floors": [4]}`), fmt.Sprintf(bodiless, 4, 6, 1))
	expectResult(t, node, "SELECT (SELECT count() FROM bids), next_offset FROM system.streams", "8 6")
	expectResult(t, node, "SHOW TABLES", "bids, bids_view, messages")
}

func TestTokenWithOtherRowsIsRefusedByAllViews(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const insert = "INSERT INTO input SETTINGS insert_deduplication_token = 'first' VALUES "
	runStatements(t, node, "CREATE TABLE input (id UInt8) ENGINE = Null", "CREATE MATERIALIZED VIEW low ORDER BY id AS SELECT id FROM input WHERE id < 100", insert+"(1)")
	expectError(t, node, insert+"(101)", errcode.IncorrectData, "view default.low")
	runStatements(t, node, "CREATE MATERIALIZED VIEW high ORDER BY id AS SELECT id FROM input WHERE id >= 100")
	for _, values := range []string{"(101)", "(2), (102)"} {
		expectError(t, node, insert+values, errcode.IncorrectData, "view default.low")
	}
	runStatements(t, node, insert+"(1)")
	expectResult(t, node, "SELECT (SELECT count() FROM low), (SELECT count() FROM high)", "1 0")
}

func TestNullTableTakesNativeBlocks(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE input (id UInt64, doubled UInt64 MATERIALIZED 2 * id) ENGINE = Null",
		"CREATE MATERIALIZED VIEW output ORDER BY doubled AS SELECT doubled FROM input WHERE id % 2 = 0")
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{node.NativeAddress}})
	require.NoError(t, err)
	defer connection.Close()
	for _, blockRows := range []uint64{30_000, 7000} { // The retry has other blocks.
		ctx := clickhouse.Context(t.Context(), clickhouse.WithSettings(clickhouse.Settings{"insert_deduplication_token": "first"}))
		batch, err := connection.PrepareBatch(ctx, "INSERT INTO input")
		require.NoError(t, err)
		for id := range uint64(100_000) {
			if require.NoError(t, batch.Append(id)); id%blockRows == 0 {
				require.NoError(t, batch.Flush())
			}
		}
		require.NoError(t, batch.Send())
	}
	expectResult(t, node, "SELECT count(), max(doubled) FROM output", "50000 199996")
}

func TestNodeThatMissedViewLosesNoInsert(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node, lagging := cluster.Nodes[0], cluster.Nodes[2]
	runStatements(t, node, "CREATE TABLE input (id UInt8) ENGINE = Null")
	lagging.WaitForResult(t, "EXISTS input", "1")
	for id := range 2 { // The lagging node first knows no view, and then one.
		if err := lagging.Pause(); err != nil {
			t.Fatal(err)
		}
		node.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS v%d ORDER BY id AS SELECT id FROM input", id)})
		if err := lagging.Resume(); err != nil {
			t.Fatal(err)
		}
		lagging.Insert(t, "input", "CSV", fmt.Sprint(id), fmt.Append(nil, id))
	}
	expectResult(t, node, "SELECT (SELECT count() FROM v0), (SELECT count() FROM v1)", "2 1")
}
