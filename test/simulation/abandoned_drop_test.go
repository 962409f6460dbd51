package simulation

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// loseRetryAfterAbandonedDrop saves an insert again after a drop that r3 has missed, and removes both copies of the retry.
// The journal of r1 keeps the drop, and the catalog loses it. Unless isDiskFault is set, no fault explains the loss on r1.
func loseRetryAfterAbandonedDrop(s *script, r1, r2, r3 *node, isDiskFault bool) {
	repeated := s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r3.crash()
	s.executeWithVoters(r1, "ALTER TABLE t DROP PARTITION 3")
	s.waitForSync(r1, r2)
	s.save(repeated)
	s.waitForMerges(r1, r2)
	r1.crash()
	s.stopWithDisk(r2, newDisk())
	damaged := r1.disk.copyDurable()
	clear(damaged.files)
	clear(damaged.durableFiles)
	damaged.catalog, damaged.vote = r3.disk.catalog, consensus.Record{}
	if isDiskFault {
		r1.setDisk(damaged)
	} else {
		r1.disk = damaged
	}
	s.wipeEtcd()
	s.startNodes()
	s.forceGeneration(r1, 1)
}

func TestOracleCountsCopiesAfterAbandonedDrop(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
		runScenario := func(isDiskFault bool) string {
			current := scenario{run: func(s *script, r1, r2, r3 *node) { loseRetryAfterAbandonedDrop(s, r1, r2, r3, isDiskFault) }}
			return string(catchViolation(func() { current.runIn(newWorld(seed, profile{isScripted: true, hasVoters: true, manyDisks: true})) }))
		}
		if failure := runScenario(true); failure != "" {
			t.Errorf("seed %d: violation %q, although faults have destroyed both copies", seed, failure)
		}
		if failure := runScenario(false); !strings.Contains(failure, "the group lacks the saved block 0") {
			t.Errorf("seed %d: violation %q, expected the loss of block 0, whose last copy no fault has destroyed", seed, failure)
		}
	}
}
