package peer_test

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

func TestOneFullHandshakeServesAllNodes(t *testing.T) {
	member := generateTLS(t, true)
	var fullCount atomic.Int32 // Each end counts.
	member.VerifyConnection = func(state tls.ConnectionState) error {
		if !state.DidResume {
			fullCount.Add(1)
		}
		return nil
	}
	network := peertest.StartWithTLS(t, 3, member)
	for name, server := range network.Servers {
		echoMethod.Handle(server, echoRequest)
		_, err := echoMethod.Call(t.Context(), network.Clients["s1r1"], name, &message{})
		require.NoError(t, err)
	}
	if actual := fullCount.Load(); actual != 2 {
		t.Errorf("%d ends of a connection made a full handshake, expected 2", actual)
	}
}

// The client trusts both clusters, and offers its ticket from the first to the second.
func TestTicketOfAnotherClusterIsRefused(t *testing.T) {
	own, other := generateTLS(t, true), generateTLS(t, true)
	ownNetwork, otherNetwork := peertest.StartWithTLS(t, 1, own), peertest.StartWithTLS(t, 1, other)
	echoMethod.Handle(ownNetwork.Servers["s1r1"], echoRequest)
	echoMethod.Handle(otherNetwork.Servers["s1r2"], echoRequest)
	nodes, trusting := ownNetwork.Topology.Clone(), own.Clone()
	nodes.InitialShards[0][1] = otherNetwork.Topology.InitialShards[0][1]
	trusting.RootCAs = own.RootCAs.Clone()
	trusting.RootCAs.AddCert(other.Certificates[0].Leaf)
	client := peer.NewClient(peer.ClientConfig{Topology: nodes, TLS: trusting})
	defer client.Close()
	_, err := echoMethod.Call(t.Context(), client, "s1r1", &message{})
	require.NoError(t, err)
	if _, err := echoMethod.Call(t.Context(), client, "s1r2", &message{}); !errors.Is(err, peer.ErrNotSent) {
		t.Errorf("error %v, expected ErrNotSent", err)
	}
}

// BenchmarkConnect opens a connection and makes one call. cpu-ns/op is the CPU time of both ends.
func BenchmarkConnect(b *testing.B) {
	for _, mode := range []string{"plain", "full", "resumed"} {
		b.Run(mode, func(b *testing.B) {
			member := generateTLS(b, mode != "plain")
			if mode == "full" {
				member.UnwrapSession = func([]byte, tls.ConnectionState) (*tls.SessionState, error) { return nil, nil } //nolint:nilnil // It ignores the ticket.
			}
			network := peertest.StartWithTLS(b, 1, member)
			echoMethod.Handle(network.Servers["s1r2"], echoRequest)
			client, unreachable := network.Clients["s1r1"], network.Topology.Clone()
			unreachable.InitialShards[0][1].PeerAddress = ""
			startTime := getCPUTime(b)
			for b.Loop() {
				_, err := echoMethod.Call(b.Context(), client, "s1r2", &message{})
				require.NoError(b, err)
				client.UpdateAddresses(unreachable)
				client.UpdateAddresses(network.Topology)
			}
			b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func TestCallSharesConnectionWithNextCall(t *testing.T) {
	network := peertest.Start(t, 1)
	client := network.Clients["s1r1"]
	for nodeName, precedesStream := range map[string]bool{"s1r2": false, "s1r3": true} {
		server := network.Servers[nodeName]
		echoMethod.Handle(server, echoRequest)
		streamMethod.Handle(server, func(context.Context, *message, *peer.Stream) error { return nil })
		for _, hint := range []bool{precedesStream, !precedesStream} { // The second call finds the connection of the first.
			_, err := echoMethod.CallWithFewestHandshakes(t.Context(), client, nodeName, &message{}, hint)
			require.NoError(t, err)
		}
		if precedesStream {
			stream, err := streamMethod.Open(t.Context(), client, nodeName, &message{})
			require.NoError(t, err)
			require.NoError(t, errors.Join(stream.Finish(), stream.Close()))
		} else {
			_, err := echoMethod.Call(t.Context(), client, nodeName, &message{})
			require.NoError(t, err)
		}
		if connectionCount, _ := server.GetLoad(); connectionCount != 1 {
			t.Errorf("precedesStream is %t: %d connections, expected 1", precedesStream, connectionCount)
		}
	}
}
