package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// sessionIdleTimeout is long, so that a periodic call needs no handshake.
const sessionIdleTimeout = 5 * time.Minute

var errEarlierRelease = errors.New("the node runs an earlier release")

// sessionSlot holds the session that takes the calls of one class to one node.
type sessionSlot struct {
	class       Class
	streamCount atomic.Int32 // The streams that are open or wait for the session.

	mutex        sync.Mutex     // Guards the fields below. It is taken before the mutex of a session.
	session      *session       // Can be nil.
	change       *sessionChange // nil if no call has waited since the last change.
	isConnecting bool
}

// sessionChange lets calls wait for the end of a connection attempt, or for the recovery of the present session.
type sessionChange struct {
	done chan struct{}
	err  error // Of the attempt. It is set before done is closed.
}

func (c *Client) callMethod(ctx context.Context, class Class, nodeName, methodName string, request, response any) error {
	// A request is the CBOR value, the payload of a call frame, and the size of that payload in one byte. The timeout comes
	// last, because it is known only after the wait for a connection.
	body := acquireBuffer()
	defer releaseBuffer(body)
	if err := encodeMessage(body, request); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	var call pendingCall
	node, err := c.findNode(ctx, nodeName)
	if err == nil {
		err = c.waitForSession(ctx, node, &node.slots[class], sessionProtocolVersion, func(s *session) (isRegistered bool) {
			call, isRegistered = s.registerCall()
			return isRegistered
		})
	}
	if errors.Is(err, errEarlierRelease) {
		return c.callOnStream(ctx, nodeName, methodName, request, response)
	}
	if err != nil {
		return newTransportError(ctx, nodeName, err, true)
	}
	trailer := appendCall(ctx, body.AvailableBuffer(), methodName)
	body.Write(append(trailer, byte(len(trailer))))
	received, isSent := call.exchange(ctx, body.Bytes())
	result, err := received.decode(response)
	if err != nil {
		c.recordFailure(ctx, nodeName)
		return newTransportError(ctx, nodeName, err, !isSent)
	}
	node.failureTime.Store(nil)
	if result != nil {
		return result.toError(ctx, nodeName)
	}
	return nil
}

func (c *Client) callOnStream(ctx context.Context, nodeName, methodName string, request, response any) error {
	stream, err := c.openStream(ctx, InsertClass, nodeName, methodName, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return stream.Receive(response)
}

// selectClassWithFewestHandshakes implements Method.CallWithFewestHandshakes.
func (c *Client) selectClassWithFewestHandshakes(nodeName string, precedesStream bool) Class {
	node, isKnown := c.getNodes()[nodeName]
	if !isKnown || node.slots[ControlClass].hasSession() || !precedesStream && !node.slots[InsertClass].hasSession() {
		return ControlClass
	}
	return InsertClass
}

// waitForSession waits until register, which is called with the session of slot, reports that this has taken the call.
// It returns errEarlierRelease if the node precedes minVersion.
func (c *Client) waitForSession(ctx context.Context, node *nodeState, slot *sessionSlot, minVersion int, register func(*session) bool) error {
	for !node.precedesVersion(minVersion) {
		change := c.registerOrConnect(node, slot, max(minVersion, c.getMinVersion()), register)
		if change == nil {
			return nil
		}
		select {
		case <-change.done:
			if change.err != nil {
				return change.err
			}
		case <-ctx.Done():
			c.recordFailure(ctx, node.name)
			return ctx.Err()
		}
		if _, err := c.findNode(ctx, node.name); err != nil {
			return err
		}
	}
	return errEarlierRelease
}

// registerOrConnect returns nil if a session has taken the call, and otherwise the change after which to try again.
func (c *Client) registerOrConnect(node *nodeState, slot *sessionSlot, minVersion int, register func(*session) bool) *sessionChange {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.session != nil && slot.session.multiplexer.connection.version >= minVersion && register(slot.session) {
		return nil
	}
	if slot.change == nil {
		slot.change = &sessionChange{done: make(chan struct{})}
	}
	if !slot.isConnecting {
		slot.isConnecting = true
		go c.connectSession(node, slot)
	}
	return slot.change
}

// connectSession outlives the calls that wait for it, so that calls with short timeouts make progress even when a
// handshake takes longer than each of them.
func (c *Client) connectSession(node *nodeState, slot *sessionSlot) {
	connected, err := c.connectNode(node, slot)
	if err == nil && connected.version < sessionProtocolVersion {
		c.releaseConnection(node.name, connected)
		err = errEarlierRelease
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.isConnecting = false
	slot.announceChangeLocked(err)
	if err != nil {
		return
	}
	slot.retireSessionLocked()
	slot.session = newSession(connected)
	go func(started *session) {
		defer context.AfterFunc(connected.endpoint.ctx, func() { _ = connected.transport.Close() })()
		started.receiveReplies(func() {
			slot.mutex.Lock()
			defer slot.mutex.Unlock()
			slot.announceChangeLocked(nil)
		})
	}(slot.session)
	if c.ctx.Err() != nil {
		slot.retireSessionLocked()
	}
}

func (s *sessionSlot) announceChangeLocked(err error) {
	if change := s.change; change != nil {
		s.change, change.err = nil, err
		close(change.done)
	}
}

func (s *sessionSlot) hasSession() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session != nil
}

// retireIdleSessions retires the sessions on which no call has started within minIdleTime.
func (n *nodeState) retireIdleSessions(minIdleTime time.Duration) {
	for index := range n.slots {
		slot := &n.slots[index]
		slot.mutex.Lock()
		if slot.session != nil && slot.session.getIdleTime() >= minIdleTime {
			slot.retireSessionLocked()
		}
		slot.mutex.Unlock()
	}
}

func (s *sessionSlot) retireSessionLocked() {
	if s.session != nil {
		s.session.retire()
		s.session = nil
	}
}
