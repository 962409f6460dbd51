package contentid

import (
	"cmp"
	"hash"
	"math"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

var (
	errOtherInput = errcode.New(errcode.IncorrectData, "insert_fallback_token was used for the same values in other bytes, or with other skipped fields "+
		"or defaults; a retry is saved already, and a new insert needs another token")
	errEqualOlderValues = errcode.New(errcode.IncorrectData, "the table has an insert with these values from before the deduplication window, and until `lodestone upgrade finalize` "+
		"its record cannot show whether it had this insert_fallback_token; a retry of that insert is saved already, and any other needs insert_is_first_attempt = 1 or an insert_deduplication_token")
	errEqualListedValues = errcode.New(errcode.IncorrectData, "an insert with the same values of the listed columns is within the deduplication window, "+
		"and its record does not say what it has skipped; a retry is saved already, and a new insert needs an insert_deduplication_token")
)

// addID gives content a further block ID, unless it has three.
func addID(content *insertid.Identity, blockID schema.BlockID) {
	if content.AliasID == (schema.BlockID{}) {
		content.AliasID = blockID
	} else {
		content.Keys.RequestID = cmp.Or(content.Keys.RequestID, blockID)
	}
}

func newOriginID() uint64 { return max(rand.Uint64(), 1) }

// makeContentIdentity identifies an insert by its values and skippedValues, or by its bytes if a field was skipped and that is nil.
// That choice never depends on other inserts. The alias depends on no definition. The table's original columns select the shard.
func (c *Identifier) makeContentIdentity(hasher *insertid.Hasher, defaults *defaultsHasher, skippedValues hash.Hash) insertid.Identity {
	inputHash, originalHash := c.input.ComputeHash(), defaults.coverVolatile(hasher.SumValues(c.input.Table.Deduplication.FirstAddedColumnID))
	content := insertid.Identity{
		ContentHash: defaults.coverVolatile(hasher.SumValues(0)), RoutingID: schema.MakeContentID(originalHash),
		Window: c.window, Keys: hasher.ComputeKeys("", inputHash), IsPositional: c.input.CanMisalignRetry(),
	}
	if inputHash != (schema.ContentHash{}) {
		if defaults.hasVaryingDefault {
			inputHash = defaults.coverVolatile(inputHash)
		}
		content.AliasID = schema.MakeContentID(inputHash)
	}
	if skippedValues != nil {
		content.ContentHash = insertid.CombineHashes(content.ContentHash, schema.ContentHash(skippedValues.Sum(nil)))
		content.Keys.ValueDigest = insertid.ComputeDigest("", skippedValues.Sum(content.Keys.ValueDigest[:]))
	} else if hash, digest, isCovered := c.input.CoverSkippedBytes(originalHash, content.Keys.ValueDigest); isCovered {
		content.ContentHash, content.Keys.ValueDigest = hash, digest
	}
	content.BlockID, content.Keys.OriginID = schema.MakeContentID(content.ContentHash), newOriginID()
	return content
}

// ComputeIdentities runs after the last batch, under the definition that has read it.
func (c *Identifier) ComputeIdentities() {
	content, scopes := c.makeContentIdentity(c.hasher, &c.defaults, c.getSkippedValues()), c.listScopes(&c.defaults)
	token := c.input.FallbackToken
	if token != "" && c.defaults.derived != nil { // Without a hash of the input, the supplied values confirm another attempt.
		content.Keys.InputDigest = cmp.Or(content.Keys.InputDigest, insertid.ComputeDigest(token, content.Keys.ValueDigest[:]))
	}
	c.identity = scopes[0].apply(content)
	c.identity.Keys.InputDigest = cmp.Or(c.identity.Keys.InputDigest, c.hasher.ComputeKeyedDigest(c.identity.Keys.ValueDigest))
	var requestID schema.BlockID
	if token != "" { // Its attempts count once, also after the window of their content.
		c.identity.Keys.OriginID = window.MakeOriginID(identity.MakeTokenID(token), c.hasher.SumValues(0))
		c.candidates = c.listRequestLookups(content, scopes[0])
		requestID = c.candidates[0].BlockID
	}
	addID(&c.identity, requestID)

	var earlierContents []insertid.Identity
	for _, scope := range scopes[1:] {
		earlierContents = append(earlierContents, scope.apply(content))
	}
	for _, earlier := range append(earlierContents, c.listEarlierContents()...) {
		isRepeated := func(other lookup) bool { return other.kind == earlierContentLookup && other.BlockID == earlier.BlockID }
		if earlier.BlockID != c.identity.BlockID && !slices.ContainsFunc(c.candidates, isRepeated) {
			earlier.PrecedesFence = true
			addID(&earlier, requestID)
			c.candidates = append(c.candidates, newLookup(earlierContentLookup, earlier))
		}
	}
	for _, earlier := range c.earlierTypes {
		c.addEarlierTypeLookup(earlier, scopes[0])
	}
	if c.hasOtherIdentityIn76083bc() {
		listed := scopes[0].apply(c.makeContentIdentity(c.hasher, &c.defaults, nil))
		listed.Refusal = errEqualListedValues
		c.candidates = append(c.candidates, newLookup(ambiguousLookup, listed))
	}
}

// hasOtherIdentityIn76083bc reports whether that release identifies the insert by its listed columns alone. It counts a retry
// with other bytes once, and discards an insert with other skipped values.
func (c *Identifier) hasOtherIdentityIn76083bc() bool {
	return c.skippedColumns.hasPhysicalValues && c.input.Columns != nil
}

// listRequestLookups returns the lookups of the attempts with the FallbackToken, beginning with that of the same input.
func (c *Identifier) listRequestLookups(content insertid.Identity, scope insertScope) []lookup {
	request := c.makeRequestIdentity(content, scope)
	lookups := []lookup{newLookup(requestLookup, request)}
	if !c.mayRepeatRequest() {
		return lookups
	}
	// An attempt can have had the same values in other bytes.
	if scope.isEmpty() {
		request.BlockID, request.Keys, request.TokenID = content.BlockID, content.Keys, identity.MakeTokenID(c.input.FallbackToken)
		lookups = append(lookups, newLookup(otherInputLookup, request))
	} else {
		if content.AliasID != (schema.BlockID{}) { // An attempt without a hash of its input has the request ID of its values.
			content.AliasID = schema.BlockID{}
			lookups = append(lookups, newLookup(otherInputLookup, c.makeRequestIdentity(content, scope)))
		}
		request.BlockID = manifest.MakeOriginBlockID(c.identity.Keys.OriginID)
		confirmed := request
		confirmed.Keys, request.Refusal = c.identity.Keys, errOtherInput
		lookups = append(lookups, newLookup(otherInputLookup, confirmed), newLookup(ambiguousLookup, request))
		if c.service.config.FormatVersion.Get() < clusterformat.Version4 { // An attempt of 76083bc has a random origin.
			confirmed.BlockID, confirmed.Refusal = c.identity.BlockID, errEqualOlderValues
			lookups = append(lookups, newLookup(ambiguousLookup, confirmed))
		}
	}
	if len(c.input.Table.Deduplication.DroppedColumns) > 0 {
		lookups = append(lookups, newLookup(earlierTokenLookup, c.hasher.MakeTokenIdentity()))
	}
	return lookups
}

// makeRequestIdentity returns the identity of the attempts with the FallbackToken and the input of content. A token never hides other rows.
func (c *Identifier) makeRequestIdentity(content insertid.Identity, scope insertScope) insertid.Identity {
	deduplication := &c.input.Table.Deduplication
	hasDroppedScope := deduplication.HasDroppedSessionDefault || deduplication.EarlierColumns != nil
	if !scope.isEmpty() || deduplication.HasChangedColumns() || hasDroppedScope { // The digests of another attempt can have another scope.
		content.Keys.ValueDigest, content.Keys.InputDigest = schema.Digest{}, schema.Digest{}
	}
	return insertid.Identity{
		BlockID:     window.MakeRequestID(identity.MakeTokenID(c.input.FallbackToken), cmp.Or(content.AliasID, content.BlockID)),
		ContentHash: content.ContentHash, RoutingID: content.RoutingID, Keys: content.Keys, IsTokenLookup: true,
		Window: manifest.Window{Seconds: math.MaxUint32}, // A permanent identity would match only the first generation of the content.
	}
}
