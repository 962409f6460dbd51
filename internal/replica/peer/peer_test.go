package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

type message struct {
	Text   string
	Values []int
}

var (
	echoMethod   = peer.NewMethod[message, message]("echo")
	streamMethod = peer.NewStreamMethod[message]("stream")
)

func echoRequest(_ context.Context, request *message) (*message, error) { return request, nil }

// runOnEachTransport runs test against another node with and without TLS, and against the client's own node.
func runOnEachTransport(t *testing.T, test func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string)) {
	for transportName, nodeName := range map[string]string{"socket": "s1r2", "tls": "s1r2", "pipe": "s1r1"} {
		t.Run(transportName, func(t *testing.T) {
			network := peertest.StartWithTLS(t, 1, generateTLS(t, transportName == "tls"))
			test(t, network.Servers[nodeName], network.Clients["s1r1"], nodeName)
		})
	}
}

// generateTLS returns the member settings of a new cluster, which are nil unless isEnabled.
func generateTLS(t testing.TB, isEnabled bool) *tls.Config {
	cluster := config.New(t.TempDir())
	if isEnabled {
		require.NoError(t, cluster.GenerateCertificates())
	}
	tlsConfig, err := cluster.LoadMemberTLS()
	require.NoError(t, err)
	return tlsConfig
}

func TestPeerWithoutMemberCertificateIsRefused(t *testing.T) {
	member := generateTLS(t, true)
	network := peertest.StartWithTLS(t, 1, member)
	echoMethod.Handle(network.Servers["s1r1"], echoRequest)
	withoutCertificate, otherCluster, otherAuthority := member.Clone(), generateTLS(t, true), member.Clone()
	withoutCertificate.Certificates = nil
	otherAuthority.RootCAs, otherCluster.RootCAs = otherCluster.RootCAs, member.RootCAs
	for name, tlsConfig := range map[string]*tls.Config{
		"plain TCP": nil, "no certificate": withoutCertificate, "client of another cluster": otherCluster, "server of another cluster": otherAuthority,
	} {
		client := peer.NewClient(peer.ClientConfig{Topology: network.Topology, TLS: tlsConfig})
		if _, err := echoMethod.Call(t.Context(), client, "s1r1", &message{}); !errors.Is(err, peer.ErrNotSent) {
			t.Errorf("%s: error %v, expected ErrNotSent", name, err)
		}
		client.Close()
	}
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, echoRequest)
		var group sync.WaitGroup
		for worker := range 8 {
			group.Go(func() {
				for index := range 200 {
					request := message{Text: fmt.Sprint(worker, index, "\xff"), Values: make([]int, index/199*140_000)}
					response, err := echoMethod.Call(t.Context(), client, nodeName, &request)
					if err != nil || response.Text != request.Text || len(response.Values) != len(request.Values) {
						t.Errorf("call %q: error %v or a different response", request.Text, err)
						return
					}
				}
			})
		}
		group.Wait()
	})
}

func TestHandlerErrorKeepsCodeButNotChain(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, func(context.Context, *message) (*message, error) {
			return nil, errcode.New(errcode.TableIsReadOnly, "nested call: %w", peer.ErrNotSent)
		})
		_, err := echoMethod.Call(t.Context(), client, nodeName, &message{})
		if !errcode.Is(err, errcode.TableIsReadOnly) || errors.Is(err, peer.ErrNotSent) || errors.Is(err, peer.ErrTransport) || client.IsSuspected(nodeName) {
			t.Fatalf("error %v, expected only the handler's code", err)
		}
	})
}

func TestHandlerErrorStaysPermanent(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, func(context.Context, *message) (*message, error) {
			return nil, errcode.NewPermanent(errcode.Unfinished, "do not repeat it")
		})
		if _, err := echoMethod.Call(t.Context(), client, nodeName, &message{}); !errcode.Is(err, errcode.Unfinished) || errcode.IsRetryable(err) {
			t.Fatalf("error %v, expected a permanent Unfinished", err)
		}
	})
}

func TestHandlerPanicBecomesError(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, func(context.Context, *message) (*message, error) { panic("invariant") })
		if _, err := echoMethod.Call(t.Context(), client, nodeName, &message{}); !errcode.Is(err, errcode.LogicalError) {
			t.Fatalf("error %v, expected LogicalError", err)
		}
	})
}

func TestStreamKeepsOrderOfMessagesAndBytes(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		streamMethod.Handle(server, func(_ context.Context, _ *message, stream *peer.Stream) error {
			data, err := io.ReadAll(stream)
			var trailer message
			if err := errors.Join(err, stream.Receive(&trailer)); err != nil {
				return err
			}
			_, err = stream.Write(data)
			return errors.Join(err, stream.Send(trailer))
		})
		for _, sizeBytes := range []int{0, 1, 4095, 32 << 10, 3<<20 + 1} {
			expected := make([]byte, sizeBytes)
			rand.Read(expected)
			stream, err := streamMethod.Open(t.Context(), client, nodeName, &message{})
			require.NoError(t, err)
			_, firstErr := stream.Write(expected[:sizeBytes/3])
			_, secondErr := stream.Write(expected[sizeBytes/3:])
			require.NoError(t, errors.Join(firstErr, secondErr, stream.Send(message{Text: "trailer"})))
			actual, err := io.ReadAll(stream)
			var trailer message
			require.NoError(t, errors.Join(err, stream.Receive(&trailer), stream.Finish(), stream.Close()))
			if !bytes.Equal(actual, expected) || trailer.Text != "trailer" {
				t.Fatalf("%d bytes and trailer %q, expected %d bytes", len(actual), trailer.Text, sizeBytes)
			}
		}
	})
}

