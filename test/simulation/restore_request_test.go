package simulation

import (
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Only r1 knows that the registry was intact after the request of r3. Each replica is the candidate in one case.
func TestRestoreRequestOfIsolatedReplicaDoesNotRepairLaterWipe(t *testing.T) {
	for candidate := range replicaCount {
		runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
			wipeAfterFailedRestore(s, r1, r2, r3)
			var timers []*hold
			for _, n := range s.nodes {
				if n.replica != candidate {
					timers = append(timers, s.holdCampaigns(n))
				}
			}
			s.connectAll()
			s.checkNoLeader()
			for _, h := range timers {
				h.release()
			}
			s.checkNoLeader()
			r3.commandRestore(replication.RestoreCommand{})
			s.waitForAnyLeader(r1, r2, r3)
		})
	}
}

// The former leader has restarted. It is correct to wait for a new command.
func TestExpectedFailureRestoreRequestRepairsLaterWipeAfterRestartOfLeader(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		wipeAfterFailedRestore(s, r1, r2, r3)
		r1.crash()
		r1.start()
		s.connectAll()
		s.waitForAnyLeader(r1, r2, r3)
	})
}

func wipeAfterFailedRestore(s *script, r1, r2, r3 *node) {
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
}

// The first fix of OTHER-40 dropped this request, because the buffered append made the dead leader look recent.
func TestRestoreRequestOutlivesBufferedAppend(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		runManualRestore(s, r1, r2, r3)
		s.waitForLeader(r1)
		s.waitForSync(r1, r2, r3)
		r3.pausedUntil = s.now + 2*electionTime
		s.runFor(2 * time.Second)
		r1.crash()
		s.wipeRegistry("")
		s.runFor(time.Second)
		r2.commandRestore(replication.RestoreCommand{})
		s.waitForAnyLeader(r2, r3)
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
