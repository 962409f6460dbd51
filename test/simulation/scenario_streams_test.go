package simulation

import (
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// The offsets 0 to 2, 7 and 12 to 18 are in partition 3, 3 and 11 in partition 2, and 8 to 10 in partition 1. 4 to 6 have no record.
var streamScenarios = []scenario{
	{name: "batch-with-other-boundaries", adjustLimits: useFrequentCheckpoints, run: runBatchWithOtherBoundaries},
	{name: "batch-overlaps-proposal", run: runBatchOverlapsProposal},
	{name: "batches-overlap-in-one-entry", run: runBatchesOverlapInOneEntry},
	{name: "overlap-with-withdrawn-entry", run: runOverlapWithWithdrawnEntry},
	{name: "batch-precedes-first-batch", run: runBatchPrecedesFirstBatch},
	{name: "batch-after-drop", run: runBatchAfterDrop},
	{name: "salvage-overlaps-resent-batch", holdsInserts: true, run: runSalvageOverlapsResentBatch},
	{name: "resent-batch-is-dropped-beside-detached-one", holdsInserts: true, run: runResentBatchIsDroppedBesideDetachedOne},
	{name: "voided-batch-returns", run: runVoidedBatchReturns},
	{name: "overlap-beside-voided-rows", destroysRows: true, holdsInserts: true, run: runOverlapBesideVoidedRows},
	{name: "reassigned-offsets", destroysRows: true, holdsInserts: true, run: runReassignedOffsets},
	{name: "fork-misses-drop-of-batch", run: runForkMissesDropOfBatch},
	{name: "from-parts-with-overlapping-batches", holdsInserts: true, run: runFromPartsWithOverlappingBatches},
	{name: "adopted-batch-is-voided", run: runAdoptedBatchIsVoided},
	{name: "batches-during-handover", shardCount: 2, run: runBatchesDuringHandover},
	{name: "bind-with-old-snapshot", shardCount: 2, run: runBindWithOldSnapshot},
	{name: "leader-lacks-release", shardCount: 2, run: runLeaderLacksRelease},
	{name: "handover-after-fork", shardCount: 2, run: runHandoverAfterFork},
	{name: "handover-during-pause", shardCount: 2, run: runHandoverDuringPause},
	{name: "handover-is-abandoned", shardCount: 2, run: runHandoverIsAbandoned},
	{name: "abandoned-handover-marks-results", shardCount: 2, run: runAbandonedHandoverMarksResults},
}

const (
	verdictPath    = "protocol/stream/verdict.go"
	operationsPath = "protocol/stream/operations.go"
	recoveryPath   = "protocol/stream/recovery.go"

	consumedAgain = "consumes offset .* again"
	inTwoShards   = "shards .* have consumed offset"
	notPaused     = "can have forgotten removed offsets"
	wrongAnswer   = "have the answer"
)

var streamMutations = []mutation{
	{"stream-disjoint", "batch-with-other-boundaries", consumedAgain, []edit{{verdictPath, "case gap.From > offsets.From || gap.To < offsets.To:", "case false:"}}},
	{"stream-checkpoint", "batch-with-other-boundaries", consumedAgain, []edit{{"protocol/manifest/checkpoint.go", "\twriter.addStreams(m)\n", ""}}},
	{"stream-without-rows", "batch-with-other-boundaries", "passes offset 4", []edit{{
		"protocol/reservation/commit.go", "len(insert.Parts)+len(insert.Blocks) > 0", "len(insert.Parts) > 0",
	}}},
	{"stream-lost-offsets", "voided-batch-returns", wrongAnswer, []edit{{"protocol/reservation/reserve.go", "block.IsFromFile || passed.IsEmpty()", "true"}}},
	{"stream-doubled-while-paused", "abandoned-handover-marks-results", "shard 2 reports", []edit{{recoveryPath, "s.listForeignOffsets() != nil ||", "s.ListMisplaced() != nil ||"}}},
	{"stream-proposed", "batch-overlaps-proposal", consumedAgain, []edit{{verdictPath, ".Add(s.Proposed[offsets.Name]...)", ""}}},
	{"stream-one-entry", "batches-overlap-in-one-entry", consumedAgain, []edit{{verdictPath, "if slices.ContainsFunc(c[offsets.Name], offsets.Overlaps) {", "if false {"}}},
	{"stream-withdrawn", "overlap-with-withdrawn-entry", "passes offset", []edit{{verdictPath, " && current.Range.Gap.From >= reserved.Gap.From", ""}}},
	{"stream-first-batch", "batch-precedes-first-batch", wrongAnswer, []edit{{verdictPath, "case block.FollowsStart && ", "case false && "}}},
	{"stream-never-partial", "batch-after-drop", consumedAgain, []edit{{verdictPath, "return manifest.Verdict{Kind: manifest.DuplicateBlock} // A producer", "return byID //"}}},
	{"stream-salvage", "salvage-overlaps-resent-batch", consumedAgain, []edit{{verdictPath, " && (hasRows || isPartial || s.hasLogged(block, indexed))", ""}}},
	{"stream-voided-batch", "voided-batch-returns", "has 0 copies", []edit{{verdictPath, " || s.hasLogged(block, indexed)", ""}}},
	{"stream-superseded", "overlap-beside-voided-rows", "holds", []edit{{verdictPath, "s.State.VoidedAt != 0 || ", ""}}},
	{"stream-superseded-while-detached", "resent-batch-is-dropped-beside-detached-one", "holds a file", []edit{{
		"protocol/replay/classify.go", "if slices.ContainsFunc(candidate.Shares, h.isDetached) {", "if false {",
	}}},
	{"stream-superseded-after-drop", "resent-batch-is-dropped-beside-detached-one", "lacks the saved", []edit{{
		"protocol/replay/classify.go", "if !slices.ContainsFunc(candidate.Shares, h.hasSurvivedDrop) {", "if true {",
	}}},
	{"stream-reassignment", "reassigned-offsets", "has 0 copies", []edit{{verdictPath, "offsets.To <= segmentEnd && s.isCheckValid(block):", "false:"}}},
	{"stream-reassigned-proof", "reassigned-offsets", consumedAgain, []edit{{"protocol/manifest/partial_batches.go", "m.ReassignedAt = m.Index()", "_ = m"}}},
	{"stream-offset-check", "reassigned-offsets", consumedAgain, []edit{{"protocol/stream/offset_check.go", "c.taken.Add(write.Stream)", "_ = c"}}},
	{"stream-missed-drop", "fork-misses-drop-of-batch", notPaused, []edit{{recoveryPath, "case mayLackEntries && (", "case false && ("}}},
	{"stream-earlier-resume", "fork-misses-drop-of-batch", notPaused, []edit{{recoveryPath, "table.Streams.ResumedVersion > state.StreamPause.Version", "table.Streams.ResumedVersion > 0"}}},
	{"stream-rebuilt-pause", "from-parts-with-overlapping-batches", notPaused, []edit{{recoveryPath, "case state.NeedsInspection():", "case false:"}}},
	{"stream-rebuilt-overlap", "from-parts-with-overlapping-batches", "from part files has offset .* twice", []edit{{"protocol/inventory/rebuild.go", " || isOverlapping[part]", ""}}},
	{"stream-rebuilt-offsets", "from-parts-with-overlapping-batches", consumedAgain, []edit{{
		"protocol/replication/streams.go", "change.Consumed, change.PartialBatches = adoption.Consumed, adoption.PartialBatches", "",
	}}},
	{"stream-unadopted", "from-parts-with-overlapping-batches", consumedAgain, []edit{{"protocol/manifest/streams.go", " && slices.ContainsFunc(write.Partitions, isAdopted)", " && isAdopted != nil"}}},
	{"stream-adopted", "adopted-batch-is-voided", "has 0 copies", []edit{{"protocol/manifest/streams.go", "m.HasAdoptedBatches = true", ""}}},
	{"stream-segment", "batches-during-handover", wrongAnswer, []edit{{verdictPath, "placement.Segments[index].Shard != s.Table.Shard", "false"}}},
	{"stream-release", "batches-during-handover", inTwoShards, []edit{{verdictPath, "case offsets.To > placement.getWritableRange(index, consumed).To:", "case false:"}}},
	{"stream-logged-release", "bind-with-old-snapshot", inTwoShards, []edit{{operationsPath, ".Shard, placement.ReleaseVersion)", ".Shard, 0)"}}},
	{"stream-leader-catalog", "leader-lacks-release", inTwoShards, []edit{{verdictPath, " && s.Table.Version >= s.State.Version", ""}}},
	{"stream-rejoin", "handover-after-fork", "has begun to move", []edit{{operationsPath, "case snapshot.MayLackRows && shard == sourceShard:", "case false:"}}},
	{"stream-paused-bind", "handover-during-pause", "has moved", []edit{{operationsPath, " && snapshot.Pause == manifest.NotPaused", ""}}},
	{"stream-lost-handover", "handover-is-abandoned", inTwoShards, []edit{{"statements/catalog/ddl/change.go", "table.Definition.Streams.NeedsRepair = true", ""}}},
	{"stream-repair", "handover-is-abandoned", inTwoShards, []edit{{operationsPath, "Operation{Kind: Assign, Name: name,", "Operation{Kind: Skip, Name: \"other\","}}},
}

// getStream returns the stream that begins in the script's shard.
func (s *script) getStream() string {
	return streamNames[slices.IndexFunc(streamNames, func(name string) bool {
		return stream.GetPlacement(schema.StreamCatalog{HomeShardCount: len(s.groups)}, name).GetOpenSegment().Shard == s.shard
	})]
}

func (s *script) createBatchIn(g *group, from, to uint64) *insert {
	return g.createBatch(schema.StreamRange{Name: s.getStream(), OffsetRange: schema.OffsetRange{From: from, To: to}})
}

// startBatches starts one attempt in g, and returns a function that waits for the result of the last batch.
func (s *script) startBatches(g *group, batches ...*insert) (wait func() (result insertion.Result, isDone bool)) {
	var reply *replication.Reply
	var result insertion.Result
	version := g.nodes[g.clients.leader].machine.Manifest().Version
	g.startInsertsWithResults(batches, version, 0, func(last replication.Reply, decisions *insertion.Insertion) {
		reply, result = &last, decisions.GetResult(len(batches)-1)
	})
	return func() (insertion.Result, bool) {
		s.waitFor("the attempt ends", func() bool { return reply != nil })
		return result, reply.Outcome == replication.Done
	}
}

// sendBatch repeats a batch until g has decided about it.
func (s *script) sendBatch(g *group, from, to uint64) (result insertion.Result) {
	s.waitFor("a batch is decided", func() (isDone bool) {
		result, isDone = s.startBatches(g, s.createBatchIn(g, from, to))()
		return isDone
	})
	return result
}

// checkBatch sends a batch, and requires the refusal cause, or for 0 that it is not refused.
func (s *script) checkBatch(g *group, from, to uint64, cause manifest.RangeCause) *insert {
	if result := s.sendBatch(g, from, to); result.Range.Cause != cause {
		s.fail("the offsets %d to %d have the answer %+v in shard %d, expected cause %d", from, to, result, g.shard, cause)
	}
	return s.createBatchIn(g, from, to)
}

func (s *script) saveBatch(from, to uint64) *insert { return s.checkBatch(s.group, from, to, 0) }

// alterStreams repeats command until the catalog has changed.
func (s *script) alterStreams(command string) {
	version := s.catalog.committed.version
	s.waitFor(command, func() bool {
		s.nodes[s.clients.leader].alterStreams(command)
		s.runFor(2 * deliveryTime)
		return s.catalog.committed.version > version
	})
}

func (s *script) getPlacement() stream.Placement {
	return stream.GetPlacement(s.catalog.committed.getDefinition().GetStreamCatalog(), s.getStream())
}

func (s *script) getMoveCommand() string {
	return fmt.Sprintf("MOVE STREAM '%s' TO SHARD 2", s.getStream())
}

func (s *script) readAllSnapshots() (snapshots map[int]*stream.Snapshot) {
	s.waitFor("every shard describes its streams", func() bool {
		s.readSnapshots(func(read map[int]*stream.Snapshot) { snapshots = read })
		s.runFor(deliveryTime)
		return len(snapshots) == len(s.groups)
	})
	return snapshots
}

// bindWith tries to end the handovers with snapshots, and waits until the second shard has logged the result.
func (s *script) bindWith(snapshots map[int]*stream.Snapshot) {
	s.groups[1].nodes[0].commitCatalogChange(func(v *catalogVersion) *catalogVersion {
		if change := v.state.PlanStreamBinds(tableUUID, snapshots, clusterformat.Current); change != nil {
			return v.applyStreamChange(change)
		}
		return nil
	})
	s.waitFor("shard 2 has logged the catalog", func() bool { return s.groups[1].oracle.completedVersion == s.catalog.committed.version })
}

// The new leader has its manifest from a snapshot.
func runBatchWithOtherBoundaries(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 4)
	s.saveBatch(4, 7)
	s.checkBatch(s.group, 2, 9, manifest.OverlappingRange)
	s.advanceCheckpoint()
	s.waitForSync(r1, r2, r3)
	s.eraseJournals()
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.waitForLeader(r1)
	s.checkBatch(s.group, 0, 2, manifest.OverlappingRange)
}

