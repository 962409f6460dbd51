package simulation

var repairScenarios = []scenario{
	{name: "fork-adopts-abandoned-branch", runShards: runForkAdoptsAbandonedBranch},
	{name: "fork-adopts-discarded-entry", runShards: runForkAdoptsDiscardedEntry},
	{name: "fork-adopts-entry-of-old-disk", runShards: runForkAdoptsEntryOfOldDisk},
	{name: "audit-meets-unconfirmed-entry", runShards: runAuditMeetsUnconfirmedEntry},
	{name: "from-parts-adopts-moved-rows", runShards: runFromPartsAdoptsMovedRows},
	{name: "audit-meets-unrepaired-shard", runShards: runAuditMeetsUnrepairedShard},
	{name: "home-loses-claims", runShards: runHomeLosesClaims},
	{name: "home-forks-during-repair", runShards: runHomeForksDuringRepair},
	{name: "release-outlives-owner-branch", runShards: runReleaseOutlivesOwnerBranch},
	{name: "revocation-of-merged-part", runShards: runRevocationOfMergedPart},
	{name: "repair-takes-over-rows", runShards: runRepairTakesOverRows},
	{name: "revocation-of-missing-part", runShards: runRevocationOfMissingPart},
	{name: "home-forks-between-claims", adjustLimits: useSmallPages, runShards: runHomeForksBetweenClaims},
}

// abandonRows saves i in the shard, and forks it to a history without i. It returns a disk of the abandoned branch.
func (s *script) abandonRows(i *insert) (abandoned *disk) {
	backup := s.backUp()
	s.save(i)
	abandoned = s.backUp()
	s.forkTo(backup)
	s.waitForPlacement()
	return abandoned
}

func runForkAdoptsAbandonedBranch(home, a, b *script) {
	i := home.createOwnInsert("3")
	abandoned := a.abandonRows(i)
	home.moveTo(b, i)
	b.checkCopies(i, "3", 1)
	a.forkTo(abandoned)
	a.waitForPlacement()
}

// Two verified replicas discard an uncommitted insert, which loses nothing. A fork then adopts the journal that has it.
func runForkAdoptsDiscardedEntry(home, a, _ *script) {
	r1, i := home.nodes[0], home.createOwnInsert("3")
	home.journalAtLeaderOnly(i)
	r1.crash()
	home.wipeRegistry("")
	home.elect(home.nodes[1], home.nodes[2])
	a.save(i)
	home.connectAll()
	home.forkTo(r1.disk)
	home.waitForPlacement()
}

// The same, but r1 takes part with an old copy of its disk, so that no replica can tell that an entry is discarded.
func runForkAdoptsEntryOfOldDisk(home, a, _ *script) {
	r1, i, old := home.nodes[0], home.createOwnInsert("3"), home.backUp()
	home.journalAtLeaderOnly(i)
	newer := r1.disk.copyAsOld()
	home.wipeRegistry("")
	home.restartWithDisk(r1, old)
	home.connectAll()
	home.restartShard()
	home.waitForPlacement()
	a.save(i)
	home.forkTo(newer)
	home.checkResult(i, 1)
	home.waitForPlacement()
}

// The repair of a claims only its last insert, so the audit needs the list of the others.
func runAuditMeetsUnconfirmedEntry(home, a, b *script) {
	backup := home.backUp()
	i := a.save(home.createOwnInsert("3"))
	a.journalAtLeaderOnly(a.createOwnInsert("3"))
	a.nodes[0].crash()
	a.connectAll()
	ends := a.holdRequests(isRepairEnd)
	a.forkTo(a.nodes[0].disk)
	a.waitForStep(ends)
	home.forkTo(backup)
	home.waitForPlacement()
	b.save(i)
}

func runFromPartsAdoptsMovedRows(home, a, b *script) {
	i := home.createOwnInsert("3")
	abandoned := a.abandonRows(i)
	home.moveTo(b, i)
	// No shard remembers the cut.
	surveys := a.holdRequests(isSurvey)
	home.rebuildFromParts(home.backUp())
	b.rebuildFromParts(b.backUp())
	a.rebuildFromParts(abandoned)
	surveys.release()
}

