package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// A frame is a kind byte, a little-endian uint32 payload size, and the payload.
type frameKind byte

const (
	frameHello   frameKind = iota + 1 // A hello or its acceptance: the first frame in each direction.
	frameCall                         // A uint64 timeout in nanoseconds (0 for none) and the method name.
	frameMessage                      // One CBOR value. The first of a call is the request.
	frameData                         // Raw bytes.
	frameEnd                          // The sender has finished. The payload is a failure, or empty.
	framePing                         // In a session only. The server echoes it.

	// The other kinds occur only in a session of protocol 8. They carry a sessionStream, which a frameEnd cancels.
	frameOpen         // It has only the call ID.
	frameWindow       // A uint64: the offset up to which the receiver of this frame may send. With call ID 0, the first window of its streams.
	frameBytes        // Bytes of the stream.
	framePartialBytes // Bytes of a write whose next frame follows without a wait for a frameWindow.
	frameLastBytes    // The last bytes of the handler.
)

const (
	frameHeaderBytes = 5
	timeoutBytes     = 8
	// maxMethodNameBytes lets one byte hold the size of the payload of a call frame.
	maxMethodNameBytes = math.MaxUint8 - timeoutBytes
	// maxControlBytes bounds the hello and call frames, which precede any check of the sender.
	maxControlBytes = 4 << 10
	// maxDataBytes splits one large write so that the size fits the header.
	maxDataBytes = 1 << 30
	// readBufferBytes is small because a node keeps thousands of connections. Larger reads bypass it.
	readBufferBytes = 4 << 10
	// writeBufferBytes is the size at which buffered output is sent, and from which a write is not copied.
	writeBufferBytes = 32 << 10
	// maxPooledBufferBytes keeps the buffers of rare, large messages out of the pool.
	maxPooledBufferBytes = 4 << 20
)

// failure is an error in transit.
type failure struct {
	Code        errcode.Code
	Message     string
	IsNotSent   bool // No handler ran.
	IsPermanent bool
	IsReplaced  bool `cbor:",omitempty"` // The handshake is refused, because another node has replaced the caller.
}

func (f *failure) toError(ctx context.Context, nodeName string) error {
	if f.IsNotSent {
		return newTransportError(ctx, nodeName, fmt.Errorf("%w: %s", ErrUnknownMethod, f.Message), true)
	}
	if f.IsPermanent {
		return errcode.NewPermanent(f.Code, "%s", f.Message)
	}
	return errcode.New(f.Code, "%s", f.Message)
}

var (
	encoder, decoder = createCodecs()
	bufferPool       = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	readerPool       = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}
)

func createCodecs() (cbor.UserBufferEncMode, cbor.DecMode) {
	encodeMode, err := cbor.EncOptions{
		Time:          cbor.TimeRFC3339Nano,
		TextMarshaler: cbor.TextMarshalerTextString,
	}.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	// MaxMessageBytes bounds the element counts: the decoder checks that a message is complete first.
	decodeMode, err := cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		MaxNestedLevels:  1024,
		UTF8:             cbor.UTF8DecodeInvalid,
		TextUnmarshaler:  cbor.TextUnmarshalerTextString,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encodeMode, decodeMode
}

func acquireBuffer() *bytes.Buffer { return bufferPool.Get().(*bytes.Buffer) }

func releaseBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= maxPooledBufferBytes {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

func appendFrameHeader(buffer []byte, kind frameKind, sizeBytes int) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, byte(kind)), uint32(sizeBytes))
}

// appendCall appends the payload of a call frame, with the time until the deadline of ctx.
func appendCall(ctx context.Context, buffer []byte, methodName string) []byte {
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(timeout)), methodName...)
}

func parseCall(payload []byte) (methodName string, timeout time.Duration, err error) {
	if len(payload) < timeoutBytes {
		return "", 0, fmt.Errorf("call frame of %d bytes, expected at least %d", len(payload), timeoutBytes)
	}
	return string(payload[timeoutBytes:]), time.Duration(binary.LittleEndian.Uint64(payload)), nil
}

// encodeMessage appends the encoding of value to output. After an error, output can hold a part of it.
func encodeMessage(output *bytes.Buffer, value any) error {
	start := output.Len()
	err := encoder.MarshalToBuffer(value, output)
	if sizeBytes := output.Len() - start; err == nil && sizeBytes > MaxMessageBytes {
		err = fmt.Errorf("%d bytes exceed the limit of %d", sizeBytes, MaxMessageBytes)
	}
	if err != nil {
		return errcode.New(errcode.LogicalError, "encode message %T: %w", value, err)
	}
	return nil
}

// connection frames a transport. One goroutine may read while another writes.
type connection struct {
	transport transport
	reader    *bufio.Reader
	version   int   // Of the protocol, from the handshake.
	isSession bool  // From the handshake, on the server.
	class     Class // Of a session.
	// sender has the name and the peer address of the caller, from the handshake, on the server.
	sender topology.Node
	// unreadBytes is the part of the current frame's payload that has not been read.
	unreadBytes int
	// output holds frames that are not yet sent. It is nil when empty, so idle connections hold no buffer.
	output *bytes.Buffer
	// idleTimeout, if not 0, bounds each read from transport. Only the reading goroutine uses it.
	idleTimeout time.Duration
	onRead      func() // If not nil, the reading goroutine calls it after each read from transport.
	// endpoint is what a client has dialed. It is nil in a server, and for a stream without a connection of its own.
	endpoint *endpoint
}

