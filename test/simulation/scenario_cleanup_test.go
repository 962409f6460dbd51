package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

var cleanupScenarios = []scenario{
	{name: "slow-commit", run: runSlowCommit},
	{name: "commit-after-ticket-timeout", run: runCommitAfterTicketTimeout},
	{name: "abandoned-ticket", run: runAbandonedTicket},
	{name: "entry-names-file-of-old-ticket", run: runEntryNamesFileOfOldTicket},
	{name: "merge", run: runMerge},
	{name: "merge-entry-lost-in-power-loss", run: func(s *script, _, _, r3 *node) { mergeWithoutSync(s, r3) }},
	{name: "merge-entry-lost-with-two-disks", run: runMergeEntryLostWithTwoDisks},
}

var dropScenarios = []scenario{
	{name: "drop-and-reload", run: runDropAndReload},
	{name: "commit-after-drop", run: runCommitAfterDrop},
	{name: "drop-after-missing-insert", run: runDropAfterMissingInsert},
	{name: "snapshot-with-drop-after-missing-insert", adjustLimits: useFrequentCheckpoints, run: runDropAfterMissingInsert},
	{name: "drop-of-detached-partition", run: runDropOfDetachedPartition},
	{name: "ttl-drop-after-merge", run: runTTLDropAfterMerge},
	{name: "ttl-drop-after-alter", run: runTTLDropAfterAlter},
	{name: "ttl-beside-fast-clock", run: runTTLBesideFastClock},
}

var trimScenarios = []scenario{
	{name: "checkpoints-under-load", adjustLimits: useFrequentCheckpoints, run: runCheckpointsUnderLoad},
	{name: "unused-log-key", run: runUnusedLogKey},
}

// Later entries become committed between the staging and the commit of an insert.
func runSlowCommit(s *script, _, _, _ *node) {
	commits := s.holdCommits()
	wait := s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(commits)
	commits.stop()
	s.startAttempt(s.createInsertInto("2"))() // After a change of the columns, the leader would refuse the held commit.
	s.runFor(deliveryTime)
	commits.release()
	wait()
}

// A commit arrives after its ticket has expired and its staged files have been removed.
func runCommitAfterTicketTimeout(s *script, r1, _, _ *node) {
	commits := s.holdCommits()
	s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(commits)
	s.runFor(convergenceTimeout)
	commits.release()
	s.waitForLeader(r1)
}

// A writer dies between the staging and the commit.
func runAbandonedTicket(s *script, _, _, _ *node) {
	commits := s.holdCommits()
	s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(commits)
	commits.stop()
	s.clients.runningCount--
}

// r2 has the rows of an insert only from an earlier attempt. It acknowledges the entry, and then applies the entry
// before it, which expires the ticket of that attempt.
func runEntryNamesFileOfOldTicket(s *script, r1, r2, r3 *node) {
	oldTicket := s.call(&replication.Request{Reserve: &reservation.Request{TableVersion: s.catalog.committed.version}}).Ticket
	s.holdSteps(stagingStep, r2)
	s.holdMessages(r1, r3, nil)
	commits := s.holdCommits()
	wait := s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(commits)
	staged := r1.machine.Inventory().ListStagedFiles()[0]
	r2.deliver(r2.process, func() { r2.addStagedFile(oldTicket, r1.disk.files[staged.FileName()]) })

	expireIndex := r1.machine.GetStatus().LastIndex + 1
	holdReports := func(index uint64) *hold {
		return s.holdMessages(r2, r1, func(message replication.Message) bool { return message.Report != nil && message.Report.Match == index })
	}
	expireReports, insertReports := holdReports(expireIndex), holdReports(expireIndex+1)
	s.call(&replication.Request{Release: &oldTicket})
	s.waitForStep(expireReports)
	commits.release()
	s.waitForStep(insertReports)
	expireReports.release()
	s.runFor(deliveryTime)
	r2.disk.syncDirectory()
	insertReports.release()
	wait()
}

func runMerge(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
}

// mergeWithoutSync leaves n stopped, with a merged file and a journal that lacks the merge entry.
func mergeWithoutSync(s *script, n *node) {
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(s.nodes[:]...)
	s.saveNew("2") // Its journal write also records that the sources are applied.
	s.waitForSync(s.nodes[:]...)
	syncs := s.holdSteps(journalSyncStep, n)
	s.mergeParts()
	s.waitFor("the merged file exists", func() bool {
		return slices.ContainsFunc(n.machine.Inventory().ListFiles(), func(file inventory.File) bool { return file.Level > 0 })
	})
	s.losePower(n)
	syncs.stop()
}

