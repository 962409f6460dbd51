package contentid

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// lookupCancelDelay is how long other lookups continue after one has found rows. A canceled one leaves its ticket open.
const lookupCancelDelay = time.Second

var errDropped = fmt.Errorf("%w, but had some within the window", insertid.ErrAbsent)

// lookupKind says which attempts a lookup finds.
type lookupKind uint8

const (
	ownLookup            lookupKind = iota // Those with the IDs of the insert, in any shard.
	earlierContentLookup                   // Those with a scope or defaults from before an ALTER.
	earlierTokenLookup                     // Those that the FallbackToken identified, because they omitted a volatile default that was dropped since.
	// The conflicts and the dropped rows of the remaining kinds do not count.
	requestLookup    // Those with the FallbackToken and the same input.
	otherInputLookup // Those with the FallbackToken and the same values.
	ambiguousLookup  // See insertid.Identity.Refusal.
)

type lookup struct {
	insertid.Request
	kind lookupKind
}

func newLookup(kind lookupKind, identity insertid.Identity) lookup {
	return lookup{Request: insertid.Request{Identity: identity}, kind: kind}
}

// route completes candidate under the present definition.
func (c *Identifier) route(candidate lookup) *lookup {
	candidate.Request = c.host.MakeRequest(candidate.Identity)
	candidate.StatementID = c.getStatementID()
	return &candidate
}

// CanChangeShard reports whether the values of the insert choose among several shards.
func (c *Identifier) CanChangeShard() bool {
	return c.options.ShardID == 0 && c.input.Table.ShardCount > 1
}

// mayHaveEarlierShard reports whether a definition before the present one can have read the input as other values of the original columns.
func (c *Identifier) mayHaveEarlierShard() bool {
	input, table := c.input, c.input.Table
	if !c.CanChangeShard() || !input.IsHashed() {
		return false
	}
	if table.Deduplication.HasRedefinedColumns {
		return true
	}
	droppedColumns, firstAddedID := table.Deduplication.DroppedColumns, table.Deduplication.FirstAddedColumnID
	hasDropped, hasAdded := len(droppedColumns) > 0, firstAddedID != 0
	if hasDropped {
		return hasAdded || input.IsUnframed() || input.HasSkippedField || input.ConvertsDroppedField || table.Deduplication.HasDroppedSessionDefault ||
			slices.ContainsFunc(droppedColumns, func(dropped schema.Column) bool { return format.CanShadowField(dropped.Name, input.Fields) })
	}
	for _, added := range table.Columns {
		if !hasAdded || added.ID < firstAddedID {
			continue
		}
		otherFields := slices.DeleteFunc(slices.Clone(input.Fields), func(field column.Field) bool { return field.Name == added.Name })
		if input.IsUnframed() && input.CanMisalignRetry() || format.CanShadowField(added.Name, otherFields) {
			return true
		}
	}
	return false
}

// listLookups returns the lookups that can find an earlier attempt which own would miss.
func (c *Identifier) listLookups(own *lookup) (lookups []*lookup) {
	mayHaveEarlierShard := c.mayHaveEarlierShard()
	for _, candidate := range c.candidates {
		switch {
		case candidate.kind == ambiguousLookup:
		case mayHaveEarlierShard && (candidate.kind == earlierContentLookup || candidate.kind == requestLookup && c.mayRepeatRequest()):
			lookups = append(lookups, c.copyToShards(c.route(candidate))...)
		default:
			lookups = append(lookups, c.route(candidate))
		}
	}
	if own.AliasID != (schema.BlockID{}) && mayHaveEarlierShard {
		for _, other := range c.copyToShards(own) {
			if other.PrecedesFence = true; other.Shard != own.Shard {
				lookups = append(lookups, other)
			}
		}
	}
	lookups = slices.DeleteFunc(lookups, func(l *lookup) bool { return l.PrecedesFence && c.service.hasPassedFence(l.Table, l.Shard) })
	if slices.ContainsFunc(lookups, func(l *lookup) bool { return l.Shard != own.Shard }) {
		lookups = append(lookups, own) // The failure of another shard must not hide a duplicate in this one.
	}
	return lookups
}

// listShards returns the shards that an attempt of the insert can have selected.
func (c *Identifier) listShards() (shardNumbers []int) {
	for shardNumber := 1; shardNumber <= c.input.Table.ShardCount; shardNumber++ {
		if c.options.ShardID == 0 || c.options.ShardID == shardNumber {
			shardNumbers = append(shardNumbers, shardNumber)
		}
	}
	return shardNumbers
}

