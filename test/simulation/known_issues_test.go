package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// runReturnAfterForcedRestore makes r2 return from an abandoned branch, whose election had clocks that were ahead by clockOffset.
// reversalText is the end of the violation for an adoption of that branch.
func runReturnAfterForcedRestore(clockOffset time.Duration) (failure violation, reversalText string) {
	run := func(s *script, r1, r2, r3 *node) {
		r3.crash()
		commonHistory := s.oracle.final
		r1.clockOffset, r2.clockOffset = clockOffset, clockOffset
		r1.crash()
		r1.start()
		s.elect(r1, r2)
		s.saveNew("3")
		s.waitForSync(r1, r2)
		r2.crash()
		abandonedHistory := s.oracle.final
		r1.clockOffset, r2.clockOffset = 0, 0
		s.restartWithDisk(r1, newDisk())
		s.wipeRegistry("")
		s.oracle.final = commonHistory // Otherwise the oracle stops at the low epoch of the forced restore, before its effect.
		r3.start()
		s.assumeLost(r3, r1, r2)
		s.saveNew("3")
		reversalText = fmt.Sprintf("adopts position %s, but %s is final", abandonedHistory, s.oracle.final)
		r2.start()
		s.runFor(electionTime)
	}
	failure = catchViolation(func() { scenario{run: run}.runIn(newWorld(1, profile{isScripted: true})) })
	return failure, reversalText
}

// The returning replica has the higher epoch, so an election adopts its branch. It is correct to keep the forced one.
func TestExpectedFailureFastClocksReverseForcedRestore(t *testing.T) {
	if failure, _ := runReturnAfterForcedRestore(0); failure != "" {
		t.Fatalf("violation with synchronized clocks: %s", failure)
	}
	failure, reversalText := runReturnAfterForcedRestore(24 * time.Hour)
	if reversalText == "" || !strings.HasSuffix(string(failure), reversalText) {
		t.Errorf("violation %q, expected the %q of the known issue", failure, reversalText)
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
