package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// mergeScenarios have merges that do not end.
var mergeScenarios = []scenario{
	{name: "two-merges-fail", adjustLimits: useMergesOfPairs, run: runTwoMergesFail},
	{name: "two-large-merges-run", adjustLimits: useMergesOfPairs, run: runTwoLargeMergesRun},
	{name: "sources-of-pending-merge-expire", run: runSourcesOfPendingMergeExpire},
}

func useMergesOfPairs(limits *replication.Limits) {
	limits.MergePolicy.MaximumWidth, limits.MergePolicy.AgeScale = 2, time.Millisecond
}

func (s *script) holdMerges() {
	s.holdMatching(func(next step) bool { return next.kind == mergeStep })
}

// savePair saves two parts, and checks the number of merges that are pending after the leader's next scan.
func (s *script) savePair(expectedMergeCount int) {
	s.saveNew("3")
	s.saveNew("3")
	s.runFor(8 * time.Second)
	if mergeCount := len(s.nodes[s.clients.leader].machine.Inventory().GetMerges("3")); mergeCount != expectedMergeCount {
		s.fail("the leader has %d pending merges, expected %d", mergeCount, expectedMergeCount)
	}
}

func runTwoMergesFail(s *script, _, _, _ *node) {
	s.holdMerges()
	s.savePair(1)
	s.savePair(2)
	for _, n := range s.nodes {
		n.failPendingMerges()
	}
	s.checkEpochCount(0, func() { s.savePair(3) })
}

func runTwoLargeMergesRun(s *script, _, _, _ *node) {
	s.holdMerges()
	largeSizes := s.holdMatching(func(next step) bool { // It holds nothing, and changes the size that each commit declares.
		if next.kind == requestStep && next.request.Commit != nil {
			next.request.Commit.Insert.Parts[0].SizeBytes = mergeplan.SmallMergeBytes
		}
		return false
	})
	s.savePair(1)
	s.savePair(2)
	s.savePair(2)
	largeSizes.stop()
	s.savePair(3)
}

// Partition 1 has a pending merge of two expired parts, and partition 2 one of an expired and a live part.
func runSourcesOfPendingMergeExpire(s *script, r1, _, _ *node) {
	s.holdMerges()
	expired := s.saveExpired("1")
	s.saveExpired("1")
	s.saveExpired("2")
	live := s.createInsertInto("2")
	live.expiresAt = 1000 * time.Hour
	s.save(live)
	s.mergeParts()
	s.call(s.planTTLDrop(r1))
	s.checkCopies(expired, "1", 0)
	s.checkCopies(live, "2", 1)
}
