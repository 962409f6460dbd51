package contentid

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	fenceChecksPerWindow = 60
	// maxFenceCheckSeconds is the longest interval between two checks of a table.
	maxFenceCheckSeconds = 60
	fenceCheckTimeout    = 20 * time.Second
)

// windowFence names the last change of a table's columns, and the window that must pass after it. See window.IsFenceInWindow.
type windowFence struct {
	fenceVersion uint64
	window       manifest.Window
}

// WatchFences records in the catalog each table in whose shards no insert from before the fence is within the window.
// It runs until ctx ends.
func (s *Service) WatchFences(ctx context.Context) {
	for tickCount := uint64(1); wait.Sleep(ctx, time.Second); tickCount++ {
		for _, table := range s.config.Catalog.ListTables() {
			window, intervalSeconds := GetWindow(table), uint64(maxFenceCheckSeconds)
			if window.Seconds != 0 {
				intervalSeconds = min(max(window.Seconds/fenceChecksPerWindow, 1), intervalSeconds)
			}
			if tickCount%intervalSeconds != 0 || window == (manifest.Window{}) || !s.needsFenceRecord(table) {
				continue
			}
			ctx, cancel := context.WithTimeout(ctx, fenceCheckTimeout)
			if s.checkFenceInShards(ctx, table) {
				_ = s.config.Catalog.RecordPassedFence(ctx, table) // The next check repeats what has failed.
			}
			cancel()
		}
	}
}

// needsFenceRecord reports whether the record ends lookups in other shards, the upgrade barrier, or the refusal of an ALTER.
func (s *Service) needsFenceRecord(table *schema.Table) bool {
	return (table.Deduplication.HasChangedColumns() || len(table.Deduplication.EarlierColumns) >= schema.MaxEarlierDefinitionCount || s.hasUpgradeBarrier(table)) && !s.isFenceRecorded(table)
}

// isFenceRecorded reports whether the catalog says that all shards have passed the fence of table.
func (s *Service) isFenceRecorded(table *schema.Table) bool {
	return s.config.Catalog != nil && s.config.Catalog.GetPassedFenceVersion(table.UUID) >= max(table.FenceVersion, 1)
}

// recordPassedFence takes a request whose shard has no insert from before the fence within the window of the request.
func (s *Service) recordPassedFence(request *insertid.Request) {
	if window := GetWindow(request.Table); request.Window == window {
		s.passedFences.Store(request.GetGroup(), windowFence{request.Table.FenceVersion, window})
	}
}

// hasPassedFence reports whether every insert from before the fence is known to have left the window in a shard.
func (s *Service) hasPassedFence(table *schema.Table, shardNumber int) bool {
	passedFence, _ := s.passedFences.Load(manifest.GroupID{Table: table.UUID, Shard: shardNumber})
	return passedFence == windowFence{table.FenceVersion, GetWindow(table)} || s.isFenceRecorded(table)
}

// checkFenceInShards reports whether every shard of table answers, or has answered, that it has passed the fence.
func (s *Service) checkFenceInShards(ctx context.Context, table *schema.Table) bool {
	for shardNumber := 1; shardNumber <= table.ShardCount; shardNumber++ {
		if !s.hasPassedFence(table, shardNumber) {
			s.runLookup(ctx, &lookup{Request: insertid.Request{Table: table, Shard: shardNumber, Identity: insertid.Identity{Window: GetWindow(table)}}})
		}
		if !s.hasPassedFence(table, shardNumber) {
			return false
		}
	}
	return true
}
