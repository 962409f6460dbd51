package peer

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

var blockMethod = NewMethod[struct{}, struct{}]("block")

// freezableListener counts its connections, and can withhold their input from the server.
type freezableListener struct {
	acceptedCount atomic.Int32
	frozenCount   atomic.Int32 // The first frozenCount connections are frozen until resume is called.
	helloVersion  atomic.Int32 // If not 0, it replaces the version in each hello, so the server acts as an earlier release.
	resumed       context.Context
	resume        context.CancelFunc
}

type freezableTransport struct {
	sessionTransport
	listener *freezableListener
	number   int32
}

func (t freezableTransport) Read(buffer []byte) (int, error) {
	count, err := t.sessionTransport.Read(buffer)
	if index, version := bytes.Index(buffer[:count], []byte("gVersion")), t.listener.helloVersion.Load(); index >= 0 && version != 0 {
		buffer[index+len("gVersion")] = byte(version)
		if version < sessionProtocolVersion {
			copy(buffer, bytes.Replace(buffer[:count], []byte("IsSession"), []byte("IsIgnored"), 1))
		}
	}
	if t.number <= t.listener.frozenCount.Load() {
		<-t.listener.resumed.Done()
	}
	return count, err
}

// startFreezableNode returns a client that has a session with the server.
func startFreezableNode(t *testing.T) (*Server, *Client, *freezableListener) {
	t.Parallel()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, listener := newTestServer(), &freezableListener{}
	listener.resumed, listener.resume = context.WithCancel(t.Context())
	go func() {
		for accepted, err := socket.Accept(); err == nil; accepted, err = socket.Accept() {
			server.serveTransport(freezableTransport{newSocketTransport(accepted, 1, nil, nil), listener, listener.acceptedCount.Add(1)}, "test")
		}
	}()
	nodes := testTopology.InitialShards[0]
	nodes[0].PeerAddress = socket.Addr().String()
	client := NewClient(ClientConfig{Topology: &topology.Topology{ClusterName: testTopology.ClusterName, ClusterID: testTopology.ClusterID, InitialShards: [][topology.ReplicaCount]topology.Node{nodes}}})
	t.Cleanup(func() {
		client.Close()
		require.NoError(t, socket.Close())
		server.Close()
	})
	require.NoError(t, callList(client, time.Minute, 0))
	return server, client, listener
}

func callList(client *Client, timeout time.Duration, sizeBytes int) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := listMethod.Call(ctx, client, "s1r1", &[]string{strings.Repeat("x", sizeBytes)})
	return err
}

func (l *freezableListener) requireAcceptedCount(t *testing.T, expected int32) {
	t.Helper()
	if actual := l.acceptedCount.Load(); actual != expected {
		t.Fatalf("%d connections, expected %d", actual, expected)
	}
}

