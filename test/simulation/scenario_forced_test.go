package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// forcedScenarios combine several force flags, or one with wrong clocks.
var forcedScenarios = []scenario{
	{name: "voided-attempt-returns-beside-lost-retry", destroysRows: true, adjustLimits: useFrequentCheckpoints, run: runVoidedAttemptReturns},
	{name: "earlier-staged-file-beside-lost-part", destroysRows: true, run: runEarlierStagedFileBesideLostPart},
}

var forcedMutations = []mutation{
	{"extraction-needs-exact-position", "voided-attempt-returns-beside-lost-retry", foreignSurvivor, []edit{{
		"protocol/inventory/extraction.go", "e.isInexact || ", "",
	}}},
	{"earlier-staged-file-is-no-copy", "earlier-staged-file-beside-lost-part", "expected 1 loss", []edit{{
		"protocol/inventory/losses.go", "source.Ticket.Epoch == file.Epoch", "true",
	}}},
	{"expired-staged-file-is-no-copy", "earlier-staged-file-beside-lost-part", "lists the expired", []edit{{
		"protocol/inventory/losses.go", "state.IsExpired(staged.Ticket)", "false",
	}}},
}

// A voided insert is repeated, and its new position is known only as the range of a merged file. That file is lost,
// and an older one with the voided attempt returns. Their ranges overlap.
func runVoidedAttemptReturns(s *script, r1, r2, r3 *node) {
	repeated, kept := s.saveNew("3"), s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	merges := s.holdMatching(func(next step) bool { return next.kind == mergeStep && next.replica != r3.replica })
	s.mergeParts()
	s.waitForSync(r1, r2, r3)
	s.waitForMerges(r3)
	olderFile := r3.listPartFiles()[0]
	s.voidRows(repeated)
	merges.release()
	s.save(repeated)
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.advanceCheckpoint()
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	s.runFor(electionTime)
	destroyRows(kept.getKey(0, 0), r1, r2, r3)
	s.returnFiles(r3, olderFile)
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.voidMissing()
	s.waitForSync(r1, r2, r3)
	s.checkCopies(repeated, "3", 1)
	s.checkCopies(kept, "3", 1)
}

// A part is lost before its block IDs are read. A staged file of an earlier epoch has the same content, as the original
// of a replayed insert does. It cannot supply the part, and stays until the block IDs are complete.
func runEarlierStagedFileBesideLostPart(s *script, r1, r2, r3 *node) {
	earlierTicket := s.reserveNewBlock("3", false).Ticket
	s.forceCampaign(r1)
	s.waitFor("an epoch starts", func() bool { return r1.machine.Manifest().IsExpired(earlierTicket) })
	lost := s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	records := r1.listPartFiles()[0].records
	s.eraseJournals()
	s.wipeRegistry("")
	r2.deliver(r2.process, func() { r2.addStagedFile(earlierTicket, records) })
	indexing := s.holdMatching(func(next step) bool { return next.kind == indexingStep })
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.runFor(electionTime)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	indexing.release()
	// A dry run gets such a file from a replica that is behind.
	if losses := inventory.FindLosses(r1.machine.Manifest(), nil, r2.machine.Inventory().ListStagedFiles()); len(losses) != 1 {
		s.fail("losses %v, expected 1 loss", losses)
	}
	if staged := r2.machine.Inventory().ListPendingStagedFiles(r2.machine.Manifest()); len(staged) > 0 {
		s.fail("r2 lists the expired %s as a copy", staged[0].FileName())
	}
	s.voidMissing()
	s.runFor(electionTime)
	s.checkCopies(lost, "3", 1)
}
