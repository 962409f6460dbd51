package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// rebuildScenarios take a history from a checkpoint or from part files, neither of which names block IDs.
var rebuildScenarios = []scenario{
	{name: "from-parts-after-reload", run: func(s *script, r1, r2, r3 *node) { runFromPartsAfterReload(s, r1, r2, r3, 0) }},
	{name: "from-parts-after-moved-reload", run: func(s *script, r1, r2, r3 *node) { runFromPartsAfterReload(s, r1, r2, r3, 1) }},
	{name: "from-parts-with-only-staged-files", holdsInserts: true, run: runFromPartsWithOnlyStagedFiles},
	{name: "from-parts-after-drop", run: func(s *script, r1, _, r3 *node) { runFromPartsAfterStatement(s, r1, r3, "DROP", confirmationStep) }},
	{name: "from-parts-after-detach", run: func(s *script, r1, _, r3 *node) { runFromPartsAfterStatement(s, r1, r3, "DETACH", confirmationStep) }},
	{name: "from-parts-of-format-1-after-drop", run: runFromPartsOfFormat1AfterDrop},
	{name: "copy-returns-after-from-parts", run: func(s *script, r1, r2, r3 *node) { runCopyReturnsAfterFromParts(s, r1, r2, r3, false) }},
	{name: "copy-returns-after-from-parts-and-merge", run: func(s *script, r1, r2, r3 *node) { runCopyReturnsAfterFromParts(s, r1, r2, r3, true) }},
	{name: "journal-returns-after-from-parts", run: runJournalReturnsAfterFromParts},
	{name: "journal-returns-after-from-parts-and-merge", run: func(s *script, r1, r2, r3 *node) { runOldIndexReturns(s, r1, r2, r3, false) }},
	{name: "file-records-return-after-from-parts-and-merge", run: func(s *script, r1, r2, r3 *node) { runOldIndexReturns(s, r1, r2, r3, true) }},
	{name: "replaced-disk-returns-after-from-parts", destroysRows: true, run: runReplacedDiskReturnsAfterFromParts},
	{name: "served-file-returns-after-from-parts", run: runServedFileReturnsAfterFromParts},
	{name: "dropped-file-returns-before-void", destroysRows: true, run: runDroppedFileReturnsBeforeVoid},
	{name: "dropped-file-returns-beside-last-copy", destroysRows: true, run: runDroppedFileReturnsBesideLastCopy},
	{name: "salvage-stalls-after-from-parts", run: runSalvageStallsAfterFromParts},
	{name: "retry-during-indexing", adjustLimits: useFrequentCheckpoints, run: runRetryDuringIndexing},
	{name: "indexed-file-spans-ttl-drop", run: runIndexedFileSpansTTLDrop},
	{name: "void-splits-indexed-file", destroysRows: true, adjustLimits: useFrequentCheckpoints, run: runVoidSplitsIndexedFile},
}

// eraseJournals restarts every replica without its journal.
func (s *script) eraseJournals() {
	for _, n := range s.nodes {
		s.stopWithDisk(n, n.disk.copyWithoutJournal())
	}
	s.holds = nil
	s.connectAll()
	s.startNodes()
}

// restoreFromParts erases every journal and the registry, and waits until candidate leads.
func (s *script) restoreFromParts(candidate *node) {
	s.eraseJournals()
	s.wipeRegistry("")
	candidate.commandRestore(replication.RestoreCommand{FromParts: true, VoidMissing: true, Choice: keepUnproven})
	s.waitForLeader(candidate)
}

// advanceCheckpoint logs enough entries for frequent checkpoints to replace the earlier ones.
func (s *script) advanceCheckpoint() {
	for range 30 {
		s.saveNew("2")
	}
}

// All journals are lost while the only saved insert is in the staged files of the followers.
func runFromPartsWithOnlyStagedFiles(s *script, r1, r2, r3 *node) {
	s.holdSteps(stagingStep, r1)
	holdCommitIndex(s, r1, r2)
	holdCommitIndex(s, r1, r3)
	s.saveNew("3")
	s.restoreFromParts(r1)
}

