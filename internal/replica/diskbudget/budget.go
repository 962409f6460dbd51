// Package diskbudget shares the disk space, inodes and bandwidth of a node among inserts, merges, fetches and the scrub.
package diskbudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// Free space is kept in two tiers. Merges and fetches may use the upper one, so that a disk that
	// refuses inserts can still shrink. Only the journal uses the lower one, so that a restore always runs.
	// On a small disk each tier is a fraction of its size.
	journalReserveBytes = 128 << 20
	mergeReserveBytes   = 384 << 20
	reserveDivisor      = 10
	// minJournalReserveBytes is the space of the journal's logs and of one flush. It takes at most a third of a disk.
	minJournalReserveBytes = 32 << 20

	// bulkIngestThresholdBytes of inserts within bulkIngestWindow make a flood.
	bulkIngestThresholdBytes = 16 << 20
	bulkIngestWindow         = 2 * time.Second

	// maxStageCount bounds the transfers of inserts in progress. On a stalled disk each occupies a thread, and Go ends a
	// process at 10,000 threads.
	maxStageCount = 256
	// StageWaitTimeout bounds the wait for one of them to end.
	StageWaitTimeout = 5 * time.Second

	scrubBytesPerSecond = 8 << 20
	limiterBurstBytes   = 1 << 20
)

// Budget shares a node's disk space and bandwidth.
type Budget struct {
	fs           vfs.FS
	directory    string
	nodeName     string
	FetchLimiter *rate.Limiter
	ScrubLimiter *rate.Limiter
	stageSlots   chan struct{} // Has an element for each transfer of an insert.

	// GetInodeUsage is set before the first use. If it is nil, inodes are not limited.
	GetInodeUsage func(directory string) (InodeUsage, error)

	reclaimSpace atomic.Pointer[func()] // See SetSpaceReclaimer.

	mutex          sync.Mutex
	reservedBytes  uint64
	reservedInodes uint64
	// unfinishedBytes were written under the reservations that are not released. A merge frees about as much when it ends.
	unfinishedBytes uint64
	windowStart     time.Time
	windowBytes     uint64
	bulkIngestAt    time.Time
}

// New returns the budget of the disk of directory. A fetchBytesPerSecond of 0 means no cap.
func New(filesystem vfs.FS, directory, nodeName string, fetchBytesPerSecond int64) *Budget {
	fetchRate := rate.Inf
	if fetchBytesPerSecond > 0 {
		fetchRate = rate.Limit(fetchBytesPerSecond)
	}
	return &Budget{
		fs: filesystem, directory: directory, nodeName: nodeName,
		stageSlots:   make(chan struct{}, maxStageCount),
		FetchLimiter: rate.NewLimiter(fetchRate, limiterBurstBytes), ScrubLimiter: rate.NewLimiter(scrubBytesPerSecond, limiterBurstBytes),
	}
}

func getJournalReserve(totalBytes uint64) uint64 {
	return min(journalReserveBytes, max(totalBytes/reserveDivisor, min(minJournalReserveBytes, totalBytes/3)))
}

// GetReservedBytes returns the free space of a disk of totalBytes that inserts may not use.
func GetReservedBytes(totalBytes uint64) uint64 {
	return getJournalReserve(totalBytes) + min(mergeReserveBytes, totalBytes/reserveDivisor)
}

// Reservation is the free space that a writer has claimed and not yet used.
type Reservation struct {
	budget   *Budget
	isInsert bool
	// budget.mutex guards the fields below. The inodes stay claimed until the release.
	remainingBytes, inodeCount uint64
	writtenBytes, refusedBytes uint64
	isReleased                 bool
}

// consumeBytes ends the claim on byteCount written bytes, because the file system counts them from now on.
func (r *Reservation) consumeBytes(byteCount uint64) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.writtenBytes += byteCount; !r.isReleased {
		r.budget.unfinishedBytes += byteCount
	}
	byteCount = min(byteCount, r.remainingBytes)
	r.remainingBytes -= byteCount
	r.budget.reservedBytes -= byteCount
}

// ensureBytes precedes a write of byteCount. The first size is only an estimate, so the write can need a further claim.
func (r *Reservation) ensureBytes(byteCount uint64) error {
	r.budget.mutex.Lock()
	missingBytes := byteCount - min(byteCount, r.remainingBytes)
	r.budget.mutex.Unlock()
	if missingBytes == 0 {
		return nil
	}
	err := r.extend(missingBytes, 0)
	if err != nil {
		r.budget.mutex.Lock()
		defer r.budget.mutex.Unlock()
		r.refusedBytes = r.writtenBytes + byteCount
	}
	return err
}

// GetRefusedBytes returns the total size that a refused write would have reached, or 0 if none was refused.
func (r *Reservation) GetRefusedBytes() uint64 {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.refusedBytes
}

