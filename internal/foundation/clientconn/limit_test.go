package clientconn

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestLimiterClosesOnlyConnectionsWithoutRequest(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	listener := NewLimiter(4, slog.New(slog.DiscardHandler)).LimitListener(socket)
	var accepted []net.Conn
	var contexts []context.Context
	connectClients := func(count int, expectedOpen ...int) {
		t.Helper()
		for range count {
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			connection, err := listener.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { _, _ = client.Close(), connection.Close() })
			accepted, contexts = append(accepted, connection), append(contexts, NewContext(t.Context(), connection))
		}
		var open []int
		for index, ctx := range contexts {
			if Check(ctx) == nil {
				open = append(open, index)
			}
		}
		if !slices.Equal(open, expectedOpen) {
			t.Fatalf("open connections %v, expected %v", open, expectedOpen)
		}
	}
	connectClients(2, 0, 1)
	BeginRequest(contexts[0])
	BeginRequest(contexts[1])()
	connectClients(6, 0, 1, 6, 7) // Unused connections displace only each other.
	BeginRequest(contexts[6])()
	connectClients(1, 0, 6, 7, 8) // Now most are idle.
	for _, index := range []int{1, 6, 7, 8} {
		BeginRequest(contexts[index])
	}
	require.NoError(t, accepted[0].Close())
	_, _ = accepted[0].Close(), accepted[1].Close() // Neither frees another slot.
	connectClients(1, 6, 7, 8, 9)
	BeginRequest(contexts[9])
	connectClients(1, 6, 7, 8, 9)
}
