package engine

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// waitForQueue returns once the inserts that were queued before the call are in their homes.
func (e *Engine) waitForQueue(ctx context.Context, table *schema.Table, options replica.DrainOptions) error {
	if err := e.checkShardCount(table); err != nil && table.HasInsertQueue() && !options.SkipsUnavailable {
		return err
	}
	return e.config.Host.DrainQueues(ctx, table, options)
}

// executeAfterDeliveries runs a statement of the catalog, once the queues have delivered the inserts that it concerns.
func (e *Engine) executeAfterDeliveries(ctx context.Context, statement *ddl.AfterArchives, database string) error {
	for attemptCount := 0; ; attemptCount++ {
		err := e.config.Catalog.Execute(ctx, statement, database)
		needed, isNeeded := errors.AsType[*ddl.QueueDrainNeededError](err)
		if !isNeeded {
			return err
		}
		if attemptCount == maximumArchiveAttempts {
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, and other statements keep changing that table", err)
		}
		if statement.DrainedVersions[needed.Table.UUID], err = e.drainQueues(ctx, needed); err != nil {
			e.releaseSeal(ctx, needed.Table.UUID, needed.SealedPartitionIDs)
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, which needs every shard: %v", needed, err)
		}
	}
}

// drainQueues returns an element of ddl.AfterArchives.DrainedVersions.
func (e *Engine) drainQueues(ctx context.Context, needed *ddl.QueueDrainNeededError) (uint64, error) {
	// The first drain precedes the seal, which would stop the loaders for as long as a shard is down.
	table := needed.Table
	err := e.waitForQueue(ctx, table, replica.DrainOptions{MinimumVersion: table.Version})
	if err != nil || needed.SealedPartitionIDs == nil {
		return table.Version, err
	}
	if err := e.executeArchiveStep(ctx, ddl.ArchiveStep{SourceUUID: table.UUID, Action: ddl.AddSeal, SealedPartitionIDs: needed.SealedPartitionIDs}); err != nil {
		return 0, err
	}
	if table, err = e.findDefinition(table.UUID); err != nil {
		return 0, err
	}
	return table.Version, e.waitForQueue(ctx, table, replica.DrainOptions{MinimumVersion: table.Version})
}

// queueRow has Home 0 for the rejected inserts.
type queueRow = *tableItem[shard.QueueStatus]

func (e *Engine) listQueues(ctx context.Context, request query.VirtualRead) (rows []queueRow, err error) {
	replicas, err := e.listReplicas(ctx, request)
	for _, replica := range replicas {
		for _, queue := range replica.item.Queues {
			rows = append(rows, &tableItem[shard.QueueStatus]{replica.table, queue})
		}
		if rejected := replica.item.Rejected; rejected.PartCount > 0 {
			rows = append(rows, &tableItem[shard.QueueStatus]{replica.table, shard.QueueStatus{Amount: rejected}})
		}
	}
	return rows, err
}

func (e *Engine) defineInsertQueue() *query.VirtualTable {
	return newVirtualTable(e.listQueues, prependTableColumns([]rowColumn[queueRow]{
		uint32Column("shard", constant[queueRow](e.node.Shard)),
		uint32Column("home_shard", func(r queueRow) int { return r.item.Home }),
		flagColumn("is_rejected", func(r queueRow) bool { return r.item.Home == 0 }),
		uint64Column("parts", func(r queueRow) int { return r.item.PartCount }),
		uint64Column("rows", func(r queueRow) uint64 { return r.item.RowCount }),
		uint64Column("bytes_on_disk", func(r queueRow) uint64 { return r.item.SizeBytes }),
		uint64Column("age_seconds", func(r queueRow) time.Duration { return r.item.Age / time.Second }),
		stringColumn("last_exception", func(r queueRow) string { return r.item.LastError }),
	})...)
}