// Release ends the claim on the inodes, and on the bytes that were not written.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.budget.reservedBytes -= r.remainingBytes
	r.budget.reservedInodes -= r.inodeCount
	if !r.isReleased {
		r.budget.unfinishedBytes -= r.writtenBytes
	}
	r.remainingBytes, r.inodeCount, r.isReleased = 0, 0, true
}

// reservedFile is a file whose writes consume a reservation.
type reservedFile struct {
	vfs.File
	reservation *Reservation
}

// WrapFile returns file with writes that consume r, and that fail if they exceed both r and the free space.
func (r *Reservation) WrapFile(file vfs.File) vfs.File {
	return reservedFile{File: file, reservation: r}
}

func (f reservedFile) Write(data []byte) (int, error) {
	if err := f.reservation.ensureBytes(uint64(len(data))); err != nil {
		return 0, err
	}
	writtenBytes, err := f.File.Write(data)
	f.reservation.consumeBytes(uint64(writtenBytes))
	return writtenBytes, err
}

// ViewAt returns the bytes from offset that the file can show without a copy, or none.
func (f reservedFile) ViewAt(offset int64) []byte {
	if memory, isInMemory := f.File.(interface{ ViewAt(offset int64) []byte }); isInMemory {
		return memory.ViewAt(offset)
	}
	return nil
}

// budgetedFile is a file of unknown size whose writes fail once they would use the space that inserts may not.
type budgetedFile struct {
	vfs.File
	budget *Budget
}

// WrapInsertFile returns file with writes that fail once they would use the space that inserts may not.
func (b *Budget) WrapInsertFile(file vfs.File) vfs.File { return budgetedFile{File: file, budget: b} }

func (f budgetedFile) Write(data []byte) (int, error) {
	reservation, err := f.budget.Reserve(uint64(len(data)), true)
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	return f.File.Write(data)
}

// claimFreeSpace adds sizeBytes and inodeCount to r.
func (r *Reservation) claimFreeSpace(sizeBytes, inodeCount uint64) error {
	b := r.budget
	usage, err := b.fs.GetDiskUsage(b.directory)
	var inodes InodeUsage
	if err == nil && inodeCount > 0 {
		inodes, err = b.getInodeUsage()
	}
	if err != nil {
		return err
	}
	keptBytes := getJournalReserve(usage.TotalBytes)
	if r.isInsert {
		keptBytes = GetReservedBytes(usage.TotalBytes)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if keptBytes += b.reservedBytes; usage.AvailBytes < keptBytes || usage.AvailBytes-keptBytes < sizeBytes {
		return errcode.New(errcode.TooFewLiveReplicas, "the disk of node %s is full: %d bytes are free, %d are reserved and %d are needed",
			b.nodeName, usage.AvailBytes, keptBytes, sizeBytes)
	}
	if keptCount := inodes.getKeptCount(r.isInsert) + b.reservedInodes; inodes.TotalCount > 0 && inodes.FreeCount < keptCount+inodeCount {
		return errcode.New(errcode.TooFewLiveReplicas, "the disk of node %s is full: %d inodes are free, %d are reserved and %d are needed",
			b.nodeName, inodes.FreeCount, keptCount, inodeCount)
	}
	b.reservedBytes, r.remainingBytes = b.reservedBytes+sizeBytes, r.remainingBytes+sizeBytes
	b.reservedInodes, r.inodeCount = b.reservedInodes+inodeCount, r.inodeCount+inodeCount
	return nil
}

// AcquireStageSlot waits until fewer than maxStageCount inserts use the disk.
func (b *Budget) AcquireStageSlot(ctx context.Context) (release func(), err error) {
	select {
	case b.stageSlots <- struct{}{}:
		return func() { <-b.stageSlots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(StageWaitTimeout):
		return nil, errcode.New(errcode.TooFewLiveReplicas, "%d inserts have occupied the disk of node %s for %v", maxStageCount, b.nodeName, StageWaitTimeout)
	}
}

// RecordInsert counts sizeBytes of staged parts towards IsBulkIngestActive.
func (b *Budget) RecordInsert(sizeBytes uint64) {
	now := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.windowStart) > bulkIngestWindow {
		b.windowStart, b.windowBytes = now, 0
	}
	if b.windowBytes += sizeBytes; b.windowBytes > bulkIngestThresholdBytes {
		b.bulkIngestAt = now
	}
}

// IsBulkIngestActive reports whether a flood of inserts has arrived in the last seconds.
func (b *Budget) IsBulkIngestActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.bulkIngestAt) < 2*bulkIngestWindow
}

// WaitForBytes takes count bytes from limiter.
func WaitForBytes(ctx context.Context, limiter *rate.Limiter, count int) error {
	for ; count > 0; count -= limiterBurstBytes {
		if err := limiter.WaitN(ctx, min(count, limiterBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}
