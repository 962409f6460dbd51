package ingest

import (
	"cmp"
	"crypto/rand"
	"hash"
	"iter"
	"math"
	mathrand "math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// identity is what a shard knows an insert by. journal/insert-identity.md explains why an insert can have several.
type identity struct {
	blockID     schema.BlockID
	contentHash schema.ContentHash
	aliasID     schema.BlockID  // Zero, or see manifest.BlockIdentity.HasAlias.
	window      manifest.Window // Zero for a permanent identity.
	routingID   schema.BlockID  // Selects the shard. All identities of an insert have the same.
	keys        schema.InsertKeys
	tokenID     schema.BlockID // See manifest.Block.
	// isLookup marks the identity that an attempt had under another definition. It applies only if the shard has rows of it.
	isLookup        bool
	isPositional    bool // See manifest.Block.
	precedesFence   bool // The lookup can find only an insert from before the shard's fence. See window.IsFenceInWindow.
	isRequest       bool // The lookup is that of a FallbackToken.
	isEarlierToken  bool // The lookup is one of listEarlierTokenLookups.
	isLegacy        bool // The lookup is one of listLegacyLookups.
	hasEarlierScope bool // The lookup has a scope or defaults from before an ALTER, and so an alias of its own.
	// omitsAddedColumns marks a token identity whose match proves nothing about those columns. Nothing is written under it.
	omitsAddedColumns bool
}

// addID gives the identity a further block ID, unless it has three.
func (content *identity) addID(blockID schema.BlockID) {
	if content.aliasID == (schema.BlockID{}) {
		content.aliasID = blockID
	} else {
		content.keys.RequestID = cmp.Or(content.keys.RequestID, blockID)
	}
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

func (i *Insert) getToken() string { return cmp.Or(i.options.Token, i.options.FallbackToken) }

// mayRepeatRequest reports whether an earlier attempt can have had the FallbackToken.
func (i *Insert) mayRepeatRequest() bool {
	return i.options.FallbackToken != "" && !i.options.IsFallbackTokenUnused
}

func (i *Insert) hasTokenIdentity() bool {
	return i.identityKind == tokenIdentity || i.options.FallbackToken != "" && (i.values.volatile != nil || i.input.hasVolatileValue)
}

// listIdentities returns the identities of the complete insert. The first that applies decides the outcome.
func (i *Insert) listIdentities() iter.Seq[identity] {
	switch {
	case i.hasTokenIdentity():
		return i.yieldTokenIdentities
	case i.identityKind == contentIdentity:
		return slices.Values(i.listTokenlessIdentities())
	}
	var blockID schema.BlockID
	_, _ = rand.Read(blockID[:]) // Documented never to fail.
	return slices.Values([]identity{{blockID: blockID, routingID: blockID}})
}

// yieldTokenIdentities begins with the identity that matches an attempt with the same values or input. The others match only
// a record that has no hash of its input, of an attempt with unsorted maps, or skipped fields that have become columns.
func (i *Insert) yieldTokenIdentities(yield func(identity) bool) {
	blockID, valueHash := insertidentity.MakeTokenID(i.getToken()), i.values.sum(0)
	inputHash := i.input.computeHash()
	if i.options.Token == "" && i.input.hasVolatileValue { // A FallbackToken names the attempts of one request.
		inputHash = i.input.computeTextHash()
	}
	keys := i.computeKeys(i.getToken(), inputHash)
	if i.identityKind == contentIdentity && !i.input.hasVolatileValue { // Without its volatile defaults, a retry has IDs from both whole hashes.
		keys.RequestID = schema.BlockID(inputHash.JoinInputHash(valueHash))
	}
	makeTokenIdentity := func(inputHash schema.ContentHash) identity {
		return identity{blockID: blockID, routingID: blockID, contentHash: valueHash.JoinInputHash(inputHash), keys: keys, isPositional: i.canMisalignRetry()}
	}
	if !yield(makeTokenIdentity(inputHash)) {
		return
	}
	var endIDs []schema.ColumnID
	if i.unsortedValues != nil {
		endIDs = append(endIDs, 0)
	}
	if i.options.Columns == nil && i.input.hasNames {
		endIDs = append(endIDs, i.values.listAddedColumns(i.values.supplied)...)
	}
	for _, endID := range endIDs {
		older := makeTokenIdentity(cmp.Or(i.unsortedValues, i.values).sum(endID))
		if older.omitsAddedColumns = endID != 0; !yield(older) {
			return
		}
	}
}

// listContentIdentities identifies an insert by its values and skippedValues, or by its bytes if a field was skipped and that is nil.
// That choice never depends on other inserts. The alias depends on no definition. The table's original columns select the shard.
func (i *Insert) listContentIdentities(values *valueHasher, skippedValues hash.Hash) []identity {
	deduplication := &i.table.Deduplication
	originalHash := values.sumWithDefaults(deduplication.FirstAddedColumnID)
	var aliasID schema.BlockID
	if inputHash := i.input.computeHash(); inputHash != (schema.ContentHash{}) {
		if values.hasVaryingDefault {
			inputHash = values.addDefaultsHash(inputHash)
		}
		aliasID = schema.MakeContentID(inputHash)
	}
	keys := i.computeKeys("", i.input.computeHash())
	keys.OriginID = max(mathrand.Uint64(), 1)
	makeContentIdentity := func(hash schema.ContentHash) identity {
		return identity{
			blockID: schema.MakeContentID(hash), aliasID: aliasID, routingID: schema.MakeContentID(originalHash), contentHash: hash,
			window: i.window, keys: keys, isPositional: i.canMisalignRetry(),
		}
	}
	if skippedValues != nil {
		keys.ValueDigest = computeDigest("", skippedValues.Sum(keys.ValueDigest[:]))
		return []identity{makeContentIdentity(combineHashes(values.sumWithDefaults(0), schema.ContentHash(skippedValues.Sum(nil))))}
	}
	current := makeContentIdentity(values.sumWithDefaults(0))
	if !i.input.canBeBlockID || !i.input.hasNames {
		return []identity{current}
	}
	// The lookups find the records that lack this alias, because they are older than it.
	previous := makeContentIdentity(combineHashes(originalHash, i.input.hasher.fast.Sum128().Bytes()))
	mayHavePrevious := deduplication.FirstAddedColumnID != 0 // A skipped field can have become a column.
	if i.hasSkippedField {
		// The field can have been a column, and a table from before FollowsEngine has inserts that only their values identify.
		current, previous = previous, current
		digest := computeDigest("", i.input.hasher.secure.Sum(keys.ValueDigest[:])) // An insert without the field must not match.
		current.keys.ValueDigest, previous.keys.ValueDigest = digest, digest
		mayHavePrevious = len(deduplication.DroppedColumns) > 0 || !deduplication.FollowsEngine
	}
	if !mayHavePrevious {
		return []identity{current}
	}
	previous.isLookup, previous.precedesFence = true, true
	return []identity{previous, current}
}

func (s *inputState) getSkippedValues() hash.Hash {
	return cmp.Or(s.skippedValues, s.skippedColumns.computeHash())
}

// listTokenlessIdentities returns the lookups of an insert that its content identifies, and then its own identity.
func (i *Insert) listTokenlessIdentities() (identities []identity) {
	contents, scopes := i.listContentIdentities(i.values, i.input.getSkippedValues()), i.listScopes(i.values, i.hasUserDefault)
	content := contents[len(contents)-1]
	if i.options.FallbackToken != "" && i.values.derived != nil { // Without a hash of the input, the supplied values confirm another attempt.
		content.keys.InputDigest = cmp.Or(content.keys.InputDigest, computeDigest(i.options.FallbackToken, content.keys.ValueDigest[:]))
	}
	current := content.applyScope(scopes[0])
	var requestID schema.BlockID
	if i.options.FallbackToken != "" { // Its attempts count once, also after the window of their content.
		request := i.makeRequestLookup(content, scopes[0])
		identities, requestID = append(identities, request), request.blockID
		if i.mayRepeatRequest() && scopes[0].isEmpty() { // An attempt can have had the same values in other bytes.
			request.blockID, request.keys, request.tokenID = content.blockID, content.keys, insertidentity.MakeTokenID(i.options.FallbackToken)
			identities = append(identities, request)
		}
	}
	identities = append(identities, i.listEarlierTokenLookups()...)
	current.addID(requestID)
	identities = append(identities, i.listLegacyLookups(contents, current, scopes[0])...)
	for _, previous := range contents[:len(contents)-1] {
		previous = previous.applyScope(scopes[0])
		previous.addID(current.blockID)
		identities = append(identities, previous)
	}
	for _, earlier := range append(column.MapSlice(scopes[1:], content.applyScope), i.listEarlierContents()...) {
		isRepeated := func(other identity) bool { return other.hasEarlierScope && other.blockID == earlier.blockID }
		if earlier.blockID == current.blockID || slices.ContainsFunc(identities, isRepeated) {
			continue
		}
		earlier.isLookup, earlier.precedesFence, earlier.hasEarlierScope = true, true, true
		earlier.addID(requestID)
		identities = append(identities, earlier)
	}
	return append(identities, current)
}

// listEarlierTokenLookups returns the lookups of an attempt that the FallbackToken identified, because it omitted a volatile default that was dropped since.
func (i *Insert) listEarlierTokenLookups() []identity {
	if !i.mayRepeatRequest() || len(i.table.Deduplication.DroppedColumns) == 0 {
		return nil
	}
	for lookup := range i.yieldTokenIdentities {
		lookup.isLookup, lookup.isEarlierToken = true, true
		return []identity{lookup} // It conflicts with each record that only a later identity matches.
	}
	return nil
}

// makeRequestLookup returns the lookup of the attempts with the FallbackToken and the input of content. A token never hides other rows.
func (i *Insert) makeRequestLookup(content identity, scope insertScope) identity {
	hasDroppedScope := i.table.Deduplication.HasDroppedSessionDefault || i.table.Deduplication.EarlierColumns != nil
	if !scope.isEmpty() || hasChangedColumns(i.table) || hasDroppedScope { // The digests of another attempt can have another scope.
		content.keys.ValueDigest, content.keys.InputDigest = schema.Digest{}, schema.Digest{}
	}
	inputID := cmp.Or(content.aliasID, content.blockID)
	return identity{
		blockID:     window.MakeRequestID(insertidentity.MakeTokenID(i.options.FallbackToken), inputID),
		contentHash: content.contentHash, routingID: content.routingID, keys: content.keys, isLookup: true, isRequest: true,
		window: manifest.Window{Seconds: math.MaxUint32}, // A permanent identity would match only the first generation of the content.
	}
}

// combineHashes is part of stored block IDs, so it must never change.
func combineHashes(first, second schema.ContentHash) schema.ContentHash {
	return xxh3.Hash128(slices.Concat(first[:], second[:])).Bytes()
}
