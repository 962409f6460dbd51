package ingest

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// identity is what a shard knows an insert by. journal/insert-identity.md explains why an insert can have several.
type identity struct {
	blockID     schema.BlockID
	contentHash schema.ContentHash
	window      manifest.Window // Zero for a permanent identity.
	// isFirstChoice marks a block ID that different inserts without a token can share. Only the first of them takes it,
	// also after the window, so that the retry of another one reaches the same alternative as its first attempt.
	isFirstChoice bool
}

// identityKind says what the block ID of an insert derives from.
type identityKind uint8

const (
	randomIdentity identityKind = iota
	tokenIdentity
	contentIdentity
)

// selectIdentityKind sets the kind and the window of the insert's identity.
func (i *Insert) selectIdentityKind() {
	seconds, insertCount := i.table.GetDeduplicationWindow()
	switch window := (manifest.Window{Seconds: seconds, Count: insertCount}); {
	case i.options.Token != "":
		i.identityKind = tokenIdentity
	case i.options.Deduplicate && window != manifest.Window{}:
		i.identityKind, i.window = contentIdentity, window
	case i.options.FallbackToken != "":
		i.identityKind = tokenIdentity
	}
}

// HashInput returns the reader from which to decode data, in a format whose bytes determine its values. The hash of
// those bytes tells a retry from another insert if they differ only in fields that the table lacked at the first attempt.
func (i *Insert) HashInput(data io.Reader) io.Reader {
	if i.identityKind != contentIdentity || i.options.Columns != nil {
		return data
	}
	i.inputHasher = xxh3.New()
	return io.TeeReader(data, i.inputHasher)
}

// listIdentities returns the identities of the complete insert. It takes the first that no other insert has.
func (i *Insert) listIdentities() iter.Seq[identity] {
	switch {
	case i.identityKind == tokenIdentity, i.options.FallbackToken != "" && i.values.volatile != nil:
		return i.yieldTokenIdentities
	case i.identityKind == contentIdentity:
		return slices.Values(i.listContentIdentities())
	}
	var blockID schema.BlockID
	_, _ = rand.Read(blockID[:]) // Documented never to fail.
	return slices.Values([]identity{{blockID: blockID}})
}

// yieldTokenIdentities includes the hashes that an earlier attempt had if it skipped the fields that have become columns since.
func (i *Insert) yieldTokenIdentities(yield func(identity) bool) {
	blockID := makeTokenID(cmp.Or(i.options.Token, i.options.FallbackToken))
	for _, endID := range append([]schema.ColumnID{0}, i.values.listAddedColumns()...) {
		if !yield(identity{blockID: blockID, contentHash: i.values.sum(endID)}) {
			return
		}
	}
}

// listContentIdentities derives the block ID from the table's original columns, so that no ALTER changes it or its shard.
func (i *Insert) listContentIdentities() []identity {
	originalHash, valueHash := i.values.sumWithDefaults(i.table.Deduplication.FirstAddedColumnID), i.values.sumWithDefaults(0)
	hashes, alternativeHash := []schema.ContentHash{valueHash}, valueHash
	if i.inputHasher != nil && (i.hasSkippedField || valueHash != originalHash) {
		alternativeHash = combineHashes(originalHash, i.inputHasher.Sum128().Bytes())
		hashes = append(hashes, alternativeHash)
		if i.hasSkippedField {
			slices.Reverse(hashes)
		}
	}
	var identities []identity
	for _, hash := range hashes {
		identities = append(identities, identity{blockID: makeContentID(originalHash), contentHash: hash, window: i.window, isFirstChoice: true})
	}
	alternativeID := makeContentID(combineHashes(originalHash, alternativeHash))
	return append(identities, identity{blockID: alternativeID, contentHash: alternativeHash, window: i.window})
}

// Block IDs are stored, so these functions must never change. The prefixes keep a token from colliding with a content hash.

func makeTokenID(token string) schema.BlockID { return xxh3.HashString128("token:" + token).Bytes() }

func makeContentID(hash schema.ContentHash) schema.BlockID {
	return xxh3.HashString128("content:" + string(hash[:])).Bytes()
}

func combineHashes(first, second schema.ContentHash) schema.ContentHash {
	return xxh3.Hash128(slices.Concat(first[:], second[:])).Bytes()
}

// selectShard must never change: a retry has to reach the shard that remembers its block ID.
func selectShard(blockID schema.BlockID, shardCount int) int {
	return int(binary.LittleEndian.Uint64(blockID[:])%uint64(shardCount)) + 1
}
