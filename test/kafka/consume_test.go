package kafka

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestFormatsAndVirtualColumns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.run("CREATE TABLE rows (topic String, offset UInt64, id UInt8, text String DEFAULT 'default of the target') ORDER BY id")
	for name, messages := range map[string][]string{
		"JSONEachRow": {`{"id":1,"text":"a,b"}`, "", `{"id":2} {"id":3,"text":"c"}`},
		"CSV":         {`1,"a,b"`, "", "2,\n3,c\n"},
		"TSV":         {"1\ta,b", "", "2\t\n3\tc"},
		"RowBinary":   {"\x01\x03a,b", "", "\x02\x00\x03\x01c"},
	} {
		topic := f.createTopic(name, 1, nil)
		topic.send(0, messages...)
		f.run(topic.buildCreateQueue("id UInt8, text String", fmt.Sprintf("kafka_format = '%s'", name)),
			fmt.Sprintf("CREATE MATERIALIZED VIEW %[1]s_view TO rows AS SELECT *, _topic AS topic, _offset AS offset FROM %[1]s_queue", name))
	}
	f.waitFor("SELECT id, offset, text, uniqExact(topic), count() FROM rows GROUP BY ALL ORDER BY id", "1 0 a,b 4 4, 2 2  4 4, 3 2 c 4 4")
	f.waitFor("SELECT DISTINCT num_messages_read, num_empty_messages, num_rows_written FROM "+consumers, "3 1 3")

	topic := f.createTopic("marked", 2, nil)
	f.run(topic.buildCreateQueue("list Array(UInt8)"), "CREATE MATERIALIZED VIEW marked ENGINE = MergeTree ORDER BY element AS "+
		"SELECT element, _partition AS p, _key AS key, toUInt32(_timestamp) AS second, toUnixTimestamp64Milli(_timestamp_ms) AS millisecond, "+
		"_headers.name AS names, _headers.value AS texts, now64(6) AS stored FROM marked_queue ARRAY JOIN list AS element WHERE element != 2")
	record := &kgo.Record{Partition: 1, Key: []byte("k"), Value: []byte(`{"list":[1,2,3]}`), Timestamp: time.UnixMilli(1_800_000_000_123),
		Headers: []kgo.RecordHeader{{Key: "h", Value: []byte("v")}}}
	require.NoError(t, topic.Client.ProduceSync(t.Context(), record).FirstErr())
	f.waitFor("SELECT * EXCEPT (stored) FROM marked ORDER BY element", "1 1 k 1800000000 1800000000123 ['h'] ['v'], 3 1 k 1800000000 1800000000123 ['h'] ['v']")
	topic.send(1, `{"list":[4]}`)
	f.waitFor("SELECT uniqExact(stored) FROM marked", "2")
}

