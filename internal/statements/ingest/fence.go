package ingest

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	fenceChecksPerWindow = 60
	// maxFenceCheckSeconds is the longest interval between two checks of a table.
	maxFenceCheckSeconds = 60
)

// WatchFences calls recordPassedFence for each table in whose shards no insert from before the fence is within the window.
// It runs until ctx ends.
func (s *Service) WatchFences(ctx context.Context, listTables func() []*schema.Table, recordPassedFence func(context.Context, *schema.Table) error) {
	for tickCount := uint64(1); wait.Sleep(ctx, time.Second); tickCount++ {
		for _, table := range listTables() {
			seconds, insertCount := table.GetDeduplicationWindow()
			window, intervalSeconds := manifest.Window{Seconds: seconds, Count: insertCount}, uint64(maxFenceCheckSeconds)
			if seconds != 0 {
				intervalSeconds = min(max(seconds/fenceChecksPerWindow, 1), intervalSeconds)
			}
			if tickCount%intervalSeconds != 0 || window == (manifest.Window{}) || !s.canNeedOtherShards(table) {
				continue
			}
			ctx, cancel := context.WithTimeout(ctx, insertTimeout)
			if s.checkFenceInShards(ctx, table, window) {
				_ = recordPassedFence(ctx, table) // The next check repeats what has failed.
			}
			cancel()
		}
	}
}

// canNeedOtherShards reports whether any insert into table can have a lookup outside its own shard.
func (s *Service) canNeedOtherShards(table *schema.Table) bool {
	hasOtherIdentities := hasChangedColumns(table) || hasMapColumn(table.Columns) || hasVolatileDefault(table)
	return table.ShardCount > 1 && hasOtherIdentities && !s.isFenceRecorded(table)
}

// isFenceRecorded reports whether the catalog says that all shards have passed the fence of table.
func (s *Service) isFenceRecorded(table *schema.Table) bool {
	return s.getPassedFenceVersion(table) >= max(table.FenceVersion, 1)
}

func (s *Service) getPassedFenceVersion(table *schema.Table) uint64 {
	if s.config.GetPassedFenceVersion == nil {
		return 0
	}
	return s.config.GetPassedFenceVersion(table.UUID)
}

// checkFenceInShards reports whether every shard of table answers, or has answered, that it has passed the fence.
func (s *Service) checkFenceInShards(ctx context.Context, table *schema.Table, window manifest.Window) bool {
	for index := range table.ShardCount {
		request := &commitRequest{table: table, shard: index + 1, identity: identity{window: window}}
		if !s.hasPassedFence(request) {
			s.lookUpBlock(ctx, request)
		}
		if !s.hasPassedFence(request) {
			return false
		}
	}
	return true
}
