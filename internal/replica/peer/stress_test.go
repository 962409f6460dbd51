package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// exchangeRequest names the ranges of the test's data that the caller and then the handler send.
type exchangeRequest struct {
	Offset, UploadBytes, DownloadBytes int
	IsInterrupted                      bool // The handler breaks the stream at a random time.
}

var exchangeMethod = peer.NewStreamMethod[exchangeRequest]("exchange")

// chooseSize returns up to maxBytes, with each order of magnitude equally likely.
func chooseSize(maxBytes int) int { return mathrand.IntN(maxBytes>>mathrand.IntN(16) + 1) }

func writeInPieces(stream *peer.Stream, data []byte) error {
	for len(data) > 0 {
		count, err := stream.Write(data[:min(len(data), 1+chooseSize(2*len(data)))])
		if err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

// readInPieces overwrites its buffer after each read, so the race detector finds a transport that retains it.
func readInPieces(t *testing.T, stream *peer.Stream, expected []byte) error {
	buffer := make([]byte, min(len(expected), 1<<20))
	for len(expected) > 0 {
		piece := buffer[:min(len(expected), len(buffer), 1+chooseSize(4*len(buffer)))]
		count, err := stream.Read(piece)
		if !bytes.Equal(piece[:count], expected[:count]) {
			t.Errorf("%d bytes differ, with %d remaining", count, len(expected))
		}
		if clear(piece); err != nil {
			return err
		}
		expected = expected[count:]
	}
	return nil
}

// Streams that end at random points, on either side, must not disturb those that share their connection.
func TestInterruptedStreamsLeaveOthersIntact(t *testing.T) {
	const maxBytes, workerCount = 16 << 20, 6
	callCount := 40
	if testing.Short() {
		callCount = 8
	}
	data := make([]byte, maxBytes+1<<10)
	rand.Read(data)
	chooseDelay := func() time.Duration { return time.Duration(chooseSize(int(30 * time.Millisecond))) }
	runOnEachTransport(t, func(t *testing.T, server *peer.Server, client *peer.Client, nodeName string) {
		var runningCount atomic.Int32
		exchangeMethod.Handle(server, func(ctx context.Context, request *exchangeRequest, stream *peer.Stream) error {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			if request.IsInterrupted {
				ctx, cancel := context.WithTimeout(ctx, chooseDelay())
				defer cancel()
				defer stream.InterruptOnCancel(ctx)()
			}
			if err := readInPieces(t, stream, data[request.Offset:][:request.UploadBytes]); err != nil {
				return err
			}
			return writeInPieces(stream, data[request.Offset:][:request.DownloadBytes])
		})
		runCall := func(class peer.Class, ending int) error {
			request := &exchangeRequest{mathrand.IntN(1 << 10), chooseSize(maxBytes), chooseSize(maxBytes), ending == 1}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream, err := exchangeMethod.WithClass(class).OpenBuffered(ctx, client, nodeName, request)
			if err != nil {
				return err
			}
			defer stream.Close()
			switch ending {
			case 2:
				defer time.AfterFunc(chooseDelay(), cancel).Stop()
			case 3:
				defer time.AfterFunc(chooseDelay(), func() { _ = stream.Close() }).Stop()
			}
			if err = writeInPieces(stream, data[request.Offset:][:request.UploadBytes]); err == nil {
				err = readInPieces(t, stream, data[request.Offset:][:request.DownloadBytes])
			}
			if err == nil {
				err = stream.Wait()
			}
			if err != nil && (ending == 0 || errors.Is(err, io.EOF) || errors.Is(err, peer.ErrNotSent)) {
				return fmt.Errorf("%+v with ending %d: %w", request, ending, err)
			}
			return nil
		}
		var workers errgroup.Group
		for index := range workerCount {
			workers.Go(func() (err error) {
				for call := 0; call < callCount && err == nil; call++ {
					err = runCall([]peer.Class{peer.InsertClass, peer.QueryClass, peer.InsertClass, peer.QueryClass, peer.TransferClass, peer.LinkClass}[index], max(mathrand.IntN(5)-1, 0))
				}
				return err
			})
		}
		require.NoError(t, workers.Wait())
		for deadline := time.Now().Add(time.Minute); runningCount.Load() != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d handlers outlive their calls", runningCount.Load())
			}
		}
	})
}
