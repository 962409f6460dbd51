package kafkaload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Delivery says how messages are sent.
type Delivery int

// The deliveries.
const (
	Plain     Delivery = iota
	Committed          // In a transaction.
	Aborted            // In a transaction that no consumer may see.
)

// transactionTimeout outlasts the faults of a drill.
const transactionTimeout = 5 * time.Minute

// Producer writes to one topic. It is safe for concurrent use.
type Producer struct {
	// Transactional is for one transaction at a time. Send serializes its own.
	Client, Transactional *kgo.Client
	topic                 string
	transactionMutex      sync.Mutex
}

// NewProducer returns a producer that retries until its context ends.
func NewProducer(brokers []string, topic string, options ...kgo.Opt) (*Producer, error) {
	options = append([]kgo.Opt{
		kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.AlwaysRetryEOF(),
		kgo.MaxBufferedRecords(1 << 20), kgo.RequestRetries(1 << 20), kgo.RetryTimeout(transactionTimeout), kgo.MetadataMinAge(100 * time.Millisecond),
	}, options...)
	p := &Producer{topic: topic}
	var err error
	if p.Client, err = kgo.NewClient(options...); err != nil {
		return nil, err
	}
	if p.Transactional, err = kgo.NewClient(append(options, kgo.TransactionalID("lodestone-"+rand.Text()), kgo.TransactionTimeout(transactionTimeout))...); err != nil {
		p.Client.Close()
		return nil, err
	}
	return p, nil
}

// Close closes the connections.
func (p *Producer) Close() {
	p.Client.Close()
	p.Transactional.Close()
}

// CreateTopic creates the topic with the brokers' default replication.
func (p *Producer) CreateTopic(ctx context.Context, partitionCount int) error {
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: p.topic, NumPartitions: int32(partitionCount), ReplicationFactor: -1}}
	response, err := request.RequestWith(ctx, p.Client)
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	if err != nil {
		return fmt.Errorf("create the topic %s: %w", p.topic, err)
	}
	return nil
}

// DeleteTopic deletes the topic.
func (p *Producer) DeleteTopic(ctx context.Context) error {
	request := kmsg.NewPtrDeleteTopicsRequest()
	request.TopicNames, request.Topics = []string{p.topic}, []kmsg.DeleteTopicsRequestTopic{{Topic: &p.topic}}
	response, err := request.RequestWith(ctx, p.Client)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

// Send returns once the brokers have acknowledged messages, and the end of their transaction.
func (p *Producer) Send(ctx context.Context, partition int, delivery Delivery, messages ...[]byte) error {
	records := column.MapSlice(messages, func(message []byte) *kgo.Record { return &kgo.Record{Partition: int32(partition), Value: message} })
	if delivery == Plain {
		return p.Client.ProduceSync(ctx, records...).FirstErr()
	}
	p.transactionMutex.Lock()
	defer p.transactionMutex.Unlock()
	if err := p.Transactional.BeginTransaction(); err != nil {
		return err
	}
	err := p.Transactional.ProduceSync(ctx, records...).FirstErr()
	return cmp.Or(err, p.Transactional.EndTransaction(ctx, err == nil && delivery == Committed))
}

// EncodeMessages returns a message for each row of block, in the named format. Text has no line end, as producers send it.
func EncodeMessages(formatName string, fields []column.Field, block *column.Block) ([][]byte, error) {
	if !strings.EqualFold(formatName, "RowBinary") {
		data, err := format.Encode(formatName, fields, block)
		messages := bytes.Split(bytes.TrimSuffix(data, []byte("\n")), []byte("\n"))
		if err == nil && len(messages) != block.RowCount {
			err = fmt.Errorf("%d rows give %d lines of %s", block.RowCount, len(messages), formatName)
		}
		return messages, err
	}
	messages := make([][]byte, block.RowCount)
	for row := range messages {
		var err error
		if messages[row], err = format.Encode(formatName, fields, block.Slice(row, row+1)); err != nil {
			return nil, err
		}
	}
	return messages, nil
}
