package engine

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// waitForQueue returns once the inserts that were queued before the call are in their homes.
func (e *Engine) waitForQueue(ctx context.Context, table *schema.Table, options replica.DrainOptions) error {
	if err := e.checkShardCount(table); err != nil && table.HasInsertQueue() && !options.SkipsUnavailable {
		return err
	}
	return e.config.Host.DrainQueues(ctx, table, options)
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
