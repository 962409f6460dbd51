package replication

import (
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	maxWaiters = 20000
	// maxEntryBytes keeps a transaction with one entry below etcd's request limit of 1.5 MiB.
	maxEntryBytes = 1<<20 + 64<<10
	// waiterTimeout ends the wait for two holders. The outcome is then unknown.
	waiterTimeout = 20 * time.Second
	readTimeout   = time.Second
	// readCheckDelay is how long a read waits for the second follower before the registry is asked instead.
	readCheckDelay = 20 * time.Millisecond
)

// proposalState holds a leader's entries from their proposal until their requests are answered.
type proposalState struct {
	tip          manifest.Head     // Of the last entry proposed.
	queue        []*manifest.Entry // Not sent to the registry yet.
	sentIndex    uint64            // Entries above it are certain not to be in the registry.
	waiters      []waiter          // By index.
	earlyCommits []earlyCommit
	reads        []readWaiter
	checkedRound uint64 // The last read index round after whose start the registry has confirmed the leader.
	insertedAt   time.Duration
	dequeueIndex uint64 // Of the last entry with a Dequeue.
}

// waiter is a request that is answered when the same two replicas have journaled index and hold rows.
type waiter struct {
	id        uint64 // 0 for an entry that the leader proposed by itself.
	index     uint64
	rows      []manifest.Range
	hasEffect bool
	deadline  time.Duration
}

type readWaiter struct {
	id             uint64
	readIndexRound uint64
	reply          Reply
	deadline       time.Duration
}

func (p *proposalState) isIdle() bool { return len(p.queue)+len(p.waiters)+len(p.earlyCommits) == 0 }

func (p *proposalState) takeQueued(maxBytes int) []*manifest.Entry {
	batch := slices.Clip(manifest.TakeBatch(p.queue, maxBytes))
	if len(batch) > 0 {
		p.queue, p.sentIndex = p.queue[len(batch):], batch[len(batch)-1].Position.Index
	}
	return batch
}

// HasTicketBefore reports whether this replica leads, and can still commit an insert that was reserved before a table version.
func (g *Group) HasTicketBefore(version uint64) bool {
	return g.leadership != nil && g.leadership.tickets.HasTicketBefore(version)
}

// GetProposedIndex returns the index of the last entry that this replica has proposed, or 0 unless it leads.
func (g *Group) GetProposedIndex() uint64 {
	if g.leadership == nil {
		return 0
	}
	return g.leadership.proposals.tip.Position.Index
}

// propose gives entry the next position. The rows of an insert are added to those that w waits for.
func (g *Group) propose(entry *manifest.Entry, w waiter) {
	l := g.leadership
	p := &l.proposals
	entry.UnixTime, entry.Expire, entry.Progress = g.clock.Wall.Unix(), l.tickets.GetFloor(), l.getProgress()
	entry.ClockSeconds = g.advanceWindowClock()
	entry.AssignPosition(p.tip, l.epoch)
	if len(entry.Bytes()) > maxEntryBytes {
		g.reply(w.id, refuse(errcode.BadArguments, "the log entry has %d bytes, above the limit of %d", len(entry.Bytes()), maxEntryBytes))
		return
	}
	p.tip, p.queue = entry.Head(), append(p.queue, entry)
	w.index, w.deadline = entry.Position.Index, g.clock.Elapsed+waiterTimeout
	l.tickets.AddProposal(entry, g.manifest.InsertClock)
	if entry.Insert != nil {
		for _, part := range entry.Insert.Parts {
			w.rows = append(w.rows, manifest.Range{Partition: part.Partition, Min: w.index, Max: w.index})
		}
	}
	if w.id != 0 {
		p.waiters = append(p.waiters, w)
	}
}

func (l *leadership) markApplied(state *manifest.Manifest, entry *manifest.Entry) {
	l.tickets.RemoveProposal(entry)
	l.merges.markApplied(state, entry)
}