func runBatchOverlapsProposal(s *script, r1, _, _ *node) {
	appends := s.holdSteps(transactionStep, r1)
	s.startBatches(s.group, s.createBatchIn(s.group, 0, 3))
	s.runFor(deliveryTime)
	wait := s.startBatches(s.group, s.createBatchIn(s.group, 1, 4))
	s.runFor(deliveryTime)
	appends.release()
	wait()
}

func runBatchesOverlapInOneEntry(s *script, _, _, _ *node) {
	s.startBatches(s.group, s.createBatchIn(s.group, 0, 3), s.createBatchIn(s.group, 1, 4))()
}

// A reservation sees a queued entry, which the leader withdraws while the registry is down.
func runOverlapWithWithdrawnEntry(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 2)
	s.holdSteps(tickStep, r2) // Neither takes over.
	s.holdSteps(tickStep, r3)
	s.registry.downUntil = [replicaCount]time.Duration{endOfOutage, endOfOutage, endOfOutage}
	s.startAttempt(s.createInsertInto("3"))
	s.runFor(deliveryTime)
	waitForQueued := s.startBatches(s.group, s.createBatchIn(s.group, 2, 4))
	s.runFor(deliveryTime)
	commits := s.holdCommits()
	waitForOverlap := s.startBatches(s.group, s.createBatchIn(s.group, 0, 1))
	s.waitForStep(commits)
	waitForQueued()
	s.registry.downUntil = [replicaCount]time.Duration{}
	s.waitForLeader(r1)
	commits.release()
	waitForOverlap()
}

