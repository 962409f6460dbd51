package ingest

import (
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

var errExpiredInFormerHome = errcode.New(errcode.BadArguments, "an earlier attempt of this insert was saved before ADD SHARDS, and its rows have partly expired and "+
	"partly been dropped; send the dropped rows with a new insert_deduplication_token")

// writeMovedToken saves an insert whose token has former homes. Package growth has the rules.
func (i *Insert) writeMovedToken(ctx context.Context, target insertid.Request) outcome {
	formerShards := target.FormerShards
	target.FormerShards = nil
	for {
		ticket, err := i.service.getSalvageLookupTicket(ctx, target)
		if err != nil {
			return outcome{err: err}
		}
		attempt := target
		switch formerShard, found := i.service.config.LookUpFormerHomes(ctx, target.Table, target.GetBlock(), formerShards); {
		case formerShard == 0:
			attempt.SalvageLookupTicket = ticket
		case errors.Is(found.Err, shard.ErrIncompleteInFormerHome):
			attempt.Shard, attempt.IsInFormerHome = formerShard, true
		default:
			return outcome{isDuplicate: found.Duplicate, err: found.Err}
		}
		if result := i.writeToShard(ctx, attempt); !errors.Is(result.err, contentid.ErrLookupsOutdated) {
			return result
		}
		i.service.salvageLookupTickets.Delete(target.GetGroup())
	}
}

// getSalvageLookupTicket returns one that the shard of request has reported before the call. See reservation.RetryLookup.
// It returns a zero ticket if that shard answers the request with more than that, which the write then does again.
func (s *Service) getSalvageLookupTicket(ctx context.Context, request insertid.Request) (*manifest.Ticket, error) {
	if ticket, isKnown := s.salvageLookupTickets.Load(request.GetGroup()); isKnown {
		return new(ticket.(manifest.Ticket)), nil
	}
	result, selection := request.LookUp(ctx, s.config.Shards)
	switch {
	case selection != nil:
		s.salvageLookupTickets.Store(request.GetGroup(), selection.SalvageLookupTicket)
		return &selection.SalvageLookupTicket, nil
	case insertid.HasRows(result.Err) || errors.Is(result.Err, shard.ErrTokenConflict):
		return &manifest.Ticket{}, nil
	}
	return nil, result.Err
}
