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
}
