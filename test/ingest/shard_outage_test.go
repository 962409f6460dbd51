package ingest_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// listShardIDs returns the distinct values of the column id in the shard of node. The read is never stale.
func listShardIDs(t *testing.T, node *clustertest.Node, table string) []string {
	t.Helper()
	node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA " + table})
	query := "SELECT DISTINCT id FROM " + table + " SETTINGS read_scope = 'replica', select_sequential_consistency = 1"
	ids := strings.Fields(string(node.MustExecuteWithRetries(t, client.Request{Query: query}).Body))
	if len(ids) == 0 {
		t.Fatalf("the shard of %s has no rows of table %s", node.Name, table)
	}
	return ids
}

// checkDuplicates sends requests concurrently, and requires that each is a duplicate.
func checkDuplicates(t *testing.T, node *clustertest.Node, requests []client.Request) {
	t.Helper()
	require.NoError(t, errors.Join(wait.RunAll(len(requests), len(requests), func(index int) error {
		result, err := node.ExecuteWithRetries(t, requests[index])
		if err == nil && !result.Duplicate {
			return fmt.Errorf("%s %q was stored, expected a duplicate", requests[index].Query, requests[index].Data)
		}
		return err
	})...))
}

// A retry that fails meanwhile would be stored again, because the window of the healthy shard passes.
func TestRetryIsAnsweredDuringOutageOfOtherShard(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	var retries []client.Request
	for index, c := range []struct{ columns, command, format, template string }{
		{"labels Map(String, UInt8)", "MODIFY COMMENT 'unchanged'", "TSV", "%v\t{'b':1,'a':2}\n"},
		{"unused String", "DROP COLUMN unused", "TSV", "%v\t\n"},
		{"`geo.city` String", "DROP COLUMN `geo.city`", "JSONEachRow", `{"id":%v,"geo":{"city":"Oslo"}}`},
	} {
		table := fmt.Sprint("t", index)
		nodes[0].Query(t, fmt.Sprintf("CREATE TABLE %s (id UInt8, %s) ENGINE = ReplicatedMergeTree ORDER BY id", table, c.columns))
		for id := range 16 {
			nodes[0].Insert(t, table, c.format, "", fmt.Appendf(nil, c.template, id))
		}
		nodes[0].Query(t, "ALTER TABLE "+table+" "+c.command)
		for _, id := range listShardIDs(t, nodes[0], table) {
			retries = append(retries, client.Request{Query: "INSERT INTO " + table + " FORMAT " + c.format, Data: fmt.Appendf(nil, c.template, id)})
		}
	}
	nodes[3].Kill()
	nodes[4].Kill()
	checkDuplicates(t, nodes[1], retries)
}

func TestInsertNeedsNoOtherShardAfterWindowOfAlter(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	const columns, template = "id UInt8, labels Map(String, UInt8)", "%v\t{'b':1,'a':2}\n"
	node := nodes[0]
	node.Query(t, "CREATE TABLE routing ("+columns+") ENGINE = ReplicatedMergeTree ORDER BY id")
	node.Query(t, "CREATE TABLE unaltered AS routing")
	node.Query(t, "CREATE TABLE altered ("+columns+", unused UInt8) ENGINE = ReplicatedMergeTree ORDER BY id SETTINGS replicated_deduplication_window_seconds = 1")
	node.Query(t, "INSERT INTO altered (id) SETTINGS insert_shard_id = 2 VALUES (100)")
	node.Query(t, "ALTER TABLE altered DROP COLUMN unused")
	for id := range 16 {
		node.Insert(t, "routing", "TSV", "", fmt.Appendf(nil, template, id))
	}
	ids := listShardIDs(t, node, "routing")
	clustertest.WaitUntil(t, "the catalog records the end of the window", func() error {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "catalog.log"))
		if err == nil && !bytes.Contains(content, []byte("deduplication window")) {
			return errors.New("catalog.log has no such entry")
		}
		return err
	})
	nodes[3].Kill()
	nodes[4].Kill()
	require.NoError(t, node.Restart(t.Context()))
	for _, table := range []string{"unaltered", "altered"} {
		for _, id := range ids {
			node.Insert(t, table, "TSV", "", fmt.Appendf(nil, template, id))
		}
		if actual := listShardIDs(t, node, table); len(actual) != len(ids) {
			t.Errorf("table %s has the IDs %v, expected %v", table, actual, ids)
		}
	}
}
