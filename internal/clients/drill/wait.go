package drill

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

var errConditionTimeout = errors.New("the condition did not hold within the timeout")

// waitUntil polls condition until it holds or fails. The interval grows from 1 ms to 100 ms.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() (bool, error)) error {
	start := time.Now()
	for {
		if holds, err := condition(); holds || err != nil {
			return err
		}
		elapsed := time.Since(start)
		if elapsed > timeout {
			return errConditionTimeout
		}
		if err := sleepUntil(ctx, time.Now().Add(min(time.Millisecond+elapsed/50, 100*time.Millisecond))); err != nil {
			return err
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	wait.Sleep(ctx, time.Until(deadline))
	return context.Cause(ctx)
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// runForEach calls action for all items concurrently. The first error cancels the others.
func runForEach[T any](ctx context.Context, items []T, action func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, item := range items {
		group.Go(func() error { return action(ctx, item) })
	}
	return group.Wait()
}

// runClosedLoop calls action for each index below count, on workerCount goroutines.
func runClosedLoop(ctx context.Context, workerCount, count int, action func(ctx context.Context, worker, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for worker := range workerCount {
		group.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				if err := action(ctx, worker, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// runFixedShares is runClosedLoop with every workerCount-th index assigned to one worker, so no other worker
// takes over from one that is blocked.
func runFixedShares(ctx context.Context, workerCount, count int, action func(ctx context.Context, worker, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		group.Go(func() (err error) {
			for index := worker; index < count && err == nil; index += workerCount {
				err = action(ctx, worker, index)
			}
			return err
		})
	}
	return group.Wait()
}

// runOpenLoop starts action once per interval from start, whether or not earlier calls have returned, until
// stop is closed. It then waits for the calls in progress. Latency counts from scheduledTime, so a slow
// server cannot hide behind a slow client.
func runOpenLoop(ctx context.Context, start time.Time, interval time.Duration, stop <-chan struct{},
	action func(ctx context.Context, index int, scheduledTime time.Time) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := 0; ; index++ {
		scheduledTime := start.Add(time.Duration(index) * interval)
		select {
		case <-time.After(time.Until(scheduledTime)):
			group.Go(func() error { return action(ctx, index, scheduledTime) })
		case <-stop:
			return group.Wait()
		case <-ctx.Done():
			return group.Wait()
		}
	}
}
