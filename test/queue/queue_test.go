package queue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

func TestRetriesCountOnceAndConflictsAreKept(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.save("earlier", 1, 2)
	f.save("reused", 3)
	f.killHome()
	f.enqueue("earlier", 1, 2)
	f.enqueue("reused", 4, 5)
	f.enqueue("new", 6, 7)
	if result := f.Nodes[4].MustExecuteWithRetries(t, buildInsert("events", "new", 6, 7)); !result.Queued {
		t.Fatal("the retry through another node was not queued")
	}
	if rowCount := f.query("SELECT sum(rows) FROM system.parts WHERE table = 'events'"); rowCount != "0" {
		t.Fatalf("system.parts of shard 1 has %s rows, expected 0", rowCount)
	}
	if rowCount := f.query(selectQueuedRows); rowCount != "6" && rowCount != "8" { // The retry can have met a busy shard, and taken the other.
		t.Fatalf("%s rows are queued, expected 6 or 8", rowCount)
	}
	if _, err := f.node.Execute(t, buildInsert("events", "reused", 3)); err != nil && !client.IsRetryable(err) {
		t.Fatalf("the retry of the insert that the home has gets the permanent error %v", err)
	}
	f.waitForStatus("INSERT QUEUE ROWS SIZE default.events")
	if result := f.node.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM events SETTINGS skip_unavailable_shards = 1"}); !result.Stale || result.Text() != "0" {
		t.Fatalf("a read without the home has %q rows and stale %t, expected 0 and true", result.Text(), result.Stale)
	}

	f.startNodes(f.home...)
	f.requireResult(selectBatches, "earlier\t[1,2]\nnew\t[6,7]\nreused\t[3]")
	f.requireResult(selectBatches+" SETTINGS read_rejected_inserts = 1", "reused\t[4,5]")
	f.query("CREATE DICTIONARY saved (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(QUERY 'SELECT id FROM events')) LAYOUT(HASHED()) LIFETIME(0)")
	f.requireResult("SELECT id, dictHas('saved', id), dictHas('saved', id - 2) FROM events ORDER BY id SETTINGS read_rejected_inserts = 1", "4\t0\t1\n5\t0\t1")
	f.requireResult("SELECT dictHas('saved', 3), dictHas('saved', 4)", "1\t0")
	f.query("DROP DICTIONARY saved")
	f.waitForStatus("2 acknowledged rows are kept outside the table")
	f.query("INSERT INTO events SELECT * FROM events SETTINGS read_rejected_inserts = 1")
	f.query("ALTER TABLE events DROP PARTITION ID 'rejected'")
	f.waitForStatus("is HEALTHY")
	f.save("new", 6, 7)
	f.requireResult(selectBatches, "earlier\t[1,2]\nnew\t[6,7]\nreused\t[3,4,5]")
	f.node.WaitForResult(t, selectQueuedRows, "0")
}

func TestDDLAppliesToQueuedRows(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("ALTER TABLE events ADD COLUMN unused UInt64, ADD COLUMN weight UInt64 DEFAULT 10")
	f.killHome()
	f.enqueue("truncated", 1, 2)
	f.commitDDL("TRUNCATE TABLE events")
	f.enqueue("dropped", 3, 4)
	f.commitDDL("ALTER TABLE events DROP PARTITION 0")
	f.commitDDL("ALTER TABLE events DROP COLUMN unused")
	f.enqueue("kept", 7, 8)
	f.requireError(client.Request{Query: "ALTER TABLE events DETACH PARTITION 0 SETTINGS distributed_ddl_task_timeout = 1"}, errcode.TableIsReadOnly, "must first be delivered")
	f.startNodes(f.home...)
	f.requireResult(selectBatches, "dropped\t[3]\nkept\t[7,8]")
	f.requireResult("SELECT sum(weight) FROM events", "30")
	f.save("dropped", 3, 4)
	f.requireResult("SELECT arraySort(groupArray(id)) FROM events WHERE batch = 'dropped'", "[3,4]")
}

