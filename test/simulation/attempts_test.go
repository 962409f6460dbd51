package simulation

import (
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

type builtPart struct {
	records []insertRecord
	blocks  []int // Indexes of the blocks that have rows in it.
}

// attempt is one reservation and its commit.
type attempt struct {
	hop              *hop
	startedAt        time.Duration
	completedVersion uint64 // The DDL that was complete at startedAt.
	leader           *node
	reservedAt       *history // What leader had applied at the reservation.
	reservation      replication.Reply
	parts            []builtPart
	reply            replication.Reply
}

func ignoreReply(replication.Reply) {}

// getGeneration returns the generation in the verdict on the block of the run with the given index.
func (a *attempt) getGeneration(index int) uint32 {
	hasID := func(block manifest.Block) bool { return block.ID == a.hop.run.blocks[index].ID }
	return a.reservation.Verdicts[slices.IndexFunc(a.hop.decisions.Reserve().Blocks, hasID)].Generation
}

// startAttempt can first get a grant under a ticket of its own, as shard.EarlyGrant does.
func (h *hop) startAttempt() {
	request := *h.decisions.Reserve()
	routingID := request.Blocks[0].RoutingID
	if !h.overlapsGrants || !request.Blocks[0].IsRouted() || !h.chance(0.5) {
		h.reserve(&request, ignoreReply)
		return
	}
	block := manifest.Block{ID: routingID, BlockIdentity: manifest.BlockIdentity{RoutingID: routingID}}
	early := &replication.Reserve{TableVersion: request.TableVersion, Blocks: []manifest.Block{block}}
	h.callLeader(&replication.Request{Reserve: early}, func(leader *node, first replication.Reply) {
		first.Verdicts = make([]manifest.Verdict, len(first.Verdicts))
		calls := h.decisions.PlanAssignments(first)
		release := func(replication.Reply) { leader.submit(&replication.Request{Release: &first.Ticket}, ignoreReply) }
		switch {
		case first.Outcome != replication.Done:
			h.reserve(&request, ignoreReply)
		case calls == nil:
			h.reserve(&request, release)
		default:
			h.groups[calls[0].Shard-1].callLeader(&calls[0].Request, func(_ *node, grant replication.Reply) {
				request.Replaces = []manifest.Ticket{first.Ticket}
				h.schedule(h.getStall(), func() {
					h.reserve(&request, func(reservation replication.Reply) {
						if release(reservation); reservation.HasReplaced {
							h.recordCoverage("early grant")
							h.decisions.HandleAssignment(reservation, calls[0], grant)
							h.earlyHome = calls[0].Shard
						}
					})
				})
			})
		}
	})
}

func (h *hop) reserve(request *replication.Reserve, observe func(replication.Reply)) {
	a := &attempt{hop: h, startedAt: h.now, completedVersion: h.oracle.completedVersion}
	h.callLeader(&replication.Request{Reserve: request}, func(leader *node, reservation replication.Reply) {
		h.earlyHome = 0
		observe(reservation)
		if reservation.Outcome != replication.Done {
			h.finishAttempt(reservation)
			return
		}
		a.leader, a.reservedAt, a.reservation = leader, leader.applied, reservation
		h.prepareParts(a, func(isStaged bool) {
			if isStaged && slices.Contains(h.isRedirected, false) && (h.run.isCanceled == nil || !h.run.isCanceled()) {
				h.commit(a)
				return
			}
			// Most writers that fail give their ticket back. One that dies does not.
			if h.chance(0.98) || isStaged {
				leader.submit(&replication.Request{Release: &reservation.Ticket}, ignoreReply)
			} else {
				h.clients.abandonedTickets = append(h.clients.abandonedTickets, reservation.Ticket)
			}
			h.finishAttempt(replication.Reply{Outcome: replication.Refused})
		})
	})
}

// prepareParts asks the homes, and stages the rows afterwards or meanwhile.
func (h *hop) prepareParts(a *attempt, finish func(isStaged bool)) {
	calls := slices.DeleteFunc(h.decisions.PlanAssignments(a.reservation), func(call replication.Call) bool {
		return call.Shard == h.earlyHome || h.run.isShardAvoided(call.Shard)
	})
	if !h.overlapsGrants {
		h.requestGrants(a, calls, func() {
			h.settleDisplaced(a, nil)
			h.buildAndStage(a, h.decisions.Select(a.reservation), finish)
		})
		return
	}
	h.settleDisplaced(a, calls)
	isStaged := false
	finishStep := joinCalls(2, func() {
		h.overlapsGrants = h.decisions.ListDisplaced(a.reservation) == nil
		if !h.overlapsGrants {
			h.recordCoverage("staged without a grant")
			h.retryCount++
		}
		finish(isStaged && h.overlapsGrants)
	})
	h.buildAndStage(a, h.decisions.SelectUngranted(a.reservation), func(hasSucceeded bool) {
		isStaged = hasSucceeded
		finishStep()
	})
	h.requestGrants(a, calls, finishStep)
}

func (h *hop) buildAndStage(a *attempt, selections []insertion.Selection, finish func(isStaged bool)) {
	for index := range selections {
		selections[index].Block = h.blockIndexes[selections[index].Block]
	}
	if len(selections) > 0 {
		a.parts = h.run.build(selections)
		h.built = append(h.built, a.parts...)
	}
	h.stage(a, finish)
}

func (h *hop) commit(a *attempt) {
	var parts []insertion.Part
	for _, part := range a.parts {
		offsets := column.MapSlice(part.blocks, func(index int) int { return slices.Index(h.blockIndexes, index) })
		parts = append(parts, insertion.Part{NewPart: describePart(part.records), Blocks: offsets})
	}
	a.leader.submit(&replication.Request{Commit: h.decisions.CreateCommit(a.reservation, parts)}, func(reply replication.Reply) {
		a.reply, h.clients.lastCommitAt = reply, h.now
		h.decisions.HandleCommitReply(reply)
		h.run.observe(a)
		h.finishAttempt(reply)
	})
}

func (h *hop) finishAttempt(reply replication.Reply) {
	if reply.Outcome == replication.Done || h.retryCount == 0 || reply.Code == replication.VersionPassed || !slices.Contains(h.isRedirected, false) {
		h.finish(reply)
		return
	}
	h.retryCount--
	h.schedule(h.randomDuration(100*time.Millisecond)+h.getStall(), h.startAttempt)
}

// stage sends the parts to all replicas, and succeeds once two have them.
func (g *group) stage(a *attempt, finish func(isStaged bool)) {
	if a.parts == nil {
		finish(true)
		return
	}
	successCount := 0
	finishOnce := sync.OnceFunc(func() { finish(successCount >= 2) })
	for _, n := range g.nodes {
		p, parts := n.process, a.parts
		if g.chance(g.lossRate) {
			parts = parts[:g.random.IntN(len(parts))] // The transfer is cut short.
		}
		n.postStep(stagingStep, p, g.getLatency(), func() {
			for _, part := range parts {
				n.addStagedFile(a.reservation.Ticket, part.records)
			}
			if len(parts) < len(a.parts) {
				return
			}
			if successCount++; successCount == 2 {
				g.schedule(0, finishOnce)
			}
		})
	}
	g.schedule(time.Second, finishOnce)
}

func (n *node) addStagedFile(ticket manifest.Ticket, records []insertRecord) {
	part := describePart(records)
	staged := inventory.StagedFile{
		Ticket: ticket, Partition: part.Partition, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, BlockID: records[0].block.ID,
	}
	n.oracle.staged[stagedKey{ticket, part.Partition}] = records
	n.disk.createFile(staged.FileName(), records)
	n.machine.AddStagedFile(staged)
}