// The only surviving journal lacks the merge entry, so it expects the sources.
func runMergeEntryLostWithTwoDisks(s *script, r1, r2, r3 *node) {
	mergeWithoutSync(s, r3)
	s.stopWithDisk(r1, newDisk())
	s.stopWithDisk(r2, newDisk())
	s.wipeRegistry("")
	r3.start()
	s.runFor(deliveryTime)
	if _, err := r3.machine.GetReadableIndex(); err != nil {
		s.fail("r3 cannot answer a read from its own disk after a power loss: %v", err)
	}
	r1.start()
	r2.start()
	s.assumeLost(r3, r1, r2)
	s.waitForSync(r3, r1, r2)
	if len(r3.disk.quarantined) == 0 {
		s.fail("r3 has deleted a file that its history does not explain")
	}
}

// An insert is repeated before and after a drop of one of its partitions. The block ID index is pruned in between.
func runDropAndReload(s *script, r1, _, _ *node) {
	saved := s.saveNew("1", "3")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.runFor(deliveryTime)
	r1.sweepBlockIndex()
	s.save(saved)
}

// A delayed attempt commits after its retry was saved and dropped.
func runCommitAfterDrop(s *script, _, _, _ *node) {
	commits, repeated := s.holdCommits(), s.createInsertInto("1")
	wait := s.startAttempt(repeated)
	s.waitForStep(commits)
	commits.stop()
	s.save(repeated)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	commits.release()
	wait()
	s.checkCopies(repeated, "1", 0)
}

func (s *script) planTTLDrop(leader *node) *replication.Request {
	s.waitFor("a part has expired", func() bool { return leader.planTTLDrop() != nil })
	return leader.planTTLDrop()
}

// The clock of each replica in turn is a day ahead. The rows expire in an hour, and so only once two clocks are.
func runTTLBesideFastClock(s *script, r1, r2, r3 *node) {
	expiring := s.createInsertInto("1")
	expiring.expiresAt = s.now + time.Hour
	s.save(expiring)
	for _, n := range []*node{r1, r2, r3} {
		n.clockOffset = 24 * time.Hour
		s.saveNew("2")
		if s.runFor(2 * time.Second); r1.planTTLDrop() != nil { // The leader has its report by then.
			s.fail("the leader drops a part which has not expired, beside the fast clock of %s", names[n.replica])
		}
		n.clockOffset = 0
		s.runFor(2 * time.Second)
	}
	r1.clockOffset, r2.clockOffset = 2*time.Hour, 2*time.Hour
	s.saveNew("2")
	s.call(s.planTTLDrop(r1))
}

// Neither DROP PARTITION nor the TTL removes detached rows.
func runDropOfDetachedPartition(s *script, r1, _, _ *node) {
	saved := s.saveExpired("1")
	drop := s.planTTLDrop(r1)
	s.execute("ALTER TABLE t DETACH PARTITION 1")
	drop.Drop.Version = s.catalog.committed.version
	s.call(drop)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.execute("ALTER TABLE t ATTACH PARTITION 1")
	s.checkCopies(saved, "1", 1)
}

// A merge joins an expired part with a live one before the drop is logged.
func runTTLDropAfterMerge(s *script, r1, r2, r3 *node) {
	s.saveExpired("1")
	live := s.saveNew("1")
	drop := s.planTTLDrop(r1)
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.call(drop)
	s.checkCopies(live, "1", 1)
}

// The TTL is removed before the drop is logged.
func runTTLDropAfterAlter(s *script, r1, _, _ *node) {
	saved := s.saveExpired("1")
	drop := s.planTTLDrop(r1)
	s.execute(removeTTL)
	s.call(drop)
	s.checkCopies(saved, "1", 1)
}

// Checkpoints are written while later entries are not committed. A replica restarts from its trimmed journal, and another
// returns behind the trimmed log.
func runCheckpointsUnderLoad(s *script, r1, r2, r3 *node) {
	const insertCount = 60
	r3.crash()
	first := s.saveNew("3")
	for range insertCount {
		s.startAttempt(s.createInsertInto("3"))
		s.runFor(3 * time.Millisecond)
	}
	s.waitForSync(r1, r2)
	if image := s.readImage(); len(image.Entries) > insertCount/2 {
		s.fail("the registry keeps %d entries after %d inserts", len(image.Entries), insertCount)
	}
	r3.start()
	s.waitForSync(r1, r2, r3)
	for range 3 {
		for range 5 {
			s.saveNew("3")
		}
		r2.crash()
		r2.start()
		s.waitForSync(r1, r2, r3)
	}
	s.isolate(r1)
	s.elect(r3, r2)
	s.save(first)
}

// The leader finds a log key beyond its head while an insert waits to be appended.
func runUnusedLogKey(s *script, r1, _, _ *node) {
	s.writeKeys(&s.registry, []registry.KeyValue{{Key: registry.GetLogAfter(1000).Start, Value: []byte("unused")}}, nil)
	replies := s.holdSteps(transactionReplyStep, r1)
	r1.submit(&replication.Request{Verify: true}, ignoreReply)
	s.waitForStep(replies)
	wait := s.startAttempt(s.createInsertInto("3"))
	s.runFor(deliveryTime)
	replies.release()
	wait()
}
