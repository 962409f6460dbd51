package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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

// The fragments of a flood share one connection, and the staging of an insert waits neither for that connection nor for their end.
func TestFloodOfQueryStreamsUsesOneConnectionAndDelaysNoInsert(t *testing.T) {
	const streamCount = 4 * maxIdlePerNode
	server, client, listener := startFreezableNode(t)
	client.config.ConnectTimeout = time.Minute
	ready := make(chan struct{})
	close(ready)
	handleDrain(server, ready)
	var handlerCount atomic.Int32
	waitMethod.Handle(server, func(ctx context.Context, _ *struct{}, _ *Stream) error {
		handlerCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	})
	sendInsert := func() {
		stream, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
		require.NoError(t, err)
		require.NoError(t, sendToDrain(stream, make([]byte, 1<<20)))
	}
	listener.frozenCount.Store(2) // The first connection is that of ControlClass.
	var callers errgroup.Group
	for range streamCount {
		callers.Go(func() error {
			_, err := waitMethod.Open(t.Context(), client, "s1r1", nil) // The end of the test closes the stream.
			return err
		})
	}
	waitUntil(t, "the connection of the queries", func() bool { return listener.acceptedCount.Load() >= 2 })
	if sendInsert(); handlerCount.Load() != 0 {
		t.Fatalf("%d query streams have passed their frozen connection, expected 0", handlerCount.Load())
	}
	listener.resume()
	require.NoError(t, callers.Wait())
	waitUntil(t, "the start of all handlers", func() bool { return handlerCount.Load() == streamCount })
	sendInsert()
	listener.requireAcceptedCount(t, 3)
}

// drainMethod reads its input once the test has closed the channel with the index of the request.
var drainMethod = NewStreamMethod[int]("drain")

func handleDrain(server *Server, starts ...chan struct{}) {
	drainMethod.Handle(server, func(ctx context.Context, index *int, stream *Stream) error {
		select {
		case <-starts[*index]:
		case <-ctx.Done():
		}
		sizeBytes, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, stream, make([]byte, 4*maxStreamFrameBytes))
		return errors.Join(err, stream.Send(sizeBytes))
	})
}

func sendToDrain(stream *Stream, data []byte) error {
	defer stream.Close()
	_, err := stream.Write(data)
	var sizeBytes int
	if err = errors.Join(err, stream.CloseWrite(), stream.Receive(&sizeBytes)); err == nil && sizeBytes != len(data) {
		return fmt.Errorf("the handler has read %d bytes, expected %d", sizeBytes, len(data))
	}
	return err
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", description)
		}
	}
}

func getSentBytes(stream *Stream) int64 {
	s := stream.connection.transport.(*sessionStream)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sentBytes
}

func TestStalledHandlersHoldBoundedInputAndDelayNoOtherStream(t *testing.T) {
	const stalledCount = 20
	server, client, listener := startFreezableNode(t)
	server.inputBudget.limitBytes = insertWindowBytes / 2
	stalled, ready := make(chan struct{}), make(chan struct{})
	close(ready)
	handleDrain(server, stalled, ready)
	data := make([]byte, 2*insertWindowBytes)
	open := func(index int) *Stream {
		stream, err := drainMethod.Open(t.Context(), client, "s1r1", &index)
		require.NoError(t, err)
		return stream
	}
	var senders errgroup.Group
	first := open(0)
	m := first.connection.transport.(*sessionStream).multiplexer
	senders.Go(func() error { return sendToDrain(first, data) })
	waitUntil(t, "the reduction of the window", func() bool { return m.callerWindowBytes.Load() == reducedWindowBytes })
	for range stalledCount {
		stream := open(0)
		senders.Go(func() error { return sendToDrain(stream, data[:1<<20]) })
		waitUntil(t, "the use of the reduced window", func() bool { return getSentBytes(stream) >= reducedWindowBytes })
	}
	require.NoError(t, sendToDrain(open(1), data))
	if actual, limit := server.inputBudget.unreadBytes.Load(), int64(insertWindowBytes+stalledCount*reducedWindowBytes); actual > limit {
		t.Errorf("the server holds %d unread bytes, expected at most %d", actual, limit)
	}
	close(stalled)
	require.NoError(t, senders.Wait())
	waitUntil(t, "the return of the window", func() bool {
		return m.callerWindowBytes.Load() == insertWindowBytes && server.inputBudget.unreadBytes.Load() == 0
	})
	listener.requireAcceptedCount(t, 2)
}

