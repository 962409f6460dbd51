package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

const shardStatesQuery = "SELECT groupArray(state) FROM system.shards WHERE table = 'events'"

func (f *fixture) alterTable(command string) {
	f.t.Helper()
	f.Nodes[0].Query(f.t, "ALTER TABLE "+table+" "+command)
}

func (f *fixture) requireRefusal(node *clustertest.Node, request client.Request, expectedTexts ...string) {
	f.t.Helper()
	_, err := node.Execute(f.t, request)
	require.Contains(f.t, fmt.Sprint(err), expectedTexts...)
}

// createInsert names no shard if shardID is 0.
func createInsert(batch, shardID int) client.Request {
	query := fmt.Sprintf("INSERT INTO %s SETTINGS insert_shard_id = %d FORMAT CSV", table, shardID)
	return client.Request{Query: query, Token: fmt.Sprint(batch), Data: formatBatch(batch)}
}

// repeatBatches sends every batch again through node.
func (f *fixture) repeatBatches(node *clustertest.Node) {
	for batch := range f.batchCount {
		node.MustExecuteWithRetries(f.t, createInsert(batch, 0))
	}
}

func (f *fixture) countShardRows(shard int) string {
	return f.Nodes[3*shard-1].Query(f.t, "SELECT count() FROM "+table+" SETTINGS read_scope = 'replica'")
}

// runUnderLoad calls change while each node sends every batch twice and checks a query. None of them may fail.
func (f *fixture) runUnderLoad(change func()) {
	var sentCount, savedCount atomic.Int64
	sentCount.Store(int64(f.batchCount))
	savedCount.Store(int64(f.batchCount))
	runStep := func(node, other *clustertest.Node) error {
		request := createInsert(int(sentCount.Add(1)-1), 0)
		if _, err := node.Execute(f.t, request); err != nil {
			return err
		}
		minimumRowCount := savedCount.Add(1) * batchRowCount
		if _, err := other.Execute(f.t, request); err != nil {
			return err
		}
		result, err := other.Execute(f.t, client.Request{Query: "SELECT count(), uniqExact(id) FROM " + table + " SETTINGS select_sequential_consistency = 1"})
		var rowCount, idCount int64
		if err == nil {
			_, err = fmt.Sscan(result.Text(), &rowCount, &idCount)
		}
		if err == nil && (rowCount != idCount || rowCount < minimumRowCount) {
			return fmt.Errorf("%d rows with %d IDs, expected at least %d distinct ones", rowCount, idCount, minimumRowCount)
		}
		return err
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	for index, node := range f.Nodes {
		other := f.Nodes[(index+4)%len(f.Nodes)]
		clients.Go(func() {
			for isLast := false; !isLast; {
				isLast = ctx.Err() != nil
				if err := runStep(node, other); err != nil {
					f.t.Errorf("%s and %s: %v", node.Name, other.Name, err)
					return
				}
			}
		})
	}
	defer func() {
		cancel()
		clients.Wait()
		f.batchCount = int(sentCount.Load())
	}()
	change()
}

func TestShardsAreAddedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	for shardCount := 2; shardCount <= 3; shardCount++ {
		f.AddShard(t)
		f.runUnderLoad(func() { f.alterTable(fmt.Sprint("MODIFY SHARD COUNT ", shardCount)) })
		f.runUnderLoad(func() { f.alterTable(fmt.Sprint("CLOSE SHARD ", shardCount-1)) })
		if t.Failed() || f.countShardRows(shardCount) == "0" {
			t.Fatalf("a client has failed, or shard %d has no rows", shardCount)
		}
	}
	requireEqual(t, f.Nodes[8].Query(t, "SELECT groupArray(state), groupArray(is_home) FROM system.shards"), "['closed','closed','open']\t[1,0,0]")
	f.verifyContent()
	f.waitForStatus("the added shards vote", func(s admin.ClusterStatus) bool { return s.Health == admin.Healthy && s.Tables[0].ShardCount == 3 })

	f.wipeRegistry()
	requireExit(t, f.runCommand("restore"), 0, "Checked 4 registries")
	f.verifyContent()

	f.KillAll()
	require.NoError(t, f.StartAll(t.Context()))
	f.repeatBatches(f.Nodes[4])
	f.verifyContent()

	f.alterTable("ON CLUSTER main FREEZE WITH NAME 'grown'")
	f.Nodes[0].Query(t, "TRUNCATE TABLE "+table)
	for range 2 {
		f.alterTable("ON CLUSTER main ATTACH BACKUP 'grown'")
	}
	f.repeatBatches(f.Nodes[7])
	f.verifyContent()

	f.waitForHealth(admin.Healthy)
	f.killShard(1)
	f.Nodes[3].MustExecuteWithRetries(t, client.Request{Query: "CREATE DATABASE without_the_first_shard"})
}

