package simulation

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// The staged file has the last copy of voided rows, and a name whose block ID no entry has logged. It is correct that r2 holds it.
func TestExpectedFailureReplayStagedAfterVoidIsRemoved(t *testing.T) {
	current := scenario{holdsInserts: true, destroysRows: true, run: func(s *script, r1, r2, r3 *node) {
		saved := s.saveNew("3")
		s.waitForMerges(r1, r2, r3)
		records := r1.listPartFiles()[0].records
		destroyRows(saved.getKey(0, 0), r1, r2, r3)
		s.voidMissing()
		s.forceCampaign(r1)
		s.runFor(electionTime)
		s.waitForLeader(r1)
		ticket, firstBlockID := s.reserveNewBlock("3", false).Ticket, s.createInsertInto("3").getBlock().ID
		r2.deliver(r2.process, func() { r2.addStagedBlock(ticket, records, firstBlockID) })
		s.forceCampaign(r1)
		s.waitFor("the ticket expires", func() bool { return r2.machine.Manifest().IsExpired(ticket) })
		s.checkHeld(r2, replay.Unlogged)
	}}
	failure := catchViolation(func() { current.runIn(newWorld(1, current.getProfile())) })
	if !strings.Contains(string(failure), "until r2 holds a file") {
		t.Errorf("violation %q, expected the removal of the known issue", failure)
	}
}
