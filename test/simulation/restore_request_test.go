package simulation

import (
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// r3 does not learn that a leader has followed its request. It is correct to wait for a new command.
func TestExpectedFailureRestoreRequestOfIsolatedReplicaRepairsLaterWipe(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		runManualRestore(s, r1, r2, r3)
		s.waitForLeader(r1)
		s.waitForSync(r1, r2, r3)
		s.isolate(r3)
		s.runFor(electionTime)
		r3.commandRestore(replication.RestoreCommand{})
		s.runFor(commandLifetime + electionTime)
		s.wipeRegistry("")
		s.forceCampaign(r1)
		s.checkNoLeader()
		s.connectAll()
		s.waitForAnyLeader(r1, r2, r3)
	})
}

// The commands of all replicas start three campaigns, of which the preferred one can be behind. No timer may have to resolve that.
func TestConcurrentRestoreCommandsElectWithoutTimer(t *testing.T) {
	for seed := range uint64(100) {
		current := scenario{run: func(s *script, r1, r2, r3 *node) {
			s.isManual, s.hasOrderedLinks = true, true
			for _, n := range s.nodes {
				n.crash()
				n.start()
			}
			s.saveAtAnyLeader(electionTime)
			s.waitForSync(r1, r2, r3)
			lagging := s.nodes[seed%replicaCount]
			lagging.crash()
			s.runFor(time.Second)
			s.saveAtAnyLeader(electionTime)
			s.wipeRegistry("")
			s.runFor(5 * time.Second)
			lagging.start()
			s.runFor(3*time.Second + s.randomDuration(2*time.Second))
			start := s.now
			for _, n := range s.nodes {
				s.schedule(s.randomDuration(20*time.Millisecond), func() { s.setCommand(&replication.RestoreCommand{}, n) })
			}
			s.waitFor("a replica accepts writes", func() bool { return slices.ContainsFunc(s.nodes[:], (*node).acceptsWrites) })
			if s.now-start > 2*deliveryTime {
				s.fail("the restore took %s of simulated time, so it has waited for a timer", s.now-start)
			}
			s.setCommand(nil, r1, r2, r3)
		}}
		if failure := catchViolation(func() { current.runIn(newWorld(seed, current.getProfile())) }); failure != "" {
			t.Fatalf("violation with seed %d: %s", seed, failure)
		}
	}
}
