// Package backup holds the rules of BACKUP and RESTORE. It performs no I/O. docs/backups.md lists the rules, and
// journal/backups.md the alternatives.
//
// A backup has the part files and the consumed offsets of each shard at one table version. A restore logs each file in a new table as one
// insert, under a block ID of its own. The insert records stay in the files, and manifest.IndexParts makes every replica read them before a
// client can insert. So no rule of deduplication decides which rows return.
package backup

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// MakePartBlock returns the block under which the table with tableUUID logs the part at partIndex in the list of a shard. A repeat,
// also by another replica, is a duplicate.
func MakePartBlock(tableUUID string, partIndex int) manifest.Block {
	id := xxh3.HashString128(fmt.Sprintf("restore:%s:%d", tableUUID, partIndex)).Bytes()
	content := xxh3.Hash128(id[:]).Bytes()
	return manifest.Block{ID: id, IsReplayed: true, BlockIdentity: manifest.BlockIdentity{ContentHash: content, PartitionCount: 1}}
}

// MakeOffsetBlock returns the batch without rows that consumes offsets in a restored table.
func MakeOffsetBlock(offsets schema.StreamRange) manifest.Block {
	return manifest.Block{ID: stream.MakeBlockID(offsets), IsFromFile: true, IsReplayed: true, BlockIdentity: manifest.BlockIdentity{Stream: offsets}}
}
