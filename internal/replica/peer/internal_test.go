package peer

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var (
	copyMethod = NewStreamMethod[[]string]("copy")
	listMethod = NewMethod[[]string, []string]("list")
)

func newTestServer() *Server {
	server := NewServer(ServerConfig{Topology: testTopology, NodeName: "s1r1", Logger: slog.New(slog.DiscardHandler)})
	copyMethod.Handle(server, func(_ context.Context, _ *[]string, stream *Stream) error {
		_, err := io.Copy(stream, stream)
		return err
	})
	listMethod.Handle(server, func(_ context.Context, request *[]string) (*[]string, error) { return request, nil })
	return server
}

func TestOnlyUnusedConnectionsExpire(t *testing.T) {
	_, client, _ := startFreezableNode(t)
	runCalls := func(count int) {
		for range count {
			stream, err := copyMethod.WithClass(LinkClass).Open(t.Context(), client, "s1r1", nil)
			if err != nil {
				t.Fatal(err)
			}
			defer stream.Close()
			if err := stream.Finish(); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, concurrentCount := range []int{5, 2, 2} {
		runCalls(concurrentCount)
		if client.closeUnusedConnections(); client.idleCount != concurrentCount {
			t.Fatalf("%d idle connections after a sweep, expected %d", client.idleCount, concurrentCount)
		}
	}
	if client.closeUnusedConnections(); client.idleCount != 0 {
		t.Fatalf("%d idle connections after a sweep without use, expected 0", client.idleCount)
	}
}

// replayTransport reads recorded input and records output.
type replayTransport struct {
	io.ReadCloser
	mutex  sync.Mutex
	output bytes.Buffer
}

func (t *replayTransport) isClosed() bool { return false }

func (t *replayTransport) setReadInterrupted(bool) {}

func (t *replayTransport) expectInput(int) {}

func (t *replayTransport) limitRetransmission() {}

func (t *replayTransport) startWrite(head, tail []byte) (func() error, error) {
	return nil, t.writePair(head, tail)
}

func (t *replayTransport) writePair(head, tail []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.output.Write(head)
	t.output.Write(tail)
	return nil
}

// FuzzServer requires that any input produces only whole frames, and leaves nothing behind.
func FuzzServer(f *testing.F) {
	f.Add([]byte("\x02\x0c\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00copy\x03\x01\x00\x00\x00\x80\x04\x02\x00\x00\x00hi\x05\x00\x00\x00\x00"), false)
	f.Add([]byte("\x02\xff\xff\xff\xff"), false)
	f.Add([]byte("\x02\x16\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x00\x00list\x0c"), true)
	f.Add([]byte("\x06\x08\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x09\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\xff"), true)
	f.Add([]byte("\x07\x08\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x09\x2b\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00"+
		"\x02\x0c\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00copy\x03\x01\x00\x00\x00\x80\x04\x02\x00\x00\x00hi\x05\x00\x00\x00\x00"+
		"\x08\x10\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00"), true)
	server := newTestServer()
	f.Fuzz(func(t *testing.T, input []byte, isSession bool) {
		recorder := &replayTransport{ReadCloser: io.NopCloser(bytes.NewReader(input))}
		served := newConnection(recorder)
		served.version, served.class = maxProtocolVersion, InsertClass
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if isSession {
			server.serveSession(ctx, cancel, served, "fuzz")
		} else {
			server.serveStreams(ctx, cancel, served, "fuzz")
		}
		if unreadBytes := server.inputBudget.unreadBytes.Load(); unreadBytes != 0 {
			t.Fatalf("%d unread bytes are counted after the end of the connection", unreadBytes)
		}
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		reader := newConnection(&replayTransport{ReadCloser: io.NopCloser(&recorder.output)})
		for recorder.output.Len()+reader.reader.Buffered() > reader.unreadBytes {
			if _, err := reader.readHeader(); err != nil {
				t.Fatalf("output of the server: %v", err)
			}
		}
	})
}

// lateTimerContext has passed its deadline, but its timer has not fired yet.
type lateTimerContext struct{ context.Context }

func (lateTimerContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestCloseAtTheDeadlineIsTimeout(t *testing.T) {
	if err := newTransportError(lateTimerContext{t.Context()}, "s1r1", io.EOF, false); !errcode.Is(err, errcode.TimeoutExceeded) {
		t.Fatalf("error %v has code %d, expected TimeoutExceeded", err, errcode.Get(err))
	}
}
