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

// lookupRunner calls lookUp, which asks only shardNumber.
type lookupRunner func(ctx context.Context, shardNumber int, lookUp func(context.Context) error) outcome

func runLookup(ctx context.Context, _ int, lookUp func(context.Context) error) outcome {
	return outcome{err: lookUp(ctx)}
}

// writeMovedToken saves an insert whose token has former homes. Package growth has the rules.
func (i *Insert) writeMovedToken(ctx context.Context, target insertid.Request, run lookupRunner, write func(context.Context, insertid.Request) outcome) outcome {
	formerShards := target.FormerShards
	target.FormerShards = nil
	for {
		attempt := target
		result := run(ctx, target.Shard, func(ctx context.Context) (err error) {
			attempt.SalvageLookupTicket, err = i.service.getSalvageLookupTicket(ctx, target)
			return err
		})
		if result.err != nil {
			return result
		}
		for index, formerShard := range formerShards {
			var found shard.Outcome
			var decidingShard int
			result = run(ctx, formerShard, func(ctx context.Context) error {
				decidingShard, found = i.service.config.LookUpFormerHomes(ctx, target.Table, target.GetBlock(), formerShards[index:index+1])
				return found.Err
			})
			if errors.Is(found.Err, shard.ErrIncompleteInFormerHome) {
				attempt.Shard, attempt.IsInFormerHome, attempt.SalvageLookupTicket = formerShard, true, nil
				break
			}
			if decidingShard != 0 {
				result.isDuplicate = found.Duplicate
				return result
			}
		}
		if result := write(ctx, attempt); !errors.Is(result.err, contentid.ErrLookupsOutdated) {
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
