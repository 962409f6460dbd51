package kafka

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

// startProducing sends to partitions at Zipf rates, also in transactions, until stop is called.
func (p *topic) startProducing(partitionCount int) (stop func()) {
	stopped := make(chan struct{})
	var producers sync.WaitGroup
	producers.Go(func() {
		random := rand.New(rand.NewPCG(1, 0))
		zipf := rand.NewZipf(random, 1.01, 1, uint64(partitionCount-1))
		for {
			select {
			case <-stopped:
				return
			case <-time.After(10 * time.Millisecond):
				p.sendNumbered(int(zipf.Uint64()), 1+random.IntN(50), []kafkaload.Delivery{kafkaload.Plain, kafkaload.Plain, kafkaload.Committed, kafkaload.Aborted}[random.IntN(4)])
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); producers.Wait() })
	p.f.t.Cleanup(stop)
	return stop
}

// waitForNewID waits until a message from after the call is stored, and all before it.
func (p *topic) waitForNewID() {
	p.f.t.Helper()
	id := p.lastID.Load() + 1
	p.f.waitFor(fmt.Sprintf("SELECT count(), uniqExact(id), min(id) FROM %s WHERE id <= %d", p.name, id), fmt.Sprintf("%[1]d %[1]d 1", id))
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	if result := clustertest.RunCommandWithTimeout(f.t, 2*clustertest.Timeout, "status", "--config", f.ConfigPath, "--wait", clustertest.Timeout.String()); result.ExitCode != 0 {
		f.t.Fatalf("the cluster is not healthy:\n%s%s", result.Stdout, result.Stderr)
	}
}

func TestEachMessageIsStoredOnceThroughFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	f.node = f.Nodes[3] // The faults are in shard 1.
	events := f.createTopic("events", 8, nil)
	events.consumeIDs("kafka_max_block_size = 37")
	stop := events.startProducing(8)
	events.waitForNewID()
	snapshotPath := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, f.SaveSnapshot(t.Context(), snapshotPath))

	leader := f.listByRole("events")[0]
	leader.Kill()
	events.waitForNewID()
	require.NoError(t, leader.Start(t.Context()))
	f.waitUntilHealthy()

	leader = f.listByRole("events")[0] // It continues as a second consumer when it wakes.
	require.NoError(t, leader.Pause())
	events.waitForNewID()
	require.NoError(t, leader.Resume())
	events.waitForNewID()

	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	events.waitForNewID()
	require.NoError(t, f.RestoreSnapshot(t.Context(), snapshotPath))
	events.waitForNewID()

	defer f.broker.SetCut(false) // The producer cannot stop without the broker.
	f.broker.SetCut(true)
	f.waitFor("SELECT countIf(state = 'failing' AND partition_id IS NOT NULL) FROM "+consumers, "8")
	f.broker.SetCut(false)
	events.waitForNewID()
	f.broker.ShufflePartitionLeaders()
	events.waitForNewID()

	name, shard, _ := strings.Cut(f.query("SELECT stream, 3 - shard FROM "+consumers+" WHERE partition_id = 0 LIMIT 1"), "\t")
	f.run(fmt.Sprintf("ALTER TABLE events MOVE STREAM %s TO SHARD %s", sql.QuoteString(name), shard))
	f.waitFor("SELECT shard FROM "+consumers+" WHERE partition_id = 0", shard)
	events.waitForNewID()
	f.KillAll()
	require.NoError(t, f.StartAll(t.Context()))
	events.waitForNewID()
	stop()
	events.waitForAllIDs()
	f.waitUntilHealthy()
}

func TestOffsetsWaitForRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Restore: config.RestoreManual})
	events := f.createTopic("events", 1, nil)
	events.consumeIDs()
	events.sendNumbered(0, 10, kafkaload.Plain)
	events.waitForAllIDs()
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	events.sendNumbered(0, 10, kafkaload.Plain)
	f.waitFor("SELECT count() FROM clusterAllReplicas('{cluster}', system.replicas) WHERE is_readonly", "3")
	f.waitFor("SELECT count() FROM events", "10")
	f.waitFor("SELECT count() FROM "+consumers+" WHERE current_offset > 10", "0")
	f.run("SYSTEM RESTORE REPLICA events")
	events.waitForAllIDs()
}

