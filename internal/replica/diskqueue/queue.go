// Package diskqueue runs the disk calls of one replica in the order in which its state machine has decided them.
//
// The machine does not wait for them. It relies on nothing before a sync has confirmed it, so a crash that loses the end
// of the queue is one of the states that a power loss can leave. Whoever reads the disk on behalf of the machine calls Flush.
package diskqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

const (
	// StallTimeout is how long one call can take before the queue counts as stalled.
	StallTimeout = 5 * time.Second
	// maxCallCount is the backlog at which WaitForCapacity blocks. A call takes about 500 bytes. It lets a busy
	// leader run for longer than the handover takes.
	maxCallCount = 1 << 17
)

// Queue is safe for concurrent use. The zero value is empty.
type Queue struct {
	// OnError, if not nil, is called with the first error. No later call runs.
	OnError func(error)

	startedAt atomic.Pointer[time.Time] // Of the running call, or nil.

	mutex            sync.Mutex
	running, waiting *batch // Nil if there is none.
	isActive         bool   // A goroutine runs the batches.
	err              error
}

type batch struct {
	calls []func() error
	done  chan struct{}
}

// Enqueue schedules call after all earlier ones. It does not block, and call must not wait for the queue.
func (q *Queue) Enqueue(call func() error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting == nil {
		q.waiting = &batch{done: make(chan struct{})}
	}
	q.waiting.calls = append(q.waiting.calls, call)
	if !q.isActive {
		q.isActive = true
		cores.Go(q.runBatches)
	}
}

func (q *Queue) runBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.waiting != nil {
		q.running, q.waiting = q.waiting, nil
		if calls := q.running.calls; q.err == nil {
			q.mutex.Unlock()
			err := q.runCalls(calls)
			q.mutex.Lock()
			q.err = err
		}
		close(q.running.done)
	}
	q.running, q.isActive = nil, false
}

func (q *Queue) runCalls(calls []func() error) error {
	defer q.startedAt.Store(nil)
	for _, call := range calls {
		q.startedAt.Store(new(time.Now()))
		if err := call(); err != nil {
			if q.OnError != nil {
				q.OnError(err)
			}
			return err
		}
	}
	return nil
}

// Flush returns nil once all calls that were enqueued before it have succeeded.
func (q *Queue) Flush(ctx context.Context) error {
	q.mutex.Lock()
	last, err := q.waiting, q.err
	if last == nil {
		last = q.running
	}
	q.mutex.Unlock()
	if last == nil || err != nil {
		return err
	}
	select {
	case <-last.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.err
}

// WaitForCapacity is Flush if maxCallCount calls wait, and otherwise returns nil at once.
func (q *Queue) WaitForCapacity(ctx context.Context) error {
	q.mutex.Lock()
	isFull := q.waiting != nil && len(q.waiting.calls) >= maxCallCount
	q.mutex.Unlock()
	if !isFull {
		return nil
	}
	return q.Flush(ctx)
}

// IsStalled reports whether a call has been running for more than StallTimeout.
func (q *Queue) IsStalled() bool {
	startedAt := q.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) > StallTimeout
}
