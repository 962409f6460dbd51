package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kfake"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/sql"
)

const (
	topicName           = "messages"
	kafkaPartitionCount = 6
	kafkaBrokerCount    = 2
	kafkaTableName      = "consumed"
	maxMessageCount     = 30
	// readKafkaBatchCount is the number of newest batches that a read covers, unless it is final.
	readKafkaBatchCount = 100
)

// KafkaBatch is the messages of one call of a producer. Each message is one row. Its outcome is Refused for an aborted transaction.
type KafkaBatch struct {
	Operation
	ID, MessageCount uint64
	Partition        int
}

// KafkaRead is a read of the rows of the batches from FirstBatch on.
type KafkaRead struct {
	Operation
	FirstBatch uint64
	IsFinal    bool `json:",omitempty"` // It follows the consumption of the whole topic.
	// Messages has, for each batch with rows, a bit for the index of each.
	Messages map[uint64]uint64
	// Repeated holds the batches with a row that is in the answer more than once, and Wrong those with one that has other values.
	Repeated, Wrong []uint64 `json:",omitempty"`
}

// kafkaSource is a topic on kfake, in the process of the check, and its producer.
type kafkaSource struct {
	*kafkaload.Producer
	runner     *runner
	broker     *kafkaload.Broker
	batchCount atomic.Uint64
}

func startKafkaSource(r *runner) (*kafkaSource, error) {
	broker, err := kafkaload.StartBroker(kfake.NumBrokers(kafkaBrokerCount), kfake.SeedTopics(kafkaPartitionCount, topicName))
	if err != nil {
		return nil, err
	}
	producer, err := kafkaload.NewProducer(broker.ListenAddrs(), topicName)
	if err != nil {
		broker.Close()
		return nil, err
	}
	return &kafkaSource{Producer: producer, runner: r, broker: broker}, nil
}

func (k *kafkaSource) stop() {
	k.Close()
	k.broker.Close()
}

func (k *kafkaSource) getTable() string { return k.runner.database + "." + kafkaTableName }

// listDefinitions has a small block size, so that a batch that is read again has other boundaries.
func (k *kafkaSource) listDefinitions() []string {
	const columns = "batch UInt64, message UInt64, payload UInt64"
	table := k.getTable()
	return []string{
		fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (%s) ENGINE = ReplicatedMergeTree PARTITION BY message %% 3 ORDER BY (batch, message)", table, columns),
		fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s_queue (%s) ENGINE = Kafka('%s', '%s', 'history', 'TSV') SETTINGS kafka_flush_interval_ms = 300, kafka_max_block_size = 77",
			table, columns, strings.Join(k.broker.ListenAddrs(), ","), topicName),
		fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS %[1]s_view TO %[1]s AS SELECT * FROM %[1]s_queue", table),
	}
}

func (k *kafkaSource) listFaults() []faultKind {
	return []faultKind{
		{"cut brokers", 1, func(ctx context.Context, fault *activeFault) error {
			fault.recordStart(topicName)
			k.broker.SetCut(true)
			fault.waitForEnd(ctx)
			k.broker.SetCut(false)
			return nil
		}},
		{"move Kafka leaders", 1, func(_ context.Context, fault *activeFault) error {
			fault.recordStart(topicName)
			k.broker.ShufflePartitionLeaders()
			return nil
		}},
	}
}

// produceBatch chooses the partition by Zipf's law. Half of the batches are transactions, of which half are aborted.
func (k *kafkaSource) produceBatch(ctx context.Context, random *rand.Rand) {
	partition := int(rand.NewZipf(random, 1.01, 1, kafkaPartitionCount-1).Uint64())
	delivery := chooseItem(random, []kafkaload.Delivery{kafkaload.Plain, kafkaload.Plain, kafkaload.Committed, kafkaload.Aborted})
	// An interrupted transaction would hide the later messages of its partition from every consumer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), k.runner.options.RecoveryTimeout)
	defer cancel()
	r := k.runner
	batch := KafkaBatch{Operation: r.beginOperation(topicName, false), ID: k.batchCount.Add(1), MessageCount: 1 + random.Uint64N(maxMessageCount), Partition: partition}
	messages := make([][]byte, batch.MessageCount)
	for index := range batch.MessageCount {
		messages[index] = fmt.Appendf(nil, "%d\t%d\t%d", batch.ID, index, computePayload(batch.ID, index))
	}
	replace := appendRecord(&r.recorder, &r.history.KafkaBatches, batch)
	r.finishOperation(ctx, &batch.Operation, k.Send(ctx, partition, delivery, messages...), func(error) bool { return false })
	if delivery == kafkaload.Aborted {
		batch.Outcome = Refused
	}
	replace(batch)
}

