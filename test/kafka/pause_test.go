package kafka

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestBadMessagePausesOnlyItsPartition(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 2, nil)
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.send(0, `{"id":1000} {"id":"open`)
	events.sendNumbered(0, 30, kafkaload.Plain)
	events.send(0, `{"id":70000}`)
	events.sendNumbered(0, 30, kafkaload.Plain)
	f.run("CREATE TABLE events (id UInt16) ORDER BY id")
	events.consumeIDs()
	f.waitForPause("partition 0 of the topic events is paused: the message at offset 5 is bad: JSON: row 2, column id")
	events.sendNumbered(1, 7, kafkaload.Plain)
	f.waitFor("SELECT state, current_offset, lag FROM "+consumers+" ORDER BY partition_id", "paused 5 62, current 7 0")
	f.waitFor("SELECT count() FROM events", "12")
	metrics := f.readPath("/metrics", f.listByRole("events")[0])
	for _, name := range []string{`paused{partition="0",topic="events",view="default.events_view"} 1`, `lag_messages{partition="0",topic="events",view="default.events_view"} 62`} {
		if !strings.Contains(metrics, "lodestone_kafka_"+name) {
			t.Errorf("the metrics lack %s", name)
		}
	}
	f.followAdvice("offset 5 is bad")
	f.waitForPause(`offset 36 is bad: row 1, column "id": cannot convert the value "70000"`) // Only the target refuses it.
	f.waitFor("SELECT count() FROM events", "42")
	f.run("ALTER TABLE events_view MODIFY QUERY SELECT id FROM events_queue WHERE id < 65536")
	events.waitForAllIDs()
}

func TestDeadLetterTableKeepsEachBadMessageOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 2, nil)
	f.run(events.buildCreateQueue("id UInt64", "kafka_handle_error_mode = 'stream'", "kafka_max_block_size = 5"), "CREATE TABLE events (id UInt64) ORDER BY id",
		"CREATE MATERIALIZED VIEW events_view TO events AS SELECT id FROM events_queue WHERE _error = ''",
		"CREATE MATERIALIZED VIEW rejected ORDER BY offset AS SELECT _partition AS p, _offset AS offset, _raw_message AS raw, _error AS error "+
			"FROM events_queue WHERE _error != ''")
	for round := range 40 {
		events.sendNumbered(round%2, 7, kafkaload.Plain)
		events.send(round%2, `{"id":1} {"id":`)
		if round == 20 {
			f.KillAll()
			require.NoError(t, f.StartAll(t.Context()))
		}
	}
	events.waitForAllIDs()
	f.waitFor("SELECT count(), uniqExact(p, offset), any(raw), uniqExact(raw), min(error LIKE '%row 2%') FROM rejected", `40 40 {"id":1} {"id": 1 1`)
}

func TestLostOffsetsPause(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.consumeIDs()
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.waitForAllIDs()

	f.run("SYSTEM STOP KAFKA CONSUMERS events_queue")
	events.send(0, `{"id":0}`, `{"id":0}`)
	events.sendNumbered(0, 5, kafkaload.Plain)
	require.NoError(t, f.broker.DeleteRecords("events", 0, 7))
	f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	f.followAdvice("Kafka has deleted the offsets 5 to 6 before they were stored")
	events.waitForAllIDs()

	// While the cluster is down, a leader without the last two messages takes over, and its log grows past them.
	f.KillAll()
	f.broker.ControlKey(int16(kmsg.OffsetForLeaderEpoch), func(request kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{{EndOffset: 10}}}}
		return response, nil, true
	})
	require.NoError(t, f.broker.MoveTopicPartition("events", 0, (f.broker.LeaderFor("events", 0)+1)%3))
	events.sendNumbered(0, 5, kafkaload.Plain)
	require.NoError(t, f.StartAll(t.Context()))
	f.waitForPause("Kafka has truncated its log: the stored offsets 10 to 11 are gone")
	f.waitFor("SELECT count() FROM events", "10")
	f.followAdvice("truncated")
	events.waitForAllIDs()

	require.NoError(t, f.broker.DeleteTopic("events"))
	recreated := f.createTopic("events", 1, nil)
	recreated.lastID.Store(events.lastID.Load())
	recreated.sendNumbered(0, 30, kafkaload.Plain)
	f.waitForPause("it was deleted and created again")
	f.run("DROP VIEW events_view", "DROP TABLE events_queue") // That accepts nothing.
	recreated.consumeIDs()
	f.waitForPause("it was deleted and created again")
	f.waitFor("SELECT count() FROM events", "15")
	f.followAdvice("it was deleted and created again")
	recreated.waitForAllIDs()
}

func TestBrokerWithoutTopicIDsIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{}, kfake.MaxVersions(kversion.V3_0_0()))
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 1, kafkaload.Plain)
	events.consumeIDs()
	f.waitFor("SELECT state, last_exception LIKE '%Kafka 3.1 or later', (SELECT count() FROM events) FROM "+consumers, "failing 1 0")
}
