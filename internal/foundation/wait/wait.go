// Package wait waits for a duration or for concurrent calls, and wakes a goroutine that waits.
package wait

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// RunAll calls run for each index below count, at most concurrency at a time, and returns the errors by index.
// A failure does not stop the other calls.
func RunAll(concurrency, count int, run func(index int) error) []error {
	errs := make([]error, count)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			errs[index] = run(index)
			return nil
		})
	}
	_ = group.Wait() // The functions return nil.
	return errs
}

// Wake signals a channel of capacity one without blocking.
func Wake(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
