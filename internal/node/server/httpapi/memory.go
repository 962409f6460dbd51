package httpapi

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// bufferWaitTimeout bounds the wait for a slot of a bufferPool.
const bufferWaitTimeout = 10 * time.Second

// bufferPool keeps response buffers above bufferBytes from taking all the memory of queries. A buffer grows from sharedBytes, and when
// those run out, waits for a slot, which covers its maximum size. The holder of a slot never waits again, so there is no deadlock.
type bufferPool struct {
	sharedBytes, slots *semaphore.Weighted
	maxBufferBytes     int
	limitBytes         int64
}

func newBufferPool(queryBytes int64) *bufferPool {
	maxBufferBytes := min(waitBufferBytes, queryBytes/2)
	slotCount := max(queryBytes*2/5/maxBufferBytes, 1)
	return &bufferPool{
		sharedBytes: semaphore.NewWeighted(queryBytes / 4), slots: semaphore.NewWeighted(slotCount),
		maxBufferBytes: int(maxBufferBytes), limitBytes: queryBytes/4 + slotCount*maxBufferBytes,
	}
}

// bufferReservation is the memory of one response buffer.
type bufferReservation struct {
	ctx         context.Context // Ends a wait for a slot.
	cancelWait  context.CancelFunc
	pool        *bufferPool
	queryMemory *operator.Reservation
	sharedBytes int64
	hasSlot     bool
}

// reserve raises the reservation to sizeBytes.
func (r *bufferReservation) reserve(sizeBytes int) error {
	switch extraBytes := int64(sizeBytes-bufferBytes) - r.sharedBytes; {
	case extraBytes <= 0 || r.hasSlot:
	case r.pool.sharedBytes.TryAcquire(extraBytes):
		r.sharedBytes += extraBytes
	default:
		ctx, cancel := context.WithTimeoutCause(r.ctx, bufferWaitTimeout, errcode.New(errcode.MemoryLimitExceeded,
			"the response buffers of the node have been at their limit of %d bytes for %v; retry, or set wait_end_of_query = 0",
			r.pool.limitBytes, bufferWaitTimeout))
		defer cancel()
		if r.hasSlot = r.pool.slots.Acquire(ctx, 1) == nil; !r.hasSlot {
			return context.Cause(ctx)
		}
	}
	return r.queryMemory.Reserve(sizeBytes - minSegmentBytes) // A small response works while queries have all the memory.
}

func (r *bufferReservation) release() {
	r.queryMemory.Release()
	if r.sharedBytes > 0 {
		r.pool.sharedBytes.Release(r.sharedBytes)
	}
	if r.hasSlot {
		r.pool.slots.Release(1)
	}
	r.sharedBytes, r.hasSlot = 0, false
}

// textReader reserves memory for a statement above firstPrefixBytes as it arrives.
type textReader struct {
	reader    io.Reader
	memory    *operator.Reservation
	sizeBytes int
}

func (r *textReader) Read(buffer []byte) (int, error) {
	const copyCount = 2 // The bytes, and the string.
	count, readErr := r.reader.Read(buffer)
	r.sizeBytes += count
	if err := r.memory.Reserve(copyCount * (r.sizeBytes - firstPrefixBytes)); err != nil {
		return 0, err
	}
	return count, readErr
}
