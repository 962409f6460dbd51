package catalog

import (
	"context"
	"sync"
	"time"
)

// sharingDelay lets the callers that one event has woken share a run.
const sharingDelay = 100 * time.Microsecond

// sharedTask runs a function for concurrent callers, one run at a time. Each caller gets the result of a run that started
// after its call, so the number of runs depends on their duration, and not on the number of callers.
type sharedTask[T any] struct {
	ctx      context.Context
	requests chan *sharedRun[T]

	mutex sync.Mutex
	next  *sharedRun[T] // It is also the only element of requests, until it starts.
}

type sharedRun[T any] struct {
	done   chan struct{}
	result T
	err    error
}

// newSharedTask returns a task that ends with ctx. Its owner calls serveRuns.
func newSharedTask[T any](ctx context.Context) *sharedTask[T] {
	return &sharedTask[T]{ctx: ctx, requests: make(chan *sharedRun[T], 1)}
}

// waitForRun returns the result of the next run. The end of ctx does not cancel that run.
func (t *sharedTask[T]) waitForRun(ctx context.Context) (result T, err error) {
	t.mutex.Lock()
	run := t.next
	if run == nil {
		run = &sharedRun[T]{done: make(chan struct{})}
		t.next = run
		t.requests <- run
	}
	t.mutex.Unlock()
	select {
	case <-run.done:
		return run.result, run.err
	case <-ctx.Done():
		return result, ctx.Err()
	case <-t.ctx.Done():
		return result, t.ctx.Err()
	}
}

// serveRuns calls compute for each run, until the task ends.
func (t *sharedTask[T]) serveRuns(compute func() (T, error)) {
	for {
		select {
		case run := <-t.requests:
			time.Sleep(sharingDelay)
			t.mutex.Lock()
			t.next = nil
			t.mutex.Unlock()
			run.result, run.err = compute()
			close(run.done)
		case <-t.ctx.Done():
			return
		}
	}
}
