package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// allowanceScenarios each lack one condition of an allowance of the oracle. They assert nothing themselves, so their
// mutations are detected only while that allowance is as narrow as its documented exception.
var allowanceScenarios = []scenario{
	{name: "two-old-disks-beside-current-journal", run: runTwoOldDisksBesideCurrentJournal},
	{name: "assumed-loss-beside-current-journal", run: runAssumedLossBesideCurrentJournal},
	{name: "from-parts-beside-journal", run: runFromPartsBesideJournal},
	{name: "silent-rollback-after-from-parts", run: runSilentRollbackAfterFromParts},
	{name: "partial-checkpoint-continues-old-disk", adjustLimits: usePartialCheckpoints, destroysRows: true, run: runPartialCheckpointContinuesOldDisk},
	{name: "two-empty-disks-after-empty-fork", destroysRows: true, run: runTwoEmptyDisksAfterEmptyFork},
	{name: "handover-after-forks-in-sequence", shardCount: 2, holdsInserts: true, run: runHandoverAfterForksInSequence},
	{name: "replacement-is-voided-before-salvage", destroysRows: true, holdsInserts: true, run: runReplacementIsVoidedBeforeSalvage},
}

const decidePath = "protocol/replication/decide.go"

var adoptOldestJournal = edit{
	decidePath, "report.Last.Compare(decision.Adopted) > 0) {",
	"(report.Last.Compare(decision.Adopted) > 0) != (e.Image.Problem != nil && report.Last.Index > 0 && decision.Adopted.Index > 0)) {",
}

var allowanceMutations = []mutation{
	{"old-disks-yield-to-journal", "two-old-disks-beside-current-journal", adoptsLess, []edit{adoptOldestJournal}},
	{"assumed-loss-keeps-other-journals", "assumed-loss-beside-current-journal", adoptsLess, []edit{adoptOldestJournal}},
	{"from-parts-keeps-journal", "from-parts-beside-journal", adoptsLess, []edit{{
		decidePath, "\tevidence.Reports = maskAbandonedJournal(",
		"for i, r := range evidence.Reports { if r != nil && evidence.Command != nil && evidence.Command.FromParts {" +
			"evidence.Reports[i] = &Report{Process: r.Process, DiskID: r.DiskID, HasFiles: r.HasFiles} } }\nevidence.Reports = maskAbandonedJournal(",
	}}},
	{"earlier-from-parts-excuses-no-rollback", "silent-rollback-after-from-parts", adoptsLess, []edit{{decidePath, "case e.Image.MayBeRolledBack:", "case false:"}}},
	{"partial-continues-journal", "partial-checkpoint-continues-old-disk", adoptsLess, []edit{{
		"protocol/replication/partial_checkpoint.go", " || e.Image.HasPosition(newest.Adopted)", "",
	}}},
	{"empty-disks-replace-no-fork", "two-empty-disks-after-empty-fork", adoptsLess, []edit{{
		decidePath, "replicas.voters == manifest.AllReplicas", "replicas.all == manifest.AllReplicas",
	}}},
	{"forks-in-sequence-double-no-offset", "handover-after-forks-in-sequence", inTwoShards, []edit{{
		verdictPath, "case offsets.To > placement.getWritableRange(index, consumed).To:", "case false:",
	}}},
	{"voided-replacement-supersedes-nothing", "replacement-is-voided-before-salvage", lacksSavedBlock, []edit{{verdictPath, "s.State.VoidedAt != 0 || ", ""}}},
}

// saveAndRevertDisks saves two inserts on all replicas and stops them. The disks of reverted then lack the second.
func (s *script) saveAndRevertDisks(reverted ...*node) {
	s.saveNew("3")
	s.waitForSync(s.nodes[:]...)
	var oldDisks []*disk
	for _, n := range reverted {
		oldDisks = append(oldDisks, n.disk.copyAsOld())
	}
	s.saveNew("3")
	s.waitForSync(s.nodes[:]...)
	s.runFor(time.Second)
	for _, n := range s.nodes {
		n.crash()
	}
	for index, n := range reverted {
		s.stopWithDisk(n, oldDisks[index])
	}
}

