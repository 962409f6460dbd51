package rollups

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// LOSS-946: the rows of the inserts that ran during the archive of such a statement were derived again, or not at all.
func TestChangeOfViewKeepsRowsThatQueriesHaveReturned(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node, writer := cluster.Nodes[0], cluster.Nodes[1]
	for _, statement := range []string{
		"DROP VIEW costs", "ALTER TABLE costs MODIFY QUERY SELECT id, cost * 2 AS cost FROM source",
		"ALTER TABLE target MODIFY COLUMN currency DEFAULT 'EUR'",
	} {
		runAll(t, node, "DROP VIEW IF EXISTS costs", "DROP TABLE IF EXISTS target", "DROP TABLE IF EXISTS source",
			"CREATE TABLE source (id UInt64, cost UInt64) ENGINE = MergeTree ORDER BY id",
			"CREATE TABLE target (id UInt64, cost UInt64, currency String DEFAULT 'USD') ENGINE = MergeTree ORDER BY id",
			"CREATE MATERIALIZED VIEW costs TO target AS SELECT id, cost FROM source")
		running, stop := context.WithCancel(t.Context())
		statementErrors := make(chan error, 1)
		returnedRows := map[string]bool{}
		for id := 0; running.Err() == nil; id++ {
			if id == 3 {
				go func() {
					defer stop()
					_, err := node.ExecuteWithRetries(t, client.Request{Query: statement})
					statementErrors <- err
				}()
			}
			runAll(t, writer, fmt.Sprintf("INSERT INTO source SETTINGS insert_deduplication_token = '%d' VALUES (%[1]d, 100)", id))
			returnedRows[runQuery(t, writer, fmt.Sprintf("SELECT * FROM target WHERE id = %d SETTINGS select_sequential_consistency = 1", id))] = true
		}
		stop()
		require.NoError(t, <-statementErrors)
		delete(returnedRows, "")
		for row := range strings.SplitSeq(runQuery(t, node, "SELECT * FROM target SETTINGS select_sequential_consistency = 1"), ", ") {
			delete(returnedRows, row)
		}
		if len(returnedRows) > 0 {
			t.Errorf("%s has removed or changed the returned rows %v", statement, returnedRows)
		}
	}
}

// WRONG-948: neither statement was recognized as a change of what the view reads.
func TestChangeOfSourceKeepsEarlierRowsOfView(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, c := range []struct{ columns, selected, values, command, expected string }{
		{"price Tuple(net UInt32)", "price.net", "tuple(5)", "ADD COLUMN `price.net` UInt32 DEFAULT 99", "5"},
		{"price Tuple(net UInt32), `price.net` UInt32", "price.net", "tuple(5), 7", "DROP COLUMN `price.net`", "7"},
		{"items Nested(id UInt32)", "toString(items)", "[7]", "ADD COLUMN items.price Array(UInt32)", "[(7)]"},
		{"`a\\\\b` UInt32", "hex(`a\\\\b`)", "4", "MODIFY COLUMN `a\\\\b` Float64", "04"},
	} {
		runAll(t, node, fmt.Sprintf("CREATE TABLE source%d (id UInt32, %s) ENGINE = MergeTree ORDER BY id", index, c.columns),
			fmt.Sprintf("CREATE MATERIALIZED VIEW target%d ENGINE = MergeTree ORDER BY id AS SELECT id, %s AS value FROM source%[1]d", index, c.selected),
			fmt.Sprintf("INSERT INTO source%d VALUES (1, %s)", index, c.values), fmt.Sprintf("ALTER TABLE source%d %s", index, c.command))
		expectResult(t, node, fmt.Sprintf("SELECT value FROM target%d", index), c.expected)
	}
	runAll(t, node, "CREATE TABLE prices (items Nested(price Float32)) ENGINE = MergeTree ORDER BY tuple()",
		"CREATE MATERIALIZED VIEW texts ENGINE = MergeTree ORDER BY tuple() AS SELECT toString(items) AS value FROM prices")
	expectErrors(t, node, map[string]string{"ALTER TABLE prices MODIFY COLUMN items.price Array(Float64)": "would break the materialized view"})
}

// LOSS-946: each statement takes the seal that the others wait for.
func TestConcurrentDropsOfViewsSucceed(t *testing.T) {
	const viewCount = 12
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	runAll(t, nodes[0], "CREATE TABLE source (id UInt8) ENGINE = MergeTree ORDER BY id", "CREATE TABLE target AS source")
	for index := range viewCount {
		runAll(t, nodes[0], fmt.Sprintf("CREATE MATERIALIZED VIEW v%d TO target AS SELECT id FROM source", index))
	}
	require.NoError(t, errors.Join(wait.RunAll(viewCount, viewCount, func(index int) error {
		for attempt := 1; ; attempt++ { // A loaded machine can cause other retryable errors.
			_, err := nodes[index%len(nodes)].Execute(t, client.Request{Query: fmt.Sprint("DROP VIEW IF EXISTS v", index)})
			if !errcode.IsRetryable(err) || strings.Contains(err.Error(), "other statements keep changing") || attempt == 10 {
				return err
			}
		}
	})...))
}
