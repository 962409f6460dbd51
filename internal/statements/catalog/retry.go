package catalog

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// callTimeout bounds one call that writes to a disk or transfers entries.
	callTimeout = 5 * time.Second
	// attemptTimeout bounds an observation, with the fetches that it needs.
	attemptTimeout = 3 * callTimeout
	// maximumConcurrentCalls bounds a fan-out to all nodes or all shards.
	maximumConcurrentCalls = 256
)

// retry calls attempt until it succeeds, or until ctx ends. It returns the last error that ctx did not cause.
func (c *Catalog) retry(ctx context.Context, maximumDelay time.Duration, attempt func(context.Context) error) error {
	var lastError error
	for delay := 5 * time.Millisecond; ; delay = min(2*delay, maximumDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if !c.sleepWithJitter(ctx, delay) {
			return lastError
		}
	}
}

// sleepWithJitter reports whether ctx is still active.
func (c *Catalog) sleepWithJitter(ctx context.Context, meanDuration time.Duration) bool {
	return wait.Sleep(ctx, meanDuration/2+c.environment.generateJitter(meanDuration))
}

// scaleDelay lengthens the delay between retries with the cluster, so that its nodes together send a bounded number each second.
func (c *Catalog) scaleDelay(delay time.Duration) time.Duration {
	return delay + time.Duration(c.config.Topology.GetShardCount())*3*time.Millisecond
}
