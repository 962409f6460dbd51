package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// transport is a byte stream. Close may be called at any time and interrupts reads and writes.
type transport interface {
	io.ReadCloser
	// writePair writes head and then tail, and retains neither.
	writePair(head, tail []byte) error
}

// sessionTransport is a whole connection, as opposed to a stream within a session.
type sessionTransport interface {
	transport
	// isClosed reports, without blocking or consuming input, whether either end has closed.
	isClosed() bool
	// startWrite is writePair without blocking. If finish is not nil, it writes the rest, and must run before the next write.
	startWrite(head, tail []byte) (finish func() error, err error)
	// expectInput lets reads wait until sizeBytes have arrived, which the other end must be sending. Only the reading goroutine calls it.
	expectInput(sizeBytes int)
	// setReadInterrupted makes the reads that would block, including a current one, fail with os.ErrDeadlineExceeded. No input is lost.
	setReadInterrupted(isInterrupted bool)
	// limitRetransmission makes the connection fail when its output is not acknowledged for as long as keepalive probes would take.
	// TCP sends none while it retransmits, so the frames of one call would otherwise hide a dead machine from the others.
	limitRetransmission()
}

// getKeepAliveConfig detects a machine that lost power, also on idle connections: within 11 s up to 40 shards. A node can have
// several connections to each shard, so above that the idle time grows, and the node's rate of probes does not.
func getKeepAliveConfig(shardCount int) net.KeepAliveConfig {
	const minIdleTime, idleTimePerShard = 5 * time.Second, 125 * time.Millisecond
	return net.KeepAliveConfig{Enable: true, Idle: max(minIdleTime, time.Duration(shardCount)*idleTimePerShard), Interval: 2 * time.Second, Count: 3}
}

// socketTransport is a TCP connection, with or without TLS.
type socketTransport struct {
	socket    *net.TCPConn
	rawSocket syscall.RawConn
	stream    net.Conn        // socket, or the TLS connection over batcher.
	batcher   *batchingSocket // nil without TLS.
	keepAlive net.KeepAliveConfig
	write     socketWrite
}

// socketWrite is one write that does not block. The transport reuses it, so that a write allocates nothing.
type socketWrite struct {
	buffers [2][]byte
	count   int
	err     error
	run     func(descriptor uintptr) (isDone bool) // sendBuffers.
}

func (w *socketWrite) sendBuffers(descriptor uintptr) (isDone bool) {
	if len(w.buffers[1]) == 0 {
		w.count, w.err = unix.Write(int(descriptor), w.buffers[0])
	} else {
		w.count, w.err = unix.Writev(int(descriptor), w.buffers[:])
	}
	return true
}

// newSocketTransport wraps socket. startTLS is tls.Client or tls.Server, and tlsConfig can be nil.
func newSocketTransport(socket net.Conn, shardCount int, tlsConfig *tls.Config, startTLS func(net.Conn, *tls.Config) *tls.Conn) *socketTransport {
	created := &socketTransport{socket: socket.(*net.TCPConn), stream: socket, keepAlive: getKeepAliveConfig(shardCount)}
	created.rawSocket, _ = created.socket.SyscallConn() // It fails only for a nil socket.
	created.write.run = created.write.sendBuffers
	_ = created.socket.SetKeepAliveConfig(created.keepAlive)
	if tlsConfig != nil {
		created.batcher = newBatchingSocket(socket, created.rawSocket)
		created.stream = startTLS(created.batcher, tlsConfig)
	}
	return created
}

func (t *socketTransport) Read(buffer []byte) (int, error) { return t.stream.Read(buffer) }

// Close sends no TLS alert, which could block. End frames make truncation detectable.
func (t *socketTransport) Close() error { return t.socket.Close() }

func (t *socketTransport) writePair(head, tail []byte) error {
	// The handshake, which must not be batched, happens in the first write, and that is small.
	if t.batcher == nil || len(tail) == 0 && len(head) < writeBufferBytes {
		return t.writeToStream(head, tail)
	}
	for len(head)+len(tail) > 0 {
		tailBytes := min(len(tail), batchBytes)
		finish, err := t.startWrite(head, tail[:tailBytes])
		if finish != nil {
			err = finish()
		}
		if err != nil {
			return err
		}
		head, tail = nil, tail[tailBytes:]
	}
	return nil
}

func (t *socketTransport) writeToStream(head, tail []byte) error {
	if t.batcher == nil && len(tail) > 0 {
		buffers := net.Buffers{head, tail}
		_, err := buffers.WriteTo(t.socket)
		return err
	}
	_, err := t.stream.Write(head)
	if err == nil && len(tail) > 0 {
		_, err = t.stream.Write(tail)
	}
	return err
}

func (t *socketTransport) startWrite(head, tail []byte) (finish func() error, err error) {
	buffer := batchPool.Get().(*batch)
	var rest []byte
	var count int
	if t.batcher == nil {
		count, err = t.writeAvailable(head, tail)
		rest = append(append(buffer[:0], head[min(count, len(head)):]...), tail[max(count-len(head), 0):]...)
	} else {
		t.batcher.collectRecords(buffer)
		err = t.writeToStream(head, tail)
		if rest = t.batcher.takeRecords(); err == nil {
			count, err = t.writeAvailable(rest, nil)
			rest = rest[count:]
		}
	}
	if err != nil || len(rest) == 0 {
		batchPool.Put(buffer)
		return nil, err
	}
	unwritten := rest
	return func() error {
		defer batchPool.Put(buffer)
		_, err := t.socket.Write(unwritten)
		return err
	}, nil
}

// writeAvailable writes as much of head and tail as the socket takes at once.
func (t *socketTransport) writeAvailable(head, tail []byte) (int, error) {
	w := &t.write
	w.buffers, w.count = [2][]byte{head, tail}, 0
	err := t.rawSocket.Write(w.run)
	if w.buffers = [2][]byte{}; err == nil && !errors.Is(w.err, unix.EAGAIN) && !errors.Is(w.err, unix.EINTR) {
		err = w.err
	}
	return max(w.count, 0), err
}

func (t *socketTransport) expectInput(sizeBytes int) {
	if t.batcher != nil {
		t.batcher.expectedBytes = sizeBytes
	}
}

// setReadInterrupted relies on crypto/tls, which can continue a read after a timeout.
func (t *socketTransport) setReadInterrupted(isInterrupted bool) {
	var deadline time.Time
	if isInterrupted {
		deadline = time.Unix(1, 0)
	}
	_ = t.socket.SetReadDeadline(deadline) // It fails only for a closed socket.
}

func (t *socketTransport) limitRetransmission() {
	_ = t.rawSocket.Control(func(descriptor uintptr) {
		setUserTimeout(descriptor, t.keepAlive.Idle+time.Duration(t.keepAlive.Count)*t.keepAlive.Interval)
	})
}

func (t *socketTransport) isClosed() bool {
	hasEvent := false
	err := t.rawSocket.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: pollHangUp}}, 0)
		hasEvent = readyCount > 0
	})
	return err != nil || hasEvent
}