// r2 is down during the rebuild, so only the restored registry identifies its disk. Its former disk returns after a wipe.
func runReplacedDiskReturnsAfterFromParts(s *script, r1, r2, r3 *node) {
	replacedDisk := r2.disk.copyAsOld()
	s.restartWithDisk(r2, newDisk())
	s.waitForSync(r1, r2, r3)
	r2.crash()
	s.restartWithDisk(r1, r1.disk.copyWithoutJournal())
	s.restartWithDisk(r3, r3.disk.copyWithoutJournal())
	s.restoreEtcd(s.backUpEtcd(), false)
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r2.replica), FromParts: true, VoidMissing: true, Choice: keepUnproven}, r1)
	s.elect(r1, r3)
	s.setCommand(nil, r1)
	if r2.confirmReplacedDisk(r1.machine.Manifest().Disks, r1.applied) {
		s.fail("the rebuilt history names a former disk for r2, expected disk %d", r2.disk.id)
	}
	r2.start()
	s.waitForSync(r1, r2, r3)
	oldCopy := r1.disk.copyAsOld()
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r1, oldCopy)
	s.restartWithDisk(r2, replacedDisk)
	s.wipeRegistry("")
	s.checkNoLeader()
}

// r3 has missed the expiry and the reload of an insert, whose rows have moved by shift partitions.
func runFromPartsAfterReload(s *script, r1, r2, r3 *node, shift int) {
	reloaded := new(*s.saveExpired("1"))
	reloaded.shift = shift
	s.waitForMerges(r1, r2, r3)
	r3.crash()
	s.call(s.planTTLDrop(r1))
	s.save(reloaded)
	s.waitForMerges(r1, r2)
	s.restoreFromParts(r1)
	s.checkCopies(reloaded, reloaded.getPartition(0), 1)
}

// r3 has missed a statement, and still has the part that it has removed from reads. OPTIMIZE precedes the inspection.
func runFromPartsAfterStatement(s *script, r1, r3 *node, verb string, heldStep stepKind) {
	s.saveNew("1")
	s.waitForMerges(s.nodes[:]...)
	r3.crash()
	s.execute("ALTER TABLE t " + verb + " PARTITION 1")
	s.saveNew("1")
	s.waitForMerges(r1)
	s.eraseJournals()
	s.wipeRegistry("")
	s.holdSteps(heldStep, r1)
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.runFor(electionTime)
	s.call(&replication.Request{Optimize: new("")})
}

// Format 1 has no IsUncertain, so only NeedsInspection marks a history that it has derived from part files. This build
// sets both, so the script clears IsUncertain for one OPTIMIZE. The restart discards the inspections that began before it,
// so the next one reads the result of any merge instead of its sources.
func runFromPartsOfFormat1AfterDrop(s *script, r1, _, r3 *node) {
	runFromPartsAfterStatement(s, r1, r3, "DROP", indexingStep)
	r1.machine.Manifest().IsUncertain = false
	s.call(&replication.Request{Optimize: new("")})
	r1.machine.Manifest().IsUncertain = true
	s.runFor(electionTime)
	for _, n := range s.nodes {
		n.disk.syncDirectory()
		n.crash()
	}
	s.startNodes()
}

// A part is absent when the history is derived, and returns later. If isMerged is set, a merge has spanned its place by then.
func runCopyReturnsAfterFromParts(s *script, r1, r2, r3 *node, isMerged bool) {
	s.saveNew("3")
	lost := s.saveNew("3")
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	s.restoreFromParts(r1)
	if isMerged {
		s.mergeParts()
	}
	s.waitForMerges(r1, r2, r3)
	s.returnFiles(r3, s.lostFiles[0])
}

// Reads wait for the salvage of a file that the derived history has left out, but not for that of a later file.
func runSalvageStallsAfterFromParts(s *script, r1, r2, r3 *node) {
	checkRead := func(description string, expected bool) {
		commits := s.holdCommits()
		s.returnFiles(r3, s.lostFiles[len(s.lostFiles)-1])
		s.waitForStep(commits)
		s.runFor(electionTime)
		if isConfirmed := s.call(&replication.Request{Read: &replication.Read{}}).Outcome == replication.Done; isConfirmed != expected {
			s.fail("during the salvage of %s, a read is confirmed: %t", description, isConfirmed)
		}
		commits.release()
		s.waitForMerges(r1, r2, r3)
	}
	s.saveNew("3")
	older := s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	destroyRows(older.getKey(0, 0), r1, r2, r3)
	s.restoreFromParts(r1)
	checkRead("an older file", false)
	later := s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	s.voidRows(later)
	checkRead("a later file", true)
}

