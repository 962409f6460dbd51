package kafka

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// firstFetchVersionWithID names the topic by its ID, so that the broker refuses a fetch from a topic that was created again.
const firstFetchVersionWithID = 13

// A tag is the leader epoch of the last offset of a batch, plus one. The epoch -1, which is unknown, so becomes no tag.
func convertEpochToTag(epoch int32) uint32 { return uint32(max(epoch, -1) + 1) }

func convertTagToEpoch(tag uint32) int32 { return int32(tag) - 1 }

// fetchedRange has every committed message of a range of offsets. Markers, aborted messages and compacted ones only count in the range.
type fetchedRange struct {
	schema.OffsetRange
	tag       uint32
	endOffset uint64 // Of the partition, without its open transactions.
	// batches cover the range. The first and the last can exceed it.
	batches      []producerBatch
	wireBytes    int // Of batches.
	transactions []kmsg.FetchResponseTopicPartitionAbortedTransaction
}

// producerBatch is a record batch as its producer has sent it, or as compaction has left it.
type producerBatch struct {
	data      []byte
	endOffset uint64 // After its last offset.
}

// throttledError is the answer to a fetch that exceeds a quota. It has a delay and no topics (KIP-219).
type throttledError struct{ delay time.Duration }

func (e *throttledError) Error() string {
	return fmt.Sprintf("a quota delays the next fetch by %s", e.delay)
}

// fetchRange returns about sizeBytes from the start of offsets, and at most messageLimit messages. It does not wait for any, because a broker answers
// the requests of a connection in order.
func (c *brokerClient) fetchRange(ctx context.Context, partition partitionMetadata, offsets schema.OffsetRange, sizeBytes, messageLimit int) (*fetchedRange, error) {
	if partition.leader < 0 {
		return nil, kerr.LeaderNotAvailable
	}
	request, requested := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	requested.Partition, requested.CurrentLeaderEpoch = partition.partition, partition.leaderEpoch
	requested.FetchOffset, requested.PartitionMaxBytes = int64(min(offsets.From, 1<<63-1)), int32(sizeBytes)
	// MaxBytes keeps its default, which is no limit. At that limit, kfake omits the list of aborted transactions.
	request.ReplicaID, request.IsolationLevel, request.SessionEpoch = -1, readCommitted, -1
	// With a MinBytes of 0, a broker waits only for tiered storage. Before Kafka 3.8, MaxWaitMillis is the timeout of that read.
	request.MinBytes, request.MaxWaitMillis = 0, int32(requestTimeout.Milliseconds())
	request.Topics = []kmsg.FetchRequestTopic{{Topic: partition.topic, TopicID: partition.topicID, Partitions: []kmsg.FetchRequestTopicPartition{requested}}}
	response, err := request.RequestWith(ctx, c.Broker(int(partition.leader)))
	switch {
	case err != nil:
	case response.Version < firstFetchVersionWithID:
		err = errOldBroker
	case response.ErrorCode != 0:
		err = kerr.ErrorForCode(response.ErrorCode)
	case len(response.Topics) == 0 && response.ThrottleMillis > 0:
		err = &throttledError{time.Duration(response.ThrottleMillis) * time.Millisecond}
	case len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1:
		err = errOtherPartitions
	default:
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch from broker %d: %w", partition.leader, err)
	}
	return parseRange(&response.Topics[0].Partitions[0], offsets, messageLimit)
}

// parseRange reads only the headers of the batches, so that the range is known before any message is decompressed.
func parseRange(response *kmsg.FetchResponseTopicPartition, offsets schema.OffsetRange, messageLimit int) (*fetchedRange, error) {
	// The positions of fields in a batch of format 2.
	const lengthAt, epochAt, magicAt, lastOffsetDeltaAt, countAt, headerBytes = 8, 12, 16, 23, 57, 61
	fetched := &fetchedRange{
		OffsetRange: schema.OffsetRange{From: offsets.From, To: offsets.From}, endOffset: uint64(max(response.LastStableOffset, 0)), transactions: response.AbortedTransactions,
	}
	for data := response.RecordBatches; len(data) > magicAt && fetched.To < offsets.To && messageLimit > 0; {
		length := epochAt + int(binary.BigEndian.Uint32(data[lengthAt:]))
		if length > len(data) { // A broker cuts the response at its size.
			break
		}
		if data[magicAt] != 2 || length < headerBytes {
			if !fetched.IsEmpty() {
				break
			}
			return nil, fmt.Errorf("the batch with offset %d has the message format %d and %d bytes; only format 2, of Kafka 0.11 and later, is supported",
				offsets.From, data[magicAt], length)
		}
		endOffset := binary.BigEndian.Uint64(data) + uint64(binary.BigEndian.Uint32(data[lastOffsetDeltaAt:])) + 1
		fetched.batches, fetched.wireBytes = append(fetched.batches, producerBatch{data[:length], endOffset}), fetched.wireBytes+length
		endOffset = max(endOffset, fetched.To)
		messageLimit -= int(min(uint64(binary.BigEndian.Uint32(data[countAt:])), endOffset-fetched.To))
		fetched.To, fetched.tag = min(endOffset-uint64(max(-messageLimit, 0)), offsets.To), convertEpochToTag(int32(binary.BigEndian.Uint32(data[epochAt:])))
		data = data[length:]
	}
	return fetched, nil
}
