package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var grantScenarios = []scenario{
	{name: "retry-through-every-shard", runShards: runRetryThroughEveryShard},
	{name: "concurrent-grants", runShards: runConcurrentGrants},
	{name: "retry-of-version-1", runShards: runRetryOfVersion1},
	{name: "salvage-of-version-1", runShards: runSalvageOfVersion1},
	{name: "equal-block-beside-redirected-one", runShards: runEqualBlockBesideRedirectedOne},
	{name: "release-after-drop", runShards: runReleaseAfterDrop},
	{name: "release-after-void", destroysRows: true, runShards: runReleaseAfterVoid},
	{name: "release-during-attempt", runShards: runReleaseDuringAttempt},
	{name: "grant-during-release", runShards: runGrantDuringRelease},
	{name: "grant-behind-uncommitted-release", runShards: runGrantBehindUncommittedRelease},
	{name: "release-asks-deposed-leader", runShards: runReleaseAsksDeposedLeader},
	{name: "owner-lacks-index", adjustLimits: useFrequentCheckpoints, runShards: runOwnerLacksIndex},
	{name: "drop-before-added-shard", addsShard: true, runShards: runDropBeforeAddedShard},
	{name: "void-at-home", destroysRows: true, runShards: runVoidAtHome},
	{name: "release-before-last-drop", runShards: runReleaseBeforeLastDrop},
	{name: "replica-misses-release", adjustLimits: useFrequentCheckpoints, runShards: runReplicaMissesRelease},
	{name: "early-ticket-has-ended", runShards: runEarlyTicketHasEnded},
}

const dropFirstPartition = "ALTER TABLE t DROP PARTITION 1"

func runRetryThroughEveryShard(home, a, b *script) {
	token, values := home.createOwnInsert("1", "3"), a.createOwnInsert("3")
	values.routingNumber = home.createOwnInsert().number
	for _, i := range []*insert{token, values} {
		a.save(i)
		home.sweepIndexes()
		home.moveTo(b, i)
		home.save(i)
		a.checkCopies(i, "3", 1)
	}
}

func runConcurrentGrants(home, a, b *script) {
	i, syncs := home.createOwnInsert("3"), home.holdInAllReplicas(journalSyncStep)
	a.startAttempt(i)
	b.startAttempt(i)
	home.runFor(deliveryTime)
	syncs.release()
}

// The home has no assignment for these rows, so only their records tell it of the drop.
func runRetryOfVersion1(home, a, _ *script) {
	i := a.save(home.saveVersion1("1"))
	home.executeInAllShards(dropFirstPartition)
	home.sweepIndexes()
	a.save(i)
	a.checkCopies(i, "1", 1)
}

func runSalvageOfVersion1(home, a, _ *script) {
	empty := home.backUp()
	i := home.saveVersion1("3")
	home.forkTo(empty)
	home.waitForPlacement()
	a.save(i)
	a.checkCopies(i, "3", 1)
}

// The first of two equal blocks is redirected, and does not arrive. The ID is released before the next attempt of the second.
func runEqualBlockBesideRedirectedOne(home, a, _ *script) {
	i := a.save(home.createOwnInsert("1"))
	home.executeInAllShards(dropFirstPartition)
	a.holdRequests(func(request *replication.Request) bool { return request.Reserve != nil })
	commits := home.holdCommits()
	home.startInserts([]*insert{i, new(*i)}, home.catalog.committed.version, 1, ignoreReply)
	home.waitForStep(commits)
	home.startRelease(i)()
	commits.release()
	home.runFor(time.Second)
}

// The home has not logged the drop when it asks, and a sweep can delete the records only after a release.
func runReleaseAfterDrop(home, a, b *script) {
	i, forgotten := a.save(home.createOwnInsert("1")), a.save(home.createOwnInsert("1"))
	catalogs := home.holdInAllReplicas(catalogStep)
	a.execute(dropFirstPartition)
	home.startRelease(i)()
	catalogs.release()
	home.waitForSync(home.nodes[:]...)
	b.save(i)
	home.moveTo(b, forgotten)
	b.checkCopies(forgotten, "1", 1)

	home.executeInAllShards(dropFirstPartition)
	for _, s := range []*script{home, a, b} {
		s.startRelease(i)()
		s.startRelease(forgotten)()
		s.sweepIndexes()
		if keyCount := len(s.getLeader().disk.journal.blocks); keyCount > 0 {
			s.fail("the index keeps %d keys of dropped rows", keyCount)
		}
	}
}

func runReleaseAfterVoid(home, a, b *script) {
	i := a.save(home.createOwnInsert("3"))
	a.voidRows(i)
	home.moveTo(b, i)
	b.checkCopies(i, "3", 1)
}

func runReleaseDuringAttempt(home, a, b *script) {
	i, commits := home.createOwnInsert("3"), a.holdCommits()
	a.startAttempt(i)
	a.captureStep(commits)
	home.moveTo(b, i)
	commits.release()
}

