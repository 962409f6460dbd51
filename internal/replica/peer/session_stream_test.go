package peer

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

var waitMethod = NewStreamMethod[struct{}]("wait").WithClass(QueryClass)

// HANG-200. A query that fails in one shard cancels its streams to all others.
func TestCanceledStreamsKeepTheConnection(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	events := make(chan struct{})
	waitMethod.Handle(server, func(ctx context.Context, _ *struct{}, _ *Stream) error {
		events <- struct{}{}
		<-ctx.Done()
		events <- struct{}{}
		return ctx.Err()
	})
	for range 10 {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := waitMethod.Open(ctx, client, "s1r1", nil)
		require.NoError(t, err)
		<-events
		cancel()
		<-events
		require.NoError(t, stream.Close())
	}
	listener.requireAcceptedCount(t, 2) // The first is that of ControlClass.
}
