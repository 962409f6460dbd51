// Package topology describes the nodes of a cluster. Every process reads the same topology from the
// configuration file, so it does not depend on the registry.
package topology

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ReplicaCount is the number of replicas of each shard.
const ReplicaCount = 3

// Node is one storage node.
type Node struct {
	Name          string
	Shard         int // From 1.
	Replica       int // Index within the shard, from 0.
	PeerAddress   string
	HTTPAddress   string
	NativeAddress string
}

// Topology is immutable and shared by pointer.
type Topology struct {
	ClusterName string
	ClusterID   string               // Tells clusters of the same name apart. It can be empty.
	Shards      [][ReplicaCount]Node // Shards[0] is shard 1.
}

// GetReplicas returns the nodes of shard, which counts from 1.
func (t *Topology) GetReplicas(shard int) [ReplicaCount]Node { return t.Shards[shard-1] }

// ListNodes returns all nodes, ordered by shard and replica.
func (t *Topology) ListNodes() []Node {
	nodes := make([]Node, 0, len(t.Shards)*ReplicaCount)
	for _, replicas := range t.Shards {
		nodes = append(nodes, replicas[:]...)
	}
	return nodes
}

// FindNode returns the node with the given name.
func (t *Topology) FindNode(name string) (Node, bool) {
	for _, replicas := range t.Shards {
		for _, node := range replicas {
			if node.Name == name {
				return node, true
			}
		}
	}
	return Node{}, false
}

// CheckClusterName returns an error unless name, from a statement, means the cluster clusterName. ClickHouse's name for
// an unnamed cluster and its macro for the node's own cluster do.
func CheckClusterName(name, clusterName string) error {
	if name != clusterName && name != "default" && name != "{cluster}" {
		return errcode.New(errcode.ClusterDoesntExist, "cluster %.100q does not exist; this cluster is %q", name, clusterName)
	}
	return nil
}

// WithAddresses returns a copy in which each node that updated has too takes its addresses from there.
func (t *Topology) WithAddresses(updated *Topology) *Topology {
	result := *t
	result.Shards = slices.Clone(t.Shards)
	for _, source := range updated.ListNodes() {
		if node, found := t.FindNode(source.Name); found {
			node.PeerAddress, node.HTTPAddress, node.NativeAddress = source.PeerAddress, source.HTTPAddress, source.NativeAddress
			result.Shards[node.Shard-1][node.Replica] = node
		}
	}
	return &result
}