func TestClosedShardTakesOnlyRetries(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	node, named := f.Nodes[0], createInsert(f.batchCount, 1)
	f.alterTable("CLOSE SHARD 2")
	f.repeatBatches(f.Nodes[3])
	node.MustExecute(t, named)
	f.batchCount++
	f.requireRefusal(node, client.Request{Query: "ALTER TABLE " + table + " CLOSE SHARD 1"}, "must stay open")
	f.alterTable("CLOSE SHARD 1, OPEN SHARD 2")
	rowCount := f.countShardRows(1)
	node.MustExecute(t, named)
	node.MustExecute(t, createInsert(0, 0))
	f.requireRefusal(node, createInsert(f.batchCount, 1), "closed to new rows")
	f.insertBatches(12)
	f.verifyContent()
	requireEqual(t, f.countShardRows(1), rowCount)
	f.alterTable("OPEN SHARD 1")
	node.MustExecute(t, createInsert(f.batchCount, 1))
	f.batchCount++
	f.verifyContent()
}

func TestAdditionNeedsTheNewFileAndNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	outdated, outdatedPath := f.Nodes[2], filepath.Join(f.Directory, "outdated.toml")
	copyClusterFile := func() {
		data, err := os.ReadFile(f.ConfigPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(outdatedPath, data, 0o600))
	}
	copyClusterFile()
	outdated.Command[slices.Index(outdated.Command, f.ConfigPath)] = outdatedPath
	require.NoError(t, errors.Join(outdated.Terminate(), outdated.Start(t.Context())))
	// An added shard has to log more operations than one entry holds.
	f.alterTable(strings.Repeat("DROP PARTITION 20260101, ", 1001) + "DROP PARTITION 20260102")

	addition := client.Request{Query: "ALTER TABLE " + table + " MODIFY SHARD COUNT 2 SETTINGS distributed_ddl_task_timeout = 3"}
	f.requireRefusal(f.Nodes[0], addition, "no shard was added", "node s1r1 lists 1 of 2")
	f.AppendShard(t)
	f.requireRefusal(f.Nodes[0], addition, "no shard was added", "node s1r3 lists 1 of 2")
	outdated.Kill()
	f.requireRefusal(f.Nodes[0], addition, "no shard was added", "shard 2", "s2r1")
	requireEqual(t, f.Nodes[0].Query(t, shardStatesQuery), "['open']")
	f.verifyContent()

	for _, node := range f.GetReplicas(2) {
		require.NoError(t, node.Start(t.Context()))
	}
	f.Nodes[3].MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE " + table + " MODIFY SHARD COUNT 2"})
	f.alterTable("CLOSE SHARD 1")
	f.verifyContent()
	require.NoError(t, outdated.Start(t.Context()))
	f.waitForProblem("node s1r3 lists 1 of 2")
	f.requireRefusal(outdated, client.Request{Query: contentQuery}, "the cluster file lacks shards")
	f.requireRefusal(outdated, client.Request{Query: "ALTER TABLE " + table + " ON CLUSTER main FREEZE"}, "the cluster file lacks shards")
	requireExit(t, f.runCommand("status", "--address", outdated.Name), 3, "Copy the newest cluster file")
	requireExit(t, f.runCommand("restore", "--dry-run", "--address", outdated.Name), 3)
	copyClusterFile()
	f.verifyContent()
	f.waitForHealth(admin.Healthy)
}

func TestInterruptedAdditionFinishesByItself(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2, Restore: config.RestoreManual})
	f.AddShard(t)
	// Without its registry, shard 2 logs nothing.
	_, err := f.WipeRegistry(t.Context(), f.Nodes[3].Query(t, "SELECT registry_path FROM system.replicas"))
	require.NoError(t, err)
	addition := client.Request{Query: "ALTER TABLE " + table + " MODIFY SHARD COUNT 3 SETTINGS distributed_ddl_task_timeout = 2"}
	clustertest.WaitUntil(t, "only shard 2 is pending", func() error {
		if _, err := f.Nodes[0].Execute(t, addition); !strings.Contains(fmt.Sprint(err), "pending in shard 2,") {
			return fmt.Errorf("the statement ended with %w", err)
		}
		return nil
	})
	f.Nodes[0].Kill()
	f.requireRefusal(f.Nodes[6], createInsert(f.batchCount, 3), "has not recorded")
	f.Nodes[6].MustExecuteWithRetries(t, createInsert(f.batchCount, 0))
	f.batchCount++
	requireEqual(t, f.Nodes[6].Query(t, "SELECT (SELECT count() FROM system.parts) + (SELECT count() FROM system.pending_parts)"), "0")
	requireEqual(t, f.Nodes[6].Query(t, shardStatesQuery), "['open','open','joining']")
	f.waitForProblem("the added shards [3] take no rows yet")

	f.KillAll()
	require.NoError(t, f.StartAll(t.Context()))
	requireExit(t, f.runCommand("restore"), 0)
	f.Nodes[6].WaitForResult(t, shardStatesQuery, "['open','open','open']")
	f.repeatBatches(f.Nodes[6])
	f.Nodes[6].MustExecuteWithRetries(t, createInsert(f.batchCount, 3))
	f.batchCount++
	f.alterTable("MODIFY SHARD COUNT 3")
	f.verifyContent()
}

