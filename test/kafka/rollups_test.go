package kafka

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestRollupsOfConsumedTable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	topic := f.createTopic("events", 2, nil)
	f.run("CREATE TABLE events (id UInt64, PROJECTION total (SELECT count())) PARTITION BY id % 2 ORDER BY id",
		"CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY tuple() AS SELECT count() AS messages, uniqExactState(id) AS ids FROM events")
	topic.consumeIDs()
	for round := range 8 { // Each drop seals a partition while batches arrive.
		topic.sendNumbered(round%2, 50, kafkaload.Plain)
		f.run("ALTER TABLE events DROP PARTITION 0")
	}
	f.waitFor("SELECT sum(messages), uniqExactMerge(ids) FROM totals", fmt.Sprintf("%d %[1]d", topic.lastID.Load()))
	f.run("ALTER TABLE events DROP PARTITION 0", "ALTER TABLE events MATERIALIZE PROJECTION total SETTINGS mutations_sync = 2")
	f.waitFor("SELECT count() FROM events SETTINGS force_optimize_projection = 1", fmt.Sprint(topic.lastID.Load()/2))
}