// The list of b, which is on an abandoned branch, would replace the assignment to a.
func runAuditMeetsUnrepairedShard(home, a, b *script) {
	i, backup := home.createOwnInsert("3"), home.backUp()
	abandoned := b.abandonRows(i)
	home.moveTo(a, i)
	b.holdRequests(isAuditEnd)
	b.forkTo(abandoned)
	home.forkTo(backup)
	home.waitForPlacement()
}

// releaseAbandonedRows returns an insert that only an abandoned branch of owner has, a disk with that branch, and a disk
// of home with the grant and the release.
func releaseAbandonedRows(home, owner *script) (i *insert, abandoned, released *disk) {
	i = home.createOwnInsert("3")
	abandoned = owner.abandonRows(i)
	home.startRelease(i)()
	return i, abandoned, home.backUp()
}

func runHomeLosesClaims(home, a, b *script) {
	i, abandoned, released := releaseAbandonedRows(home, a)
	a.forkTo(abandoned)
	a.waitForPlacement()
	home.forkTo(released)
	home.waitForPlacement()
	b.save(i)
}

func runHomeForksDuringRepair(home, a, b *script) {
	i, abandoned, released := releaseAbandonedRows(home, a)
	ends := a.holdRequests(isRepairEnd)
	a.forkTo(abandoned)
	a.waitForStep(ends)
	home.forkTo(released)
	home.waitForPlacement()
	b.save(i)
}

// The owner answers a release on one branch, and audits another before the home has logged the cut.
func runReleaseOutlivesOwnerBranch(home, a, b *script) {
	i := home.createOwnInsert("3")
	abandoned, amendments := a.abandonRows(i), home.holdRequests(isAmend)
	wait := home.startRelease(i)
	home.waitForStep(amendments)
	a.forkTo(abandoned)
	a.waitForPlacement()
	amendments.release()
	wait()
	b.save(i)
}

// adoptMergedPart forks a to a branch with a part that it has to revoke. It returns another insert of that part, which
// no result may lack.
func adoptMergedPart(home, a, b *script) (kept *insert) {
	kept, backup := a.save(home.createOwnInsert("3")), a.backUp()
	moved := a.save(home.createOwnInsert("3"))
	a.mergeParts()
	a.waitForMerges(a.nodes[:]...)
	abandoned := a.backUp()
	a.forkTo(backup)
	a.waitForPlacement()
	home.moveTo(b, moved)
	a.forkTo(abandoned)
	return kept
}

func runRevocationOfMergedPart(home, a, b *script) {
	a.holdInAllReplicas(salvageStep)
	kept := adoptMergedPart(home, a, b)
	a.waitForPlacement()
	a.checkResult(kept, 1)
}

// The rows return to a through a claim, after b has stored and lost them.
func runRepairTakesOverRows(home, a, b *script) {
	i := home.createOwnInsert("3")
	abandoned := a.abandonRows(i)
	home.moveTo(b, i)
	claims := home.holdRequests(isAssign)
	a.forkTo(abandoned)
	home.waitForStep(claims)
	b.voidRows(i)
	home.startRelease(i)()
}

// Only r2, which is down, has the part that the leader is about to revoke.
func runRevocationOfMissingPart(home, a, b *script) {
	r1, r2, r3 := a.nodes[0], a.nodes[1], a.nodes[2]
	revocations := a.holdRequests(isRevoke)
	kept := adoptMergedPart(home, a, b)
	a.waitForStep(revocations)
	a.waitForSync(r1, r2)
	a.holdSteps(fetchStep, r3)
	a.restartWithDisk(r3, newDisk())
	a.waitFor("r3 has rejoined", func() bool { return r3.isVerified })
	a.waitForLeader(r1)
	r2.crash()
	destroyRows(kept.getKey(0, 0), r1)
	r1.deliver(r1.process, r1.checkFiles)
	revocations.release()
	a.runFor(electionTime)
	a.checkResult(kept, 1)
}

func runHomeForksBetweenClaims(home, a, b *script) {
	i := home.createOwnInsert("3")
	a.save(home.createOwnInsert("3")) // Its ID is on a later page.
	abandoned := a.abandonRows(i)
	home.startRelease(i)()
	released, answers := home.backUp(), home.holdReplies(isAssign)
	a.forkTo(abandoned)
	home.waitForStep(answers)
	home.forkTo(released)
	home.waitForPlacement()
	answers.release()
	a.waitForPlacement()
	b.save(i)
}
