package peer

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pingDelay is how long a session can receive nothing after a request, before the next call or cancellation adds a ping.
	pingDelay = 100 * time.Millisecond
	// pingTimeout is the age of an unanswered ping at which a session takes no more calls. The server's reader answers pings
	// itself, so this detects a frozen process or a lost network, and never a slow handler.
	pingTimeout = time.Second
)

// session is the caller's end of the connection that carries the calls of one Class to one node.
type session struct {
	multiplexer *multiplexer

	mutex       sync.Mutex
	calls       map[uint64]chan<- reply // By call ID.
	streamCount int
	lastCallID  uint64
	lastUseTime time.Time
	// requestTime and pingTime are those of the first request and the ping since the last received frame, or zero.
	requestTime, pingTime time.Time
	receiveTime           time.Time // Of the last received frame.
	isRetired             bool      // It takes no more calls, and closes after the last.
}

// reply is a message from the server, or the failure of the connection.
type reply struct {
	kind frameKind
	body *bytes.Buffer
	err  error
}

// pendingCall is a call that has been registered with a session.
type pendingCall struct {
	session *session
	id      uint64
	replies <-chan reply
}

func newSession(c *connection) *session {
	now := time.Now()
	return &session{multiplexer: newMultiplexer(c), calls: map[uint64]chan<- reply{}, lastUseTime: now, receiveTime: now}
}

// admitCall runs register with mutex and the ID of a new call. It reports false if the session is closed, retired or unresponsive.
func (s *session) admitCall(register func(callID uint64) bool) bool {
	// The check finds a connection to a process that has exited, before a request is sent into it.
	if s.multiplexer.transport.isClosed() {
		return false
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRetired || s.isUnresponsiveLocked() {
		return false
	}
	if s.requestTime.IsZero() {
		s.requestTime = now
	}
	if s.startDuePingLocked(s.requestTime) {
		s.multiplexer.sendFrame(framePing, 0, nil)
	}
	s.lastCallID++
	s.lastUseTime = now
	return register(s.lastCallID)
}

func (s *session) registerCall() (call pendingCall, isRegistered bool) {
	isRegistered = s.admitCall(func(callID uint64) bool {
		replies := make(chan reply, 1)
		s.calls[callID], call = replies, pendingCall{session: s, id: callID, replies: replies}
		return true
	})
	return call, isRegistered
}

// registerStream returns nil if the session takes no calls. Otherwise the end of the stream decrements slotStreamCount.
func (s *session) registerStream(slotStreamCount *atomic.Int32) *connection {
	var stream *sessionStream
	isRegistered := s.admitCall(func(callID uint64) bool {
		stream = newSessionStream(s.multiplexer, callID, false)
		stream.onClose = func(needsCancelFrame bool) {
			slotStreamCount.Add(-1)
			s.endCall(callID, needsCancelFrame, func() { s.streamCount-- })
		}
		if !s.multiplexer.addStream(stream) {
			return false
		}
		s.streamCount++
		return true
	})
	if !isRegistered {
		return nil
	}
	opened := newConnection(stream)
	opened.version = s.multiplexer.connection.version
	return opened
}

// endCall runs unregister with mutex. A cancellation on a silent connection includes a ping.
func (s *session) endCall(callID uint64, needsCancelFrame bool, unregister func()) {
	s.mutex.Lock()
	if unregister(); needsCancelFrame && s.startDuePingLocked(s.receiveTime) {
		s.multiplexer.queueFrame(framePing, 0, nil)
	}
	s.closeIfDrainedLocked()
	s.mutex.Unlock()
	if needsCancelFrame {
		s.multiplexer.sendFrame(frameEnd, callID, nil)
	}
}

func (s *session) isUnresponsiveLocked() bool {
	return !s.pingTime.IsZero() && time.Since(s.pingTime) > pingTimeout
}

// startDuePingLocked reports whether the caller must send a ping, because nothing has arrived for pingDelay since silenceStart.
func (s *session) startDuePingLocked(silenceStart time.Time) bool {
	if !s.pingTime.IsZero() || time.Since(silenceStart) <= pingDelay {
		return false
	}
	s.pingTime = time.Now()
	return true
}

// exchange sends request and waits for the reply. isSent is false if the handler cannot have run.
func (p pendingCall) exchange(ctx context.Context, request []byte) (received reply, isSent bool) {
	s := p.session
	err := s.multiplexer.sendMessage(ctx, frameCall, p.id, request)
	if err == nil {
		select {
		case received = <-p.replies:
			return received, true
		case <-ctx.Done():
		}
	}
	s.endCall(p.id, true, func() { delete(s.calls, p.id) })
	return reply{err: ctx.Err()}, err == nil
}

// receiveReplies runs until the connection fails. It calls onRecovery when an unresponsive session takes calls again.
func (s *session) receiveReplies(onRecovery func()) {
	for {
		kind, callID, body, err := s.multiplexer.receiveFrame()
		if err != nil {
			s.failCalls(err)
			s.multiplexer.failStreams(err)
			return
		}
		if s.recordFrame() {
			onRecovery()
		}
		if body != nil {
			s.deliverReply(callID, reply{kind: kind, body: body})
		}
	}
}

// recordFrame records that the connection works, and reports whether the session was unresponsive.
func (s *session) recordFrame() (wasUnresponsive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasUnresponsive = s.isUnresponsiveLocked()
	s.requestTime, s.pingTime, s.receiveTime = time.Time{}, time.Time{}, time.Now()
	return wasUnresponsive
}

func (s *session) deliverReply(callID uint64, received reply) {
	s.mutex.Lock()
	replies := s.calls[callID]
	delete(s.calls, callID)
	s.closeIfDrainedLocked()
	s.mutex.Unlock()
	if replies != nil {
		replies <- received
		return
	}
	releaseBuffer(received.body)
	if stream := s.multiplexer.findStream(callID); stream != nil {
		stream.endRemotely(errStreamReset)
	}
}

func (s *session) failCalls(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replies := range s.calls {
		replies <- reply{err: err}
	}
	s.calls, s.isRetired = nil, true
	_ = s.multiplexer.transport.Close()
}

// retire closes the connection once the calls in progress have ended.
func (s *session) retire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRetired = true
	s.closeIfDrainedLocked()
}

func (s *session) closeIfDrainedLocked() {
	if s.isRetired && len(s.calls) == 0 && s.streamCount == 0 {
		_ = s.multiplexer.transport.Close()
	}
}

func (s *session) getIdleTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.lastUseTime)
}

// decode fills response, or returns the failure of the handler. It releases the body.
func (r reply) decode(response any) (result *failure, err error) {
	if r.err != nil {
		return nil, r.err
	}
	defer releaseBuffer(r.body)
	if r.kind != frameMessage {
		result = new(failure)
		response = result
	}
	if err := decoder.Unmarshal(r.body.Bytes(), response); err != nil {
		return nil, fmt.Errorf("receive %T: %w", response, err)
	}
	return result, nil
}
