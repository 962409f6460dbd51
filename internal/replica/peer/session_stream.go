package peer

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// maxStreamFrameBytes is the most that one stream adds to a write. The frames of other streams pass between its frames.
	maxStreamFrameBytes = batchBytes
	// progressInterval is how long a large Read waits for the rest of a write that arrives slowly.
	progressInterval = 20 * time.Millisecond
	// nextReadTimeout is how long, within one large frame, the receiving goroutine waits for the next Read of a reader that keeps up.
	// Without that wait it would run ahead, and 90% of a drain's bytes would be copied through the queue.
	nextReadTimeout = time.Millisecond
)

var (
	errStreamReset     = errors.New("the other node has ended the stream")
	errHandlerReturned = errors.New("read after the end of the stream")
)

// sessionStream is the transport of one call of a StreamMethod within a session. Closing it costs one frame.
//
// The receiving goroutine of the session fills the buffer of a waiting Read, or else a queue, so a stalled reader does not stop it.
// Each side sends only up to the offset that the other has allowed, which bounds that queue.
type sessionStream struct {
	multiplexer *multiplexer
	id          uint64
	isServer    bool
	budget      *unreadInputBudget // If not nil, it counts receivedBytes - consumedBytes until Close.
	// onInput, if not nil, is called once, after the first input. Only the receiving goroutine uses it.
	onInput     func()
	isLastWrite bool // The next write is the last of the handler. Only the writing goroutine uses it.
	// onClose is called once, without a lock. needsCancelFrame says that the other side still has the stream.
	onClose func(needsCancelFrame bool)

	ended      chan struct{} // It is closed when isClosed or remoteError is first set.
	readWakeup chan struct{}

	mutex       sync.Mutex
	isClosed    bool
	isAnnounced bool  // The other side has been sent the stream, or has opened it.
	remoteError error // Why no more input will arrive. It is errHandlerReturned after the last frame.

	// A caller may also send up to the multiplexer's callerWindowBytes.
	sentBytes, sendLimit int64
	creditWakeup         chan struct{} // nil until a write has waited for credit.

	// receivedBytes counts whole frames, from their header on. The other side knows that it may send up to receiveLimit.
	consumedBytes, receivedBytes, receiveLimit, windowBytes int64
	hasRenewedWindow                                        bool
	queue                                                   byteQueue
	// target is the buffer of the waiting Read, or nil. Its first targetBytes are filled, and precede queue.
	target      []byte
	targetBytes int
	targetTime  time.Time // When that Read began to wait.
	// isFillingTarget says that the receiving goroutine reads into target without mutex, so Read must not return.
	isFillingTarget bool
	// isReadExpected says that the reader has just been started, or has received all input, so it will probably call Read soon.
	isReadExpected bool
	isReadAwaited  bool // The receiving goroutine waits for the multiplexer's readStarted.
}

func newSessionStream(m *multiplexer, callID uint64, isServer bool) *sessionStream {
	class := m.connection.class
	s := &sessionStream{
		multiplexer: m, id: callID, isServer: isServer, isAnnounced: isServer, receiveLimit: class.getFirstWindowBytes(isServer),
		ended: make(chan struct{}), readWakeup: make(chan struct{}, 1),
	}
	if s.windowBytes = min(s.receiveLimit, steadyWindowBytes); isServer {
		s.sendLimit = class.getFirstWindowBytes(false)
	}
	return s
}

// Read returns the input that has arrived before it reports the end of the other side.
func (s *sessionStream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	count := s.queue.readBytes(buffer)
	if count == 0 && !s.hasEndedLocked() {
		s.target, s.targetBytes, s.targetTime = buffer, 0, time.Now()
		if s.isReadAwaited {
			wait.Wake(s.multiplexer.readStarted)
		}
		for s.target != nil {
			s.mutex.Unlock()
			<-s.readWakeup
			s.mutex.Lock()
		}
		count = s.targetBytes
	}
	if s.isClosed {
		s.mutex.Unlock()
		return 0, errStreamClosed
	}
	if count == 0 {
		defer s.mutex.Unlock()
		return 0, s.remoteError
	}
	s.consumedBytes += int64(count)
	s.countUnreadLocked(-int64(count))
	s.renewWindowAndUnlock()
	return count, nil
}

func (s *sessionStream) countUnreadLocked(deltaBytes int64) {
	if s.budget != nil {
		s.budget.addBytes(deltaBytes)
	}
}