// failVoidedWaiters ends the requests that wait for voided rows. No replica lacks those any more, so the
// requests would otherwise be acknowledged without them.
func (g *Group) failVoidedWaiters(voids []manifest.Void) {
	if voids == nil {
		return
	}
	var voided []manifest.Range
	for _, void := range voids {
		voided = append(voided, void.Range)
	}
	p := &g.leadership.proposals
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		isVoided := overlapsAny(w.rows, voided)
		if isVoided {
			g.reply(w.id, Reply{Outcome: Unknown, Code: errcode.UnknownStatusOfInsert, Message: fmt.Sprintf("the rows were voided at index %d", g.manifest.Index()), IsTransient: true})
		}
		return isVoided
	})
}

func (g *Group) replyToWaiters() {
	l := g.leadership
	l.proposals.waiters = slices.DeleteFunc(l.proposals.waiters, func(w waiter) bool {
		isDone := w.index <= l.commitIndex && l.isHeldByQuorum(w.index, w.rows)
		if isDone {
			g.reply(w.id, Reply{HasEffect: w.hasEffect, Position: manifest.Position{Epoch: l.epoch, Index: w.index}})
		}
		return isDone
	})
}

// startRead answers with the present committed position once it is confirmed, after this moment, that no later epoch
// has started.
func (g *Group) startRead(id uint64, read *Read) {
	l := g.leadership
	if !read.IsVersionOnly && g.manifest.IsUncertain {
		g.reply(id, g.refuseUncertain())
		return
	}
	if !read.IsVersionOnly && g.isRebuildPending() {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the shard is salvaging parts after a restore from parts"))
		return
	}
	l.readIndexRound++
	l.requestReports()
	reply := Reply{Position: g.manifest.Head.Position, Version: g.manifest.Version}
	g.addCompleteness(&reply)
	if read.ListsDetachedRows {
		reply.DetachedRows = g.manifest.GetDetachedRows()
	}
	if read.ReturnsDefinition {
		reply.Definition, reply.GenerationID = g.manifest.Definition, g.manifest.GenerationID
	}
	if read.ListsBacklogs {
		reply.Backlogs, reply.DetachedQueuePartition = g.ListBacklogs(), insertqueue.FindDetachedPartition(g.manifest)
	}
	if read.Streams != nil {
		if reply.Streams = g.DescribeStreams(*read.Streams); reply.Streams == nil {
			g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the leader's copy of the catalog is not at the shard's table version %d", g.manifest.Version))
			return
		}
	}
	l.proposals.reads = append(l.proposals.reads, readWaiter{id: id, readIndexRound: l.readIndexRound, reply: reply, deadline: g.clock.Elapsed + readTimeout})
}

// hasVerifiedFollowers reports whether both followers can confirm a read.
func (g *Group) hasVerifiedFollowers() bool {
	for replica := range replicaCount {
		if replica != g.config.Replica && (!g.isResponsive(replica) || g.leadership.followers[replica].report.State != Verified) {
			return false
		}
	}
	return true
}

// isReadCheckDue reports whether a read waits for the registry, in place of the second follower.
func (g *Group) isReadCheckDue() bool {
	p := &g.leadership.proposals
	return len(p.reads) > 0 && p.checkedRound < g.leadership.readIndexRound &&
		(!g.hasVerifiedFollowers() || g.clock.Elapsed >= p.reads[0].deadline-readTimeout+readCheckDelay)
}

func (g *Group) replyToReads() {
	l := g.leadership
	confirmedReadIndexRound := l.getConfirmedReadIndexRound(g.config.Replica, l.proposals.checkedRound)
	for p := &l.proposals; len(p.reads) > 0 && p.reads[0].readIndexRound <= confirmedReadIndexRound; p.reads = p.reads[1:] {
		g.reply(p.reads[0].id, g.getConfirmedReply(p.reads[0]))
	}
	if g.isRegistryUnreachable() && !g.hasVerifiedFollowers() {
		for p := &l.proposals; len(p.reads) > 0 && g.isConfirmedByFollower(p.reads[0]); p.reads = p.reads[1:] {
			g.refuseRead(p.reads[0])
		}
	}
}

