package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// connectTimeout bounds the dial and the handshake. A frozen process still accepts TCP connections,
	// so only the handshake detects it.
	connectTimeout = 2 * time.Second
	// suspicionDuration is how long a node stays suspected after a failure, unless a call succeeds.
	suspicionDuration = 3 * time.Second
	// A pooled connection is closed after between one and two sweep intervals without use.
	idleSweepInterval = 15 * time.Second
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Topology *topology.Topology
	TLS      *tls.Config // nil for plain TCP.
	// LocalServer, if not nil, serves the calls to its own node without the network.
	LocalServer *Server
	// OnReplaced, if not nil, is called when another node of its shard refuses the node of LocalServer, because that has been replaced.
	OnReplaced func(error)
	// ConnectTimeout, if not 0, replaces connectTimeout.
	ConnectTimeout time.Duration
}

// Client calls the methods of any node. It is safe for concurrent use.
type Client struct {
	versionFloor
	config ClientConfig
	ctx    context.Context
	cancel context.CancelFunc
	nodes  atomic.Pointer[map[string]*nodeState] // It is replaced under mutex, and loses no key.

	mutex     sync.Mutex // Guards idleCount, and the endpoint and pool of each node.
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
	name     string
	endpoint *endpoint
	connectionPool
	failureTime atomic.Pointer[time.Time] // nil after a success.
	// version is the protocol version of the last handshake, or 0.
	version atomic.Int32
	slots   [sessionSlotCount]sessionSlot
}

func newNodeState(member topology.Node) *nodeState {
	node := &nodeState{name: member.Name, endpoint: newEndpoint(member.PeerAddress)}
	for index := range node.slots {
		node.slots[index].class = min(Class(index), TransferClass)
	}
	return node
}

// precedesVersion reports whether the last handshake was with a release that lacks the protocol version.
func (n *nodeState) precedesVersion(version int) bool {
	actual := int(n.version.Load())
	return actual != 0 && actual < version
}

// NewClient returns a client that connects on demand.
func NewClient(config ClientConfig) *Client {
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.TLS = enableResumption(config.TLS)
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{config: config, ctx: ctx, cancel: cancel}
	client.nodes.Store(&map[string]*nodeState{})
	client.UpdateAddresses(config.Topology)
	go client.sweepIdleConnections()
	return client
}

// Close closes the connections. Calls in progress continue, and new calls fail.
func (c *Client) Close() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.getNodes() {
		c.closeIdle(node, len(node.idle))
		node.retireIdleSessions(0)
	}
}

// UpdateAddresses makes new connections use the addresses in updated, and ends the calls to a former address, where
// a frozen process would hold them forever. It adds the unknown nodes, and removes none.
func (c *Client) UpdateAddresses(updated *topology.Topology) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := maps.Clone(c.getNodes())
	defer c.nodes.Store(&nodes)
	for _, member := range updated.ListNodes() {
		if node, ok := nodes[member.Name]; !ok {
			nodes[member.Name] = newNodeState(member)
		} else if node.endpoint.address != member.PeerAddress {
			node.endpoint.cancel()
			node.endpoint = newEndpoint(member.PeerAddress)
			c.closeIdle(node, len(node.idle))
			node.retireIdleSessions(0)
		}
	}
}

func (c *Client) getNodes() map[string]*nodeState { return *c.nodes.Load() }

// IsSuspected reports whether the last call to the node failed in transport or timed out, within the
// last 3 s. It is a hint for ordering replicas: calls to a suspected node are still attempted.
func (c *Client) IsSuspected(nodeName string) bool {
	node, ok := c.getNodes()[nodeName]
	if !ok {
		return true
	}
	failureTime := node.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < suspicionDuration
}

// findNode fails if a call to nodeName cannot start.
func (c *Client) findNode(ctx context.Context, nodeName string) (*nodeState, error) {
	node, ok := c.getNodes()[nodeName]
	if !ok {
		return nil, errors.New("the node is not in the configuration")
	}
	if c.ctx.Err() != nil {
		return nil, errors.New("the peer client is closed")
	}
	return node, ctx.Err()
}

// connectNode opens a session for slot, or a connection for the pool if slot is nil.
func (c *Client) connectNode(node *nodeState, slot *sessionSlot) (*connection, error) {
	c.mutex.Lock()
	target := node.endpoint
	c.mutex.Unlock()
	address := target.address
	ctx, cancel := context.WithTimeout(c.ctx, c.config.ConnectTimeout)
	defer cancel()
	opened, err := c.openTransport(ctx, node.name, address)
	if dialError, ok := errors.AsType[*net.OpError](err); ok {
		err = dialError.Err // The outer text repeats the address.
	}
	if err == nil {
		stopWatch := context.AfterFunc(ctx, func() { _ = opened.Close() })
		connected := newConnection(opened)
		message := newHello(c.config.Topology, c.getOwnName(), node.name, c.getMinVersion())
		if slot != nil {
			message.IsSession, message.Class = true, slot.class
		}
		err = exchangeHello(connected, message)
		if stopWatch() && err == nil {
			connected.endpoint = target
			node.version.Store(int32(connected.version))
			return connected, nil
		}
		_ = opened.Close()
		if errors.Is(err, errReplaced) && message.Shard == message.Sender.Shard && c.config.OnReplaced != nil {
			c.config.OnReplaced(err)
		}
	}
	c.recordFailure(c.ctx, node.name)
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

func (c *Client) openTransport(ctx context.Context, nodeName, address string) (sessionTransport, error) {
	if local := c.config.LocalServer; local != nil && local.config.NodeName == nodeName {
		clientEnd, serverEnd := newPipeTransports()
		local.serveTransport(serverEnd, nodeName)
		return clientEnd, nil
	}
	dialed, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address) // newSocketTransport sets it.
	if err != nil {
		return nil, err
	}
	return newSocketTransport(dialed, c.config.Topology.GetShardCount(), c.config.TLS, tls.Client), nil
}

// recordFailure suspects the node, unless the caller cancelled ctx. After a failure of the connection
// itself it empties the node's pool: if the machine rebooted, the other connections are dead as well.
func (c *Client) recordFailure(ctx context.Context, nodeName string) {
	if errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	node := c.getNodes()[nodeName]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.failureTime.Store(new(time.Now()))
	if ctx.Err() == nil {
		c.closeIdle(node, len(node.idle))
	}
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
	for _, node := range c.getNodes() {
		c.closeIdle(node, node.unusedCount)
		node.retireIdleSessions(sessionIdleTimeout)
	}
}
