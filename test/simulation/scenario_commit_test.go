package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var commitScenarios = []scenario{
	{name: "append-overtakes-predecessor", run: runAppendOvertakesPredecessor},
	{name: "reply-overtakes-predecessor", run: runReplyOvertakesPredecessor},
	{name: "lost-reply-before-pipelined-append", run: runLostReplyBeforePipelinedAppend},
	{name: "lost-pipelined-reply-and-wipe", run: runLostPipelinedReplyAndWipe},
	{name: "wipe-before-pipelined-appends", run: runWipeBeforePipelinedAppends},
	{name: "append-behind-a-check", run: runAppendBehindCheck},
	{name: "check-behind-continuous-appends", run: runCheckBehindContinuousAppends},
}

const needlessEpoch = "the epoch has changed"

var commitMutations = []mutation{
	{"overtaking-append-is-repeated", "append-overtakes-predecessor", needlessEpoch, []edit{{
		"protocol/replication/operation.go", "if !result.Succeeded && operation.isPipelined {", "if false {",
	}}},
	{"responses-in-order", "reply-overtakes-predecessor", "panic", []edit{{
		"protocol/replication/operation.go", "o.response = &registryResponse{result, err}", "o.response = &registryResponse{result, err}; g.operation = o",
	}}},
	{"successor-proves-append", "lost-reply-before-pipelined-append", needlessEpoch, []edit{{
		"protocol/replication/operation.go", " || o.next != nil && o.next.isAppliedIn(actual)", "",
	}}},
	{"pipelined-error-is-ambiguous", "lost-pipelined-reply-and-wipe", "refused", []edit{
		{"protocol/replication/operation.go", "if err != nil {", "if err != nil && !operation.isPipelined {"},
	}},
	{"no-append-behind-read", "append-behind-a-check", "was refused", []edit{{
		"protocol/replication/registry_writes.go", " || o.request.Transaction.Purpose == registry.PurposeRead {", " {",
	}}},
	{"pipeline-ends", "check-behind-continuous-appends", "no check", []edit{{
		"protocol/replication/registry_writes.go", " || g.clock.Elapsed >= l.checks.pipelineEndsAt", "",
	}}},
}

// holdAppend holds the steps of kind that belong to the nth append from now, counted from 1. An append that is sent again is not held.
func (s *script) holdAppend(kind stepKind, number int) *hold {
	seen := map[*registry.Transaction]bool{}
	return s.holdMatching(func(next step) bool {
		if next.kind != kind || next.transaction.Purpose != registry.PurposeAppend || seen[next.transaction] {
			return false
		}
		seen[next.transaction] = true
		return len(seen) == number
	})
}

// startTwoCommits lets the second commit arrive while first holds a step of the first append. It returns the outcomes of the inserts.
func (s *script) startTwoCommits(first *hold) (wait func() [2]replication.Outcome) {
	var replies []replication.Outcome
	for range 2 {
		s.startInserts([]*insert{s.createInsertInto("3")}, s.catalog.committed.version, 0, func(reply replication.Reply) { replies = append(replies, reply.Outcome) })
		s.waitForStep(first)
	}
	s.runFor(deliveryTime)
	if s.coverage["pipelined append"]+s.coverage["failed pipelined append"] != 1 {
		s.fail("the second append has waited for the first")
	}
	return func() [2]replication.Outcome {
		s.waitFor("both attempts end", func() bool { return len(replies) == 2 })
		return [2]replication.Outcome(replies)
	}
}

// keepEpoch returns a function that fails unless leader is still in its present epoch.
func (s *script) keepEpoch(leader *node) (check func()) {
	epoch := leader.machine.GetVoteReport().Promised
	return func() {
		if s.runFor(time.Second); leader.machine.GetVoteReport().Promised != epoch || !leader.acceptsWrites() {
			s.fail("the epoch has changed")
		}
	}
}

func (s *script) checkOutcomes(actual [2]replication.Outcome, expected replication.Outcome) {
	if actual != [2]replication.Outcome{expected, expected} {
		s.fail("the inserts have the outcomes %v, expected %v", actual, expected)
	}
}

func runAppendOvertakesPredecessor(s *script, r1, _, _ *node) {
	checkEpoch, first := s.keepEpoch(r1), s.holdAppend(transactionStep, 1)
	wait := s.startTwoCommits(first)
	first.release()
	checkEpoch()
	s.checkOutcomes(wait(), replication.Done)
}

func runReplyOvertakesPredecessor(s *script, r1, _, _ *node) {
	checkEpoch, first := s.keepEpoch(r1), s.holdAppend(transactionReplyStep, 1)
	wait := s.startTwoCommits(first)
	first.release()
	checkEpoch()
	s.checkOutcomes(wait(), replication.Done)
}

// The repetition of the first append finds the head of the second.
func runLostReplyBeforePipelinedAppend(s *script, r1, _, _ *node) {
	checkEpoch, wait := s.keepEpoch(r1), s.startTwoCommits(s.holdAppend(transactionReplyStep, 1))
	checkEpoch()
	s.checkOutcomes(wait(), replication.Done)
}

// The second append succeeds without a reply, and its repetition fails the guard.
func runLostPipelinedReplyAndWipe(s *script, r1, _, _ *node) {
	second, first := s.holdAppend(transactionReplyStep, 2), s.holdAppend(transactionReplyStep, 1)
	wait := s.startTwoCommits(first)
	second.stop()
	first.release()
	s.wipeRegistry("")
	wait()
	s.waitForLeader(r1)
}

// Neither append can ever be applied, so both inserts are refused.
func runWipeBeforePipelinedAppends(s *script, r1, _, _ *node) {
	first := s.holdAppend(transactionStep, 1)
	wait := s.startTwoCommits(first)
	s.wipeRegistry("")
	first.release()
	s.checkOutcomes(wait(), replication.Refused)
	s.waitForLeader(r1)
}

func runAppendBehindCheck(s *script, r1, _, _ *node) {
	checkEpoch := s.keepEpoch(r1)
	checks := s.holdMatching(func(next step) bool {
		return next.kind == transactionStep && next.transaction.Purpose == registry.PurposeRead
	})
	r1.deliver(r1.process, r1.machine.HandleRegistryChange)
	s.startAttempt(s.createInsertInto("3"))
	s.runFor(deliveryTime)
	checks.release()
	checkEpoch()
}

// Each reply arrives after the next commit, so an append is always outstanding.
func runCheckBehindContinuousAppends(s *script, r1, _, _ *node) {
	hasChecked, isReleasing := false, false
	replies := s.holdMatching(func(next step) bool {
		hasChecked = hasChecked || next.kind == transactionStep && next.transaction.CountKeys
		return next.kind == transactionReplyStep && !isReleasing
	})
	s.startAttempt(s.createInsertInto("3"))
	s.waitForStep(replies)
	r1.deliver(r1.process, r1.machine.HandleRegistryChange)
	hasChecked = false
	for range 20 {
		s.startAttempt(s.createInsertInto("3"))
		s.runFor(deliveryTime)
		isReleasing = true
		replies.queued[0]()
		isReleasing, replies.queued = false, replies.queued[1:]
	}
	if !hasChecked {
		s.fail("no check of the registry has run between the appends")
	}
}
