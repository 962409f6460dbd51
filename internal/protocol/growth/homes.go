// Package growth holds the rules of a table that has got more shards. It performs no I/O.
//
// No row moves. Each growth gives a share of the tokens a new home among the added shards, and the earlier homes of such a
// token keep the rows that they have. The entry of a growth is a fence, so a shard that answers a request of a later version
// commits no insert that was planned before it. From then on a former home begins no insert of a moved token. Its answer
// that it lacks one therefore stays true, and a writer that has this answer from each former home can use the present home.
//
// Only files can return an insert to a home without those lookups. IsMovedInsert finds them, and they are never written without an operator.
package growth

import (
	"encoding/binary"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// Homes are the shards, from 1, that can have the rows of a token.
type Homes struct {
	// Former is ascending, and nil for a token that has never moved. A writer must find the token absent in each.
	Former []int
	// Present is above all of Former. It takes the token if it is new.
	Present int
}

// ListShards returns Former and Present.
func (h Homes) ListShards() []int { return append(slices.Clip(h.Former), h.Present) }

// FindHomes returns the homes of the token with blockID, for an insert that names no shard. The result must never change.
func FindHomes(table *schema.Table, blockID schema.BlockID) Homes {
	originalCount := table.GetOriginalShardCount()
	homes := Homes{Present: identity.SelectShard(blockID, originalCount)}
	for index := range table.Growths {
		if shard := computeJumpHash(blockID, getShardCountAfter(table, index)) + 1; shard > table.Growths[index].PreviousShardCount {
			homes.Former, homes.Present = append(homes.Former, homes.Present), shard
		}
	}
	return homes
}

// getShardCountAfter returns the shard count that table.Growths[index] has set.
func getShardCountAfter(table *schema.Table, index int) int {
	if index+1 < len(table.Growths) {
		return table.Growths[index+1].PreviousShardCount
	}
	return table.ShardCount
}

// computeJumpHash returns a uniform bucket from 0, which a greater bucketCount either keeps or replaces by an added one. It is
// the jump consistent hash of Lamping and Veach, in integers. Its key is the half of blockID that identity.SelectShard does not read.
func computeJumpHash(blockID schema.BlockID, bucketCount int) int {
	key, bucket := binary.LittleEndian.Uint64(blockID[8:]), uint64(0)
	for next := uint64(0); next < uint64(bucketCount); next = (bucket + 1) << 31 / (key>>33 + 1) {
		bucket, key = next, key*2862933555777941757+1
	}
	return int(bucket)
}
