// Package identity decides what an insert is known by, which shard it goes to, and whether that shard has it already.
// It performs no I/O.
//
// The Kind of an insert selects the rules. A random ID or a token names one insert for as long as its rows exist, so
// this package decides it alone. An ID from the content is shared by all equal inserts, and package window selects those
// records that belong to the same one. A feature that cannot keep those rules refuses Content.
package identity

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Kind says what the block ID of an insert derives from.
type Kind uint8

// The kinds.
const (
	Random  Kind = iota // Only the node that took the insert can repeat it.
	Token               // The client has named the insert.
	Content             // An equal insert within a window is a retry.
	Stream              // The client has named a stream and offsets. Package stream adds its rules to those of a token.
)

// GetKind returns the kind of a block that a client has sent, or that was read from a file.
func GetKind(block manifest.Block) Kind {
	switch {
	case !block.Stream.IsZero():
		return Stream
	case block.Window != manifest.Window{} || block.HasContentID() || block.TokenID != schema.BlockID{}:
		return Content
	case block.ContentHash == schema.ContentHash{}:
		return Random
	}
	return Token
}

// MayHaveFallbackTokenID reports whether the ID of block can be that of an insert_fallback_token. 9e569eb did not record the kind of a token.
func MayHaveFallbackTokenID(block manifest.Block) bool {
	return GetKind(block) == Token && (block.Keys.RequestID != schema.BlockID{} || block.Keys == schema.InsertKeys{})
}

// MakeTokenID returns the block ID of token. It is stored, so it must never change. The prefix keeps a token from
// colliding with a content hash.
func MakeTokenID(token string) schema.BlockID { return xxh3.HashString128("token:" + token).Bytes() }

// SelectShard returns the shard, from 1, of an insert that names none. It must never change: a retry has to reach the
// shard that remembers its block ID.
func SelectShard(routingID schema.BlockID, shardCount int) int {
	return int(binary.LittleEndian.Uint64(routingID[:])%uint64(shardCount)) + 1
}
