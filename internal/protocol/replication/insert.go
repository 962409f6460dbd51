package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// ticketTimeout bounds the time from a reservation to its commit, and so the life of staged files
	// whose writer has died.
	ticketTimeout = 10 * time.Minute
	// stoppedMergesFactor raises the part limit of a partition whose merges an operator has stopped.
	stoppedMergesFactor = 20
)

// deduplicateBlock deduplicates block against the applied entries and those in flight.
func (g *Group) deduplicateBlock(block Block) (manifest.Verdict, []manifest.Range, error) {
	indexed, err := g.findBlockWrites(block.ID)
	verdict, existing := g.manifest.Deduplicate(block.ContentHash, indexed, g.leadership.proposals.blocks[block.ID])
	return verdict, existing, err
}

func refuseUnreadableIndex(err error) Reply {
	return refuse(errcode.TableIsReadOnly, "the leader cannot read its block ID index: %v", err)
}

func (g *Group) reserve(id uint64, request *Reserve) {
	if g.manifest.Version < request.TableVersion {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the shard is at schema version %d and has not logged version %d yet",
			g.manifest.Version, request.TableVersion))
		return
	}
	if request.IsVersionExact && g.manifest.Version > request.TableVersion {
		g.reply(id, refuse(VersionPassed, "the shard is at schema version %d, expected %d", g.manifest.Version, request.TableVersion))
		return
	}
	verdicts := make([]manifest.Verdict, len(request.Blocks))
	for index, block := range request.Blocks {
		var err error
		if verdicts[index], _, err = g.deduplicateBlock(block); err != nil {
			g.reply(id, refuseUnreadableIndex(err))
			return
		}
	}
	l := g.leadership
	p := &l.proposals
	p.lastTicket++
	p.tickets[p.lastTicket] = openTicket{deadline: g.clock.Elapsed + ticketTimeout, appliedIndex: g.manifest.Index(), blocks: request.Blocks, verdicts: verdicts}
	g.reply(id, Reply{Ticket: manifest.Ticket{Epoch: l.epoch, Sequence: p.lastTicket}, Verdicts: verdicts})
}

func (g *Group) commit(id uint64, request *Commit) {
	l := g.leadership
	p := &l.proposals
	if _, isOpen := p.tickets[request.Ticket.Sequence]; request.Ticket.Epoch != l.epoch || !isOpen {
		g.reply(id, Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "the reservation has expired"})
		return
	}
	existing, refusal := g.checkCommit(request)
	if refusal.Outcome != Done {
		g.releaseTicket(request.Ticket)
		g.reply(id, refusal)
		return
	}
	delete(p.tickets, request.Ticket.Sequence)
	p.insertedAt = g.clock.Elapsed
	entry := &manifest.Entry{HasDuplicate: existing != nil}
	if len(request.Insert.Parts) > 0 {
		entry.Insert = &manifest.Insert{Parts: request.Insert.Parts, Blocks: request.Insert.Blocks, TicketSequence: request.Ticket.Sequence}
	}
	g.propose(entry, waiter{id: id, rows: existing})
}

// checkCommit repeats the deduplication. It returns where the rows are that request takes as saved already.
func (g *Group) checkCommit(request *Commit) (existing []manifest.Range, refusal Reply) {
	if refusal = g.checkParts(request); refusal.Outcome != Done {
		return nil, refusal
	}
	ticket := g.leadership.proposals.tickets[request.Ticket.Sequence]
	for index, block := range ticket.blocks {
		verdict, rows, err := g.deduplicateBlock(block)
		if err != nil {
			return nil, refuseUnreadableIndex(err)
		}
		if !verdict.Equal(ticket.verdicts[index]) {
			return nil, Reply{Outcome: Outdated, Code: errcode.TooManySimultaneousQueries, Message: "a concurrent request changed a block ID"}
		}
		existing = append(existing, rows...)
	}
	// A drop in flight is otherwise concurrent with this insert, but a repeated one has succeeded before it began.
	if p := &g.leadership.proposals; existing != nil && g.manifest.Version < min(p.version, p.repeatingVersion) {
		return nil, Reply{Outcome: Outdated, Code: errcode.TooManySimultaneousQueries, Message: "the shard is repeating DDL"}
	}
	return existing, Reply{}
}

func (g *Group) checkParts(request *Commit) Reply {
	parts := request.Insert.Parts
	if !request.Insert.IsValid() || request.DropFloors != nil && len(request.DropFloors) != len(parts) {
		return refuse(errcode.LogicalError, "the commit of %d parts has an invalid structure", len(parts))
	}
	for index, part := range parts {
		if request.DropFloors != nil && g.manifest.HasDropSince(part.Partition, request.DropFloors[index]) {
			return refuse(errcode.NoSuchDataPart, "partition %s was dropped after the salvaged rows were written", part.Partition)
		}
		// This can be a delayed attempt whose retry was saved and then dropped. A writer that still waits reserves again.
		if g.manifest.HasRemovalSince(part.Partition, g.leadership.proposals.tickets[request.Ticket.Sequence].appliedIndex+1) {
			return Reply{Outcome: Outdated, Code: errcode.TooManySimultaneousQueries, Message: "partition " + part.Partition + " was dropped during the insert"}
		}
		limit := g.config.Limits.MaxPartsInPartition
		if g.areMergesStopped(part.Partition) {
			limit *= stoppedMergesFactor
		}
		if partCount := g.inventory.CountAttached(g.manifest, part.Partition); partCount >= limit {
			return refuse(errcode.TooManyParts, "partition %s has %d parts, and the limit is %d: merges are behind the inserts",
				part.Partition, partCount, limit)
		}
	}
	return Reply{}
}

func (g *Group) releaseTicket(ticket manifest.Ticket) {
	p := &g.leadership.proposals
	if _, isOpen := p.tickets[ticket.Sequence]; isOpen && ticket.Epoch == g.leadership.epoch {
		delete(p.tickets, ticket.Sequence)
		p.abandonedBelow = max(p.abandonedBelow, ticket.Sequence+1)
	}
}

// getTicketFloor returns the lowest ticket that can still be committed. Every entry carries it.
func (p *proposalState) getTicketFloor() uint64 {
	floor := p.lastTicket + 1
	for sequence := range p.tickets {
		floor = min(floor, sequence)
	}
	return floor
}

// proposeExpire logs the ticket floor of a group that is otherwise idle, which frees the staged files of
// abandoned tickets.
func (g *Group) proposeExpire() {
	l, now := g.leadership, g.clock.Elapsed
	p := &l.proposals
	if now-p.expiredAt < expireInterval {
		return
	}
	p.expiredAt = now
	for sequence, ticket := range p.tickets {
		if now >= ticket.deadline {
			g.releaseTicket(manifest.Ticket{Epoch: l.epoch, Sequence: sequence})
		}
	}
	if p.abandonedBelow > p.expiredBelow && p.getTicketFloor() > max(p.expiredBelow, 1) {
		g.propose(&manifest.Entry{}, waiter{})
	}
}