func TestEarlyHandlerErrorReachesWriter(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, echoRequest)
		streamMethod.Handle(server, func(context.Context, *message, *peer.Stream) error {
			return errcode.New(errcode.TooManyParts, "refused")
		})
		stream, err := streamMethod.Open(t.Context(), client, nodeName, &message{})
		require.NoError(t, err)
		_, err = stream.Write(make([]byte, 32<<20))
		require.NoError(t, err)
		if err := stream.Finish(); !errcode.Is(err, errcode.TooManyParts) {
			t.Fatalf("error %v, expected TooManyParts", err)
		}
		require.NoError(t, stream.Close())
		// The pooled connection carries the next call although the handler left its input unread.
		_, err = echoMethod.Call(t.Context(), client, nodeName, &message{})
		require.NoError(t, err)
	})
}

func TestCancelAndCloseEndHandler(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		events := make(chan struct{})
		streamMethod.Handle(server, func(ctx context.Context, _ *message, _ *peer.Stream) error {
			events <- struct{}{}
			<-ctx.Done()
			events <- struct{}{}
			return nil
		})
		for _, isCancelled := range []bool{true, false} {
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := streamMethod.Open(ctx, client, nodeName, &message{})
			require.NoError(t, err)
			<-events
			if isCancelled {
				cancel()
				if err := stream.Receive(&message{}); !errors.Is(err, context.Canceled) || errors.Is(err, peer.ErrNotSent) {
					t.Fatalf("error %v, expected a cancellation with an unknown outcome", err)
				}
			}
			require.NoError(t, stream.Close())
			<-events
			cancel()
		}
		if client.IsSuspected(nodeName) {
			t.Fatal("a cancellation made the node suspected")
		}
	})
}

func TestBrokenStreamIsNotEndOfFile(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		streamMethod.Handle(server, func(ctx context.Context, _ *message, stream *peer.Stream) error {
			err := errors.Join(stream.Send(message{}), stream.Flush())
			<-ctx.Done()
			return errors.Join(err, ctx.Err())
		})
		stream, err := streamMethod.Open(t.Context(), client, nodeName, &message{})
		require.NoError(t, err)
		defer stream.Close()
		require.NoError(t, stream.Receive(&message{}))
		go server.Close()
		_, err = io.ReadAll(stream)
		if !errors.Is(err, peer.ErrTransport) || errors.Is(err, io.EOF) || errors.Is(err, peer.ErrNotSent) {
			t.Fatalf("error %v, expected a transport failure with an unknown outcome", err)
		}
	})
}

func TestCallAfterRestartSkipsStaleConnection(t *testing.T) {
	network := peertest.Start(t, 1)
	client := network.Clients["s1r1"]
	for range 3 {
		echoMethod.Handle(network.Servers["s1r2"], echoRequest)
		_, err := echoMethod.Call(t.Context(), client, "s1r2", &message{})
		require.NoError(t, err)
		network.RestartNode(t, "s1r2")
	}
	network.Servers["s1r2"].Close()
	_, err := echoMethod.Call(t.Context(), client, "s1r2", &message{})
	if !errors.Is(err, peer.ErrNotSent) || !errcode.Is(err, errcode.NetworkError) || !client.IsSuspected("s1r2") {
		t.Fatalf("error %v, expected ErrNotSent and a suspected node", err)
	}
}

func TestUndeliverableRequestIsNotSent(t *testing.T) {
	network := peertest.Start(t, 1)
	echoMethod.Handle(network.Servers["s1r2"], echoRequest)
	// This listener completes TCP handshakes and never answers, like a frozen process.
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	address := network.Topology.InitialShards[0][1].PeerAddress
	for name, test := range map[string]struct {
		clusterName, nodeName, address, expected string
		sizeBytes                                int
	}{
		"other cluster":  {"other", "s1r2", address, `the caller in "other"`, 0},
		"other node":     {"main", "s9r9", address, `reached node "s1r2"`, 0},
		"unknown method": {"main", "s1r3", network.Topology.InitialShards[0][2].PeerAddress, "has no handler", 0},
		"too large":      {"main", "s1r2", address, "exceed the limit", peer.MaxMessageBytes},
		"frozen":         {"main", "s1r2", frozen.Addr().String(), "no response within", 0},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := network.Topology.FindNode(test.nodeName)
			node.Name, node.PeerAddress = test.nodeName, test.address
			nodes := [topology.ReplicaCount]topology.Node{node}
			client := peer.NewClient(peer.ClientConfig{Topology: &topology.Topology{ClusterName: test.clusterName, InitialShards: [][topology.ReplicaCount]topology.Node{nodes}}})
			defer client.Close()
			_, err := echoMethod.Call(t.Context(), client, test.nodeName, &message{Text: strings.Repeat("x", test.sizeBytes)})
			if !errors.Is(err, peer.ErrNotSent) || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("error %v, expected ErrNotSent with %q", err, test.expected)
			}
		})
	}
}

func TestDeadlineReachesHandler(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		echoMethod.Handle(server, func(ctx context.Context, _ *message) (*message, error) {
			if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > time.Hour {
				return nil, fmt.Errorf("deadline %v, expected one within an hour", deadline)
			}
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := echoMethod.Call(ctx, client, nodeName, &message{})
		require.NoError(t, err)
	})
}
