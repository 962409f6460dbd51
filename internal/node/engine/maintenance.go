package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
)

// maintenanceRequest is an operation on one node's replica of a table.
type maintenanceRequest struct {
	Action         string // A sql.SystemKind, a sql.AlterKind, or a constant such as loadBackupAction.
	TableUUID      string
	NowSeconds     int64  // The Unix time at which an OPTIMIZE began.
	ProjectionName string `cbor:",omitempty"`
	// FirstVersion and PartitionIDs select the inserts of findNewInsertsMethod. The empty ID stands for all.
	FirstVersion uint64   `cbor:",omitempty"`
	PartitionIDs []string `cbor:",omitempty"`
	// IncludesSalvage marks the sql.SyncReplica of a user's statement. An archive or an OPTIMIZE does not wait for held inserts.
	IncludesSalvage bool `cbor:",omitempty"`
	// The other fields are those of a recovery.BackupRequest.
	TableVersion       uint64
	PartitionID        string
	LoadedPartitionIDs []string
	BackupName         string
	AllowsNewerRows    bool
	AllowsDeletedRows  bool `cbor:",omitempty"`
	Statement          backupStatement
}

var maintainMethod = peer.NewMethod[maintenanceRequest, struct{}]("engine.maintain")

// checkShardCount returns an error if the topology of this node lacks a shard of table.
func (e *Engine) checkShardCount(table *schema.Table) error {
	if shardCount := e.config.Topology.GetShardCount(); shardCount < table.ShardCount {
		return errcode.New(errcode.BadArguments, "the table has %d shards, and the cluster file of node %s only %d: restart it with the current file",
			table.ShardCount, e.node.Name, shardCount)
	}
	return nil
}

// maintain runs request on this node, or on every node of table if onCluster is set.
func (x *execution) maintain(ctx context.Context, table *schema.Table, onCluster bool, request maintenanceRequest) error {
	if err := x.checkShardCount(table); onCluster && err != nil {
		return err
	}
	request.TableUUID = table.UUID
	return x.maintainOnNodes(ctx, x.listNodes(table, onCluster), request)
}

// listNodes returns this node if it has a replica of table, or all that have one if onCluster is set.
func (e *Engine) listNodes(table *schema.Table, onCluster bool) []topology.Node {
	return slices.DeleteFunc(e.config.Topology.ListNodes(), func(node topology.Node) bool {
		return node.Shard > table.ShardCount || !onCluster && node != e.node
	})
}

func describeNode(node topology.Node) string { return "node " + node.Name }

func (x *execution) maintainOnNodes(ctx context.Context, nodes []topology.Node, request maintenanceRequest) error {
	return runForEach(nodes, describeNode, func(node topology.Node) (err error) {
		if node == x.node {
			_, err = x.handleMaintenance(ctx, &request)
		} else {
			_, err = maintainMethod.Call(ctx, x.config.PeerClient, node.Name, &request)
		}
		return explainTimeout(ctx, request.Action, err)
	})
}

// explainTimeout returns err, with code 341 if it is the result of receive_timeout.
func explainTimeout(ctx context.Context, action string, err error) error {
	if err != nil && errors.Is(cmp.Or(context.Cause(ctx), err), context.DeadlineExceeded) && !errcode.Get(err).IsRetryable() {
		return errcode.New(errcode.Unfinished, "%s has not finished within receive_timeout: %w", action, err)
	}
	return err
}

// callAnyReplica sends request to the replicas of shard, and returns the first response.
func callAnyReplica[Response any](ctx context.Context, e *Engine, shard int, method peer.Method[maintenanceRequest, Response], request maintenanceRequest) (*Response, error) {
	response, err := callReplicas(ctx, e, shard, func(ctx context.Context, nodeName string) (*Response, error) {
		return method.Call(ctx, e.config.PeerClient, nodeName, &request)
	})
	return response, explainTimeout(ctx, request.Action, err)
}

// callReplicas is callAnyReplica for any call. Only the leader can answer some, and the others refuse them with a retryable code.
// So it returns the error that says most: an unfinished action, then a final error, then any from a node that has the method.
func callReplicas[Response any](ctx context.Context, e *Engine, shard int, call func(ctx context.Context, nodeName string) (*Response, error)) (*Response, error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := e.config.Topology.GetReplicas(shard)
	responses := make([]*Response, len(replicas))
	errs := wait.RunAll(len(replicas), len(replicas), func(index int) (err error) {
		if responses[index], err = call(callContext, replicas[index].Name); err == nil {
			cancel()
		}
		return err
	})
	if index := slices.Index(errs, nil); index >= 0 {
		return responses[index], nil
	}
	getRank := func(err error) int {
		switch {
		case errcode.Is(err, errcode.Unfinished):
			return 0
		case errors.Is(err, peer.ErrUnknownMethod):
			return 3
		case errcode.IsRetryable(err) || errors.Is(err, peer.ErrNotSent):
			return 2
		}
		return 1
	}
	return nil, slices.MinFunc(errs, func(a, b error) int { return getRank(a) - getRank(b) })
}

func (e *Engine) handleMaintenance(ctx context.Context, request *maintenanceRequest) (_ *struct{}, err error) {
	host := e.config.Host
	switch request.Action {
	case string(sql.SyncReplica):
		if request.IncludesSalvage {
			err = host.SyncWithSalvage(ctx, request.TableUUID)
		} else {
			err = host.Sync(ctx, request.TableUUID)
		}
	case string(sql.RestartReplica):
		err = host.Restart(ctx, request.TableUUID)
	case string(sql.MaterializeProjection):
		err = e.materializeProjection(ctx, request)
	case string(sql.MaterializeIndex):
		err = host.AddMissingFilters(ctx, request.TableUUID, request.TableVersion, request.PartitionID)
	case prepareArchiveAction:
		err = e.prepareArchive(ctx, request)
	case writeArchiveAction:
		err = e.joinArchiveWrite(ctx, request)
	case applyDeletesAction:
		err = e.applyDeletes(ctx, request)
	case eraseConditionsAction:
		err = host.EraseConditions(ctx, request.TableUUID, request.TableVersion)
	case expirePartsAction:
		err = host.ExpireParts(ctx, request.TableUUID, request.TableVersion)
	case removeDroppedColumnsAction:
		err = host.RemoveDroppedColumns(ctx, request.TableUUID, request.TableVersion, request.PartitionID)
	case string(sql.Freeze):
		err = host.Freeze(ctx, e.createBackupRequest(request))
	case string(sql.Unfreeze):
		err = host.Unfreeze(ctx, e.createBackupRequest(request))
	case loadBackupAction:
		err = host.AttachBackup(ctx, e.createBackupRequest(request))
	default:
		err = errcode.New(errcode.NotImplemented, "node %s does not support the action %q", e.node.Name, request.Action)
	}
	return &struct{}{}, err
}
