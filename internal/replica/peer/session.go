package peer

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// pingDelay is how long a session can receive nothing after a request, before the next call or cancellation adds a ping.
	pingDelay = 100 * time.Millisecond
	// pingTimeout is the age of an unanswered ping at which a session takes no more calls. The server's reader answers pings
	// itself, so this detects a frozen process or a lost network, and never a slow handler.
	pingTimeout = time.Second
)

// session is the caller's end of the connection that carries all calls of Method to one node.
type session struct {
	multiplexer *multiplexer

	mutex       sync.Mutex
	calls       map[uint64]chan<- reply // By call ID.
	lastCallID  uint64
	lastUseTime time.Time
	// requestTime and pingTime are those of the first request and the ping since the last received message, or zero.
	requestTime, pingTime time.Time
	isRetired             bool // It takes no more calls, and closes after the last.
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
	return &session{multiplexer: newMultiplexer(c), calls: map[uint64]chan<- reply{}, lastUseTime: time.Now()}
}

// registerCall reports false if the session is closed, retired or unresponsive.
func (s *session) registerCall() (pendingCall, bool) {
	// The check finds a connection to a process that has exited, before a request is sent into it.
	if s.multiplexer.connection.transport.isClosed() {
		return pendingCall{}, false
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRetired || s.isUnresponsiveLocked() {
		return pendingCall{}, false
	}
	s.sendDuePingLocked(now)
	if s.requestTime.IsZero() {
		s.requestTime = now
	}
	replies := make(chan reply, 1)
	s.lastCallID++
	s.calls[s.lastCallID], s.lastUseTime = replies, now
	return pendingCall{session: s, id: s.lastCallID, replies: replies}, true
}

func (s *session) isUnresponsiveLocked() bool {
	return !s.pingTime.IsZero() && time.Since(s.pingTime) > pingTimeout
}

func (s *session) sendDuePingLocked(now time.Time) {
	if s.pingTime.IsZero() && !s.requestTime.IsZero() && now.Sub(s.requestTime) > pingDelay {
		s.pingTime = now
		s.multiplexer.sendFrame(framePing, 0, nil, false)
	}
}

// exchange sends request and waits for the reply. isSent is false if the handler cannot have run.
func (p pendingCall) exchange(ctx context.Context, request []byte) (received reply, isSent bool) {
	s := p.session
	frameNumber, err := s.multiplexer.sendMessage(ctx, frameCall, p.id, request, false)
	if err == nil {
		select {
		case received = <-p.replies:
			s.multiplexer.confirmFrames(frameNumber)
			return received, true
		case <-ctx.Done():
		}
	}
	s.multiplexer.sendFrame(frameEnd, p.id, nil, false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendDuePingLocked(time.Now())
	delete(s.calls, p.id)
	s.closeIfDrainedLocked()
	return reply{err: ctx.Err()}, err == nil
}

// receiveReplies runs until the connection fails. It calls onRecovery when an unresponsive session takes calls again.
func (s *session) receiveReplies(onRecovery func()) {
	for {
		kind, callID, body, err := s.multiplexer.receiveMessage()
		if err != nil {
			s.failCalls(err)
			return
		}
		s.mutex.Lock()
		replies, wasUnresponsive := s.calls[callID], s.isUnresponsiveLocked()
		s.requestTime, s.pingTime = time.Time{}, time.Time{}
		delete(s.calls, callID)
		s.closeIfDrainedLocked()
		s.mutex.Unlock()
		if replies != nil {
			replies <- reply{kind: kind, body: body}
		} else {
			releaseBuffer(body)
		}
		if wasUnresponsive {
			onRecovery()
		}
	}
}

func (s *session) failCalls(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replies := range s.calls {
		replies <- reply{err: err}
	}
	s.calls, s.isRetired = nil, true
	s.closeIfDrainedLocked()
}

// retire closes the connection once the calls in progress have ended.
func (s *session) retire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRetired = true
	s.closeIfDrainedLocked()
}

func (s *session) closeIfDrainedLocked() {
	if s.isRetired && len(s.calls) == 0 {
		_ = s.multiplexer.connection.transport.Close()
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
