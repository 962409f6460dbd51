package peer

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// transport is a byte stream. Close may be called at any time and interrupts reads and writes.
type transport interface {
	io.ReadCloser
	// writePair writes head and then tail, and retains neither.
	writePair(head, tail []byte) error
	// isClosed reports, without blocking or consuming input, whether either end has closed.
	isClosed() bool
}

// getKeepAliveConfig detects a machine that lost power, also on idle connections: within 11 s up to 40 shards. A node can have
// several connections to each shard, so above that the idle time grows, and the node's rate of probes does not.
func getKeepAliveConfig(shardCount int) net.KeepAliveConfig {
	const minIdleTime, idleTimePerShard = 5 * time.Second, 125 * time.Millisecond
	return net.KeepAliveConfig{Enable: true, Idle: max(minIdleTime, time.Duration(shardCount)*idleTimePerShard), Interval: 2 * time.Second, Count: 3}
}

// socketTransport is a TCP connection, with or without TLS.
type socketTransport struct {
	socket  *net.TCPConn
	stream  net.Conn        // socket, or the TLS connection over batcher.
	batcher *batchingSocket // nil without TLS.
}

// newSocketTransport wraps socket. startTLS is tls.Client or tls.Server, and tlsConfig can be nil.
func newSocketTransport(socket net.Conn, shardCount int, tlsConfig *tls.Config, startTLS func(net.Conn, *tls.Config) *tls.Conn) *socketTransport {
	created := &socketTransport{socket: socket.(*net.TCPConn), stream: socket}
	_ = created.socket.SetKeepAliveConfig(getKeepAliveConfig(shardCount))
	if tlsConfig != nil {
		created.batcher = &batchingSocket{Conn: socket}
		created.stream = startTLS(created.batcher, tlsConfig)
	}
	return created
}

func (t *socketTransport) Read(buffer []byte) (int, error) { return t.stream.Read(buffer) }

// Close sends no TLS alert, which could block. End frames make truncation detectable.
func (t *socketTransport) Close() error { return t.socket.Close() }

func (t *socketTransport) writePair(head, tail []byte) error {
	// The handshake, which must not be batched, happens in the first write, and that is small.
	if len(tail) == 0 && len(head) < writeBufferBytes {
		_, err := t.stream.Write(head)
		return err
	}
	write := func() error {
		buffers := net.Buffers{head, tail}
		_, err := buffers.WriteTo(t.stream)
		return err
	}
	if t.batcher != nil {
		return t.batcher.batchWrites(write)
	}
	return write()
}

func (t *socketTransport) isClosed() bool {
	rawSocket, err := t.socket.SyscallConn()
	if err != nil {
		return true
	}
	hasEvent := false
	err = rawSocket.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: pollHangUp}}, 0)
		hasEvent = readyCount > 0
	})
	return err != nil || hasEvent
}

// pipeCapacityBytes is how much a pipe buffers before its writer blocks, like a socket buffer.
const pipeCapacityBytes = 256 << 10

// pipe is one direction of an in-memory transport. Unlike io.Pipe it buffers small writes, so that a
// handler can report an error while its caller is still writing.
type pipe struct {
	mutex    sync.Mutex
	changed  sync.Cond
	buffered bytes.Buffer
	borrowed []byte // The unread rest of a large write. It follows buffered.
	isClosed bool
}

func newPipe() *pipe {
	created := new(pipe)
	created.changed.L = &created.mutex
	return created
}

func (p *pipe) readBytes(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.buffered.Len() == 0 && len(p.borrowed) == 0 {
		if p.isClosed {
			return 0, io.ErrClosedPipe
		}
		p.changed.Wait()
	}
	if p.buffered.Len() > 0 {
		return p.buffered.Read(buffer)
	}
	count := copy(buffer, p.borrowed)
	if p.borrowed = p.borrowed[count:]; len(p.borrowed) == 0 {
		p.changed.Broadcast()
	}
	return count, nil
}

func (p *pipe) writeBytes(data []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(data) < writeBufferBytes && p.buffered.Len() < pipeCapacityBytes {
		p.buffered.Write(data)
	} else {
		p.borrowed = data
	}
	p.changed.Broadcast()
	for len(p.borrowed) > 0 && !p.isClosed {
		p.changed.Wait()
	}
	p.borrowed = nil
	if p.isClosed {
		return io.ErrClosedPipe
	}
	return nil
}

func (p *pipe) markClosed() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.changed.Broadcast()
}

// pipeTransport is one end of a connection from a node to itself.
type pipeTransport struct{ input, output *pipe }

func newPipeTransports() (clientEnd, serverEnd pipeTransport) {
	requests, responses := newPipe(), newPipe()
	return pipeTransport{input: responses, output: requests}, pipeTransport{input: requests, output: responses}
}

func (t pipeTransport) Read(buffer []byte) (int, error) { return t.input.readBytes(buffer) }

func (t pipeTransport) Close() error {
	t.input.markClosed()
	t.output.markClosed()
	return nil
}

func (t pipeTransport) writePair(head, tail []byte) error {
	if err := t.output.writeBytes(head); err != nil || len(tail) == 0 {
		return err
	}
	return t.output.writeBytes(tail)
}

func (t pipeTransport) isClosed() bool {
	t.input.mutex.Lock()
	defer t.input.mutex.Unlock()
	return t.input.isClosed
}
