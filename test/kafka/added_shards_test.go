package kafka

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestAddedShardConsumesPartitions(t *testing.T) {
	t.Parallel()
	const partitionCount = 4
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", partitionCount, nil)
	events.consumeIDs()
	sendToAll := func() {
		for partition := range partitionCount {
			events.sendNumbered(partition, 100, kafkaload.Plain)
		}
	}
	sendToAll()
	events.waitForAllIDs()
	f.GrowTo(t, 2)
	sendToAll()
	f.run("ALTER TABLE events ADD SHARDS")
	f.waitFor("SELECT shard, count() FROM "+consumers+" GROUP BY shard ORDER BY shard", "1 2, 2 2")
	sendToAll()
	events.waitForAllIDs()
	f.Nodes[3].WaitForResult(t, "SELECT count() >= 200 FROM events SETTINGS read_scope = 'replica'", "1")
}
