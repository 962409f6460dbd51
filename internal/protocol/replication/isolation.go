package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// IsolationTimeout is how long a replica can hear neither a peer nor the registry before it counts as isolated.
// It exceeds leaderTimeout, which is the longest interval between the events of an idle group.
const IsolationTimeout = 5 * time.Second

// isolationState records whether the process has been without contact since a leader last reached it.
//
// A verified replica is evidence for two reasons that depend on contact: it would have learned of a second process of a node,
// and it would have seen etcd's revision fall. After an isolation neither holds, so Decide counts it as restarted in
// the cases that rely on them. journal/isolated-replicas.md has the argument.
type isolationState struct {
	contactAt time.Duration // When the replica last had a peer or the registry.
	// detectedAt is the last time at which contactAt was IsolationTimeout old, or 0 once a leader has confirmed it.
	// Appends from before a pause can still be buffered, so only one that repeats this value is a confirmation.
	detectedAt time.Duration
	// lacksLinkToLeader says that the last vote has named a leader which this replica does not reach. The link to that voter
	// is then no contact, because the two others commit entries without this replica.
	lacksLinkToLeader bool
	// mayLackProcess says that a node can have had a second process during the isolation. It implies detectedAt.
	mayLackProcess bool
	// isRegistryDown says that at contactAt neither the node nor a peer that it heard reached the registry, without which no process commits.
	isRegistryDown bool
}

// detectIsolation follows the change of the clocks from previous, and precedes the events. After a pause, those can be old.
// The monotonic clock of a paused virtual machine can stop, so a step of the wall clock counts too.
func (g *Group) detectIsolation(previous Clock) {
	s, now := &g.isolation, g.clock.Elapsed
	// A process that was paused has not tried the registry meanwhile, so an outage can have ended.
	wasPaused := now-previous.Elapsed > IsolationTimeout || g.clock.Wall.Round(0).Sub(previous.Wall.Round(0)) > IsolationTimeout
	if now-s.contactAt > IsolationTimeout || wasPaused {
		s.detectedAt, s.mayLackProcess = now, s.mayLackProcess || !s.isRegistryDown || wasPaused
	}
	reachableCount := g.getReachable().Len()
	if g.clock.IsRegistryMonitored || reachableCount == replicaCount || reachableCount == quorumSize && !s.lacksLinkToLeader {
		peersWithRegistry := g.getReachable() &^ g.clock.PeersWithoutRegistry.With(g.config.Replica)
		s.contactAt, s.isRegistryDown = now, !g.clock.IsRegistryMonitored && peersWithRegistry == 0
	}
	// A rollback can make the guard of this epoch hold again, so only Decide may continue it.
	if s.detectedAt != 0 && g.leadership != nil {
		g.stepDown("the replica was paused or isolated, or its clock has advanced at once", g.config.Replica)
	}
}

// GetIsolationDeadline returns the value of Clock.Elapsed after which Report.MayLackProcess holds, unless an event precedes it.
func (g *Group) GetIsolationDeadline() time.Duration {
	if g.isolation.mayLackProcess {
		return 0
	}
	if g.isolation.isRegistryDown {
		return g.clock.Elapsed + IsolationTimeout
	}
	return g.isolation.contactAt + IsolationTimeout
}

// InheritIsolation follows New if the node is isolated. What the process has missed can include the start of this group.
func (g *Group) InheritIsolation() {
	g.isolation.detectedAt, g.isolation.mayLackProcess = g.clock.Elapsed, true
}

// endIsolation follows a confirmation by a leader, or the election of this replica.
func (g *Group) endIsolation() {
	g.isolation = isolationState{contactAt: g.clock.Elapsed, isRegistryDown: g.isolation.isRegistryDown}
}

// recordVoterContact takes a vote of the running campaign. A voter that has kept contact knows of every second process, and its
// heartbeats pass that on. A campaign from before the end of the isolation can have buffered votes.
func (g *Group) recordVoterContact(vote *Vote) {
	s := &g.isolation
	s.lacksLinkToLeader = vote.IsLeaderElected
	if voter := &vote.Report; voter.State == Verified && !voter.MayLackProcess && !isClockBehind(voter, g.clock.Wall.Unix()) && g.candidacy.startedAt > s.detectedAt {
		s.mayLackProcess = false
	}
}

// isClockBehind reports whether the sender of report can be a virtual machine whose clocks have stopped during a pause.
func isClockBehind(report *Report, unixTime int64) bool {
	return unixTime-report.UnixTime > int64(IsolationTimeout/time.Second)
}

// mayHaveMissedReplacement reports whether two verified replicas are no evidence that the third has committed nothing
// without them. It can have done so with a second process of one of their nodes while both were isolated, and the damage
// to the registry has erased the record of that.
func (e *Evidence) mayHaveMissedReplacement(decision Decision, replicas reporters) bool {
	var pair []*Report
	for replica, report := range e.Reports {
		if replicas.verified.Has(replica) {
			pair = append(pair, report)
		}
	}
	isIsolatedPair := func(first, second *Report) bool {
		return first.MayLackProcess && (second.MayLackProcess || isClockBehind(second, first.UnixTime))
	}
	isRegistryDamaged := decision.RegistryProblem != "" || !e.Image.IsUntouched
	hasStarted := decision.Adopted.Index > 0 || e.IsStarted // The registry of a new group is absent without any damage.
	return isRegistryDamaged && hasStarted && replicas.voters != manifest.AllReplicas &&
		len(pair) == quorumSize && (isIsolatedPair(pair[0], pair[1]) || isIsolatedPair(pair[1], pair[0]))
}
