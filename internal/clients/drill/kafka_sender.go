package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format"
)

// One batch in transactionInterval is a committed transaction, and an aborted one precedes it.
const transactionInterval = 10

// kafkaSender produces batches and records their outcomes. It is safe for concurrent use.
type kafkaSender struct {
	*kafkaload.Producer
	options        Options
	partitionCount int

	mutex   sync.Mutex
	batches []RecordedBatch
	zipf    *rand.Zipf
}

func newKafkaSender(brokers []string, topic string, options Options) (*kafkaSender, error) {
	codec := kgo.NoCompression()
	if options.Kafka.IsCompressed {
		codec = kgo.Lz4Compression()
	}
	producer, err := kafkaload.NewProducer(brokers, topic, kgo.ProducerBatchCompression(codec))
	s := &kafkaSender{Producer: producer, options: options, partitionCount: options.Kafka.PartitionsPerShard * options.LastShard}
	s.zipf = rand.NewZipf(rand.New(rand.NewPCG(options.Seed, 0)), 1.01, 1, uint64(s.partitionCount-1))
	return s, err
}

func (s *kafkaSender) countRows(outcome Outcome) (rowCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, batch := range s.batches {
		if batch.Outcome == outcome {
			rowCount += int64(batch.RowCount)
		}
	}
	return rowCount
}

// sendBatch ends the drill with its error, because the outcome is then unknown.
func (s *kafkaSender) sendBatch(ctx context.Context, partition, rowCount int, delivery kafkaload.Delivery) error {
	s.mutex.Lock()
	index := len(s.batches)
	batch := workload.Batch{Number: uint64(index), RowCount: rowCount, StartTime: time.Now().Truncate(time.Second), Duration: time.Second}
	s.batches = append(s.batches, RecordedBatch{Batch: batch, Outcome: Unknown})
	s.mutex.Unlock()
	messages, err := kafkaload.EncodeMessages(s.options.Kafka.Format, workload.EventFields, workload.NewGenerator(s.options.Seed).Generate(batch))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	if err := s.Send(ctx, partition, delivery, messages...); err != nil {
		return fmt.Errorf("produce to partition %d: %w", partition, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batches[index].Outcome = Produced; delivery == kafkaload.Aborted {
		s.batches[index].Outcome = Refused
	}
	return nil
}

// sendNumbered sends the batch with the given index of a series to a partition that follows Zipf's law.
func (s *kafkaSender) sendNumbered(ctx context.Context, index, rowCount int) error {
	s.mutex.Lock()
	partition := int(s.zipf.Uint64())
	s.mutex.Unlock()
	if index%transactionInterval != 0 {
		return s.sendBatch(ctx, partition, rowCount, kafkaload.Plain)
	}
	return errors.Join(s.sendBatch(ctx, partition, rowCount/10+1, kafkaload.Aborted), s.sendBatch(ctx, partition, rowCount, kafkaload.Committed))
}

func (s *kafkaSender) sendLiveRows(ctx context.Context, stop <-chan struct{}) error {
	rate, batchRows := s.options.LiveRowsPerSecond*s.options.LastShard, s.options.LiveBatchRows
	if rate == 0 {
		return nil
	}
	interval := time.Duration(batchRows) * time.Second / time.Duration(rate)
	return runOpenLoop(ctx, time.Now(), interval, s.options.getLiveConcurrency()*s.options.LastShard, stop, func(ctx context.Context, index int, _ time.Time) error {
		return s.sendNumbered(ctx, index, batchRows)
	})
}

func (s *kafkaSender) sendBacklog(ctx context.Context, rowCount int, addProgress func(int64)) error {
	batchRows := s.options.BacklogBatchRows
	return runClosedLoop(ctx, runtime.GOMAXPROCS(0), (rowCount+batchRows-1)/batchRows, func(ctx context.Context, _, index int) error {
		count := min(batchRows, rowCount-index*batchRows)
		defer addProgress(int64(count))
		return s.sendNumbered(ctx, index, count)
	})
}

// insertOverHTTP inserts the produced batches into a new table of the same definition, and drops that. It encodes them first, as the backlog was.
func (d *kafkaDrill) insertOverHTTP(ctx context.Context, name string) (seconds, cpuSecondsPerMillionRows float64, err error) {
	options := d.options
	d.reporter.addEvent(EventStep, "sending the same rows over HTTP to %s, on %d connections for each shard", name, options.Connections)
	if err := d.runDDL(ctx, "SYSTEM STOP KAFKA CONSUMERS "+d.getQueue(), workload.BuildCreateEvents(name)); err != nil {
		return 0, 0, err
	}
	table := workload.Database + "." + name
	batches := slices.DeleteFunc(slices.Clone(d.sender.batches), func(batch RecordedBatch) bool { return batch.Outcome != Produced })
	requests := make([]client.Request, len(batches))
	err = runClosedLoop(ctx, runtime.GOMAXPROCS(0), len(batches), func(_ context.Context, _, index int) (err error) {
		requests[index], err = buildHTTPRequest(table, batches[index].Batch, options)
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	startUsage, _ := d.meters.measure(ctx)
	startTime := time.Now()
	err = runClosedLoop(ctx, options.Connections*len(d.shards), len(requests), func(ctx context.Context, worker, index int) error {
		return client.Retry(ctx, client.RetryPolicy{Timeout: options.Timeout}, func(ctx context.Context, _ int) error {
			_, err := d.shards[worker%len(d.shards)].chooseNode(worker/len(d.shards)).Client.Execute(ctx, requests[index])
			return err
		})
	})
	if err != nil {
		return 0, 0, err
	}
	seconds = time.Since(startTime).Seconds()
	cpuSecondsPerMillionRows, err = d.measureCPU(ctx, table, startUsage, d.sender.countRows(Produced))
	return seconds, cpuSecondsPerMillionRows, errors.Join(err, d.runDDL(ctx, "DROP TABLE IF EXISTS "+table))
}

func buildHTTPRequest(table string, batch workload.Batch, options Options) (client.Request, error) {
	data, err := format.Encode(options.Kafka.Format, workload.EventFields, workload.NewGenerator(options.Seed).Generate(batch))
	request := client.Request{Query: workload.BuildInsert(table, options.Kafka.Format), Token: fmt.Sprint(batch.Number), Data: data}
	if err != nil || !options.Kafka.IsCompressed {
		return request, err
	}
	var compressed bytes.Buffer
	writer := lz4.NewWriter(&compressed)
	_, err = writer.Write(data)
	err = errors.Join(err, writer.Close())
	request.Data, request.ContentEncoding = compressed.Bytes(), "lz4"
	return request, err
}

func (r *KafkaResult) formatSummary() string {
	text := fmt.Sprintf("\nKafka (%s): %d messages stored, and %d of aborted transactions left out.\n", r.Broker, r.StoredMessages, r.AbortedMessages) +
		fmt.Sprintf("The backlog took %.2f s, and %.2f CPU-seconds per million rows. Peak memory of a server: %d MB.\n",
			r.CurrentSeconds, r.CPUSecondsPerMillionRows, r.PeakNodeMemoryBytes/1e6)
	if r.HTTPSeconds > 0 {
		text += fmt.Sprintf("Over HTTP it took %.2f s, and %.2f CPU-seconds per million rows. Kafka takes %.2fx that CPU time; the target is 1.25x.\n",
			r.HTTPSeconds, r.HTTPCPUSecondsPerMillionRows, divide(r.CPUSecondsPerMillionRows, r.HTTPCPUSecondsPerMillionRows))
	}
	return text
}
