package simulation

import "time"

var earlyCommitScenarios = []scenario{
	{name: "early-commit-before-leaders-copy", run: runEarlyCommitBeforeLeadersCopy},
	{name: "early-commit-without-leaders-copy", run: runEarlyCommitWithoutLeadersCopy},
	{name: "early-commit-with-only-leaders-copy", run: runEarlyCommitWithOnlyLeadersCopy},
	{name: "early-commit-at-end-of-epoch", run: runEarlyCommitAtEndOfEpoch},
}

const oneCopy = "proposed with 1 staged copies"

var earlyCommitMutations = []mutation{
	{"early-commit-needs-copy", "early-commit-before-leaders-copy", oneCopy, []edit{{
		"protocol/replication/early_commit.go", " && g.inventory.HasStagedParts(commit.Ticket, commit.Insert.Parts)", "",
	}}},
	{"copies-are-distinct", "early-commit-with-only-leaders-copy", oneCopy, []edit{{
		"protocol/replication/early_commit.go", "commit.Holders.With(g.config.Replica).Len() >= quorumSize && ", "",
	}}},
	{"early-commit-times-out", "early-commit-without-leaders-copy", "until the attempt ends", []edit{{
		"protocol/replication/early_commit.go", "case g.clock.Elapsed >= early.deadline:", "case false:",
	}}},
	{"early-commit-ends-with-epoch", "early-commit-at-end-of-epoch", "until the attempt ends", []edit{{
		"protocol/replication/proposals.go", "g.reply(early.id, refusal)", "_ = early",
	}}},
}

// startEarlyCommit returns once the leader holds the commit of an insert that only holder has staged.
func (s *script) startEarlyCommit(holder *node) (staging [replicaCount]*hold, wait func() (isSaved bool)) {
	for _, n := range s.nodes {
		staging[n.replica] = s.holdSteps(stagingStep, n)
	}
	staging[holder.replica].stop()
	commits := s.holdCommits()
	s.commitsEarly = true
	wait = s.startAttempt(s.createInsertInto("2", "3"))
	s.waitForStep(commits)
	s.commitsEarly = false
	commits.release()
	s.runFor(time.Millisecond)
	return staging, wait
}

func runEarlyCommitBeforeLeadersCopy(s *script, r1, r2, _ *node) {
	staging, wait := s.startEarlyCommit(r2)
	s.runFor(10 * time.Millisecond)
	staging[r1.replica].release()
	if !wait() || s.coverage["late second copy"] != 0 {
		s.fail("the early commit was not saved")
	}
}

// The ticket stays open for a commit after the copy of r3.
func runEarlyCommitWithoutLeadersCopy(s *script, _, r2, r3 *node) {
	staging, wait := s.startEarlyCommit(r2)
	staging[r3.replica].release()
	if !wait() {
		s.fail("an insert with two copies was not saved")
	}
}

func runEarlyCommitWithOnlyLeadersCopy(s *script, r1, _, _ *node) {
	if _, wait := s.startEarlyCommit(r1); wait() {
		s.fail("an insert with one copy was saved")
	}
}

func runEarlyCommitAtEndOfEpoch(s *script, r1, r2, _ *node) {
	_, wait := s.startEarlyCommit(r2)
	s.forceCampaign(r1)
	wait()
}
