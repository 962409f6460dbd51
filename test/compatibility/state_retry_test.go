package compatibility

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRetryOfSelectedStatesIsDuplicateOnOtherRelease(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetVersion4Binary(t)})
	released, upgraded := cluster.Nodes[0], cluster.Nodes[1]
	upgraded.Command[0] = clustertest.GetBinary(t)
	require.NoError(t, upgraded.Restart(t.Context()))
	released.MustExecuteWithRetries(t, client.Request{
		Query: "CREATE TABLE IF NOT EXISTS days (day UInt8, users AggregateFunction(uniqExact, UInt64)) ENGINE = ReplicatedMergeTree ORDER BY day",
	})
	for day, test := range []struct {
		first, second *clustertest.Node
		token         string
	}{{released, upgraded, ""}, {released, upgraded, "a"}, {upgraded, released, ""}, {upgraded, released, "b"}} {
		request := client.Request{Token: test.token, Query: fmt.Sprintf("INSERT INTO days SELECT %d, uniqExactState(number) FROM numbers(20) ORDER BY ALL", day)}
		test.first.MustExecuteWithRetries(t, request)
		if !test.second.MustExecuteWithRetries(t, request).Duplicate {
			t.Errorf("day %d, token %q: the retry on %s is no duplicate", day, test.token, test.second.Name)
		}
	}
}
