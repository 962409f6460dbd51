package shell

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// defaultPingTimeout is the time after which a node that answers no ping counts as frozen.
const defaultPingTimeout = 30 * time.Second

// executeAttempt runs request, and fails with a retryable error if the node stops answering. The duration of an attempt
// cannot show that, because a large or throttled upload has no bound.
func (s *Shell) executeAttempt(ctx context.Context, request client.Request) (client.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.pingTimeout, func() {
		cancel(errcode.New(errcode.NetworkError, "%s has not answered for %v", s.options.Client.Address(), s.pingTimeout))
	})
	go func() {
		defer timer.Stop()
		for wait.Sleep(ctx, s.pingTimeout/10) {
			// Any response counts, because a proxy need not forward /ping.
			if !errcode.Is(s.options.Client.Ping(ctx), errcode.NetworkError) {
				timer.Reset(s.pingTimeout)
			}
		}
	}()
	result, err := s.options.Client.Execute(ctx, request)
	if err != nil && errcode.Is(context.Cause(ctx), errcode.NetworkError) {
		err = context.Cause(ctx)
	}
	return result, err
}
