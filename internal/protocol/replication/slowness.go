package replication

import (
	"cmp"
	"time"
)

// Every insert passes through its leader several times, so a leader that waits for CPU time delays all of them while its
// heartbeats continue. So does one with a slow journal, if only that and one follower can form its quorum. A leader hands
// over to a follower that would add a fraction of its delay. Equal delays cause no handover. See journal/slow-leader.md.

const (
	// wakeupsPerInsert is about how often an insert waits until its leader's process runs.
	wakeupsPerInsert = 4
	// A replica is slower than another if it would add minSlowDelay to an insert, and slowDelayFactor times as much.
	minSlowDelay    = 200 * time.Millisecond
	slowDelayFactor = 4
	// slowHandoverDelay is how long a faster successor must exist. It outlasts the effect of one pause on Clock.SchedulingDelay.
	slowHandoverDelay = 750 * time.Millisecond
	// mildHandoverDelay replaces that while the leader adds less than minSevereDelay. On saturated machines such delays
	// move from one replica to another within seconds, and an election there takes longer than they do.
	mildHandoverDelay = 5 * time.Second
	minSevereDelay    = 600 * time.Millisecond
	// maxElectionSyncDuration bounds the journal syncs for which an election allows time.
	maxElectionSyncDuration = 15 * time.Second
)

// slownessState is what a replica has measured of its own speed.
type slownessState struct {
	// syncDurations holds the last two journal syncs, of which the second started after the end of the first.
	syncDurations [2]time.Duration
	syncedAt      time.Duration
	// A leader that has handed over reports the scheduling delay of that moment for impairmentLifetime, in case the leadership
	// itself has caused it. Until then it makes no other such handover.
	resignedDelay, resignedUntil time.Duration
}

func (s *slownessState) recordSync(requestedAt, now time.Duration) {
	if requestedAt >= s.syncedAt {
		s.syncDurations, s.syncedAt = [2]time.Duration{s.syncDurations[1], now - requestedAt}, now
	}
}

// getUsualSyncDuration ignores a single stall.
func (s *slownessState) getUsualSyncDuration() time.Duration {
	return min(s.syncDurations[0], s.syncDurations[1])
}

// describeDelays completes the report of a follower, or the leader's own.
func (g *Group) describeDelays(report *Report) {
	s, now := &g.slowness, g.clock.Elapsed
	report.SchedulingDelay, report.SyncDuration = g.clock.SchedulingDelay, s.getUsualSyncDuration()
	if len(g.journal.waiters) > 0 {
		report.SyncDuration = max(report.SyncDuration, now-g.journal.waiters[0].requestedAt)
	}
	if g.leadership == nil && now < s.resignedUntil {
		report.SchedulingDelay = max(report.SchedulingDelay, s.resignedDelay)
	}
}

// getInsertDelay estimates what replica would add to each insert as the leader.
func (t *tracker) getInsertDelay(replica int, needsOwnJournal bool) time.Duration {
	report := &t.followers[replica].report
	if needsOwnJournal {
		return wakeupsPerInsert*report.SchedulingDelay + report.SyncDuration
	}
	return wakeupsPerInsert * report.SchedulingDelay
}

func (t *tracker) isSlower(replica, other int, needsOwnJournal bool) bool {
	return t.getInsertDelay(replica, needsOwnJournal) >= max(minSlowDelay, slowDelayFactor*t.getInsertDelay(other, needsOwnJournal))
}

// isFasterFollower reports whether replica should succeed this leader, if it reaches the registry.
func (g *Group) isFasterFollower(replica int) bool {
	l, own := g.leadership, g.config.Replica
	return l.isSlower(own, replica, g.isBlockingFollowers()) && g.isResponsive(replica) && l.getMatch(replica) > 0 &&
		l.followers[replica].report.State == Verified && g.getImpairment(replica) <= g.getImpairment(own)
}

// findFasterSuccessor returns a follower that has been faster for slowHandoverDelay and reaches the registry, or -1.
// It prefers one that reaches both other replicas, and requires that for a mild delay: after the loss of a zone, this
// replica stays in every quorum, and an election needs a registry that has lost members too.
func (g *Group) findFasterSuccessor() int {
	l, now, successor := g.leadership, g.clock.Elapsed, -1
	delay, needsOwnJournal := slowHandoverDelay, g.isBlockingFollowers()
	isMild := l.getInsertDelay(g.config.Replica, needsOwnJournal) < minSevereDelay
	if isMild {
		delay = mildHandoverDelay
	}
	for replica := range l.followers {
		progress := &l.followers[replica]
		if !g.isFasterFollower(replica) || isMild && progress.report.Unreachable != 0 {
			progress.fasterSince = 0
			continue
		}
		progress.fasterSince = cmp.Or(progress.fasterSince, now)
		if now >= progress.fasterSince+delay && progress.report.HasRegistryAccess && (successor < 0 || progress.report.Unreachable == 0) {
			successor = replica
		}
	}
	return successor
}

// getQuorumSyncDuration returns the usual journal sync of the two fastest of votes, which no election can avoid.
func getQuorumSyncDuration(votes [replicaCount]*Report) time.Duration {
	fastest, second := maxElectionSyncDuration, maxElectionSyncDuration
	for _, vote := range votes {
		if vote != nil {
			fastest, second = min(fastest, vote.SyncDuration), min(second, max(fastest, vote.SyncDuration))
		}
	}
	return second
}
