package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// startPartition returns a client of a broker with one partition, and a function that creates producers for it.
func startPartition(t *testing.T) (*brokerClient, partitionMetadata, func(...kgo.Opt) *kgo.Client) {
	broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "topic"))
	require.NoError(t, err)
	t.Cleanup(broker.Close)
	client, err := newBrokerClient(ddl.KafkaSettings{Brokers: broker.ListenAddrs(), ClientID: "test"})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	topics, err := client.describeTopics(t.Context(), []string{"topic"})
	require.NoError(t, err)
	return client, topics[0].partitions[0], func(options ...kgo.Opt) *kgo.Client {
		producer, err := kgo.NewClient(append(options, kgo.SeedBrokers(broker.ListenAddrs()...), kgo.DefaultProduceTopic("topic"))...)
		require.NoError(t, err)
		t.Cleanup(producer.Close)
		return producer
	}
}

func TestAnyRangesHaveExactlyCommittedMessages(t *testing.T) {
	client, partition, newProducer := startPartition(t)
	random := rand.New(rand.NewPCG(1, 0))
	var producers []*kgo.Client
	for index, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		producers = append(producers, newProducer(kgo.ProducerBatchCompression(codec), kgo.TransactionalID(strconv.Itoa(index))))
	}
	var expected []string
	open := make([][]string, len(producers)) // The transactions of the producers interleave.
	endTransaction := func(index int) {
		isCommitted := random.IntN(2) == 0
		require.NoError(t, producers[index].EndTransaction(t.Context(), kgo.TransactionEndTry(isCommitted)))
		if isCommitted {
			expected = append(expected, open[index]...)
		}
		open[index] = nil
	}
	for step := range 300 {
		index := random.IntN(len(producers))
		if open[index] == nil {
			require.NoError(t, producers[index].BeginTransaction())
		}
		var records []*kgo.Record
		for row := range 1 + random.IntN(8) {
			text := fmt.Sprintf("%04d %d %s", step, row, bytes.Repeat([]byte{'x'}, random.IntN(20_000)))
			records, open[index] = append(records, kgo.StringRecord(text)), append(open[index], text)
		}
		if require.NoError(t, producers[index].ProduceSync(t.Context(), records...).FirstErr()); random.IntN(3) == 0 {
			endTransaction(index)
		}
	}
	for index := range producers {
		endTransaction(index)
	}
	slices.Sort(expected)
	for _, limits := range [][2]int{{1, 1}, {1, 1000}, {100_000, 3}, {100_000, 1000}, {maximumFetchBytes, 50}, {maximumFetchBytes, 1 << 16}} {
		var actual []string
		for from, end := uint64(0), uint64(1); from < end; {
			fetched, err := client.fetchRange(t.Context(), partition, schema.OffsetRange{From: from, To: stream.Unbounded}, limits[0], limits[1])
			require.NoError(t, err)
			previousCount := len(actual)
			require.NoError(t, client.visitChunks(partition, fetched, func(int) error { return nil }, func(records []*kgo.Record) error {
				for _, record := range records {
					actual = append(actual, string(record.Value))
				}
				return nil
			}))
			if fetched.IsEmpty() || len(actual)-previousCount > limits[1] {
				t.Fatalf("limits %v: offsets %s have %d messages", limits, fetched.OffsetRange, len(actual)-previousCount)
			}
			from, end = fetched.To, fetched.endOffset
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("limits %v: %d messages differ from the %d committed ones", limits, len(actual), len(expected))
		}
	}
}

func TestDamagedBatchIsNamed(t *testing.T) {
	client, partition, newProducer := startPartition(t)
	producer := newProducer()
	for range 3 {
		require.NoError(t, producer.ProduceSync(t.Context(), kgo.StringRecord("message")).FirstErr())
	}
	fetched, err := client.fetchRange(t.Context(), partition, schema.OffsetRange{To: stream.Unbounded}, firstFetchBytes, 10)
	require.NoError(t, err)
	data := fetched.batches[1].data
	data[len(data)-2]++
	err = client.visitChunks(partition, fetched, func(int) error { return nil }, func([]*kgo.Record) error { return nil })
	if damaged, isDamaged := errors.AsType[*damagedBatchError](err); !isDamaged || damaged.offset != 1 || damaged.endOffset != 2 {
		t.Errorf("error %v, expected one about offset 1", err)
	}
}
