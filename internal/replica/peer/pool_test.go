package peer

import (
	"context"
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestBoundedStreamsWaitWithoutConnection(t *testing.T) {
	server := newTestServer()
	defer server.Close()
	client := NewClient(ClientConfig{LocalServer: server, Topology: testTopology, ConnectTimeout: time.Minute})
	defer client.Close()
	boundedMethod := NewBoundedStreamMethod[[]string](copyMethod.name)
	open := func(method StreamMethod[[]string]) *Stream {
		stream, err := method.Open(t.Context(), client, "s1r1", nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = stream.Close() })
		return stream
	}
	var last *Stream
	for range maxBoundedStreams {
		last = open(boundedMethod)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := boundedMethod.Open(ctx, client, "s1r1", nil); !errors.Is(err, ErrNotSent) || client.IsSuspected("s1r1") {
		t.Fatalf("a stream above the limit returned %v, expected ErrNotSent and no suspicion", err)
	}
	open(copyMethod)
	require.NoError(t, errors.Join(last.Finish(), last.Close()))
	open(boundedMethod)
	if connectionCount, _ := server.GetLoad(); connectionCount != maxBoundedStreams+1 {
		t.Errorf("%d connections, expected %d", connectionCount, maxBoundedStreams+1)
	}
}

func TestBoundedStreamsGetConnectionsLast(t *testing.T) {
	client := NewClient(ClientConfig{Topology: testTopology})
	defer client.Close()
	node := client.getNodes()["s1r1"]
	node.handshakeCount = maxHandshakesPerNode // No further handshake starts.
	var waiters []chan acquisition
	for _, isBounded := range []bool{true, false, true, false} {
		_, waiter := client.popIdleOrEnqueue(node, isBounded)
		waiters = append(waiters, waiter)
	}
	for _, index := range []int{1, 3, 0, 2} {
		if client.releaseConnection("s1r1", &connection{endpoint: node.endpoint, version: maxProtocolVersion}); len(waiters[index]) != 1 {
			t.Fatalf("waiter %d has not received the next connection", index)
		}
	}
	if node.boundedWaiterCount != 0 {
		t.Errorf("boundedWaiterCount is %d without waiters", node.boundedWaiterCount)
	}
}
