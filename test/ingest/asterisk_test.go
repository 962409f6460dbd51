package ingest_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// WRONG-216. The requests reach the node before it can fetch the ALTER that it has missed.
func TestAsteriskOnLaggingNodeHasAddedColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	for index, c := range []struct{ query, expected string }{
		{"SELECT * FROM %s FORMAT TSV", "1\t7"},
		{"SELECT * FROM (SELECT * FROM %s) ORDER BY id SETTINGS read_scope = 'replica' FORMAT TSV", "1\t7"},
		{"SELECT * FROM %s LIMIT 0 FORMAT TSVWithNames", "id\tadded"},
		{"SELECT * FROM %s WHERE 0 FORMAT TSVWithNames", "id\tadded"},
		{"SELECT * FROM %s WHERE id = 9 FORMAT TSVWithNames", "id\tadded"},
		{"DESCRIBE (SELECT * FROM %s) SETTINGS describe_compact_output = 1 FORMAT Values", "('id','UInt32'),('added','UInt8')"},
	} {
		t.Run(c.query, func(t *testing.T) {
			table := fmt.Sprint("t", index)
			admin.Query(t, "CREATE TABLE "+table+" (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
			admin.Query(t, "INSERT INTO "+table+" VALUES (1)")
			paused.WaitForResult(t, "SELECT count() FROM "+table, "1")
			pauseNode(t, paused)
			admin.Query(t, "ALTER TABLE "+table+" ADD COLUMN added UInt8 DEFAULT 7")
			resumeWithRequests(t, paused, map[string]string{fmt.Sprintf(c.query, table): c.expected})
		})
	}
}

// WRONG-216. No shard knows a Null table, and EXPLAIN reads none. The reference is the answer of the node that ran the DDL.
func TestLaggingNodePlansWithCurrentColumns(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	addColumn := []string{"ALTER TABLE %s ADD COLUMN added UInt8"}
	for index, c := range []struct {
		engine, query string
		changes       []string
	}{
		{"Null", "SELECT * FROM %s FORMAT TSVWithNames", addColumn},
		{"Null", "SELECT * FROM (SELECT * FROM %s) LIMIT 0 FORMAT TSVWithNames", addColumn},
		{"Null", "DESCRIBE (SELECT * FROM %s)", addColumn},
		{"Null", "EXPLAIN SELECT * FROM %s", addColumn},
		{"MergeTree ORDER BY id", "EXPLAIN SELECT * FROM %s", addColumn},
		{"Null", "SELECT * FROM %s FORMAT TSV", []string{"DROP TABLE %s", "CREATE TABLE %s (id String) ENGINE = MergeTree ORDER BY id", "INSERT INTO %s VALUES ('added')"}},
	} {
		t.Run(c.engine+"/"+c.query, func(t *testing.T) {
			table := fmt.Sprint("t", index)
			query := fmt.Sprintf(c.query, table)
			admin.Query(t, "CREATE TABLE "+table+" (id UInt32) ENGINE = "+c.engine)
			paused.WaitForResult(t, "SELECT count() FROM "+table, "0")
			pauseNode(t, paused)
			for _, change := range c.changes {
				admin.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf(change, table)})
			}
			expected := strings.TrimSpace(admin.MustExecuteWithRetries(t, client.Request{Query: query}).Text())
			require.Contains(t, expected, "added")
			resumeWithRequests(t, paused, map[string]string{query: expected})
		})
	}
}

func TestUnconfirmedNullTableIsMarkedStale(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	nodes[0].Query(t, "CREATE TABLE input (id UInt32) ENGINE = Null")
	request := client.Request{Query: "SELECT * FROM input FORMAT TSVWithNames"}
	clustertest.WaitUntil(t, "the result is not stale", func() error {
		if nodes[0].MustExecuteWithRetries(t, request).Stale {
			return errors.New("it is marked stale")
		}
		return nil
	})
	clustertest.KillNodes(nodes[1:]...)
	if result := nodes[0].MustExecuteWithRetries(t, request); result.Text() != "id" || !result.Stale {
		t.Fatalf("without a quorum: %q with Stale = %t, expected a stale header", result.Text(), result.Stale)
	}
	request.Settings = map[string]string{"select_sequential_consistency": "1"}
	if _, err := nodes[0].Execute(t, request); !client.IsRetryable(err) {
		t.Fatalf("with select_sequential_consistency = 1: error %v, expected a retryable one", err)
	}
}
