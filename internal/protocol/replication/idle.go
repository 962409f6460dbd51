package replication

import (
	"math"
	"time"
)

const (
	// minCheckInterval paces the check that backs up the watch, which stalls silently after a rollback.
	minCheckInterval = 4 * time.Second
	// maxChecksPerSecond bounds the reads of all groups of a cluster together, which would otherwise grow
	// with shards times tables (journal/idle-cost.md). Every write is a check too, and is not delayed.
	maxChecksPerSecond = 100
	// maxConcurrentChecks bounds the average number of periodic checks of a cluster that wait in a slow etcd, but each
	// check runs with at least minCheckProbability.
	maxConcurrentChecks = 2
	minCheckProbability = 1.0 / 8
)

// SetClusterGroupCount states how many groups share the coordination service.
func (g *Group) SetClusterGroupCount(groupCount int) { g.clusterGroupCount = groupCount }

func (g *Group) getCheckInterval() time.Duration {
	return max(minCheckInterval, time.Duration(g.clusterGroupCount)*time.Second/maxChecksPerSecond)
}

// mayOmitCheck decides at random whether a periodic check waits for another interval. A longer interval would
// make all groups check at once when the latency falls.
func (g *Group) mayOmitCheck() bool {
	concurrency := float64(g.clusterGroupCount) * g.clock.RegistryLatency.Seconds() / g.getCheckInterval().Seconds()
	return concurrency > maxConcurrentChecks && float64(g.config.Random())/math.MaxUint64 > max(maxConcurrentChecks/concurrency, minCheckProbability)
}

// GetIdleDeadline returns the value of Clock.Elapsed before which the caller may omit a Tick with unchanged
// peers, or 0 if every Tick is needed. It is valid after TakeActions, until the next event.
func (g *Group) GetIdleDeadline() time.Duration {
	isIdle := g.fetches.IsIdle(g.log.getLastIndex()) && g.state.Unindexed.isEmpty() && !g.manifest.IsUncertain
	switch {
	case !isIdle || g.operation != nil || g.candidacy != nil:
		return 0
	case g.leadership != nil:
		return g.getLeaderIdleDeadline()
	case g.hasWorkingLeader():
		return g.hint.expiresAt
	default:
		return 0
	}
}

// getLeaderIdleDeadline returns the time of the next heartbeat or check. The leader's slower timers run in those ticks.
// Any other event can also start a heartbeat or a check, and so postpone the next. tickedAt bounds the deadline then.
func (g *Group) getLeaderIdleDeadline() time.Duration {
	l := g.leadership
	hasRequests := !l.proposals.isIdle() || len(l.proposals.reads)+len(l.merges.requests)+len(l.merges.urgent.ids)+len(l.merges.queued.ids) > 0
	if hasRequests || l.handover != nil || l.writer.IsPartial() || g.getActive().Len() < replicaCount {
		return 0
	}
	deadline := min(l.tickedAt+heartbeatInterval, l.checks.verifyAt, l.checks.checkedAt+g.getCheckInterval())
	for replica := range l.followers {
		if replica != g.config.Replica {
			deadline = min(deadline, l.followers[replica].appendSentAt+g.getAppendInterval(replica))
		}
	}
	return deadline
}