func newConnection(transport transport) *connection {
	c := &connection{transport: transport, reader: readerPool.Get().(*bufio.Reader)}
	c.reader.Reset((*timedReader)(c))
	return c
}

// closeAndRecycle closes a connection that no goroutine will use again.
func (c *connection) closeAndRecycle() {
	_ = c.transport.Close()
	c.discardOutput()
	c.reader.Reset(nil)
	readerPool.Put(c.reader)
	c.reader = nil
}

// timedReader reads the transport of a connection, and closes it if a read outlasts idleTimeout.
type timedReader connection

func (r *timedReader) Read(buffer []byte) (int, error) {
	if r.onRead != nil {
		defer r.onRead()
	}
	if r.idleTimeout == 0 {
		return r.transport.Read(buffer)
	}
	timer := time.AfterFunc(r.idleTimeout, func() { _ = r.transport.Close() })
	count, err := r.transport.Read(buffer)
	if !timer.Stop() {
		return 0, fmt.Errorf("no byte has arrived for %s", r.idleTimeout)
	}
	return count, err
}

// readHeader skips the rest of the current frame and starts the next.
func (c *connection) readHeader() (frameKind, error) {
	if _, err := c.reader.Discard(c.unreadBytes); err != nil {
		return 0, err
	}
	c.unreadBytes = 0
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return 0, err
	}
	kind := frameKind(header[0])
	if kind < frameHello || kind > frameLastBytes {
		return 0, fmt.Errorf("unknown frame kind %d", kind)
	}
	c.unreadBytes = int(binary.LittleEndian.Uint32(header[1:]))
	_, err = c.reader.Discard(frameHeaderBytes)
	return kind, err
}

// readUint64 reads the next 8 bytes of the current frame.
func (c *connection) readUint64() (uint64, error) {
	const sizeBytes = 8
	if c.unreadBytes < sizeBytes {
		return 0, fmt.Errorf("%d bytes remain in the frame, expected at least %d", c.unreadBytes, sizeBytes)
	}
	encoded, err := c.reader.Peek(sizeBytes)
	if err != nil {
		return 0, err
	}
	value := binary.LittleEndian.Uint64(encoded)
	c.unreadBytes -= sizeBytes
	_, err = c.reader.Discard(sizeBytes)
	return value, err
}

// readPayload passes the payload of the current frame to consume, which must not retain it.
func (c *connection) readPayload(maxBytes int, consume func(payload []byte) error) error {
	sizeBytes := c.unreadBytes
	if sizeBytes > maxBytes {
		return fmt.Errorf("frame of %d bytes exceeds the limit of %d", sizeBytes, maxBytes)
	}
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	buffer.Grow(sizeBytes)
	payload := buffer.AvailableBuffer()[:sizeBytes]
	if _, err := io.ReadFull(c.reader, payload); err != nil {
		return err
	}
	c.unreadBytes = 0
	return consume(payload)
}

func (c *connection) readValue(maxBytes int, value any) error {
	return c.readPayload(maxBytes, func(payload []byte) error { return decoder.Unmarshal(payload, value) })
}

func (c *connection) appendHeader(kind frameKind, sizeBytes int) {
	if c.output == nil {
		c.output = acquireBuffer()
	}
	c.output.Write(appendFrameHeader(c.output.AvailableBuffer(), kind, sizeBytes))
}

// appendValue buffers one frame with the encoding of value. After an error nothing is buffered.
func (c *connection) appendValue(kind frameKind, value any) error {
	c.appendHeader(kind, 0)
	start := c.output.Len()
	if err := encodeMessage(c.output, value); err != nil {
		c.output.Truncate(start - frameHeaderBytes)
		return err
	}
	binary.LittleEndian.PutUint32(c.output.Bytes()[start-4:], uint32(c.output.Len()-start))
	return nil
}

// writeEnd sends the end frame. result is nil for success.
func (c *connection) writeEnd(result *failure) error {
	if result == nil {
		c.appendHeader(frameEnd, 0)
	} else if err := c.appendValue(frameEnd, result); err != nil {
		return err
	}
	return c.flushOutput(nil)
}

// readEnd returns the failure in the current end frame, or nil for success.
func (c *connection) readEnd() (result *failure, err error) {
	if c.unreadBytes > 0 {
		err = c.readValue(MaxMessageBytes, &result)
	}
	return result, err
}

// flushOutput sends the buffered frames followed by tail, which it does not copy.
func (c *connection) flushOutput(tail []byte) error {
	if c.output == nil {
		return nil
	}
	err := c.transport.writePair(c.output.Bytes(), tail)
	c.discardOutput()
	return err
}

func (c *connection) discardOutput() {
	if c.output != nil {
		releaseBuffer(c.output)
		c.output = nil
	}
}
