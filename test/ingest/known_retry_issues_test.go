package ingest_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func insertNativeBlock(t *testing.T, node *clustertest.Node, input proto.Input) {
	t.Helper()
	clustertest.WaitUntil(t, "the native insert is saved", func() error {
		connection, err := ch.Dial(t.Context(), ch.Options{Address: node.NativeAddress, ReadTimeout: ch.NoTimeout})
		if err != nil {
			return err
		}
		defer connection.Close()
		return connection.Do(t.Context(), ch.Query{Body: "INSERT INTO t VALUES", Input: input})
	})
}

// The values alone select the shard, so the same retries select another shard in every run.
func TestRetryCountsOnceAfterDropColumn(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const rowCount, nestedTable, dropNested = 8, "(id UInt8, `geo.city` String) ENGINE = ReplicatedMergeTree ORDER BY id", "ALTER TABLE t DROP COLUMN `geo.city`"
	insertNestedRows := func(t *testing.T, settings map[string]string) {
		for id := range rowCount {
			node.MustExecuteWithRetries(t, client.Request{
				Query: "INSERT INTO t FORMAT JSONEachRow", Data: fmt.Appendf(nil, `{"id":%d,"geo":{"city":"Oslo"}}`, id), Settings: settings,
			})
		}
	}
	t.Run("backup after the retry", func(t *testing.T) {
		replaceTable(t, node, nestedTable)
		insertNestedRows(t, nil)
		runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main t", "ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'b'", "TRUNCATE TABLE t", dropNested)
		insertNestedRows(t, nil)
		checkRowCount(t, node, "before the load", rowCount)
		runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main t", "ALTER TABLE t ON CLUSTER main ATTACH BACKUP 'b'"+allowNewerRows)
		insertNestedRows(t, nil)
		checkRowCount(t, node, "the load and another retry", rowCount)
	})
	t.Run("insert_fallback_token after the window", func(t *testing.T) {
		replaceTable(t, node, nestedTable+" SETTINGS replicated_deduplication_window = 1")
		settings := map[string]string{"insert_fallback_token": "run"}
		insertNestedRows(t, settings)
		runStatements(t, node, "INSERT INTO t (id) SETTINGS insert_shard_id = 1 VALUES (101)", "INSERT INTO t (id) SETTINGS insert_shard_id = 2 VALUES (102)")
		insertNestedRows(t, settings)
		checkRowCount(t, node, "a retry before the drop", rowCount+2)
		node.Query(t, dropNested)
		insertNestedRows(t, settings)
		checkRowCount(t, node, "a retry after the drop", rowCount+2)
	})
	t.Run("native string for a time", func(t *testing.T) {
		replaceTable(t, node, "(id UInt8, x DateTime64(3)) ORDER BY id")
		insertRows := func() {
			for id := range uint8(rowCount) {
				var times proto.ColStr
				times.Append("20240131100000.123")
				insertNativeBlock(t, node, proto.Input{{Name: "id", Data: proto.ColUInt8{id}}, {Name: "x", Data: &times}})
			}
		}
		insertRows()
		insertRows()
		checkRowCount(t, node, "a retry before the drop", rowCount)
		node.Query(t, "ALTER TABLE t DROP COLUMN x")
		insertRows()
		checkRowCount(t, node, "a retry after the drop", rowCount)
	})
	t.Run("native after 65 drops", func(t *testing.T) {
		var columns, drops []string
		input := proto.Input{{Name: "id", Data: proto.ColUInt8{1}}}
		for index := range 65 {
			name := fmt.Sprint("c", index)
			columns, drops = append(columns, name+" UInt8"), append(drops, "DROP COLUMN "+name)
			input = append(input, proto.InputColumn{Name: name, Data: proto.ColUInt8{7}})
		}
		replaceTable(t, node, "(id UInt8, "+strings.Join(columns, ", ")+") ORDER BY id")
		insertNativeBlock(t, node, input)
		node.Query(t, "ALTER TABLE t "+strings.Join(drops[:64], ", "))
		insertNativeBlock(t, node, input)
		checkRowCount(t, node, "a retry after 64 drops", 1)
		node.Query(t, "ALTER TABLE t "+drops[64])
		insertNativeBlock(t, node, input)
		checkRowCount(t, node, "a retry after 65 drops", 1)
	})
}

// The insert belongs to the healthy shard, so it is correct to save it.
func TestExpectedFailureOtherShardBlocksInsertAfterDropColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	node := nodes[0]
	const template = `{"id":%v,"geo":{"city":"Oslo"}}`
	for _, table := range []string{"routing", "t"} {
		runStatements(t, node, "CREATE TABLE "+table+" (id UInt8, `geo.city` String) ENGINE = ReplicatedMergeTree ORDER BY id",
			"INSERT INTO "+table+" (id) SETTINGS insert_shard_id = 2 VALUES (100)", "ALTER TABLE "+table+" DROP COLUMN `geo.city`")
	}
	for id := range 8 {
		node.Insert(t, "routing", "JSONEachRow", "", fmt.Appendf(nil, template, id))
	}
	row := fmt.Appendf(nil, template, listShardIDs(t, node, "routing")[0])
	for _, stopped := range nodes[3:] {
		stopped.Kill()
	}
	clustertest.WaitUntil(t, "shard 2 causes the refusal", func() error { // An election in shard 1 gives another one.
		_, err := node.Execute(t, client.Request{Query: "INSERT INTO t FORMAT JSONEachRow", Data: row})
		if !client.IsRetryable(err) {
			t.Fatalf("error %v, expected the retryable error of the known issue", err)
		}
		if strings.Contains(err.Error(), "shard 2") {
			return nil
		}
		return err
	})
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t SETTINGS insert_shard_id = 1 FORMAT JSONEachRow", Data: row, Token: "token"})
}
