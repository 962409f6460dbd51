package peer_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

// BenchmarkStream has the shapes of the streams of inserts and queries, over TLS. cpu-ns/op is the CPU time of both ends.
func BenchmarkStream(b *testing.B) {
	for _, shape := range []struct {
		name, nodeName         string
		sizeBytes, callerCount int
		isAcceptedFirst        bool // The handler answers before the caller sends the body.
		isCanceled             bool
	}{
		{"relay", "s2r1", 700_000, 1, true, false},
		{"stage", "s1r2", 2_000_000, 1, false, false},
		{"stage-concurrent", "s1r2", 1_000_000, 8, false, false},
		{"stage-local", "s1r1", 2_000_000, 1, false, false},
		{"small", "s2r1", 2_000, 1, false, false},
		{"small-concurrent", "s2r1", 2_000, 32, false, false},
		{"small-local", "s1r1", 2_000, 1, false, false},
		{"canceled", "s2r1", 2_000, 1, true, true},
	} {
		b.Run(shape.name, func(b *testing.B) {
			network := peertest.StartWithTLS(b, 2, generateTLS(b, true))
			body, buffers := make([]byte, shape.sizeBytes), make(chan []byte, shape.callerCount)
			for range shape.callerCount {
				buffers <- make([]byte, shape.sizeBytes)
			}
			streamMethod.Handle(network.Servers[shape.nodeName], func(_ context.Context, _ *message, stream *peer.Stream) error {
				buffer := <-buffers
				defer func() { buffers <- buffer }()
				if shape.isAcceptedFirst {
					_ = stream.Send(message{}) // The read reports a failure.
				}
				_, err := io.ReadFull(stream, buffer)
				return errors.Join(err, stream.Send(message{}))
			})
			request := &message{Text: strings.Repeat("x", 200)}
			runCall := func() error {
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				stream, err := streamMethod.OpenBuffered(ctx, network.Clients["s1r1"], shape.nodeName, request)
				if err != nil {
					return err
				}
				defer stream.Close()
				if shape.isAcceptedFirst {
					err = stream.Receive(&message{})
				}
				if err != nil || shape.isCanceled {
					cancel()
					return err
				}
				_, err = stream.Write(body)
				return errors.Join(err, stream.Receive(&message{}))
			}
			require.NoError(b, runCall())
			b.ReportAllocs()
			b.ResetTimer()
			startTime := getCPUTime(b)
			var callers errgroup.Group
			for range shape.callerCount {
				callers.Go(func() (err error) {
					for index := 0; index < b.N/shape.callerCount && err == nil; index++ {
						err = runCall()
					}
					return err
				})
			}
			require.NoError(b, callers.Wait())
			b.ReportMetric(float64(getCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
