package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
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

// An insert without a token is repeated after each other insert. The pauses are longer than the window, but count for less.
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
	repeated := s.createInsertInto("3")
	repeated.window = manifest.Window{Seconds: 30}
	s.save(repeated)
	s.isolate(r1)
	s.setLink(r2, r3, true)
	s.runFor(time.Minute)
	s.connectAll()
	s.waitForAnyLeader(r1, r2, r3)
	s.saveNew("2")
	s.save(repeated)
}