// restoreWithoutThird derives a history from the files of r1 and r2, while r3 is down with its journal.
func restoreWithoutThird(s *script, r1, r2, r3 *node) {
	r3.disk.durableJournal, r3.disk.unsyncedWrites = r3.disk.journal.clone(), nil
	r3.crash()
	s.restartWithDisk(r1, r1.disk.copyWithoutJournal())
	s.restartWithDisk(r2, r2.disk.copyWithoutJournal())
	s.wipeRegistry("")
	r1.commandRestore(replication.RestoreCommand{FromParts: true, AssumeLost: manifest.ReplicaSet(0).With(r3.replica)})
	s.elect(r1, r2)
}

// The journal of r3 ends at the position of the newest part file.
func runJournalReturnsAfterFromParts(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	restoreWithoutThird(s, r1, r2, r3)
}

// r3 leads with the block IDs of its old journal, of which the derived history lacks one. If isReadFromFiles is set,
// r3 has read those IDs from its part files.
func runOldIndexReturns(s *script, r1, r2, r3 *node, isReadFromFiles bool) {
	kept, lost := s.saveNew("3"), s.saveNew("3")
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	if isReadFromFiles {
		s.restoreFromParts(r1)
		s.saveNew("2")
		s.waitForMerges(r1, r2, r3)
	}
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	restoreWithoutThird(s, r1, r2, r3)
	s.mergeParts()
	r3.start()
	s.waitForSync(r1, r2, r3)
	s.isolate(r1)
	s.elect(r3, r2)
	s.save(kept)
	s.save(lost)
}

// Only r3 has a part, and serves it under its old journal. The derived history has meanwhile let the parts around it expire.
func runServedFileReturnsAfterFromParts(s *script, r1, r2, r3 *node) {
	s.saveExpired("1")
	lost := s.saveNew("1")
	s.saveExpired("1")
	s.waitForMerges(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2)
	restoreWithoutThird(s, r1, r2, r3)
	s.call(s.planTTLDrop(r1))
}

// The file of an expired part returns into the range of a merged part that is lost.
func runDroppedFileReturnsBeforeVoid(s *script, r1, r2, r3 *node) {
	lost := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForMerges(r1, r2, r3)
	expired := r1.listPartFiles()[1]
	s.call(s.planTTLDrop(r1))
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	s.restoreFromParts(r1)
	s.waitForSync(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	s.returnFiles(r3, expired)
	s.voidMissing()
}

// The file of an expired part takes the place of a lost source of a pending merge, beside the last copy of the other source.
func runDroppedFileReturnsBesideLastCopy(s *script, r1, r2, r3 *node) {
	lost := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	expired := r1.listPartFiles()[1]
	s.call(s.planTTLDrop(r1))
	s.waitForMerges(r1, r2, r3)
	s.restoreFromParts(r1)
	s.holdMatching(func(next step) bool { return next.kind == mergeStep })
	kept := s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	s.call(&replication.Request{Optimize: new("")}) // The leader may have planned the merge already.
	s.saveNew("2")
	s.waitForSync(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	destroyRows(kept.getKey(0, 0), r1, r2)
	s.returnFiles(r3, expired)
	s.voidMissing()
	if r3.disk.quarantined != nil {
		s.fail("r3 has quarantined %s", r3.disk.quarantined[0].name)
	}
}

// The followers copy the manifest of a leader that has not read its block IDs yet. One of them then takes over.
func runRetryDuringIndexing(s *script, r1, r2, r3 *node) {
	saved := s.saveNew("3")
	s.advanceCheckpoint()
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	s.holdSteps(indexingStep, r1)
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.waitForSync(r1, r2, r3)
	s.startAttempt(saved)()
	s.isolate(r1)
	s.elect(r2, r3)
	s.save(saved)
}

func runIndexedFileSpansTTLDrop(s *script, r1, r2, r3 *node) {
	saved := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForMerges(r1, r2, r3)
	s.call(s.planTTLDrop(r1))
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	s.wipeRegistry("") // The leader publishes a checkpoint.
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.save(saved)
}

// The block IDs are known only as those of a merged file. That is lost, one source returns, and r3 misses the void.
func runVoidSplitsIndexedFile(s *script, r1, r2, r3 *node) {
	intact, lost := s.saveNew("3"), s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	source := r1.listPartFiles()[0]
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	s.advanceCheckpoint()
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.saveNew("2")
	s.waitForSync(r1, r2, r3)
	r3.crash()
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	s.returnFiles(r2, source)
	s.voidMissing()
	s.save(intact)
	s.advanceCheckpoint()
	r3.start()
	s.waitForSync(r1, r2, r3)
	s.isolate(r1)
	s.elect(r3, r2)
	s.save(intact)
}
