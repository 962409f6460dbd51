package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// loadBackupAction follows the checks of loadBackup. It differs from the action of 76083bc, which would load all partitions.
const loadBackupAction = "LOAD BACKUP"

var inspectBackupMethod = peer.NewMethod[maintenanceRequest, replay.BackupInspection]("engine.inspectBackup")

func (e *Engine) handleInspectBackup(ctx context.Context, request *maintenanceRequest) (*replay.BackupInspection, error) {
	inspection, err := e.config.Host.InspectBackup(ctx, e.createBackupRequest(request))
	return &inspection, err
}

// loadBackup runs ATTACH BACKUP. No node loads a row before all shards have passed the checks.
func (x *execution) loadBackup(ctx context.Context, table *schema.Table, statement *sql.AlterTable, request maintenanceRequest) error {
	for _, partition := range statement.Commands[0].LoadedPartitions {
		id, err := ddl.GetPartitionID(table, partition)
		if err != nil {
			return err
		} else if id == "" {
			return errcode.New(errcode.BadArguments, "ATTACH BACKUP takes no PARTITION ALL: name each partition, or omit the clause")
		}
		request.LoadedPartitionIDs = append(request.LoadedPartitionIDs, id)
	}
	var expectedRowCount *uint64
	if text := x.settings.BackupRowCount; text != "" {
		rowCount, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return errcode.New(errcode.BadArguments, "backup_row_count is %.100q, expected an unsigned integer", text)
		}
		expectedRowCount = &rowCount
	}
	if err := x.checkShardCount(table); err != nil && (statement.Cluster != "" || !request.AllowsNewerRows) {
		return err
	}
	var nodes []topology.Node
	table, err := x.repeatAfterDeleteProgress(ctx, table, func(table *schema.Table) (err error) {
		request.TableVersion = table.Version
		nodes, err = x.checkBackup(ctx, table, x.listNodes(table, statement.Cluster != ""), expectedRowCount, request)
		return err
	})
	if err != nil {
		return err
	}
	// The checks are not repeated from here, because they would take the loaded rows of an earlier version for those of clients.
	request.Action = loadBackupAction
	_, err = x.repeatAfterDeleteProgress(ctx, table, func(table *schema.Table) error {
		request.TableVersion = table.Version
		return x.maintainOnNodes(ctx, nodes, request)
	})
	return err
}

// repeatAfterDeleteProgress runs step, which needs one version of table throughout, and repeats it with the new definition while only
// the end of a delete or the start of an expiry interrupts it. It returns the definition of the last attempt.
func (x *execution) repeatAfterDeleteProgress(ctx context.Context, table *schema.Table, step func(*schema.Table) error) (*schema.Table, error) {
	for {
		err := step(table)
		if !errcode.Is(err, errcode.Unfinished) || ctx.Err() != nil {
			return table, err
		}
		state, confirmError := x.config.Catalog.ConfirmAfterError(ctx, err)
		if confirmError != nil {
			return table, err
		}
		current := state.FindTableByUUID(table.UUID)
		if current == nil || !current.HasOnlyDeleteProgressSince(table) {
			return table, err
		}
		table = current.Definition
	}
}

// checkBackup returns those of nodes that have the backup, unless it must not be loaded.
func (x *execution) checkBackup(ctx context.Context, table *schema.Table, nodes []topology.Node, expectedRowCount *uint64, request maintenanceRequest) ([]topology.Node, error) {
	holders, copies, err := x.findBackupCopies(ctx, table, nodes, request)
	if err == nil {
		err = cmp.Or(replay.CheckBackupIsComplete(copies, expectedRowCount), replay.CheckBackupCopiesAgree(copies))
	}
	if err == nil && len(copies) >= countFrozenShards(table, slices.Concat(copies...)) { // Otherwise another shard can have the partition.
		err = replay.CheckBackupHasPartitions(slices.Concat(copies...), request.LoadedPartitionIDs)
	}
	if err == nil && !request.AllowsNewerRows {
		err = x.checkBackupTarget(ctx, table, holders, slices.Concat(copies...), request)
	}
	return holders, err
}

// findBackupCopies returns those of nodes that have the backup, and their inspections for each shard. Every shard of nodes needs a copy,
// unless it was added after the FREEZE.
func (x *execution) findBackupCopies(ctx context.Context, table *schema.Table, nodes []topology.Node, request maintenanceRequest) (
	holders []topology.Node, copies [][]replay.BackupInspection, err error,
) {
	inspections := make([]*replay.BackupInspection, len(nodes))
	if err := runForEach(nodes, describeNode, func(node topology.Node) (err error) {
		inspections[slices.Index(nodes, node)], err = inspectBackupMethod.Call(ctx, x.config.PeerClient, node.Name, &request)
		return explainTimeout(ctx, request.Action, err)
	}); err != nil {
		return nil, nil, err
	}
	byShard := map[int][]replay.BackupInspection{}
	for index, node := range nodes {
		if inspections[index].HasBackup {
			holders, byShard[node.Shard] = append(holders, node), append(byShard[node.Shard], *inspections[index])
		}
	}
	copies = slices.Collect(maps.Values(byShard))
	frozenShardCount := countFrozenShards(table, slices.Concat(copies...))
	for _, node := range nodes {
		if byShard[node.Shard] == nil && (node.Shard <= frozenShardCount || holders == nil) {
			return nil, nil, errcode.New(errcode.NoSuchDataPart, "there is no backup %q of this table in shard %d, such as in shadow/%[1]s/%[3]s of node %s; "+
				"a backup loads only into the table, by UUID, from which it was taken", request.BackupName, node.Shard, request.TableUUID, node.Name)
		}
	}
	return holders, copies, nil
}

// countFrozenShards returns the shard count that table had when copies were frozen.
func countFrozenShards(table *schema.Table, copies []replay.BackupInspection) int {
	shardCount := table.GetOriginalShardCount()
	for _, inspection := range copies {
		shardCount = max(shardCount, inspection.GrownShardCount)
	}
	return shardCount
}

// checkBackupTarget completes the inspections of holders with one of each other shard, and applies replay.CheckBackupTarget.
func (x *execution) checkBackupTarget(ctx context.Context, table *schema.Table, holders []topology.Node, inspections []replay.BackupInspection,
	request maintenanceRequest,
) error {
	otherGroups := slices.DeleteFunc(listGroups(table), func(group tableShard) bool {
		return slices.ContainsFunc(holders, func(node topology.Node) bool { return node.Shard == group.shard })
	})
	request.BackupName = ""
	var mutex sync.Mutex
	if err := runForEach(otherGroups, tableShard.String, func(group tableShard) error {
		inspection, err := callAnyReplica(ctx, x.Engine, group.shard, inspectBackupMethod, request)
		if err != nil {
			return fmt.Errorf("without allow_non_empty_tables = 1, every shard must show which partitions have rows: %w", err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		inspections = append(inspections, *inspection)
		return nil
	}); err != nil {
		return err
	}
	return replay.CheckBackupTarget(inspections, request.LoadedPartitionIDs != nil)
}
