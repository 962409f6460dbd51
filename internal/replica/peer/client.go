package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// connectTimeout bounds the dial and the handshake. A frozen process still accepts TCP connections,
	// so only the handshake detects it.
	connectTimeout = 2 * time.Second
	// suspicionDuration is how long a node stays suspected after a failure, unless a call succeeds.
	suspicionDuration = 3 * time.Second
	// A connection is closed after between one and two sweep intervals without use.
	idleSweepInterval      = 15 * time.Second
	maxIdlePerNode         = 128
	maxIdleConnectionCount = 4096
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Topology *topology.Topology
	TLS      *tls.Config // nil for plain TCP.
	// LocalServer, if not nil, serves the calls to its own node without the network.
	LocalServer *Server
	// ConnectTimeout, if not 0, replaces connectTimeout.
	ConnectTimeout time.Duration
}

// Client calls the methods of any node. It is safe for concurrent use.
type Client struct {
	versionFloor
	config ClientConfig
	ctx    context.Context
	cancel context.CancelFunc
	nodes  map[string]*nodeState // The keys are fixed.

	mutex     sync.Mutex // Guards the fields of nodeState and idleCount.
	idleCount int
}

// endpoint is one address of a node. ctx ends when the node is given another.
type endpoint struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
}

func newEndpoint(address string) *endpoint {
	ctx, cancel := context.WithCancel(context.Background())
	return &endpoint{address: address, ctx: ctx, cancel: cancel}
}

type nodeState struct {
	endpoint *endpoint
	// idle is a stack, so that surplus connections stay unused at the bottom and expire.
	idle []*connection
	// unusedCount is the number of connections at the bottom of idle that were not used since the last sweep.
	unusedCount int
	failureTime time.Time
}

// NewClient returns a client that connects on demand.
func NewClient(config ClientConfig) *Client {
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{config: config, ctx: ctx, cancel: cancel, nodes: map[string]*nodeState{}}
	for _, node := range config.Topology.ListNodes() {
		client.nodes[node.Name] = &nodeState{endpoint: newEndpoint(node.PeerAddress)}
	}
	go client.sweepIdleConnections()
	return client
}

// Close closes the pooled connections. Calls in progress continue, and new calls fail.
func (c *Client) Close() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		c.closeIdle(node, len(node.idle))
	}
}

// UpdateAddresses makes new connections use the addresses in updated, and ends the calls to a former address, where
// a frozen process would hold them forever. It adds and removes no nodes.
func (c *Client) UpdateAddresses(updated *topology.Topology) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range updated.ListNodes() {
		if node, ok := c.nodes[member.Name]; ok && node.endpoint.address != member.PeerAddress {
			node.endpoint.cancel()
			node.endpoint = newEndpoint(member.PeerAddress)
			c.closeIdle(node, len(node.idle))
		}
	}
}

