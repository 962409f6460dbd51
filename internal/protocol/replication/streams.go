package replication

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// GetStreamShard returns what the replica has applied about streams. It is valid until the next event.
func (g *Group) GetStreamShard() stream.Shard { return stream.Shard{State: g.manifest, Table: g.table} }

// DescribeStreams returns the unconfirmed state of the streams at a leader, or nil.
func (g *Group) DescribeStreams(selector stream.Selector) *stream.Snapshot {
	if g.leadership == nil {
		return nil
	}
	snapshot := g.GetStreamShard().TakeSnapshot(selector, g.leadership.tickets.GetSourceEndOffsets())
	if snapshot != nil {
		snapshot.MayLackRows = g.maySalvageRows()
		snapshot.NeedsLossRecord = g.doStreamsNeedLossRecord()
	}
	return snapshot
}

// doStreamsNeedLossRecord is false before the format version in which such a record fences reads. g.table is not nil.
func (g *Group) doStreamsNeedLossRecord() bool {
	return g.config.FormatVersion.Get() >= clusterformat.Version5 && g.GetStreamShard().NeedsLossRecord()
}

// doubledRowsCache has the result of stream.Shard.MayHaveDoubledRows, which visits every stream, and which no batch changes.
type doubledRowsCache struct {
	table    *manifest.Table
	version  uint64 // Of the manifest.
	mayExist bool
}

// mayHaveDoubledRows runs on a leader.
func (g *Group) mayHaveDoubledRows() bool {
	cache := &g.leadership.doubledRows
	if cache.table != g.table || cache.version != g.manifest.Version {
		*cache = doubledRowsCache{table: g.table, version: g.manifest.Version, mayExist: g.GetStreamShard().MayHaveDoubledRows()}
	}
	return cache.mayExist
}

// maySalvageRows reports whether a replica has files to salvage, or has not journaled the last forced epoch start.
func (g *Group) maySalvageRows() bool {
	forcedIndex := g.manifest.GetForcedIndex()
	for replica := range g.leadership.followers {
		follower := &g.leadership.followers[replica]
		if follower.known.Journaled < forcedIndex || g.isResponsive(replica) && follower.report.SalvageCount > 0 {
			return true
		}
	}
	return false
}

// addStreamRecovery returns the change to log in place of change, the next one toward the catalog's table.
func (g *Group) addStreamRecovery(change *manifest.Change) *manifest.Change {
	if g.config.FormatVersion.Get() < clusterformat.Version4 { // No stream exists yet.
		return change
	}
	if g.manifest.NeedsInspection() {
		adoption, isLast := g.indexing.inspection.Batches.PlanAdoption(g.manifest, g.table, max(g.config.Limits.MaxBatchBytes/4, 1))
		if !isLast {
			return adoption
		}
		change.Consumed, change.PartialBatches = adoption.Consumed, adoption.PartialBatches
	}
	change.StreamPause = stream.PlanPause(g.manifest, g.table, change, g.MayLackDrops())
	return change
}