func (k *kafkaSource) readRows(ctx context.Context, target *node, read KafkaRead) error {
	r := k.runner
	numbers := r.queryNumbers(ctx, target, &read.Operation, fmt.Sprintf("SELECT batch, message, payload FROM %s WHERE batch >= %d", k.getTable(), read.FirstBatch))
	for read.Messages = map[uint64]uint64{}; len(numbers) >= 3; numbers = numbers[3:] {
		batch, index := numbers[0], numbers[1]
		if read.Messages[batch]>>index&1 != 0 {
			read.Repeated = append(read.Repeated, batch)
		}
		if index >= maxMessageCount || numbers[2] != computePayload(batch, index) {
			read.Wrong = append(read.Wrong, batch)
		}
		read.Messages[batch] |= 1 << index
	}
	appendRecord(&r.recorder, &r.history.KafkaReads, read)
	return read.getError()
}

func (k *kafkaSource) readRecentRows(ctx context.Context, random *rand.Rand) {
	count := k.batchCount.Load()
	_ = k.readRows(ctx, chooseItem(random, k.runner.nodes), KafkaRead{FirstBatch: count - min(count, readKafkaBatchCount)}) // Check judges the reply.
}

func (k *kafkaSource) buildStreamsQuery(columns string) string {
	return fmt.Sprintf("SELECT %s FROM system.streams WHERE database = '%s' AND table = '%s'", columns, k.runner.database, kafkaTableName)
}

func (k *kafkaSource) moveStream(ctx context.Context, random *rand.Rand) {
	r := k.runner
	output, err := r.sendStatement(ctx, chooseItem(random, r.nodes), Statement{Kind: Maintenance, Text: k.buildStreamsQuery("name")})
	if names := strings.Fields(output); err == nil && len(names) > 0 {
		r.moveStream(ctx, random, k.getTable(), sql.QuoteString(chooseItem(random, names)))
	}
}

// checkFinalMessages waits until the table has consumed every offset of the topic, and then reads all of it.
func (r *runner) checkFinalMessages(ctx context.Context) error {
	k := r.kafka
	if k == nil {
		return nil
	}
	var offsetCount int64
	for _, partition := range k.broker.PartitionInfos(topicName) {
		offsetCount += partition.HighWatermark
	}
	err := r.waitUntil(ctx, func() error { return r.alterStreams(ctx, r.nodes[0], k.getTable(), "RESUME STREAMS") })
	if err == nil {
		err = r.waitUntil(ctx, func() error {
			output, err := r.sendStatement(ctx, r.nodes[0], Statement{Kind: Maintenance, Text: k.buildStreamsQuery("sum(next_offset - first_offset)")})
			if output = strings.TrimSpace(output); err == nil && output != fmt.Sprint(offsetCount) {
				problems, _ := r.sendStatement(ctx, r.nodes[0], Statement{Kind: Maintenance, Text: "SELECT partition_id, state, current_offset, lag, last_exception " +
					"FROM clusterAllReplicas('{cluster}', system.kafka_consumers)"})
				return fmt.Errorf("%s of the %d offsets of the topic are consumed; the consumers report %q", output, offsetCount, problems)
			}
			return err
		})
	}
	return errors.Join(err, r.waitUntil(ctx, func() error { return k.readRows(ctx, r.nodes[0], KafkaRead{IsFinal: true}) }))
}
