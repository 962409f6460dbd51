package ingest

import (
	"context"
	"slices"
	"sync"
	"time"
)

// stallTime is how long a shard can hold memory without saving an insert before it counts as stalled.
const stallTime = 2 * time.Second

// limiter is a weighted semaphore that serves the waiter with the earliest deadline first.
// A deadline only orders the waiters. Nothing happens when it passes.
//
// The inserts of one shard wait while they hold more than is free, and those of other shards pass them. One shard that has
// stopped therefore holds at most half of the capacity, two at most a third each, and so on. Shard 0 stands for an unknown
// or the only one, and has no such limit.
type limiter struct {
	capacity int64

	mutex   sync.Mutex
	used    int64          // Exceeds capacity after add.
	shares  map[int]*share // By shard. Never removed.
	waiters []*limiterWaiter
}

type share struct {
	used         int64
	progressTime time.Time // When an insert was last saved, or used was last 0.
}

type limiterWaiter struct {
	share    *share // Nil for shard 0.
	deadline time.Time
	amount   int64
	granted  chan struct{}
}

// acquire waits until amount is available for shard and for no waiter with an earlier deadline, or until ctx ends.
// An amount above the capacity is granted when nothing is in use.
func (l *limiter) acquire(ctx context.Context, shard int, deadline time.Time, amount int64) error {
	l.mutex.Lock()
	index, _ := slices.BinarySearchFunc(l.waiters, deadline, func(waiter *limiterWaiter, deadline time.Time) int {
		if waiter.deadline.After(deadline) {
			return 1
		}
		return -1
	})
	waiter := &limiterWaiter{share: l.getShare(shard), deadline: deadline, amount: amount, granted: make(chan struct{})}
	l.waiters = slices.Insert(l.waiters, index, waiter)
	l.grantWaiters()
	l.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index = slices.Index(l.waiters, waiter)
	if index < 0 {
		return nil // Granted while ctx ended.
	}
	l.waiters = slices.Delete(l.waiters, index, index+1)
	l.grantWaiters()
	return ctx.Err()
}

// add changes the amount that shard uses without waiting, and returns the new total of all shards. A negative amount releases.
func (l *limiter) add(shard int, amount int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.charge(l.getShare(shard), amount); amount < 0 {
		l.grantWaiters()
	}
	return l.used
}

// getUsed returns the amount that all shards use.
func (l *limiter) getUsed() int64 { return l.add(0, 0) }

// hasCapacityFor reports whether amount is available for shard, and no insert that it would pass waits.
func (l *limiter) hasCapacityFor(shard int, amount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.getShare(shard)
	return l.isAvailable(amount) && l.isWithinShare(own, amount) &&
		!slices.ContainsFunc(l.waiters, func(w *limiterWaiter) bool { return w.share == own || l.isWithinShare(w.share, w.amount) })
}

// recordProgress records that shard has saved an insert.
func (l *limiter) recordProgress(shard int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if own := l.getShare(shard); own != nil {
		own.progressTime = time.Now()
	}
}

// isStalledAboveShare reports whether shard holds more than is free, and has saved no insert for stallTime.
func (l *limiter) isStalledAboveShare(shard int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.getShare(shard)
	return !l.isWithinShare(own, 0) && time.Since(own.progressTime) > stallTime
}

func (l *limiter) getShare(shard int) *share {
	if shard != 0 && l.shares[shard] == nil {
		if l.shares == nil {
			l.shares = map[int]*share{}
		}
		l.shares[shard] = &share{}
	}
	return l.shares[shard]
}

func (l *limiter) charge(own *share, amount int64) {
	if l.used += amount; own == nil {
		return
	}
	if own.used == 0 {
		own.progressTime = time.Now()
	}
	own.used += amount
}

func (l *limiter) isAvailable(amount int64) bool { return l.used == 0 || l.used+amount <= l.capacity }

func (l *limiter) isWithinShare(own *share, amount int64) bool {
	return own == nil || own.used == 0 || own.used+amount <= l.capacity-l.used-amount
}

func (l *limiter) grantWaiters() {
	var passed []*share // Later waiters of these must not overtake.
	for index := 0; index < len(l.waiters); {
		switch w := l.waiters[index]; {
		case slices.Contains(passed, w.share):
			index++
		case !l.isWithinShare(w.share, w.amount):
			passed, index = append(passed, w.share), index+1
		case l.isAvailable(w.amount):
			l.charge(w.share, w.amount)
			close(w.granted)
			l.waiters = slices.Delete(l.waiters, index, index+1)
		default:
			return
		}
	}
}
