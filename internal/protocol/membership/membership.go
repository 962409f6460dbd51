// Package membership derives the nodes of a running cluster from a cluster file and the records of the catalog. It performs no I/O.
//
// The catalog records added shards and replaced nodes, so a node with an outdated file, or one that was down, learns of them
// as it learns of DDL. The file decides every other address, so a node can still move by an edit of the files.
package membership

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Record adds a node, or replaces the node of the same name.
type Record struct {
	// ClusterID is that of the cluster that has made the record. A clone inherits the catalog, but has other machines.
	ClusterID string        `json:"cluster_id,omitempty"`
	Node      topology.Node `json:"node"`
	// RetiredAddress is the peer address of the replaced node, or empty. The three records that add a shard are consecutive.
	RetiredAddress string `json:"retired_address,omitempty"`
}

// Resolve returns the members of a cluster whose file has the shards of listed.
func Resolve(listed *topology.Topology, records []Record) topology.Members {
	members := topology.Members{Shards: slices.Clone(listed.ListShards()), RetiredAddresses: map[string][]string{}}
	for _, record := range records {
		node := record.Node
		if record.ClusterID != listed.ClusterID {
			continue
		}
		if record.RetiredAddress == "" && node.Shard == len(members.Shards)+1 {
			members.Shards = append(members.Shards, [topology.ReplicaCount]topology.Node{})
		}
		if node.Shard > len(members.Shards) {
			continue
		}
		present := &members.Shards[node.Shard-1][node.Replica]
		if record.RetiredAddress != "" {
			members.RetiredAddresses[node.Name] = append(members.RetiredAddresses[node.Name], record.RetiredAddress)
		}
		if present.Name == "" || present.Name == node.Name && slices.Contains(members.RetiredAddresses[node.Name], present.PeerAddress) {
			*present = node
		}
	}
	for name, addresses := range members.RetiredAddresses {
		node, _ := members.FindNode(name)
		members.RetiredAddresses[name] = slices.DeleteFunc(addresses, func(address string) bool { return address == node.PeerAddress })
	}
	return members
}

// GetRecordedShardCount returns the highest shard that records add to the cluster with clusterID, or 0.
func GetRecordedShardCount(clusterID string, records []Record) (shardCount int) {
	for _, record := range records {
		if record.ClusterID == clusterID && record.RetiredAddress == "" {
			shardCount = max(shardCount, record.Node.Shard)
		}
	}
	return shardCount
}

// PlanShards returns the records that add the shards of cluster after knownCount, up to shardCount, unless records have them.
func PlanShards(cluster *topology.Topology, records []Record, knownCount, shardCount int) (added []Record) {
	for shard := max(knownCount, GetRecordedShardCount(cluster.ClusterID, records)) + 1; shard <= shardCount; shard++ {
		for _, node := range cluster.GetReplicas(shard) {
			added = append(added, Record{ClusterID: cluster.ClusterID, Node: node})
		}
	}
	return added
}

// GetRegistrationName returns the name under which the process of a node registers in etcd. A replaced node knows nothing of
// its successor, and would otherwise end it as an older process of the same node.
func GetRegistrationName(members topology.Members, node topology.Node) string {
	if len(members.RetiredAddresses[node.Name]) == 0 {
		return node.Name
	}
	return node.Name + "@" + node.PeerAddress
}

// ParseRegistrationName inverts GetRegistrationName. peerAddress is empty unless the node is a successor.
func ParseRegistrationName(registrationName string) (nodeName, peerAddress string) {
	nodeName, peerAddress, _ = strings.Cut(registrationName, "@")
	return nodeName, peerAddress
}
