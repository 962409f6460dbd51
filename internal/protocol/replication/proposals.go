package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	maxWaiters = 20000
	// maxEntryBytes keeps a transaction with one entry below etcd's request limit of 1.5 MiB.
	maxEntryBytes = 1<<20 + 64<<10
	// waiterTimeout ends the wait for two holders. The outcome is then unknown.
	waiterTimeout = 20 * time.Second
	readTimeout   = time.Second
	// expireInterval paces the expire entries.
	expireInterval = time.Second
)

// proposalState holds a leader's entries from their proposal until their requests are answered.
type proposalState struct {
	tip       manifest.Head     // Of the last entry proposed.
	queue     []*manifest.Entry // Not sent to the registry yet.
	sentIndex uint64            // Entries above it are certain not to be in the registry.
	waiters   []waiter          // By index.
	reads     []readWaiter
	// blocks and version describe the entries that are proposed and not applied.
	blocks  map[schema.BlockID][]manifest.BlockWrite
	version uint64
	// repeatingVersion is that of the last change with missed operations that was proposed.
	repeatingVersion uint64

	tickets        map[uint64]openTicket
	lastTicket     uint64
	abandonedBelow uint64 // A ticket below it may have left staged files.
	expiredBelow   uint64
	expiredAt      time.Duration
	insertedAt     time.Duration
}

// openTicket is a reservation that can still be committed.
type openTicket struct {
	deadline     time.Duration
	appliedIndex uint64 // At the time of the reservation.
	blocks       []Block
	verdicts     []manifest.Verdict // Parallel to blocks.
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

func (p *proposalState) isIdle() bool { return len(p.queue)+len(p.waiters) == 0 }

func (p *proposalState) takeQueued(maxBytes int) []*manifest.Entry {
	batch := slices.Clip(takeBatch(p.queue, maxBytes))
	if len(batch) > 0 {
		p.queue, p.sentIndex = p.queue[len(batch):], batch[len(batch)-1].Position.Index
	}
	return batch
}

// propose gives entry the next position. The rows of an insert are added to those that w waits for.
func (g *Group) propose(entry *manifest.Entry, w waiter) {
	l := g.leadership
	p := &l.proposals
	entry.UnixTime, entry.Expire = g.clock.Wall.Unix(), p.getTicketFloor()
	for replica := range l.followers {
		entry.Progress[replica] = l.followers[replica].known
	}
	entry.AssignPosition(p.tip, l.epoch)
	if len(entry.Bytes()) > maxEntryBytes {
		g.reply(w.id, refuse(errcode.BadArguments, "the log entry has %d bytes, above the limit of %d", len(entry.Bytes()), maxEntryBytes))
		return
	}
	p.tip, p.queue, p.expiredBelow = entry.Head(), append(p.queue, entry), entry.Expire
	w.index, w.deadline = entry.Position.Index, g.clock.Elapsed+waiterTimeout
	for _, write := range entry.GetBlockWrites() {
		p.blocks[write.ID] = append(p.blocks[write.ID], write)
	}
	if entry.Insert != nil {
		for _, part := range entry.Insert.Parts {
			w.rows = append(w.rows, manifest.Range{Partition: part.Partition, Min: w.index, Max: w.index})
		}
	}
	if entry.Change != nil {
		if p.version = entry.Change.Version; entry.Change.Missed != nil {
			p.repeatingVersion = p.version
		}
	}
	if w.id != 0 {
		p.waiters = append(p.waiters, w)
	}
}

func (l *leadership) markApplied(entry *manifest.Entry) {
	l.proposals.forgetBlocks(entry)
	l.merges.markApplied(entry)
}

func (p *proposalState) forgetBlocks(entry *manifest.Entry) {
	if entry.Insert == nil {
		return
	}
	for _, block := range entry.Insert.Blocks {
		p.blocks[block.ID] = slices.DeleteFunc(p.blocks[block.ID], func(w manifest.BlockWrite) bool { return w.Position.Index == entry.Position.Index })
		if len(p.blocks[block.ID]) == 0 {
			delete(p.blocks, block.ID)
		}
	}
}

func (g *Group) proposeChange(id uint64, change *manifest.Change) {
	switch version := max(g.manifest.Version, g.leadership.proposals.version); {
	case change.PreviousVersion != version || change.Version <= version:
		// The empty entry makes the version that caused the mismatch committed before the caller reads it.
		g.propose(&manifest.Entry{}, waiter{id: id})
	case change.Partition != "" && !manifest.IsValidPartitionID(change.Partition):
		g.reply(id, refuse(errcode.BadArguments, "partition ID %q is not valid", change.Partition))
	default:
		g.propose(&manifest.Entry{Change: change}, waiter{id: id, hasEffect: true})
	}
}

func (g *Group) proposeDrop(id uint64, drop *Drop) {
	if version := max(g.manifest.Version, g.leadership.proposals.version); version != drop.Version {
		g.reply(id, Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "the schema has changed"})
		return
	}
	g.propose(&manifest.Entry{Drop: drop.Parts}, waiter{id: id})
}

