package replication

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ReservationRole orders the salvage of an insert and its retry in another shard. Each looks up the other's shard
// before it commits, and the roles keep both from acting on the answer that the rows are absent.
type ReservationRole uint8

// The reservation roles.
const (
	PlainReservation ReservationRole = iota
	// SalvageWrite holds its ticket while it makes a SalvageLookup in each other shard.
	SalvageWrite
	// SalvageLookup releases the tickets that would write its IDs, and changes Reply.SalvageLookupTicket.
	SalvageLookup
	// RetryLookup is refused while a SalvageWrite would write its IDs. Its answer holds only while the
	// Reply.SalvageLookupTicket of the shard that gets the rows remains what it was before the lookup.
	RetryLookup
)

// applyRole enforces the role of request, whose blocks have verdicts, before it gets the next ticket.
func (r *reservations) applyRole(request *Reserve, verdicts []manifest.Verdict) (refusal Reply, isRefused bool) {
	if request.Role == RetryLookup && r.findWriteTickets(request.Blocks, verdicts, SalvageWrite) != nil {
		return refuseTransiently(errcode.TableIsReadOnly, "the shard is salvaging an insert with the same input"), true
	}
	if request.Role == SalvageLookup {
		for _, sequence := range r.findRetryTickets(request.Blocks, verdicts) {
			r.releaseTicket(sequence)
		}
		r.salvageLookupSequence = r.lastSequence + 1
	}
	return Reply{}, false
}

// findRetryTickets returns the tickets that a SalvageLookup of blocks releases. A block with a TokenID releases no SalvageWrite:
// distinct inserts share its ID, so a salvage that has one of them would release its own ticket at every attempt.
func (r *reservations) findRetryTickets(blocks []manifest.Block, verdicts []manifest.Verdict) []uint64 {
	var tokenlessBlocks []manifest.Block
	var tokenlessVerdicts []manifest.Verdict
	for index, block := range blocks {
		if block.TokenID == (schema.BlockID{}) {
			tokenlessBlocks, tokenlessVerdicts = append(tokenlessBlocks, block), append(tokenlessVerdicts, verdicts[index])
		}
	}
	return append(r.findWriteTickets(blocks, verdicts, PlainReservation), r.findWriteTickets(tokenlessBlocks, tokenlessVerdicts, SalvageWrite)...)
}

// findWriteTickets returns the open tickets with one of roles in which a new block shares an ID with a new one of blocks.
func (r *reservations) findWriteTickets(blocks []manifest.Block, verdicts []manifest.Verdict, roles ...ReservationRole) (sequences []uint64) {
	isRequested := map[schema.BlockID]bool{}
	for _, id := range listNewIDs(blocks, verdicts) {
		isRequested[id] = true
	}
	for sequence, ticket := range r.open {
		if slices.Contains(roles, ticket.role) &&
			slices.ContainsFunc(listNewIDs(ticket.blocks, ticket.verdicts), func(id schema.BlockID) bool { return isRequested[id] }) {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

func listNewIDs(blocks []manifest.Block, verdicts []manifest.Verdict) (ids []schema.BlockID) {
	for index, block := range blocks {
		if verdicts[index].Kind == manifest.NewBlock {
			ids = append(ids, block.ListIDs()...)
		}
	}
	return ids
}
