package ingest

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// identity is what a shard knows an insert by. journal/insert-identity.md explains why an insert can have several.
type identity struct {
	blockID     schema.BlockID
	contentHash schema.ContentHash
	aliasID     schema.BlockID  // Zero, or see manifest.BlockIdentity.HasAlias.
	window      manifest.Window // Zero for a permanent identity.
	routingID   schema.BlockID  // Selects the shard. All identities of an insert have the same.
	// isLookup marks the identity that an attempt had under another definition. It applies only if the shard has rows of it.
	isLookup bool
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
func (i *Insert) HashInput(data io.Reader, options *format.ReaderOptions) io.Reader {
	if i.identityKind != contentIdentity || i.options.Columns != nil {
		return data
	}
	i.inputHasher = xxh3.New()
	// These options can change the values of an added column alone.
	_, _ = fmt.Fprintf(i.inputHasher, "%d %t\n", options.DateOrder, options.SkipNestedObjects) // A hasher never fails.
	return io.TeeReader(data, i.inputHasher)
}

// listIdentities returns the identities of the complete insert. The first that applies decides the outcome.
func (i *Insert) listIdentities() iter.Seq[identity] {
	switch {
	case i.identityKind == tokenIdentity, i.options.FallbackToken != "" && i.values.volatile != nil:
		return i.yieldTokenIdentities
	case i.identityKind == contentIdentity:
		return slices.Values(i.listContentIdentities())
	}
	var blockID schema.BlockID
	_, _ = rand.Read(blockID[:]) // Documented never to fail.
	return slices.Values([]identity{{blockID: blockID, routingID: blockID}})
}

// yieldTokenIdentities includes the hashes that an earlier attempt had if it skipped the fields that have become columns since.
func (i *Insert) yieldTokenIdentities(yield func(identity) bool) {
	blockID := makeTokenID(cmp.Or(i.options.Token, i.options.FallbackToken))
	for _, endID := range append([]schema.ColumnID{0}, i.values.listAddedColumns()...) {
		if !yield(identity{blockID: blockID, routingID: blockID, contentHash: i.values.sum(endID)}) {
			return
		}
	}
}

// listContentIdentities identifies an insert by its values, or by its bytes if a field was skipped. That choice never depends
// on other inserts. The table's original columns select the shard, so that no ALTER changes it.
func (i *Insert) listContentIdentities() []identity {
	deduplication := &i.table.Deduplication
	originalHash := i.values.sumWithDefaults(deduplication.FirstAddedColumnID)
	makeContentIdentity := func(hash schema.ContentHash) identity {
		return identity{blockID: makeContentID(hash), routingID: makeContentID(originalHash), contentHash: hash, window: i.window}
	}
	current := makeContentIdentity(i.values.sumWithDefaults(0))
	if i.inputHasher == nil {
		return []identity{current}
	}
	previous := makeContentIdentity(combineHashes(originalHash, i.inputHasher.Sum128().Bytes()))
	mayHavePrevious := deduplication.FirstAddedColumnID != 0 // A skipped field can have become a column.
	if i.hasSkippedField {
		// The field can have been a column, and a table from before FollowsEngine has inserts that only their values identify.
		current, previous = previous, current
		mayHavePrevious = len(deduplication.DroppedColumns) > 0 || !deduplication.FollowsEngine
	}
	if !mayHavePrevious {
		return []identity{current}
	}
	previous.isLookup = true
	if i.hasSkippedField {
		return []identity{previous, current}
	}
	// The alias recognizes an earlier attempt that returns from a backup or a lost replica. It can cover only some
	// partitions, so the ID itself is looked up first.
	current.aliasID = previous.blockID
	existing := current
	existing.isLookup = true
	return []identity{existing, previous, current}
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
