package shards

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The old nodes never get the new cluster file, and one of them is down during the whole change.
func TestAddedShardSurvivesRollbackWipeAndColdStart(t *testing.T) {
	f := startFixture(t, localcluster.Options{Coordinators: 3, HasZones: true, Secure: true})
	f.keepClusterFile()
	f.repeatAndExtend(20)
	f.waitUntilHealthy()
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, f.SaveSnapshot(t.Context(), snapshotPath))
	clustertest.KillNodes(f.Nodes[2])

	f.waitForCommand("add-nodes --nodes 127.0.0.1@a,127.0.0.1@a,127.0.0.1@b", 1, "zone a has 2 of 3 nodes")
	f.waitForCommand("add-nodes --nodes 127.0.0.1,127.0.0.1,127.0.0.1", 1, "zone: is required")
	command := fmt.Sprint("add-nodes --nodes 127.0.0.1@a,127.0.0.1@b,127.0.0.1@c --base-port ", f.reservePorts(9))
	f.waitForCommand(command, 0, "--name s2r3")
	f.waitForCommand(command, 1, "has shard 2, which has not joined")
	f.WaitForAddedNodes(t)
	f.query("ALTER TABLE events ADD SHARDS")
	f.repeatAndExtend(40)

	clustertest.StartNodes(t, f.Nodes[2])
	f.node = f.Nodes[2]
	f.repeatAndExtend(60)
	f.waitUntilHealthy()
	require.NoError(t, f.RestoreSnapshot(t.Context(), snapshotPath))
	f.repeatAndExtend(80)
	f.waitUntilHealthy()
	f.wipeRegistry()
	f.repeatAndExtend(100)
	f.waitUntilHealthy()
	require.NoError(t, f.KillAllAndEraseCoordinators())
	require.NoError(t, f.StartAll(t.Context()))
	f.repeatAndExtend(120)
	f.query("ALTER TABLE events ADD COLUMN added UInt8")
	f.waitUntilHealthy()
}

func TestTableDoesNotGrowIntoDeadShard(t *testing.T) {
	t.Parallel() // It mostly waits for a timeout.
	f := startFixture(t, localcluster.Options{Shards: 3})
	f.GrowTo(t, 4)
	clustertest.KillNodes(f.ListReplicas(4)[1:]...)
	f.requireError(client.Request{Query: "ALTER TABLE events ADD SHARDS"}, "fewer than two nodes answer in shard 4")
	f.requireResult("SELECT shard_count FROM system.tables WHERE name = 'events'", "3")
}

// forkShard restores shard from its third replica, which is down. The first keeps its disk, and stays down.
func (f *fixture) forkShard(shard int) {
	f.t.Helper()
	replicas := f.ListReplicas(shard)
	clustertest.KillNodes(replicas[:2]...)
	require.NoError(f.t, replicas[1].Erase())
	f.wipeRegistry()
	clustertest.StartNodes(f.t, replicas[1:]...)
	f.waitForCommand("restore --assume-lost "+replicas[0].Name, 0, "")
}

// replayAndDiscardEqual repeats the replay, which another shard's replay or salvage can interrupt, until the table has expectedRowCount.
// expectedEqualCount says how many inserts are then held because another home has them.
func (f *fixture) replayAndDiscardEqual(expectedRowCount, expectedEqualCount int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "only equal inserts are held", func() error {
		_, output := f.runCommand("salvage replay --all")
		_, held, _ := strings.Cut(output, "Replayed: ")
		if equalCount := strings.Count(cmp.Or(held, output), " equal false "); equalCount > expectedEqualCount { // An operator would discard them.
			f.t.Fatalf("%d inserts are listed as equal, expected at most %d: %s", equalCount, expectedEqualCount, output)
		}
		if rowCount := f.query("SELECT count() FROM events"); rowCount != fmt.Sprint(expectedRowCount) || !strings.Contains(output, fmt.Sprintf("Held: %d insert", expectedEqualCount)) {
			return fmt.Errorf("the table has %s rows, expected %d: %s", rowCount, expectedRowCount, output)
		}
		return nil
	})
	f.waitForCommand("salvage discard --all --reason equal", 0, "")
	f.waitUntilHealthy()
}