// A forced restore gives up batches that only an absent replica has. Kafka sends them again with other boundaries, or has deleted them.
func TestForkIsFilledByKafkaOrBySalvage(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	events := f.createTopic("events", 2, nil)
	events.consumeIDs()
	sendRound := func() {
		events.sendNumbered(0, 10, kafkaload.Plain)
		events.sendNumbered(1, 10, kafkaload.Plain)
		f.waitFor("SELECT count() FROM events", strconv.FormatUint(events.lastID.Load(), 10))
	}
	sendRound()
	f.waitUntilHealthy()
	f.run("SYSTEM SYNC REPLICA ON CLUSTER main events")
	lagging.Kill()
	sendRound()
	sendRound()
	f.run("SYSTEM SYNC REPLICA events")
	holder.Kill()
	require.NoError(t, erased.Erase())
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	require.NoError(t, f.broker.DeleteRecords("events", 1, 30))
	events.sendNumbered(0, 5, kafkaload.Plain)
	events.sendNumbered(1, 5, kafkaload.Plain)
	require.NoError(t, erased.Launch())
	require.NoError(t, lagging.Start(t.Context()))
	f.node = lagging
	f.waitFor("SELECT count() FROM system.replicas WHERE toString(waiting_for) LIKE '%"+holder.Name+"%'", "1")
	if result := clustertest.RunCommand(t, "restore", "--config", f.ConfigPath, "--assume-lost", holder.Name, "--abandon-ddl"); result.ExitCode != 0 {
		t.Fatalf("forced restore: exit code %d\n%s%s", result.ExitCode, result.Stdout, result.Stderr)
	}
	f.node = f.listByRole("events")[0]
	f.waitFor("SELECT state, last_exception LIKE '%RESUME STREAMS%' FROM system.kafka_consumers", "paused 1")
	f.run("ALTER TABLE events RESUME STREAMS")
	f.waitFor("SELECT count() FROM events", "45")
	f.node = f.listByRole("events")[0]
	f.waitFor("SELECT state, current_offset FROM system.kafka_consumers ORDER BY partition_id", "current 35, paused 10")

	require.NoError(t, holder.Start(t.Context()))
	events.waitForAllIDs()
	f.waitUntilHealthy()
	events.waitForAllIDs()
}

// Each batch has lost its even ids. The second view gives other values for the same messages, so it cannot complete its batch.
func TestPartialBatchIsReadAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	events := f.createTopic("events", 1, nil)
	events.sendNumbered(0, 10, kafkaload.Plain)
	events.consumeIDs()
	f.run("CREATE TABLE timed (id UInt64, time DateTime64(9)) PARTITION BY id % 2 ORDER BY id",
		"CREATE MATERIALIZED VIEW timed_view TO timed AS SELECT id, now64(9) AS time FROM events_queue")
	events.waitForAllIDs()
	f.waitFor("SELECT count() FROM timed", "10")
	f.run("SYSTEM SYNC REPLICA ON CLUSTER main events", "SYSTEM SYNC REPLICA ON CLUSTER main timed", "DROP TABLE events_view", "DROP TABLE timed_view", "DROP TABLE events_queue")
	f.KillAll()
	for _, node := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables/*/parts/0_*.part"))
		require.NoError(t, err)
		for _, path := range append(paths, filepath.Join(node.DataDirectory, "journal")) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	require.NoError(t, f.StartAll(t.Context()))
	_, err := f.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	clustertest.WaitUntil(t, "the restore succeeds", func() error {
		if result := clustertest.RunCommand(t, "restore", "--config", f.ConfigPath, "--from-parts", "--keep-unproven"); result.ExitCode != 0 {
			return fmt.Errorf("exit code %d: %s%s", result.ExitCode, result.Stdout, result.Stderr)
		}
		return nil
	})
	f.waitFor("SELECT count() FROM events", "5")
	f.run("ALTER TABLE events RESUME STREAMS", "ALTER TABLE timed RESUME STREAMS")
	events.sendNumbered(0, 10, kafkaload.Plain)
	events.consumeIDs("kafka_max_block_size = 3")
	events.waitForAllIDs()

	f.run("CREATE MATERIALIZED VIEW timed_view TO timed AS SELECT id, now64(9) AS time FROM events_queue")
	f.followAdvice("only some partitions of the batch that ends before offset 10")
	f.waitFor("SELECT count(), uniqExact(id) FROM timed", "15 15")
}

func TestDrillConsumesFromKafka(t *testing.T) {
	t.Parallel()
	broker, err := kafkaload.StartBroker()
	require.NoError(t, err)
	defer broker.Close()
	addresses := strings.Join(broker.ListenAddrs(), ",")
	for expectedBroker, flags := range map[string][]string{"kfake": {"--fault", "cut-broker"}, addresses: {"--fault", "fork", "--kafka-brokers", addresses}} {
		result := clustertest.RunCommandWithTimeout(t, 4*clustertest.Timeout, append([]string{"drill", "--source", "kafka", "--kafka-format", "RowBinary", "--coordinators", "1",
			"--backlog-rows", "60000", "--batch-rows", "2000", "--live-rate", "1000", "--live-batch-rows", "100", "--fault-duration", "500ms", "--outage", "200ms"}, flags...)...)
		if result.ExitCode != 0 || !strings.Contains(result.Stdout, "PASSED: 3 replicas") || !strings.Contains(result.Stdout, "Kafka ("+expectedBroker+")") {
			t.Fatalf("%q: exit code %d:\n%s%s", flags, result.ExitCode, result.Stdout, result.Stderr)
		}
	}
}
