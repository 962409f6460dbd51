package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	callIDBytes = 8
	// maxChunkBytes is the most that one message adds to a write. The frames of other calls pass between its chunks.
	maxChunkBytes = 64 << 10
	// maxQueuedBytes is the size of the queue from which writeFrame waits for the connection.
	maxQueuedBytes = 64 << 10
)

// multiplexer carries concurrent calls over one connection. The payload of each frame starts with a little-endian uint64 call ID.
// A message of a Method is any number of frameData chunks, and a last frame whose kind is the message's. The frames of
// a StreamMethod belong to a sessionStream. Any goroutine may send, and one receives.
//
// A sender writes to the socket itself, but never blocks in it: a new goroutine writes what the socket has not taken.
// A call can therefore end at any time without leaving half a frame.
type multiplexer struct {
	connection *connection
	transport  sessionTransport
	incomplete map[uint64]*bytes.Buffer // The chunks received so far, by call ID.
	// readStarted and readTimer end the wait of the receiving goroutine for the next Read of a stream.
	readStarted chan struct{}
	readTimer   *time.Timer
	// writeTurn has an element while a goroutine writes. Its waiters are served in order. Its holder must write the queue.
	writeTurn         chan struct{}
	callerWindowBytes atomic.Int64 // The first window of the callers of streams, which the server can change.

	mutex   sync.Mutex
	queued  *bytes.Buffer             // The frames for the next write, or nil.
	streams map[uint64]*sessionStream // By call ID. It is nil after failStreams.
}

func newMultiplexer(c *connection) *multiplexer {
	m := &multiplexer{
		connection: c, transport: c.transport.(sessionTransport), writeTurn: make(chan struct{}, 1),
		readStarted: make(chan struct{}, 1), readTimer: time.NewTimer(math.MaxInt64),
		incomplete: map[uint64]*bytes.Buffer{}, streams: map[uint64]*sessionStream{},
	}
	m.callerWindowBytes.Store(c.class.getFirstWindowBytes(true))
	m.transport.limitRetransmission()
	return m
}

// receiveFrame handles the next frame. If that completes a message, it returns a body, which the caller passes to releaseBuffer.
func (m *multiplexer) receiveFrame() (kind frameKind, callID uint64, body *bytes.Buffer, err error) {
	c := m.connection
	if kind, err = c.readHeader(); err != nil {
		return 0, 0, nil, err
	}
	if callID, err = c.readUint64(); err != nil {
		return 0, 0, nil, err
	}
	if kind > frameOpen {
		return kind, callID, nil, m.receiveStreamFrame(kind, callID)
	}
	if body = m.incomplete[callID]; body == nil {
		body = acquireBuffer()
	}
	sizeBytes := c.unreadBytes
	if sizeBytes > maxChunkBytes || body.Len()+sizeBytes > maxControlBytes+MaxMessageBytes {
		return 0, 0, nil, fmt.Errorf("chunk of %d bytes after %d bytes of call %d exceeds the limit", sizeBytes, body.Len(), callID)
	}
	body.Grow(sizeBytes)
	chunk := body.AvailableBuffer()[:sizeBytes]
	if _, err := io.ReadFull(c.reader, chunk); err != nil {
		return 0, 0, nil, err
	}
	c.unreadBytes = 0
	if body.Write(chunk); kind == frameData {
		m.incomplete[callID] = body
		return kind, callID, nil, nil
	}
	delete(m.incomplete, callID)
	return kind, callID, body, nil
}

// receiveStreamFrame ignores the frames of a stream that has ended. The next readHeader skips their payload.
func (m *multiplexer) receiveStreamFrame(kind frameKind, callID uint64) error {
	stream := m.findStream(callID)
	if kind != frameWindow {
		if stream == nil {
			return nil
		}
		return stream.receiveBytes(kind)
	}
	offset, err := m.connection.readUint64()
	switch {
	case err != nil:
		return err
	case callID == 0:
		m.setCallerWindow(int64(offset))
	case stream != nil:
		stream.raiseSendLimit(int64(offset))
	}
	return nil
}

func (m *multiplexer) setCallerWindow(windowBytes int64) {
	m.callerWindowBytes.Store(windowBytes)
	m.mutex.Lock()
	streams := slices.Collect(maps.Values(m.streams))
	m.mutex.Unlock()
	for _, stream := range streams {
		stream.applyCallerWindow()
	}
}

func (m *multiplexer) findStream(callID uint64) *sessionStream {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.streams[callID]
}

// addStream reports false if the connection has failed, or the ID is in use.
func (m *multiplexer) addStream(stream *sessionStream) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.streams == nil || m.streams[stream.id] != nil {
		return false
	}
	m.streams[stream.id] = stream
	return true
}

