package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A quorum does not need the leader's disk, but a leader handles no event while it performs Actions.Files and
// Actions.Journal. Its followers replace it when that takes long. These rules affect only who leads and when, never safety.
const (
	// SlowDiskTime is the duration of those actions, or of a journal sync, from which a disk counts as slow.
	SlowDiskTime = 200 * time.Millisecond
	// slowDiskPeriod is how long it then counts as slow. A replaced leader replaces no other meanwhile.
	slowDiskPeriod = 5 * time.Second
	// takeoverPeriod is how long the campaigns after a Blocked message do not wait for its sender.
	takeoverPeriod = time.Second
)

// Blocked says that the sender has been waiting for its disk for SlowDiskTime.
type Blocked struct{}

type slowDiskState struct {
	slowUntil        time.Duration
	blockedLeader    int
	takeoverDeadline time.Duration
}

// CreateBlockedMessages returns what the caller sends, at each tick, for a leader whose actions have taken SlowDiskTime.
// The Group cannot do that itself.
func CreateBlockedMessages(replica int, process manifest.ProcessID) (envelopes []Envelope) {
	for target := range replicaCount {
		if target != replica {
			envelopes = append(envelopes, Envelope{To: target, Message: Message{From: replica, Process: process, Blocked: &Blocked{}}})
		}
	}
	return envelopes
}

// IsDiskSlow reports whether a running or recent journal sync has taken SlowDiskTime.
func (g *Group) IsDiskSlow() bool { return g.clock.Elapsed < g.slowDisk.slowUntil || g.isSyncOverdue() }

func (g *Group) isSyncOverdue() bool {
	return len(g.journal.waiters) > 0 && g.clock.Elapsed-g.journal.waiters[0].requestedAt >= SlowDiskTime
}

func (g *Group) recordSyncTime() {
	if g.isSyncOverdue() {
		g.slowDisk.slowUntil = g.clock.Elapsed + slowDiskPeriod
	}
}

// handleBlocked gives the leader up, unless a successor would be no faster. The other follower has to do the same.
func (g *Group) handleBlocked(process manifest.ProcessID) {
	isFromLeader := g.hint.isLeader && g.hint.process == process && process != 0
	if !isFromLeader || g.IsDiskSlow() || g.getState() != Verified || g.getReachable().Len() < replicaCount {
		return
	}
	g.logEvent("replacing the leader, %s, whose disk blocks it", g.config.Names[g.hint.replica])
	g.slowDisk.blockedLeader, g.slowDisk.takeoverDeadline = g.hint.replica, g.clock.Elapsed+takeoverPeriod
	g.forgetLeader()
	g.tickElection()
}

// getBlockedProcess returns the leader that this replica is replacing, or 0.
func (g *Group) getBlockedProcess() manifest.ProcessID {
	if g.clock.Elapsed >= g.slowDisk.takeoverDeadline {
		return 0
	}
	return g.peers[g.slowDisk.blockedLeader]
}

// getAwaitedVoters returns the reachable replicas that have not voted. Two verified votes do without a blocked leader.
func (g *Group) getAwaitedVoters() manifest.ReplicaSet {
	awaited := g.getReachable() &^ getReporters(g.candidacy.votes)
	for _, vote := range g.candidacy.votes {
		if vote != nil && vote.State != Verified {
			return awaited
		}
	}
	if g.getBlockedProcess() != 0 {
		awaited &^= manifest.ReplicaSet(0).With(g.slowDisk.blockedLeader)
	}
	return awaited
}
