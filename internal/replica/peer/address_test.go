package peer_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

func TestNewAddressEndsOnlyTheCallsToTheFormerOne(t *testing.T) {
	network := peertest.Start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client, streams := network.Clients["s1r1"], map[string]*peer.Stream{}
	for _, nodeName := range []string{"s1r2", "s1r3"} {
		streamMethod.Handle(network.Servers[nodeName], func(_ context.Context, _ *message, stream *peer.Stream) error { return stream.Receive(&message{}) })
		stream, err := streamMethod.Open(ctx, client, nodeName, &message{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = stream.Close() })
		streams[nodeName] = stream
	}
	updated := network.Topology.Clone()
	updated.InitialShards[0][1].PeerAddress = peertest.Start(t, 1).Topology.InitialShards[0][1].PeerAddress
	client.UpdateAddresses(updated)
	if err := streams["s1r2"].Wait(); !errors.Is(err, peer.ErrTransport) || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call to the former address returned %v, expected a transport error before its deadline", err)
	}
	require.NoError(t, streams["s1r3"].Send(&message{}))
	require.NoError(t, streams["s1r3"].Wait())
}