func TestChangesOfTheWindowStallNoStream(t *testing.T) {
	server, client, _ := startFreezableNode(t)
	server.inputBudget.limitBytes = 2 * reducedWindowBytes
	ready := make(chan struct{})
	close(ready)
	handleDrain(server, ready)
	data := make([]byte, 3<<20)
	var senders errgroup.Group
	for range 4 {
		senders.Go(func() error {
			for range 50 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				stream, err := drainMethod.OpenBuffered(ctx, client, "s1r1", new(0))
				if err == nil {
					err = sendToDrain(stream, data[:rand.IntN(len(data))])
				}
				if cancel(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, senders.Wait())
}

func TestCancellationEndsWriteToFrozenNodeAndKeepsTheConnection(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	ready := make(chan struct{})
	close(ready)
	handleDrain(server, ready)
	ctx, cancel := context.WithCancel(t.Context())
	canceled, err := drainMethod.Open(ctx, client, "s1r1", new(0))
	require.NoError(t, err)
	other, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
	require.NoError(t, err)
	listener.frozenCount.Store(1000)
	time.AfterFunc(100*time.Millisecond, cancel)
	if _, err := canceled.Write(make([]byte, 4*insertWindowBytes)); !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotSent) {
		t.Fatalf("error %v, expected a cancellation with an unknown outcome", err)
	}
	listener.resume()
	require.NoError(t, sendToDrain(other, make([]byte, 1<<20)))
}

func TestIdleTimeoutEndsOnlyItsStream(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	start := make(chan struct{})
	handleDrain(server, start)
	idle, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
	require.NoError(t, err)
	defer idle.Close()
	other, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
	require.NoError(t, err)
	idle.SetIdleTimeout(10 * time.Millisecond)
	if err := idle.Wait(); !errors.Is(err, ErrTransport) || errors.Is(err, ErrNotSent) || !client.IsSuspected("s1r1") {
		t.Fatalf("error %v, expected a transport failure with an unknown outcome, and a suspected node", err)
	}
	close(start)
	require.NoError(t, sendToDrain(other, nil))
	listener.requireAcceptedCount(t, 2)
}

func TestClassesAndConcurrentTransfersHaveTheirOwnSessions(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	handleDrain(server, nil)
	expectedCount := int32(1)
	for class, sessionCount := range map[Class]int32{ControlClass: 0, InsertClass: 1, QueryClass: 1, LinkClass: 10, TransferClass: transferSessionCount} {
		for range 10 {
			stream, err := drainMethod.WithClass(class).Open(t.Context(), client, "s1r1", new(0))
			require.NoError(t, err)
			t.Cleanup(func() { _ = stream.Close() })
		}
		expectedCount += sessionCount
		listener.requireAcceptedCount(t, expectedCount)
	}
}

func TestFirstForwardAndItsDiscoveryShareAConnection(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	client.getNodes()["s1r1"].retireIdleSessions(0)
	_, err := listMethod.CallWithFewestHandshakes(t.Context(), client, "s1r1", nil, true)
	require.NoError(t, err)
	handleDrain(server, nil)
	stream, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
	require.NoError(t, err)
	require.NoError(t, stream.Close())
	listener.requireAcceptedCount(t, 2) // The first was retired.
}

func TestStreamsToEarlierReleaseHaveTheirOwnConnectionsUntilItIsUpgraded(t *testing.T) {
	for _, version := range []int{minProtocolVersion, sessionProtocolVersion} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			server, client, listener := startFreezableNode(t)
			ready := make(chan struct{})
			close(ready)
			handleDrain(server, ready)
			// countConnections returns the number of sockets of four concurrent streams.
			countConnections := func() int {
				transports := map[transport]bool{}
				for range 4 {
					stream, err := drainMethod.Open(t.Context(), client, "s1r1", new(0))
					require.NoError(t, err)
					defer func() { require.NoError(t, sendToDrain(stream, make([]byte, 1<<20))) }()
					if shared, isShared := stream.connection.transport.(*sessionStream); isShared {
						transports[shared.multiplexer.transport] = true
					} else {
						transports[stream.connection.transport] = true
					}
				}
				return len(transports)
			}
			listener.helloVersion.Store(int32(version))
			if actual := countConnections(); actual != 4 {
				t.Errorf("%d connections before the upgrade, expected 4", actual)
			}
			require.NoError(t, callList(client, time.Minute, 0))
			listener.helloVersion.Store(0)
			client.recordFailure(t.Context(), "s1r1") // It empties the pool, as a restart does.
			countConnections()
			if actual := countConnections(); actual != 1 {
				t.Errorf("%d connections after the upgrade, expected 1", actual)
			}
		})
	}
}

