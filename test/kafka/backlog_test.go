package kafka

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestFollowersShareBacklog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 4, nil)
	events.consumeIDs("kafka_max_block_size = 20")
	sendBacklog := func(badMessages ...string) {
		f.run("SYSTEM STOP KAFKA CONSUMERS events_queue")
		for partition := range 4 {
			events.sendNumbered(partition, 500, kafkaload.Committed)
			events.sendNumbered(partition, 30, kafkaload.Aborted)
			if partition == 3 && badMessages != nil {
				events.send(partition, badMessages...)
			}
			events.sendNumbered(partition, 500, kafkaload.Plain)
		}
		f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	}
	clustertest.WaitUntil(t, "a follower has stored messages", func() error { // On a slow machine, the leader can avoid both for a time.
		sendBacklog()
		events.waitForAllIDs()
		for _, follower := range f.listByRole("events")[1:] {
			if !strings.Contains(f.readPath("/metrics", follower), "\nlodestone_inserted_rows_total 0\n") {
				return nil
			}
		}
		return fmt.Errorf("the leader has read all %d", events.lastID.Load())
	})
	sendBacklog("bad")
	f.waitForPause("partition 3 of the topic events is paused")
	f.waitFor("SELECT count() FROM events", fmt.Sprint(events.lastID.Load()-500))
	f.followAdvice("is bad")
	events.waitForAllIDs()

	nodes := f.listByRole("events")
	f.node = nodes[0]
	sendBacklog()
	require.NoError(t, nodes[1].Pause())
	f.waitFor("SELECT count() FROM events", fmt.Sprint(events.lastID.Load()))
	require.NoError(t, nodes[1].Resume())
	events.waitForAllIDs()
}

// The messages are 20 times as large as the node's memory for inserts, and compress to almost nothing.
func TestBacklogLargerThanMemoryIsStored(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }})
	const partitionCount, messageCount, messageBytes = 40, 160, 100_000
	events := f.createTopic("events", partitionCount, nil, kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	message := bytes.Repeat([]byte{'x'}, messageBytes)
	for partition := range partitionCount {
		messages := make([][]byte, messageCount)
		for index := range messages {
			messages[index] = message
		}
		require.NoError(t, events.Send(t.Context(), partition, kafkaload.Plain, messages...))
	}
	f.run(events.buildCreateQueue("body String", "kafka_format = 'RawBLOB'"),
		"CREATE MATERIALIZED VIEW events ORDER BY (p, o) AS SELECT body, _partition AS p, _offset AS o FROM events_queue")
	f.waitFor("SELECT count(), uniqExact(p, o) FROM events", fmt.Sprintf("%[1]d %[1]d", partitionCount*messageCount))
	f.waitFor("SELECT DISTINCT state FROM "+consumers, "current")
}

// Inserts have 64 MiB here. The first batch needs over half of that, and the second more than all.
func TestLargeBatchOfProducerIsStoredOrNamesMemory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }})
	events := f.createTopic("events", 1, map[string]string{"max.message.bytes": "67108864"},
		kgo.ProducerBatchCompression(kgo.ZstdCompression()), kgo.ProducerBatchMaxBytes(64<<20), kgo.ProducerLinger(time.Minute))
	events.consumeIDs()
	events.Client.Produce(t.Context(), kgo.SliceRecord(fmt.Appendf(nil, `{"id":%d}`, events.lastID.Add(1))), nil)
	require.NoError(t, events.Client.Flush(t.Context())) // The producer then knows its partition, and fills one batch for each call.
	events.sendNumbered(0, 150_000, kafkaload.Plain)
	events.waitForAllIDs()
	events.sendNumbered(0, 400_000, kafkaload.Plain)
	require.Contains(t, f.waitForPause("raise limits.memory_mib").Description, "the batch with the offsets 150001 to 550000 cannot be read")
}
