// Package topology describes the nodes of a cluster. Every process reads them from the cluster file, and a node adds
// what its copy of the catalog records, so they do not depend on the registry.
package topology

import (
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ReplicaCount is the number of replicas of each shard.
const ReplicaCount = 3

// Node is one storage node.
type Node struct {
	Name          string `json:"name"`
	Shard         int    `json:"shard"`          // From 1.
	Replica       int    `json:"replica"`        // Index within the shard, from 0.
	Zone          string `json:"zone,omitempty"` // Empty in a cluster without zones.
	PeerAddress   string `json:"peer_address"`
	HTTPAddress   string `json:"http_address"`
	NativeAddress string `json:"native_address"`
}

// Topology is shared by pointer, and is safe for concurrent use. Its fields are immutable. While a node runs, its
// Members can get further shards and other addresses. No node changes its name, its shard or its replica index.
type Topology struct {
	ClusterName string
	ClusterID   string // Tells clusters of the same name apart. It can be empty.
	// CloneID is empty, unless the cluster has started from copies of the disks of another. ClusterID includes it.
	CloneID string
	// IsEtcdExternal says that the cluster has no coordinators of its own, so that other applications can use its etcd.
	IsEtcdExternal bool
	// InitialShards are those before the first SetMembers. Read them with ListShards.
	InitialShards [][ReplicaCount]Node

	members atomic.Pointer[Members]
}

// Members are the nodes of a cluster at one time. They are immutable.
type Members struct {
	Shards [][ReplicaCount]Node // Shards[0] is shard 1.
	// RetiredAddresses has, by the name of each node that was replaced, the peer addresses at which it may no longer run.
	RetiredAddresses map[string][]string
}

// IsRetired reports whether a node at another address has replaced node.
func (m Members) IsRetired(node Node) bool {
	return slices.Contains(m.RetiredAddresses[node.Name], node.PeerAddress)
}

// GetMembers returns the present members.
func (t *Topology) GetMembers() Members {
	if members := t.members.Load(); members != nil {
		return *members
	}
	return Members{Shards: t.InitialShards}
}

// SetMembers replaces the members. They must include every shard of the present ones.
func (t *Topology) SetMembers(members Members) { t.members.Store(&members) }

// Clone returns a topology whose InitialShards are a copy of the present shards. Later changes of t do not affect it.
func (t *Topology) Clone() *Topology {
	return &Topology{
		ClusterName: t.ClusterName, ClusterID: t.ClusterID, CloneID: t.CloneID, IsEtcdExternal: t.IsEtcdExternal, InitialShards: slices.Clone(t.ListShards()),
	}
}

// ListShards returns the nodes of each shard, from shard 1. The caller must not modify them.
func (t *Topology) ListShards() [][ReplicaCount]Node { return t.GetMembers().Shards }

// GetShardCount returns the number of shards, which never falls.
func (t *Topology) GetShardCount() int { return len(t.ListShards()) }

// GetReplicas returns the nodes of shard, which counts from 1.
func (t *Topology) GetReplicas(shard int) [ReplicaCount]Node { return t.ListShards()[shard-1] }

// ListNodes returns all nodes, ordered by shard and replica.
func (t *Topology) ListNodes() []Node {
	shards := t.ListShards()
	nodes := make([]Node, 0, len(shards)*ReplicaCount)
	for _, replicas := range shards {
		nodes = append(nodes, replicas[:]...)
	}
	return nodes
}

// FindNode returns the node with the given name.
func (t *Topology) FindNode(name string) (Node, bool) { return t.GetMembers().FindNode(name) }

// FindNode returns the node with the given name.
func (m Members) FindNode(name string) (Node, bool) {
	for _, replicas := range m.Shards {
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
	result := t.Clone()
	for _, source := range updated.ListNodes() {
		if node, found := t.FindNode(source.Name); found {
			node.PeerAddress, node.HTTPAddress, node.NativeAddress = source.PeerAddress, source.HTTPAddress, source.NativeAddress
			node.Zone = source.Zone
			result.InitialShards[node.Shard-1][node.Replica] = node
		}
	}
	return result
}