// IsSuspected reports whether the last call to the node failed in transport or timed out, within the
// last 3 s. It is a hint for ordering replicas: calls to a suspected node are still attempted.
func (c *Client) IsSuspected(nodeName string) bool {
	node, ok := c.nodes[nodeName]
	if !ok {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !node.failureTime.IsZero() && time.Since(node.failureTime) < suspicionDuration
}

// openStream leaves the request in the output buffer.
func (c *Client) openStream(ctx context.Context, nodeName, methodName string, request any) (*Stream, error) {
	acquired, err := c.acquireConnection(ctx, nodeName)
	if err != nil {
		return nil, newTransportError(ctx, nodeName, err, true)
	}
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	acquired.appendHeader(frameCall, 8+len(methodName))
	acquired.output.Write(binary.LittleEndian.AppendUint64(acquired.output.AvailableBuffer(), uint64(timeout)))
	acquired.output.WriteString(methodName)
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

func (c *Client) acquireConnection(ctx context.Context, nodeName string) (*connection, error) {
	node, ok := c.nodes[nodeName]
	if !ok {
		return nil, errors.New("the node is not in the configuration")
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The check finds connections to a process that has exited, before a request is sent into them.
	for pooled := c.popIdle(node); pooled != nil; pooled = c.popIdle(node) {
		if !pooled.transport.isClosed() && pooled.version >= c.getMinVersion() {
			return pooled, nil
		}
		_ = pooled.transport.Close()
	}
	// The attempt outlives ctx and fills the pool, so that calls with short timeouts make progress even
	// when a handshake takes longer than each of them.
	type attempt struct {
		connection *connection
		err        error
	}
	attempts := make(chan attempt)
	go func() {
		c.mutex.Lock()
		target := node.endpoint
		c.mutex.Unlock()
		connected, err := c.connectNode(nodeName, target.address)
		if err != nil {
			c.recordFailure(c.ctx, nodeName)
		} else {
			connected.endpoint = target
		}
		select {
		case attempts <- attempt{connected, err}:
		case <-ctx.Done():
			if err == nil {
				c.releaseConnection(nodeName, connected)
			}
		}
	}()
	select {
	case result := <-attempts:
		return result.connection, result.err
	case <-ctx.Done():
		c.recordFailure(ctx, nodeName)
		return nil, ctx.Err()
	}
}

func (c *Client) connectNode(nodeName, address string) (*connection, error) {
	if c.ctx.Err() != nil {
		return nil, errors.New("the peer client is closed")
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.config.ConnectTimeout)
	defer cancel()
	opened, err := c.openTransport(ctx, nodeName, address)
	if dialError, ok := errors.AsType[*net.OpError](err); ok {
		err = dialError.Err // The outer text repeats the address.
	}
	if err == nil {
		stopWatch := context.AfterFunc(ctx, func() { _ = opened.Close() })
		connected := newConnection(opened)
		err = exchangeHello(connected, newHello(c.config.Topology, c.getOwnName(), nodeName, c.getMinVersion()))
		if stopWatch() && err == nil {
			return connected, nil
		}
		_ = opened.Close()
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("connect to %s: no response within %v", address, c.config.ConnectTimeout)
	}
	return nil, fmt.Errorf("connect to %s: %w", address, err)
}

// getOwnName returns "" if the client belongs to no node.
func (c *Client) getOwnName() string {
	if c.config.LocalServer == nil {
		return ""
	}
	return c.config.LocalServer.config.NodeName
}

func (c *Client) openTransport(ctx context.Context, nodeName, address string) (transport, error) {
	if local := c.config.LocalServer; local != nil && local.config.NodeName == nodeName {
		clientEnd, serverEnd := newPipeTransports()
		local.serveTransport(serverEnd, nodeName)
		return clientEnd, nil
	}
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newSocketTransport(dialed, c.config.TLS, tls.Client), nil
}

func (c *Client) popIdle(node *nodeState) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(node.idle) - 1
	if last < 0 {
		return nil
	}
	pooled := node.idle[last]
	node.idle = slices.Delete(node.idle, last, last+1)
	node.unusedCount = min(node.unusedCount, last)
	c.idleCount--
	return pooled
}

// releaseConnection pools a connection on which the node has just answered.
func (c *Client) releaseConnection(nodeName string, released *connection) {
	node := c.nodes[nodeName]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.failureTime = time.Time{}
	if c.ctx.Err() != nil || released.endpoint != node.endpoint || len(node.idle) >= maxIdlePerNode || c.idleCount >= maxIdleConnectionCount {
		_ = released.transport.Close()
		return
	}
	node.idle = append(node.idle, released)
	c.idleCount++
}

// recordFailure suspects the node, unless the caller cancelled ctx. After a failure of the connection
// itself it empties the node's pool: if the machine rebooted, the other connections are dead as well.
func (c *Client) recordFailure(ctx context.Context, nodeName string) {
	if errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	node := c.nodes[nodeName]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.failureTime = time.Now()
	if ctx.Err() == nil {
		c.closeIdle(node, len(node.idle))
	}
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

func (c *Client) sweepIdleConnections() {
	ticker := time.NewTicker(idleSweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
			c.closeUnusedConnections()
		}
	}
}

func (c *Client) closeUnusedConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		c.closeIdle(node, node.unusedCount)
	}
}
