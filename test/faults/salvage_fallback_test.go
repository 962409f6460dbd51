package faults

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

var fallbackInFirstShard = ingest.Options{FallbackToken: "first", ShardID: 1}

func TestSalvageBetweenLookupAndCommitDoesNotDoubleFallbackRetry(t *testing.T) {
	t.Parallel()
	f, write := startWithLostInsert(t, fallbackInFirstShard), newBreakpoint(t)
	f.writeHook.Store(new(func(*shard.InsertRequest) { write.suspend() }))
	result := make(chan error, 1)
	go func() { result <- f.runInsert(writingNode, fallbackInFirstShard, "JSONEachRow", movedRow) }()
	f.shards[0].WaitUntil("the retry has finished its lookups", write.checkReached)
	f.shards[0].Start(0)
	f.requireRowCounts(2, 0)
	write.resume()
	require.NoError(t, <-result)
	f.requireRowCounts(2, 0)
}

func TestSalvageReplaysEqualInsertWithOtherFallbackToken(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	require.NoError(t, f.runInsert(writingNode, ingest.Options{FallbackToken: "second", ShardID: 1}, "JSONEachRow", movedRow))
	f.shards[0].Start(0)
	f.requireRowCounts(3, 0)
}

func TestSalvageDoesNotDoubleFallbackRetryWithOtherBytes(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	require.NoError(t, f.runInsert(writingNode, fallbackInFirstShard, "JSONEachRow", `{"c1": 6}`))
	f.requireRowCounts(2, 0)
	f.shards[0].Start(0)
	f.requireRowCounts(2, 0)
}

// Three lost inserts have equal values, and only the second is retried. The first is stored under the content ID that the others look up.
func TestSalvageReplaysEqualInsertsBesideFallbackRetry(t *testing.T) {
	t.Parallel()
	f := startRaceFixture(t, 2)
	zone := schema.Column{ID: 4, Name: "zone", Type: column.String, DefaultKind: schema.Default, Expression: "timezone()"}
	insertRow := func(token, row string) {
		require.NoError(t, f.runInsert(writingNode, ingest.Options{FallbackToken: token, ShardID: 1}, "JSONEachRow", row))
	}
	f.applyColumns(schema.Deduplication{})
	f.shards[0].Sync()
	f.shards[0].Stop(2)
	insertRow("first", movedRow)
	f.applyColumns(schema.Deduplication{}, zone)
	insertRow("second", movedRow)
	insertRow("third", movedRow)
	loseFirstReplica(f.shards[0])
	f.applyColumns(schema.Deduplication{DroppedColumns: []schema.Column{zone}, HasDroppedSessionDefault: true, DigestKeyID: 1}) // As in a table from cluster format version 4.
	require.NoError(t, f.runInsert(writingNode, ingest.Options{FallbackToken: "second", ShardID: 2}, "JSONEachRow", `{"c1": 6}`))
	f.shards[0].Start(0)
	f.requireRowCounts(2, 1)
}

func TestSalvageDoesNotDoubleFallbackRetryWithOtherBytesAndUserDefault(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	user := schema.Column{ID: 5, Name: "user", Type: column.String, DefaultKind: schema.Materialized, Expression: "currentUser()"}
	f.applyColumns(f.table.Load().Deduplication, user)
	require.NoError(t, f.runInsert(writingNode, fallbackInFirstShard, "JSONEachRow", `{"c1": 6}`))
	f.requireRowCounts(2, 0)
	f.shards[0].Start(0)
	f.requireRowCounts(2, 0)
}

func TestSalvageDoesNotDoubleFallbackRetryWithOtherBytesAndSkippedField(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	require.NoError(t, f.runInsert(writingNode, ingest.Options{FallbackToken: "first", ShardID: 2}, "JSONEachRow", `{"c1": 6, "unknown": 1}`))
	f.shards[0].Start(0)
	f.requireRowCounts(1, 1)
}

// The retry has a random origin ID, so no lookup that derives from the record of the lost attempt finds it.
func TestSalvageHoldsFallbackInsertThatPreviousReleaseCanHaveSavedAgain(t *testing.T) {
	t.Parallel()
	t.Run("before finalization", func(t *testing.T) { testSalvageOfFallbackInsertOfVersion3(t, false) })
	t.Run("after finalization", func(t *testing.T) { testSalvageOfFallbackInsertOfVersion3(t, true) })
}

func testSalvageOfFallbackInsertOfVersion3(t *testing.T, finalizesFirst bool) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2, Binary: clustertest.GetReleasedBinary(t)})
	cluster := f.Cluster
	f.Cluster, f.shardID = &clustertest.Cluster{Cluster: cluster.Cluster, Nodes: f.Nodes[:3]}, 1
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.query(holder, "CREATE TABLE amounts (id UInt8, r UInt64 DEFAULT rand64(), author String MATERIALIZED currentUser()) ENGINE = ReplicatedMergeTree ORDER BY id")
	const template = `INSERT INTO amounts SETTINGS insert_shard_id = 1, insert_fallback_token = '%d' FORMAT JSONEachRow {"id":%s%[1]d}`
	f.query(lagging, "SYSTEM SYNC REPLICA amounts")
	lagging.Kill()
	f.query(holder, fmt.Sprintf(template, 1, ""))
	f.waitForNoStagedFiles(holder)
	f.loseHolder(holder, erased, lagging)
	f.query(lagging, "SYSTEM DROP REPLICA '"+holder.Name+"'")
	f.query(lagging, "ALTER TABLE amounts DROP COLUMN r")
	f.query(lagging, fmt.Sprintf(template, 1, " "))
	for _, node := range cluster.Nodes {
		if node.Command[0] = clustertest.GetBinary(t); node != holder {
			require.NoError(t, node.Restart(t.Context()))
		}
	}
	if finalizesFirst {
		clustertest.WaitUntil(t, "the upgrade is finalized without the holder", func() error {
			result := clustertest.RunCommand(t, "upgrade", "finalize", "--config", f.ConfigPath, "--assume-lost", holder.Name)
			if result.ExitCode != 0 {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	f.startNodes(holder)
	holder.SyncBesideHeldInserts(t, "amounts")
	if rowCount := f.queryNumber(holder, "SELECT count() FROM amounts"); rowCount != 1 {
		t.Fatalf("%d rows, expected 1", rowCount)
	}
	cluster.FinalizeUpgrade(t)
	f.requireCommand("salvage list", 2, "Held: 1 insert")
}
