package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Stream is one side of a call. Messages and raw bytes share one order: the receiver must read them as
// they were sent. Output is buffered until Flush, until a read on the same side would block, or until
// 32 KiB are pending. One goroutine may read while another writes, and Close interrupts both.
type Stream struct {
	ctx        context.Context
	connection *connection
	nodeName   string
	client     *Client     // nil in a handler.
	stopWatch  func() bool // Detaches the connection from ctx. nil in a handler.
	isClosed   atomic.Bool
	isBroken   atomic.Bool // The transport is closed.

	readMutex sync.Mutex
	frameKind frameKind // The kind of the frame that has unread payload, or 0.
	readError error     // Returned by every further read. io.EOF after a successful end frame.

	writeMutex    sync.Mutex
	isWriteClosed bool
}

var errStreamClosed = errors.New("stream is closed")

// SetIdleTimeout makes a later read of the caller's side fail when no byte arrives for timeout. 0 means no limit.
// In InsertClass, the bytes of a write count as arrived in steps of maxStreamFrameBytes.
func (s *Stream) SetIdleTimeout(timeout time.Duration) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.connection.idleTimeout = timeout
}

// ReceiveWithProgress is a handler's Receive for a long message. It calls onRead after each read from the connection.
func (s *Stream) ReceiveWithProgress(message any, onRead func()) error {
	s.connection.onRead = onRead
	defer func() { s.connection.onRead = nil }()
	return s.Receive(message)
}

// InterruptOnCancel breaks a handler's stream when ctx ends, which interrupts its reads and writes. The handler
// must call stop before it returns.
func (s *Stream) InterruptOnCancel(ctx context.Context) (stop func()) {
	closeTransport := func() { _ = s.connection.transport.Close() }
	stopWatch := context.AfterFunc(ctx, closeTransport)
	return func() {
		if !stopWatch() {
			closeTransport() // Otherwise the pending close could interrupt the next call.
		}
	}
}

// Send buffers one message.
func (s *Stream) Send(message any) error {
	return s.writeOutput(func(c *connection) error {
		if err := c.appendValue(frameMessage, message); err != nil || c.output.Len() < writeBufferBytes {
			return err
		}
		return s.checkTransport(c.flushOutput(nil))
	})
}

// Write sends raw bytes. Writes of 32 KiB or more go to the socket without a copy. The receiver sees a
// byte stream, without the boundaries of the writes.
func (s *Stream) Write(data []byte) (int, error) {
	writtenBytes := 0
	err := s.writeOutput(func(c *connection) error {
		for writtenBytes < len(data) {
			chunk := data[writtenBytes:min(len(data), writtenBytes+maxDataBytes)]
			c.appendHeader(frameData, len(chunk))
			if c.output.Len()+len(chunk) < writeBufferBytes {
				c.output.Write(chunk)
			} else if err := c.flushOutput(chunk); err != nil {
				return s.checkTransport(err)
			}
			writtenBytes += len(chunk)
		}
		return nil
	})
	return writtenBytes, err
}

// Flush sends the buffered output.
func (s *Stream) Flush() error {
	return s.writeOutput(func(c *connection) error { return s.checkTransport(c.flushOutput(nil)) })
}

// CloseWrite flushes, and makes the handler's next read return io.EOF. Only the caller's side uses it.
func (s *Stream) CloseWrite() error {
	return s.writeOutput(func(c *connection) error {
		s.isWriteClosed = true
		return s.checkTransport(c.writeEnd(nil))
	})
}

func (s *Stream) writeOutput(write func(*connection) error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isWriteClosed || s.isClosed.Load() || s.isBroken.Load() {
		return newTransportError(s.ctx, s.nodeName, errStreamClosed, false)
	}
	return write(s.connection)
}

// Receive decodes the next message into message, which is a pointer. At the end of the stream it
// returns io.EOF, or the error of the handler.
func (s *Stream) Receive(message any) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if err := s.waitForFrame(); err != nil {
		return err
	}
	if s.frameKind != frameMessage {
		return errcode.New(errcode.LogicalError, "node %s: received raw bytes, expected a message %T", s.nodeName, message)
	}
	s.frameKind = 0
	if err := s.connection.readValue(MaxMessageBytes, message); err != nil {
		s.readError = s.checkTransport(fmt.Errorf("receive %T: %w", message, err))
	}
	return s.readError
}

