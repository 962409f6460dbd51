package engine

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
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

// prepareFreeze waits for the queued inserts that a FREEZE should have. That of one node is marked stale, unless the settings
// forbid that, while salvage can return such inserts to another shard.
func (x *execution) prepareFreeze(ctx context.Context, table *schema.Table, isOnCluster bool) error {
	var isStale atomic.Bool
	options := replica.DrainOptions{IsOwnShardOnly: !isOnCluster, RefusesDetached: true}
	if !isOnCluster && x.settings.GetStaleReads() != settings.StaleReadsNever {
		options.ObserveIncomplete = func() { isStale.Store(true) }
	}
	if err := x.waitForQueue(ctx, table, options); err != nil || !isStale.Load() {
		return err
	}
	x.config.Logger.Warn("a FREEZE can lack queued inserts, because another shard can have lost them in a forced restore", "table", ddl.GetName(table).String())
	if x.result.Stale = true; x.session.OnStart != nil {
		x.session.OnStart(true)
	}
	return nil
}

// executeAfterDeliveries runs a statement of the catalog, once the queues have delivered the inserts that it concerns.
func (e *Engine) executeAfterDeliveries(ctx context.Context, statement *ddl.AfterArchives, database string) error {
	for attemptCounts := map[string]int{}; ; {
		err := e.config.Catalog.Execute(ctx, statement, database)
		needed, isNeeded := errors.AsType[*ddl.QueueDrainNeededError](err)
		if !isNeeded {
			return err
		}
		if attemptCounts[needed.Table.UUID]++; attemptCounts[needed.Table.UUID] > maximumArchiveAttempts {
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, and other statements keep changing that table", err)
		}
		if statement.DrainedVersions[needed.Table.UUID], err = e.drainQueues(ctx, needed); err != nil {
			e.releaseSeal(needed.Table.UUID, needed.SealedPartitionIDs)
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %v, which needs every shard: %v", needed, err)
		}
	}
}

// drainQueues returns an element of ddl.AfterArchives.DrainedVersions.
func (e *Engine) drainQueues(ctx context.Context, needed *ddl.QueueDrainNeededError) (_ uint64, err error) {
	table := needed.Table
	if needed.EnablesQueue {
		if err := e.config.Catalog.Execute(ctx, &ddl.SetQueueState{TableUUID: table.UUID, State: schema.QueuePresent}, ""); errcode.Is(err, errcode.Unfinished) {
			return 0, errors.New("the catalog or a shard has not confirmed it") // The advice of that code is not for the client's statement.
		} else if err != nil {
			return 0, err
		}
		if table, err = e.findDefinition(table.UUID); err != nil {
			return 0, err
		}
	}
	// The first drain precedes the seal, which would stop the loaders for as long as a shard is down.
	err = e.waitForQueue(ctx, table, replica.DrainOptions{MinimumVersion: table.Version})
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

// prepareExpiry precedes a statement that removes the expired rows of every acknowledged insert. No search for those sees a queued insert, and
// a retry that overtook its delivery would be stored as a later one.
func (x *execution) prepareExpiry(ctx context.Context, table *schema.Table) error {
	drainContext, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	if err := x.waitForQueue(drainContext, table, replica.DrainOptions{}); err != nil {
		return errcode.New(errcode.TableIsReadOnly, "no row has expired, because the insert queues of %s must first be delivered: %v", ddl.GetName(table), err)
	}
	return x.archiveRollups(ctx, table)
}

// removeDisabledQueue follows an ALTER. If that has disabled the insert queue, it waits for the last deliveries, after which no read or
// statement looks for queued inserts.
func (x *execution) removeDisabledQueue(ctx context.Context, alter *sql.AlterTable) error {
	if !slices.ContainsFunc(alter.Commands, func(command sql.AlterCommand) bool {
		return slices.ContainsFunc(command.Settings, func(setting sql.Setting) bool { return setting.Name == schema.InsertQueueSetting })
	}) {
		return nil
	}
	table, err := x.config.Catalog.GetState().Resolve(x.qualify(alter.Table))
	// Before version 5, a node of the previous release can still queue inserts.
	if err != nil || table.RequestsInsertQueue() || table.GetQueueState() == schema.QueueAbsent || x.config.Host.GetFormatVersion() < clusterformat.Version5 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, x.getDDLTimeout())
	defer cancel()
	// Salvage returns an insert to the queue in which it was, so reads must look there while one can return.
	if err = x.waitForQueue(ctx, table, replica.DrainOptions{MinimumVersion: table.Version, RefusesDetached: true, RefusesLostRows: true}); err == nil {
		err = x.config.Catalog.Execute(ctx, &ddl.SetQueueState{TableUUID: table.UUID, State: schema.QueueAbsent, DrainedVersion: table.Version}, "")
	}
	if err != nil {
		return errcode.New(errcode.Unfinished, "table %s queues no further insert, but its reads still look for queued ones until the statement is repeated: %v", ddl.GetName(table), err)
	}
	return nil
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
