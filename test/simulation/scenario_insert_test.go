//go:build pending_port

package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

var insertScenarios = []scenario{
	{name: "rows-and-entry-on-different-replicas", run: runRowsAndEntryOnDifferentReplicas},
	{name: "lost-append-reply-and-wipe", run: runLostAppendReplyAndWipe},
	{name: "late-append-after-rollback", run: runLateAppendAfterRollback},
	{name: "retry", run: func(s *script, _, _, _ *node) { s.save(s.saveNew("2", "3")) }},
	{name: "concurrent-attempts", run: runConcurrentAttempts},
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
	snapshot := s.registry.keys
	wait()
	s.saveNew("3")
	s.registry.replace(snapshot)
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
