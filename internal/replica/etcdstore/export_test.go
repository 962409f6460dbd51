package etcdstore

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/connectivity"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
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

// ProbeMembers is the search before a retry, with a timeout that no test reaches.
func (s *Store) ProbeMembers() {
	s.mutex.Lock()
	first := s.member
	s.succeededAt = time.Now().Add(time.Hour) // No call probes by itself.
	s.mutex.Unlock()
	s.probeMembers(first, time.Hour, 0)
}

// ProbeMembersTooBriefly is a search in which every answer is late.
func (s *Store) ProbeMembersTooBriefly() { s.probeMembers(s.GetMember(), 0, time.Hour) }

// LimitProbes replaces the budget with one of count probes, which is never refilled.
func (s *Store) LimitProbes(count int) { s.speculation = rate.NewLimiter(0, count) }

// RecordTimeout records that a call to member has timed out.
func (s *Store) RecordTimeout(member int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordTimeout(member)
}

// SendWithoutTimeout probes the member in use, and sends it a transaction that only the store's other calls can end.
func (s *Store) SendWithoutTimeout(ctx context.Context) error {
	s.ProbeMembers()
	s.mutex.Lock()
	member := s.member
	s.mutex.Unlock()
	ctx, endCall := s.trackCall(ctx, member, true)
	defer endCall()
	_, _ = runRequests(ctx, s.members[member], []request{{transaction: &registry.Transaction{}}})
	return context.Cause(ctx)
}

// ReadGroup reads the keys of a group from the member in use, with the longest timeout.
func (s *Store) ReadGroup(ctx context.Context) error {
	s.mutex.Lock()
	s.latency = maxTimeout
	s.mutex.Unlock()
	_, err := s.readGroup(ctx, manifest.GroupID{}, 0)
	return err
}

// GetMember returns the index of the member in use.
func (s *Store) GetMember() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.member
}

// SetMember changes the member in use.
func (s *Store) SetMember(member int) { s.replaceMember(s.GetMember(), member) }

// WaitForDisconnection returns once the connection to the member in use has closed.
func (s *Store) WaitForDisconnection(ctx context.Context) {
	s.connections[s.GetMember()].WaitForStateChange(ctx, connectivity.Ready)
}
