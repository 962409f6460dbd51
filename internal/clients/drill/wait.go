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

// runOpenLoop starts action once per interval from start, whether or not earlier calls have returned. While maxConcurrency
// calls are running, the next ones wait in order, without any memory of their own. When stop is closed, it completes every call
// that was due by then. Latency counts from scheduledTime, so a slow server cannot hide behind a slow client.
func runOpenLoop(ctx context.Context, start time.Time, interval time.Duration, maxConcurrency int, stop <-chan struct{},
	action func(ctx context.Context, index int, scheduledTime time.Time) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	semaphore := make(chan struct{}, maxConcurrency)
	var dueSemaphore chan<- struct{} // Nil until the next call is due.
	var stopTime time.Time
	timer := time.NewTimer(time.Until(start))
	defer timer.Stop()
	for nextIndex := 0; ; {
		index, scheduledTime := nextIndex, start.Add(time.Duration(nextIndex)*interval)
		if !stopTime.IsZero() && scheduledTime.After(stopTime) {
			return group.Wait()
		}
		select {
		case <-timer.C:
			dueSemaphore = semaphore
		case dueSemaphore <- struct{}{}:
			group.Go(func() error {
				defer func() { <-semaphore }()
				return action(ctx, index, scheduledTime)
			})
			nextIndex, dueSemaphore = index+1, nil
			timer.Reset(time.Until(scheduledTime.Add(interval)))
		case <-stop:
			stop, stopTime = nil, time.Now()
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// period is a time range whose ends are recorded as they pass. It is safe for concurrent use.
type period struct{ startTime, endTime atomic.Pointer[time.Time] }

func (p *period) begin() { p.startTime.Store(new(time.Now())) }

func (p *period) end() { p.endTime.Store(new(time.Now())) }

// contains requires a pastTime that is not in the future.
func (p *period) contains(pastTime time.Time) bool {
	startTime, endTime := p.startTime.Load(), p.endTime.Load()
	return startTime != nil && !pastTime.Before(*startTime) && (endTime == nil || pastTime.Before(*endTime))
}