// offerCommand lets candidate campaign with command for the time of an election, which need not succeed.
func (s *script) offerCommand(command replication.RestoreCommand, candidate *node) {
	s.setCommand(&command, candidate)
	s.runFor(electionTime)
	s.setCommand(nil, candidate)
}

func startEach(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func runTwoOldDisksBesideCurrentJournal(s *script, r1, r2, r3 *node) {
	s.saveAndRevertDisks(r1, r2)
	s.wipeRegistry("")
	startEach(r1, r2, r3)
	s.runFor(electionTime)
}

func runAssumedLossBesideCurrentJournal(s *script, r1, r2, r3 *node) {
	s.saveAndRevertDisks(r2)
	s.wipeRegistry("")
	startEach(r2, r3)
	s.offerCommand(replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica)}, r2)
}

func runFromPartsBesideJournal(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r3.crash()
	s.stopWithDisk(r1, r1.disk.copyWithoutJournal())
	s.stopWithDisk(r2, r2.disk.copyWithoutJournal())
	s.wipeRegistry("")
	startEach(r1, r2, r3)
	s.offerCommand(replication.RestoreCommand{FromParts: true}, r1)
}

// The flag was used earlier, and has no effect beside the journals. Then no disk is intact, but one has a journal.
func runSilentRollbackAfterFromParts(s *script, r1, r2, r3 *node) {
	s.offerCommand(replication.RestoreCommand{FromParts: true}, r1)
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	backup, oldDisk := s.backUpEtcd(), r3.disk.copyAsOld()
	saveWithoutThird(s, r1, r3)
	volumes := []*disk{r1.disk.copyDurable(), r2.disk.copyDurable()}
	s.stopWithDisk(r3, oldDisk)
	s.stopWithDisk(r1, newDisk())
	s.stopWithDisk(r2, newDisk())
	s.restoreEtcd(backup, true)
	startEach(r1, r2, r3)
	s.runFor(electionTime)
	s.restartWithDisk(r1, volumes[0])
	s.restartWithDisk(r2, volumes[1])
}

func runPartialCheckpointContinuesOldDisk(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.restorePartially(r1)
	s.waitForSync(r1, r2, r3)
	oldDisk := r3.disk.copyAsOld()
	s.saveNew("3")
	r1.crash()
	s.restartWithDisk(r2, r2.disk.copyWithoutJournal())
	s.restartWithDisk(r3, oldDisk)
	s.offerCommand(replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica).With(r2.replica)}, r3)
}

// Without the catalog the forced epoch logs only its start.
func runTwoEmptyDisksAfterEmptyFork(s *script, r1, r2, r3 *node) {
	s.saveAndRevertDisks()
	s.catalog.downUntil = s.now + time.Minute
	s.stopWithDisk(r1, newDisk())
	s.wipeRegistry("")
	startEach(r1, r2)
	s.offerCommand(replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r2)
	s.stopWithDisk(r1, newDisk())
	s.stopWithDisk(r2, newDisk())
	s.wipeRegistry("")
	startEach(r1, r2, r3)
	s.runFor(electionTime)
}

// RESUME STREAMS records any offset that two shards have consumed.
func runHandoverAfterForksInSequence(s *script, r1, r2, r3 *node) {
	for range 2 {
		r3.crash()
		s.saveNew("3")
		s.forkAt(r3, r2, r1)
		s.saveNew("3")
		r1.start()
		s.waitForSync(r1, r2, r3)
	}
	s.waitForAnyLeader(r1, r2, r3)
	s.saveBatch(0, 2)
	s.alterStreams(s.getMoveCommand())
	s.waitForLossRecord()
	s.waitForSync(r1, r2, r3)
	snapshots := s.readAllSnapshots()
	s.sendBatch(s.group, 2, 9)
	s.bindWith(snapshots)
	s.sendBatch(s.groups[1], 2, 9)
	s.alterStreams(resumeStreams)
}

func runReplacementIsVoidedBeforeSalvage(s *script, r1, r2, r3 *node) {
	forkAfter(s, r1, r2, r3, func() { s.saveBatch(0, 2) })
	s.saveBatch(0, 3)
	s.waitForMerges(r3, r1)
	voidFiles(s, r1, r3)
	r2.start()
	s.waitForSync(r3, r1, r2)
}
