package simulation

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// unprovenScenarios need an operator's decision after a force flag.
var unprovenScenarios = []scenario{
	{name: "two-forced-restores-and-fast-clock", adjustLimits: useFrequentCheckpoints, run: runTwoForcedRestoresAndFastClock},
	{name: "registry-of-abandoned-forced-restore", run: runRegistryOfAbandonedForcedRestore},
	{name: "abandoned-forced-epoch-is-not-applied", run: runAbandonedForcedEpochIsNotApplied},
	{name: "drop-follows-omission-of-lost-generation", hasVoters: true, holdsInserts: true, run: runDropFollowsOmissionOfLostGeneration},
	{name: "second-forced-restore-descends-from-first", run: runSecondForcedRestoreDescendsFromFirst},
	{name: "fork-to-lost-generation", hasVoters: true, run: runForkToLostGeneration},
	{name: "fork-misses-expiry", run: func(s *script, r1, r2, r3 *node) { runMissedExpiry(s, r1, r2, r3, false) }},
	{name: "from-parts-misses-expiry", run: func(s *script, r1, r2, r3 *node) { runMissedExpiry(s, r1, r2, r3, true) }},
	{name: "restart-misses-ttl-change-after-fork", run: runRestartMissesTTLChangeAfterFork},
	{name: "from-parts-lacks-partition", destroysRows: true, run: runFromPartsLacksPartition},
	{name: "void-leaves-part-of-insert", destroysRows: true, run: runVoidLeavesPartOfInsert},
}

const (
	forcedBranchesPath = "protocol/replication/forced_branches.go"
	unprovenPath       = "protocol/inventory/unproven.go"
	awaitsDecision     = "waits for a decision"
)

var unprovenMutations = []mutation{
	{"unordered-forced-epochs-wait", "two-forced-restores-and-fast-clock", "must wait|adopts position", []edit{{forcedBranchesPath, "unordered == 0 || ", "true || "}}},
	{"abandoned-registry-is-masked", "registry-of-abandoned-forced-restore", "of the later restore|timed out", []edit{{forcedBranchesPath, "err == nil && ", "err == nil && false && "}}},
	{"kept-history-prevails", "abandoned-forced-epoch-is-not-applied", "of the later restore|adopts position", []edit{{forcedBranchesPath, "other != nil && ", "false && "}}},
	{"descendant-needs-no-flag", "second-forced-restore-descends-from-first", "timed out", []edit{{
		forcedBranchesPath, "!slices.Contains(r.ForcedAncestors, other.ForcedIn) && !slices.Contains(other.ForcedAncestors, r.ForcedIn)", "r.ForcedIn != other.ForcedIn",
	}}},
	{"foreign-generation-is-unproven", "fork-to-lost-generation", "the dropped .* is back", []edit{{unprovenPath, "state.HasForeignGeneration(table)", "false"}}},
	{"unordered-drop-ends-no-hold", "drop-follows-omission-of-lost-generation", "hold|held", []edit{{
		"protocol/replay/classify.go", "h.Table.FindDoubt(file.Partition, version) != manifest.HaveNoOrder", "true",
	}}},
	{"missed-ttl-change-is-unproven", "fork-misses-expiry", awaitsDecision, []edit{{unprovenPath, "mayLackDrops && ", "false && "}}},
	{"file-before-ttl-change-is-unproven", "from-parts-misses-expiry", awaitsDecision, []edit{{"protocol/manifest/doubt.go", "version < t.TTLReplacedAt", "false"}}},
	{"unforced-restart-needs-no-decision", "restart-misses-ttl-change-after-fork", "timed out", []edit{{
		"protocol/replication/unproven.go", "entry.Position.Epoch >= g.manifest.ForcedIn && ", "false && ",
	}}},
	{"partial-insert-is-unproven", "from-parts-lacks-partition", awaitsDecision, []edit{{unprovenPath, "len(slices.Compact(partitions)) < int(write.PartitionCount)", "false"}}},
	{"void-needs-decision-about-siblings", "void-leaves-part-of-insert", "without a decision", []edit{{unprovenPath, " || !isLost", " || !isLost && false"}}},
}

var keepUnproven = inventory.Choice{KeepsOthers: true}

