package query

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// expectReaders fails the test if a node other than nodeNames opens a snapshot.
func (c *testCluster) expectReaders(nodeNames ...string) {
	for _, node := range c.nodes {
		node.setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error {
			c.t.Errorf("node %s opened a snapshot, expected only %v", node.name, nodeNames)
			return nil
		})
	}
	for _, nodeName := range nodeNames {
		c.nodes[nodeName].setIntercept(nil)
	}
}

func (c *testCluster) setFasterReplicas(fasterNames map[string]string) {
	for nodeName, fasterName := range fasterNames {
		c.nodes[nodeName].executor.config.FindFasterReplica = func() string { return fasterName }
	}
}

func TestScanFollowsOneRedirect(t *testing.T) {
	c := startItemCluster(t)
	c.setFasterReplicas(map[string]string{"s1r1": "s1r3", "s2r1": "s2r2", "s2r2": "s2r1"})
	c.expectReaders("s1r3", "s2r2")
	c.checkItemQueries(false)
}

func TestSlowReplicaScansIfFasterOneHasStopped(t *testing.T) {
	c := startItemCluster(t)
	c.setFasterReplicas(map[string]string{"s1r1": "s1r3", "s2r1": "s2r2"})
	for _, nodeName := range []string{"s1r2", "s1r3", "s2r2", "s2r3"} {
		c.network.Servers[nodeName].Close()
	}
	c.checkItemQueries(false)
}

func TestRedirectAvoidsLongerQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	busy, slow := c.nodes["s1r1"].executor, c.nodes["s1r2"].executor
	busy.config.ListSyncedReplicas = func() []string { return []string{"s1r2"} }
	c.setFasterReplicas(map[string]string{"s1r2": "s1r1"})
	f := &fragment{MayRedirect: true}
	if nodeName := slow.findRedirect(f); nodeName != "s1r1" {
		t.Errorf("redirected to %q without a queue, expected s1r1", nodeName)
	}
	overloadNode(t, c.nodes["s1r1"])
	waitUntil(t, "only the replica with the queue redirects", func() bool { return busy.findRedirect(f) == "s1r2" && slow.findRedirect(f) == "" })
	waitUntil(t, "the idle replica lifts the threshold", func() bool { return busy.getShardThreshold() == 0 })
	waitUntil(t, "a fragment that cannot move restores it", func() bool {
		return busy.findRedirect(&fragment{Source: plan.Source{Table: &plan.Table{}}}) == "" && busy.replicaQueues.boundArrivalTime.Load() != nil && busy.getShardThreshold() > 0
	})
}

// The replica knows no other queue when the fragment arrives.
func TestWaitingFragmentMovesToShorterQueue(t *testing.T) {
	t.Parallel()
	c, _ := startTwoShards(t)
	c.nodes["s2r1"].executor.config.ListSyncedReplicas = func() []string { return []string{"s2r3"} }
	overloadNode(t, c.nodes["s2r1"])
	c.expectReaders("s1r1", "s2r3")
	require.NoError(t, c.nodes["s1r1"].runWithPriority(t.Context(), 100))
}