func (c *Identifier) hasPassedFenceInShards() bool {
	return !slices.ContainsFunc(c.listShards(), func(shardNumber int) bool { return !c.service.hasPassedFence(c.input.Table, shardNumber) })
}

func (c *Identifier) copyToShards(source *lookup) []*lookup {
	return column.MapSlice(c.listShards(), func(shardNumber int) *lookup {
		result := *source
		result.Shard = shardNumber
		return &result
	})
}

// findEarlierAttempt returns the first of lookups that finds rows, and its outcome. Otherwise the outcome is a failure, or
// insertid.ErrAbsent with the lookup that has found a dropped attempt, if any.
// No lookup depends on another, because the window of a healthy shard passes during the outage of any other.
func (s *Service) findEarlierAttempt(ctx context.Context, lookups []*lookup) (*lookup, shard.Outcome) {
	result := shard.Outcome{Err: insertid.ErrAbsent}
	if len(lookups) == 0 {
		return nil, result
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, hasRows := make([]shard.Outcome, len(lookups)), make([]bool, len(lookups))
	var running sync.WaitGroup
	for index, l := range lookups {
		running.Go(func() {
			outcomes[index] = s.runLookup(ctx, l)
			if err := outcomes[index].Err; insertid.HasRows(err) || errors.Is(err, shard.ErrTokenConflict) {
				hasRows[index] = true
				time.AfterFunc(lookupCancelDelay, cancel)
			}
		})
	}
	running.Wait()
	var dropped *lookup
	for index, l := range lookups {
		if errors.Is(outcomes[index].Err, errDropped) {
			dropped = l
		}
		if hasRows[index] {
			return l, outcomes[index]
		}
		if !errors.Is(outcomes[index].Err, insertid.ErrAbsent) {
			result = outcomes[index]
		}
	}
	return dropped, result
}

// runLookup records the shard's fence and ticket. It gives the lookup of a FallbackToken the generation and the origin of a partial insert.
func (s *Service) runLookup(ctx context.Context, l *lookup) shard.Outcome {
	request := l.Request
	if request.Keys.OriginID != 0 { // The shard replaces it with that of a dropped attempt, which has to differ.
		request.Keys.OriginID = newOriginID()
	}
	result, selection := request.LookUp(ctx, s.config.Shards)
	if selection != nil {
		s.salvageLookupTickets.Store(l.GetGroup(), selection.SalvageLookupTicket)
	}
	switch isAdvisory := l.kind >= requestLookup; {
	case isAdvisory && errors.Is(result.Err, shard.ErrTokenConflict): // The ID has found rows of another identity, which decides.
		result.Err = insertid.ErrAbsent
	case isAdvisory && errors.Is(result.Err, insertid.ErrPartial):
		l.Generation, l.Keys.OriginID = selection.Generation, selection.OriginID
	case errors.Is(result.Err, insertid.ErrAbsent):
		if !selection.IsFenceInWindow {
			s.recordPassedFence(&request)
		}
		if !isAdvisory && selection.OriginID != request.Keys.OriginID {
			result.Err = errDropped
		}
	}
	return result
}

// MayRepeatEarlierInput reports whether a shard can remember an attempt from before a change of the columns.
func (c *Identifier) MayRepeatEarlierInput(ctx context.Context) bool {
	return c.mayRepeatRequest() || !c.service.checkFenceInShards(ctx, c.input.Table)
}

// FindInput looks for an attempt of an input that could not be read. It returns nil if that is saved.
func (c *Identifier) FindInput(ctx context.Context) error {
	var lookups []*lookup
	if c.input.FallbackToken != "" {
		lookups = append(lookups, c.route(newLookup(earlierTokenLookup, c.input.MakeInputIdentity())))
	}
	alias := insertid.Identity{AliasID: schema.MakeContentID(c.input.ComputeHash()), Keys: c.input.ComputeInputKeys("")}
	for _, scope := range c.listInputScopes() {
		scoped := scope.apply(alias)
		lookups = append(lookups, c.copyToShards(c.route(newLookup(ownLookup, insertid.Identity{BlockID: scoped.AliasID, Window: c.window, Keys: scoped.Keys})))...)
	}
	if c.mayRepeatRequest() {
		lookups = append(lookups, c.copyToShards(c.route(newLookup(requestLookup, c.makeRequestIdentity(alias, insertScope{}))))...)
	}
	_, result := c.service.findEarlierAttempt(ctx, lookups)
	return result.Err
}
