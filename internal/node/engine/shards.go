package engine

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// shardCheckTimeout bounds the wait of ADD SHARDS for a shard that does not answer.
	shardCheckTimeout = 10 * time.Second
	lossCheckInterval = 500 * time.Millisecond
)

var lossRecordWork = replica.Work{Effect: "moved tokens and moving streams wait until the catalog has recorded a forced restore", Action: replica.RetryAction}

// RunLossRecords records in the catalog the forced restores of the groups that this node leads, if their tables have grown or their streams
// move, until ctx ends. See manifest.Table.LossPosition.
func (e *Engine) RunLossRecords(ctx context.Context) {
	for wait.Sleep(ctx, lossCheckInterval) {
		for _, table := range e.config.Catalog.GetState().ListStoredTables() {
			if table.Growths == nil && len(table.Streams.Placements) == 0 {
				continue
			}
			var err error
			if position, isNeeded := e.config.Host.FindUnrecordedLoss(table.UUID); isNeeded {
				recordContext, cancel := context.WithTimeout(ctx, shardCheckTimeout)
				err = e.config.Catalog.Execute(recordContext, &ddl.RecordLoss{TableUUID: table.UUID, Shard: e.node.Shard, Position: position}, "")
				if cancel(); err != nil && ctx.Err() == nil {
					e.config.Logger.Warn(lossRecordWork.Effect, "table", ddl.GetName(table).String(), "error", err)
				}
			}
			e.config.Host.ReportWork(table.UUID, lossRecordWork, err)
		}
	}
}

// addShards runs ALTER TABLE ... ADD SHARDS.
func (x *execution) addShards(ctx context.Context, statement *sql.AlterTable) error {
	if err := x.config.Catalog.Confirm(ctx); err != nil {
		return err
	}
	table, err := x.resolve(ctx, statement.Table)
	if err != nil {
		return err
	}
	shardCount, err := ddl.GetAddedShardCount(table, statement.Commands, x.config.Topology.GetShardCount())
	if err != nil {
		return err
	}
	if shardCount > table.ShardCount {
		if err := x.checkShardsAnswer(ctx, table, shardCount); err != nil {
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v", err)
		}
	}
	checked := *statement
	checked.Commands = []sql.AlterCommand{{Kind: sql.AddShards, Target: uint64(shardCount)}}
	if err := x.changeCatalog(ctx, &checked); err != nil || shardCount == table.ShardCount {
		return err
	}
	for _, linked := range x.config.Catalog.GetState().ListLinkedTables(table) {
		x.config.Streams.SpreadAll(ctx, linked)
	}
	return nil
}

// checkShardsAnswer keeps a table from depending on a shard that is down. Each query would fail until it returns, and shards cannot be removed.
func (e *Engine) checkShardsAnswer(ctx context.Context, table *schema.Table, shardCount int) error {
	ctx, cancel := context.WithTimeout(ctx, shardCheckTimeout)
	defer cancel()
	if err := e.config.Catalog.WaitForShards(ctx, shardCount); err != nil {
		return err
	}
	return runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		if _, err := e.config.Shards.ReadVersion(ctx, manifest.GroupID{Table: table.UUID, Shard: group.shard}); err != nil {
			return fmt.Errorf("it cannot log DDL: %w", err)
		}
		return nil
	})
}
