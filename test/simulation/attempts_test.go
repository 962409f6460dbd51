package simulation

import (
	"cmp"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

type builtPart struct {
	records []insertRecord
	blocks  []int          // Indexes of the blocks that have rows in it.
	blockID schema.BlockID // For the name of its staged file.
}

// insertRun performs the I/O of an insertion.Insertion, as shard.Client does.
type insertRun struct {
	*group
	decisions  *insertion.Insertion
	retryCount int
	build      func([]insertion.Selection) []builtPart
	role       reservation.Role
	// approve, if not nil, decides whether the rows that build has returned for selections are staged.
	approve func(a *attempt, selections []insertion.Selection, proceed func(isApproved bool))
	// isCanceled, if not nil, reports that the process of the run, a salvage, has ended.
	isCanceled func() bool
	isCommand  bool // An operator has started that salvage.
	// observe gets each attempt whose commit was answered, and finish the last reply.
	observe func(*attempt)
	finish  func(replication.Reply)
}

// attempt is one reservation and its commit.
type attempt struct {
	startedAt        time.Duration
	completedVersion uint64 // The DDL that was complete at startedAt.
	leader           *node
	reservedAt       *history // What leader had applied at the reservation.
	reservation      replication.Reply
	parts            []builtPart
	reply            replication.Reply
	// observeFirstHolder can be nil.
	observeFirstHolder func(*node)
}

func ignoreReply(replication.Reply) {}

func (r *insertRun) startAttempt() {
	a := &attempt{startedAt: r.now, completedVersion: r.oracle.completedVersion}
	reserve := r.decisions.Reserve()
	reserve.Role = r.role
	r.callLeader(&replication.Request{Reserve: reserve}, func(leader *node, grant replication.Reply) {
		if grant.Outcome != replication.Done {
			r.finishAttempt(grant)
			return
		}
		a.leader, a.reservedAt, a.reservation = leader, leader.applied, grant
		r.oracle.isReplay[grant.Ticket], r.oracle.isCommand[grant.Ticket] = r.isCanceled != nil, r.isCommand
		selections := r.decisions.Select(grant)
		if selections != nil {
			a.parts = r.build(selections)
		}
		for index, part := range a.parts {
			a.parts[index].blockID = r.decisions.ChooseStagedID(grant, part.blocks)
			for _, record := range part.records {
				record.ticketEpoch = cmp.Or(record.ticketEpoch, grant.Ticket.Epoch) // A replay keeps it.
			}
		}
		if r.approve == nil || selections == nil {
			r.stageAndCommit(a)
			return
		}
		r.approve(a, selections, func(isApproved bool) {
			if isApproved {
				r.stageAndCommit(a)
			} else {
				r.commitOrRelease(a, false)
			}
		})
	})
}

// stageAndCommit can take the first follower that has the parts for the writer, which then commits early.
func (r *insertRun) stageAndCommit(a *attempt) {
	isEarly := r.commitsEarly || !r.profile.isScripted && r.chance(0.5)
	var resume func() // The rest of the attempt, once the staging has ended.
	isCommitted := false
	a.observeFirstHolder = func(holder *node) {
		if !isEarly || holder == a.leader && !r.commitsEarly || resume != nil || r.isCanceled != nil && r.isCanceled() {
			return
		}
		isCommitted = true
		r.recordCoverage("early commit")
		r.commit(a, manifest.ReplicaSet(0).With(holder.replica), func() {
			r.recordCoverage("late second copy")
			if isCommitted = false; resume != nil {
				resume()
			}
		})
	}
	r.stage(a, func(isStaged bool) {
		if resume = func() { r.commitOrRelease(a, isStaged) }; !isCommitted {
			resume()
		}
	})
}

func (r *insertRun) commitOrRelease(a *attempt, isStaged bool) {
	if isStaged && (r.isCanceled == nil || !r.isCanceled()) {
		r.commit(a, 0, nil)
		return
	}
	// Most writers that fail give their ticket back. One that dies does not.
	if r.chance(0.98) {
		a.leader.submit(&replication.Request{Release: &a.reservation.Ticket}, ignoreReply)
	} else {
		r.clients.abandonedTickets = append(r.clients.abandonedTickets, a.reservation.Ticket)
	}
	r.finishAttempt(replication.Reply{Outcome: replication.Refused})
}

// commit ends the attempt, or calls handleLateCopy.
func (r *insertRun) commit(a *attempt, holders manifest.ReplicaSet, handleLateCopy func()) {
	var parts []insertion.Part
	for _, part := range a.parts {
		parts = append(parts, insertion.Part{NewPart: describePart(part.records), Blocks: part.blocks})
	}
	commit := r.decisions.CreateCommit(a.reservation, parts)
	commit.Holders = holders
	a.leader.submit(&replication.Request{Commit: commit}, func(reply replication.Reply) {
		if reply.LacksSecondCopy {
			handleLateCopy()
			return
		}
		a.reply, r.clients.lastCommitAt = reply, r.now
		r.decisions.HandleCommitReply(reply)
		r.observe(a)
		r.finishAttempt(reply)
	})
}

func (r *insertRun) finishAttempt(reply replication.Reply) {
	if reply.Outcome == replication.Done || r.retryCount == 0 || reply.Code == reservation.VersionPassed {
		r.finish(reply)
		return
	}
	r.retryCount--
	r.schedule(r.randomDuration(100*time.Millisecond), r.startAttempt)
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
				n.addStagedBlock(a.reservation.Ticket, part.records, part.blockID)
			}
			if len(parts) < len(a.parts) {
				return
			}
			if g.hasPacks && len(parts) > 1 {
				n.disk.packTicket(a.reservation.Ticket)
			}
			g.oracle.stagedCopyCounts[a.reservation.Ticket]++
			if successCount++; successCount == 2 {
				g.schedule(0, finishOnce)
			} else if successCount == 1 && a.observeFirstHolder != nil {
				a.observeFirstHolder(n)
			}
		})
	}
	g.schedule(time.Second, finishOnce)
}

func (n *node) addStagedFile(ticket manifest.Ticket, records []insertRecord) {
	n.addStagedBlock(ticket, records, records[0].block.ID)
}

func (n *node) addStagedBlock(ticket manifest.Ticket, records []insertRecord, blockID schema.BlockID) {
	part := describePart(records)
	staged := inventory.StagedFile{
		Ticket: ticket, Partition: part.Partition, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, BlockID: blockID,
	}
	n.oracle.contents[part.AttemptIDSum] = records
	n.disk.createFile(staged.FileName(), records)
	n.machine.AddStagedFile(staged)
}
