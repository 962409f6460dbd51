package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func (p *topic) commitGroupOffset(offset int64) {
	p.f.t.Helper()
	committed := kmsg.NewOffsetCommitRequestTopicPartition()
	committed.Offset = offset
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = "test", []kmsg.OffsetCommitRequestTopic{{
		Topic: p.name, TopicID: p.f.broker.TopicInfo(p.name).TopicID, Partitions: []kmsg.OffsetCommitRequestTopicPartition{committed},
	}}
	response, err := request.RequestWith(p.f.t.Context(), p.Client)
	require.NoError(p.f.t, err)
	require.NoError(p.f.t, kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode))
}

// electLeader begins a new leader epoch.
func (p *topic) electLeader() {
	p.f.t.Helper()
	require.NoError(p.f.t, p.f.broker.MoveTopicPartition(p.name, 0, (p.f.broker.LeaderFor(p.name, 0)+1)%3))
}

// answerEpochEnd makes the broker answer every question about the end of an epoch like a leader whose log has diverged, until stop is called.
func (p *topic) answerEpochEnd(epoch int32, endOffset int64) (stop func()) {
	var isStopped atomic.Bool
	p.f.broker.ControlKey(int16(kmsg.OffsetForLeaderEpoch), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if isStopped.Load() {
			return nil, nil, false
		}
		p.f.broker.KeepControl()
		response := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		response.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{
			Topic: p.name, Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{{LeaderEpoch: epoch, EndOffset: endOffset}},
		}}
		return response, nil, true
	})
	return func() { isStopped.Store(true) }
}

// waitForCatalogEntry waits until the summary of an entry of the catalog has text.
func (f *fixture) waitForCatalogEntry(text string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the catalog has an entry with "+text, func() error {
		data, err := os.ReadFile(filepath.Join(f.node.DataDirectory, "catalog.log"))
		if err == nil && !bytes.Contains(data, []byte(text)) {
			return errors.New("no such entry")
		}
		return err
	})
}

func (f *fixture) restartNodes() {
	f.t.Helper()
	clustertest.KillNodes(f.Nodes...)
	clustertest.StartNodes(f.t, f.Nodes...)
}

func TestGroupOffsetBeyondLogPausesUntilSkip(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 4, kafkaload.Plain)
	events.commitGroupOffset(10)
	events.consumeIDs()
	const cause = "Kafka has truncated its log: the offsets 4 to 9"
	f.waitForPause(cause)
	f.waitForCatalogEntry("1 truncations")

	events.sendNumbered(0, 9, kafkaload.Plain) // Nothing in the log shows the truncation any more.
	f.restartNodes()
	f.waitFor("SELECT state, lag FROM "+consumers, "paused 3")
	f.waitFor("SELECT count() FROM events", "0")
	f.followAdvice(cause)
	f.waitFor("SELECT groupArray(id) FROM (SELECT id FROM events ORDER BY id)", "[11,12,13]")
}

func TestSkipBelowStartOffsetStoresNothingBeforeIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 10, kafkaload.Plain)
	events.commitGroupOffset(6)
	events.consumeIDs()
	f.waitFor("SELECT count() FROM events", "4")
	f.run(fmt.Sprintf("ALTER TABLE events SKIP STREAM '%s' TO OFFSET 2", f.query("SELECT name FROM system.streams")))
	f.restartNodes() // A reader begins at the first gap, so the next message follows every earlier one that it reads.
	events.sendNumbered(0, 1, kafkaload.Plain)
	f.waitFor("SELECT max(id) FROM events", "11")
	f.waitFor("SELECT count(), min(id) FROM events", "5 7")
}

func TestLogWithoutStoredEpochPauses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.electLeader()
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.consumeIDs()
	events.waitForAllIDs()

	// The new leader has never had epoch 1, and its epoch 0 ends after the stored offsets.
	stop := events.answerEpochEnd(0, 8)
	events.electLeader()
	events.sendNumbered(0, 5, kafkaload.Plain)
	f.waitForPause("Kafka has truncated its log")
	f.waitFor("SELECT count() FROM events", "5")
	stop()
	f.followAdvice("truncated")
	events.waitForAllIDs()
}

func TestTruncationAfterSkipPauses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.send(0, "bad")
	events.consumeIDs()
	f.followAdvice("offset 5 is bad")
	f.waitForCatalogEntry("1 leader epochs")

	events.electLeader() // A clean election, after which the log has no batch of the new epoch.
	f.restartNodes()
	events.waitForAllIDs()

	stop := events.answerEpochEnd(0, 3)
	events.electLeader()
	events.sendNumbered(0, 5, kafkaload.Plain)
	f.waitForPause("Kafka has truncated its log: the offsets 3 to 5")
	f.waitForCatalogEntry("1 truncations")
	f.waitFor("SELECT count() FROM events", "5")
	stop()
	f.followAdvice("truncated") // It repeats the first SKIP STREAM.
	events.waitForAllIDs()
}

func TestStoppedViewRecordsEpochOfStartOffset(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.commitGroupOffset(5)
	events.electLeader()
	f.run(events.buildCreateQueue("id UInt64"), "SYSTEM STOP KAFKA CONSUMERS events_queue")
	events.consumeIDs()
	f.waitForCatalogEntry("1 leader epochs")
	f.waitFor("SELECT state FROM "+consumers, "stopped")

	// Epoch 1 has no record, so the leader after a clean election has never had it.
	defer events.answerEpochEnd(0, 5)()
	events.electLeader()
	f.run("SYSTEM START KAFKA CONSUMERS events_queue")
	events.sendNumbered(0, 2, kafkaload.Plain)
	f.waitFor("SELECT count(), min(id) FROM events", "2 6")
}

func TestExceededQuotaIsNoFailure(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 5, kafkaload.Plain)
	var throttledCount atomic.Int32
	var hasQuota atomic.Bool
	f.broker.ControlKey(int16(kmsg.Fetch), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if hasQuota.Load() {
			return nil, nil, false
		}
		f.broker.KeepControl()
		throttledCount.Add(1)
		response := request.ResponseKind().(*kmsg.FetchResponse)
		response.ThrottleMillis = 20
		return response, nil, true
	})
	events.consumeIDs()
	clustertest.WaitUntil(t, "the broker has throttled several fetches", func() error {
		if count := throttledCount.Load(); count < 3 {
			return fmt.Errorf("%d throttled fetches", count)
		}
		return nil
	})
	f.waitFor("SELECT state, empty(last_exception) FROM "+consumers, "catching up 1")
	hasQuota.Store(true)
	events.waitForAllIDs()
}
