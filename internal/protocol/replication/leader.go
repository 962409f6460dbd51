package replication

import (
	"cmp"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

const (
	heartbeatInterval = time.Second
	// catchUpInterval repeats an Append that a follower has not answered.
	catchUpInterval = 200 * time.Millisecond
	// maxUnansweredAppends bounds the entries in transit to one follower.
	maxUnansweredAppends = 32
	// quorumTimeout ends the epoch of a leader that no follower acknowledges.
	quorumTimeout = 5 * time.Second
	// registryUnreachableAfter is the registry outage after which a leader refuses inserts and lets others campaign.
	registryUnreachableAfter = 2 * time.Second
	// handoverTimeout bounds the wait for inserts in flight before a planned epoch change.
	handoverTimeout = time.Second
	// leaderTransferDelay is how long the preferred replica must be in sync before it is given the leadership back.
	leaderTransferDelay = 30 * time.Second
)

// leadership is the state of a leader. It ends with the epoch.
type leadership struct {
	tracker
	epoch          manifest.Epoch
	commitIndex    uint64
	readIndexRound uint64
	quorumAt       time.Duration // When two replicas were last known to acknowledge.
	tickedAt       time.Duration

	windowClock     windowClock
	proposals       proposalState
	tickets         *reservation.Tickets
	writer          *registry.Writer
	checks          checkSchedule
	table           tableState
	merges          mergeState
	restore         restoreState
	handover        *handover
	throughput      insertqueue.Throughput
	inSyncSince     time.Duration // Of the preferred leader.
	leastImpairedAt time.Duration // When no less impaired successor existed last.
	doubledRows     doubledRowsCache
	salvageIndex    uint64 // Of the last proposed entry with a manifest.SalvageProgress.
}

// handover is a planned end of the epoch.
type handover struct {
	reason    string
	successor int
	deadline  time.Duration
}

func (g *Group) becomeLeader(adopted *adoption) {
	c, start := g.candidacy, adopted.entries[len(adopted.entries)-1]
	g.candidacy, g.hint.process, g.election.isRestoreRequested = nil, 0, false
	if adopted.snapshot != nil {
		unindexed := IndexRange{After: adopted.snapshot.GetSharedIndex(g.manifest.Head.Position), Through: adopted.snapshot.Index()}
		g.installSnapshot(adopted.snapshot, unindexed)
	}
	g.appendEntries(adopted.entries)
	g.startFollowing(g.config.Replica, start.Position, *start.EpochStart)
	g.following.isConfirmed, g.following.verifiedAt = true, start.Position.Index
	now := g.clock.Elapsed
	l := &leadership{
		tracker: tracker{start: start.Position}, epoch: c.epoch, windowClock: windowClock{advancedAt: now}, inSyncSince: now,
		proposals: proposalState{tip: start.Head()}, tickets: reservation.NewTickets(c.epoch),
		writer: registry.NewWriter(c.image, c.guard, adopted.layout, adopted.records), checks: checkSchedule{recordedAt: now, verifiedAt: now},
		leastImpairedAt: now, quorumAt: now + 2*c.promiseDuration, // The epoch start needs the same disks, and can wait for a running sync.
	}
	l.checks.recordVerification(now, g.getCheckInterval(), l.writer.SizeBytes())
	l.restore = restoreState{checkRound: 1, index: start.Position.Index, isCheckpointPartial: l.writer.IsPartial()}
	g.leadership = l
	g.endIsolation()
	for replica := range l.followers {
		progress := &l.followers[replica]
		progress.known, progress.next, progress.isAppendDue = start.Progress[replica], start.Position.Index+1, true
		if report := c.reports[replica]; report != nil {
			progress.report, progress.hasReport, progress.reportedAt, progress.isConfirmed = *report, true, now, true
			g.rewind(progress)
		}
	}
	g.recordMatch(start.Position.Index)
	g.actions.Started = &EpochReport{
		Epoch: c.epoch, Decision: adopted.decision, IsCommanded: c.command != nil,
		TransactionCount: c.transactionCount, DurationMillis: (now - c.startedAt).Milliseconds(),
	}
}

// stepDown ends the epoch. successor is the replica that should campaign at once, or -1.
func (g *Group) stepDown(reason string, successor int) {
	g.logEvent("ending epoch %s: %s", g.leadership.epoch, reason)
	g.failRequests()
	g.broadcast(Message{Resign: &Resign{Successor: successor, Epoch: g.leadership.epoch}})
	g.leadership, g.operation, g.following = nil, nil, nil
	g.election.notBefore = g.clock.Elapsed + 2*rankDelay
	if successor == g.config.Replica {
		g.election.notBefore = 0
		g.tickElection()
	}
}

// isRegistryUnreachable reports whether the leader has been unable to reach the registry for some time.
func (g *Group) isRegistryUnreachable() bool { return g.getRegistryOutage() > registryUnreachableAfter }

// isServing reports whether the leader's epoch start is committed.
func (l *leadership) isServing() bool { return l.commitIndex >= l.start.Index }

// getActive returns the replicas that are reachable and acknowledge this epoch.
func (g *Group) getActive() (active manifest.ReplicaSet) {
	for replica, progress := range g.leadership.followers {
		if g.isResponsive(replica) && progress.report.State != Recovering {
			active = active.With(replica)
		}
	}
	return active
}

func (g *Group) isResponsive(replica int) bool {
	progress := &g.leadership.followers[replica]
	return progress.hasReport && g.peers[replica] == progress.report.Process && g.clock.Elapsed-progress.reportedAt < leaderTimeout
}

func (g *Group) handleReport(from int, report *Report) {
	l := g.leadership
	if l == nil || report.Epoch != l.epoch {
		return
	}
	if report.Promised > l.epoch {
		g.stepDown(g.config.Names[from]+" has promised a later epoch", -1)
		return
	}
	progress := &l.followers[from]
	if progress.report.Process != report.Process {
		progress.isConfirmed, progress.needsSnapshot = false, false
	} else if report.Sequence <= progress.report.Sequence {
		return
	}
	progress.recordReport(report, g.clock.Elapsed)
	g.recordHeldCopies()
	if report.IsRejected {
		wasWaiting := progress.needsSnapshot
		g.rewind(progress)
		progress.isAppendDue = !wasWaiting || !progress.needsSnapshot
	}
}

// rewind continues the appends from where the follower's journal joins the log.
func (g *Group) rewind(progress *followerProgress) {
	progress.next, progress.needsSnapshot = g.log.getLastIndex()+1, true
	for _, position := range []manifest.Position{progress.report.Last, progress.report.Applied} {
		if g.contains(position) && position.Index >= g.log.base.Position.Index {
			progress.next, progress.needsSnapshot = position.Index+1, false
			return
		}
	}
}

func (g *Group) flushLeader() {
	l := g.leadership
	g.resumeEarlyCommits()
	g.updateOwnProgress()
	if commitIndex := l.getQuorumMatch(); commitIndex > l.commitIndex {
		l.commitIndex, g.following.commitIndex = commitIndex, commitIndex
		g.applyThrough(commitIndex)
		g.reconcile()
		g.updateOwnProgress()
	}
	g.logSalvageProgress()
	g.replyToWaiters()
	g.replyToReads()
	if h := l.handover; h != nil && (l.proposals.isIdle() && l.commitIndex == g.log.getLastIndex() || g.clock.Elapsed >= h.deadline) {
		g.stepDown(h.reason, h.successor)
		return
	}
	g.following.requestedCheckRound = l.restore.getRequestedRound()
	g.startFileCheck()
	g.logTable()
	g.writeRegistry()
	for replica := range l.followers {
		if replica != g.config.Replica {
			g.sendAppend(replica)
		}
	}
}

func (g *Group) updateOwnProgress() {
	report := g.createFollowerReport()
	g.leadership.followers[g.config.Replica].recordReport(&report, g.clock.Elapsed)
}

func (g *Group) sendAppend(replica int) {
	l, now := g.leadership, g.clock.Elapsed
	progress := &l.followers[replica]
	if g.peers[replica] == 0 {
		return
	}
	if progress.next <= g.log.base.Position.Index {
		progress.next = g.log.getLastIndex() + 1 // The follower's rejection then tells what it needs.
	}
	var entries []*manifest.Entry
	if progress.unansweredAppends < maxUnansweredAppends {
		entries = manifest.TakeBatch(g.log.getAfter(progress.next-1), g.config.Limits.MaxBatchBytes)
	}
	needsReport := progress.isAppendDue || now-progress.appendSentAt >= g.getAppendInterval(replica)
	if !needsReport && len(entries) == 0 && (progress.sentCommitIndex == l.commitIndex || progress.unansweredAppends >= maxUnansweredAppends) {
		return
	}
	request := &Append{
		Start: l.start, Reported: g.following.reported, Previous: g.log.getHead(progress.next - 1).Position,
		Entries: manifest.EncodeEntries(entries), Last: g.log.getLastIndex(), CommitIndex: l.commitIndex, ReadIndexRound: l.readIndexRound,
		CheckRound: l.restore.getRequestedRound(), NeedsReport: needsReport, NeedsSnapshot: progress.needsSnapshot, IsRegistryUnreachable: g.isRegistryUnreachable(),
		IsUnindexed: !g.state.Unindexed.isEmpty(), NeedsRegistryProbe: g.impairment.current == stalledJournal || g.isTransferDue(replica) || g.isFasterFollower(replica),
	}
	if progress.isConfirmed {
		request.Confirmed, request.ConfirmedIsolation = progress.report.Process, progress.report.IsolatedAt
	}
	if progress.needsSnapshot && !g.contains(progress.report.Applied) {
		request.Abandoned = progress.report.Applied
	}
	if needsReport || len(entries) > 0 {
		progress.appendSentAt = now
		progress.unansweredAppends++
	}
	progress.next, progress.sentCommitIndex, progress.isAppendDue = progress.next+uint64(len(entries)), l.commitIndex, false
	g.send(replica, Message{Append: request})
}

func (g *Group) getAppendInterval(replica int) time.Duration {
	report := &g.leadership.followers[replica].report
	if report.Match < g.log.getLastIndex() || report.ReadIndexRound < g.leadership.readIndexRound || report.Process != g.peers[replica] {
		return catchUpInterval
	}
	return heartbeatInterval
}

// recordQuorum notes that a follower acknowledges. One that is behind the log can only answer.
func (g *Group) recordQuorum() {
	l := g.leadership
	if l == nil || !l.isServing() {
		return
	}
	for replica, progress := range l.followers {
		if replica != g.config.Replica && g.getActive().Has(replica) && progress.report.Match >= g.log.base.Position.Index {
			l.quorumAt = g.clock.Elapsed
		}
	}
}

func (g *Group) tickLeader() {
	l, now := g.leadership, g.clock.Elapsed
	g.advanceWindowClock()
	l.tickedAt = now
	if g.recordQuorum(); g.isSendingSnapshot() {
		l.quorumAt = now
	}
	// A leader without a quorum resigns at once if it can tell: another replica may be able to succeed it.
	if now-l.quorumAt > quorumTimeout || g.getReachable().Len() < quorumSize && now-l.quorumAt > heartbeatInterval {
		g.stepDown("no second replica acknowledges", -1)
		return
	}
	g.expireRequests()
	if l.handover == nil {
		g.planHandover()
	}
	if l.handover == nil && l.isServing() && !g.isRegistryUnreachable() {
		if l.tickets.ReleaseOverdue(now) {
			g.propose(&manifest.Entry{}, waiter{})
		}
		if g.config.FormatVersion.Get() >= clusterformat.Version5 {
			if closed := l.tickets.TakeClosedTickets(now); closed != nil {
				g.propose(&manifest.Entry{ClosedTickets: closed}, waiter{})
			}
		}
		g.logRejoinedReplicas()
		g.planMerges()
		g.logWindowClock(window.GetMaxLag(g.manifest.WindowSeconds, uint64(l.windowClock.epochValue/time.Second)))
	}
}

// isSendingSnapshot reports whether a responsive follower is fetching the manifest and the block IDs. That can take
// longer than quorumTimeout, and a new epoch would start it again.
func (g *Group) isSendingSnapshot() bool {
	for replica, progress := range g.leadership.followers {
		if progress.report.IsFetchingSnapshot && replica != g.config.Replica && g.isResponsive(replica) {
			return true
		}
	}
	return false
}

// planHandover ends the epoch to admit a recovering replica, to shut down, to replace an impaired or slow leader, or to spread the leaders evenly.
func (g *Group) planHandover() {
	l, now, preferred := g.leadership, g.clock.Elapsed, g.config.PreferredLeader
	schedule := func(reason string, successor int) {
		g.logWindowClock(1)
		l.handover = &handover{reason: reason, successor: successor, deadline: now + handoverTimeout}
	}
	if !g.getActive().Has(preferred) || l.followers[preferred].known.Held < g.fetches.FetchableIndex() ||
		g.getImpairment(preferred) > g.getImpairment(g.config.Replica) || l.isSlower(preferred, g.config.Replica, l.followers[preferred].report.Unreachable != 0) {
		l.inSyncSince = now
	}
	lessImpaired, faster := g.findLessImpairedReplica(), g.findFasterSuccessor()
	if lessImpaired < 0 {
		l.leastImpairedAt = now
	}
	switch successor := g.chooseSuccessor(); {
	case g.election.isDraining:
		schedule("the node is shutting down", successor)
	case g.isRegistryUnreachable():
	case g.impairment.current == stalledJournal && lessImpaired < 0: // No election could succeed.
	case g.isRejoinDue():
		g.recordRejoinAttempt()
		schedule("a recovering replica needs to rejoin", g.config.Replica)
	case lessImpaired >= 0 && now-l.leastImpairedAt > impairedHandoverDelay && now >= g.impairment.handoverNotBefore:
		g.impairment.handoverNotBefore = now + impairmentLifetime
		schedule(g.getImpairment(g.config.Replica).String(), lessImpaired)
	case faster >= 0 && now >= g.slowness.resignedUntil:
		g.slowness.resignedDelay, g.slowness.resignedUntil = g.clock.SchedulingDelay, now+impairmentLifetime
		own := &l.followers[g.config.Replica].report
		reason := fmt.Sprintf("it waits %s for CPU time and %s for its journal, and %s is faster",
			own.SchedulingDelay.Round(time.Millisecond), own.SyncDuration.Round(time.Millisecond), g.config.Names[faster])
		g.election.abstainsUntil = now + blockedRetryDelay + 4*min(own.SyncDuration, maxElectionSyncDuration)
		// The inserts in flight end sooner by a retry at the successor.
		l.handover = &handover{reason: reason, successor: faster, deadline: now}
	case g.isTransferDue(preferred) && l.followers[preferred].report.HasRegistryAccess:
		schedule("the preferred leader is in sync", preferred)
	}
}

// isTransferDue reports whether replica is the preferred leader, and should take over if it reaches the registry.
func (g *Group) isTransferDue(replica int) bool {
	l, now := g.leadership, g.clock.Elapsed
	return replica == g.config.PreferredLeader && replica != g.config.Replica &&
		now-l.inSyncSince > cmp.Or(g.config.Limits.LeaderTransferDelay, leaderTransferDelay) && now-l.proposals.insertedAt < heartbeatInterval
}

func (g *Group) chooseSuccessor() int {
	successor, l := -1, g.leadership
	for replica := range replicaCount {
		if replica != g.config.Replica && g.getActive().Has(replica) && (successor < 0 || l.getMatch(replica) > l.getMatch(successor)) {
			successor = replica
		}
	}
	return successor
}

// needsRejoin reports whether an epoch change would now let a replica leave the recovering state.
func (g *Group) needsRejoin() bool {
	l, needsRejoin := g.leadership, false
	for replica, progress := range l.followers {
		if !g.isResponsive(replica) {
			return false
		}
		needsRejoin = needsRejoin || progress.report.State == Recovering && !g.following.reported.Admits(replica, progress.report.Process)
	}
	return needsRejoin
}

// Drain makes the replica hand over its leadership and stop campaigning.
func (g *Group) Drain() {
	g.election.isDraining = true
	if g.candidacy != nil {
		g.abandonCandidacy(0)
	}
	if g.leadership != nil && g.leadership.handover == nil {
		g.planHandover()
	}
}
