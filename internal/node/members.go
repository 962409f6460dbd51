package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/membership"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog"
)

const successorSearchInterval = 2 * time.Second

// memberSources holds what the members of node.topology follow from.
type memberSources struct {
	mutex   sync.Mutex
	listed  *topology.Topology // The cluster file of the start, with the addresses of the last reload.
	records []membership.Record
}

// ReadAdmittedAddress returns the peer address that follows for the stopped node nodeName from listed and from the catalog in dataDirectory.
// It differs from the one in listed if that catalog has retired it.
func ReadAdmittedAddress(listed *topology.Topology, nodeName, dataDirectory string) (string, error) {
	records, err := catalog.ReadNodeRecords(vfs.Default, dataDirectory)
	admitted, _ := membership.Resolve(listed, records).FindNode(nodeName)
	return admitted.PeerAddress, err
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

// findSuccessors runs until the catalog is confirmed. A node on an empty or old disk must fetch the records of replaced
// nodes, and all addresses in its cluster file can be retired. The registrations in etcd name those of the successors.
func (n *node) findSuccessors(ctx context.Context) {
	keys := n.host.GetRegistry().GetIncarnationKeys(n.topology.ClusterID, n.own.Shard)
	for attempt := 0; wait.Sleep(ctx, successorSearchInterval) && !n.catalog.HasConfirmedCopy(); attempt++ {
		addresses, err := keys.ReadSuccessorAddresses(ctx, attempt)
		if err != nil {
			n.Logger.Debug("cannot read the addresses of successors", "error", err)
			continue
		}
		n.fetchCatalogFrom(addresses)
	}
}

// fetchCatalogFrom calls the unreachable nodes of this shard at addresses, by name, for one fetch. The catalog and the
// cluster file then decide the addresses again, because a registration can be outdated.
func (n *node) fetchCatalogFrom(addresses map[string]string) {
	listed := n.topology.GetReplicas(n.own.Shard)
	redirected := listed
	for replica, member := range listed {
		if address := addresses[member.Name]; address != "" && member.Name != n.Name && n.peerClient.IsSuspected(member.Name) {
			redirected[replica].PeerAddress = address
		}
	}
	if redirected == listed {
		return
	}
	n.peerClient.UpdateAddresses(&topology.Topology{InitialShards: [][topology.ReplicaCount]topology.Node{redirected}})
	n.catalog.FetchFromShardPeers()
	n.members.mutex.Lock()
	defer n.members.mutex.Unlock()
	n.updateMembers()
}

// reportReplacement ends the process with the exit code that keeps its service from starting it again.
func (n *node) reportReplacement(cause error) {
	n.reportFailure(fmt.Errorf("%w, so this process, on %s, exits; disable its service, or, if you have moved the successor back to this address, "+
		"run `lodestone replace-node --name %s` with this host and ports, and start it again: %w", replica.ErrSuperseded, n.DataDirectory, n.Name, cause))
}
