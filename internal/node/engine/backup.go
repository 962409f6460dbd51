package engine

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// backupStatement identifies a running FREEZE, UNFREEZE or ATTACH BACKUP.
type backupStatement struct {
	NodeName string // The node that has its client.
	ID       uint64
}

// backupCheck asks whether Statement is running.
type backupCheck struct {
	Statement backupStatement
}

// checkBackupStatementMethod has an empty list as its response, because 76083bc decodes a list.
var checkBackupStatementMethod = peer.NewMethod[backupCheck, []struct{}]("engine.checkBackupStatement")

// runBackupCommand runs FREEZE, UNFREEZE or ATTACH BACKUP.
func (x *execution) runBackupCommand(ctx context.Context, statement *sql.AlterTable) error {
	// A load can take hours, so receive_timeout bounds the time since the last check by any node.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := cmp.Or(x.settings.ReceiveTimeout, settings.Default().ReceiveTimeout)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	command := statement.Commands[0]
	if command.Kind == sql.AttachBackup {
		if _, err := x.config.Catalog.ConfirmAfterError(ctx, errors.New("its version of the table is current")); err != nil {
			return err
		}
	} else if _, err := x.resolveCurrentTable(ctx, statement.Table); err != nil { // Missed DDL can have changed the table of the name, its views or its shards.
		return err
	}
	table, partitionID, err := x.resolvePartition(ctx, statement.Table, command.Partition)
	if err != nil {
		return err
	}
	if statement.Cluster == "" && !x.hasGroup(table) {
		return errcode.New(errcode.BadArguments, "table %s has shards 1 to %d, and node %s belongs to shard %d: use ON CLUSTER, or a node of the table",
			ddl.GetName(table), table.ShardCount, x.node.Name, x.node.Shard)
	}
	if command.Kind == sql.AttachBackup && table.IsRollupSource() {
		return errcode.New(errcode.NotImplemented, "a load into %s is not supported while materialized views read it, because they would count "+
			"the rows again; drop the views first", ddl.GetName(table))
	}
	if command.Kind == sql.Freeze && table.IsRollupTarget() {
		if err := x.archiveRollups(ctx, table); err != nil {
			return err
		}
	}
	if command.Kind == sql.Freeze {
		if err := x.prepareFreeze(ctx, table, statement.Cluster != ""); err != nil {
			return err
		}
	}
	request := maintenanceRequest{
		Action: string(command.Kind), PartitionID: partitionID, BackupName: command.BackupName, AllowsNewerRows: x.settings.AllowNonEmptyTables,
		AllowsDeletedRows: x.settings.AllowDeletedRows,
		TableUUID:         table.UUID, TableVersion: table.Version, Statement: backupStatement{NodeName: x.node.Name, ID: rand.Uint64()},
	}
	if command.Kind == sql.Freeze && request.BackupName == "" {
		request.BackupName = time.Now().UTC().Format("20060102T150405.000000")
	}
	x.backupStatements.Store(request.Statement, func() error {
		timer.Reset(timeout)
		return cmp.Or(ctx.Err(), clientconn.Check(ctx))
	})
	defer x.backupStatements.Delete(request.Statement)
	if command.Kind == sql.AttachBackup {
		return x.loadBackup(ctx, table, statement, request)
	}
	return x.maintain(ctx, table, statement.Cluster != "", request)
}

func (e *Engine) createBackupRequest(request *maintenanceRequest) recovery.BackupRequest {
	return recovery.BackupRequest{
		TableUUID: request.TableUUID, TableVersion: request.TableVersion, Name: request.BackupName, PartitionID: request.PartitionID,
		LoadedPartitionIDs: request.LoadedPartitionIDs, AllowsNewerRows: request.AllowsNewerRows, AllowsDeletedRows: request.AllowsDeletedRows,
		CheckStatement: func(ctx context.Context) error {
			_, err := checkBackupStatementMethod.Call(ctx, e.config.PeerClient, request.Statement.NodeName, &backupCheck{request.Statement})
			return err
		},
	}
}

// handleCheckBackupStatement succeeds only while the client of the statement waits for it.
func (e *Engine) handleCheckBackupStatement(_ context.Context, check *backupCheck) (*[]struct{}, error) {
	checkStatement, isRunning := e.backupStatements.Load(check.Statement)
	if !isRunning {
		return nil, errcode.New(errcode.QueryWasCancelled, "the statement has ended on node %s", e.node.Name)
	}
	return &[]struct{}{}, checkStatement.(func() error)()
}
