package reservation

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Role orders the salvage of an insert and its retry in another shard. Each looks up the other's shard
// before it commits, and the roles keep both from acting on the answer that the rows are absent.
type Role uint8

// The reservation roles.
const (
	Plain Role = iota
	// SalvageWrite holds its ticket while it makes a SalvageLookup in each other shard.
	SalvageWrite
	// SalvageLookup releases the tickets that would write its IDs, and changes Grant.SalvageLookupTicket.
	SalvageLookup
	// RetryLookup is refused while a SalvageWrite would write its IDs. Its answer holds only while the
	// Grant.SalvageLookupTicket of the shard that gets the rows remains what it was before the lookup.
	RetryLookup
)

// checkLookup refuses to tell another home that a token is absent, until the catalog has recorded that the history can have lost it.
func checkLookup(shard Shard, request *Request, verdicts []manifest.Verdict) *Refusal {
	if request.Role != RetryLookup && request.Role != SalvageLookup || !shard.State.HasLoss() {
		return nil
	}
	for index, block := range request.Blocks {
		if verdicts[index].Kind == manifest.NewBlock && identity.GetKind(block) == identity.Token &&
			(shard.Table.Version < shard.State.Version || shard.Table.HasGrown && shard.State.HasUnrecordedLoss(shard.Table)) {
			return &Refusal{Code: errcode.TableIsReadOnly, Message: "the shard waits for the catalog to record its forced restore", IsTransient: true}
		}
	}
	return nil
}

// applyRole enforces the role of request, whose blocks have verdicts, before it gets the next ticket.
func (t *Tickets) applyRole(request *Request, verdicts []manifest.Verdict) *Refusal {
	if request.Role == RetryLookup && t.findWriteTickets(request.Blocks, verdicts, SalvageWrite) != nil {
		return &Refusal{Code: errcode.TableIsReadOnly, Message: "the shard is salvaging an insert with the same input", IsTransient: true}
	}
	if request.Role == SalvageLookup {
		for _, sequence := range t.findRetryTickets(request.Blocks, verdicts) {
			t.releaseSequence(sequence)
		}
		t.salvageLookupSequence = t.lastSequence + 1
	}
	return nil
}

// findRetryTickets returns the tickets that a SalvageLookup of blocks releases. A block with a TokenID releases no SalvageWrite:
// distinct inserts share its ID, so a salvage that has one of them would release its own ticket at every attempt.
func (t *Tickets) findRetryTickets(blocks []manifest.Block, verdicts []manifest.Verdict) []uint64 {
	var tokenlessBlocks []manifest.Block
	var tokenlessVerdicts []manifest.Verdict
	for index, block := range blocks {
		if block.TokenID == (schema.BlockID{}) {
			tokenlessBlocks, tokenlessVerdicts = append(tokenlessBlocks, block), append(tokenlessVerdicts, verdicts[index])
		}
	}
	return append(t.findWriteTickets(blocks, verdicts, Plain), t.findWriteTickets(tokenlessBlocks, tokenlessVerdicts, SalvageWrite)...)
}

// findWriteTickets returns the open tickets with one of roles in which a new block shares an ID with a new one of blocks.
func (t *Tickets) findWriteTickets(blocks []manifest.Block, verdicts []manifest.Verdict, roles ...Role) (sequences []uint64) {
	isRequested := map[schema.BlockID]bool{}
	for _, id := range listNewIDs(blocks, verdicts) {
		isRequested[id] = true
	}
	for sequence, ticket := range t.open {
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
