package ingest

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestRetryOfSelectedStatesIsDuplicate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE TABLE days (day UInt8, users AggregateFunction(uniqExact, UInt64), sketch AggregateFunction(uniqCombined, UInt64), "+
		"costs AggregateFunction(sumMap, Map(UInt64, UInt64))) ENGINE = AggregatingMergeTree ORDER BY day")
	buildInsert := func(value string) client.Request {
		return client.Request{Token: "backfill", Query: fmt.Sprintf("INSERT INTO days SELECT 1, uniqExactState(user), uniqCombinedState(user), "+
			"sumMapState(map(user, user)) FROM (SELECT toUInt64(%s) AS user FROM numbers(100))", value)}
	}
	node.MustExecuteWithRetries(t, buildInsert("number"))
	if !node.MustExecuteWithRetries(t, buildInsert("99 - number")).Duplicate {
		t.Error("the states of the same rows in another order are no duplicate")
	}
	if _, err := node.ExecuteWithRetries(t, buildInsert("100 - number")); !errcode.Is(err, errcode.IncorrectData) {
		t.Errorf("the states of other rows: error %v, expected code %d", err, errcode.IncorrectData)
	}

	// Through a Null table, such a retry writes a dropped partition again.
	node.Query(t, "CREATE TABLE partitioned (day UInt8, users AggregateFunction(uniqExact, UInt64)) PARTITION BY day ORDER BY day")
	node.Query(t, "CREATE TABLE input AS partitioned ENGINE = Null")
	node.Query(t, "CREATE MATERIALIZED VIEW input_view TO partitioned AS SELECT * FROM input")
	for _, value := range []string{"number", "19 - number"} {
		node.Query(t, "ALTER TABLE partitioned DROP PARTITION 1")
		node.MustExecuteWithRetries(t, client.Request{Token: "backfill", Query: fmt.Sprintf(
			"INSERT INTO input SELECT user %% 2, uniqExactState(user) FROM (SELECT toUInt64(%s) AS user FROM numbers(20)) GROUP BY 1", value)})
	}
	node.WaitForResult(t, "SELECT count(), uniqExactMerge(users) FROM partitioned", "2\t20")
}
