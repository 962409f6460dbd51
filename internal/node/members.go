package node

import (
	"fmt"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/replica"
)

// memberSources holds what the members of node.topology follow from.
type memberSources struct {
	mutex   sync.Mutex
	listed  *topology.Topology // The cluster file of the start, with the addresses of the last reload.
	records []membership.Record
}

// reloadAddresses takes the addresses of the known nodes from a cluster file.
func (n *node) reloadAddresses(file *topology.Topology) {
	n.members.mutex.Lock()
	defer n.members.mutex.Unlock()
	n.members.listed = n.topology.WithAddresses(file)
	n.updateMembers()
}

// applyNodeRecords takes the records of this node's copy of the catalog.
func (n *node) applyNodeRecords(records []membership.Record) {
	n.members.mutex.Lock()
	defer n.members.mutex.Unlock()
	if !slices.Equal(records, n.members.records) {
		n.members.records = records
		n.updateMembers()
		n.Logger.Info("the catalog has changed the nodes of the cluster", "shard_count", n.topology.GetShardCount())
	}
}

func (n *node) updateMembers() {
	members, previous := membership.Resolve(n.members.listed, n.members.records), n.topology.ListShards()
	members.Shards = append(members.Shards, previous[min(len(members.Shards), len(previous)):]...) // --abandon-ddl can give up a record.
	own, _ := n.topology.FindNode(n.Name)
	members.Shards[own.Shard-1][own.Replica] = own // Its listeners stay.
	// A caller that sees a new shard must be able to call its nodes.
	n.peerClient.UpdateAddresses(&topology.Topology{InitialShards: members.Shards})
	n.topology.SetMembers(members)
	n.peerServer.DisconnectRetiredNodes()
}

// reportReplacement ends the process with the exit code that keeps its service from starting it again.
func (n *node) reportReplacement(cause error) {
	n.reportFailure(fmt.Errorf("%w, so this process, on %s, exits; disable its service: %w", replica.ErrSuperseded, n.DataDirectory, cause))
}
