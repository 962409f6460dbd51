package drill

import (
	"math"
	"testing"
)

func newTestBalancer() *balancer {
	return newBalancer([]*Shard{
		{Number: 1, Nodes: []*Node{{Name: "s1r1"}, {Name: "s1r2"}, {Name: "s1r3"}}},
		{Number: 2, Nodes: []*Node{{Name: "s2r1"}, {Name: "s2r2"}, {Name: "s2r3"}}},
	})
}

func TestBalancerChoosesReachableNodeWithFewestOutstandingInserts(t *testing.T) {
	b := newTestBalancer()
	b.nodes[0].avoidUntil.Store(math.MaxInt64)
	counts := map[*Node]int{}
	for range 50 {
		counts[b.acquireNode()]++
	}
	for _, node := range b.nodes[1:] {
		b.releaseNode(node)
		if actual := b.acquireNode(); actual != node || counts[node] != 10 {
			t.Errorf("%s got %d of 50 inserts, expected 10; after one of them ended, %s got the next", node.Name, counts[node], actual.Name)
		}
	}
}

func TestStickyConnectionLeavesOnlyUnreachableNode(t *testing.T) {
	b := newTestBalancer()
	b.nodes[2].avoidUntil.Store(math.MaxInt64)
	for index, expected := range []string{"s1r1", "s1r2", "s2r1", "s2r1"} {
		if actual := b.chooseStickyNode(b.nodes[index]); actual.Name != expected {
			t.Errorf("a connection to %s uses %s, expected %s", b.nodes[index].Name, actual.Name, expected)
		}
	}
}
