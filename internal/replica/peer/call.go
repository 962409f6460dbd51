package peer

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// sessionIdleTimeout is long, so that a periodic call needs no handshake.
const sessionIdleTimeout = 5 * time.Minute

var errNoSessions = errors.New("the node runs the previous release")

// sessionChange lets calls wait for the end of a connection attempt, or for the recovery of the present session.
type sessionChange struct {
	done chan struct{}
	err  error // Of the attempt. It is set before done is closed.
}

func (c *Client) callMethod(ctx context.Context, nodeName, methodName string, request, response any) error {
	// A request is the CBOR value, the payload of a call frame, and the size of that payload in one byte. The timeout comes
	// last, because it is known only after the wait for a connection.
	body := acquireBuffer()
	defer releaseBuffer(body)
	if err := encodeMessage(body, request); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	call, err := c.registerCall(ctx, nodeName)
	if errors.Is(err, errNoSessions) {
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
	c.getNodes()[nodeName].failureTime.Store(nil)
	if result != nil {
		return result.toError(ctx, nodeName)
	}
	return nil
}

func (c *Client) callOnStream(ctx context.Context, nodeName, methodName string, request, response any) error {
	stream, err := c.openStream(ctx, nodeName, methodName, request, false)
	if err != nil {
		return err
	}
	defer stream.Close()
	return stream.Receive(response)
}

// registerCall waits until the node has a session that takes the call.
func (c *Client) registerCall(ctx context.Context, nodeName string) (pendingCall, error) {
	for {
		node, err := c.findNode(ctx, nodeName)
		if err != nil {
			return pendingCall{}, err
		}
		if node.lacksSessions.Load() {
			return pendingCall{}, errNoSessions
		}
		call, change := c.registerOrConnect(node)
		if change == nil {
			return call, nil
		}
		select {
		case <-change.done:
			if change.err != nil {
				return pendingCall{}, change.err
			}
		case <-ctx.Done():
			c.recordFailure(ctx, nodeName)
			return pendingCall{}, ctx.Err()
		}
	}
}

// registerOrConnect returns either a call, or the change after which to try again.
func (c *Client) registerOrConnect(node *nodeState) (pendingCall, *sessionChange) {
	node.sessionMutex.Lock()
	defer node.sessionMutex.Unlock()
	if node.session != nil && node.session.multiplexer.connection.version >= c.getMinVersion() {
		if call, isRegistered := node.session.registerCall(); isRegistered {
			return call, nil
		}
	}
	if node.sessionChange == nil {
		node.sessionChange = &sessionChange{done: make(chan struct{})}
	}
	if !node.isConnectingSession {
		node.isConnectingSession = true
		go c.connectSession(node)
	}
	return pendingCall{}, node.sessionChange
}

// connectSession outlives the calls that wait for it, so that calls with short timeouts make progress even when a
// handshake takes longer than each of them.
func (c *Client) connectSession(node *nodeState) {
	connected, err := c.connectNode(node, true)
	if err == nil && connected.version < sessionProtocolVersion {
		c.releaseConnection(node.name, connected)
		err = errNoSessions
	}
	node.sessionMutex.Lock()
	defer node.sessionMutex.Unlock()
	node.isConnectingSession = false
	node.announceChangeLocked(err)
	if err != nil {
		return
	}
	node.retireSessionLocked()
	node.session = newSession(connected)
	go func(started *session) {
		defer context.AfterFunc(connected.endpoint.ctx, func() { _ = connected.transport.Close() })()
		started.receiveReplies(func() {
			node.sessionMutex.Lock()
			defer node.sessionMutex.Unlock()
			node.announceChangeLocked(nil)
		})
	}(node.session)
	if c.ctx.Err() != nil {
		node.retireSessionLocked()
	}
}

func (n *nodeState) announceChangeLocked(err error) {
	if change := n.sessionChange; change != nil {
		n.sessionChange, change.err = nil, err
		close(change.done)
	}
}

// retireIdleSession retires the session if no call has started within minIdleTime.
func (n *nodeState) retireIdleSession(minIdleTime time.Duration) {
	n.sessionMutex.Lock()
	defer n.sessionMutex.Unlock()
	if n.session != nil && n.session.getIdleTime() >= minIdleTime {
		n.retireSessionLocked()
	}
}

func (n *nodeState) retireSessionLocked() {
	if n.session != nil {
		n.session.retire()
		n.session = nil
	}
}
