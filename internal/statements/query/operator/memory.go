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

// Memory counts the bytes of hash tables, states, expressions and buffered rows against a limit. One without a
// parent is shared by queries. It is safe for concurrent use.
type Memory struct {
	parent               *Memory
	disk                 *Disk // Nil if nothing can spill.
	name                 string
	limitBytes           int64
	guaranteedBytes      int64 // See NewGuaranteedShare.
	usedBytes, peakBytes atomic.Int64
	hasEnded             atomic.Bool // Release has been called.
	account              *account    // Set by OpenAccount.
	arbiter              arbiter     // Used only without a parent.
	// cache, if not nil, is the child that evictUnused shrinks. See NewCache.
	cache       *Memory
	evictUnused func(sizeBytes int64)

	startedWriteCount, finishedWriteCount atomic.Uint64 // See CountWrites.
}

// NewMemory returns a counter whose usage also counts against parent, which can be nil. name says what is
// limited, for errors. A limit of 0 means none.
func NewMemory(parent *Memory, name string, limitBytes int64) *Memory {
	m := &Memory{parent: parent, name: name, limitBytes: limitBytes}
	if parent != nil {
		m.disk = parent.disk
	}
	return m
}

// NewGuaranteedShare returns a child of m, which has no parent, for work that queries must not stop. Its children together can have one in
// reservedShare bytes of the limit of m, even if that is reached.
func (m *Memory) NewGuaranteedShare() *Memory {
	share := NewMemory(m, "", 0)
	share.guaranteedBytes = m.limitBytes / reservedShare
	return share
}

// NewCache returns the one child of m, which has no parent, whose contents can be dropped. Before any other user of m is preempted
// or refused, evictUnused is asked to release sizeBytes. It must not allocate from m.
func (m *Memory) NewCache(name string, limitBytes int64, evictUnused func(sizeBytes int64)) *Memory {
	m.cache, m.evictUnused = NewMemory(m, name, limitBytes), evictUnused
	return m.cache
}

// SetDisk lets the users of m, and of its later descendants, spill to disk.
func (m *Memory) SetDisk(disk *Disk) { m.disk = disk }

// ShouldSpill reports whether extraBytes more would exceed half of a limit, and the disk has spare space.
func (m *Memory) ShouldSpill(extraBytes int) bool {
	for level := m; level != nil; level = level.parent {
		if level.limitBytes > 0 && level.usedBytes.Load()+int64(extraBytes) > level.limitBytes/2 {
			return m.HasDiskSpace()
		}
	}
	return false
}

// getMergeLimitBytes returns the memory that a step may fill with what it has spilled. The rest is for later steps and other queries.
func (e *Environment) getMergeLimitBytes() int {
	return max(e.Memory.getFreeBytes()/4, minimumWorkerBytes)
}

// getFreeBytes returns how much more all limits allow.
func (m *Memory) getFreeBytes() int {
	freeBytes := int64(math.MaxInt64)
	for ; m != nil; m = m.parent {
		if m.limitBytes > 0 {
			freeBytes = min(freeBytes, m.limitBytes-m.usedBytes.Load())
		}
	}
	return int(freeBytes)
}

// HasDiskSpace reports whether the users of m can spill.
func (m *Memory) HasDiskSpace() bool { return m.disk != nil && m.disk.getSpareBytes() > 0 }

// GetUsedBytes returns the current usage.
func (m *Memory) GetUsedBytes() int64 { return m.usedBytes.Load() }

// GetPeakBytes returns the highest usage so far.
func (m *Memory) GetPeakBytes() int64 { return m.peakBytes.Load() }

// GetLimitBytes returns the lowest limit that applies.
func (m *Memory) GetLimitBytes() int64 {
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
	return max(int(min(maximumWorkersBytes, e.Memory.GetLimitBytes()/8))/e.ThreadCount, minimumWorkerBytes)
}

// getChunkBytes returns the size of the intermediate values that a step of one worker aims at.
func (e *Environment) getChunkBytes() int { return min(e.getWorkerLimitBytes(), maximumChunkBytes) }

// Release returns all usage to the parent, and closes the temporary files of m and its descendants.
// Later usage of m and its descendants does not count in the parent.
func (m *Memory) Release() {
	if m.hasEnded.Store(true); m.disk != nil {
		m.disk.closeFiles(func(f *TemporaryFile) bool { return f.owner.isWithin(m) })
	}
	if m.returnUsage(); m.account != nil {
		m.parent.arbiter.closeAccount(m.account)
	}
}

func (m *Memory) returnUsage() { m.parent.count(-m.usedBytes.Swap(0)) }

func (m *Memory) isReleased() bool { return m != nil && (m.hasEnded.Load() || m.parent.isReleased()) }

func (m *Memory) isWithin(ancestor *Memory) bool {
	return m != nil && (m == ancestor || m.parent.isWithin(ancestor))
}

// add counts deltaBytes even if it returns an error, because the memory is already allocated.
func (m *Memory) add(deltaBytes int64) error {
	if m.count(deltaBytes); deltaBytes <= 0 {
		return nil
	}
	return m.checkLimits(0)
}

