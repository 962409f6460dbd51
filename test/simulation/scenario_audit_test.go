package simulation

import "lodestone.example/lodestone.git/internal/protocol/replication"

var auditScenarios = []scenario{
	{name: "home-loses-assignments", adjustLimits: useSmallPages, runShards: runHomeLosesAssignments},
	{name: "home-loses-index", adjustLimits: useFrequentCheckpoints, runShards: runHomeLosesIndex},
	{name: "commit-with-lost-grant", runShards: runCommitWithLostGrant},
	{name: "audit-during-commit", runShards: runAuditDuringCommit},
	{name: "drop-during-audit", runShards: runDropDuringAudit},
	{name: "void-during-audit", destroysRows: true, runShards: runVoidDuringAudit},
	{name: "cut-between-answers", destroysRows: true, runShards: runCutBetweenAnswers},
	{name: "audit-outlives-epoch", runShards: runAuditOutlivesEpoch},
	{name: "audit-lists-deposed-leader", runShards: runAuditListsDeposedLeader},
	{name: "home-and-owner-fork", runShards: runHomeAndOwnerFork},
	{name: "audit-outlives-owner-branch", runShards: runAuditOutlivesOwnerBranch},
	{name: "leader-without-assignments", adjustLimits: useFrequentCheckpoints, runShards: runLeaderWithoutAssignments},
}

func useSmallPages(limits *replication.Limits) { limits.PageKeyCount = 1 }

// loseAssignment saves an insert in owner, and forks home to a history without its assignment.
func loseAssignment(home, owner *script, partition string) *insert {
	backup := home.backUp()
	i := owner.save(home.createOwnInsert(partition))
	home.forkTo(backup)
	return i
}

func runHomeLosesAssignments(home, a, b *script) {
	a.save(home.createOwnInsert("3"))
	backup, surveys := home.backUp(), a.holdRequests(isSurvey)
	first, second := a.save(home.createOwnInsert("3")), a.save(home.createOwnInsert("3"))
	home.forkTo(backup)
	b.save(first)
	home.save(second)
	surveys.release()
}

// The registry has every entry, but its checkpoint has no assignments. r2 succeeds r1 before the audit.
func runHomeLosesIndex(home, a, b *script) {
	i := a.save(home.createOwnInsert("3"))
	saveUntilCheckpoint(home)
	surveys := a.holdRequests(isSurvey)
	home.restoreWithoutJournals(home.backUp())
	home.waitForSync(home.nodes[:]...)
	home.nodes[0].crash()
	home.elect(home.nodes[1], home.nodes[2])
	surveys.release()
	home.waitForPlacement()
	b.save(i)
}

func runCommitWithLostGrant(home, a, b *script) {
	i, backup, commits := home.createOwnInsert("3"), home.backUp(), a.holdCommits()
	a.startAttempt(i)
	a.waitForStep(commits)
	home.forkTo(backup)
	home.waitForPlacement()
	b.save(i)
}

// The owner has proposed the insert before the audit asks, and applies it afterwards.
func runAuditDuringCommit(home, a, b *script) {
	i, backup, commits := home.createOwnInsert("3"), home.backUp(), a.holdCommits()
	a.startAttempt(i)
	a.waitForStep(commits)
	surveys := a.holdRequests(isSurvey)
	home.forkTo(backup)
	a.waitForStep(surveys)
	syncs := a.holdInAllReplicas(journalSyncStep)
	for _, h := range []*hold{commits, surveys, syncs} {
		h.release()
		a.runFor(deliveryTime)
	}
	home.waitForPlacement()
	b.save(i)
}

// removeDuringAudit calls remove after the answer of the owner, and before its list.
func removeDuringAudit(home, a, b *script, remove func(*insert)) {
	lists := a.holdRequests(isList)
	i := loseAssignment(home, a, "1")
	a.waitForStep(lists)
	remove(i)
	lists.release()
	home.waitForPlacement()
	b.save(i)
	b.checkCopies(i, "1", 1)
}

func runDropDuringAudit(home, a, b *script) {
	removeDuringAudit(home, a, b, func(*insert) { a.executeInAllShards(dropFirstPartition) })
}

func runVoidDuringAudit(home, a, b *script) { removeDuringAudit(home, a, b, a.voidRows) }

// a answers before a void, and b after it has learned of that. a only appears to be on an abandoned branch.
func runCutBetweenAnswers(home, a, b *script) {
	voided, surveys := a.save(a.createOwnInsert("2")), b.holdRequests(isSurvey)
	i := loseAssignment(home, a, "3")
	b.waitForStep(surveys)
	a.voidRows(voided)
	b.save(a.createOwnInsert("2"))
	surveys.release()
	home.waitForPlacement()
	b.save(i)
}

func runAuditOutlivesEpoch(home, a, b *script) {
	ends := home.holdRequests(isAuditEnd)
	home.restartShard()
	home.captureStep(ends)
	home.restartShard()
	home.waitForPlacement()
	surveys := home.holdRequests(isSurvey)
	i := loseAssignment(home, a, "3")
	ends.release()
	home.runFor(deliveryTime)
	b.save(i)
	surveys.release()
}

func runAuditListsDeposedLeader(home, a, b *script) {
	r1, r2, r3 := a.nodes[0], a.nodes[1], a.nodes[2]
	timers, answers := a.holdSteps(tickStep, r1), a.holdReplies(isSurvey)
	a.holdSteps(transactionStep, r1)
	a.isolate(r1)
	a.elect(r2, r3)
	i := loseAssignment(home, a, "3")
	a.waitForStep(answers)
	pages := a.holdReplies(isList)
	a.clients.leader = r1.replica
	answers.release()
	a.waitForStep(pages)
	a.waitForLeader(r2)
	pages.release()
	timers.release()
	home.waitForPlacement()
	b.save(i)
}

// No log has the grant any more, and only a knows of its cut.
func runHomeAndOwnerFork(home, a, b *script) {
	i, backup := home.createOwnInsert("3"), home.backUp()
	a.abandonRows(i)
	home.forkTo(backup)
	home.waitForPlacement()
	b.checkCopies(b.save(i), "3", 1)
}

// a answers on a branch without the insert, and adopts the other before the home has logged the cut between them.
func runAuditOutlivesOwnerBranch(home, a, b *script) {
	i, backup := home.createOwnInsert("3"), home.backUp()
	abandoned, ends := a.abandonRows(i), home.holdRequests(isAuditEnd)
	home.forkTo(backup)
	home.waitForStep(ends)
	a.forkTo(abandoned)
	a.waitForPlacement()
	ends.release()
	home.waitForPlacement()
	b.save(i)
}

// r3 has every assignment, and ends the audit without a list. r1, which lacks one, leads a later epoch that is not uncertain.
func runLeaderWithoutAssignments(home, a, b *script) {
	r1, r2, r3 := home.nodes[0], home.nodes[1], home.nodes[2]
	old := home.backUp()
	i := a.save(home.createOwnInsert("3"))
	saveUntilCheckpoint(home)
	old.durableFiles = home.backUp().durableFiles
	surveys := a.holdRequests(isSurvey)
	r3.crash()
	home.restartWithDisk(r1, old.copyDurable())
	home.restartWithDisk(r2, newDisk())
	home.assumeLost(r1, r2, r3)
	r3.start()
	home.waitForSync(r1, r2, r3)
	r1.crash()
	home.elect(r3, r2)
	surveys.release()
	home.waitForPlacement()
	r1.start()
	home.waitForSync(r3, r1, r2)
	r3.crash()
	home.elect(r1, r2)
	b.save(i)
}
