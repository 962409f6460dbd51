package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var voidScenarios = []scenario{
	{name: "holder-returns-after-void", run: runHolderReturnsAfterVoid},
	{name: "void-during-replay", holdsInserts: true, run: func(s *script, r1, r2, r3 *node) { runVoidAndReplay(s, r1, r2, r3, true) }},
	{name: "void-before-replay-commits", holdsInserts: true, run: func(s *script, r1, r2, r3 *node) { runVoidAndReplay(s, r1, r2, r3, false) }},
	{name: "last-copy-is-abandoned-merge", run: runLastCopyIsAbandonedMerge},
	{name: "last-copy-has-expired-rows", run: runLastCopyHasExpiredRows},
	{name: "abandoned-merge-within-lost-part", destroysRows: true, run: runAbandonedMergeWithinLostPart},
	{name: "voided-merge-within-lost-part", destroysRows: true, run: runVoidedMergeWithinLostPart},
	{name: "abandoned-merge-lacks-insert", destroysRows: true, run: func(s *script, r1, r2, r3 *node) { runAbandonedMergeLacksInsert(s, r1, r2, r3, false) }},
	{name: "extracted-file-lacks-insert", destroysRows: true, run: func(s *script, r1, r2, r3 *node) { runAbandonedMergeLacksInsert(s, r1, r2, r3, true) }},
	{name: "void-of-pending-merge", destroysRows: true, run: runVoidOfPendingMerge},
	{name: "copy-returns-after-void-and-merge", run: runCopyReturnsAfterVoidAndMerge},
	{name: "copy-returns-between-ttl-drops", run: runCopyReturnsBetweenTTLDrops},
	{name: "concurrent-voids", destroysRows: true, run: runConcurrentVoids},
	{name: "expired-file-is-listed-for-void", destroysRows: true, run: runExpiredFileIsListedForVoid},
	{name: "voids-separate-many-parts", destroysRows: true, adjustLimits: useSmallPartLimit, run: runVoidsSeparateManyParts},
}

// voidRows destroys every copy of lost, and gives it up.
func (s *script) voidRows(lost *insert) {
	destroyRows(lost.getKey(0, 0), s.nodes[:]...)
	s.voidMissing()
}

// returnFiles restarts n with files in its parts directory.
func (s *script) returnFiles(n *node, files ...namedFile) {
	n.crash()
	for _, file := range files {
		n.returnFile(file)
	}
	n.start()
}

func runHolderReturnsAfterVoid(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	r3.crash()
	s.loseFiles(r2)
	s.loseFiles(r1)
	s.elect(r1, r2)
	s.voidMissing()
}

// The replay of r1 is a duplicate of rows that no replica holds. They are voided after its reservation, and after
// its commit too if isCommitted is set.
func runVoidAndReplay(s *script, r1, r2, r3 *node, isCommitted bool) {
	abandoned := abandonInsert(s, r2, r3, "3")
	staging := s.holdSteps(stagingStep, r1)
	s.save(abandoned)
	s.waitForSync(r2, r3)
	staging.stop()
	s.loseFiles(r2)
	s.loseFiles(r3)
	s.elect(r2, r3)
	commits := s.holdCommits()
	s.connectAll()
	s.waitForStep(commits)
	if isCommitted {
		commits.release()
	}
	s.voidMissing()
}

// r3 has the only copy of two expected parts, in a merge that the adopted history lacks. They are voided before r3
// extracts them.
func runLastCopyIsAbandonedMerge(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	backup := r1.disk.copyAsOld()
	s.mergeParts()
	s.waitFor("r3 has only the merged file", func() bool { return len(r3.disk.files) == 1 })
	s.losePower(r3)
	s.stopWithDisk(r1, backup)
	s.loseFiles(r1)
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.assumeLost(r1, r2, r3)
	voidBeforeExtraction(s, r1, r2, r3)
}

// Both branches of a fork merge the same range, but only the adopted one has let a part within it expire. The longer
// file of r3 is then the only copy.
func runLastCopyHasExpiredRows(s *script, r1, r2, r3 *node) {
	first := expireWithinAbandonedMerge(s, r1, r2, r3)
	s.mergeParts()
	s.waitForMerges(r1, r2)
	destroyRows(first.getKey(0, 0), r1, r2)
	s.call(&replication.Request{Verify: true})
	s.holdMatching(func(next step) bool { return next.kind == fetchStep })
	voidBeforeExtraction(s, r1, r2, r3)
}

