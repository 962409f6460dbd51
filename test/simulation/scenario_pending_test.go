package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var pendingScenarios = []scenario{
	{name: "handoff-while-home-is-down", runShards: runHandoffWhileHomeIsDown},
	{name: "retry-behind-uncommitted-handoff", runShards: runRetryBehindUncommittedHandoff},
	{name: "ddl-on-pending-inserts", runShards: runDDLOnPendingInserts},
	{name: "drop-during-handoff", runShards: runDropDuringHandoff},
	{name: "drop-during-resolution", runShards: runDropDuringResolution},
	{name: "unresolved-between-resolved", runShards: runUnresolvedBetweenResolved},
	{name: "voided-between-resolved", runShards: runVoidedBetweenResolved},
	{name: "flush-across-fork", runShards: runFlushAcrossFork},
	{name: "handoffs-and-window", runShards: runHandoffsAndWindow},
	{name: "removal-outlives-epoch", runShards: runRemovalOutlivesEpoch},
}

func runHandoffWhileHomeIsDown(home, a, b *script) {
	grants := home.holdRequests(isAssign)
	i := b.handOff(a.handOff(home.createOwnInsert("1", "3")))
	a.runQuery()
	grants.release()
	a.waitForResolution()
	a.checkResult(i, 2)
}

func runRetryBehindUncommittedHandoff(home, a, _ *script) {
	i, syncs := home.createOwnInsert("3"), a.holdInAllReplicas(journalSyncStep)
	home.clients.isAvoided = true
	for range 2 {
		a.startAttempt(i)
		a.runFor(deliveryTime)
	}
	home.clients.isAvoided = false
	syncs.release()
}

func runDDLOnPendingInserts(home, a, _ *script) {
	resolutions := a.holdInAllReplicas(resolutionStep)
	i := a.handOff(home.createOwnInsert("1", "2", "3"))
	a.executeInAllShards(dropFirstPartition)
	a.executeInAllShards("ALTER TABLE t DETACH PARTITION 2")
	resolutions.release()
	a.waitForResolution()
	a.checkFinalQuery()
	a.checkResult(i, 1)
}

func runDropDuringHandoff(home, a, _ *script) {
	commits := a.holdCommits()
	home.clients.isAvoided = true
	a.startAttempt(home.createOwnInsert("1"))
	a.waitForStep(commits)
	home.clients.isAvoided = false
	a.executeInAllShards(dropFirstPartition)
}

func runDropDuringResolution(home, a, _ *script) {
	resolutions := a.holdInAllReplicas(resolutionStep)
	a.handOff(home.createOwnInsert("1"))
	reservations := a.holdRequests(func(request *replication.Request) bool { return request.Reserve != nil })
	resolutions.release()
	a.waitForStep(reservations)
	a.executeInAllShards(dropFirstPartition)
}

// The home of the second of three pending inserts has an audit to finish.
func runUnresolvedBetweenResolved(home, a, b *script) {
	b.holdRequests(isAuditEnd)
	b.restartShard()
	resolutions := a.holdInAllReplicas(resolutionStep)
	for _, s := range []*script{home, b, home} {
		a.handOff(s.createOwnInsert("3"))
	}
	resolutions.release()
	a.runFor(time.Second)
}

// Only r3, which is down, has the second of three pending inserts.
func runVoidedBetweenResolved(home, a, _ *script) {
	resolutions := a.holdInAllReplicas(resolutionStep)
	a.handOff(home.createOwnInsert("3"))
	voided := a.handOff(home.createOwnInsert("3"))
	a.handOff(home.createOwnInsert("3"))
	a.waitForSync(a.nodes[:]...)
	a.losePower(a.nodes[2])
	a.voidRows(voided)
	resolutions.release()
	a.waitForResolution()
}

// The position of a refused flush is on another branch than the pending insert that a second fork has adopted.
func runFlushAcrossFork(home, a, _ *script) {
	empty := a.backUp()
	for range 10 {
		a.save(a.createOwnInsert("2"))
	}
	a.holdInAllReplicas(resolutionStep)
	a.handOff(home.createOwnInsert("3"))
	abandoned := a.backUp()
	a.forkTo(empty)
	flush := replication.Read{NeedsFlush: true, FlushThrough: a.oracle.final.head.Position}
	a.forkTo(abandoned)
	a.waitForPlacement()
	if a.call(&replication.Request{Read: &flush}).Outcome == replication.Done {
		a.fail("a flush succeeds although an earlier insert is pending")
	}
}

// Each pending insert is resolved long after its window, and is judged by the time of its handoff.
func runHandoffsAndWindow(home, a, b *script) {
	const window = 2 * time.Second
	i := home.createOwnInsert("3")
	i.window.Seconds = uint64(window / time.Second)
	resolutions := b.holdInAllReplicas(resolutionStep)
	b.handOff(a.save(i))
	a.runFor(3 * window)
	b.handOff(i)
	a.runFor(time.Second)
	b.handOff(i)
	a.runFor(3 * window)
	a.save(a.createOwnInsert("2"))
	resolutions.release()
	b.waitForResolution()
	a.checkCopies(i, "3", 2)
	a.save(i)
	a.checkCopies(i, "3", 3)
}

// After a fork, another pending insert has the block number that a late removal names.
func runRemovalOutlivesEpoch(home, a, _ *script) {
	empty := a.backUp()
	for range 10 {
		a.save(a.createOwnInsert("2"))
	}
	resolutions, removals := a.holdInAllReplicas(resolutionStep), a.holdRequests(func(request *replication.Request) bool { return request.Drop != nil })
	a.handOff(home.createOwnInsert("3"))
	index := a.oracle.final.getIndex()
	resolutions.release()
	a.captureStep(removals)
	a.forkTo(empty)
	a.waitForPlacement()
	a.holdInAllReplicas(resolutionStep)
	for a.oracle.final.getIndex() < index {
		a.handOff(home.createOwnInsert("3"))
	}
	removals.release()
	a.runFor(deliveryTime)
}