func (m *multiplexer) removeStream(callID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.streams, callID)
}

// failStreams passes the failure of the connection to its streams, and returns them. The receiving goroutine calls it last.
func (m *multiplexer) failStreams(err error) map[uint64]*sessionStream {
	m.mutex.Lock()
	streams := m.streams
	m.streams = nil
	m.mutex.Unlock()
	for _, stream := range streams {
		stream.endRemotely(err)
	}
	return streams
}

// sendMessage does not retain body. It fails only if ctx ends before the last chunk: a failed write closes the connection,
// which the receiver reports.
func (m *multiplexer) sendMessage(ctx context.Context, kind frameKind, callID uint64, body []byte) error {
	for ; len(body) > maxChunkBytes; body = body[maxChunkBytes:] {
		if !m.writeFrame(ctx.Done(), frameData, callID, nil, body[:maxChunkBytes]) || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	m.sendFrame(kind, callID, body)
	return nil
}

// sendFrame never waits. Frames that arrive during a write share the next one.
func (m *multiplexer) sendFrame(kind frameKind, callID uint64, payload []byte) {
	m.mutex.Lock()
	m.appendFrameLocked(kind, callID, payload, 0)
	m.flushAndUnlock()
}

// queueFrame adds a frame to the next write, and starts none.
func (m *multiplexer) queueFrame(kind frameKind, callID uint64, payload []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appendFrameLocked(kind, callID, payload, 0)
}

// writeFrame sends head and tail as one frame, and retains neither. Unless the frame and the queue are small, it waits for
// its turn, and does not copy tail. It reports false, and has sent nothing, if canceled is closed first.
func (m *multiplexer) writeFrame(canceled <-chan struct{}, kind frameKind, callID uint64, head, tail []byte) bool {
	m.mutex.Lock()
	if len(tail) == 0 && (m.queued == nil || m.queued.Len() < maxQueuedBytes) {
		m.appendFrameLocked(kind, callID, head, 0)
		m.flushAndUnlock()
		return true
	}
	m.mutex.Unlock()
	select {
	case m.writeTurn <- struct{}{}:
	case <-canceled:
		return false
	}
	m.mutex.Lock()
	m.appendFrameLocked(kind, callID, head, len(tail))
	m.writeQueuedAndUnlock(tail)
	return true
}

func (m *multiplexer) appendFrameLocked(kind frameKind, callID uint64, head []byte, tailBytes int) {
	if m.queued == nil {
		m.queued = acquireBuffer()
	}
	m.queued.Write(binary.LittleEndian.AppendUint64(appendFrameHeader(m.queued.AvailableBuffer(), kind, callIDBytes+len(head)+tailBytes), callID))
	m.queued.Write(head)
}

func (m *multiplexer) tryTakeTurnLocked() bool {
	select {
	case m.writeTurn <- struct{}{}:
		return true
	default:
		return false
	}
}

// flushAndUnlock writes the queue, unless the holder of writeTurn will.
func (m *multiplexer) flushAndUnlock() {
	if m.tryTakeTurnLocked() {
		m.writeQueuedAndUnlock(nil)
	} else {
		m.mutex.Unlock()
	}
}

// writeQueuedAndUnlock writes the queue and then tail, without blocking. The caller holds writeTurn, and loses it.
func (m *multiplexer) writeQueuedAndUnlock(tail []byte) {
	finish := m.startWriteAndUnlock(tail)
	if finish != nil || m.passTurn() {
		go m.continueWriting(finish)
	}
}

// continueWriting runs finish unless that is nil, and writes the queue for as long as it keeps writeTurn.
func (m *multiplexer) continueWriting(finish func() error) {
	for hasTurn := true; hasTurn; hasTurn, finish = m.passTurn(), nil {
		if finish == nil {
			m.mutex.Lock()
			finish = m.startWriteAndUnlock(nil)
		}
		if finish != nil && finish() != nil {
			_ = m.transport.Close()
		}
	}
}

// startWriteAndUnlock returns nil, or the function that writes what the socket has not taken.
func (m *multiplexer) startWriteAndUnlock(tail []byte) (finish func() error) {
	frames := m.queued
	m.queued = nil
	m.mutex.Unlock()
	defer releaseBuffer(frames)
	finish, err := m.transport.startWrite(frames.Bytes(), tail)
	if err != nil {
		_ = m.transport.Close()
	}
	return finish
}

// passTurn gives writeTurn to the first waiter. If there is none but frames are queued, the caller keeps it, and must write them.
func (m *multiplexer) passTurn() (hasTurn bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	<-m.writeTurn
	return m.queued != nil && m.tryTakeTurnLocked()
}
