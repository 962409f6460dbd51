package engine

import (
	"context"

	"lodestone.example/lodestone.git/internal/statements/query"
)

// shardRow holds the number of a shard.
type shardRow = *tableItem[int]

func (e *Engine) listShards(ctx context.Context, request query.VirtualRead) (rows []shardRow, err error) {
	state, err := e.config.Catalog.GetListableState(ctx)
	for _, table := range state.ListStoredTables() {
		for shard := 1; shard <= table.ShardCount && matchesTable(request, table); shard++ {
			rows = append(rows, &tableItem[int]{table, shard})
		}
	}
	return rows, err
}

func getShardState(row shardRow) string {
	switch {
	case row.item > row.table.CountJoinedShards():
		return "joining"
	case row.table.IsShardOpen(row.item):
		return "open"
	}
	return "closed"
}

func (e *Engine) defineShards() *query.VirtualTable {
	return newVirtualTable(e.listShards, prependTableColumns([]rowColumn[shardRow]{
		uint32Column("shard", func(r shardRow) int { return r.item }),
		stringColumn("state", getShardState),
		flagColumn("is_home", func(r shardRow) bool { return r.item <= r.table.GetHomeCount() }),
	})...)
}