// The frozen leader has the first attempt of each insert in its sockets. It must not write that after the drop.
func TestAbandonedAttemptDoesNotUndoDrop(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.save("before", 1)
	for _, node := range f.home {
		require.NoError(t, node.Pause())
	}
	large := buildInsert("events", "large", 2)
	large.Data = []byte(strings.Repeat(string(large.Data), 100_000))
	if !f.Nodes[3].MustExecuteWithRetries(t, large).Queued {
		t.Fatal("the large insert was not queued")
	}
	f.enqueue("small", 3, 4)
	f.commitDDL("ALTER TABLE events DROP PARTITION 0")
	for _, node := range f.home {
		require.NoError(t, node.Resume())
	}
	f.query("SYSTEM SYNC REPLICA ON CLUSTER default events")
	f.requireResult(selectBatches, "before\t[1]\nsmall\t[3]")
}

func TestNothingIsQueuedAroundDamagedRegistry(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	path := f.home[0].Query(t, "SELECT registry_path FROM system.replicas WHERE table = 'events'")
	f.killHome()
	f.enqueue("before", 1, 2)
	for _, prefix := range []string{path, ""} {
		_, err := f.WipeRegistry(t.Context(), prefix)
		require.NoError(t, err)
		f.requireError(buildInsert("events", "after", 3), errcode.TableIsReadOnly, "not queued without a valid registry")
	}
	for _, node := range f.Nodes[:6] {
		node.Kill()
	}
	f.startNodes(f.Nodes...)
	f.requireResult(selectBatches, "before\t[1,2]")
}

func TestViewCountsQueuedInsertOnce(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY batch AS SELECT batch, count() AS total FROM events GROUP BY batch")
	const selectTotals = "SELECT batch, sum(total) FROM totals GROUP BY batch ORDER BY batch"
	f.save("earlier", 1, 2)
	f.killHome()
	f.enqueue("earlier", 1, 2)
	f.enqueue("new", 3, 4, 5)
	f.startNodes(f.home...)
	f.query("ALTER TABLE events DROP PARTITION 1")
	f.requireResult(selectTotals, "earlier\t2\nnew\t3")
	f.requireResult(selectBatches, "earlier\t[2]\nnew\t[4]")
}

// Otherwise a retry could reach the home between the DELETE and the delivery.
func TestDeleteWaitsForQueuedRows(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	const statement = "DELETE FROM events WHERE batch = 'wholly' OR id = 1"
	f.killHome()
	f.enqueue("partly", 1, 2, 3, 4)
	f.enqueue("wholly", 5, 6)
	// Two replicas could store the condition, but one with an empty disk completes no quorum.
	require.NoError(t, f.home[1].Erase())
	f.startNodes(f.home[:2]...)
	f.requireError(client.Request{Query: statement, Settings: map[string]string{"distributed_ddl_task_timeout": "3"}}, errcode.TableIsReadOnly, "nothing was deleted")
	f.startNodes(f.home[2])
	f.query(statement)
	f.save("wholly", 5, 6)
	f.requireResult(selectBatches, "partly\t[2,3,4]")
}

// An expiry does not wait for the queue, so the delivery applies it, as it does a DELETE that is concurrent with the insert.
func TestDeliveryAppliesDeletes(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("ALTER TABLE events MODIFY TTL toDateTime(if(id IN (1, 2, 5, 6), 1000000000, 4000000000))")
	f.killHome()
	f.enqueue("partly", 1, 2, 3, 4)
	f.enqueue("wholly", 5, 6)
	f.query("INSERT INTO events SETTINGS insert_shard_id = 1, insert_deduplication_token = 'direct' VALUES ('direct', 1), ('direct', 3)")
	for _, node := range f.Nodes[:3*(homeShard-1)] {
		node.WaitForResult(t, "SELECT (SELECT count() FROM system.mutations), sum(pending_operations) FROM system.replicas", "1\t0")
	}
	f.enqueue("later", 1, 3)
	f.startNodes(f.home...)
	const expected = "direct\t[3]\nlater\t[1,3]\npartly\t[3,4]"
	f.requireResult(selectBatches, expected)
	f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1")
	// The bypass of the home ends at the node's next probe. Until then a retry is queued again, and cannot be marked.
	clustertest.WaitUntil(t, "a retry reaches the home", func() error {
		switch result := f.save("wholly", 5, 6); {
		case result.Queued:
			return errors.New("it was queued")
		case !result.Duplicate:
			t.Fatal("the retry of a deleted insert is no duplicate")
		}
		return nil
	})
	f.requireResult(selectBatches, expected)
}

