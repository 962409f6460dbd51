package operator

import (
	"math"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// maximumBufferBytes bounds the rows that one block collects, because string offsets have 32 bits.
	maximumBufferBytes = 3 << 30
	// rowOverheadBytes stands for the sort keys or the hash table that are later built for collected rows.
	rowOverheadBytes = 24
	// The tables that the workers of one step keep for themselves take at most an eighth of the memory limit, and
	// at most maximumWorkersBytes. minimumWorkerBytes leaves each room for a block.
	maximumWorkersBytes = 256 << 20
	minimumWorkerBytes  = 1 << 20
)

// Memory counts the bytes of hash tables, states and buffered rows against a limit. Blocks in flight are
// bounded by the thread count and are not counted. It is safe for concurrent use.
type Memory struct {
	parent               *Memory
	name                 string
	limitBytes           int64
	usedBytes, peakBytes atomic.Int64
}

// NewMemory returns a counter whose usage also counts against parent, which can be nil. name says what is
// limited, for errors. A limit of 0 means none.
func NewMemory(parent *Memory, name string, limitBytes int64) *Memory {
	return &Memory{parent: parent, name: name, limitBytes: limitBytes}
}

// GetUsedBytes returns the current usage.
func (m *Memory) GetUsedBytes() int64 { return m.usedBytes.Load() }

// GetPeakBytes returns the highest usage so far.
func (m *Memory) GetPeakBytes() int64 { return m.peakBytes.Load() }

// getLimitBytes returns the lowest limit that applies.
func (m *Memory) getLimitBytes() int64 {
	limitBytes := int64(math.MaxInt64)
	for ; m != nil; m = m.parent {
		if m.limitBytes > 0 {
			limitBytes = min(limitBytes, m.limitBytes)
		}
	}
	return limitBytes
}

// getWorkerLimitBytes returns the size up to which a worker can hold what other workers may hold too.
func (e *Environment) getWorkerLimitBytes() int {
	return max(int(min(maximumWorkersBytes, e.Memory.getLimitBytes()/8))/e.ThreadCount, minimumWorkerBytes)
}

// Release returns all usage to the parent. Nothing may use m afterwards.
func (m *Memory) Release() { _ = m.add(-m.usedBytes.Load()) }

// add counts deltaBytes even if it returns an error, because the memory is already allocated.
func (m *Memory) add(deltaBytes int64) (err error) {
	for ; m != nil; m = m.parent {
		usedBytes := m.usedBytes.Add(deltaBytes)
		for peak := m.peakBytes.Load(); usedBytes > peak && !m.peakBytes.CompareAndSwap(peak, usedBytes); {
			peak = m.peakBytes.Load()
		}
		if err == nil && deltaBytes > 0 && m.limitBytes > 0 && usedBytes > m.limitBytes {
			err = errcode.New(errcode.MemoryLimitExceeded, "%s would use %d bytes of memory, the limit is %d", m.name, usedBytes, m.limitBytes)
		}
	}
	return err
}

// Reservation is the memory of one object. It is not safe for concurrent use.
type Reservation struct {
	memory    *Memory
	sizeBytes int
}

// NewReservation returns a reservation of 0 bytes.
func (m *Memory) NewReservation() *Reservation { return &Reservation{memory: m} }

// Resize records the current size of the object, and fails if growth exceeds a limit.
func (r *Reservation) Resize(sizeBytes int) error {
	if sizeBytes == r.sizeBytes {
		return nil
	}
	deltaBytes := sizeBytes - r.sizeBytes
	r.sizeBytes = sizeBytes
	return r.memory.add(int64(deltaBytes))
}

// Release records that the object is gone.
func (r *Reservation) Release() { _ = r.Resize(0) }

// appendBlock appends block to rows, whose memory is reservation.
func appendBlock(rows, block *column.Block, reservation *Reservation) error {
	return AppendInChunks(rows, block, func() error {
		sizeBytes := rows.SizeBytes() + rowOverheadBytes*rows.RowCount
		if sizeBytes > maximumBufferBytes {
			return errcode.New(errcode.MemoryLimitExceeded, "a sort, a join or a subquery needs more than %d bytes of rows in memory", maximumBufferBytes)
		}
		return reservation.Resize(sizeBytes)
	})
}
