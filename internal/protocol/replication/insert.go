package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// stoppedMergesFactor raises the part limit of a partition whose merges an operator has stopped.
const stoppedMergesFactor = 20

// deduplicateBlock deduplicates block against the applied entries and those in flight.
func (g *Group) deduplicateBlock(block manifest.Block) (manifest.Verdict, []manifest.Range, error) {
	var indexed, pending []manifest.BlockWrite
	ids := block.ListIDs()
	for index, ownIDCount := 0, len(ids); index < len(ids); index++ {
		writes, err := g.findBlockWrites(ids[index])
		if err != nil {
			return manifest.Verdict{}, nil, err
		}
		indexed, pending = append(indexed, writes...), slices.Concat(pending, g.leadership.reservations.pendingWrites[ids[index]])
		for _, write := range writes {
			// An attempt that shares no ID with block can have written a dropped partition of the same insert.
			for _, id := range (manifest.Block{ID: write.ID, BlockIdentity: write.BlockIdentity}).ListIDs() {
				if index < ownIDCount && !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	if g.config.FormatVersion.Get() >= clusterformat.Version4 {
		window.SeparateOlderRecords(block, indexed)
	}
	verdict, existing := identity.DecideAt(g.manifest, g.advanceWindowClock(), block, indexed, pending)
	return verdict, existing, nil
}

func refuseUnreadableIndex(err error) Reply {
	return refuse(errcode.TableIsReadOnly, "the leader cannot read its block ID index: %v", err)
}

// getInsertRefusal says why a leader that takes other writes cannot take an insert.
func (g *Group) getInsertRefusal() (Reply, bool) {
	switch {
	case !g.state.Unindexed.isEmpty():
		return g.refuseUnindexed(), true
	case g.manifest.IsUncertain:
		return g.refuseUncertain(), true
	case !g.IsStarted():
		return refuseTransiently(errcode.TableIsReadOnly, "the catalog has not recorded the creation of the table in this shard yet"), true
	}
	return Reply{}, false
}

func (g *Group) reserveTicket(request *Reserve) Reply {
	l, version := g.leadership, g.manifest.Version
	if refusal, isRefused := g.getInsertRefusal(); isRefused {
		return refusal
	}
	switch {
	case request.TableVersion < g.manifest.FenceVersion || request.IsVersionExact && request.TableVersion < version:
		return refuse(VersionPassed, "the insert was planned at table version %d, and the shard is at version %d", request.TableVersion, version)
	case request.TableVersion > version || g.isChangeInFlight():
		return refuseTransiently(errcode.TableIsReadOnly, "the shard is at table version %d and has not logged the next one yet", version)
	}
	verdicts := make([]manifest.Verdict, len(request.Blocks))
	for index, block := range request.Blocks {
		var err error
		if verdicts[index], _, err = g.deduplicateBlock(block); err != nil {
			return refuseUnreadableIndex(err)
		}
	}
	var delay time.Duration
	if slices.ContainsFunc(verdicts, func(v manifest.Verdict) bool { return v.Kind == manifest.NewBlock || v.Kind == manifest.PartialBlock }) {
		var refusal Reply
		if delay, refusal = g.admitParts(request); refusal.Outcome != Done {
			return refusal
		}
	}
	if refusal, isRefused := l.reservations.applyRole(request, verdicts); isRefused {
		return refusal
	}
	sequence := l.reservations.issueTicket(request.Blocks, verdicts, version, g.clock.Elapsed)
	l.reservations.open[sequence].admittedPartitions = request.Partitions
	l.reservations.open[sequence].role = request.Role
	isFenceInWindow := slices.ContainsFunc(request.Blocks, func(block manifest.Block) bool {
		return window.IsFenceInWindow(g.manifest, block.Window, g.advanceWindowClock())
	})
	return Reply{
		Ticket: manifest.Ticket{Epoch: l.epoch, Sequence: sequence}, Verdicts: verdicts, Version: version,
		IsFenceInWindow: isFenceInWindow, ClockSeconds: g.advanceWindowClock(), ReservedIndex: g.manifest.Index(), Delay: delay,
		SalvageLookupTicket: manifest.Ticket{Epoch: l.epoch, Sequence: l.reservations.salvageLookupSequence},
	}
}

func (g *Group) commitTicket(id uint64, request *Commit) {
	l := g.leadership
	ticket := l.reservations.open[request.Ticket.Sequence]
	if request.Ticket.Epoch != l.epoch || ticket == nil {
		g.reply(id, Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "the reservation has expired"})
		return
	}
	existing, refusal := g.checkCommit(request, ticket)
	blocks, err := g.markVoidedBlocks(request.Insert.Blocks)
	if err != nil {
		refusal = refuseUnreadableIndex(err)
	}
	if refusal.Outcome != Done {
		g.releaseTicket(request.Ticket)
		g.reply(id, refusal)
		return
	}
	delete(l.reservations.open, request.Ticket.Sequence)
	l.proposals.insertedAt = g.clock.Elapsed
	entry := &manifest.Entry{}
	if len(request.Insert.Parts) > 0 {
		g.pauseWindowClock(0)
		entry.Insert = &manifest.Insert{Parts: request.Insert.Parts, Blocks: blocks, TicketSequence: request.Ticket.Sequence}
	}
	g.propose(entry, waiter{id: id, rows: existing})
}

// markVoidedBlocks returns blocks with IsReloaded and IsReplayed set for each that replays voided rows of an insert without a token.
// If a load had written the voided rows, the block keeps the HasUnknownAge and ExpiredVersion of that load.
func (g *Group) markVoidedBlocks(blocks []manifest.InsertedBlock) ([]manifest.InsertedBlock, error) {
	blocks = slices.Clone(blocks)
	for index, block := range blocks {
		hasWindow := block.WindowSeconds != 0 || block.WindowCount != 0
		if hasWindow || block.IsReloaded || !(manifest.Block{ID: block.ID, BlockIdentity: block.BlockIdentity}).HasContentID() {
			continue
		}
		indexed, err := g.findBlockWrites(block.ID)
		if err != nil {
			return nil, err
		}
		if voided, isVoided := window.FindVoidedWrite(g.manifest, block.BlockIdentity, indexed); isVoided {
			blocks[index].IsReloaded, blocks[index].IsReplayed = true, true
			blocks[index].HasUnknownAge, blocks[index].ExpiredVersion = voided.HasUnknownAge, max(block.ExpiredVersion, voided.ExpiredVersion)
		}
	}
	return blocks, nil
}

// checkCommit repeats the deduplication. It returns where the rows are that request takes as saved already.
func (g *Group) checkCommit(request *Commit, ticket *reservation) (existing []manifest.Range, refusal Reply) {
	if refusal, isRefused := g.getInsertRefusal(); isRefused {
		return nil, refusal
	}
	if refusal := g.checkParts(request, ticket); refusal.Outcome != Done {
		return nil, refusal
	}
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
	return existing, Reply{}
}

func (g *Group) checkParts(request *Commit, ticket *reservation) Reply {
	if !request.Insert.IsValid() {
		return refuse(errcode.LogicalError, "the commit of %d parts has an invalid structure", len(request.Insert.Parts))
	}
	// A retry that was read with the new columns can have found this block ID absent, and saved the rows under another.
	if ticket.version < ticket.fenceVersion && len(request.Insert.Parts) > 0 {
		return Reply{Outcome: Outdated, Code: errcode.TooManySimultaneousQueries, Message: "DDL changed the table during the insert"}
	}
	for _, part := range request.Insert.Parts {
		// The rows carry the table version of the reservation, which must order them as the log does.
		if ticket.isOutdated(part.Partition) {
			return Reply{Outcome: Outdated, Code: errcode.TooManySimultaneousQueries, Message: "DDL changed partition " + part.Partition + " during the insert"}
		}
		if _, isAdmitted := slices.BinarySearch(ticket.admittedPartitions, part.Partition); isAdmitted {
			continue
		}
		if _, refusal := g.checkPartCount(part.Partition); refusal.Outcome != Done {
			return refusal
		}
	}
	return Reply{}
}

func (g *Group) releaseTicket(ticket manifest.Ticket) {
	if l := g.leadership; l != nil && ticket.Epoch == l.epoch {
		l.reservations.releaseTicket(ticket.Sequence)
	}
}
