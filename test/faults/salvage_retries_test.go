package faults

import (
	"fmt"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The omitted default has a part in selecting the shard, so its drop sends some retries to the other.
func TestSalvageDoesNotDoubleRetryInOtherShard(t *testing.T) {
	t.Parallel()
	const insertCount, retryCount = 24, 16
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, zone String DEFAULT timezone()) ORDER BY id")
	formatInsert := func(id int) string { return fmt.Sprintf(`INSERT INTO amounts FORMAT JSONEachRow {"id":%d}`, id) }
	lagging.Kill()
	for id := range insertCount {
		f.query(holder, formatInsert(id))
	}
	f.query(holder, "OPTIMIZE TABLE amounts FINAL") // One file then has inserts with and without a retry.
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN zone")
	for id := range retryCount {
		f.query(lagging, formatInsert(id*insertCount/retryCount))
	}
	f.startNodes(holder)
	f.query(holder, "SYSTEM SYNC REPLICA amounts")
	if actual, expected := f.query(holder, "SELECT count(), uniqExact(id) FROM amounts"), fmt.Sprintf("%d\t%[1]d", insertCount); actual != expected {
		t.Errorf("row count and distinct IDs %q, expected %q", actual, expected)
	}
	if actual := f.query(holder, "SELECT DISTINCT reason FROM system.detached_parts"); actual != "salvage-equal" {
		t.Errorf("reasons of the detached files %q, expected salvage-equal", actual)
	}
}

// Nothing shows that a lookup has been answered, so every trial can miss the race. Each still fails on any other violation.
func TestExpectedFailureRetryDuringSalvageIsDoubled(t *testing.T) {
	t.Parallel()
	const trialCount = 5
	isDoubled := false
	for trial := 0; trial < trialCount && !isDoubled; trial++ {
		t.Run(fmt.Sprint(trial), func(t *testing.T) { isDoubled = runRetriesDuringSalvage(t) })
	}
	if !isDoubled {
		t.Skipf("no row was doubled in %d trials: they missed the race, or the known issue is fixed", trialCount)
	}
}

// runRetriesDuringSalvage pauses shard 3, which holds the salvage and the retries after each has asked the other's shard.
func runRetriesDuringSalvage(t *testing.T) (isDoubled bool) {
	const insertCount = 24
	f := startFixture(t, localcluster.Options{Shards: 3})
	holder, erased, lagging, pausedNodes := f.Nodes[0], f.Nodes[1], f.Nodes[2], f.Nodes[6:]
	f.Cluster, f.shardID = &clustertest.Cluster{Cluster: f.Cluster.Cluster, Nodes: f.Nodes[:3]}, 1
	f.query(holder, "CREATE TABLE amounts (id UInt8, zone String DEFAULT timezone()) ORDER BY id")
	var inserts sync.WaitGroup
	defer inserts.Wait()
	startInserts := func(node *clustertest.Node) {
		for id := range insertCount {
			inserts.Go(func() {
				if _, err := node.ExecuteWithRetries(t, client.Request{Query: fmt.Sprintf(`INSERT INTO amounts FORMAT JSONEachRow {"id":%d}`, id)}); err != nil {
					t.Error(err)
				}
			})
		}
	}
	lagging.Kill()
	startInserts(holder)
	inserts.Wait()
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN zone")
	for _, node := range pausedNodes {
		require.NoError(t, node.Pause())
	}
	startInserts(lagging)
	f.startNodes(holder)
	holder.WaitForResult(t, "SELECT DISTINCT reason FROM system.detached_parts", "salvage-pending")
	for _, node := range pausedNodes {
		require.NoError(t, node.Resume())
	}
	inserts.Wait()
	f.query(holder, "SYSTEM SYNC REPLICA amounts")
	if idCount := f.queryNumber(holder, "SELECT uniqExact(id) FROM amounts"); idCount != insertCount {
		t.Fatalf("%d distinct IDs, expected %d", idCount, insertCount)
	}
	copyCount := f.queryNumber(holder, "SELECT count() AS copy_count FROM amounts GROUP BY id ORDER BY copy_count DESC LIMIT 1")
	if copyCount > 2 {
		t.Fatalf("a row has %d copies, expected at most the 2 of the known issue", copyCount)
	}
	return copyCount == 2
}

func TestExpectedFailureSalvageDoublesRetryAfterDropOfVaryingDefault(t *testing.T) {
	t.Parallel()
	f := startBesideHealthyShard(t)
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, v UInt8 DEFAULT toYear(now()) > 2000) ORDER BY id")
	const insert = `INSERT INTO amounts SETTINGS insert_shard_id = 1 FORMAT JSONEachRow {"id":1}`
	lagging.Kill()
	f.query(holder, insert)
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name)
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN v")
	f.query(lagging, insert)
	f.startNodes(holder)
	f.query(holder, "SYSTEM SYNC REPLICA amounts")
	if rowCount := f.queryNumber(holder, "SELECT count() FROM amounts"); rowCount != 2 {
		t.Errorf("%d rows, expected the 2 of the known issue; 1 is correct", rowCount)
	}
}