// The second batch is reserved while the first is proposed, and commits after that has been withdrawn.
func runBatchPrecedesFirstBatch(s *script, r1, r2, r3 *node) {
	second := s.createBatchIn(s.group, 2, 4)
	second.followsStart = true
	s.checkBatch(s.group, 2, 4, manifest.PrematureRange)
	s.holdSteps(tickStep, r2) // Neither takes over.
	s.holdSteps(tickStep, r3)
	s.registry.downUntil = [replicaCount]time.Duration{endOfOutage, endOfOutage, endOfOutage}
	s.startAttempt(s.createInsertInto("3"))
	s.runFor(deliveryTime)
	waitForFirst := s.startBatches(s.group, s.createBatchIn(s.group, 0, 2))
	s.runFor(deliveryTime)
	commits := s.holdCommits()
	waitForSecond := s.startBatches(s.group, second)
	s.waitForStep(commits)
	waitForFirst()
	s.registry.downUntil = [replicaCount]time.Duration{}
	s.waitForLeader(r1)
	commits.release()
	waitForSecond()
	s.checkBatch(s.group, 2, 4, manifest.PrematureRange)
	s.saveBatch(0, 2)
	s.saveBatch(2, 4)
}

const endOfOutage = time.Hour

func runBatchAfterDrop(s *script, _, _, _ *node) {
	s.saveBatch(0, 4)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	s.saveBatch(0, 4)
	s.execute("TRUNCATE TABLE t")
	s.checkBatch(s.group, 0, 4, manifest.OverlappingRange)
}