// renewWindowAndUnlock sends a frameWindow if half of the window has been read.
func (s *sessionStream) renewWindowAndUnlock() {
	if s.receiveLimit-s.consumedBytes >= s.windowBytes/2 || s.hasEndedLocked() {
		s.mutex.Unlock()
		return
	}
	if s.multiplexer.connection.class == QueryClass {
		s.windowBytes = min(max(s.windowBytes, s.consumedBytes), steadyWindowBytes)
	} else {
		s.windowBytes = steadyWindowBytes
	}
	s.receiveLimit, s.hasRenewedWindow = s.consumedBytes+s.windowBytes, true
	payload := encodeOffset(s.receiveLimit)
	s.mutex.Unlock()
	s.multiplexer.sendFrame(frameWindow, s.id, payload)
}

// applyCallerWindow follows a change of callerWindowBytes. A handler's side relies only on the lowest value that it has seen.
func (s *sessionStream) applyCallerWindow() {
	s.mutex.Lock()
	if windowBytes := s.multiplexer.callerWindowBytes.Load(); s.isServer && !s.hasRenewedWindow && windowBytes < s.receiveLimit {
		s.receiveLimit, s.windowBytes = windowBytes, windowBytes
	}
	wait.Wake(s.creditWakeup)
	s.renewWindowAndUnlock()
}

func (s *sessionStream) hasEndedLocked() bool { return s.isClosed || s.remoteError != nil }

// releaseTargetLocked lets a waiting Read return.
func (s *sessionStream) releaseTargetLocked() {
	if s.target != nil {
		s.target, s.isReadExpected = nil, true
		wait.Wake(s.readWakeup)
	}
}

// receiveBytes reads the payload of the current frame. An error ends the connection.
func (s *sessionStream) receiveBytes(kind frameKind) error {
	c := s.multiplexer.connection
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEndedLocked() {
		return nil
	}
	s.receivedBytes += int64(c.unreadBytes)
	s.countUnreadLocked(int64(c.unreadBytes))
	if limit := max(s.receiveLimit, c.class.getFirstWindowBytes(s.isServer)); s.receivedBytes > limit {
		return fmt.Errorf("stream %d has received %d bytes, above its limit of %d", s.id, s.receivedBytes, limit)
	}
	var waitDeadline time.Time
	for c.unreadBytes > 0 && !s.hasEndedLocked() {
		if s.isReadExpected && s.target == nil && c.unreadBytes >= writeBufferBytes && c.class != QueryClass {
			if waitDeadline.IsZero() {
				waitDeadline = time.Now().Add(nextReadTimeout)
			}
			s.waitForReadLocked(waitDeadline)
			continue
		}
		s.isReadExpected = false
		if err := s.receivePieceLocked(); err != nil {
			return err
		}
		if s.onInput != nil {
			s.onInput()
			s.onInput, s.isReadExpected = nil, true
		}
	}
	switch {
	case kind == frameLastBytes:
		s.endRemotelyLocked(errHandlerReturned)
	case kind == frameBytes && s.targetBytes > 0:
		s.releaseTargetLocked()
	}
	return nil
}

// waitForReadLocked releases mutex until a Read waits for input, or until deadline. It clears isReadExpected.
func (s *sessionStream) waitForReadLocked(deadline time.Time) {
	m := s.multiplexer
	s.isReadExpected = false
	timeout := time.Until(deadline)
	if timeout <= 0 {
		return
	}
	s.isReadAwaited = true
	s.mutex.Unlock()
	m.readTimer.Reset(timeout)
	select {
	case <-m.readStarted:
	case <-m.readTimer.C:
	}
	s.mutex.Lock()
	s.isReadAwaited = false
	select {
	case <-m.readStarted: // It was sent after the timeout.
	default:
	}
}

// receivePieceLocked makes one read from the connection, during which it releases mutex.
func (s *sessionStream) receivePieceLocked() error {
	c := s.multiplexer.connection
	var space []byte
	if s.isFillingTarget = s.target != nil; s.isFillingTarget {
		space = s.target[s.targetBytes:]
	} else {
		space = s.queue.reserveSpace()
	}
	s.mutex.Unlock()
	if c.class == InsertClass { // The readers of the other classes watch the progress within a frame.
		s.multiplexer.transport.expectInput(c.unreadBytes)
	}
	count, err := c.reader.Read(space[:min(len(space), c.unreadBytes)])
	s.multiplexer.transport.expectInput(0)
	s.mutex.Lock()
	c.unreadBytes -= count
	if s.isFillingTarget {
		s.isFillingTarget = false
		if s.targetBytes += count; s.isClosed {
			if s.multiplexer.transport.setReadInterrupted(false); errors.Is(err, os.ErrDeadlineExceeded) {
				err = nil
			}
		}
	} else if s.queue.commitSpace(count); s.isClosed {
		s.queue.discardBytes()
	} else if s.target != nil {
		s.targetBytes += s.queue.readBytes(s.target[s.targetBytes:])
	}
	if s.isClosed || s.isTargetDueLocked() {
		s.releaseTargetLocked()
	}
	return err
}

