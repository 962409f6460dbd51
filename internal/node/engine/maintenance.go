package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
)

// maintenanceRequest is an operation on one node's replica of a table.
type maintenanceRequest struct {
	Action    string // A sql.SystemKind or a sql.AlterKind.
	TableUUID string
	// The other fields are those of a recovery.BackupRequest.
	TableVersion    uint64
	PartitionID     string
	BackupName      string
	AllowsNewerRows bool
	Statement       backupStatement
}

var maintainMethod = peer.NewMethod[maintenanceRequest, struct{}]("engine.maintain")

// checkShardCount returns an error if the topology of this node lacks a shard of table.
func (e *Engine) checkShardCount(table *schema.Table) error {
	if shardCount := len(e.config.Topology.Shards); shardCount < table.ShardCount {
		return errcode.New(errcode.BadArguments, "the table has %d shards, and the cluster file of node %s only %d: restart it with the current file",
			table.ShardCount, e.node.Name, shardCount)
	}
	return nil
}

// maintain runs request on this node, or on every node of table if onCluster is set.
func (x *execution) maintain(ctx context.Context, table *schema.Table, onCluster bool, request maintenanceRequest) error {
	request.TableUUID = table.UUID
	if err := x.checkShardCount(table); onCluster && err != nil {
		return err
	}
	nodes := slices.DeleteFunc(x.config.Topology.ListNodes(), func(node topology.Node) bool {
		return node.Shard > table.ShardCount || !onCluster && node != x.node
	})
	return runForEach(nodes, func(node topology.Node) string { return "node " + node.Name }, func(node topology.Node) (err error) {
		if node == x.node {
			_, err = x.handleMaintenance(ctx, &request)
		} else {
			_, err = maintainMethod.Call(ctx, x.config.PeerClient, node.Name, &request)
		}
		if err != nil && errors.Is(cmp.Or(context.Cause(ctx), err), context.DeadlineExceeded) && !errcode.Get(err).IsRetryable() {
			return errcode.New(errcode.Unfinished, "%s has not finished within receive_timeout: %w", request.Action, err)
		}
		return err
	})
}

func (e *Engine) handleMaintenance(ctx context.Context, request *maintenanceRequest) (_ *struct{}, err error) {
	host := e.config.Host
	switch request.Action {
	case string(sql.SyncReplica):
		err = host.Sync(ctx, request.TableUUID)
	case string(sql.RestartReplica):
		err = host.Restart(ctx, request.TableUUID)
	case string(sql.Freeze):
		err = host.Freeze(ctx, e.createBackupRequest(request))
	case string(sql.Unfreeze):
		err = host.Unfreeze(ctx, e.createBackupRequest(request))
	case string(sql.AttachBackup):
		err = host.AttachBackup(ctx, e.createBackupRequest(request))
	default:
		err = errcode.New(errcode.NotImplemented, "node %s does not support the action %q", e.node.Name, request.Action)
	}
	return &struct{}{}, err
}
