package peer

import "sync"

// queueChunkBytes lets a queueChunk fit an allocation of 32 KiB.
const queueChunkBytes = 32<<10 - 64

type queueChunk struct {
	bytes      [queueChunkBytes]byte
	start, end int // The unread bytes.
	next       *queueChunk
}

var queueChunkPool = sync.Pool{New: func() any { return new(queueChunk) }}

// byteQueue holds input in pooled chunks, so it never copies to grow, and holds no memory when it is empty.
// It is not safe for concurrent use, but the slice from reserveSpace stays valid during other calls, until commitSpace.
type byteQueue struct {
	head, tail *queueChunk
	sizeBytes  int
	isReserved bool
}

// reserveSpace returns the free space after the last byte. It is not empty.
func (q *byteQueue) reserveSpace() []byte {
	if q.tail == nil || q.tail.end == queueChunkBytes {
		chunk := queueChunkPool.Get().(*queueChunk)
		if q.tail == nil {
			q.head = chunk
		} else {
			q.tail.next = chunk
		}
		q.tail = chunk
	}
	q.isReserved = true
	return q.tail.bytes[q.tail.end:]
}

// commitSpace appends the first byteCount bytes of the reserved space.
func (q *byteQueue) commitSpace(byteCount int) {
	q.tail.end += byteCount
	q.sizeBytes += byteCount
	q.isReserved = false
}

func (q *byteQueue) appendBytes(data []byte) {
	for len(data) > 0 {
		byteCount := copy(q.reserveSpace(), data)
		q.commitSpace(byteCount)
		data = data[byteCount:]
	}
}

// readBytes moves bytes into buffer, and returns their number.
func (q *byteQueue) readBytes(buffer []byte) (byteCount int) {
	for q.sizeBytes > 0 && byteCount < len(buffer) {
		copiedBytes := copy(buffer[byteCount:], q.head.bytes[q.head.start:q.head.end])
		q.head.start += copiedBytes
		q.sizeBytes -= copiedBytes
		byteCount += copiedBytes
		q.releaseReadChunks()
	}
	return byteCount
}

func (q *byteQueue) discardBytes() {
	for chunk := q.head; chunk != nil; chunk = chunk.next {
		chunk.start = chunk.end
	}
	q.sizeBytes = 0
	q.releaseReadChunks()
}

func (q *byteQueue) releaseReadChunks() {
	for chunk := q.head; chunk != nil && chunk.start == chunk.end && (chunk != q.tail || !q.isReserved); chunk = q.head {
		if q.head = chunk.next; q.head == nil {
			q.tail = nil
		}
		chunk.start, chunk.end, chunk.next = 0, 0, nil
		queueChunkPool.Put(chunk)
	}
}