// The lost part has two further inserts, so the file of the abandoned merge lies within it, and looks like one of its sources.
func runAbandonedMergeWithinLostPart(s *script, r1, r2, r3 *node) {
	first := expireWithinAbandonedMerge(s, r1, r2, r3)
	abandoned := r3.listPartFiles()[0]
	s.loseFiles(r3)
	s.saveNew("1")
	s.saveNew("1")
	voidPartAroundFile(s, r1, r2, r3, first, abandoned)
}

// Only r3 executes a merge of three inserts. The void of a wider merge makes them separate parts again, and the second
// one expires. No restore is forced, so only the tombstone shows that the file of r3 is no source of the lost part.
func runVoidedMergeWithinLostPart(s *script, r1, r2, r3 *node) {
	first := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	lastMergedIndex := r1.machine.GetStatus().LastIndex
	s.saveNew("1") // No other entry lies between the inserts. Its index would be voided, and no merge spans a void.
	s.saveNew("1")
	lost := s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	merges := s.holdMatching(func(next step) bool { return next.kind == mergeStep && next.replica != r3.replica })
	s.waitFor("a merge is logged", func() bool {
		return s.call(&replication.Request{Optimize: new(""), OptimizeThrough: lastMergedIndex}).HasEffect
	})
	s.waitForMerges(r3)
	merged := r3.listPartFiles()[0]
	mergesOfR3 := s.holdSteps(mergeStep, r3)
	s.loseFiles(r3)
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.voidRows(lost)
	s.call(s.planTTLDrop(r1))
	merges.release()
	mergesOfR3.release()
	voidPartAroundFile(s, r1, r2, r3, first, merged)
}

// voidPartAroundFile merges the parts, destroys the result, and voids it after file has returned to r3. Salvage must
// recover first from file.
func voidPartAroundFile(s *script, r1, r2, r3 *node, first *insert, file namedFile) {
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	destroyRows(first.getKey(0, 0), r1, r2, r3)
	s.returnFiles(r3, file)
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.voidMissing()
	s.waitForSync(r1, r2, r3)
	s.checkCopies(first, "1", 1)
}

// An abandoned branch lets an insert expire, and merges its neighbors. The adopted one keeps that insert, and loses the part that has it.
// With isExtracted, the abandoned file also has an abandoned insert. The retry of the insert must not be a duplicate.
func runAbandonedMergeLacksInsert(s *script, r1, r2, r3 *node, isExtracted bool) {
	first, expired := s.saveNew("1"), s.saveExpired("1")
	s.saveNew("1")
	s.waitForMerges(r1, r2, r3)
	s.saveNew("2")
	s.waitForSync(r1, r2, r3)
	backup := r1.disk.copyAsOld()
	if isExtracted {
		s.saveNew("1")
		s.waitForSync(r1, r2, r3)
	}
	s.call(s.planTTLDrop(r1))
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	abandoned := r3.listPartFiles()[0]
	s.stopWithDisk(r1, backup)
	s.forkAt(r1, r2, r3)
	s.loseFiles(r3)
	s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	destroyRows(first.getKey(0, 0), r1, r2, r3)
	r3.crash()
	s.returnFiles(r1) // A restart finds the loss.
	s.returnFiles(r2)
	s.elect(r1, r2)
	s.returnFiles(r3, abandoned)
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.runFor(electionTime)
	s.voidMissing()
	s.runFor(electionTime)
	s.waitForSync(r1, r2, r3)
	s.save(expired)
	s.checkCopies(first, "1", 1)
	s.checkCopies(expired, "1", 1)
}

// expireWithinAbandonedMerge leaves r3 down, with a merge of three inserts. The adopted branch lacks that merge, and
// lets the second insert expire.
func expireWithinAbandonedMerge(s *script, r1, r2, r3 *node) *insert {
	first := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForMerges(r1, r2, r3)
	s.saveNew("2") // Its entry records that r3 has those parts, so a merge can span them while r3 is down.
	s.waitForSync(r1, r2, r3)
	backup := r1.disk.copyAsOld()
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	s.stopWithDisk(r1, backup)
	s.forkAt(r1, r2, r3)
	s.call(s.planTTLDrop(r1))
	return first
}

// voidBeforeExtraction starts r3, and voids what r1 and r2 lack after r3 has reconciled its files.
func voidBeforeExtraction(s *script, r1, r2, r3 *node) {
	s.holdSteps(fetchStep, r3)
	r3.start()
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.runFor(deliveryTime)
	if !s.call(planVoid(r1, r2)).HasEffect {
		s.fail("the void is refused")
	}
	s.runFor(deliveryTime)
}

