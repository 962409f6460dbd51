package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
)

const (
	callIDBytes = 8
	// maxChunkBytes is the most that one message adds to a write. The frames of other calls pass between its chunks.
	maxChunkBytes = 64 << 10
	// maxDirectWriteBytes fits into any empty socket buffer.
	maxDirectWriteBytes = 2 << 10
)

// multiplexer carries the messages of concurrent calls over one connection. The payload of each frame starts with a
// little-endian uint64 call ID. A message is any number of frameData chunks, and a last frame whose kind is the message's.
// Any goroutine may send, and one receives.
type multiplexer struct {
	connection *connection
	incomplete map[uint64]*bytes.Buffer // The chunks received so far, by call ID.

	mutex      sync.Mutex
	queued     *bytes.Buffer // The frames for the next write, or nil.
	dequeued   chan struct{} // If not nil, it is closed when a write takes queued.
	isFlushing bool
	// frameCount counts the frames that were ever queued. The peer has read the first confirmedFrameCount.
	frameCount, confirmedFrameCount uint64
}

func newMultiplexer(c *connection) *multiplexer {
	return &multiplexer{connection: c, incomplete: map[uint64]*bytes.Buffer{}}
}

// receiveMessage returns the next complete message. The caller passes body to releaseBuffer.
func (m *multiplexer) receiveMessage() (kind frameKind, callID uint64, body *bytes.Buffer, err error) {
	c := m.connection
	for {
		if kind, err = c.readHeader(); err != nil {
			return 0, 0, nil, err
		}
		if c.unreadBytes < callIDBytes {
			return 0, 0, nil, fmt.Errorf("frame of %d bytes, expected a call ID", c.unreadBytes)
		}
		err = c.readPayload(callIDBytes+maxChunkBytes, func(payload []byte) error {
			callID = binary.LittleEndian.Uint64(payload)
			body = m.incomplete[callID]
			if body == nil {
				body = acquireBuffer()
			}
			if body.Write(payload[callIDBytes:]); body.Len() > maxControlBytes+MaxMessageBytes {
				return fmt.Errorf("message of call %d exceeds the limit of %d bytes", callID, MaxMessageBytes)
			}
			return nil
		})
		if err != nil || kind != frameData {
			delete(m.incomplete, callID)
			return kind, callID, body, err
		}
		m.incomplete[callID] = body
	}
}

// sendMessage returns the number of the message's last frame, and does not retain body. It fails only if ctx ends between two
// chunks: a failed write closes the connection, which the receiver reports. Unless mayBlock, it never waits in a write.
func (m *multiplexer) sendMessage(ctx context.Context, kind frameKind, callID uint64, body []byte, mayBlock bool) (uint64, error) {
	for ; len(body) > maxChunkBytes; body = body[maxChunkBytes:] {
		m.sendFrame(frameData, callID, body[:maxChunkBytes], mayBlock)
		if err := m.waitUntilDequeued(ctx); err != nil {
			return 0, err
		}
	}
	return m.sendFrame(kind, callID, body, mayBlock), nil
}

// sendFrame returns the number of the frame. Frames that arrive during a write share the next one.
func (m *multiplexer) sendFrame(kind frameKind, callID uint64, payload []byte, mayBlock bool) (frameNumber uint64) {
	m.mutex.Lock()
	// If the peer has read everything, a small write cannot block, and so needs no other goroutine.
	isDirect := mayBlock || m.confirmedFrameCount == m.frameCount && len(payload) <= maxDirectWriteBytes
	if m.queued == nil {
		m.queued = acquireBuffer()
	}
	m.queued.Write(binary.LittleEndian.AppendUint64(appendFrameHeader(m.queued.AvailableBuffer(), kind, callIDBytes+len(payload)), callID))
	m.queued.Write(payload)
	m.frameCount++
	frameNumber, wasFlushing := m.frameCount, m.isFlushing
	m.isFlushing = true
	m.mutex.Unlock()
	if !wasFlushing && (!isDirect || m.writeQueued()) {
		go func() {
			for m.writeQueued() {
				continue
			}
		}()
	}
	return frameNumber
}

// writeQueued makes one write. If it reports that more frames are queued, the caller must call it again.
func (m *multiplexer) writeQueued() (hasMore bool) {
	m.mutex.Lock()
	frames := m.queued
	if m.dequeued != nil {
		close(m.dequeued)
	}
	m.queued, m.dequeued = nil, nil
	m.mutex.Unlock()
	if err := m.connection.transport.writePair(frames.Bytes(), nil); err != nil {
		_ = m.connection.transport.Close()
	}
	releaseBuffer(frames)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFlushing = m.queued != nil
	return m.isFlushing
}

func (m *multiplexer) waitUntilDequeued(ctx context.Context) error {
	m.mutex.Lock()
	if m.queued != nil && m.dequeued == nil {
		m.dequeued = make(chan struct{})
	}
	dequeued := m.dequeued
	m.mutex.Unlock()
	if dequeued != nil {
		select {
		case <-dequeued:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// confirmFrames records that the peer has read the frames up to frameNumber.
func (m *multiplexer) confirmFrames(frameNumber uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.confirmedFrameCount = max(m.confirmedFrameCount, frameNumber)
}