func TestOffsetsWithoutMessagesLeaveNoLag(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	events := f.createTopic("events", 2, nil)
	events.consumeIDs("kafka_max_block_size = 7")
	for _, delivery := range []kafkaload.Delivery{kafkaload.Aborted, kafkaload.Plain, kafkaload.Committed, kafkaload.Aborted} {
		events.sendNumbered(0, 20, delivery)
	}
	events.waitForAllIDs()
	f.waitFor("SELECT current_offset FROM "+consumers+" ORDER BY partition_id", "83, 0")

	// An open transaction holds back the messages after it.
	require.NoError(t, events.Transactional.BeginTransaction())
	require.NoError(t, events.Transactional.ProduceSync(t.Context(), &kgo.Record{Partition: 1, Value: []byte(`{"id":0}`)}).FirstErr())
	events.sendNumbered(1, 3, kafkaload.Plain)
	events.sendNumbered(0, 3, kafkaload.Plain)
	f.waitFor("SELECT count() FROM events", "43")
	require.NoError(t, events.Transactional.EndTransaction(t.Context(), kgo.TryAbort))
	events.waitForAllIDs()

	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: "events", Count: 4}}
	_, err := request.RequestWith(t.Context(), events.Client)
	require.NoError(t, err)
	events.Client.PurgeTopicsFromProducing("events")
	events.sendNumbered(2, 5, kafkaload.Plain)
	events.sendNumbered(3, 5, kafkaload.Plain)
	events.waitForAllIDs()
	if result := clustertest.RunCommand(t, "status", "--config", f.ConfigPath); !strings.Contains(result.Stdout, "default.events_view  4 of 4 current  0    0 s") {
		t.Errorf("the status lacks the view:\n%s", result.Stdout)
	}

	compacted := f.createTopic("compacted", 1, map[string]string{"cleanup.policy": "compact"})
	for index, key := range "abacbdz" {
		record := &kgo.Record{Key: []byte{byte(key)}, Value: fmt.Appendf(nil, `{"id":%d}`, index)}
		require.NoError(t, compacted.Client.ProduceSync(t.Context(), record).FirstErr())
	}
	f.broker.Compact()
	compacted.consumeIDs("kafka_max_block_size = 1")
	f.waitFor("SELECT id FROM compacted ORDER BY id", "2, 3, 4, 5, 6")
	f.waitFor("SELECT state, current_offset FROM "+consumers+" WHERE topic = 'compacted'", "current 7")
}

func TestOffsetsOutliveViewAndQueue(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 2, nil)
	// Another consumer has read partition 0 for the group, and retention has deleted the start of partition 1.
	events.send(0, `{"id":0}`, `{"id":0}`)
	events.send(1, `{"id":0}`)
	require.NoError(t, f.broker.DeleteRecords("events", 1, 1))
	events.commitGroupOffset(2)
	sendToBoth := func() {
		events.sendNumbered(0, 10, kafkaload.Plain)
		events.sendNumbered(1, 10, kafkaload.Plain)
	}
	sendToBoth()
	events.consumeIDs()
	events.waitForAllIDs()

	f.run("SYSTEM STOP KAFKA CONSUMERS events_queue")
	sendToBoth()
	f.waitFor("SELECT state, lag, seconds_to_current FROM "+consumers, `stopped 10 \N, stopped 10 \N`)
	f.waitFor("SELECT count() FROM events", "20")
	f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	events.waitForAllIDs()

	f.run("DROP VIEW events_view", "DROP TABLE events_queue")
	sendToBoth()
	f.waitFor("SELECT count() FROM "+consumers, "0")
	events.consumeIDs()
	events.waitForAllIDs()

	f.run("ALTER TABLE events ADD COLUMN note String", "ALTER TABLE events DROP PARTITION 1")
	events.sendNumbered(0, 2, kafkaload.Plain)
	f.waitFor("SELECT count(), sum(id % 2) FROM events", "32 1")

	latest := f.createTopic("latest", 1, nil)
	latest.send(0, `{"id":0}`)
	latest.consumeIDs("kafka_auto_offset_reset = 'latest'")
	f.waitFor("SELECT state FROM "+consumers+" WHERE topic = 'latest'", "current")
	latest.sendNumbered(0, 3, kafkaload.Plain)
	latest.waitForAllIDs()
}

func TestRollupOfTargetCountsEachMessageOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 2, nil)
	events.consumeIDs()
	f.run("CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY parity AS " +
		"SELECT id % 2 AS parity, count() AS messages, sum(intDiv(0, id)) AS zero FROM events GROUP BY parity")
	stop := events.startProducing(2)
	for range 3 {
		events.waitForNewID()
		f.run("ALTER TABLE events DROP PARTITION 7") // It archives the view, while batches are in progress.
	}
	stop()
	events.send(0, `{"id":0}`)
	events.sendNumbered(0, 5, kafkaload.Plain)
	f.followAdvice("materialized view default.totals")
	events.waitForAllIDs()
	f.waitFor("SELECT sum(messages) FROM totals", fmt.Sprint(events.lastID.Load()))
}