// A token whose former home is down is queued too, and the delivery looks for it there.
func TestMovedTokenCountsOnce(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	grown := &schema.Table{ShardCount: shardCount + 1, Growths: []schema.Growth{{PreviousShardCount: shardCount}}}
	var names []string
	for number := 0; len(names) < 4; number++ {
		if name := fmt.Sprint("moved", number); growth.FindHomes(grown, identity.MakeTokenID(makeToken(name))).Former != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	f.save(names[0], 1, 3)
	f.save(names[1], 4, 5)
	f.save(names[2], 7)
	f.query("ALTER TABLE events DROP PARTITION 0")
	f.GrowTo(t, grown.ShardCount)
	f.query("ALTER TABLE events ADD SHARDS")
	f.killHome()
	f.enqueue(names[0], 1, 3)
	f.enqueue(names[1], 4, 5)
	f.enqueue(names[2], 9)
	f.enqueue(names[3], 10, 11)
	f.startNodes(f.home...)
	f.requireResult(selectBatches, fmt.Sprintf("%s\t[1,3]\n%s\t[4,5]\n%s\t[7]\n%s\t[10,11]", names[0], names[1], names[2], names[3]))
	f.requireResult("SELECT id FROM events SETTINGS read_rejected_inserts = 1", "9")
	f.Nodes[3*shardCount].WaitForResult(t, "SELECT arraySort(groupArray(id)) FROM events SETTINGS read_scope = 'replica'", "[10,11]")
}

// The fixture has one coordinator, so only its restart begins a new Raft term.
func TestOneShardAnswersBesideStoppedShardsWithEmptyQueues(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.killHome()
	f.enqueue("queued", 1, 2)
	f.startNodes(f.home...)
	f.query("SYSTEM SYNC REPLICA ON CLUSTER default events")
	clustertest.KillNodes(f.Nodes[:3]...)
	for _, node := range f.Nodes[3:6] {
		require.NoError(t, node.Pause())
	}
	f.node = f.home[0]
	selectOwnRows := client.Request{Query: "SELECT count() FROM events SETTINGS read_scope = 'replica'"}
	if result := f.node.MustExecuteWithRetries(t, selectOwnRows); result.Stale || result.Text() != "2" {
		t.Errorf("the read has %s rows and stale %t, expected 2 and false", result.Text(), result.Stale)
	}
	if f.node.MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE events FREEZE WITH NAME 'backup'"}).Stale {
		t.Error("the FREEZE is marked stale")
	}

	// The coordinator can now run on an old copy of its directory, which lacks a queued insert.
	f.Coordinators[0].Kill()
	require.NoError(t, f.Coordinators[0].Start(t.Context()))
	f.save("later", 3)
	selectOwnRows.Settings = map[string]string{"select_sequential_consistency": "1"}
	f.requireError(selectOwnRows, errcode.AllReplicasAreStale, "can have acknowledged inserts in its queue")
}

func TestOneShardDoesNotAnswerWithoutItsQueuedRows(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.killHome()
	f.enqueue("queued", 1, 2)
	f.enqueue("other", 3)
	holders := f.Nodes[:3]
	if f.node.Query(t, "SELECT count() FROM system.insert_queue") == "0" {
		holders = f.Nodes[3:6]
	}
	for _, node := range holders {
		node.Kill()
	}
	f.startNodes(f.home...)
	f.node = f.home[0]
	const selectOwnRows, expectedText = "SELECT count() FROM events SETTINGS read_scope = 'replica'", "can have acknowledged inserts in its queue"
	const freeze = "ALTER TABLE events FREEZE WITH NAME 'backup'"
	for _, settings := range []map[string]string{nil, {"select_sequential_consistency": "1"}, {"fallback_to_stale_replicas_for_distributed_queries": "0"}} {
		f.requireError(client.Request{Query: selectOwnRows, Settings: settings}, errcode.AllReplicasAreStale, expectedText)
		f.requireError(client.Request{Query: freeze, Settings: settings}, errcode.TooFewLiveReplicas, expectedText)
	}
	if !f.node.MustExecuteWithRetries(t, client.Request{Query: selectOwnRows + ", fallback_to_stale_replicas_for_distributed_queries = 1"}).Stale {
		t.Error("the result is not marked stale")
	}
	f.requireError(client.Request{Query: "INSERT INTO events " + strings.Replace(selectOwnRows, "count()", "*", 1)}, errcode.AllReplicasAreStale, expectedText)
	f.startNodes(holders...)
	f.requireResult(selectOwnRows, "3")
}
