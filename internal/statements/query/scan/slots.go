package scan

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// slotLease is the time after which a worker loses its slot, so that one that waits for a disk or a lock blocks no other.
	slotLease = 100 * time.Millisecond
	// timeSlice is how long a worker can hold a slot in total before it queues again. It equals that of Go's scheduler.
	timeSlice = 10 * time.Millisecond
	// A scan needs admission once it has held slots for admissionThreshold, so that a lookup never waits for the end of another scan.
	admissionThreshold = 50 * time.Millisecond
	// No scan starts while maxUnadmittedScans started ones without admission wait. That bounds the work that refusals discard.
	maxUnadmittedScans = 16
	// No scan is admitted while maxShortScans admitted ones wait for a slot. If any number could, then under overload every query
	// would exceed the timeout of its client, and none would finish.
	maxShortScans = 4
	// A scan that has held slots for longScanDuration no longer counts, so that long queries slow the others but refuse none.
	longScanDuration = 5 * time.Second
	// startTimeout bounds each wait of a scan that can still be refused.
	startTimeout = 5 * time.Second
	// maxAbandonedWorkers bounds the workers that outlive their query. On a stalled disk each occupies a thread, and Go ends a
	// process at 10,000 threads.
	maxAbandonedWorkers = 512
)

// Slots limits the scan workers that run on a node at once, so that queries leave CPU time to heartbeats, inserts and merges.
// It is safe for concurrent use.
type Slots struct {
	abandonedCount atomic.Int64

	mutex     sync.Mutex
	freeCount int           // Negative while workers that resumed their time slice exceed the slots.
	waiters   []*slotHolder // In the order of arrival.
}

// NewSlots returns count slots.
func NewSlots(count int) *Slots { return &Slots{freeCount: count} }

// registerWorker counts a worker as abandoned from the end of ctx until finish is called.
func (s *Slots) registerWorker(ctx context.Context) (finish func(), err error) {
	if count := s.abandonedCount.Load(); count >= maxAbandonedWorkers {
		return nil, errcode.New(errcode.TooManySimultaneousQueries, "query refused: %d threads of cancelled queries still wait for the disk", count)
	}
	stop := context.AfterFunc(ctx, func() { s.abandonedCount.Add(1) })
	return func() {
		if !stop() {
			s.abandonedCount.Add(-1)
		}
	}, nil
}

// grantWaiters requires the mutex.
func (s *Slots) grantWaiters() {
	for ; s.freeCount > 0 && len(s.waiters) > 0; s.freeCount-- {
		canStart := !s.hasWaitingScans(maxUnadmittedScans, func(share *slotShare) bool { return share.isStarted && !share.isAdmitted.Load() })
		canAdmit := !s.hasWaitingScans(maxShortScans, func(share *slotShare) bool { return share.isAdmitted.Load() && share.heldDuration < longScanDuration })
		// Some waiter matches, because only waiters at a later stage make canStart or canAdmit false.
		index := slices.IndexFunc(s.waiters, func(h *slotHolder) bool {
			if h.share.heldDuration < admissionThreshold {
				return canStart || h.share.isStarted
			}
			return canAdmit || h.share.isAdmitted.Load()
		})
		h := s.waiters[index]
		s.waiters, h.grantedAt, h.remainingDuration = slices.Delete(s.waiters, index, index+1), time.Now(), timeSlice
		h.share.isStarted = true
		h.share.isAdmitted.Store(h.share.heldDuration >= admissionThreshold)
		h.granted <- struct{}{}
	}
}

// hasWaitingScans reports whether at least scanCount scans that satisfy isCounted wait. It requires the mutex.
func (s *Slots) hasWaitingScans(scanCount int, isCounted func(*slotShare) bool) bool {
	shares := make([]*slotShare, 0, max(maxUnadmittedScans, maxShortScans))
	for _, h := range s.waiters {
		if isCounted(h.share) && !slices.Contains(shares, h.share) {
			if shares = append(shares, h.share); len(shares) == scanCount {
				return true
			}
		}
	}
	return false
}

// slotShare is the use that the workers of one scan have made of the slots.
type slotShare struct {
	heldDuration    time.Duration // Slots.mutex guards it and isStarted.
	isStarted       bool
	isAdmitted      atomic.Bool
	hasStreamedRows atomic.Bool
}

func (s *slotShare) canBeRefused() bool { return !s.isAdmitted.Load() && !s.hasStreamedRows.Load() }

// slotHolder holds at most one slot for one worker. Its methods do nothing if it is nil.
type slotHolder struct {
	slots   *Slots
	share   *slotShare
	granted chan struct{}
	lease   *time.Timer

	grantedAt         time.Time     // Zero without a slot. Slots.mutex guards it and remainingDuration.
	remainingDuration time.Duration // Of the time slice, not counting the time since grantedAt.
}

func (s *Slots) newHolder(share *slotShare) *slotHolder {
	h := &slotHolder{slots: s, share: share, granted: make(chan struct{}, 1)}
	h.lease = time.AfterFunc(slotLease, h.releaseSlot)
	return h
}

// returnSlot requires Slots.mutex.
func (h *slotHolder) returnSlot() {
	if h.grantedAt.IsZero() {
		return
	}
	heldDuration := time.Since(h.grantedAt)
	h.share.heldDuration += heldDuration
	h.remainingDuration -= heldDuration
	h.grantedAt = time.Time{}
	h.slots.freeCount++
}

func (h *slotHolder) releaseSlot() {
	if h == nil {
		return
	}
	h.slots.mutex.Lock()
	defer h.slots.mutex.Unlock()
	h.returnSlot()
	h.slots.grantWaiters()
}

// resumeTimeSlice keeps or retakes the slot, unless the time slice is over. It does not wait for a free slot: a worker that
// releases its slot after each small block would otherwise wait for the time slice of another worker each time.
func (h *slotHolder) resumeTimeSlice() bool {
	h.slots.mutex.Lock()
	defer h.slots.mutex.Unlock()
	if !h.grantedAt.IsZero() {
		return time.Since(h.grantedAt) < h.remainingDuration
	}
	if h.remainingDuration <= 0 {
		return false
	}
	h.slots.freeCount--
	h.grantedAt = time.Now()
	h.lease.Reset(slotLease)
	return true
}

// acquireSlot returns when h holds a slot. After its time slice, h queues behind the other waiters.
func (h *slotHolder) acquireSlot(ctx context.Context) error {
	if h == nil || h.resumeTimeSlice() {
		return nil
	}
	s := h.slots
	h.lease.Stop()
	s.mutex.Lock()
	h.returnSlot()
	s.waiters = append(s.waiters, h)
	s.grantWaiters()
	s.mutex.Unlock()
	if err := h.waitForGrant(ctx); err != nil {
		s.mutex.Lock()
		s.waiters = slices.DeleteFunc(s.waiters, func(waiter *slotHolder) bool { return waiter == h })
		s.mutex.Unlock()
		h.releaseSlot()
		return err
	}
	h.lease.Reset(slotLease)
	return nil
}

func (h *slotHolder) waitForGrant(ctx context.Context) error {
	var timeout <-chan time.Time
	if h.share.canBeRefused() {
		timeout = time.After(startTimeout)
	}
	for {
		select {
		case <-h.granted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			if h.share.canBeRefused() {
				return errcode.New(errcode.TooManySimultaneousQueries, "query refused: earlier queries used every core of the node for %v", startTimeout)
			}
		}
	}
}