func TestSlowAndCancelledCallsShareOneConnection(t *testing.T) {
	const callCount = 200
	server, client, listener := startFreezableNode(t)
	var started, cancelled, callers sync.WaitGroup
	started.Add(callCount)
	cancelled.Add(callCount)
	blockMethod.Handle(server, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		started.Done()
		<-ctx.Done()
		cancelled.Done()
		return nil, ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	for range callCount {
		callers.Go(func() {
			_, err := blockMethod.Call(ctx, client, "s1r1", nil)
			if !errors.Is(err, context.Canceled) || !errors.Is(err, ErrTransport) || errors.Is(err, ErrNotSent) {
				t.Errorf("error %v, expected a cancellation with an unknown outcome", err)
			}
		})
	}
	started.Wait()
	require.NoError(t, callList(client, time.Minute, 0))
	cancel()
	callers.Wait()
	cancelled.Wait()
	if client.IsSuspected("s1r1") {
		t.Error("a cancellation made the node suspected")
	}
	require.NoError(t, callList(client, time.Minute, 0))
	listener.requireAcceptedCount(t, 1)
}

func TestTimeoutsOfSlowHandlerKeepTheConnection(t *testing.T) {
	server, client, listener := startFreezableNode(t)
	blockMethod.Handle(server, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for range 4 {
		ctx, cancel := context.WithTimeout(t.Context(), pingTimeout*2/3)
		_, err := blockMethod.Call(ctx, client, "s1r1", nil)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrNotSent) || !client.IsSuspected("s1r1") {
			t.Fatalf("error %v, expected a timeout with an unknown outcome, and a suspected node", err)
		}
	}
	listener.requireAcceptedCount(t, 1)
}

func TestFrozenNodeIsDetectedAndRecovers(t *testing.T) {
	_, client, listener := startFreezableNode(t)
	listener.frozenCount.Store(1000)
	// The request exceeds the socket buffers, so its write blocks.
	if err := callList(client, 3*pingDelay, MaxMessageBytes/2); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrNotSent) {
		t.Fatalf("error %v, expected a timeout of an incomplete request", err)
	}
	for !errors.Is(callList(client, pingDelay, 0), ErrNotSent) {
		continue
	}
	listener.resume()
	require.NoError(t, callList(client, time.Minute, 0))
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	_, client, listener := startFreezableNode(t)
	listener.frozenCount.Store(1)
	var earlierCall errgroup.Group
	earlierCall.Go(func() error { return callList(client, time.Minute, 0) })
	for callList(client, pingDelay, 0) != nil {
		continue
	}
	listener.resume()
	require.NoError(t, earlierCall.Wait())
	listener.requireAcceptedCount(t, 2)
}

func TestServerCloseLeavesOutcomeUnknown(t *testing.T) {
	server, client, _ := startFreezableNode(t)
	blockMethod.Handle(server, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		go server.Close()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if _, err := blockMethod.Call(t.Context(), client, "s1r1", nil); !errors.Is(err, ErrTransport) || errors.Is(err, ErrNotSent) {
		t.Fatalf("error %v, expected a transport failure with an unknown outcome", err)
	}
}

func TestStreamsToFrozenNodeShareHandshakes(t *testing.T) {
	_, client, listener := startFreezableNode(t)
	listener.frozenCount.Store(1000)
	var waiters []chan acquisition
	for range 50 {
		_, waiter := client.popIdleOrEnqueue(client.getNodes()["s1r1"])
		waiters = append(waiters, waiter)
	}
	for _, waiter := range waiters {
		if result := <-waiter; result.err == nil {
			t.Fatal("a frozen node completed a handshake")
		}
	}
	listener.requireAcceptedCount(t, 1+maxHandshakesPerNode)
}

// steppedTransport passes each write to the test, and then waits for it.
type steppedTransport struct {
	sessionTransport
	writeSizes chan int
	proceed    chan struct{}
}

func (t steppedTransport) limitRetransmission() {}

func (t steppedTransport) startWrite(head, tail []byte) (func() error, error) {
	t.writeSizes <- len(head) + len(tail)
	return func() error {
		<-t.proceed
		return nil
	}, nil
}

func TestSmallFramesShareAWriteAndPassALargeMessage(t *testing.T) {
	const chunkCount, smallCount, overheadBytes = 10, 20, frameHeaderBytes + callIDBytes
	stepped := steppedTransport{writeSizes: make(chan int, chunkCount+smallCount), proceed: make(chan struct{})}
	m := newMultiplexer(newConnection(stepped))
	var sender errgroup.Group
	sender.Go(func() error {
		return m.sendMessage(t.Context(), frameCall, 1, make([]byte, chunkCount*maxChunkBytes))
	})
	<-stepped.writeSizes
	for range smallCount {
		m.sendFrame(framePing, 0, nil)
	}
	close(stepped.proceed)
	if sizeBytes := <-stepped.writeSizes - smallCount*overheadBytes; sizeBytes != 0 && sizeBytes != overheadBytes+maxChunkBytes {
		t.Errorf("the second write has %d bytes besides %d small frames, expected at most one chunk", sizeBytes, smallCount)
	}
	require.NoError(t, sender.Wait())
}