// The other node stops in the middle of a frame, while the session's reader waits with the buffer of a Read.
func TestCloseInterruptsReadWithinFrameAndKeepsTheSession(t *testing.T) {
	clientEnd, serverEnd := newPipeTransports()
	s := newSession(newConnection(clientEnd))
	go s.receiveReplies(func() {})
	defer clientEnd.Close()
	var streamCount atomic.Int32
	closed, other := s.registerStream(&streamCount).transport.(*sessionStream), s.registerStream(&streamCount).transport.(*sessionStream)
	writeFrameStart := func(stream *sessionStream, sizeBytes int) {
		require.NoError(t, serverEnd.writePair(binary.LittleEndian.AppendUint64(appendFrameHeader(nil, frameBytes, callIDBytes+sizeBytes), stream.id), nil))
	}
	checkState := func(check func() bool) func() bool {
		return func() bool {
			closed.mutex.Lock()
			defer closed.mutex.Unlock()
			return check()
		}
	}
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := closed.Read(make([]byte, 2*readBufferBytes))
		return err
	})
	waitUntil(t, "the wait of Read", checkState(func() bool { return closed.target != nil }))
	writeFrameStart(closed, 2*readBufferBytes)
	waitUntil(t, "the read into its buffer", checkState(func() bool { return closed.isFillingTarget }))
	require.NoError(t, closed.Close())
	if err := reader.Wait(); !errors.Is(err, errStreamClosed) {
		t.Fatalf("error %v, expected errStreamClosed", err)
	}
	require.NoError(t, serverEnd.writePair(make([]byte, 2*readBufferBytes), nil))
	writeFrameStart(other, len("next"))
	require.NoError(t, serverEnd.writePair([]byte("next"), nil))
	buffer := make([]byte, len("next"))
	if _, err := io.ReadFull(other, buffer); err != nil || string(buffer) != "next" {
		t.Fatalf("the other stream has read %q with error %v, expected its own frame", buffer, err)
	}
}

func TestEndedStreamsLeaveNoState(t *testing.T) {
	server, client, _ := startFreezableNode(t)
	handleDrain(server, nil)
	for index := range 30 {
		stream, err := drainMethod.OpenBuffered(t.Context(), client, "s1r1", new(0))
		require.NoError(t, err)
		if index%3 > 0 {
			_, err = stream.Write(make([]byte, index%3*writeBufferBytes/2))
		}
		require.NoError(t, errors.Join(err, stream.Close()))
	}
	node := client.getNodes()["s1r1"]
	slot := &node.slots[InsertClass]
	if count := slot.streamCount.Load(); count != 0 || slot.session.multiplexer.findStream(1) != nil {
		t.Errorf("the caller has %d streams, expected none", count)
	}
	_, err := listMethod.callInClass(t.Context(), client, InsertClass, "s1r1", nil) // The server has then read every cancellation.
	require.NoError(t, err)
	if unreadBytes := server.inputBudget.unreadBytes.Load(); unreadBytes != 0 {
		t.Errorf("the server counts %d unread bytes, expected none", unreadBytes)
	}
	node.retireIdleSessions(0)
	waitUntil(t, "the end of the server's sessions and their handlers", func() bool {
		isEmpty := true
		server.connections.Range(func(_, _ any) bool { isEmpty = false; return false })
		return isEmpty
	})
}
