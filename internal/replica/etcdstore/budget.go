package etcdstore

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/connectivity"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// After a loss of the registry, all nodes send requests at once, and queue behind each other in etcd. That delay
// looks like a failed member, so a large cluster must neither answer it with more requests nor repeat the delayed ones.
// journal/etcd-overload.md has the measurements.
const (
	// speculativeRequestsPerSecond, divided by the number of shards, is a node's rate of probes and hedged reads.
	speculativeRequestsPerSecond = 100
	// queueDelayPerShard is the time that the requests of each other shard can add to a request of a restore.
	queueDelayPerShard = 10 * time.Millisecond
)

// newSpeculationBudget returns a node's share of the requests that only look for a faster member. No other request waits for it.
func newSpeculationBudget(shardCount int) *rate.Limiter {
	return rate.NewLimiter(speculativeRequestsPerSecond/rate.Limit(shardCount), max(1, speculativeRequestsPerSecond/shardCount))
}

// isDisconnected reports whether a request to member would not reach etcd, and so needs no budget.
func (s *Store) isDisconnected(member int) bool {
	return s.connections[member].GetState() == connectivity.TransientFailure
}

// allowProbe reports whether the budget permits a probe of member now.
func (s *Store) allowProbe(member int) bool {
	return s.isDisconnected(member) || s.speculation.Allow() || s.extraProbeCount.Add(-1) >= 0
}

// waitForHedge returns when member may receive a hedged read, and reports whether ctx is still active. It waits for the
// budget only as long as a queue can explain the delay, because an outage is not known until every member has been asked.
func (s *Store) waitForHedge(ctx context.Context, member, memberInUse int, delay time.Duration) bool {
	deadline := time.Now().Add(delay + s.getQueueDelay())
	for ; wait.Sleep(ctx, delay); delay = reachabilityTickInterval {
		if !time.Now().Before(deadline) || s.isUnreachable.Load() || s.isDisconnected(memberInUse) || s.allowProbe(member) {
			return true
		}
	}
	return false
}

// getQueueDelay returns the time that a request can wait in etcd when all shards restore at once.
func (s *Store) getQueueDelay() time.Duration {
	return time.Duration(s.shardCount-1) * queueDelayPerShard
}

// getReadDelay returns the time that a read adds to its timeout.
func (s *Store) getReadDelay() time.Duration { return getTransferTime(readBytes) + s.getQueueDelay() }

func getTransferTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / timeoutBytesPerSecond
}
