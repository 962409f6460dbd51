package etcdstore

import (
	"context"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// HoldBatch opens a batch that later appends join. countJoined returns how many have, and send sends it.
func (s *Store) HoldBatch(ctx context.Context) (countJoined func() int, send func()) {
	held := &batch{done: make(chan struct{}), requests: []request{{prefix: "/held/", transaction: &registry.Transaction{}}}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastBatch, s.latency = held, maxTimeout // A first attempt must not time out on a busy machine.
	return func() int {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(held.requests) - 1
	}, func() { s.sendBatch(ctx, held, nil) }
}