// forkAfter calls abandoned while r3 is down, and then continues from r3 without r2, which has the only copy of its effects.
func forkAfter(s *script, r1, r2, r3 *node, abandoned func()) {
	s.waitForSync(r1, r2, r3)
	r3.crash()
	abandoned()
	s.waitForMerges(r1, r2)
	r2.crash()
	s.restartWithDisk(r1, newDisk())
	s.wipeRegistry("")
	r3.start()
	s.assumeLost(r3, r1, r2)
}

func runSalvageOverlapsResentBatch(s *script, r1, r2, r3 *node) {
	var last *insert
	forkAfter(s, r1, r2, r3, func() {
		s.saveBatch(0, 2)
		s.saveBatch(12, 15)
		last = s.saveBatch(15, 18)
	})
	s.saveBatch(0, 13)
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkHeld(r2, replay.Overlap)
	s.checkCopies(last, "3", 1)
}

// The drop spares the abandoned batch, which is then the only copy of its records. A periodic review has no OffsetCheck, so it gets
// the verdict SupersededRange, and must keep the file for the operator's replay.
func runResentBatchIsDroppedBesideDetachedOne(s *script, r1, r2, r3 *node) {
	forkAfter(s, r1, r2, r3, func() { s.saveBatch(0, 2) })
	s.execute("ALTER TABLE t DETACH PARTITION 3")
	s.saveBatch(0, 3)
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkHeld(r2, replay.Detached)
	s.execute("ALTER TABLE t DROP PARTITION 3")
	s.execute("ALTER TABLE t ATTACH PARTITION 3")
	s.waitForSync(r3, r1, r2)
	r2.deliver(r2.process, func() { r2.resolveHeldFiles(false) })
	s.runFor(electionTime)
}

