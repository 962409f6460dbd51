package peer

import (
	"context"
	"slices"
)

const (
	maxIdlePerNode         = 128
	maxIdleConnectionCount = 4096
	// maxHandshakesPerNode bounds the connection attempts of streams, so that a slower node receives fewer handshakes, not more.
	maxHandshakesPerNode = 2
)

// connectionPool holds the connections that carry one stream at a time: those of LinkClass, and all to a node that precedes streamProtocolVersion.
type connectionPool struct {
	// idle is a stack, so that surplus connections stay unused at the bottom and expire.
	idle []*connection
	// unusedCount is the number of connections at the bottom of idle that were not used since the last sweep.
	unusedCount int
	// waiters is the queue for the next new or released connection. It is empty unless idle is.
	waiters        []chan acquisition
	handshakeCount int
}

type acquisition struct {
	connection *connection
	err        error
}

// removeWaiter returns the waiter at index. The caller holds the mutex of the client.
func (p *connectionPool) removeWaiter(index int) chan acquisition {
	waiter := p.waiters[index]
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return waiter
}

func (c *Client) acquireConnection(ctx context.Context, nodeName string) (*connection, error) {
	for {
		node, err := c.findNode(ctx, nodeName)
		if err != nil {
			return nil, err
		}
		pooled, waiter := c.popIdleOrEnqueue(node)
		if pooled == nil {
			return c.waitForConnection(ctx, node, waiter)
		}
		// The check finds connections to a process that has exited, before a request is sent into them.
		if !pooled.transport.(sessionTransport).isClosed() && pooled.version >= c.getMinVersion() {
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
			connected, err := c.connectNode(node, nil)
			if err == nil {
				c.releaseConnection(node.name, connected)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err != nil {
				for _, waiter := range node.waiters {
					waiter <- acquisition{err: err}
				}
				node.waiters = nil
			}
			node.handshakeCount--
			c.startHandshakes(node)
		}()
	}
}

// popIdleOrEnqueue returns either an idle connection or a new waiter.
func (c *Client) popIdleOrEnqueue(node *nodeState) (*connection, chan acquisition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(node.idle) - 1
	if last < 0 {
		waiter := make(chan acquisition, 1)
		node.waiters = append(node.waiters, waiter)
		c.startHandshakes(node)
		return nil, waiter
	}
	pooled := node.idle[last]
	node.idle = slices.Delete(node.idle, last, last+1)
	node.unusedCount = min(node.unusedCount, last)
	c.idleCount--
	return pooled, nil
}

// releaseConnection takes a connection on which the node has just answered. It pools one that the client has dialed.
func (c *Client) releaseConnection(nodeName string, released *connection) {
	node := c.getNodes()[nodeName]
	node.failureTime.Store(nil)
	if released.endpoint == nil {
		released.closeAndRecycle()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	node.idle = append(node.idle, released)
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
