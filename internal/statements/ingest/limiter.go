package ingest

import (
	"context"
	"slices"
	"sync"
	"time"
)

// limiter is a weighted semaphore that serves the waiter with the earliest deadline first.
// A deadline only orders the waiters. Nothing happens when it passes.
type limiter struct {
	capacity int64

	mutex   sync.Mutex
	used    int64 // Exceeds capacity after add.
	waiters []*limiterWaiter
}

type limiterWaiter struct {
	deadline time.Time
	amount   int64
	granted  chan struct{}
}

// acquire waits until amount is available and no waiter has an earlier deadline, or until ctx ends.
// An amount above the capacity is granted when nothing is in use.
func (l *limiter) acquire(ctx context.Context, deadline time.Time, amount int64) error {
	l.mutex.Lock()
	index, _ := slices.BinarySearchFunc(l.waiters, deadline, func(waiter *limiterWaiter, deadline time.Time) int {
		if waiter.deadline.After(deadline) {
			return 1
		}
		return -1
	})
	if index == 0 && l.isAvailable(amount) {
		l.used += amount
		l.mutex.Unlock()
		return nil
	}
	waiter := &limiterWaiter{deadline: deadline, amount: amount, granted: make(chan struct{})}
	l.waiters = slices.Insert(l.waiters, index, waiter)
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

// add changes the amount in use without waiting, and returns the new total. A negative amount releases.
func (l *limiter) add(amount int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.used += amount
	l.grantWaiters()
	return l.used
}

// hasCapacityFor reports whether amount is available, and nothing waits.
func (l *limiter) hasCapacityFor(amount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters) == 0 && l.isAvailable(amount)
}

func (l *limiter) isAvailable(amount int64) bool { return l.used == 0 || l.used+amount <= l.capacity }

func (l *limiter) grantWaiters() {
	for len(l.waiters) > 0 && l.isAvailable(l.waiters[0].amount) {
		l.used += l.waiters[0].amount
		close(l.waiters[0].granted)
		l.waiters[0] = nil
		l.waiters = l.waiters[1:]
	}
}
