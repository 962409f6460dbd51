package peer

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// The range of protocol versions that this build speaks. docs/upgrades.md says when each bound can rise.
const (
	minProtocolVersion     = 6 // That of 76083bc.
	sessionProtocolVersion = 7 // That of 81409328.
	streamProtocolVersion  = 8 // Its sessions also carry streams.
	maxProtocolVersion     = 8
)

// versionFloor holds the lowest protocol version that a Client or Server accepts.
type versionFloor struct{ formatVersion atomic.Uint32 }

// ExcludeReleasesBefore refuses all further calls with the releases that lack version, because they would ignore its fields.
func (f *versionFloor) ExcludeReleasesBefore(version clusterformat.Version) {
	f.formatVersion.Store(uint32(version))
}

func (f *versionFloor) getMinVersion() int {
	switch version := clusterformat.Version(f.formatVersion.Load()); {
	case version >= clusterformat.Version5:
		return maxProtocolVersion
	case version == clusterformat.Version4:
		return sessionProtocolVersion
	}
	return minProtocolVersion
}

// ErrRefused is wrapped when the other node runs, but has another protocol version, cluster or node order.
var ErrRefused = errors.New("handshake refused")

var errReplaced = fmt.Errorf("%w by another node of the cluster", ErrRefused)

// hello is the first frame of a connection. Every version must be able to decode it, so fields are only added.
type hello struct {
	Version     int // The highest that the client speaks. Version 1 compares only this one.
	MinVersion  int
	ClusterName string
	ClusterID   string
	member             // The node that the client expects to have reached.
	Sender      member // Zero if the client is no node.
	IsSession   bool   // The connection is multiplexed.
	Class       Class  `cbor:",omitempty"` // Of a session.
	// SenderAddress is the peer address in the cluster file of Sender. 76083bc sends none.
	SenderAddress string `cbor:",omitempty"`
}

// member is a node as one cluster file lists it.
type member struct {
	NodeName       string
	Shard, Replica int
}

func (m member) String() string { return fmt.Sprintf("replica %d of shard %d", m.Replica+1, m.Shard) }

func findMember(nodes *topology.Topology, name string) member {
	node, _ := nodes.FindNode(name)
	return member{NodeName: name, Shard: node.Shard, Replica: node.Replica}
}

// acceptance answers a hello, in a frameHello. A refusal is a frameEnd.
type acceptance struct {
	Version int // The highest that both ends speak.
}

func newHello(nodes *topology.Topology, senderName, receiverName string, minVersion int) hello {
	sender, _ := nodes.FindNode(senderName)
	return hello{
		Version: maxProtocolVersion, MinVersion: minVersion, ClusterName: nodes.ClusterName, ClusterID: nodes.ClusterID,
		member: findMember(nodes, receiverName), Sender: findMember(nodes, senderName), SenderAddress: sender.PeerAddress,
	}
}

// checkHello returns the reason why the node with ownName refuses actual, or nil.
func checkHello(actual hello, nodes *topology.Topology, ownName string, minVersion int) error {
	expected := newHello(nodes, actual.Sender.NodeName, ownName, minVersion)
	switch {
	case actual.Version < expected.MinVersion || actual.MinVersion > expected.Version:
		return fmt.Errorf("protocol version mismatch: node %q speaks versions %d to %d, and the caller %d to %d",
			ownName, expected.MinVersion, expected.Version, max(actual.MinVersion, 1), actual.Version)
	case actual.ClusterName != expected.ClusterName || actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("cluster mismatch: node %q is in cluster %q with cluster_id %q, and the caller in %q with cluster_id %q",
			ownName, expected.ClusterName, expected.ClusterID, actual.ClusterName, actual.ClusterID)
	case actual.NodeName != ownName:
		return fmt.Errorf("address mismatch: reached node %q, expected node %q", ownName, actual.NodeName)
	case actual.member != expected.member:
		return newOrderError(actual.member, expected.member)
	// While shards are being added, this node's file can lack that of the sender.
	case actual.Sender != expected.Sender && (expected.Sender.Shard != 0 || actual.Sender.Shard <= nodes.GetShardCount()):
		return newOrderError(actual.Sender, expected.Sender)
	}
	return nil
}

func newOrderError(actual, expected member) error {
	listed := "absent"
	if expected.Shard != 0 {
		listed = expected.String()
	}
	return fmt.Errorf("node order mismatch: %q is %s in the caller's cluster file, and %s in the receiver's", actual.NodeName, actual, listed)
}

func (s *Server) acceptHello(c *connection, remoteAddress string) error {
	kind, err := c.readHeader()
	if err != nil {
		return err
	}
	if kind != frameHello {
		return fmt.Errorf("frame kind %d, expected a hello", kind)
	}
	var actual hello
	if err := c.readValue(maxControlBytes, &actual); err != nil {
		return err
	}
	c.sender = topology.Node{Name: actual.Sender.NodeName, PeerAddress: actual.SenderAddress}
	mismatch := checkHello(actual, s.config.Topology, s.config.NodeName, s.getMinVersion())
	if err := cmp.Or(mismatch, s.checkSender(c.sender)); err != nil {
		if s.refusalLogLimiter.Allow() {
			s.config.Logger.Warn("refused a peer", "peer", actual.Sender.NodeName, "address", remoteAddress, "error", err)
		}
		return errors.Join(err, c.writeEnd(&failure{Message: err.Error(), IsReplaced: mismatch == nil}))
	}
	c.version, c.isSession, c.class = min(actual.Version, maxProtocolVersion), actual.IsSession, actual.Class
	return c.writeHello(acceptance{Version: c.version})
}

func (c *connection) writeHello(message any) error {
	if err := c.appendValue(frameHello, message); err != nil {
		return err
	}
	return c.flushOutput(nil)
}

func exchangeHello(c *connection, message hello) error {
	if err := c.writeHello(message); err != nil {
		return err
	}
	kind, err := c.readHeader()
	switch {
	case err != nil:
		return err
	case kind == frameEnd:
		var refusal failure
		if err := c.readValue(MaxMessageBytes, &refusal); err != nil {
			return err
		}
		if refusal.IsReplaced {
			return fmt.Errorf("%w: %s", errReplaced, refusal.Message)
		}
		return fmt.Errorf("%w: %s", ErrRefused, refusal.Message)
	case kind != frameHello:
		return fmt.Errorf("frame kind %d, expected the answer to a hello", kind)
	}
	var accepted acceptance
	err = c.readValue(maxControlBytes, &accepted)
	c.version, c.class = accepted.Version, message.Class
	return err
}

// GetProtocolVersion returns the highest protocol version that both ends speak.
func (s *Stream) GetProtocolVersion() int { return s.connection.version }