// voidLastBatch gives up a batch that only r2, which is down, has.
func voidLastBatch(s *script, r1, r2, r3 *node) {
	s.waitForMerges(r1, r2, r3)
	r2.crash()
	voidFiles(s, r1, r3)
}

func voidFiles(s *script, nodes ...*node) {
	for _, n := range nodes {
		for _, file := range n.listPartFiles() {
			n.destroyFile(file)
		}
	}
	s.voidMissing()
}

func runVoidedBatchReturns(s *script, r1, r2, r3 *node) {
	batch := s.saveBatch(0, 3)
	voidLastBatch(s, r1, r2, r3)
	s.checkBatch(s.group, 0, 3, manifest.OverlappingRange)
	s.saveBatch(3, 8)
	s.checkLostOffsets(1, 8, schema.OffsetRange{From: 1, To: 3})
	s.checkLostOffsets(3, 9, schema.OffsetRange{})
	r2.start()
	s.waitForSync(r1, r2, r3)
	s.checkCopies(batch, "3", 1)
	s.checkLostOffsets(1, 8, schema.OffsetRange{})
}

// checkLostOffsets sends a batch that overlaps others, and requires that its refusal names exactly expected as lost.
func (s *script) checkLostOffsets(from, to uint64, expected schema.OffsetRange) {
	if result := s.sendBatch(s.group, from, to); result.Range.Cause != manifest.OverlappingRange || result.Range.Lost != expected || result.HasLostRows == expected.IsEmpty() {
		s.fail("the offsets %d to %d have the answer %+v, expected the lost offsets %v", from, to, result, expected)
	}
}

