package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// MembersPath is the path that `lodestone add-nodes` and `lodestone replace-node` call.
const MembersPath = "/api/members"

const (
	membersTimeout = time.Minute
	// failoverTimeout is how long a replacement waits for the other replicas to take over from a node that has just died.
	failoverTimeout    = 15 * time.Second
	failoverRetryDelay = 250 * time.Millisecond
)

// MembersRequest is the body of a POST to MembersPath.
type MembersRequest struct {
	ClusterID string `json:"cluster_id"` // That of topology.Topology.
	// Successor, if not nil, replaces the node of its name.
	Successor *topology.Node `json:"successor,omitempty"`
}

// MembersResponse has the nodes that follow from a confirmed catalog.
type MembersResponse struct {
	Nodes []topology.Node `json:"nodes"`
}

func (h *Handler) serveMembers(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), membersTimeout)
	defer cancel()
	var request MembersRequest
	err := decodeRequest(w, r, &request)
	if err == nil {
		err = h.changeMembers(ctx, request)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(MembersResponse{Nodes: h.config.Topology.ListNodes()}) // A failure means that the client has gone.
}

func (h *Handler) changeMembers(ctx context.Context, request MembersRequest) error {
	if request.ClusterID != h.config.Topology.ClusterID {
		return errcode.New(errcode.BadArguments, "the cluster file has cluster_id %q, and node %s has %q", request.ClusterID, h.config.NodeName, h.config.Topology.ClusterID)
	}
	if err := h.config.Catalog.Confirm(ctx); err != nil {
		return fmt.Errorf("%w; `lodestone status` says what to run", err)
	}
	if err := h.config.Host.GetFormatVersion().Require(clusterformat.Version4, "a change of the nodes"); err != nil || request.Successor == nil {
		return err
	}
	successor := *request.Successor
	present, _ := h.config.Topology.FindNode(successor.Name)
	if err := checkSuccessor(h.config.Topology.ListNodes(), present, successor); err != nil {
		return err
	}
	if present != successor {
		h.config.Logger.Info("replacement of a node requested", "node", present.Name, "address", present.PeerAddress, "successor_address", successor.PeerAddress)
		if err := h.waitUntilReplaceable(ctx, present); err != nil {
			return errcode.New(errcode.BadArguments, "node %s was not replaced: %v", present.Name, err)
		}
	}
	return h.config.Catalog.ReplaceNode(ctx, successor, present.PeerAddress)
}

// checkSuccessor accepts a successor that equals present, so that the command can be repeated.
func checkSuccessor(nodes []topology.Node, present, successor topology.Node) error {
	isInvalid := func(address string) bool {
		_, _, err := net.SplitHostPort(address)
		return err != nil
	}
	isOtherNode := func(node topology.Node) bool { return node.PeerAddress == successor.PeerAddress && node != successor }
	switch index := slices.IndexFunc(nodes, isOtherNode); {
	case present.Name == "" || present.Shard != successor.Shard || present.Replica != successor.Replica:
		return errcode.New(errcode.BadArguments, "the cluster has no node %q as replica %d of shard %d", successor.Name, successor.Replica+1, successor.Shard)
	case slices.ContainsFunc([]string{successor.PeerAddress, successor.HTTPAddress, successor.NativeAddress}, isInvalid):
		return errcode.New(errcode.BadArguments, "the successor of %s needs three addresses of the form HOST:PORT", present.Name)
	case index >= 0:
		return errcode.New(errcode.BadArguments, "node %s has the peer address %s already", nodes[index].Name, successor.PeerAddress)
	}
	return nil
}

func (h *Handler) waitUntilReplaceable(ctx context.Context, node topology.Node) error {
	replicas := &topology.Topology{InitialShards: [][topology.ReplicaCount]topology.Node{h.config.Topology.GetReplicas(node.Shard)}}
	for deadline := time.Now().Add(failoverTimeout); ; {
		reports := collectReports(ctx, h.config.PeerClient, replicas, h.config.NodeName)
		if report := reports[node.Name]; report.Error == "" || report.IsBlocked {
			return fmt.Errorf("it still runs at %s; stop it first", node.PeerAddress)
		}
		delete(reports, node.Name)
		err := checkRemainingReplicas(reports, slices.DeleteFunc(h.listTables(), func(table tableIdentity) bool { return table.shardCount < node.Shard }))
		if err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, failoverRetryDelay) {
			return err
		}
	}
}

// checkRemainingReplicas fails unless both nodes of reports are verified and hold every row of tables. A replacement turns an absent disk into an
// empty one, so until then that disk can be the only one with some rows, or the evidence that the shard waits for.
func checkRemainingReplicas(reports map[string]*nodeReport, tables []tableIdentity) error {
	const advice = "its disk can still be needed, and `lodestone status` says what to run first"
	for name, report := range reports {
		if report.Error != "" {
			return fmt.Errorf("%s, of the same shard, does not answer either, so %s: %s", name, advice, report.Error)
		}
		for _, table := range tables {
			isComplete := func(group shard.GroupStatus) bool {
				return group.Group.Table == table.uuid && group.State == replication.Verified.String() && group.IsInSync && !group.IsReadOnly && group.MissingPartCount == 0
			}
			if !slices.ContainsFunc(report.Groups, isComplete) {
				return fmt.Errorf("the replica of table %s on %s, of the same shard, is read-only or not in sync, so %s", table.name, name, advice)
			}
		}
	}
	return nil
}
