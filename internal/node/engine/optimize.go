package engine

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// The actions of OPTIMIZE ... FINAL.
const (
	expirePartsAction          = "EXPIRE PARTS"
	removeDroppedColumnsAction = "REMOVE DROPPED COLUMNS"
)

// findExpiredRowsMethod returns the ID of a partition with an expired row, or the empty string.
var findExpiredRowsMethod = peer.NewMethod[maintenanceRequest, string]("engine.findExpiredRows")

func (e *Engine) handleFindExpiredRows(ctx context.Context, request *maintenanceRequest) (*string, error) {
	partitionID, err := e.config.Host.FindExpiredRows(ctx, request.TableUUID, request.TableVersion, request.PartitionID, request.NowSeconds)
	return &partitionID, err
}

// optimize merges each partition into one part in every shard, and waits until this node holds its result. With FINAL, it also
// fails unless dropped columns and expired rows are gone.
func (x *execution) optimize(ctx context.Context, statement *sql.Optimize) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	table, err := x.resolveCurrentTable(ctx, statement.Table)
	if err != nil {
		return err
	}
	request := maintenanceRequest{Action: expirePartsAction, TableUUID: table.UUID, TableVersion: table.Version, NowSeconds: time.Now().Unix()}
	if request.PartitionID, err = ddl.GetPartitionID(table, statement.Partition); err != nil {
		return err
	}
	appliesTTL := statement.Final && table.TTL != ""
	if appliesTTL {
		if err := x.prepareExpiry(ctx, table); err != nil {
			return err
		}
	}
	err = runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		if appliesTTL { // A merge would join the expired parts with others. checkExpiredRows reports what a failure leaves.
			_, _ = callAnyReplica(ctx, x.Engine, group.shard, maintainMethod, request)
		}
		return x.config.Shards.Optimize(ctx, group.getID(), request.PartitionID)
	})
	if err == nil {
		err = x.maintain(ctx, table, false, maintenanceRequest{Action: string(sql.SyncReplica)})
	}
	if err == nil && statement.Final && table.HasDroppedColumns() {
		request.Action = removeDroppedColumnsAction
		if err = x.maintain(ctx, table, true, request); errcode.Is(err, errcode.NotImplemented) {
			err = errcode.New(errcode.Unfinished, "repeat it once all nodes run this release: %w", err)
		}
		if err != nil {
			return fmt.Errorf("the parts are merged, but FINAL needs every replica to remove the dropped columns: %w", err)
		}
	}
	if err == nil && appliesTTL && table.ExpiresRows {
		if err := x.expireRows(ctx, table, request.PartitionID); err != nil {
			return err
		}
		return x.waitForDeletes(ctx, table.UUID, max(x.settings.MutationsSync, 1))
	}
	if err == nil && appliesTTL && !ddl.DropsOnlyWholeParts(table) {
		request.Action = "OPTIMIZE"
		return x.checkExpiredRows(ctx, table, request)
	}
	return err
}

func (x *execution) checkExpiredRows(ctx context.Context, table *schema.Table, request maintenanceRequest) error {
	return runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		partitionID, err := callAnyReplica(ctx, x.Engine, group.shard, findExpiredRowsMethod, request)
		if err != nil || *partitionID == "" {
			return err
		}
		return errcode.NewPermanent(errcode.Unfinished, "OPTIMIZE FINAL has merged the parts, but leaves expired rows in partition ID %s. A TTL from before "+
			"`lodestone upgrade finalize` drops a part only once all its rows have expired, and none while it is suspended or merges are stopped. "+
			"After that command, MODIFY TTL makes it remove single rows. To accept them, omit FINAL", *partitionID)
	})
}
