// Package takeover decides which node performs a duty that any of several nodes could, such as the removal of an abandoned seal.
//
// The candidates have ranks from 0. A candidate acts once it has seen the duty without progress for its rank times the step of that
// duty. So one node acts while it succeeds, and the next follows whatever has stopped it: a crash, a broken link or a full disk.
// The rule needs no message, and excludes nobody, so a duty must be safe when several nodes perform it at once.
package takeover

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// CandidateShardCount bounds the shards that perform the duties of the cluster, so that their load does not grow with it. It is the
// number of the catalog's voters, so the catalog can commit only while a candidate runs.
const CandidateShardCount = 5

// Rank is the order of a node among the candidates for a duty.
type Rank int

// NoRank is the Rank of a node that is no candidate.
const NoRank Rank = -1

// ListCandidates returns the candidates for the duties of the cluster, by rank. Consecutive ones are in different shards, so a dead
// shard costs one step.
func ListCandidates(nodes *topology.Topology) (candidates []topology.Node) {
	for replica := range topology.ReplicaCount {
		for shard := 1; shard <= min(nodes.GetShardCount(), CandidateShardCount); shard++ {
			candidates = append(candidates, nodes.GetReplicas(shard)[replica])
		}
	}
	return candidates
}

// GetClusterRank returns the index of nodeName in ListCandidates, or NoRank.
func GetClusterRank(nodes *topology.Topology, nodeName string) Rank {
	for index, node := range ListCandidates(nodes) {
		if node.Name == nodeName {
			return Rank(index)
		}
	}
	return NoRank
}

// GetShardRank returns the rank of replica for a duty of the replica leader, which is negative if the group has no leader.
func GetShardRank(replica, leader int) Rank {
	if leader < 0 {
		return NoRank
	}
	return Rank((replica - leader + topology.ReplicaCount) % topology.ReplicaCount)
}

// IsDue reports whether the candidate acts on a duty that has been due, and without progress, for stallTime.
func (r Rank) IsDue(stallTime, step time.Duration) bool {
	return r != NoRank && stallTime >= time.Duration(r)*step
}

// Clock measures the stall time of one duty. A change of Progress is progress. The zero value has observed nothing.
type Clock[Progress comparable] struct {
	progress  Progress
	startTime time.Time
}

// Observe returns for how long the duty has been at progress.
func (c *Clock[Progress]) Observe(progress Progress, now time.Time) (stallTime time.Duration) {
	if c.startTime.IsZero() || progress != c.progress {
		c.progress, c.startTime = progress, now
	}
	return now.Sub(c.startTime)
}

// Restart follows a failed attempt. A duty that no node can perform then gets few attempts from the higher ranks.
func (c *Clock[Progress]) Restart(now time.Time) { c.startTime = now }
