package auth

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// hashSlot admits one bcrypt computation at a time, so that wrong passwords cost at most one core. The hosts of the clients take
// turns, so a login waits for one computation of each other host, however many wrong passwords that has sent.
type hashSlot struct {
	slot   *semaphore.Weighted
	mutex  sync.Mutex
	byHost map[string]*hostQueue
}

// hostQueue lets one login of a host wait for the slot, or hold it.
type hostQueue struct {
	turn       *semaphore.Weighted
	loginCount int // hashSlot.mutex guards it.
}

func newHashSlot() *hashSlot {
	return &hashSlot{slot: semaphore.NewWeighted(1), byHost: map[string]*hostQueue{}}
}

func (s *hashSlot) acquire(ctx context.Context, clientAddress string) (release func(), err error) {
	host, _, _ := net.SplitHostPort(clientAddress) // Addresses of another form share one queue.
	queue := s.addLogins(host, 1)
	if err = queue.turn.Acquire(ctx, 1); err == nil {
		if err = s.slot.Acquire(ctx, 1); err == nil {
			return func() { s.slot.Release(1); queue.turn.Release(1); s.addLogins(host, -1) }, nil
		}
		queue.turn.Release(1)
	}
	s.addLogins(host, -1)
	return nil, err
}

func (s *hashSlot) addLogins(host string, count int) *hostQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.byHost[host]
	if queue == nil {
		queue = &hostQueue{turn: semaphore.NewWeighted(1)}
		s.byHost[host] = queue
	}
	if queue.loginCount += count; queue.loginCount == 0 {
		delete(s.byHost, host)
	}
	return queue
}
