package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Every epoch change interrupts the group, so the delay between those that fail to admit a recovering replica doubles.
const (
	rejoinRetryDelay   = 2 * time.Second
	maxRejoinDoublings = 5
)

// rejoinState paces the epoch changes that this replica starts to admit a recovering one.
type rejoinState struct {
	processes [replicaCount]manifest.ProcessID // At the last attempt. Other processes get an attempt at once.
	doublings int
	notBefore time.Duration
}

func (g *Group) isRejoinDue() bool {
	return g.needsRejoin() && (g.rejoin.processes != g.peers || g.clock.Elapsed >= g.rejoin.notBefore)
}

// recordRejoinAttempt makes the next campaign wait for the vote of a slow replica, without which it admits none.
func (g *Group) recordRejoinAttempt() {
	r := &g.rejoin
	if r.processes != g.peers {
		*r = rejoinState{processes: g.peers}
	}
	r.notBefore, r.doublings = g.clock.Elapsed+rejoinRetryDelay<<r.doublings, min(r.doublings+1, maxRejoinDoublings)
	g.election.voteDoublings = maxVoteDoublings
}

// isDurablyRecovering reports whether the replica is recovering, and would be so after a crash too.
func (g *Group) isDurablyRecovering() bool { return g.state.Recovering && g.unsyncedRecoveryCount == 0 }