// failVoidedWaiters ends the requests that wait for voided rows. No replica lacks those any more, so the
// requests would otherwise be acknowledged without them.
func (g *Group) failVoidedWaiters(voided []manifest.Range) {
	if voided == nil {
		return
	}
	p := &g.leadership.proposals
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		isVoided := overlapsAny(w.rows, voided)
		if isVoided {
			g.reply(w.id, Reply{Outcome: Unknown, Code: errcode.UnknownStatusOfInsert, Message: "the rows were given up as lost", IsTransient: true})
		}
		return isVoided
	})
}

func (g *Group) replyToWaiters() {
	l := g.leadership
	l.proposals.waiters = slices.DeleteFunc(l.proposals.waiters, func(w waiter) bool {
		if w.index > l.commitIndex {
			return false
		}
		holderCount := 0
		for replica := range replicaCount {
			if l.hasRows(replica, w.index, w.rows) {
				holderCount++
			}
		}
		if holderCount >= 2 {
			g.reply(w.id, Reply{HasEffect: w.hasEffect, Position: manifest.Position{Epoch: l.epoch, Index: w.index}})
		}
		return holderCount >= 2
	})
}

// startRead answers with the present committed position once another replica confirms, after this moment,
// that it has promised no later epoch. A later leader needs the promise of one of the two.
func (g *Group) startRead(id uint64, read *Read) {
	l := g.leadership
	l.readIndexRound++
	for replica := range l.followers {
		l.followers[replica].isAppendDue = true
	}
	if !read.WithRecords && !g.settleVoid() {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the replicas are salvaging the remaining rows of voided parts"))
		return
	}
	reply := Reply{Position: g.manifest.Head.Position, Version: g.manifest.Version}
	if read.WithRecords && read.KnownVersion != g.manifest.Version {
		reply.Records = g.manifest.Records
	}
	l.proposals.reads = append(l.proposals.reads, readWaiter{id: id, readIndexRound: l.readIndexRound, reply: reply, deadline: g.clock.Elapsed + readTimeout})
}

func (g *Group) replyToReads() {
	l := g.leadership
	var confirmedReadIndexRound uint64
	for replica, progress := range l.followers {
		if replica != g.config.Replica && progress.report.State == Verified && progress.report.Epoch == l.epoch {
			confirmedReadIndexRound = max(confirmedReadIndexRound, progress.report.ReadIndexRound)
		}
	}
	for p := &l.proposals; len(p.reads) > 0 && p.reads[0].readIndexRound <= confirmedReadIndexRound; p.reads = p.reads[1:] {
		g.reply(p.reads[0].id, p.reads[0].reply)
	}
}

func (g *Group) expireRequests() {
	p, now := &g.leadership.proposals, g.clock.Elapsed
	for ; len(p.reads) > 0 && now >= p.reads[0].deadline; p.reads = p.reads[1:] {
		g.reply(p.reads[0].id, refuse(errcode.TooFewLiveReplicas, "no second replica confirmed the leader's position"))
	}
	if g.isRegistryUnreachable() {
		reason := "the coordination service is unavailable: " + g.registry.lastError
		g.discardQueued()
		g.failWaiters(reason, false, func(w waiter) bool { return w.index > g.log.getLastIndex() })
		g.failVerifications(refuse(errcode.TableIsReadOnly, "%s", reason))
	}
	g.failWaiters("two replicas did not confirm the rows in time", false, func(w waiter) bool { return now >= w.deadline && w.index <= p.sentIndex })
}

// discardQueued withdraws the entries that have not left this process.
func (g *Group) discardQueued() {
	p := &g.leadership.proposals
	if len(p.queue) == 0 {
		return
	}
	first := p.queue[0]
	p.tip = manifest.Head{Position: manifest.Position{Epoch: first.Position.Epoch, Index: first.Position.Index - 1}, Hash: first.PreviousHash}
	for _, entry := range slices.Backward(p.queue) {
		p.forgetBlocks(entry)
		if entry.Change != nil {
			p.version = entry.Change.PreviousVersion
		}
	}
	p.queue, p.abandonedBelow, p.expiredBelow = nil, p.lastTicket+1, 0
	g.leadership.merges.lastIndex = min(g.leadership.merges.lastIndex, p.tip.Position.Index)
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
	for _, request := range l.merges.requests {
		g.reply(request.id, refusal)
	}
	g.failVerifications(refusal)
}