// The retry has rewritten a dropped partition from other input bytes, so the files have two identities with one token.
func TestReplayWritesBothAttemptsOfMovedToken(t *testing.T) {
	f := startFixture(t, localcluster.Options{Shards: 3})
	replicas, id := f.ListReplicas(3), findMovedIDs(1, 3, 3, 4)[0]
	f.waitUntilHealthy()
	clustertest.KillNodes(replicas[2])
	f.insertRange("events", id, id+1)
	f.query("ALTER TABLE events DROP PARTITION 1")
	retry := buildInsert("events", id)
	retry.Query, retry.Data = "INSERT INTO events FORMAT CSV", bytes.ReplaceAll(retry.Data, []byte("\t"), []byte(","))
	f.node.MustExecuteWithRetries(t, retry)
	f.GrowTo(t, 4)
	f.query("ALTER TABLE events ADD SHARDS")
	f.forkShard(3)
	clustertest.StartNodes(t, replicas[0])
	f.waitForCommand("salvage list", 2, "Held: 2 inserts")
	if _, output := f.runCommand("salvage list"); strings.Contains(output, "equal") {
		t.Fatalf("an attempt is listed as equal, although no other shard has the token: %s", output)
	}
	f.waitForCommand("salvage replay --all", 0, "")
	f.requireResult("SELECT count(), uniqExact(half) FROM events", "2\t2")
}

// startWithLostTokens forks shard 3 without count inserts, whose tokens move to shard 4. The client repeats the first.
func startWithLostTokens(t *testing.T, count int) (f *fixture, replicas []*clustertest.Node, ids []int) {
	t.Helper()
	f = startFixture(t, localcluster.Options{Shards: 3})
	replicas, ids = f.ListReplicas(3), findMovedIDs(count, 3, 3, 4)
	f.waitUntilHealthy()
	clustertest.KillNodes(replicas[2])
	for _, id := range ids {
		f.insertRange("events", id, id+1)
	}
	f.GrowTo(t, 4)
	f.query("ALTER TABLE events ADD SHARDS")
	f.forkShard(3)
	f.insertRange("events", ids[0], ids[0]+1)
	return f, replicas, ids
}

// The only running replica of shard 3 has the abandoned branch, and so a token whose retry shard 4 has stored.
func TestStaleReadOfAbandonedBranchDoesNotDoubleMovedToken(t *testing.T) {
	f, replicas, _ := startWithLostTokens(t, 1)
	clustertest.KillNodes(replicas[1:]...)
	clustertest.StartNodes(t, replicas[0])
	const count, allowsStale = "SELECT count() FROM events", " SETTINGS fallback_to_stale_replicas_for_distributed_queries = 1"
	clustertest.WaitUntil(t, "the abandoned branch refuses the read", func() error {
		result, err := f.node.Execute(t, client.Request{Query: count + allowsStale})
		if err == nil {
			t.Fatalf("%s rows, expected a refusal", result.Text())
		}
		if strings.Contains(err.Error(), "lacks a forced restore") {
			return nil
		}
		return err
	})
	if actual := replicas[0].Query(t, count+allowsStale+", read_scope = 'replica'"); actual != "2" {
		t.Errorf("%s has %s rows, expected the 2 of the insert", replicas[0].Name, actual)
	}
	clustertest.StartNodes(t, replicas[1:]...)
	f.requireResult(count+allowsStale, "2")
}

// syncBesideHeldInserts waits until every node is in sync or holds inserts, and then for expectedStatus.
func (f *fixture) syncBesideHeldInserts(expectedStatus string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		node.SyncBesideHeldInserts(f.t, "events")
	}
	f.waitForCommand("status", 2, expectedStatus)
}

// A fork loses three inserts whose tokens then move. The client repeats two of them, of which a fork of the added shard loses one.
func TestSalvageHoldsMovedTokens(t *testing.T) {
	f, replicas, ids := startWithLostTokens(t, 3)
	clustertest.StartNodes(t, replicas[0])
	f.waitForCommand("salvage list --token "+buildInsert("", ids[1]).Token, 2, "moved")
	f.requireResult("SELECT count() FROM events", "2")

	added := f.ListReplicas(4)
	f.syncBesideHeldInserts("9 of 12 nodes are in sync")
	clustertest.KillNodes(added[2])
	f.insertRange("events", ids[2], ids[2]+1)
	f.forkShard(4)
	f.waitForCommand("salvage replay --all", 2, "shard 4 can have retries")
	clustertest.StartNodes(t, added[0])
	f.syncBesideHeldInserts("6 of 12 nodes are in sync")
	f.replayAndDiscardEqual(6, 2)
	for _, id := range ids {
		f.insertRange("events", id, id+1)
	}
	f.requireResult("SELECT count(), uniqExact(id) FROM events", "6\t3")
}

func TestAbandonedGrowthKeepsAndReportsRows(t *testing.T) {
	for _, shardCount := range []int{2, 3} {
		t.Run(fmt.Sprint("shardCount=", shardCount), func(t *testing.T) { testAbandonedGrowth(t, shardCount) })
	}
}

