package simulation

import (
	"regexp"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// The earlier forced restore has the higher epoch, so an election adopts its branch. It is correct to keep the later one.
func TestExpectedFailureFastClockOrdersTwoForcedRestores(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		abandonHigherEpoch(s, r1, r2, r3, true)
		laterPosition := r3.machine.Manifest().Head.Position
		r1.crash()
		r3.crash()
		s.startNodes()
		s.checkNoLeader() // That branch has another disk for r1.
		s.assumeLost(r2, r3, r1)
		if r2.machine.Manifest().Contains(laterPosition) {
			s.fail("the history has %s, expected the reversal of the known issue", laterPosition)
		}
	})
}

// A fork returns to a journal of a lost generation, and cannot tell whether the drop is older than its rows. It is correct to remove them.
func TestExpectedFailureForkToLostGenerationUndoesDrop(t *testing.T) {
	current := scenario{run: func(s *script, r1, r2, r3 *node) {
		loseForcedGeneration(s, r1, r2, r3, 1)
		s.forceGeneration(r1, 2)
		oldCopy := r1.disk.copyAsOld()
		s.assumeLost(r1, r2, r3)
		s.waitForSync(r1, r2, r3)
		s.executeWithVoters(r1, "ALTER TABLE t DROP PARTITION 3")
		s.waitForSync(r1, r2, r3)
		s.stopWithDisk(r1, oldCopy)
		s.stopWithDisk(r2, r2.disk.copyWithoutJournal())
		s.stopWithDisk(r3, r3.disk.copyWithoutJournal())
		s.wipeRegistry("")
	}}
	failure := catchViolation(func() { current.runIn(newWorld(1, profile{isScripted: true, hasVoters: true, manyDisks: true})) })
	if !regexp.MustCompile("the dropped block 0 .* in partition 3 .* is back").MatchString(string(failure)) {
		t.Errorf("violation %q, expected the remaining rows of the known issue", failure)
	}
}

func runKnownIssue(t *testing.T, run func(s *script, r1, r2, r3 *node)) {
	t.Helper()
	current := scenario{adjustLimits: useFrequentCheckpoints, run: run}
	if failure := catchViolation(func() { current.runIn(newWorld(1, profile{isScripted: true})) }); failure != "" {
		t.Error(failure)
	}
}

// A staged file without an entry is deleted only below TicketFloor. It is correct that an abandoned ticket expires beside a renewed one.
func TestExpectedFailureLongBuildKeepsLaterTicketOpen(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, _, _ *node) {
		renewed, abandoned := s.reserveNewBlock("3", false).Ticket, s.reserveNewBlock("3", false).Ticket
		for start := s.now; s.now < start+3*time.Minute; {
			s.runFor(replication.TicketRenewalInterval)
			s.call(&replication.Request{Renew: &renewed})
		}
		if floor := r1.machine.Manifest().TicketFloor; floor > abandoned.Sequence {
			s.fail("TicketFloor %d during the build, expected at most the %d of the known issue", floor, abandoned.Sequence)
		}
		s.call(&replication.Request{Commit: &replication.Commit{Ticket: renewed}})
		s.runFor(2 * time.Minute)
		if floor := r1.machine.Manifest().TicketFloor; floor <= abandoned.Sequence {
			s.fail("TicketFloor %d after the build, expected more than %d", floor, abandoned.Sequence)
		}
	})
}

// No replica has a file of an earlier epoch, so it is correct that the manifest has a bounded size.
func TestExpectedFailureManifestKeepsEveryEpoch(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		const epochCount = 100
		for range epochCount - 1 {
			previous := r1.machine.Manifest().Head.Position.Epoch
			s.forceCampaign(r1)
			s.waitFor("an epoch starts", func() bool { return r1.machine.Manifest().Head.Position.Epoch > previous })
			s.waitForLeader(r1)
			s.waitForSync(r1, r2, r3)
		}
		s.runFor(10 * time.Minute)
		if actual := len(r1.machine.Manifest().Epochs); actual < epochCount {
			s.fail("the manifest has %d epochs, expected all %d of the known issue", actual, epochCount)
		}
	})
}