func (m *Memory) count(deltaBytes int64) {
	if m == nil {
		return
	}
	usedBytes := m.usedBytes.Add(deltaBytes)
	for peak := m.peakBytes.Load(); usedBytes > peak && !m.peakBytes.CompareAndSwap(peak, usedBytes); {
		peak = m.peakBytes.Load()
	}
	if m.parent.count(deltaBytes); m.hasEnded.Load() {
		m.returnUsage()
	}
}

// checkLimits fails if extraBytes more would exceed a limit. The error is permanent unless other queries are its cause.
func (m *Memory) checkLimits(extraBytes int64) error {
	var requester *account
	for queryBytes, origin := int64(0), m; m != nil; m = m.parent {
		if m.cache != nil && m.cache != origin && m.cache.GetUsedBytes() > 0 {
			if excessBytes := m.usedBytes.Load() + extraBytes - (m.limitBytes - m.limitBytes/reservedShare); excessBytes > 0 {
				m.evictUnused(excessBytes)
			}
		}
		usedBytes := m.usedBytes.Load() + extraBytes
		if m.guaranteedBytes > 0 {
			if usedBytes <= m.guaranteedBytes {
				return nil
			}
		} else if m.parent != nil {
			queryBytes, requester = usedBytes, m.account
		} else if requester != nil && queryBytes <= m.limitBytes && usedBytes > m.limitBytes-m.limitBytes/reservedShare {
			if err := m.makeRoom(requester, extraBytes); err != nil {
				return err
			}
			usedBytes = m.usedBytes.Load() + extraBytes
		}
		if m.limitBytes > 0 && usedBytes > m.limitBytes {
			newError := errcode.New
			if queryBytes > m.limitBytes {
				newError = errcode.NewPermanent
			}
			return newError(errcode.MemoryLimitExceeded, "%s would use %d bytes of memory, the limit is %d", m.name, usedBytes, m.limitBytes)
		}
	}
	return nil
}

// RunReserved calls run with sizeBytes reserved, or fails if that would exceed a limit.
func (m *Memory) RunReserved(sizeBytes int, run func() error) error {
	reservation := Reservation{memory: m}
	defer reservation.Release()
	if err := reservation.Reserve(sizeBytes); err != nil {
		return err
	}
	return run()
}

// Reservation is the memory of one object. It is not safe for concurrent use.
type Reservation struct {
	memory    *Memory
	sizeBytes int
	// checkedBytes is the size at which the heap was last checked for room.
	checkedBytes int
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
	err := r.memory.add(int64(deltaBytes))
	// The object can next be copied to twice its size. The buffers that it has outgrown must be gone by then.
	if r.checkedBytes = min(r.checkedBytes, sizeBytes); err == nil && sizeBytes > r.checkedBytes+r.checkedBytes/8 {
		r.checkedBytes = sizeBytes
		collectBeforeAllocation(2 * sizeBytes)
	}
	return err
}

// Reserve raises the reservation to sizeBytes before they are allocated. A refused request is not counted, so that it
// cannot fail other queries.
func (r *Reservation) Reserve(sizeBytes int) error {
	previousBytes := r.sizeBytes
	if sizeBytes <= previousBytes {
		return nil
	}
	if err := r.memory.checkLimits(int64(sizeBytes - previousBytes)); err != nil {
		return err
	}
	err := r.Resize(sizeBytes)
	if err != nil {
		_ = r.Resize(previousBytes) // Only growth fails.
	}
	return err
}

// shouldSpill reports whether an object that has grown to sizeBytes should go to disk, because it has no room to double.
func (r *Reservation) shouldSpill(sizeBytes int) bool {
	return sizeBytes > minimumWorkerBytes && r.memory.ShouldSpill(2*sizeBytes-r.sizeBytes)
}

// Release records that the object is gone.
func (r *Reservation) Release() { _ = r.Resize(0) }

// shouldSpillRows reports whether rows, whose memory is reservation, should go to disk before block is appended.
func shouldSpillRows(rows, block *column.Block, reservation *Reservation) bool {
	sizeBytes := rows.SizeBytes() + column.MeasureExpanded(block.Vectors...) + rowOverheadBytes*(rows.RowCount+block.RowCount)
	return sizeBytes > maximumBufferBytes && reservation.memory.disk != nil ||
		sizeBytes > minimumWorkerBytes && reservation.memory.ShouldSpill(sizeBytes-reservation.sizeBytes)
}

// appendBlock appends block to rows, whose memory is reservation.
func appendBlock(rows, block *column.Block, reservation *Reservation) error {
	return VisitChunks(block, maximumChunkBytes, func(chunk *column.Block, chunkBytes int) error {
		sizeBytes := rows.SizeBytes() + chunkBytes + rowOverheadBytes*(rows.RowCount+chunk.RowCount)
		if sizeBytes > maximumBufferBytes {
			return errcode.NewPermanent(errcode.MemoryLimitExceeded,
				"a sort, a join or a subquery needs more than %d bytes of rows in memory", maximumBufferBytes)
		}
		if err := reservation.Reserve(sizeBytes); err != nil {
			return err
		}
		rows.AppendRange(chunk, 0, chunk.RowCount)
		return nil
	})
}