// The abandoned batch is the last copy of offsets whose second batch is voided.
func runOverlapBesideVoidedRows(s *script, r1, r2, r3 *node) {
	forkAfter(s, r1, r2, r3, func() { s.saveBatch(0, 2) })
	s.saveBatch(0, 3)
	s.waitForMerges(r3, r1)
	voidFiles(s, r1, r3)
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkHeld(r2, replay.Overlap)
}

// The operator replays a batch of the abandoned branch, because its replacement is voided. An old disk then returns that replacement.
func runReassignedOffsets(s *script, r1, r2, r3 *node) {
	var abandoned *insert
	forkAfter(s, r1, r2, r3, func() { abandoned = s.saveBatch(0, 2) })
	replacement := s.saveBatch(0, 3)
	s.waitForMerges(r3, r1)
	oldDisk := r1.disk.copyAsOld()
	voidFiles(s, r1, r3)
	r2.start()
	s.checkHeld(r2, replay.Overlap)
	s.replayHeldFiles(r2)
	s.checkCopies(abandoned, "3", 1)
	s.restartWithDisk(r1, oldDisk)
	s.checkHeld(r1, replay.Overlap)
	s.replayHeldFiles(r1)
	s.checkCopies(replacement, "3", 0)
}

func runForkMissesDropOfBatch(s *script, r1, r2, r3 *node) {
	forkAfter(s, r1, r2, r3, func() {
		s.saveBatch(0, 4)
		s.execute("ALTER TABLE t DROP PARTITION 2")
		s.alterStreams(resumeStreams)
	})
	s.checkBatch(s.group, 0, 4, manifest.PausedRange)
}

// The files of two branches have batches that overlap. The later branch has the higher block number, so both are adopted.
func runFromPartsWithOverlappingBatches(s *script, r1, r2, r3 *node) {
	forkAfter(s, r1, r2, r3, func() { s.saveBatch(0, 2) })
	s.saveNew("1")
	s.saveBatch(1, 3)
	s.waitForMerges(r3, r1)
	s.restoreFromParts(r1)
	s.waitForSync(r1, r2, r3)
	s.checkBatch(s.group, 12, 14, manifest.PausedRange)
	s.alterStreams(resumeStreams)
	s.checkBatch(s.group, 2, 4, manifest.OverlappingRange)
}

func runAdoptedBatchIsVoided(s *script, r1, r2, r3 *node) {
	batch := s.saveBatch(0, 3)
	s.waitForMerges(r1, r2, r3)
	s.restoreFromParts(r1)
	voidLastBatch(s, r1, r2, r3)
	r2.start()
	s.waitForSync(r1, r2, r3)
	s.checkCopies(batch, "3", 1)
}

func runBatchesDuringHandover(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 2)
	s.saveBatch(3, 4)
	s.alterStreams(s.getMoveCommand())
	s.waitForSync(r1, r2, r3)
	snapshots := s.readAllSnapshots()
	s.sendBatch(s.group, 4, 9)
	s.saveBatch(2, 3)
	s.bindWith(snapshots)
	s.checkBatch(s.groups[1], 4, 8, 0)
	s.checkBatch(s.groups[1], 2, 3, manifest.MisplacedRange)
}

func runBindWithOldSnapshot(s *script, _, _, _ *node) {
	s.saveBatch(0, 2)
	snapshots := s.readAllSnapshots()
	s.saveBatch(2, 4)
	s.alterStreams(s.getMoveCommand())
	s.bindWith(snapshots)
	s.sendBatch(s.groups[1], 2, 4)
}

