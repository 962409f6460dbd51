// Package topology describes the nodes of a cluster. Every process reads the same topology from the
// configuration file, so it does not depend on the registry.
package topology

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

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

// Topology is shared by pointer, and safe for concurrent use. Update can add shards and change addresses at any time,
// but every node keeps its name, shard and replica index.
type Topology struct {
	ClusterName string
	ClusterID   string // Tells clusters of the same name apart. It can be empty.
	shards      atomic.Pointer[[][ReplicaCount]Node]
}

// New returns a topology that keeps shards without a copy.
func New(clusterName, clusterID string, shards [][ReplicaCount]Node) *Topology {
	t := &Topology{ClusterName: clusterName, ClusterID: clusterID}
	t.shards.Store(&shards)
	return t
}

// Clone returns a copy that no Update of t changes.
func (t *Topology) Clone() *Topology { return New(t.ClusterName, t.ClusterID, t.GetShards()) }

// GetShards returns the nodes of each shard, from shard 1. Update replaces the slice.
func (t *Topology) GetShards() [][ReplicaCount]Node { return *t.shards.Load() }

// CountShards returns the number of shards.
func (t *Topology) CountShards() int { return len(t.GetShards()) }

// GetReplicas returns the nodes of shard, which counts from 1. The catalog can name a shard that the cluster file lacks.
// Its nodes are zero, and every call to them fails.
func (t *Topology) GetReplicas(shard int) (replicas [ReplicaCount]Node) {
	if shards := t.GetShards(); shard <= len(shards) {
		return shards[shard-1]
	}
	return replicas
}

// ErrMissingShards is wrapped by the error of CheckShardCount.
var ErrMissingShards = errors.New("the cluster file lacks shards")

// CheckShardCount returns a retryable error unless the topology, which is that of nodeName, has shardCount shards or more.
func (t *Topology) CheckShardCount(nodeName string, shardCount int) error {
	if knownCount := t.CountShards(); knownCount < shardCount {
		return errcode.New(errcode.AllConnectionTriesFailed, "%w: that of node %s lists %d of %d", ErrMissingShards, nodeName, knownCount, shardCount)
	}
	return nil
}

// ListNodes returns all nodes, ordered by shard and replica.
func (t *Topology) ListNodes() []Node {
	nodes := make([]Node, 0, t.CountShards()*ReplicaCount)
	for _, replicas := range t.GetShards() {
		nodes = append(nodes, replicas[:]...)
	}
	return nodes
}

// FindNode returns the node with the given name.
func (t *Topology) FindNode(name string) (Node, bool) {
	for _, replicas := range t.GetShards() {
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

// Update takes from updated the addresses of the nodes that both have, and the shards after the last of t. It adds no shard,
// and returns an error, unless updated has every node of t at the same index. Calls must not overlap.
func (t *Topology) Update(updated *Topology) (err error) {
	if updated.ClusterName != t.ClusterName || updated.ClusterID != t.ClusterID {
		return fmt.Errorf("the cluster file has cluster_name %q and cluster_id %q, expected %q and %q",
			updated.ClusterName, updated.ClusterID, t.ClusterName, t.ClusterID)
	}
	shards := slices.Clone(t.GetShards())
	for _, node := range t.ListNodes() {
		source, found := updated.FindNode(node.Name)
		if err == nil && (source.Shard != node.Shard || source.Replica != node.Replica) {
			err = fmt.Errorf("the cluster file no longer has node %s as replica %d of shard %d; only append shards", node.Name, node.Replica+1, node.Shard)
		}
		if found {
			source.Shard, source.Replica = node.Shard, node.Replica
			shards[node.Shard-1][node.Replica] = source
		}
	}
	if err == nil {
		shards = updated.GetShards()
	}
	t.shards.Store(&shards)
	return err
}
