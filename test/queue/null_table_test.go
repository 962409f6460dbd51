package queue

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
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