// r2 has applied the release, but its node's catalog lacks it when it becomes the leader.
func runLeaderLacksRelease(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 2)
	s.readAllSnapshots()
	s.holdSteps(catalogStep, r2)
	s.alterStreams(s.getMoveCommand())
	s.waitForSync(r1, r2, r3)
	s.bindWith(s.readAllSnapshots())
	r1.crash()
	s.elect(r2, r3)
	s.sendBatch(s.group, 2, 4)
	s.checkBatch(s.groups[1], 2, 4, 0)
}

func runHandoverAfterFork(s *script, r1, r2, r3 *node) {
	var abandoned *insert
	forkAfter(s, r1, r2, r3, func() { abandoned = s.saveBatch(0, 2) })
	s.readAllSnapshots()
	r3.alterStreams(s.getMoveCommand())
	if s.runFor(electionTime); s.getPlacement().IsReleased() {
		s.fail("the stream has begun to move, although r2 has rows to salvage")
	}
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(abandoned, "3", 1)
	s.alterStreams(s.getMoveCommand())
}

// The history from part files lacks the dropped offsets, which the next shard would store again.
func runHandoverDuringPause(s *script, r1, r2, r3 *node) {
	s.saveNew("1")
	s.saveBatch(0, 2)
	s.execute("ALTER TABLE t DROP PARTITION 3")
	s.alterStreams(s.getMoveCommand())
	s.waitForMerges(r1, r2, r3)
	s.restoreFromParts(r1)
	s.waitForLossRecord() // Only the pause keeps the handover from ending then.
	if s.bindWith(s.readAllSnapshots()); !s.getPlacement().IsReleased() {
		s.fail("the stream has moved while its shard is paused")
	}
}

// abandonHandover replaces the catalog by one that was forced from before a move.
func abandonHandover(s *script, r1, r2, r3 *node) {
	s.saveBatch(0, 2)
	s.waitFor("shard 2 has started", func() bool { return s.catalog.committed.tables[1].IsStarted })
	earlier := s.catalog.committed
	s.alterStreams(s.getMoveCommand())
	s.waitForSync(r1, r2, r3)
	s.bindWith(s.readAllSnapshots())
	s.checkBatch(s.groups[1], 2, 4, 0)
	change := &ddl.Change{}
	change.ForceGeneration(1, 1)
	forced := earlier.applyChange(change)
	s.createProposal(forced, 1, nil)
	s.catalog.setCommitted(forced)
	forced.isCommitted = true
	for _, n := range s.listNodes() {
		n.disk.catalog = forced
		n.deliver(n.process, n.applyCatalog)
	}
	s.waitForSync(r1, r2, r3)
}

func runHandoverIsAbandoned(s *script, r1, r2, r3 *node) {
	abandonHandover(s, r1, r2, r3)
	s.sendBatch(s.group, 2, 4)
	s.alterStreams(resumeStreams)
	s.waitForSync(r1, r2, r3)
	s.sendBatch(s.group, 2, 4)
}

func runAbandonedHandoverMarksResults(s *script, r1, r2, r3 *node) {
	abandonHandover(s, r1, r2, r3)
	s.waitFor("shard 2 reports offsets of another shard", func() bool { return s.mayHaveDoubledRows(s.groups[1]) })
	s.alterStreams(resumeStreams)
	s.waitFor("shard 2 owns its offsets", func() bool { return !s.mayHaveDoubledRows(s.groups[1]) })
}

func (s *script) mayHaveDoubledRows(g *group) bool {
	return g.nodes[g.clients.leader].machine.GetStreamShard().MayHaveDoubledRows()
}

// waitForLossRecord waits until the leader of the script's shard has logged the record of its last loss.
func (s *script) waitForLossRecord() {
	s.waitFor("the loss is recorded", func() bool {
		shard := s.nodes[s.clients.leader].machine.GetStreamShard()
		return shard.State.IsAt(shard.Table) && !shard.State.HasUnrecordedLoss(shard.Table)
	})
}