// Read reads raw bytes. A read of 4 KiB or more that has to wait is filled from the socket without a copy. It returns io.EOF
// before a message, which Receive then returns, and at the end of the stream, unless the handler failed.
func (s *Stream) Read(buffer []byte) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if err := s.waitForFrame(); err != nil {
		return 0, err
	}
	if s.frameKind != frameData {
		return 0, io.EOF
	}
	c := s.connection
	count, err := c.reader.Read(buffer[:min(len(buffer), c.unreadBytes)])
	if c.unreadBytes -= count; c.unreadBytes == 0 {
		s.frameKind = 0
	}
	s.readError = s.checkTransport(err)
	return count, s.readError
}

// Finish calls CloseWrite, waits until the handler returns, and returns its error.
func (s *Stream) Finish() error {
	if err := s.CloseWrite(); err != nil {
		return err
	}
	return s.Wait()
}

// Wait is Finish without CloseWrite, for a handler that knows the length of its input.
func (s *Stream) Wait() error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	err := s.waitForFrame()
	if err == nil {
		return errcode.New(errcode.LogicalError, "node %s: received output, expected the end of the stream", s.nodeName)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// waitForFrame returns when a message or data frame is current. The caller holds readMutex.
func (s *Stream) waitForFrame() error {
	if s.isClosed.Load() {
		return newTransportError(s.ctx, s.nodeName, errStreamClosed, false)
	}
	if s.frameKind != 0 || s.readError != nil {
		return s.readError
	}
	// A concurrent writer holds the mutex, and flushes its own output.
	if s.connection.reader.Buffered() == 0 && s.writeMutex.TryLock() {
		s.readError = s.checkTransport(s.connection.flushOutput(nil))
		s.writeMutex.Unlock()
	}
	if s.readError == nil {
		s.readError = s.readFrame()
	}
	return s.readError
}

func (s *Stream) readFrame() error {
	kind, err := s.connection.readHeader()
	if err != nil {
		return s.checkTransport(err)
	}
	if kind == frameMessage || kind == frameData {
		s.frameKind = kind
		return nil
	}
	if kind != frameEnd {
		return s.checkTransport(fmt.Errorf("unexpected frame kind %d", kind))
	}
	result, err := s.connection.readEnd()
	switch {
	case err != nil:
		return s.checkTransport(err)
	case result == nil:
		return io.EOF
	}
	return result.toError(s.ctx, s.nodeName)
}

// checkTransport closes the transport if err is not nil, and returns err as a transport error.
func (s *Stream) checkTransport(err error) error {
	if err == nil {
		return nil
	}
	_ = s.connection.transport.Close()
	if !s.isBroken.Swap(true) && s.client != nil && !s.isClosed.Load() {
		s.client.recordFailure(s.ctx, s.nodeName)
	}
	return newTransportError(s.ctx, s.nodeName, err, false)
}

// Close releases the caller's side without blocking, and always returns nil. It discards buffered
// output and cancels a handler that is still running; Finish waits for it. In a handler it does nothing.
func (s *Stream) Close() error {
	if s.client == nil || s.isClosed.Swap(true) {
		return nil
	}
	c := s.connection
	// The mutexes stay locked while the connection changes owner. Later calls return on isClosed.
	if !s.stopWatch() || s.isBroken.Load() || !s.readMutex.TryLock() {
		_ = c.transport.Close()
		return nil
	}
	defer s.readMutex.Unlock()
	if !s.writeMutex.TryLock() {
		_ = c.transport.Close()
		return nil
	}
	defer s.writeMutex.Unlock()
	c.discardOutput()
	c.idleTimeout = 0
	if s.readError != nil || s.frameKind == 0 && c.skipBufferedEnd() {
		s.client.releaseConnection(s.nodeName, c)
	} else {
		c.closeAndRecycle()
	}
	return nil
}

// skipBufferedEnd reports whether the buffered input is exactly a successful end frame. It never blocks.
func (c *connection) skipBufferedEnd() bool {
	if c.unreadBytes != 0 || c.reader.Buffered() != frameHeaderBytes {
		return false
	}
	kind, err := c.readHeader()
	return err == nil && kind == frameEnd && c.unreadBytes == 0
}
