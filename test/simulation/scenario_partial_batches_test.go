package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// The partial batch of these scenarios has the offsets 0 to 2 in partition 3, and has lost offset 3 in partition 2.
var partialBatchScenarios = []scenario{
	{name: "from-parts-keeps-partial-batch", destroysRows: true, run: runFromPartsKeepsPartialBatch},
	{name: "partial-batch-is-dropped", destroysRows: true, run: runPartialBatchIsDropped},
	{name: "partial-batch-is-skipped", destroysRows: true, run: runPartialBatchIsSkipped},
	{name: "from-parts-after-drop-of-sibling", run: runFromPartsAfterDropOfSibling},
	{name: "partial-batch-is-replayed", destroysRows: true, holdsInserts: true, run: runPartialBatchIsReplayed},
	{name: "repeat-of-partly-voided-batch", destroysRows: true, run: runRepeatOfPartlyVoidedBatch},
}

const (
	partialBatchesPath = "protocol/manifest/partial_batches.go"
	withoutRecord      = "without its record"
)

var partialBatchMutations = []mutation{
	{"partial-adopted", "from-parts-keeps-partial-batch", withoutRecord, []edit{{recoveryPath, "isLogged || first.PartitionCount == 1", "isLogged || true"}}},
	{"partial-completed", "from-parts-keeps-partial-batch", wrongAnswer, []edit{{partialBatchesPath, "if wasPartial || block.IsPartial &&", "if block.IsPartial &&"}}},
	{"partial-keeps-drop", "partial-batch-is-dropped", consumedAgain, []edit{{verdictPath, "slices.Concat(partial.SavedPartitions, byID.SavedPartitions)", "byID.SavedPartitions"}}},
	{"partial-skipped", "partial-batch-is-skipped", wrongAnswer, []edit{{"protocol/stream/placement.go", "if batch.To > p.SkippedTo {", "if true {"}}},
	{"partial-dropped-sibling", "from-parts-after-drop-of-sibling", consumedAgain + "|" + wrongAnswer, []edit{{
		recoveryPath, "!table.HasAllPartitions(block, partitions, version)", "!table.HasAllPartitions(block, partitions, table.Version)",
	}}},
	{"partial-replayed", "partial-batch-is-replayed", withoutRecord, []edit{{"protocol/insertion/insertion.go", " IsPartial: block.IsPartial,", ""}}},
	{"partial-proposed", "partial-batch-is-replayed", withoutRecord, []edit{{verdictPath, "case s.ProposedPartial[block.Stream.Name] != nil:", "case false:"}}},
	{"partial-voided", "repeat-of-partly-voided-batch", wrongAnswer, []edit{{verdictPath, " && !isPartial && s.State.VoidedAt == 0", " && !isPartial"}}},
}

func keepPartialBatch(s *script, r1, r2, r3 *node) *insert {
	partial := s.saveBatch(0, 4)
	s.saveBatch(4, 8)
	s.waitForMerges(r1, r2, r3)
	destroyRows(partial.getKey(0, 1), r1, r2, r3)
	s.restoreFromParts(r1)
	s.checkBatch(s.group, 0, 4, manifest.PausedRange)
	s.alterStreams(resumeStreams)
	return partial
}

func runFromPartsKeepsPartialBatch(s *script, r1, r2, r3 *node) {
	partial := keepPartialBatch(s, r1, r2, r3)
	s.checkBatch(s.group, 0, 2, manifest.PartialRange)
	s.checkBatch(s.group, 3, 9, manifest.PartialRange)
	s.saveBatch(8, 9)
	s.saveBatch(0, 4)
	s.checkCopies(partial, "2", 1)
	s.checkCopies(partial, "3", 1)
	s.checkBatch(s.group, 0, 2, manifest.OverlappingRange)
}

func runPartialBatchIsDropped(s *script, r1, r2, r3 *node) {
	partial := keepPartialBatch(s, r1, r2, r3)
	s.execute("ALTER TABLE t DROP PARTITION 3")
	s.saveBatch(0, 4)
	s.checkCopies(partial, "2", 1)
	s.checkCopies(partial, "3", 0)
}

func runPartialBatchIsSkipped(s *script, r1, r2, r3 *node) {
	keepPartialBatch(s, r1, r2, r3)
	s.alterStreams("SKIP STREAM '" + s.getStream() + "' TO OFFSET 4")
	s.waitForSync(r1, r2, r3)
	s.checkBatch(s.group, 0, 4, manifest.OverlappingRange)
}

func runFromPartsAfterDropOfSibling(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 4)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	s.waitForMerges(r1, r2, r3)
	s.restoreFromParts(r1)
	s.alterStreams(resumeStreams)
	s.checkBatch(s.group, 0, 2, manifest.OverlappingRange)
}

// A producer repeats the batch while the entry of the replay is in flight, and again afterwards.
func runPartialBatchIsReplayed(s *script, r1, r2, r3 *node) {
	var partial *insert
	forkAfter(s, r1, r2, r3, func() { partial = s.saveBatch(0, 4) })
	destroyRows(partial.getKey(0, 1), r2)
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkHeld(r2, replay.Incomplete)
	leader := s.nodes[s.clients.leader]
	appends := s.holdSteps(transactionStep, leader)
	r2.deliver(r2.process, func() { r2.resolveHeldFiles(true) })
	s.runFor(deliveryTime)
	waitForRepeat := s.startBatches(s.group, partial)
	s.runFor(deliveryTime)
	appends.release()
	waitForRepeat()
	s.replayHeldFiles(r2)
	s.checkBatch(s.group, 0, 2, manifest.PartialRange)
	s.saveBatch(0, 4)
	s.checkCopies(partial, "2", 1)
	s.checkCopies(partial, "3", 1)
}

// The operator has given the rows up, so the offsets stay consumed. No answer may state that the table has the batch.
func runRepeatOfPartlyVoidedBatch(s *script, r1, r2, r3 *node) {
	partial := s.saveBatch(0, 4)
	s.waitForMerges(r1, r2, r3)
	destroyRows(partial.getKey(0, 1), r1, r2, r3)
	s.voidMissing()
	s.checkBatch(s.group, 0, 4, manifest.OverlappingRange)
}
