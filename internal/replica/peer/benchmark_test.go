package peer_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

// BenchmarkUpload sends a payload and waits for the answer, through this package and through gRPC, over
// loopback. cpu-ns/op is the CPU time of both ends. journal/peer-transport.md has results.
func BenchmarkUpload(b *testing.B) {
	for _, sizeBytes := range []int{100, 500 << 10} {
		for _, hasTLS := range []bool{false, true} {
			for name, start := range map[string]func(*testing.B, *tls.Config, net.Listener, []byte) func() error{"peer": startPeerUpload, "grpc": startGRPCUpload} {
				b.Run(fmt.Sprintf("%s/tls=%t/bytes=%d", name, hasTLS, sizeBytes), func(b *testing.B) {
					listener, err := net.Listen("tcp", "127.0.0.1:0")
					require.NoError(b, err)
					upload := start(b, generateTLS(b, hasTLS), listener, make([]byte, sizeBytes))
					b.SetBytes(int64(sizeBytes))
					b.ReportAllocs()
					startTime := getCPUTime(b)
					for b.Loop() {
						require.NoError(b, upload())
					}
					b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
				})
			}
		}
	}
}

// BenchmarkConcurrentCalls makes small calls to one node over TLS. cpu-ns/op is the CPU time of both ends.
func BenchmarkConcurrentCalls(b *testing.B) {
	for _, callerCount := range []int{1, 4, 32} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			network := peertest.StartWithTLS(b, 1, generateTLS(b, true))
			echoMethod.Handle(network.Servers["s1r2"], echoRequest)
			request := &message{Text: strings.Repeat("x", 100)}
			b.ReportAllocs()
			b.ResetTimer()
			startTime := getCPUTime(b)
			var callers errgroup.Group
			for range callerCount {
				callers.Go(func() (err error) {
					for index := 0; index < b.N/callerCount && err == nil; index++ {
						ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
						_, err = echoMethod.Call(ctx, network.Clients["s1r1"], "s1r2", request)
						cancel()
					}
					return err
				})
			}
			require.NoError(b, callers.Wait())
			b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startPeerUpload(b *testing.B, tlsConfig *tls.Config, listener net.Listener, payload []byte) func() error {
	server := peer.NewServer(peer.ServerConfig{Topology: &topology.Topology{}, NodeName: "s1r1", TLS: tlsConfig})
	b.Cleanup(server.Close)
	received := make([]byte, len(payload))
	streamMethod.Handle(server, func(_ context.Context, _ *message, stream *peer.Stream) error {
		_, err := io.ReadFull(stream, received)
		return errors.Join(err, stream.Send(message{}))
	})
	server.Serve(listener)
	client := peer.NewClient(peer.ClientConfig{TLS: tlsConfig, Topology: &topology.Topology{InitialShards: [][topology.ReplicaCount]topology.Node{{{Name: "s1r1", PeerAddress: listener.Addr().String()}}}}})
	b.Cleanup(client.Close)
	if len(payload) < 1<<10 {
		echoMethod.Handle(server, func(context.Context, *message) (*message, error) { return nil, nil })
		request := &message{Text: string(payload)}
		return func() error {
			_, err := echoMethod.Call(b.Context(), client, "s1r1", request)
			return err
		}
	}
	return func() error {
		stream, err := streamMethod.Open(b.Context(), client, "s1r1", &message{})
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = stream.Write(payload)
		return errors.Join(err, stream.Receive(&message{}))
	}
}

func startGRPCUpload(b *testing.B, tlsConfig *tls.Config, listener net.Listener, payload []byte) func() error {
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = credentials.NewTLS(tlsConfig)
	}
	const windowBytes, bufferBytes = 16 << 20, 512 << 10
	server := grpc.NewServer(grpc.Creds(security), grpc.InitialWindowSize(windowBytes), grpc.InitialConnWindowSize(windowBytes), grpc.ReadBufferSize(bufferBytes))
	b.Cleanup(server.Stop)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Parts", Methods: []grpc.MethodDesc{{
		MethodName: "Upload",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return new(wrapperspb.BytesValue), decode(new(wrapperspb.BytesValue))
		},
	}}}, nil)
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(security), grpc.WithWriteBufferSize(bufferBytes))
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return func() error {
		return connection.Invoke(b.Context(), "/Parts/Upload", wrapperspb.Bytes(payload), new(wrapperspb.BytesValue))
	}
}
