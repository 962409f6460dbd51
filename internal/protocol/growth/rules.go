package growth

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// AddShards gives table, which has the version of its new entry, shardCount shards.
//
// mayFollowAbandonedGrowth records one growth for each added shard. The homes of a token then include the one that any other count
// has given it, so salvage and retries find the rows that such a shard returns. The present home is the same.
func AddShards(table *schema.Table, shardCount int, mayFollowAbandonedGrowth bool) {
	table.Growths = append(slices.Clip(table.Growths), schema.Growth{Version: table.Version, PreviousShardCount: table.ShardCount})
	for count := table.ShardCount + 1; mayFollowAbandonedGrowth && count < shardCount; count++ {
		table.Growths = append(table.Growths, schema.Growth{Version: table.Version, PreviousShardCount: count})
	}
	table.ShardCount, table.FenceVersion = shardCount, table.Version
}

// GetStartVersion returns the version that one of the original shards of table must have logged before shard takes an insert, or 0.
// A query that was planned without shard reads that one, and so fails at the fence instead of missing the insert.
func GetStartVersion(table *schema.Table, shard int) (version uint64) {
	for _, growth := range table.Growths {
		if shard > growth.PreviousShardCount {
			version = growth.Version
		}
	}
	return version
}

// HasBegun reports whether the shard that has answered with selection knows an earlier attempt of the insert.
// A former home that does decides the insert, and no later home is asked.
func HasBegun(selection insertion.Selection) bool {
	return len(selection.SavedPartitions)+len(selection.ExpiredPartitions)+len(selection.CountedPartitions) > 0 || selection.MayBeCounted
}

// MayWriteInFormerHome reports whether a former home may write the partitions that selection asks for. While it has
// other rows of the insert, it has never answered that it lacks the insert.
func MayWriteInFormerHome(selection insertion.Selection) bool {
	return len(selection.SavedPartitions) > 0
}

// ListOtherHomes returns the other homes of a block in a file of shard. It returns nil unless block has a token of which shard is a home.
func ListOtherHomes(table *schema.Table, shard int, block manifest.Block) []int {
	if table.Growths == nil || identity.GetKind(block) != identity.Token {
		return nil
	}
	homes := FindHomes(table, block.ID).ListShards()
	if index := slices.Index(homes, shard); index >= 0 && len(homes) > 1 {
		return slices.Delete(homes, index, index+1)
	}
	return nil
}

// IsMovedInsert reports whether another home can have an attempt of block, which files of shard have: a later one its retry, and an
// earlier one what an operator has returned from files. versions has the table version of each partition, from before any replay.
//
// Only an insert that names its shard is written whole to a former home after its token has left, and its retries name that shard too.
func IsMovedInsert(table *schema.Table, shard int, block manifest.Block, versions []uint64) bool {
	others := ListOtherHomes(table, shard, block)
	index := slices.IndexFunc(others, func(home int) bool { return home > shard })
	if index < 0 {
		return others != nil
	}
	isWhole := len(versions) == int(block.PartitionCount) && slices.Min(versions) == slices.Max(versions)
	return !isWhole || versions[0] < GetStartVersion(table, others[index])
}

// RecordOperations updates table for operations, which the catalog has just added to it.
func RecordOperations(table *schema.Table, operations []manifest.PartitionOperation) {
	for _, operation := range operations {
		if table.Growths != nil && operation.Kind == manifest.DropPartition {
			table.LastDropVersion = operation.Version
		}
	}
}

// CheckRead refuses to read a shard that has logged the definition logged, for a query that was planned with another last drop.
// After a drop or a forced restore, the retry of a token goes to its present home, so the query could otherwise count it in two shards.
func CheckRead(plannedDropVersion uint64, logged *schema.Table) error {
	switch {
	case plannedDropVersion < logged.LastDropVersion:
		return errcode.New(errcode.MetadataMismatch, "the query was planned before the drop of a partition, or the forced restore, at version %d of table %s; retry the query",
			logged.LastDropVersion, logged.GetQualifiedName())
	case plannedDropVersion > logged.LastDropVersion:
		return errcode.New(errcode.AllReplicasAreStale, "the replica has not logged the drop of a partition, or the forced restore, at version %d of table %s",
			plannedDropVersion, logged.GetQualifiedName())
	}
	return nil
}

// CheckStaleRead refuses a stale read of several shards from a replica whose history lacks a loss that table has recorded.
// It can have a token that another home has stored since, or offsets of a stream that has moved.
func CheckStaleRead(state *manifest.Manifest, table *manifest.Table) error {
	if table != nil && state.LacksRecordedLoss(table) {
		return errcode.New(errcode.AllReplicasAreStale, "the replica lacks a forced restore of its shard, which has reached position %s, so it can have rows that another shard has stored again",
			table.LossPosition)
	}
	return nil
}