// The only disk of the first shard that is left has missed the added shard, whose nodes are down when the operator gives up DDL.
// The next ADD SHARDS sets shardCount.
func testAbandonedGrowth(t *testing.T, shardCount int) {
	f := startFixture(t, localcluster.Options{})
	f.keepClusterFile()
	f.repeatAndExtend(20)
	f.waitUntilHealthy()
	clustertest.KillNodes(f.Nodes[2])
	f.GrowTo(t, 2)
	f.query("ALTER TABLE events ADD SHARDS")
	idsOfThirdShard := findMovedIDs(60, 2, 2, 3) // A growth to 3 selects them whatever the original count is.
	movedIDs := slices.DeleteFunc(findMovedIDs(60, 1, 1, 2), func(id int) bool { return id < 20 || !slices.Contains(idsOfThirdShard, id) })[:2]
	for _, id := range movedIDs {
		f.insertRange("events", id, id+1)
	}
	require.NoError(t, errors.Join(f.KillAllAndEraseCoordinators(), f.Nodes[0].Erase(), f.Nodes[1].Erase(), f.StartCoordinators(t.Context())))
	clustertest.StartNodes(t, f.ListReplicas(1)...)
	f.waitForCommand("restore --assume-lost s1r1 --assume-lost s1r2 --abandon-ddl", 0, "")
	f.requireInserts("events", 20)
	f.insertRange("events", movedIDs[0], movedIDs[0]+1) // The first shard is its home again.

	clustertest.StartNodes(t, f.ListReplicas(2)...)
	f.waitForCommand("restore --abandon-ddl --address s2r1", 0, "")
	f.waitForCommand("status", 2, "an added shard whose DDL was given up")
	if shardCount > 2 {
		f.GrowTo(t, shardCount)
	}
	f.query("ALTER TABLE events ADD SHARDS")
	const countRows = "SELECT count(), uniqExact(id) FROM events SETTINGS select_sequential_consistency = 1"
	f.requireResult("SELECT count(), uniqExact(id) FROM events", "42\t21")
	f.waitForCommand("salvage list --token "+buildInsert("", movedIDs[1]).Token, 2, "moved")
	f.requireError(client.Request{Query: countRows}, "lodestone salvage list")
	f.replayAndDiscardEqual(44, 1)
	f.requireResult(countRows, "44\t22")
	f.insertRange("events", 0, 20)
	for _, id := range movedIDs {
		f.insertRange("events", id, id+1)
	}
	f.requireResult(countRows, "44\t22")
	f.waitUntilHealthy()
}

// The operator has asked to keep the rows, which then wait in salvage. A result without them would lack the whole shard.
func TestReadsWaitForRowsThatFromPartsHasHandedToSalvage(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.insertRange("events", 0, 20)
	f.GrowTo(t, 2)
	f.query("ALTER TABLE events ADD SHARDS")
	replicas := f.ListReplicas(1)
	for range 2 {
		f.insertRange("events", 0, 20) // A moved token waits until the catalog has recorded the previous restore.
		f.waitUntilHealthy()
		clustertest.KillNodes(replicas...)
		for _, replica := range replicas {
			require.NoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "journal")))
		}
		f.wipeRegistry()
		clustertest.StartNodes(t, replicas...)
		f.waitForCommand("restore --from-parts --keep-unproven", 0, "")
		f.query("INSERT INTO events SETTINGS insert_deduplication_token = 'later' VALUES (1000, 0)")
	}
	f.waitForCommand("salvage list", 2, "moved")
	const countRows = "SELECT count() FROM events WHERE id < 20"
	f.requireError(client.Request{Query: countRows}, "lodestone salvage list")
	if !f.node.MustExecuteWithRetries(t, client.Request{Query: countRows + " SETTINGS fallback_to_stale_replicas_for_distributed_queries = 1"}).Stale {
		t.Error("the result of a read that accepts stale data is not marked")
	}
	f.waitForCommand("salvage replay --all", 0, "")
	f.requireResult(countRows, "40")
}

// The second forced restore adopts the disk that the first has given up, after a retry has reached the added shard.
func TestSecondForcedRestoreListsMovedTokens(t *testing.T) {
	f, replicas, _ := startWithLostTokens(t, 2)

	clustertest.KillNodes(replicas[1:]...)
	require.NoError(t, errors.Join(replicas[1].Erase(), replicas[2].Erase()))
	f.wipeRegistry()
	clustertest.StartNodes(t, replicas...)
	f.waitForCommand(fmt.Sprintf("restore --assume-lost %s --assume-lost %s", replicas[1].Name, replicas[2].Name), 3, "can have been stored again in another shard")
	f.waitForCommand("restore --table default.events --omit-unproven 0 --keep-unproven", 0, "")
	f.replayAndDiscardEqual(4, 1)
	f.requireResult("SELECT count(), uniqExact(id) FROM events", "4\t2")
}
