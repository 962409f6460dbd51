package queue

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const shortTimeout = " SETTINGS distributed_ddl_task_timeout = 1"

// requireRefusal makes one attempt, which must get an error that clients retry.
func (f *fixture) requireRefusal(request client.Request) {
	f.t.Helper()
	if result, err := f.node.Execute(f.t, request); !client.IsRetryable(err) {
		f.t.Fatalf("%s: result %+v and error %v, expected a retryable error", request.Query, result, err)
	}
}

func TestOnlyRequestedQueueTakesInserts(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, table := range []string{"plain", "enabled", "late"} {
		f.query("CREATE TABLE " + table + " " + tableDefinition)
	}
	f.query("ALTER TABLE enabled MODIFY SETTING insert_queue = 1")
	f.node.MustExecuteWithRetries(t, buildInsert("plain", "reused", 1))
	f.save("reused", 1)
	f.query("SYSTEM SYNC REPLICA ON CLUSTER default events")

	// The remaining replica of the home knows the token, and tells a retry from a conflict.
	clustertest.KillNodes(f.home[1:]...)
	f.enqueue("first", 2)
	f.requireRefusal(buildInsert("events", "reused", 3))
	f.enqueue("reused", 1)
	f.home[0].Kill()
	f.requireRefusal(buildInsert("plain", "reused", 3))
	f.requireResult("SELECT count() FROM plain SETTINGS read_scope = 'replica'", "0")
	if !f.node.MustExecuteWithRetries(t, buildInsert("enabled", "first", 2)).Queued {
		t.Fatal("the insert was not queued after MODIFY SETTING")
	}
	// The stopped shard could return and answer a read without asking for its queued inserts.
	for range 2 {
		f.requireError(client.Request{Query: "ALTER TABLE late MODIFY SETTING insert_queue = 1" + shortTimeout}, errcode.TableIsReadOnly, "must first log its insert queue")
	}
	f.commitDDL("ALTER TABLE events RESET SETTING insert_queue")
	f.requireRefusal(buildInsert("events", "second", 4))

	f.startNodes(f.home...)
	f.requireResult(selectBatches, "first\t[2]\nreused\t[1]")
	f.requireResult("SELECT count() FROM events SETTINGS read_rejected_inserts = 1", "0")
	f.requireResult("SELECT id FROM enabled", "2")
	for _, table := range []string{"plain", "events"} {
		f.requireError(buildInsert(table, "reused", 3), errcode.IncorrectData, "other values")
	}
	f.query("ALTER TABLE events MODIFY SETTING insert_queue = 0")
	f.killHome()
	f.requireResult("SELECT count() FROM events SETTINGS read_scope = 'replica'", "0")
}