// isTargetDueLocked reports whether a waiting Read returns in the middle of a write. A large one does not return for
// each packet, which would cost a goroutine switch.
func (s *sessionStream) isTargetDueLocked() bool {
	return s.target != nil && s.targetBytes > 0 &&
		(s.targetBytes == len(s.target) || len(s.target) <= readBufferBytes || time.Since(s.targetTime) > progressInterval)
}

// endRemotely records that the other side has ended the stream, or that the connection has failed. Only the receiving goroutine calls it.
func (s *sessionStream) endRemotely(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endRemotelyLocked(err)
}

func (s *sessionStream) endRemotelyLocked(err error) {
	if !s.hasEndedLocked() {
		s.remoteError = err
		close(s.ended)
		s.releaseTargetLocked()
	}
}

func (s *sessionStream) raiseSendLimit(limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendLimit = max(s.sendLimit, limit)
	wait.Wake(s.creditWakeup)
}

// writePair discards its input once the handler has returned, so that the caller goes on to read the handler's result.
func (s *sessionStream) writePair(head, tail []byte) error {
	if len(tail) == 0 && len(head) >= writeBufferBytes {
		head, tail = nil, head
	}
	for len(head)+len(tail) > 0 {
		creditBytes, err := s.waitForCredit()
		if errors.Is(err, errHandlerReturned) {
			return nil
		} else if err != nil {
			return err
		}
		headBytes := min(len(head), creditBytes)
		tailBytes := min(len(tail), creditBytes-headBytes, maxStreamFrameBytes)
		kind, isComplete := frameBytes, headBytes+tailBytes == len(head)+len(tail)
		if isComplete && s.isLastWrite {
			kind = frameLastBytes
		} else if !isComplete && headBytes+tailBytes < creditBytes {
			kind = framePartialBytes
		}
		if s.multiplexer.writeFrame(s.ended, kind, s.id, head[:headBytes], tail[:tailBytes]) {
			s.recordSent(kind, headBytes+tailBytes)
			head, tail = head[headBytes:], tail[tailBytes:]
		}
	}
	return nil
}

func (s *sessionStream) getCreditBytesLocked() int64 {
	if s.isServer {
		return s.sendLimit - s.sentBytes
	}
	return max(s.sendLimit, s.multiplexer.callerWindowBytes.Load()) - s.sentBytes
}

// waitForCredit returns how many bytes the other side allows. Before the caller's first bytes, it queues a frameOpen.
func (s *sessionStream) waitForCredit() (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	creditBytes := s.getCreditBytesLocked()
	for ; creditBytes <= 0 && !s.hasEndedLocked(); creditBytes = s.getCreditBytesLocked() {
		if s.creditWakeup == nil {
			s.creditWakeup = make(chan struct{}, 1)
		}
		s.mutex.Unlock()
		select {
		case <-s.creditWakeup:
		case <-s.ended:
		}
		s.mutex.Lock()
	}
	switch {
	case s.isClosed:
		return 0, errStreamClosed
	case s.remoteError != nil:
		return 0, s.remoteError
	case !s.isAnnounced:
		s.isAnnounced = true // Close takes mutex first, so its cancellation follows this frame.
		s.multiplexer.queueFrame(frameOpen, s.id, nil)
	}
	return int(min(creditBytes, insertWindowBytes)), nil
}

func (s *sessionStream) recordSent(kind frameKind, sizeBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentBytes += int64(sizeBytes)
	if kind == framePartialBytes {
		// The receiver holds these bytes back until the next frame, so a reduction of the window must not prevent that.
		s.sendLimit = max(s.sendLimit, s.sentBytes+1)
	}
	if kind == frameLastBytes {
		s.isAnnounced = false
	}
}

// Close discards the unread input, and ends the stream on the other side unless that is done with it.
func (s *sessionStream) Close() error {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return nil
	}
	if s.isClosed = true; s.remoteError == nil {
		close(s.ended)
	}
	s.countUnreadLocked(s.consumedBytes - s.receivedBytes)
	needsCancelFrame := s.isAnnounced && s.remoteError == nil
	if s.queue.discardBytes(); s.isFillingTarget {
		s.multiplexer.transport.setReadInterrupted(true)
	} else {
		s.releaseTargetLocked()
	}
	s.mutex.Unlock()
	s.multiplexer.removeStream(s.id)
	s.onClose(needsCancelFrame)
	return nil
}