// waitForUnproven takes the decisions from the simulated operator, and waits until leader lists parts of partition alone, for doubt.
func (s *script) waitForUnproven(leader *node, partition string, doubt manifest.Doubt) {
	s.isChoiceScripted, s.clients.leader = true, leader.replica
	s.waitFor(names[leader.replica]+" "+awaitsDecision, func() bool { return leader.machine.ListUnproven() != nil })
	s.runFor(electionTime)
	for _, part := range leader.machine.ListUnproven() {
		if part.Partition != partition || part.Doubt != doubt {
			s.fail("%s lists %+v, expected only rows of partition %s that %s", names[leader.replica], part, partition, doubt)
		}
	}
	if reason := leader.machine.GetStatus().Reason; !strings.Contains(reason, "--keep-unproven") {
		s.fail("the status is %q, expected the command that decides", reason)
	}
	if s.startAttempt(s.createInsertInto("2"))() || s.call(&replication.Request{Read: &replication.Read{}}).Outcome == replication.Done {
		s.fail("an insert or a confirmed read succeeds before the decision")
	}
}

func (s *script) decideUnproven(leader *node, choice inventory.Choice) {
	s.setCommand(&replication.RestoreCommand{Choice: choice}, leader)
	s.waitForLeader(leader)
	s.setCommand(nil, leader)
	s.isChoiceScripted = false
}

// chooseLaterBranch restarts the replicas of the later branch, and returns the earlier one of r2. An assumed loss does not choose.
func (s *script) chooseLaterBranch(r1, r2, r3 *node, laterPosition manifest.Position) {
	r1.crash()
	r3.crash()
	s.startNodes()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica).With(r3.replica)}, r2)
	s.checkNoLeader()
	s.setCommand(nil, r2)
	s.checkNoLeader()
	if !slices.ContainsFunc(s.nodes[:], func(n *node) bool {
		return strings.Contains(n.machine.GetStatus().Reason, "`lodestone restore --keep-history "+names[r3.replica]+"`")
	}) {
		s.fail("no status names the command that keeps the history of r3")
	}
	s.setCommand(&replication.RestoreCommand{KeptHistory: manifest.ReplicaSet(0).With(r3.replica)}, r3)
	s.waitForAnyLeader(r1, r3)
	s.setCommand(nil, r3)
	if !r3.machine.Manifest().Contains(laterPosition) {
		s.fail("the history lacks %s of the later restore", laterPosition)
	}
}

// The earlier forced restore has the higher epoch.
func runTwoForcedRestoresAndFastClock(s *script, r1, r2, r3 *node) {
	abandonHigherEpoch(s, r1, r2, r3, true)
	s.chooseLaterBranch(r1, r2, r3, r3.machine.Manifest().Head.Position)
}

// etcd is restored from a snapshot of the branch that the operator gives up.
func runRegistryOfAbandonedForcedRestore(s *script, r1, r2, r3 *node) {
	createHigherEpoch(s, r1, r2, r3, true)
	backup := s.backUpEtcd()
	s.forkAt(r3, r1, r2)
	s.saveNew("3")
	s.waitForMerges(r3, r1)
	laterPosition := r3.machine.Manifest().Head.Position
	r1.crash()
	r3.crash()
	s.restoreEtcd(backup, false)
	s.chooseLaterBranch(r1, r2, r3, laterPosition)
}

// r1 returns with a copy that has journaled the forced epoch of r2, but has not applied it.
func runAbandonedForcedEpochIsNotApplied(s *script, r1, r2, r3 *node) {
	var unappliedCopy *disk
	observer := s.holdMatching(func(step) bool {
		if report := r1.machine.GetVoteReport(); r1.isRunning() && report.Applied.Epoch < report.ForcedIn {
			unappliedCopy = r1.disk.copyAsOld()
		}
		return false
	})
	createHigherEpoch(s, r1, r2, r3, true)
	observer.stop()
	s.forkAt(r3, r1, r2)
	s.saveNew("3")
	s.waitForMerges(r3, r1)
	s.stopWithDisk(r1, unappliedCopy)
	s.chooseLaterBranch(r1, r2, r3, r3.machine.Manifest().Head.Position)
}

// r2 has only the first of two forced epochs of one history. A wipe with all disks present needs no operator.
func runSecondForcedRestoreDescendsFromFirst(s *script, r1, r2, r3 *node) {
	r1.crash()
	s.forkAt(r1, r2, r3)
	r3.start()
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r1.crash()
	s.forkAt(r1, r3, r2)
	s.saveNew("3")
	s.waitForMerges(r1, r3)
	r1.crash()
	r3.crash()
	s.wipeRegistry("")
	s.startNodes()
	s.waitForAnyLeader(r1, r2, r3)
}