// isConfirmedByFollower reports whether read lacks at most the confirmation of the registry.
func (g *Group) isConfirmedByFollower(read readWaiter) bool {
	return read.readIndexRound <= g.leadership.getConfirmedReadIndexRound(g.config.Replica, read.readIndexRound)
}

// refuseRead ends an unconfirmed read. The leader's check of the registry queues behind its writes, so the caller's
// own check can still succeed.
func (g *Group) refuseRead(read readWaiter) {
	refusal := refuse(errcode.TooFewLiveReplicas, "neither both followers, nor one and the coordination service, confirmed the leader's position")
	if g.isConfirmedByFollower(read) {
		reply := g.getConfirmedReply(read)
		refusal.Position, refusal.NeedsRegistryCheck = reply.Position, true
		refusal.MayLackRows, refusal.Salvage, refusal.LacksRebuiltRows = reply.MayLackRows, reply.Salvage, reply.LacksRebuiltRows
		refusal.MayHaveDoubledRows = reply.MayHaveDoubledRows
	}
	g.reply(read.id, refusal)
}

func (g *Group) expireRequests() {
	p, now := &g.leadership.proposals, g.clock.Elapsed
	for ; len(p.reads) > 0 && now >= p.reads[0].deadline; p.reads = p.reads[1:] {
		g.refuseRead(p.reads[0])
	}
	if g.isRegistryUnreachable() {
		reason := "the coordination service is unavailable: " + g.registry.lastError
		g.discardQueued()
		g.failWaiters(reason, false, func(w waiter) bool { return w.index > g.log.getLastIndex() })
		g.failVerifications(refuse(errcode.TableIsReadOnly, "%s", reason))
	}
	g.failWaiters("no quorum holds the entry and its rows after "+waiterTimeout.String(), false, func(w waiter) bool { return now >= w.deadline && w.index <= p.sentIndex })
}

// discardQueued withdraws the entries that have not left this process. No index of a proposal stays above the tip, because
// an idle log would never reach it.
func (g *Group) discardQueued() {
	p := &g.leadership.proposals
	if len(p.queue) == 0 {
		return
	}
	first := p.queue[0]
	p.tip = manifest.Head{Position: manifest.Position{Epoch: first.Position.Epoch, Index: first.Position.Index - 1}, Hash: first.PreviousHash}
	l := g.leadership
	l.tickets.WithdrawProposals(p.queue)
	p.queue = nil
	l.merges.lastIndex, l.table.lastIndex = min(l.merges.lastIndex, p.tip.Position.Index), min(l.table.lastIndex, p.tip.Position.Index)
	p.dequeueIndex = min(p.dequeueIndex, p.tip.Position.Index)
}

// failWaiters ends the selected requests. One is refused only if no append of its entry can have succeeded.
func (g *Group) failWaiters(reason string, isTransient bool, isSelected func(waiter) bool) {
	p := &g.leadership.proposals
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if !isSelected(w) {
			return false
		}
		reply := Reply{Outcome: Unknown, Code: errcode.UnknownStatusOfInsert, Message: reason, IsTransient: isTransient}
		if w.index > p.sentIndex {
			reply.Outcome, reply.Code = Refused, errcode.TableIsReadOnly
		}
		g.reply(w.id, reply)
		return true
	})
}

// failRequests answers every request at the end of the epoch.
func (g *Group) failRequests() {
	l := g.leadership
	l.commitIndex = 0 // The replies must not name this replica as the leader.
	const reason = "the leader's epoch has ended"
	g.failWaiters(reason, true, func(waiter) bool { return true })
	refusal := refuseTransiently(errcode.TableIsReadOnly, reason)
	for _, read := range l.proposals.reads {
		g.reply(read.id, refusal)
	}
	for _, early := range l.proposals.earlyCommits {
		g.reply(early.id, refusal)
	}
	for _, request := range l.merges.requests {
		g.reply(request.id, refusal)
	}
	g.failVerifications(refusal)
}
