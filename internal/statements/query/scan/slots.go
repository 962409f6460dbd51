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
	// No scan starts while maxShortScans started ones wait for a slot. If any number could, then under overload every query
	// would exceed the timeout of its client, and none would finish.
	maxShortScans = 4
	// A scan that has held slots for longScanDuration no longer counts, so that long queries slow the others but refuse none.
	longScanDuration = 5 * time.Second
	// startTimeout bounds the wait of a scan for its first slot.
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
	freeCount int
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
		index := 0
		if !s.waiters[0].share.isStarted.Load() && !s.canStartScan() {
			index = slices.IndexFunc(s.waiters, func(h *slotHolder) bool { return h.share.isStarted.Load() })
		}
		h := s.waiters[index]
		s.waiters, h.grantedAt = slices.Delete(s.waiters, index, index+1), time.Now()
		h.share.isStarted.Store(true)
		h.granted <- struct{}{}
	}
}

// canStartScan requires the mutex.
func (s *Slots) canStartScan() bool {
	shortScans := make([]*slotShare, 0, maxShortScans)
	for _, h := range s.waiters {
		if h.share.isStarted.Load() && h.share.heldDuration < longScanDuration && !slices.Contains(shortScans, h.share) {
			if shortScans = append(shortScans, h.share); len(shortScans) == maxShortScans {
				return false
			}
		}
	}
	return true
}

// slotShare is the use that the workers of one scan have made of the slots.
type slotShare struct {
	heldDuration time.Duration // Slots.mutex guards it.
	isStarted    atomic.Bool
}

// slotHolder holds at most one slot for one worker. Its methods do nothing if it is nil.
type slotHolder struct {
	slots   *Slots
	share   *slotShare
	granted chan struct{}
	lease   *time.Timer

	grantedAt time.Time // Zero without a slot. Slots.mutex guards it.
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
	h.share.heldDuration += time.Since(h.grantedAt)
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

// acquireSlot starts a new lease. A held slot first goes to any waiter.
func (h *slotHolder) acquireSlot(ctx context.Context) error {
	if h == nil {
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
	if !h.share.isStarted.Load() {
		timeout = time.After(startTimeout)
	}
	for {
		select {
		case <-h.granted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			if !h.share.isStarted.Load() {
				return errcode.New(errcode.TooManySimultaneousQueries, "query refused: earlier queries used every core of the node for %v", startTimeout)
			}
		}
	}
}
