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
	Shard         int    // From 1.
	Replica       int    // Index within the shard, from 0.
	Zone          string // Empty in a cluster without zones.
	PeerAddress   string
	HTTPAddress   string
	NativeAddress string
}

// Topology is immutable and shared by pointer.
type Topology struct {
	ClusterName string
	ClusterID   string // Tells clusters of the same name apart. It can be empty.
	// CloneID is empty, unless the cluster has started from copies of the disks of another. ClusterID includes it.
	CloneID string
	// IsEtcdExternal says that the cluster has no coordinators of its own, so that other applications can use its etcd.
	IsEtcdExternal bool
	Shards         [][ReplicaCount]Node // Shards[0] is shard 1.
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

// GetRegistryName returns the cluster's element in the names of its etcd keys. A clone has its own.
func (t *Topology) GetRegistryName() string { return AppendCloneID(t.ClusterName, t.CloneID) }

// CloneSeparator precedes a clone ID. No name has it.
const CloneSeparator = "@"

// AppendCloneID returns the name or ID that the clone cloneID has in place of original. An empty cloneID keeps original.
func AppendCloneID(original, cloneID string) string {
	if cloneID == "" {
		return original
	}
	return original + CloneSeparator + cloneID
}

// CheckClusterName returns an error unless name, from a statement, means the cluster clusterName. ClickHouse's name for
// an unnamed cluster and its macro for the node's own cluster do.
func CheckClusterName(name, clusterName string) error {
	if name != clusterName && name != "default" && name != "{cluster}" {
		return errcode.New(errcode.ClusterDoesntExist, "cluster %.100q does not exist; this cluster is %q", name, clusterName)
	}
	return nil
}

// WithAddresses returns a copy in which each node that updated has too takes its addresses and its zone from there.
func (t *Topology) WithAddresses(updated *Topology) *Topology {
	result := *t
	result.Shards = slices.Clone(t.Shards)
	for _, source := range updated.ListNodes() {
		if node, found := t.FindNode(source.Name); found {
			node.PeerAddress, node.HTTPAddress, node.NativeAddress = source.PeerAddress, source.HTTPAddress, source.NativeAddress
			node.Zone = source.Zone
			result.Shards[node.Shard-1][node.Replica] = node
		}
	}
	return &result
}
