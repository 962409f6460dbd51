package queue

import (
	"errors"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The home takes statements and retries, but no delivery.
func TestRetryDoesNotOvertakeQueuedCopy(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	lateProxy, earlyProxy := f.startHomeProxy(1), f.startHomeProxy(2)
	f.node = f.home[0]
	f.query("ALTER TABLE events ADD COLUMN secret UInt64")
	f.query("CREATE TABLE expiring " + tableDefinition + " TTL toDateTime(if(id = 1, 1000000000, 4000000000)) SETTINGS insert_queue = 1")
	valued := buildInsert("events", "valued")
	valued.Query, valued.Data = "INSERT INTO events (batch, id, secret) FORMAT TSV", []byte("valued\t1\t7\n")
	lateProxy.disconnect()
	earlyProxy.disconnect()
	if !f.Nodes[0].MustExecuteWithRetries(t, valued).Queued {
		t.Fatal("the insert was not queued")
	}
	if !f.Nodes[0].MustExecuteWithRetries(t, buildInsert("expiring", "expired", 1, 2)).Queued {
		t.Fatal("the insert with an expired row was not queued")
	}
	const materializeTTL = "ALTER TABLE expiring MATERIALIZE TTL"
	for _, statement := range []string{materializeTTL, "OPTIMIZE TABLE expiring FINAL", "ALTER TABLE events ADD COLUMN first UInt64"} {
		f.requireError(client.Request{Query: statement + shortTimeout}, errcode.TableIsReadOnly, "must first be delivered")
	}
	f.query("ALTER TABLE events DROP COLUMN secret")
	const addColumn = "ALTER TABLE events ADD COLUMN secret UInt64"
	f.requireError(client.Request{Query: addColumn + shortTimeout}, errcode.TableIsReadOnly, "must first be delivered")
	lateProxy.connect(t)
	earlyProxy.connect(t)
	f.query(materializeTTL)
	f.requireResult("SELECT id FROM expiring", "2")
	f.query(addColumn)
	f.node.MustExecuteWithRetries(t, valued)
	f.requireResult("SELECT batch, secret FROM events", "valued\t0")

	// One insert is queued before the DETACH, and one after its first drain.
	earlyProxy.disconnect()
	earlyCount := f.enqueueInShard(f.ListReplicas(2)[1], "early", 2)
	for _, node := range f.ListReplicas(1) {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
		node.WaitForResult(t, "SELECT count() FROM system.insert_queue", "0")
	}
	detachResult := make(chan error, 1)
	go func() {
		_, err := f.node.ExecuteWithRetries(t, client.Request{Query: "ALTER TABLE events DETACH PARTITION 0"})
		detachResult <- err
	}()
	firstDrainID := f.waitForDrain(detachResult, "")
	lateProxy.disconnect()
	lateCount := f.enqueueInShard(f.ListReplicas(1)[1], "late", 2)
	earlyProxy.connect(t)
	f.waitForDrain(detachResult, firstDrainID)
	lateProxy.connect(t)
	require.NoError(t, <-detachResult)
	for _, name := range []string{fmt.Sprint("early", earlyCount), fmt.Sprint("late", lateCount)} {
		f.requireError(buildInsert("events", name, 2), errcode.BadArguments, "detached")
	}
	f.requireResult("SELECT count() FROM events", "1")
	f.query("ALTER TABLE events ATTACH PARTITION 0")
	f.requireResult("SELECT count() FROM events", fmt.Sprint(1+earlyCount+lateCount))
}

// waitForDrain waits until a statement has its result, or waits for one shard in a drain other than previousID. It returns the ID of that drain.
func (f *fixture) waitForDrain(result chan error, previousID string) (drainID string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the statement has returned, or waits for the queue of one shard", func() error {
		if drainID = f.findWaitingDrain(); len(result) == 0 && (drainID == "" || drainID == previousID) {
			return errors.New("the statement runs, and no further drain waits")
		}
		return nil
	})
	return drainID
}

func TestRetryOfDetachedRowsIsNotQueued(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.save("detached", 1, 2)
	f.query("ALTER TABLE events DETACH PARTITION 0")
	f.query("ALTER TABLE events MODIFY COMMENT 'a later definition'")
	f.killHome()
	f.enqueue("other", 3)
	if result, err := f.node.Execute(t, buildInsert("events", "detached", 1, 2)); !client.IsRetryable(err) {
		t.Fatalf("the retry has the result %+v and error %v, expected a retryable error", result, err)
	}
	f.commitDDL("ALTER TABLE events ATTACH PARTITION 0")
	f.enqueue("detached", 1, 2)
	f.startNodes(f.home...)
	f.requireResult(selectBatches, "detached\t[1,2]\nother\t[3]")
}
