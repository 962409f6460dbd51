package peer

import (
	"context"
	"fmt"
	"slices"
)

const (
	maxIdlePerNode         = 128
	maxIdleConnectionCount = 4096
	// maxHandshakesPerNode bounds the connection attempts of streams, so that a slower node receives fewer handshakes, not more.
	maxHandshakesPerNode = 2
	// maxBoundedStreams fits in the pool, so that a flood that ends closes no connection which the next one would open again.
	maxBoundedStreams = maxIdlePerNode
)

// connectionPool holds the connections for the streams to one node.
type connectionPool struct {
	// idle is a stack, so that surplus connections stay unused at the bottom and expire.
	idle []*connection
	// unusedCount is the number of connections at the bottom of idle that were not used since the last sweep.
	unusedCount int
	// sweepsSinceRelease counts the sweeps since a connection last entered idle.
	sweepsSinceRelease int
	// waiters is the queue for the next new or released connection. It is empty unless idle is.
	// The last boundedWaiterCount are for bounded streams.
	waiters            []chan acquisition
	boundedWaiterCount int
	boundedSlots       chan struct{} // It has an element for each bounded stream that is open or waits for a connection.
	handshakeCount     int
}

type acquisition struct {
	connection *connection
	err        error
}

// removeWaiter returns the waiter at index. The caller holds the mutex of the client.
func (p *connectionPool) removeWaiter(index int) chan acquisition {
	waiter := p.waiters[index]
	if index >= len(p.waiters)-p.boundedWaiterCount {
		p.boundedWaiterCount--
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return waiter
}

func (c *Client) openBoundedStream(ctx context.Context, nodeName, methodName string, request any) (*Stream, error) {
	node, err := c.findNode(ctx, nodeName)
	if err != nil {
		return nil, newTransportError(ctx, nodeName, err, true)
	}
	select {
	case node.boundedSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, newTransportError(ctx, nodeName, ctx.Err(), true)
	}
	stream, err := c.openStream(ctx, nodeName, methodName, request, true)
	if err != nil {
		<-node.boundedSlots
		return nil, err
	}
	stream.boundedSlots = node.boundedSlots
	return stream, nil
}

// openStream leaves the request in the output buffer.
func (c *Client) openStream(ctx context.Context, nodeName, methodName string, request any, isBounded bool) (*Stream, error) {
	acquired, err := c.acquireConnection(ctx, nodeName, isBounded)
	if err != nil {
		return nil, newTransportError(ctx, nodeName, err, true)
	}
	acquired.appendHeader(frameCall, timeoutBytes+len(methodName))
	acquired.output.Write(appendCall(ctx, acquired.output.AvailableBuffer(), methodName))
	if err := acquired.appendValue(frameMessage, request); err != nil {
		acquired.discardOutput()
		c.releaseConnection(nodeName, acquired)
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	stream := &Stream{ctx: ctx, connection: acquired, nodeName: nodeName, client: c}
	closeTransport := func() { _ = acquired.transport.Close() }
	stopCallWatch, stopAddressWatch := context.AfterFunc(ctx, closeTransport), context.AfterFunc(acquired.endpoint.ctx, closeTransport)
	stream.stopWatch = func() bool {
		isAddressCurrent := stopAddressWatch()
		return stopCallWatch() && isAddressCurrent
	}
	return stream, nil
}

func (c *Client) acquireConnection(ctx context.Context, nodeName string, isBounded bool) (*connection, error) {
	for {
		node, err := c.findNode(ctx, nodeName)
		if err != nil {
			return nil, err
		}
		pooled, waiter := c.popIdleOrEnqueue(node, isBounded)
		if pooled == nil {
			return c.waitForConnection(ctx, node, waiter)
		}
		// The check finds connections to a process that has exited, before a request is sent into them.
		if !pooled.transport.isClosed() && pooled.version >= c.getMinVersion() {
			return pooled, nil
		}
		_ = pooled.transport.Close()
	}
}

func (c *Client) waitForConnection(ctx context.Context, node *nodeState, waiter chan acquisition) (*connection, error) {
	stopWatch := context.AfterFunc(ctx, func() {
		c.recordFailure(ctx, node.name)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if index := slices.Index(node.waiters, waiter); index >= 0 {
			node.removeWaiter(index) <- acquisition{err: ctx.Err()}
		}
	})
	defer stopWatch()
	result := <-waiter
	return result.connection, result.err
}

// startHandshakes starts the attempts that the waiters of node need. The caller holds mutex. An attempt outlives its waiter and
// fills the pool, so that streams with short timeouts make progress even when a handshake takes longer than each of them.
func (c *Client) startHandshakes(node *nodeState) {
	for ; node.handshakeCount < min(len(node.waiters), maxHandshakesPerNode); node.handshakeCount++ {
		go func() {
			connected, err := c.connectNode(node, false)
			if err == nil {
				c.releaseConnection(node.name, connected)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err != nil {
				for _, waiter := range node.waiters {
					waiter <- acquisition{err: err}
				}
				node.waiters, node.boundedWaiterCount = nil, 0
			}
			node.handshakeCount--
			c.startHandshakes(node)
		}()
	}
}

// popIdleOrEnqueue returns either an idle connection or a new waiter.
func (c *Client) popIdleOrEnqueue(node *nodeState, isBounded bool) (*connection, chan acquisition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(node.idle) - 1
	if last < 0 {
		waiter := make(chan acquisition, 1)
		if isBounded {
			node.waiters, node.boundedWaiterCount = append(node.waiters, waiter), node.boundedWaiterCount+1
		} else {
			node.waiters = slices.Insert(node.waiters, len(node.waiters)-node.boundedWaiterCount, waiter)
		}
		c.startHandshakes(node)
		return nil, waiter
	}
	pooled := node.idle[last]
	node.idle = slices.Delete(node.idle, last, last+1)
	node.unusedCount = min(node.unusedCount, last)
	c.idleCount--
	return pooled, nil
}

// releaseConnection pools a connection on which the node has just answered.
func (c *Client) releaseConnection(nodeName string, released *connection) {
	node := c.getNodes()[nodeName]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.failureTime.Store(nil)
	if released.endpoint != node.endpoint || released.version < c.getMinVersion() {
		_ = released.transport.Close()
		return
	}
	if len(node.waiters) > 0 {
		node.removeWaiter(0) <- acquisition{connection: released}
		return
	}
	if c.ctx.Err() != nil || len(node.idle) >= maxIdlePerNode || c.idleCount >= maxIdleConnectionCount {
		_ = released.transport.Close()
		return
	}
	node.idle, node.sweepsSinceRelease = append(node.idle, released), 0
	c.idleCount++
}

// closeIdle closes the count connections that have been idle longest. The caller holds mutex.
func (c *Client) closeIdle(node *nodeState, count int) {
	for _, pooled := range node.idle[:count] {
		_ = pooled.transport.Close()
	}
	node.idle = slices.Delete(node.idle, 0, count)
	node.unusedCount = len(node.idle)
	c.idleCount -= count
}
