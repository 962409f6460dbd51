package simulation

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// This file has the operations of scenarios with several shards.

func isSurvey(request *replication.Request) bool { return request.Survey != nil }
func isList(request *replication.Request) bool   { return request.List != nil }
func isAssign(request *replication.Request) bool { return request.Assign != nil }
func isAmend(request *replication.Request) bool  { return request.Amend != nil }
func isRevoke(request *replication.Request) bool { return request.Revoke != nil }

func isAuditEnd(request *replication.Request) bool {
	return isAmend(request) && request.Amend.Change.EndsAudit
}

func isRepairEnd(request *replication.Request) bool {
	return isAmend(request) && request.Amend.Change.EndsRepair
}

func (s *script) getLeader() *node { return s.nodes[s.clients.leader] }

func (s *script) listRunningNodes() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes[:]), func(n *node) bool { return n.process == nil })
}

func (s *script) holdReplies(matches func(*replication.Request) bool) *hold {
	return s.holdMatching(func(next step) bool { return next.kind == replyStep && matches(next.request) })
}

func (s *script) holdInAllReplicas(kind stepKind) *hold {
	return s.holdMatching(func(next step) bool { return next.kind == kind })
}

// captureStep waits until h has a step, and lets later ones pass.
func (s *script) captureStep(h *hold) {
	s.waitForStep(h)
	h.stop()
}

// createOwnInsert returns a new insert whose home is the shard.
func (s *script) createOwnInsert(partitionIDs ...string) *insert {
	for {
		if created := s.createInsertInto(partitionIDs...); s.getHome(created) == s.shard {
			return created
		}
	}
}

// saveVersion1 saves an insert as format version 1 did, and returns its routed retry.
func (s *script) saveVersion1(partitionIDs ...string) *insert {
	created := s.createOwnInsert(partitionIDs...)
	created.namedShard, created.isVersion1 = s.shard, true
	return s.save(created)
}

// handOff saves i, whose home is another shard, as a pending insert.
func (s *script) handOff(i *insert) *insert {
	home := s.groups[s.getHome(i)-1]
	home.clients.isAvoided = true
	s.save(i)
	home.clients.isAvoided = false
	return i
}

// executeInAllShards is execute for a statement that every shard has to log.
func (s *script) executeInAllShards(text string) {
	s.execute(text)
	s.waitFor("every shard has logged it", func() bool {
		return !slices.ContainsFunc(s.groups, func(g *group) bool { return g.oracle.completedVersion < s.oracle.completedVersion })
	})
}

// backUp returns a copy of the disk of r1.
func (s *script) backUp() *disk {
	s.waitForSync(s.listRunningNodes()...)
	d := s.nodes[0].disk
	for len(d.unsyncedWrites) > 0 {
		d.syncJournal(d.unsyncedWrites[0])
	}
	d.syncDirectory()
	return d.copyAsOld()
}

// forkTo makes r1 lead the history of backup, with an empty r2. r3 keeps its disk, and stays down.
func (s *script) forkTo(backup *disk) {
	r1, r2, r3 := s.nodes[0], s.nodes[1], s.nodes[2]
	s.runFor(deliveryTime)
	r3.crash()
	s.wipeRegistry("")
	s.restartWithDisk(r1, backup.copyDurable())
	s.restartWithDisk(r2, newDisk())
	s.assumeLost(r1, r2, r3)
}

// restoreWithoutJournals gives each replica the files of backup, and restores the shard with --from-parts.
func (s *script) restoreWithoutJournals(backup *disk) {
	for _, n := range s.nodes {
		replacement := backup.copyWithoutJournal()
		replacement.id = n.disk.id
		s.restartWithDisk(n, replacement)
	}
	s.setCommand(&replication.RestoreCommand{FromParts: true, VoidMissing: true}, s.nodes[0])
	s.waitForLeader(s.nodes[0])
	s.setCommand(nil, s.nodes[0])
}

func (s *script) rebuildFromParts(backup *disk) {
	s.wipeRegistry("")
	s.restoreWithoutJournals(backup)
}

// restartShard begins an uncertain epoch that has lost nothing.
func (s *script) restartShard() {
	s.runFor(deliveryTime)
	for _, n := range s.listRunningNodes() {
		n.crash()
		n.start()
	}
	nodes := s.listRunningNodes()
	s.waitForAnyLeader(nodes...)
	s.waitForLeader(nodes[slices.IndexFunc(nodes, (*node).acceptsWrites)])
}

func (s *script) waitForPlacement() {
	s.waitFor("the shard has no audit or repair to finish", func() bool { return s.oracle.isSettled })
}

func (s *script) waitForResolution() {
	s.waitFor("the pending inserts are resolved", func() bool { return s.findPlacementWork() == "" })
}

// startRelease starts the release that covers the routing ID of i, and returns a function that waits for its end.
func (s *script) startRelease(i *insert) (wait func()) {
	leader := s.getLeader()
	leader.deliver(leader.process, func() { leader.startRelease(makeBlockID(i.routingNumber)[0]) })
	return func() { s.waitFor("the release ends", func() bool { return !leader.isReleasing }) }
}

// moveTo releases the routing ID of i, and saves i again through target.
func (s *script) moveTo(target *script, i *insert) {
	s.startRelease(i)()
	target.save(i)
}

func (s *script) sweepIndexes() {
	s.runFor(deliveryTime)
	for _, n := range s.listRunningNodes() {
		n.deliver(n.process, n.sweepBlockIndex)
	}
}

// checkResult fails if a fresh query succeeds, and does not have expectedCount row sets of i.
func (s *script) checkResult(i *insert, expectedCount int) {
	q := s.runQuery()
	count := len(slices.DeleteFunc(q.records, func(record insertRecord) bool { return record.key.number != i.number }))
	if !q.hasFailed && count != expectedCount {
		s.fail("a result has %d copies of block %d in all shards, expected %d", count, i.number, expectedCount)
	}
}
