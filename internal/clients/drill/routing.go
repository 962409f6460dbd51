package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Routing is the way in which the live inserts and the backlog reach a node and a shard.
type Routing string

// The routings. Only RoutingShard names a shard.
const (
	RoutingBalanced Routing = "balanced" // Each attempt goes to the node with the fewest outstanding inserts.
	RoutingSticky   Routing = "sticky"   // A connection stays on one node while that node is reachable.
	RoutingShard    Routing = "shard"    // An insert has insert_shard_id, and goes to a replica of that shard.
)

// balancer selects the node for an insert that names no shard. It is safe for concurrent use.
type balancer struct {
	nodes []*Node // All nodes of the cluster.

	mutex             sync.Mutex
	outstandingCounts map[*Node]int // Of this generator alone.
}

func newBalancer(shards []*Shard) *balancer {
	b := &balancer{outstandingCounts: map[*Node]int{}}
	for _, shard := range shards {
		b.nodes = append(b.nodes, shard.Nodes...)
	}
	return b
}

// acquireNode returns a random one of the reachable nodes with the fewest outstanding inserts. The caller
// calls releaseNode when its attempt has ended.
func (b *balancer) acquireNode() *Node {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	best, tieCount := b.nodes[rand.IntN(len(b.nodes))], 0
	for _, node := range b.nodes {
		switch difference := b.outstandingCounts[node] - b.outstandingCounts[best]; {
		case !node.isReachable(now):
		case tieCount == 0 || difference < 0:
			best, tieCount = node, 1
		case difference == 0:
			tieCount++
			if rand.IntN(tieCount) == 0 {
				best = node
			}
		}
	}
	b.outstandingCounts[best]++
	return best
}

func (b *balancer) releaseNode(node *Node) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.outstandingCounts[node]--
}

// chooseStickyNode returns preferred, or the next reachable node of the cluster.
func (b *balancer) chooseStickyNode(preferred *Node) *Node {
	return chooseReachableNode(b.nodes, slices.Index(b.nodes, preferred))
}

// checkHealth pings the replicas, so that the balancer avoids one that does not answer.
func (s *Shard) checkHealth(ctx context.Context, _ int, _ time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	return runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error {
		node.recordHealthCheck(node.Client.Ping(ctx))
		return nil
	})
}
