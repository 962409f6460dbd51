package etcdstore

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// etcd allows 128 operations for the outer and a nested transaction together, and 1.5 MiB.
	maxBatchRequests     = 64
	maxBatchedOperations = 16
	maxBatchedBytes      = 16 << 10
	// maxBatchDelay bounds the wait for the previous batch, which can be on its way to a frozen member.
	maxBatchDelay = 20 * time.Millisecond
	// sharedBatchInterval is the least time from a batch of several appends to the next batch. Larger batches
	// also share the pushes and journal syncs that follow. A group that appends alone never waits for it.
	sharedBatchInterval = 12 * time.Millisecond
	// For alignmentDuration after a batch of minAlignedRequests, batches start at multiples of alignedInterval on the wall clock. Those of
	// all nodes then share etcd's rounds, and the journal syncs of each replica. Clocks that differ only lose that saving.
	minAlignedRequests = 3
	alignedInterval    = 20 * time.Millisecond
	alignmentDuration  = 200 * time.Millisecond
)

// batch is the appends of several groups that share one call. Most of etcd's CPU time is spent per call:
// journal/insert-fixed-cost.md has the measurements.
type batch struct {
	requests []request // Guarded by Store.mutex until isClosed.
	attempt  int       // The highest of the requests. Retries are batched too, or each timeout would multiply the calls.
	isClosed bool
	done     chan struct{} // Closed when results or err is set.
	results  []registry.Result
	err      error
	sentAt   time.Time
	// alignedUntil is set with sentAt.
	alignedUntil time.Time
}

// isBatchable excludes reads, because etcd writes every nested transaction to its own log. It includes a leader's other
// writes, because every group updates the record of a replica when its node returns.
func isBatchable(transaction *registry.Transaction) bool {
	isLeaderWrite := transaction.Purpose == registry.PurposeAppend || transaction.Purpose == registry.PurposeMaintenance
	return isLeaderWrite && transaction.SizeBytes() <= maxBatchedBytes &&
		len(transaction.Puts)+len(transaction.Deletes) <= maxBatchedOperations
}

// accepts refuses a second request of a group, because etcd evaluates all guards before the first write.
func (b *batch) accepts(added request) bool {
	return !b.isClosed && len(b.requests) < maxBatchRequests &&
		!slices.ContainsFunc(b.requests, func(other request) bool { return other.prefix == added.prefix })
}

// executeInBatch is a group commit. An append on an idle node starts at once. The caller
// that opens a batch sends it. If that call fails, the outcome is unknown for each of its requests.
func (s *Store) executeInBatch(ctx context.Context, added request, attempt int) (registry.Result, error) {
	s.mutex.Lock()
	previous := s.lastBatch
	if previous == nil || !previous.accepts(added) {
		s.lastBatch = &batch{done: make(chan struct{})}
	}
	b := s.lastBatch
	index := len(b.requests)
	b.requests, b.attempt = append(b.requests, added), max(b.attempt, attempt)
	s.mutex.Unlock()
	if index == 0 {
		s.sendBatch(ctx, b, previous)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return registry.Result{}, ctx.Err()
	}
	if b.err != nil {
		return registry.Result{}, b.err
	}
	return b.results[index], nil
}

func (s *Store) sendBatch(ctx context.Context, b, previous *batch) {
	defer close(b.done)
	if previous != nil {
		select {
		case <-previous.done:
			b.alignedUntil = previous.alignedUntil
			time.Sleep(previous.getNextDelay(time.Now()))
		case <-time.After(maxBatchDelay):
		}
	}
	s.mutex.Lock()
	b.isClosed = true
	s.mutex.Unlock()
	b.recordStart(time.Now())
	b.results, b.err = s.send(ctx, b.requests, b.attempt)
}

func (b *batch) recordStart(now time.Time) {
	if b.sentAt = now; len(b.requests) >= minAlignedRequests {
		b.alignedUntil = now.Add(alignmentDuration)
	}
}

// getNextDelay returns how long the batch after b waits for more requests. b is done.
func (b *batch) getNextDelay(now time.Time) time.Duration {
	switch {
	case now.Before(b.alignedUntil):
		return now.Truncate(alignedInterval).Add(alignedInterval).Sub(now)
	case len(b.requests) > 1:
		return max(sharedBatchInterval-now.Sub(b.sentAt), 0)
	}
	return 0
}