// planVoid returns the request that gives up what leader and others lack now.
func planVoid(leader *node, others ...*node) *replication.Request {
	files := leader.listEvidence()
	for _, n := range others {
		files = append(files, n.listEvidence()...)
	}
	return &replication.Request{Void: inventory.PlanVoid(inventory.FindLosses(leader.machine.Manifest(), files, nil))}
}

// One source of a pending merge is lost everywhere.
func runVoidOfPendingMerge(s *script, r1, r2, r3 *node) {
	intact, lost := s.saveNew("3"), s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.holdMatching(func(next step) bool { return next.kind == mergeStep })
	s.mergeParts()
	s.voidRows(lost)
	s.checkCopies(intact, "3", 1)
}

// Only r3 has executed a merge when one source is voided. Its file returns after the survivor has been merged again.
func runCopyReturnsAfterVoidAndMerge(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	lost := s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	merges := s.holdMatching(func(next step) bool { return next.kind == mergeStep && next.replica != r3.replica })
	s.mergeParts()
	s.waitForSync(r1, r2, r3)
	s.waitForMerges(r3)
	merged := r3.listPartFiles()[0]
	s.voidRows(lost)
	merges.release()
	s.saveNew("3")
	s.saveNew("3")
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	s.returnFiles(r3, merged)
}

// A pending merge spans two parts that the TTL had dropped. The source between them and another are voided, and return.
func runCopyReturnsBetweenTTLDrops(s *script, r1, r2, r3 *node) {
	first := s.saveNew("1")
	s.saveNew("1")
	s.saveExpired("1")
	between := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	s.call(s.planTTLDrop(r1))
	s.waitForSync(r1, r2, r3)
	s.holdMatching(func(next step) bool { return next.kind == mergeStep })
	s.mergeParts()
	destroyRows(first.getKey(0, 0), r1, r2, r3)
	s.voidRows(between)
	s.saveNew("2") // Its journal write makes the application of the void durable.
	s.waitForSync(r1, r2, r3)
	s.returnFiles(r3, s.lostFiles...)
}

// Two operators give up the same rows. Only one may be told so.
func runConcurrentVoids(s *script, r1, r2, r3 *node) {
	lost := s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	s.call(&replication.Request{Verify: true})
	s.runFor(deliveryTime)
	for range 2 {
		(&restoreRun{node: r1, owner: r1.process, command: &replication.RestoreCommand{}}).findLosses(0)
	}
	voids := s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Void != nil })
	s.waitFor("both voids are planned", func() bool { return len(voids.queued) == 2 })
}

// A replica that has not applied a TTL drop lists the expired file, which lies within a lost part.
func runExpiredFileIsListedForVoid(s *script, r1, r2, r3 *node) {
	lost := s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForSync(r1, r2, r3)
	listed := r3.listEvidence()[1:2]
	s.call(s.planTTLDrop(r1))
	s.mergeParts()
	s.waitForMerges(r1, r2, r3)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	s.call(&replication.Request{Verify: true})
	s.runFor(deliveryTime)
	s.call(&replication.Request{Void: inventory.PlanVoid(inventory.FindLosses(r1.machine.Manifest(), listed, nil))})
}

func useSmallPartLimit(limits *replication.Limits) { limits.MaxPartsInPartition = 5 }

// MaxPartsInPartition parts remain, and a void lies between every two, so no merge can reduce their number.
func runVoidsSeparateManyParts(s *script, r1, r2, r3 *node) {
	s.execute("SYSTEM STOP MERGES t")
	var lostInserts []*insert
	for range s.limits.MaxPartsInPartition {
		s.saveNew("3")
		lostInserts = append(lostInserts, s.saveNew("3"), s.saveNew("3"))
	}
	s.waitForSync(r1, r2, r3)
	for _, lost := range lostInserts {
		destroyRows(lost.getKey(0, 0), r1, r2, r3)
	}
	s.voidMissing()
	s.execute("SYSTEM START MERGES t")
	for range s.limits.MaxPartsInPartition { // The last void also separates the first of these parts.
		s.saveNew("3")
	}
	s.waitForSync(r1, r2, r3)
	if s.startAttempt(s.createInsertInto("3"))() {
		s.fail("an insert has exceeded MaxPartsInPartition")
	}
	s.mergeParts()
}
