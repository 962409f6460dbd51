package queue

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

func TestViewsOfNullTableAreQueued(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("CREATE TABLE input AS events ENGINE = Null")
	f.query("CREATE MATERIALIZED VIEW events_view TO events AS SELECT batch, id FROM input")
	f.query("CREATE MATERIALIZED VIEW odd ORDER BY id SETTINGS insert_queue = 1 AS SELECT id FROM input WHERE id % 2 = 1")
	f.killHome()
	const batchCount = 12
	sendBatches := func() (queuedCount int) {
		for batch := range batchCount {
			if f.node.Insert(t, "input", "TSV", fmt.Sprint(batch), fmt.Appendf(nil, "batch\t%d\n", batch)).Queued {
				queuedCount++
			}
		}
		return queuedCount
	}
	if sendBatches() == 0 {
		t.Fatal("no insert is marked as queued")
	}
	for _, statement := range []string{"ALTER TABLE input ADD COLUMN cost UInt8", "ALTER TABLE odd MODIFY QUERY SELECT id FROM input"} {
		f.requireError(client.Request{Query: statement, Settings: map[string]string{"distributed_ddl_task_timeout": "1"}}, errcode.TableIsReadOnly, "must first be delivered")
	}
	f.startNodes(f.home...)
	sendBatches()
	f.requireResult("SELECT count(), (SELECT count() FROM odd) FROM events", fmt.Sprintf("%d\t%d", batchCount, batchCount/2))
}

// WRONG-571: only the shard with the token of the other view knows that the target has the row.
func TestRowThatMovedBetweenViewsIsNotQueuedAgain(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("CREATE TABLE input AS events ENGINE = Null")
	f.query("CREATE MATERIALIZED VIEW low TO events AS SELECT batch, id FROM input WHERE id < 5")
	f.query("CREATE MATERIALIZED VIEW high TO events AS SELECT batch, id FROM input WHERE id >= 5")
	request := client.Request{Query: "INSERT INTO input FORMAT TSV", Data: []byte("batch\t7\n")}
	for number := 0; number == 0 || findViewHome("default.high", request.Token) != homeShard || findViewHome("default.low", request.Token) == homeShard; number++ {
		request.Token = fmt.Sprint(number)
	}
	f.node.MustExecuteWithRetries(t, request)
	f.query("ALTER TABLE high MODIFY QUERY SELECT batch, id FROM input WHERE id >= 10")
	f.query("ALTER TABLE low MODIFY QUERY SELECT batch, id FROM input WHERE id < 10")
	f.killHome()
	if _, err := f.node.Execute(t, request); !errcode.IsRetryable(err) {
		t.Errorf("error %v while the shard with the saved token is down, expected a retryable one", err)
	}
	f.startNodes(f.home...)
	f.requireError(request, errcode.IncorrectData, "have changed since")
	f.requireResult("SELECT count() FROM events", "1")
}

// WRONG-680: a retry would not find the queued token of the dropped view, and its successor would store the rows again.
func TestViewIsReplacedAfterDeliveryOfItsInserts(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("CREATE TABLE input AS events ENGINE = Null")
	f.query("CREATE MATERIALIZED VIEW first TO events AS SELECT batch, id FROM input")
	f.killHome()
	request := client.Request{Query: "INSERT INTO input FORMAT TSV", Data: []byte("batch\t7\n")}
	for number := 0; number == 0 || findViewHome("default.first", request.Token) != homeShard; number++ {
		request.Token = fmt.Sprint(number)
	}
	f.node.MustExecuteWithRetries(t, request)
	statements := []string{"CREATE MATERIALIZED VIEW second TO events AS SELECT batch, id FROM input", "DROP VIEW first"}
	for _, statement := range statements {
		f.requireError(client.Request{Query: statement, Settings: map[string]string{"distributed_ddl_task_timeout": "1"}}, errcode.TableIsReadOnly, "must first be delivered")
	}
	f.startNodes(f.home...)
	for _, statement := range statements {
		f.query(statement)
	}
	f.requireError(request, errcode.IncorrectData, "have changed since")
	f.requireResult("SELECT count() FROM events", "1")

	// The statement has removed its seal.
	f.killHome()
	f.enqueue("later", 1)
}

func findViewHome(label, token string) int {
	return identity.SelectShard(identity.MakeTokenID(schema.ViewScope{Label: label}.MakeToken(token)), shardCount)
}
