package catalog

import (
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestRestoreRunsOnNodeThatReachesAbsentVoter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", createTable)
	nodes := c.Topology.ListNodes()
	waitForVerification := func() {
		for _, catalog := range c.catalogs {
			waitUntil(t, "the voter is verified", func() bool { return catalog.acceptor.Load().IsVerified && catalog.IsReady() })
		}
	}
	waitForVerification()
	c.isManual = true
	for _, name := range []string{"s1r3", "s1r2"} {
		c.crashNode(name)
		if name == "s1r2" {
			c.Clients[name] = peertest.NewClientWithoutLink(t, c.Topology, c.Servers[name], nodes[0])
		}
		c.startNode(name)
		waitForVerification()
	}
	c.crashNode("s1r1")
	c.withLock(func() { c.etcd.witness = registry.StampedValue{} })
	c.Clients["s1r1"] = peertest.NewClientWithoutLink(t, c.Topology, c.Servers["s1r1"], nodes[1])
	c.startNode("s1r1")
	for _, isDryRun := range []bool{true, false} {
		var report *shard.RestoreReport
		var err error
		waitUntil(t, "s1r2 answers the relay within reportTimeout", func() bool {
			start := time.Now()
			report, err = c.catalogs["s1r1"].RestoreWithRelay(t.Context(), shard.RestoreOptions{DryRun: isDryRun})
			// A failure is repeated only if s1r3 has not reported, or if the relay has run long enough to time out.
			mayHaveTimedOut := slices.Contains(report.WaitingFor, "s1r3") || time.Since(start)-report.Duration >= reportTimeout
			return err == nil || len(report.WaitingFor) == 0 || !mayHaveTimedOut
		})
		witness, _ := c.ReadWitness(t.Context(), "")
		if err != nil || report.Leader != "s1r3" || !report.Republished || isDryRun != (witness.Value == nil) {
			t.Fatalf("DryRun %t: report %+v, error %v and a witness of %d bytes; expected a restore by s1r3", isDryRun, report, err, len(witness.Value))
		}
	}
}
