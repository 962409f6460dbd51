package catalog

import (
	"context"
	"slices"
	"sync"
)

// commitSlot lets one transaction of a node at a time enter the queue of proposers, so that the node does not conflict
// with itself. It passes to the waiter with the lowest localNumber. It is safe for concurrent use.
type commitSlot struct {
	mutex   sync.Mutex
	isHeld  bool
	waiters []slotWaiter // Empty unless isHeld.
}

type slotWaiter struct {
	*transaction
	granted chan struct{}
}

// acquire returns the error of ctx, or nil if t holds the slot.
func (s *commitSlot) acquire(ctx context.Context, t *transaction) error {
	s.mutex.Lock()
	waiter := slotWaiter{t, make(chan struct{})}
	if s.waiters = append(s.waiters, waiter); !s.isHeld {
		s.grantToFirstWaiter()
	}
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters, waiter); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	} else {
		s.passFrom(t)
	}
	return ctx.Err()
}

func (s *commitSlot) release(holder *transaction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.passFrom(holder)
}

// hasEarlierWaiter reports whether holder must release the slot before it proposes.
func (s *commitSlot) hasEarlierWaiter(holder *transaction) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters) > 0 && s.waiters[s.findFirstWaiter()].localNumber < holder.localNumber
}

func (s *commitSlot) findFirstWaiter() (firstIndex int) {
	for index, waiter := range s.waiters {
		if waiter.updateTicket(); waiter.localNumber < s.waiters[firstIndex].localNumber {
			firstIndex = index
		}
	}
	return firstIndex
}

// passFrom leaves no interval in which the node has waiters and no ticket, because a later ticket of another node would pass them.
func (s *commitSlot) passFrom(holder *transaction) {
	if s.isHeld = false; len(s.waiters) == 0 {
		holder.queue.publishNumber(0, 0)
	} else {
		s.grantToFirstWaiter()
	}
}

func (s *commitSlot) grantToFirstWaiter() {
	index := s.findFirstWaiter()
	waiter := s.waiters[index]
	s.isHeld, s.waiters = true, slices.Delete(s.waiters, index, index+1)
	waiter.renewTicket()
	close(waiter.granted)
}
