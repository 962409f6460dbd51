package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// RetryPolicy configures Retry. The zero value retries until the context ends.
type RetryPolicy struct {
	InitialDelay time.Duration // Default 20 ms. It doubles after each attempt.
	MaxDelay     time.Duration // Default 1 s.
	// AttemptTimeout, if positive, ends an attempt at a node that does not answer. That attempt is retried.
	AttemptTimeout time.Duration
	// Timeout, if positive, is the time after which no new attempt starts.
	Timeout time.Duration
	// OnError, if not nil, receives each error that is followed by another attempt.
	OnError func(err error)
}

// IsRetryable reports whether the request that returned err can succeed later. Repeating an insert is
// safe if it has the same token.
func IsRetryable(err error) bool { return errcode.IsRetryable(err) }

// Retry calls attempt, with attemptIndex from 0, until it returns nil or an error that is not retryable.
func Retry(ctx context.Context, policy RetryPolicy, attempt func(ctx context.Context, attemptIndex int) error) error {
	start := time.Now()
	delay := cmp.Or(policy.InitialDelay, 20*time.Millisecond)
	for attemptIndex := 0; ; attemptIndex++ {
		attemptContext, cancel := ctx, context.CancelFunc(func() {})
		if policy.AttemptTimeout > 0 {
			attemptContext, cancel = context.WithTimeout(ctx, policy.AttemptTimeout)
		}
		err := attempt(attemptContext, attemptIndex)
		cancel()
		attemptTimedOut := errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
		if !IsRetryable(err) && !attemptTimedOut || policy.Timeout > 0 && time.Since(start) >= policy.Timeout {
			return err
		}
		if policy.OnError != nil {
			policy.OnError(err)
		}
		if !wait.Sleep(ctx, delay/2+rand.N(delay/2+1)) {
			return fmt.Errorf("%w; retries stopped: %w", err, ctx.Err())
		}
		delay = min(2*delay, cmp.Or(policy.MaxDelay, time.Second))
	}
}

// ExecuteWithRetries is Execute under Retry. request.Stream must be nil, because it can be read only once.
func (c *Client) ExecuteWithRetries(ctx context.Context, policy RetryPolicy, request Request) (result Result, err error) {
	err = Retry(ctx, policy, func(ctx context.Context, _ int) (err error) {
		result, err = c.Execute(ctx, request)
		return err
	})
	return result, err
}
