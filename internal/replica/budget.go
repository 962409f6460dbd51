package replica

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	// Free space is kept in two tiers. Merges and fetches may use the upper one, so that a disk that
	// refuses inserts can still shrink. Only the journal uses the lower one, so that a restore always runs.
	// On a small disk each tier is a fraction of its size.
	journalReserveBytes = 128 << 20
	mergeReserveBytes   = 384 << 20
	reserveDivisor      = 10
	// A disk is nearly full when inserts can use less than one in nearlyFullDivisor of its bytes.
	nearlyFullDivisor = 20
	loadInterval      = 100 * time.Millisecond

	// bulkIngestThresholdBytes of inserts within bulkIngestWindow make a flood.
	bulkIngestThresholdBytes = 16 << 20
	bulkIngestWindow         = 2 * time.Second

	scrubBytesPerSecond = 8 << 20
	limiterBurstBytes   = 1 << 20
)

// diskBudget shares a node's disk space and bandwidth.
type diskBudget struct {
	fs           vfs.FS
	directory    string
	nodeName     string
	fetchLimiter *rate.Limiter
	scrubLimiter *rate.Limiter
	reclaimSpace atomic.Pointer[func()] // See Host.SetSpaceReclaimer.

	mutex         sync.Mutex
	reservedBytes uint64
	load          replication.Load
	measuredAt    time.Time
	windowStart   time.Time
	windowBytes   uint64
	bulkIngestAt  time.Time
}

func newDiskBudget(config Config) *diskBudget {
	fetchRate := rate.Inf
	if config.FetchBytesPerSecond > 0 {
		fetchRate = rate.Limit(config.FetchBytesPerSecond)
	}
	return &diskBudget{
		fs: config.FS, directory: config.DataDirectory, nodeName: config.NodeName,
		fetchLimiter: rate.NewLimiter(fetchRate, limiterBurstBytes), scrubLimiter: rate.NewLimiter(scrubBytesPerSecond, limiterBurstBytes),
	}
}

// GetReservedBytes returns the free space of a disk of totalBytes that inserts may not use.
func GetReservedBytes(totalBytes uint64) uint64 {
	return min(journalReserveBytes, totalBytes/reserveDivisor) + min(mergeReserveBytes, totalBytes/reserveDivisor)
}

// spaceReservation is the free space that a writer has claimed and not yet used.
type spaceReservation struct {
	budget         *diskBudget
	remainingBytes uint64 // Guarded by budget.mutex.
}

// consumeBytes ends the claim on byteCount written bytes, because the file system counts them from now on.
func (r *spaceReservation) consumeBytes(byteCount uint64) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	byteCount = min(byteCount, r.remainingBytes)
	r.remainingBytes -= byteCount
	r.budget.reservedBytes -= byteCount
}

func (r *spaceReservation) release() { r.consumeBytes(math.MaxUint64) }

// reservedFile is a file whose writes consume a reservation.
type reservedFile struct {
	vfs.File
	reservation *spaceReservation
}

func (f reservedFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(data)
	f.reservation.consumeBytes(uint64(writtenBytes))
	return writtenBytes, err
}

// SetSpaceReclaimer sets a function that deletes temporary files. It is called before a write is refused for lack of space.
func (h *Host) SetSpaceReclaimer(reclaimSpace func()) { h.budget.reclaimSpace.Store(&reclaimSpace) }

// GetSpareBytes returns how much can be written before the disk is nearly full, or 0 if that is unknown.
func (h *Host) GetSpareBytes() int64 {
	usage, err := h.GetDiskUsage()
	if err != nil {
		return 0
	}
	h.budget.mutex.Lock()
	defer h.budget.mutex.Unlock()
	return int64(usage.AvailBytes - min(usage.AvailBytes, getNearlyFullBytes(usage.TotalBytes)+h.budget.reservedBytes))
}

// getNearlyFullBytes returns the free space below which a disk of totalBytes is nearly full.
func getNearlyFullBytes(totalBytes uint64) uint64 {
	return GetReservedBytes(totalBytes) + totalBytes/nearlyFullDivisor
}

// reserve claims sizeBytes of free space, if necessary at the cost of temporary files. The caller must release the reservation.
func (b *diskBudget) reserve(sizeBytes uint64, isInsert bool) (*spaceReservation, error) {
	reservation, err := b.reserveFreeSpace(sizeBytes, isInsert)
	if reclaimSpace := b.reclaimSpace.Load(); err != nil && reclaimSpace != nil {
		(*reclaimSpace)()
		return b.reserveFreeSpace(sizeBytes, isInsert)
	}
	return reservation, err
}

func (b *diskBudget) reserveFreeSpace(sizeBytes uint64, isInsert bool) (*spaceReservation, error) {
	usage, err := b.fs.GetDiskUsage(b.directory)
	if err != nil {
		return nil, err
	}
	keptBytes := min(journalReserveBytes, usage.TotalBytes/reserveDivisor)
	if isInsert {
		keptBytes = GetReservedBytes(usage.TotalBytes)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if keptBytes += b.reservedBytes; usage.AvailBytes < keptBytes || usage.AvailBytes-keptBytes < sizeBytes {
		return nil, errcode.New(errcode.TooFewLiveReplicas, "the disk of node %s is full: %d bytes are free, %d are reserved and %d are needed",
			b.nodeName, usage.AvailBytes, keptBytes, sizeBytes)
	}
	b.reservedBytes += sizeBytes
	return &spaceReservation{budget: b, remainingBytes: sizeBytes}, nil
}

// getLoad returns the load of the node. All groups share one measurement in each loadInterval.
func (b *diskBudget) getLoad() replication.Load {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.measuredAt) >= loadInterval {
		usage, err := b.fs.GetDiskUsage(b.directory)
		b.measuredAt, b.load = time.Now(), replication.Load{
			MergeDelay:   scheduler.Default.GetBulkInterval(0),
			IsNearlyFull: err == nil && usage.AvailBytes < getNearlyFullBytes(usage.TotalBytes),
		}
	}
	return b.load
}

// recordInsert counts sizeBytes of staged parts towards isBulkIngestActive.
func (b *diskBudget) recordInsert(sizeBytes uint64) {
	start := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if start.Sub(b.windowStart) > bulkIngestWindow {
		b.windowStart, b.windowBytes = start, 0
	}
	if b.windowBytes += sizeBytes; b.windowBytes > bulkIngestThresholdBytes {
		b.bulkIngestAt = start
	}
}

func (b *diskBudget) isBulkIngestActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.bulkIngestAt) < 2*bulkIngestWindow
}

// waitForBytes takes count bytes from limiter.
func waitForBytes(ctx context.Context, limiter *rate.Limiter, count int) error {
	for ; count > 0; count -= limiterBurstBytes {
		if err := limiter.WaitN(ctx, min(count, limiterBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}
