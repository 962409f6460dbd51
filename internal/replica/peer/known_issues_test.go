package peer

import (
	"context"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// HANG-200. A query that fails in one shard cancels its streams to all others, and each then needs a new handshake.
func TestExpectedFailureCanceledStreamClosesConnection(t *testing.T) {
	const streamCount = 10
	server := newTestServer()
	defer server.Close()
	client := NewClient(ClientConfig{LocalServer: server, Topology: testTopology, ConnectTimeout: time.Minute})
	defer client.Close()
	countConnections := func(isCanceled bool) int {
		connections := map[*connection]bool{}
		for range streamCount {
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := copyMethod.Open(ctx, client, "s1r1", nil)
			require.NoError(t, err)
			if connections[stream.connection] = true; isCanceled {
				require.NoError(t, stream.Flush())
				cancel()
			} else {
				require.NoError(t, stream.Finish())
			}
			_ = stream.Close()
			cancel()
		}
		return len(connections)
	}
	if finishedCount, canceledCount := countConnections(false), countConnections(true); finishedCount != 1 || canceledCount != streamCount {
		t.Errorf("finished streams have used %d connections and canceled ones %d, expected 1 and %d", finishedCount, canceledCount, streamCount)
	}
}
