package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

var insertScenarios = []scenario{
	{name: "rows-and-entry-on-different-replicas", run: runRowsAndEntryOnDifferentReplicas},
	{name: "lost-append-reply-and-wipe", run: runLostAppendReplyAndWipe},
	{name: "late-append-after-rollback", run: runLateAppendAfterRollback},
	{name: "retry", run: func(s *script, _, _, _ *node) { s.save(s.saveNew("2", "3")) }},
	{name: "concurrent-attempts", run: runConcurrentAttempts},
	{name: "retry-in-other-partitions", run: runRetryInOtherPartitions},
	{name: "equal-inserts-in-a-count-window", run: func(s *script, _, _, _ *node) { runEqualInserts(s, manifest.Window{Count: 2}) }},
	{name: "equal-inserts-in-a-time-window", run: func(s *script, _, _, _ *node) { runEqualInserts(s, manifest.Window{Seconds: 15}) }},
	{name: "retry-after-an-outage", run: runRetryAfterOutage},
	{name: "retry-after-a-registry-outage", run: runRetryAfterRegistryOutage},
	{name: "retry-after-a-catalog-outage", run: runRetryAfterCatalogOutage},
	{name: "retry-after-full-disks", run: runRetryAfterFullDisks},
	{name: "retry-after-a-freeze", run: runRetryAfterFreeze},
	{name: "retry-after-short-freezes", run: runRetryAfterShortFreezes},
	{name: "retry-after-a-clock-step", run: runRetryAfterClockStep},
	{name: "equal-insert-after-idle-time", run: runEqualInsertAfterIdleTime},
	{name: "equal-insert-after-a-leader-crash", run: runEqualInsertAfterLeaderCrash},
	{name: "equal-insert-after-short-epochs", run: runEqualInsertAfterShortEpochs},
	{name: "equal-insert-after-a-forced-restore", run: runEqualInsertAfterForcedRestore},
}

// The rows are on r2 and r3, and the entry is on r1 and r2.
func runRowsAndEntryOnDifferentReplicas(s *script, r1, _, r3 *node) {
	s.holdSteps(stagingStep, r1)
	s.holdMessages(r1, r3, nil)
	s.saveNew("3")
}

// An append succeeds without a reply, and its repetition fails the guard.
func runLostAppendReplyAndWipe(s *script, r1, _, _ *node) {
	replies := s.holdMatching(func(next step) bool {
		return next.kind == transactionReplyStep && next.transaction.Purpose == registry.PurposeAppend
	})
	wait := s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(replies)
	replies.stop()
	s.wipeRegistry("")
	wait()
	s.waitForLeader(r1)
}

// An append times out, and is executed after later appends and a rollback to the head that it expects.
func runLateAppendAfterRollback(s *script, _, _, _ *node) {
	appends := s.holdMatching(func(next step) bool {
		return next.kind == transactionStep && next.transaction.Purpose == registry.PurposeAppend
	})
	wait := s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(appends)
	appends.stop()
	snapshot := s.backUpEtcd()
	wait()
	s.saveNew("3")
	s.restoreEtcd(snapshot, true)
	appends.release()
	s.runFor(deliveryTime)
}

// Two attempts of one insert are both reserved as new, and the second commits while the first is not committed.
func runConcurrentAttempts(s *script, _, _, _ *node) {
	commits, repeated := s.holdCommits(), s.createInsertInto("3")
	s.startAttempt(repeated)
	s.startAttempt(repeated)
	s.waitFor("both attempts are staged", func() bool { return len(commits.queued) == 2 })
	commits.release()
	s.runFor(deliveryTime)
}

// A default moves the rows of a retry, after a drop has removed some of the first attempt. That retry is then combined
// with one in the first partitions.
func runRetryInOtherPartitions(s *script, _, _, _ *node) {
	saved := s.saveNew("1", "3")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	moved := *saved
	moved.shift = 1
	s.save(&moved)
	s.startInserts([]*insert{&moved, saved}, s.catalog.committed.version, 0, ignoreReply)
	s.runFor(deliveryTime)
}

// An insert without a token is repeated after each other insert. The pauses are longer than the time window.
func runEqualInserts(s *script, window manifest.Window) {
	repeated := s.createInsertInto("3")
	repeated.window = window
	for range 5 {
		s.save(repeated)
		s.runFor(20 * time.Second)
		s.saveNew("2")
	}
}

// The outage is longer than the window.
func runRetryAfterOutage(s *script, r1, r2, r3 *node) {
	repeated := s.saveWithWindow(30)
	s.isolate(r1)
	s.setLink(r2, r3, true)
	s.runFor(time.Minute)
	s.connectAll()
	s.waitForAnyLeader(r1, r2, r3)
	s.saveNew("2")
	s.checkRepeat(repeated, 1)
}

// The shard refuses inserts for longer than the window, while its leader stays.
func runRetryAfterRegistryOutage(s *script, r1, r2, r3 *node) {
	repeated := s.saveWithWindow(30)
	for replica := range replicaCount {
		s.registry.downUntil[replica] = s.now + time.Minute
	}
	defer s.holdCampaigns(r2).stop()
	defer s.holdCampaigns(r3).stop()
	s.runFor(time.Minute)
	s.waitForLeader(r1)
	s.checkRepeat(repeated, 1)
}

// No other insert follows, and each of two leaders is idle for less than the window.
func runEqualInsertAfterIdleTime(s *script, r1, r2, r3 *node) {
	repeated := s.saveWithWindow(30)
	s.runFor(20 * time.Second)
	s.isolate(r1)
	s.waitForAnyLeader(r2, r3)
	s.runFor(20 * time.Second)
	s.checkRepeat(repeated, 2)
}