func TestReplicaFromBeforeAdditionCountsNoInsertTwice(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	lagging := f.Nodes[2]
	lagging.Query(t, "SYSTEM SYNC REPLICA "+table)
	lagging.Kill()
	f.AddShard(t)
	f.alterTable("MODIFY SHARD COUNT 2")
	f.alterTable("CLOSE SHARD 1")
	f.Nodes[0].Query(t, "TRUNCATE TABLE "+table)
	f.repeatBatches(f.Nodes[3])
	f.verifyContent()
	f.killShard(1)
	require.NoError(t, lagging.Start(t.Context()))
	for _, node := range []*clustertest.Node{lagging, f.Nodes[3]} {
		node.WaitForResult(t, shardStatesQuery, "['closed','open']")
		staleQuery := contentQuery + " SETTINGS fallback_to_stale_replicas_for_distributed_queries = 1"
		f.requireRefusal(node, client.Request{Query: staleQuery}, "has not applied a drop")
	}
}

func TestInsertWithoutTokenCountsOnceAcrossAddition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.Nodes[0].Query(t, "CREATE TABLE ads.clicks (id UInt64) ENGINE = ReplicatedMergeTree ORDER BY id")
	inserts := []string{"INSERT INTO ads.clicks (id) VALUES (1)", "INSERT INTO ads.clicks VALUES (2, 'routed by the original column')"}
	f.Nodes[0].Query(t, inserts[0])
	f.Nodes[0].Query(t, "ALTER TABLE ads.clicks ADD COLUMN label String")
	f.Nodes[0].Query(t, inserts[1])
	f.AddShard(t)
	f.Nodes[0].Query(t, "ALTER TABLE ads.clicks MODIFY SHARD COUNT 2")
	f.Nodes[0].Query(t, "ALTER TABLE ads.clicks CLOSE SHARD 1")
	for _, insert := range inserts {
		f.Nodes[3].Query(t, insert)
	}
	requireEqual(t, f.Nodes[3].Query(t, "SELECT count() FROM ads.clicks"), "2")
	requireEqual(t, f.Nodes[3].Query(t, shardStatesQuery), "['open']")
	f.verifyContent()
}

func TestRepeatOfAbandonedAdditionReturnsItsRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	lagging, erased := f.Nodes[0], f.Nodes[1]
	lagging.Query(t, "SYSTEM SYNC REPLICA "+table)
	lagging.Kill()
	f.AddShard(t)
	for _, command := range []string{"MODIFY SHARD COUNT 2", "CLOSE SHARD 1"} {
		f.Nodes[3].Query(t, "ALTER TABLE "+table+" "+command)
	}
	for range 2 {
		f.Nodes[3].MustExecuteWithRetries(t, createInsert(f.batchCount, 0))
		f.batchCount++
	}
	f.killShard(1)
	f.killShard(2)
	f.wipeRegistry()
	require.NoError(t, errors.Join(erased.Erase(), erased.Start(t.Context()), lagging.Start(t.Context())))
	requireExit(t, f.runCommand("restore", "--assume-lost", "s1r3,s2r1,s2r2,s2r3", "--abandon-ddl"), 0)
	requireEqual(t, lagging.Query(t, shardStatesQuery), "['open']")
	lagging.MustExecuteWithRetries(t, createInsert(f.batchCount-1, 0))

	require.NoError(t, f.StartAll(t.Context()))
	requireExit(t, f.runCommand("restore", "--abandon-ddl", "--address", lagging.Name), 0, "MODIFY SHARD COUNT 2")
	f.alterTable("MODIFY SHARD COUNT 2")
	f.verifyContent()
	f.repeatBatches(lagging)
	f.verifyContent()
}