// A fork returns to a journal of a lost generation, and cannot tell whether the drop is older than its rows.
func runForkToLostGeneration(s *script, r1, r2, r3 *node) {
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
	s.isChoiceScripted = true
	s.startNodes()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.AllReplicas &^ manifest.ReplicaSet(0).With(r1.replica)}, r1)
	s.waitForUnproven(r1, "3", manifest.HaveNoOrder)
	s.decideUnproven(r1, inventory.Choice{OmittedPartitions: []string{"3"}})
	s.waitForSync(r1, r2, r3)
	if len(r1.disk.held) == 0 {
		s.fail("r1 holds no file, expected the omitted rows")
	}
	for _, n := range s.nodes {
		clear(n.disk.held) // The operator knows that the drop came last, and discards them.
	}
}

// Rows of a lost generation are omitted, and their partition is then dropped. They stay held, and the operator discards them.
func runDropFollowsOmissionOfLostGeneration(s *script, r1, r2, r3 *node) {
	s.executeWithVoters(r1, "ALTER TABLE t ATTACH PARTITION 3")
	loseForcedGeneration(s, r1, r2, r3, 1)
	s.forceGeneration(r1, 2)
	s.isChoiceScripted = true
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.AllReplicas &^ manifest.ReplicaSet(0).With(r1.replica)}, r1)
	s.waitForUnproven(r1, "3", manifest.HaveNoOrder)
	s.decideUnproven(r1, inventory.Choice{OmittedPartitions: []string{"3"}})
	s.waitForSync(r1, r2, r3)
	s.executeWithVoters(r1, "ALTER TABLE t DROP PARTITION 3")
	s.waitForSync(r1, r2, r3)
	r1.deliver(r1.process, func() { r1.resolveHeldFiles(false) })
	s.runFor(electionTime)
	s.checkHeld(r1, replay.Undated)
}

// r3 misses an expiry and the removal of the TTL. The rows of partition 2 are dropped by a statement, and need no decision.
func runMissedExpiry(s *script, r1, r2, r3 *node, isFromParts bool) {
	expired := s.saveExpired("1")
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	r3.crash()
	s.call(s.planTTLDrop(r1))
	s.execute(removeTTL)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	s.isChoiceScripted = true
	command := &replication.RestoreCommand{FromParts: true}
	if isFromParts {
		s.eraseJournals()
	} else {
		command = &replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica)}
		r1.crash()
		s.restartWithDisk(r2, newDisk())
		r3.start()
	}
	s.wipeRegistry("")
	campaigns := []*hold{s.holdCampaigns(r2)}
	if isFromParts {
		campaigns = append(campaigns, s.holdCampaigns(r1))
	}
	s.setCommand(command, r3)
	s.waitFor("r3 leads", func() bool { return r3.machine.GetStatus().IsLeader })
	for _, held := range campaigns {
		held.release()
	}
	s.waitFor("a leader "+awaitsDecision, func() bool { return s.findUndecidedLeader() != nil })
	s.runFor(electionTime) // The preferred replica can take over.
	leader := s.findUndecidedLeader()
	s.waitForUnproven(leader, "1", manifest.MayHaveExpired)
	s.decideUnproven(leader, keepUnproven)
	s.checkCopies(expired, "1", 1)
}

// The TTL is removed while every replica is down. No entry is lost, although the group was once forced.
func runRestartMissesTTLChangeAfterFork(s *script, r1, r2, r3 *node) {
	r1.crash()
	s.forkAt(r1, r2, r3)
	r3.start()
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	for _, n := range s.nodes {
		n.crash()
	}
	s.isChoiceScripted = true
	removed := s.catalog.committed.planStatement(removeTTL)
	r1.createProposal(removed, 0, nil)
	s.observeCommitted(removed)
	s.startNodes()
	s.waitForSync(r1, r2, r3)
}

// No disk has one partition of an insert.
func runFromPartsLacksPartition(s *script, r1, r2, r3 *node) {
	partial := s.saveNew("2", "3")
	s.waitForMerges(r1, r2, r3)
	destroyRows(partial.getKey(0, 0), r1, r2, r3)
	s.isChoiceScripted = true
	s.eraseJournals()
	s.wipeRegistry("")
	s.setCommand(&replication.RestoreCommand{FromParts: true}, r1)
	s.waitForUnproven(r1, "3", manifest.MayBePartial)
	s.decideUnproven(r1, keepUnproven)
	s.checkCopies(partial, "3", 1)
}

func runVoidLeavesPartOfInsert(s *script, r1, r2, r3 *node) {
	partial := s.saveNew("2", "3")
	s.waitForMerges(r1, r2, r3)
	destroyRows(partial.getKey(0, 0), r1, r2, r3)
	r1.commandRestore(replication.RestoreCommand{VoidMissing: true})
	s.runFor(electionTime)
	if s.coverage["void"] > 0 {
		s.fail("a part of an insert is voided without a decision about the other")
	}
	s.voidMissing()
	s.checkCopies(partial, "3", 1)
}