// The leader crashes 9 s after it has logged the clock, so the log places an insert 3 s after the window within it.
func runEqualInsertAfterLeaderCrash(s *script, r1, r2, r3 *node) {
	s.runFor(time.Minute)
	repeated := s.saveWithWindow(600)
	s.runFor(9 * time.Second)
	r1.crash()
	s.waitForAnyLeader(r2, r3)
	r1.start()
	s.checkRepeat(repeated, 1)
	s.runFor(594 * time.Second)
	s.checkAmbiguousRepeat(repeated)
	s.runFor(20 * time.Second)
	s.checkRepeat(repeated, 2)
	s.runFor(600 * time.Second) // Convergence requires that the last window has ended.
}

// Each leader crashes before a sixtieth of the window has passed, and together they outlast it.
func runEqualInsertAfterShortEpochs(s *script, r1, r2, r3 *node) {
	repeated := s.saveWithWindow(600)
	for range 68 {
		s.runFor(9 * time.Second)
		for _, n := range s.nodes {
			n.crash()
		}
		s.startNodes()
		s.waitForAnyLeader(r1, r2, r3)
	}
	previousCount := s.coverage["ambiguous age"] + s.coverage["new generation"]
	if s.save(repeated); s.coverage["ambiguous age"]+s.coverage["new generation"] == previousCount {
		s.fail("block %d is discarded, expected a refusal or a second copy", repeated.number)
	}
	s.runFor(600 * time.Second)
}

// The two inserts that have ended the window are only on the replica that is assumed lost.
func runEqualInsertAfterForcedRestore(s *script, r1, r2, r3 *node) {
	repeated := s.createInsertInto("3")
	repeated.window = manifest.Window{Count: 2}
	s.save(repeated)
	s.waitForSync(r1, r2, r3)
	r3.crash()
	s.saveNew("2")
	s.saveNew("2")
	s.forkAt(r3, r2, r1)
	s.checkAmbiguousRepeat(repeated)
	r1.start()
}

func (s *script) checkAmbiguousRepeat(repeated *insert) {
	previousCount := s.coverage["ambiguous age"]
	if s.checkRepeat(repeated, 1); s.coverage["ambiguous age"] == previousCount {
		s.fail("block %d is discarded, expected a refusal", repeated.number)
	}
}

func (s *script) saveWithWindow(seconds uint64) *insert {
	created := s.createInsertInto("3")
	created.window = manifest.Window{Seconds: seconds}
	return s.save(created)
}

// All replicas restart, and the new leader waits for the catalog for longer than the window.
func runRetryAfterCatalogOutage(s *script, r1, r2, r3 *node) {
	repeated := s.saveWithWindow(30)
	s.catalog.downUntil = s.now + time.Minute
	for _, n := range s.nodes {
		n.crash()
	}
	s.wipeRegistry("")
	for _, n := range s.nodes {
		n.start()
	}
	s.runFor(time.Minute)
	s.waitForAnyLeader(r1, r2, r3)
	s.checkRepeat(repeated, 1)
}

// No insert can be staged for longer than the window, although the leader has its quorum.
func runRetryAfterFullDisks(s *script, _, _, _ *node) {
	repeated := s.saveWithWindow(30)
	for range 6 {
		grant := s.call(&replication.Request{Reserve: &reservation.Request{TableVersion: s.catalog.committed.version}})
		s.call(&replication.Request{Release: &grant.Ticket, HasStagingFailed: true})
		s.runFor(10 * time.Second)
	}
	s.saveNew("2")
	s.checkRepeat(repeated, 1)
}

// All processes are frozen for longer than the window, which ends the epoch.
func runRetryAfterFreeze(s *script, _, _, _ *node) {
	repeated := s.saveWithWindow(30)
	ticks := s.holdMatching(func(next step) bool { return next.kind == tickStep })
	s.runFor(time.Minute)
	s.call(&replication.Request{Read: &replication.Read{}}) // Its acknowledgements renew the quorum.
	ticks.release()
	s.saveNew("2")
	s.checkRepeat(repeated, 1)
}

// All processes are frozen repeatedly, for longer than the window in total. No freeze is an isolation, so the leader keeps its epoch.
func runRetryAfterShortFreezes(s *script, r1, _, _ *node) {
	const freezeDuration = replication.IsolationTimeout - time.Second
	repeated := s.saveWithWindow(30)
	epoch := r1.machine.Manifest().Head.Position.Epoch
	for range time.Minute / freezeDuration {
		ticks := s.holdMatching(func(next step) bool { return next.kind == tickStep })
		s.runFor(freezeDuration)
		s.call(&replication.Request{Read: &replication.Read{}}) // Its acknowledgements renew the quorum.
		ticks.release()
		s.runFor(deliveryTime)
	}
	s.saveNew("2")
	if actual := r1.machine.Manifest().Head.Position.Epoch; actual != epoch {
		s.fail("the epoch is %s, expected %s", actual, epoch)
	}
	s.checkRepeat(repeated, 1)
}

// The wall clock advances without the monotonic one, as it does while a machine is suspended.
func runRetryAfterClockStep(s *script, r1, _, _ *node) {
	s.runFor(time.Minute)
	repeated := s.saveWithWindow(30)
	r1.clockOffset += time.Hour
	s.saveNew("2")
	s.checkRepeat(repeated, 1)
}

func (s *script) checkRepeat(repeated *insert, expectedCount int) {
	s.checkCopies(s.save(repeated), "3", expectedCount)
}
