package contentid

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// ErrLookupsOutdated marks an attempt that wrote nothing, and has to repeat its lookups. See reservation.RetryLookup.
var ErrLookupsOutdated = errors.New("a salvage or a change of the leader has followed the lookups in other shards")

var (
	errFallbackTokenConflict = errcode.New(errcode.IncorrectData, "insert_fallback_token was used for other values before a column of the table was dropped")

	// Without a digest key, a user can choose rows whose sums of digests equal those of another INSERT ... SELECT.
	errUnconfirmedMatch = errcode.New(errcode.IncorrectData, "the deduplication window has an INSERT ... SELECT with the same hash, which cannot be confirmed "+
		"before `lodestone upgrade finalize`; a retry is saved already, and a new insert needs an insert_deduplication_token")

	errAmbiguousInput = errcode.New(errcode.IncorrectData, "the same input without column names was saved before the columns of the table changed, "+
		"and now has other values; if this is a new insert and not a retry, list its columns or give it an insert_deduplication_token")
)

// Save returns the outcome of an earlier attempt, or calls write for the rows that are absent. It follows ComputeIdentities.
func (c *Identifier) Save(ctx context.Context, write func(insertid.Request) shard.Outcome) shard.Outcome {
	err := c.service.checkUpgradeBarrier(ctx, c.input.Table)
	if err == nil && c.hasOtherIdentityIn76083bc() {
		err = c.service.config.FormatVersion.Get().Require(clusterformat.Version4,
			"an insert with a column list and no insert_deduplication_token that skips a Parquet column of an unsupported type")
	}
	if err != nil {
		return shard.Outcome{Err: err}
	}
	// Only the lookups recognize an attempt with other derived defaults, and one can have been saved after them.
	repeatsAfterConflict := c.input.FallbackToken != ""
	for {
		switch result := c.attempt(ctx, write); {
		case errors.Is(result.Err, ErrLookupsOutdated) && !errcode.Is(result.Err, errcode.UnknownStatusOfInsert):
		case result.Err == nil && result.Duplicate && c.input.IsUnordered && c.service.config.FormatVersion.Get() < clusterformat.Version4:
			return shard.Outcome{Err: errUnconfirmedMatch}
		case !errors.Is(result.Err, shard.ErrTokenConflict):
			return result
		case repeatsAfterConflict:
			repeatsAfterConflict = false
		case c.input.FallbackToken != "" && !c.identity.IsPositional:
			return shard.Outcome{Err: errOtherInput}
		default:
			return shard.Outcome{Err: errAmbiguousInput}
		}
	}
}

func (c *Identifier) attempt(ctx context.Context, write func(insertid.Request) shard.Outcome) shard.Outcome {
	// This precedes the other lookups, which then find every attempt that it has found.
	ambiguous, result := c.service.findEarlierAttempt(ctx, c.listAmbiguousLookups())
	if ambiguous == nil && !errors.Is(result.Err, insertid.ErrAbsent) {
		return result
	}
	target := c.route(newLookup(ownLookup, c.identity))
	lookups := c.listLookups(target)
	c.guardLookups(target, lookups)
	if ambiguous != nil && !slices.Contains(lookups, target) {
		lookups = append(lookups, target)
	}
	switch earlier, result := c.service.findEarlierAttempt(ctx, lookups); {
	case errors.Is(result.Err, insertid.ErrPartial):
		if earlier.kind >= requestLookup {
			earlier.addContentIDs(target)
		}
		target = earlier
	case errors.Is(result.Err, shard.ErrTokenConflict) && earlier.kind == earlierTokenLookup:
		return shard.Outcome{Err: errFallbackTokenConflict}
	case !errors.Is(result.Err, insertid.ErrAbsent):
		return result
	case ambiguous != nil:
		return shard.Outcome{Err: ambiguous.Refusal}
	case earlier != nil: // Only in that shard can a backup of the dropped rows find their retry.
		target = earlier
	}
	if target.HasOutdatedLookups(c.service.getSalvageLookupTicket(target)) {
		return shard.Outcome{Err: ErrLookupsOutdated}
	}
	return write(target.Request)
}

func (c *Identifier) listAmbiguousLookups() (lookups []*lookup) {
	for _, candidate := range c.candidates {
		if candidate.kind == ambiguousLookup {
			lookups = append(lookups, c.route(candidate))
		}
	}
	return lookups
}

// addContentIDs makes the lookup of a FallbackToken write its absent partitions under the IDs of content too. Its generation
// and origin replace its unlimited window, in which those IDs would match every equal insert.
func (l *lookup) addContentIDs(content *lookup) {
	if l.TokenID != (schema.BlockID{}) || l.BlockID == manifest.MakeOriginBlockID(content.Keys.OriginID) {
		l.BlockID, l.TokenID = cmp.Or(content.Keys.RequestID, content.AliasID), schema.BlockID{}
		l.Keys.RequestID = schema.BlockID{}
	}
	if content.AliasID != l.BlockID {
		addID(&l.Identity, content.AliasID)
	}
	addID(&l.Identity, content.BlockID)
	l.Window, l.PrecedesFence = manifest.Window{}, l.Shard != content.Shard
}

// guardLookups runs before lookups. It makes the write of each depend on the last ticket that its shard has reported.
func (c *Identifier) guardLookups(own *lookup, lookups []*lookup) {
	// A salvaged attempt under the token's ID shares no ID with own, so even one shard does not order them.
	hasTokenLookup := slices.ContainsFunc(lookups, func(l *lookup) bool { return l.kind == earlierTokenLookup })
	if hasTokenLookup || c.mayHaveEarlierShard() && slices.Contains(lookups, own) { // It is one of them if any is in another shard.
		for _, l := range append(slices.Clip(lookups), own) {
			l.SalvageLookupTicket = new(c.service.getSalvageLookupTicket(l))
		}
	}
}

func (s *Service) getSalvageLookupTicket(l *lookup) manifest.Ticket {
	value, _ := s.salvageLookupTickets.Load(l.GetGroup())
	ticket, _ := value.(manifest.Ticket)
	return ticket
}
