package ingest_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// HANG-200, HANG-207 and HANG-300. The clients are more than the queues tolerate, whatever the speed of the machine.
func TestQueryFloodIsRefusedBeforeFanOutAndSparesInsertsAndDDL(t *testing.T) {
	const clientCount, insertCount, maxPairConnections = 400, 10, 5
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Coordinators: 1, NodeCores: 1})
	coordinator, replica := cluster.ListReplicas(1)[0], cluster.ListReplicas(2)[0]
	coordinator.Query(t, "CREATE TABLE ids (id UInt64) ENGINE = MergeTree ORDER BY id")
	coordinator.Query(t, "CREATE TABLE live (id UInt64) ENGINE = MergeTree ORDER BY id")
	for shard := 1; shard <= 2; shard++ {
		coordinator.Query(t, fmt.Sprintf("INSERT INTO ids SETTINGS insert_shard_id = %d SELECT number FROM numbers(30000)", shard))
	}
	const shortQuery = "SELECT countIf(cityHash64(toString(id)) > 0 AND id < 7) FROM ids WHERE cityHash64(toString(id + 1)) > 0 SETTINGS use_query_condition_cache = 0"
	queries := []string{shortQuery, "SELECT count() FROM ids WHERE id IN (" + strings.Repeat("0, 1, 2, 3, 4, 5, ", 300) + "6)"}
	coordinator.WaitForResult(t, shortQuery, "14")
	const startedSeries = "lodestone_scheduler_started_queries_total"
	countFragments := func() (count float64) {
		for _, node := range cluster.ListReplicas(2) {
			count += readMetric(t, node, startedSeries)
		}
		return count
	}
	firstFragmentCount := countFragments()

	countOutcomes := func(series string) (count float64) {
		for _, node := range cluster.Nodes {
			count += readMetric(t, node, series)
		}
		return count
	}
	var answeredCount, refusedCount atomic.Int64
	var clients sync.WaitGroup
	ctx, stopClients := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stopClients()
	for index := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				switch result, err := coordinator.Client.Query(t.Context(), queries[index%2]); {
				case errcode.Is(err, errcode.TooManySimultaneousQueries) && errcode.IsRetryable(err):
					refusedCount.Add(1)
					time.Sleep(200 * time.Millisecond)
				case err == nil && strings.TrimSpace(result) == "14":
					answeredCount.Add(1)
				default:
					t.Errorf("result %q and error %v, expected 14 or code 202", result, err)
					return
				}
			}
		})
	}
	clustertest.WaitUntil(t, "queries are refused", func() error {
		for _, stage := range []string{"parse", "plan"} {
			if count := countOutcomes(fmt.Sprintf("lodestone_refused_queries_total{stage=%q}", stage)); count < clientCount/4 {
				return fmt.Errorf("%v refusals at the stage %s", count, stage)
			}
		}
		return nil
	})
	for id := range insertCount { // Neither these nor the DELETE are repeated.
		replica.MustExecute(t, client.Request{Query: fmt.Sprintf("INSERT INTO live VALUES (%d)", id)})
	}
	_, err := coordinator.Execute(t, client.Request{Query: "DELETE FROM live WHERE id IN (SELECT id FROM ids WHERE id < 3)"})
	require.NoError(t, err)
	_, err = coordinator.Execute(t, client.Request{Query: "INSERT INTO live SELECT id FROM ids WHERE id = 99"})
	require.NoError(t, err)
	_, err = coordinator.Execute(t, client.Request{Query: "SELECT count() FROM system.processes"})
	require.NoError(t, err)
	stopClients()
	clients.Wait()

	// A refusal after the fan-out needs the overflow of a queue, and a further attempt a stall.
	const ownFragmentCount = 10 // Of the statements above.
	excusedCount := ownFragmentCount + countOutcomes(`lodestone_refused_queries_total{stage="queue"}`) + countOutcomes("lodestone_fragment_retries_total")
	if count := countFragments() - firstFragmentCount; answeredCount.Load() == 0 || count > float64(answeredCount.Load())+excusedCount {
		t.Errorf("shard 2 has run %v fragments for %d answered and %d refused queries, expected none for a refused one", count, answeredCount.Load(), refusedCount.Load())
	}
	if count, limit := countOutcomes("lodestone_peer_connections_total"), maxPairConnections*len(cluster.Nodes)*(len(cluster.Nodes)-1); count > float64(limit) {
		t.Errorf("the nodes have opened %v connections for %d answered queries, expected at most %d", count, answeredCount.Load(), limit)
	}
	coordinator.WaitForResult(t, "SELECT count() FROM live", fmt.Sprint(insertCount-3+2))
}
