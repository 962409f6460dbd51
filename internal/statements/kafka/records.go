package kafka

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// chunkBytes is the memory of the messages that are decompressed and decoded at once. They then stay in the cache of the core.
	chunkBytes = 1 << 20
	// recordOverheadBytes is the memory of a message besides its bytes.
	recordOverheadBytes = int(unsafe.Sizeof(kgo.Record{})) + 64
)

// bufferPool implements kgo.PoolDecompressBytes. It has a pool for each bit length of the compressed size.
type bufferPool [bits.UintSize]sync.Pool

func (p *bufferPool) GetDecompressBytes(compressed []byte, _ kgo.CompressionCodecType) []byte {
	if buffer, isPooled := p[bits.Len(uint(len(compressed)))].Get().(*[]byte); isPooled {
		return *buffer
	}
	return make([]byte, 0, min(4*len(compressed), chunkBytes))
}

// PutDecompressBytes gets only the buffer of a damaged batch. recordChunk returns the others.
func (p *bufferPool) PutDecompressBytes([]byte) {}

// recordChunk holds the messages of some batches. It implements kgo.PoolRecords and kgo.Decompressor, so that it owns their memory.
type recordChunk struct {
	client    *brokerClient
	records   []*kgo.Record
	sizeBytes int
	slab      []kgo.Record // Its length is the count in use.
	buffers   []pooledBuffer
}

type pooledBuffer struct {
	pool *sync.Pool
	data *[]byte
}

var chunkPool = sync.Pool{New: func() any { return &recordChunk{} }}

func (c *recordChunk) GetRecords(count int) []kgo.Record {
	if len(c.slab)+count > cap(c.slab) {
		c.slab = make([]kgo.Record, 0, max(count, 2*cap(c.slab)))
	}
	start := len(c.slab)
	c.slab = c.slab[:start+count]
	return c.slab[start : start+count : start+count]
}

func (c *recordChunk) PutRecords([]kgo.Record) {}

func (c *recordChunk) Decompress(compressed []byte, codec kgo.CompressionCodecType) ([]byte, error) {
	data, err := c.client.decompressor.Decompress(compressed, codec)
	if err == nil {
		c.buffers, c.sizeBytes = append(c.buffers, pooledBuffer{&c.client.buffers[bits.Len(uint(len(compressed)))], &data}), c.sizeBytes+cap(data)
	}
	return data, err
}

func (c *recordChunk) reset() {
	for _, buffer := range c.buffers {
		buffer.pool.Put(buffer.data)
	}
	clear(c.slab)
	clear(c.records)
	clear(c.buffers)
	c.records, c.sizeBytes, c.slab, c.buffers = c.records[:0], 0, c.slab[:0], c.buffers[:0]
}

// damagedBatchError says that the batch with the offsets from offset to before endOffset cannot be read.
type damagedBatchError struct {
	offset, endOffset uint64
	cause             error
}

func (e *damagedBatchError) Error() string {
	return fmt.Sprintf("the batch with the offsets %d to %d cannot be read: %v", e.offset, e.endOffset-1, e.cause)
}

// visitChunks passes the committed messages of fetched to visit, in order. visit must not retain them. reserve gets the memory
// of each chunk first. If it refuses that permanently, the last batch of the chunk cannot be read, and no message is to blame.
func (c *brokerClient) visitChunks(partition partitionMetadata, fetched *fetchedRange, reserve func(sizeBytes int) error, visit func([]*kgo.Record) error) error {
	chunk := chunkPool.Get().(*recordChunk)
	defer func() { chunk.reset(); chunk.client = nil; chunkPool.Put(chunk) }()
	chunk.client = c
	aborted := abortedTransactions{}
	for _, transaction := range slices.SortedFunc(slices.Values(fetched.transactions), compareTransactions) {
		aborted[transaction.ProducerID] = append(aborted[transaction.ProducerID], transaction)
	}
	options := kgo.ProcessFetchPartitionOpts{
		Offset: int64(fetched.From), IsolationLevel: kgo.ReadCommitted(), KeepControlRecords: true, Topic: partition.topic, Pools: []kgo.Pool{chunk},
	}
	for index, batch := range fetched.batches {
		const producerIDAt, recordCountAt = 43, 57
		firstOffset := uint64(options.Offset)
		reserveChunk := func() error {
			err := reserve(chunk.sizeBytes)
			if err != nil && !errcode.IsRetryable(err) {
				return &damagedBatchError{firstOffset, batch.endOffset, fmt.Errorf("its messages need at least %d MiB at once; raise limits.memory_mib", chunk.sizeBytes>>20)}
			}
			return err
		}
		// The messages are allocated together, so those of a large batch are reserved before that.
		if chunk.sizeBytes += len(batch.data) + int(binary.BigEndian.Uint32(batch.data[recordCountAt:]))*recordOverheadBytes; chunk.sizeBytes >= chunkBytes {
			if err := reserveChunk(); err != nil {
				return err
			}
		}
		producerID := int64(binary.BigEndian.Uint64(batch.data[producerIDAt:]))
		response := kmsg.FetchResponseTopicPartition{Partition: partition.partition, RecordBatches: batch.data, AbortedTransactions: aborted.getFirst(producerID)}
		parsed, nextOffset := kgo.ProcessFetchPartition(options, &response, chunk, nil)
		if parsed.Err != nil || uint64(nextOffset) < batch.endOffset {
			return &damagedBatchError{firstOffset, batch.endOffset, cmp.Or(parsed.Err, errors.New("it lacks records that its header counts"))}
		}
		for _, record := range parsed.Records {
			if record.Attrs.IsControl() {
				aborted.handleMarker(record)
			} else if uint64(record.Offset) < fetched.To {
				chunk.records = append(chunk.records, record)
			}
		}
		options.Offset = nextOffset
		if chunk.sizeBytes >= chunkBytes || index == len(fetched.batches)-1 {
			if err := reserveChunk(); err != nil {
				return err
			}
			if err := visit(chunk.records); err != nil {
				return err
			}
			chunk.reset()
		}
	}
	return nil
}

// abortedTransactions has, for each producer, the aborted transactions whose marker has not been read, in order.
type abortedTransactions map[int64][]kmsg.FetchResponseTopicPartitionAbortedTransaction

func compareTransactions(a, b kmsg.FetchResponseTopicPartitionAbortedTransaction) int {
	return cmp.Compare(a.FirstOffset, b.FirstOffset)
}

func (a abortedTransactions) getFirst(producerID int64) []kmsg.FetchResponseTopicPartitionAbortedTransaction {
	return a[producerID][:min(len(a[producerID]), 1)]
}

func (a abortedTransactions) handleMarker(marker *kgo.Record) {
	var key kmsg.ControlRecordKey
	first := a.getFirst(marker.ProducerID)
	if key.ReadFrom(marker.Key) == nil && key.Type == kmsg.ControlRecordKeyTypeAbort && len(first) > 0 && first[0].FirstOffset <= marker.Offset {
		a[marker.ProducerID] = a[marker.ProducerID][1:]
	}
}
