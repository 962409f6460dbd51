// Package insertqueue holds the rules by which an insert with a token waits in another shard while its home is down or slow.
// It performs no I/O.
//
// A queued insert is an ordinary insert into the same table, in hidden partitions (manifest.MakeQueuedPartition) and under another
// block ID. So it is saved, restored and salvaged like any other, and the drops that its shard logs remove it. The leader of that shard
// delivers it, and then removes it. Only the home deduplicates, so any number of copies and deliveries add the rows once.
//
//	placement.go  where an insert is queued, and under which ID
//	health.go     when a node bypasses a home
//	throughput.go what a leader reports for that decision
//	delivery.go   what a leader delivers, and when it may remove that. replay.Destination converts the inserts.
//	reads.go      whether the snapshots of a query can lack a queued insert
package insertqueue

import (
	"encoding/binary"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxQueueShardCount bounds the shards that share the inserts of one home, and so the deliveries that a shard reports to each query.
const maxQueueShardCount = 16

// ListQueueShards returns the shards that can queue blockID for home, in the order of preference. The attempts of one token normally
// meet in the first, which then answers a duplicate at once. No rule depends on that.
func ListQueueShards(blockID schema.BlockID, home, shardCount int) []int {
	shards := make([]int, min(shardCount-1, maxQueueShardCount))
	for index := range shards {
		offset := (int(binary.LittleEndian.Uint32(blockID[12:])>>1) + index) % len(shards)
		shards[index] = (home+offset)%shardCount + 1
	}
	return shards
}

// ListDeliveringShards returns the shards that can have queued inserts for home, or for any home if that is 0. backlogHome is the
// argument of SelectBacklogs that finds those inserts: after ADD SHARDS, one can be queued for another home of its token.
func ListDeliveringShards(table *schema.Table, home int) (shards []int, backlogHome int) {
	switch {
	case !table.HasInsertQueue() || home > table.ShardCount:
		return nil, home
	case home != 0 && table.Growths == nil:
		return ListQueueShards(schema.BlockID{}, home, table.ShardCount), home
	}
	for index := range table.ShardCount {
		shards = append(shards, index+1)
	}
	return shards, 0
}

// CanQueuePartition reports whether a shard at exactly the version of table may queue rows of a partition. Only the home can refuse the
// retry of detached rows, and a seal precedes a detach. The IDs of the queued and the rejected rows must be valid too.
func CanQueuePartition(table *schema.Table, home int, partitionID string) bool {
	return table.DetachVersions.Get(partitionID) == 0 && !table.Seal.Contains(partitionID) &&
		manifest.IsValidPartitionID(manifest.MakeQueuedPartition(home, partitionID)) && manifest.IsValidPartitionID(manifest.MakeRejectedPartition(partitionID))
}

// MaskID converts between the block ID of a token and that of its queued copy, which no lookup of the token may find.
// It is its own inverse. The result is stored, so it must never change.
func MaskID(blockID schema.BlockID) schema.BlockID {
	for index, mask := range []byte("the insert queue") {
		blockID[index] ^= mask
	}
	return blockID
}