// holdRelease returns a dropped insert of owner, and the request that releases its routing ID.
func holdRelease(home, owner *script) (*insert, *hold) {
	i, amendments := owner.save(home.createOwnInsert("1")), home.holdRequests(isAmend)
	home.executeInAllShards(dropFirstPartition)
	home.startRelease(i)
	home.captureStep(amendments)
	return i, amendments
}

func runGrantDuringRelease(home, a, b *script) {
	i, amendments := holdRelease(home, a)
	a.save(i)
	amendments.release()
	home.runFor(deliveryTime)
	b.save(i)
}

func runGrantBehindUncommittedRelease(home, a, b *script) {
	i, amendments := holdRelease(home, a)
	syncs := home.holdInAllReplicas(journalSyncStep)
	amendments.release()
	wait := b.startAttempt(i)
	home.runFor(deliveryTime)
	syncs.release()
	wait()
	b.checkCopies(i, "1", 1)
}

// r1 of the owner does not know that r2 has succeeded it, and has stored the insert.
func runReleaseAsksDeposedLeader(home, a, b *script) {
	r1, r2, r3 := a.nodes[0], a.nodes[1], a.nodes[2]
	timers := a.holdSteps(tickStep, r1)
	a.holdSteps(transactionStep, r1)
	a.isolate(r1)
	a.elect(r2, r3)
	i := a.save(home.createOwnInsert("3"))
	a.clients.leader = r1.replica
	wait := home.startRelease(i)
	a.runFor(deliveryTime)
	timers.release()
	wait()
	a.waitForLeader(r2)
	b.save(i)
}

// saveUntilCheckpoint makes the registry replace the present entries by a checkpoint, which has no block IDs.
func saveUntilCheckpoint(s *script) {
	for index := s.oracle.final.getIndex(); s.readImage().Base.Position.Index < index; {
		s.save(s.createOwnInsert("2"))
	}
}

// A release and an audit ask the owner before it has read its block IDs from the part files.
func runOwnerLacksIndex(home, a, b *script) {
	released := a.save(home.createOwnInsert("3"))
	backup := home.backUp()
	audited := a.save(home.createOwnInsert("3"))
	saveUntilCheckpoint(a)
	a.waitForSync(a.nodes[:]...)
	indexing := a.holdInAllReplicas(indexingStep)
	for _, n := range a.nodes {
		n.disk.syncDirectory()
		a.restartWithDisk(n, n.disk.copyWithoutJournal())
	}
	a.setCommand(&replication.RestoreCommand{FromParts: true}, a.nodes[0])
	a.waitForStep(indexing)
	home.startRelease(released)()
	b.startAttempt(released)()
	home.forkTo(backup)
	home.runFor(time.Second)
	indexing.release()
	home.waitForPlacement()
	b.save(audited)
}

func runDropBeforeAddedShard(home, _, _ *script) {
	dropped, kept := home.saveNew("1"), home.saveNew("3")
	home.execute(dropFirstPartition)
	home.sweepIndexes()
	home.addShard()
	added := startScript(home.groups[1], false)
	added.save(dropped)
	added.save(kept)
	added.checkCopies(dropped, "1", 1)
}

func runVoidAtHome(home, a, _ *script) {
	i := home.saveVersion1("3")
	home.voidRows(i)
	a.checkCopies(a.save(i), "3", 1)
}

// b has not logged the drop, and must stay readable.
func runReleaseBeforeLastDrop(home, a, b *script) {
	i := a.save(home.createOwnInsert("1"))
	b.holdInAllReplicas(catalogStep)
	a.execute(dropFirstPartition)
	home.startRelease(i)()
	home.runFor(deliveryTime)
	if home.runQuery().hasFailed {
		home.fail("a query fails after a release")
	}
}

// The others have swept the release before r3 copies their index, so only a later assignment replaces the one that r3 has.
func runReplicaMissesRelease(home, a, _ *script) {
	r1, r2, r3 := home.nodes[0], home.nodes[1], home.nodes[2]
	i := a.save(home.createOwnInsert("1"))
	saveUntilCheckpoint(home)
	home.waitForSync(r1, r2, r3)
	r3.crash()
	home.executeInAllShards(dropFirstPartition)
	home.startRelease(i)()
	home.sweepIndexes()
	home.save(i)
	for range 3 {
		saveUntilCheckpoint(home)
	}
	r3.start()
	home.waitForSync(r1, r2, r3)
	r1.crash()
	home.elect(r3, r2)
	a.save(i)
}

// A release can have followed the end of a ticket, so its grant must not pass to another. A later epoch reuses its sequence.
func runEarlyTicketHasEnded(_, a, _ *script) {
	reserve := func(replaced ...manifest.Ticket) manifest.Ticket {
		reply := a.call(&replication.Request{Reserve: &replication.Reserve{TableVersion: a.catalog.committed.version, Replaces: replaced}})
		if reply.Outcome != replication.Done || reply.HasReplaced {
			a.fail("the reservation has outcome %d, and replaces an ended ticket: %t", reply.Outcome, reply.HasReplaced)
		}
		return reply.Ticket
	}
	ended := reserve()
	a.call(&replication.Request{Release: &ended})
	reserve(ended)
	a.restartShard()
	reserve()
	reserve(ended)
}
