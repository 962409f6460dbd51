package replica

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// Free space is kept in two tiers. Merges and fetches may use the upper one, so that a disk that
	// refuses inserts can still shrink. Only the journal uses the lower one, so that a restore always runs.
	// On a small disk each tier is a fraction of its size.
	journalReserveBytes = 128 << 20
	mergeReserveBytes   = 384 << 20
	reserveDivisor      = 10

	// slowInsert is the age at which a transfer of an insert shows that the disk or the CPU is contended.
	slowInsert = 50 * time.Millisecond
	yieldStep  = 2 * time.Millisecond

	// bulkIngestThresholdBytes of inserts within bulkIngestWindow make a flood.
	bulkIngestThresholdBytes = 16 << 20
	bulkIngestWindow         = 2 * time.Second

	// maxStageCount bounds the transfers of inserts in progress. On a stalled disk each occupies a thread, and Go ends a
	// process at 10,000 threads.
	maxStageCount    = 256
	stageWaitTimeout = 5 * time.Second

	scrubBytesPerSecond = 8 << 20
	limiterBurstBytes   = 1 << 20
)

// priority orders a node's background work. Inserts and fetches are not delayed.
type priority int

// The value of a priority is how many times its own running time a task may wait for inserts. The bound
// keeps anything from starving.
const (
	urgentMergePriority priority = 0
	smallMergePriority  priority = 1
	largeMergePriority  priority = 3
	scrubPriority       priority = 10
)

// cpuPriorities ranks the same work on the CPU. A small merge has the priority of the backfill that causes it,
// and an urgent one a higher priority, so that the backfill slows down before the parts multiply.
var cpuPriorities = map[priority]cores.Priority{
	urgentMergePriority: cores.UrgentPriority, smallMergePriority: cores.BulkPriority,
	largeMergePriority: cores.BackgroundPriority, scrubPriority: cores.IdlePriority,
}

// diskBudget shares a node's disk space and bandwidth.
type diskBudget struct {
	fs           vfs.FS
	directory    string
	nodeName     string
	fetchLimiter *rate.Limiter
	scrubLimiter *rate.Limiter
	stageSlots   chan struct{} // Has an element for each transfer of an insert.

	mutex         sync.Mutex
	reservedBytes uint64
	inserts       map[*time.Time]struct{} // When each transfer in progress began.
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
		fs: config.FS, directory: config.DataDirectory, nodeName: config.NodeName, inserts: map[*time.Time]struct{}{},
		stageSlots:   make(chan struct{}, maxStageCount),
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

// budgetedFile is a file of unknown size whose writes fail once they would use the space that inserts may not.
type budgetedFile struct {
	vfs.File
	budget *diskBudget
}

// ApplyDiskReserve returns file with writes that fail once they would use the space that inserts may not.
func (h *Host) ApplyDiskReserve(file vfs.File) vfs.File {
	return spillFile{File: budgetedFile{File: file, budget: h.budget}, probe: &h.storageProbe}
}

func (f budgetedFile) Write(data []byte) (int, error) {
	reservation, err := f.budget.reserve(uint64(len(data)), true)
	if err != nil {
		return 0, err
	}
	defer reservation.release()
	return f.File.Write(data)
}

// reserve claims sizeBytes of free space. The caller must release the reservation.
func (b *diskBudget) reserve(sizeBytes uint64, isInsert bool) (*spaceReservation, error) {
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

// acquireStageSlot waits until fewer than maxStageCount inserts use the disk.
func (b *diskBudget) acquireStageSlot(ctx context.Context) (release func(), err error) {
	select {
	case b.stageSlots <- struct{}{}:
		return func() { <-b.stageSlots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(stageWaitTimeout):
		return nil, errcode.New(errcode.TooFewLiveReplicas, "%d inserts have occupied the disk of node %s for %v", maxStageCount, b.nodeName, stageWaitTimeout)
	}
}

// beginInsert makes background work yield to an insert of sizeBytes until finish is called.
func (b *diskBudget) beginInsert(sizeBytes uint64) (finish func()) {
	start := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.inserts[&start] = struct{}{}
	if start.Sub(b.windowStart) > bulkIngestWindow {
		b.windowStart, b.windowBytes = start, 0
	}
	if b.windowBytes += sizeBytes; b.windowBytes > bulkIngestThresholdBytes {
		b.bulkIngestAt = start
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.inserts, &start)
	}
}

func (b *diskBudget) isBulkIngestActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.bulkIngestAt) < 2*bulkIngestWindow
}

func (b *diskBudget) hasInsertOlderThan(age time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for start := range b.inserts {
		if time.Since(*start) >= age {
			return true
		}
	}
	return false
}

// newThrottle returns the function that a background task calls between its steps. A small merge yields
// to slow inserts, and everything else to any insert.
func (b *diskBudget) newThrottle(ctx context.Context, level priority) func(bytes int) error {
	var age time.Duration
	if level == smallMergePriority {
		age = slowInsert
	}
	resumedAt := time.Now()
	return func(int) error {
		deadline := time.Now().Add(time.Duration(level) * time.Since(resumedAt))
		for b.hasInsertOlderThan(age) && time.Until(deadline) > yieldStep && wait.Sleep(ctx, yieldStep) {
			continue
		}
		resumedAt = time.Now()
		return ctx.Err()
	}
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
