package ingest

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// errLookupsOutdated marks an attempt that wrote nothing, and has to repeat its lookups. See replication.RetryLookup.
var errLookupsOutdated = errors.New("a salvage or a change of the leader has followed the lookups in other shards")

// guardLookups runs before lookups. It makes the write of each depend on the last ticket that its shard has reported.
func (i *Insert) guardLookups(request *commitRequest, lookups []*commitRequest) {
	// A salvaged attempt under the token's ID shares no ID with request, so even one shard does not order them.
	hasTokenLookup := slices.ContainsFunc(lookups, func(lookup *commitRequest) bool { return lookup.isEarlierToken })
	if hasTokenLookup || i.mayHaveEarlierShard() && slices.Contains(lookups, request) { // It is one of them if any is in another shard.
		for _, lookup := range append(slices.Clip(lookups), request) {
			lookup.salvageLookupTicket = new(i.service.getSalvageLookupTicket(lookup))
		}
	}
}

func (s *Service) getSalvageLookupTicket(request *commitRequest) manifest.Ticket {
	value, _ := s.salvageLookupTickets.Load(request.getGroup())
	ticket, _ := value.(manifest.Ticket)
	return ticket
}

func (r *commitRequest) getGroup() manifest.GroupID {
	return manifest.GroupID{Table: r.table.UUID, Shard: r.shard}
}

func (r *commitRequest) getLookupRole() replication.ReservationRole {
	if r.salvageLookupTicket == nil {
		return replication.PlainReservation
	}
	return replication.RetryLookup
}

// hasOutdatedLookups takes the shard.Selection.SalvageLookupTicket of the shard of r.
func (r *commitRequest) hasOutdatedLookups(salvageLookupTicket manifest.Ticket) bool {
	return r.salvageLookupTicket != nil && *r.salvageLookupTicket != salvageLookupTicket
}
