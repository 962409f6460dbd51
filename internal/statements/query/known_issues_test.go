package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

// HANG-712. The scheduler has no slot, so it neither limits nor counts this work.
func TestExpectedFailureStepsOfCoordinatorNeedNoSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nodes["s1r1"].executor.scheduler = scheduler.New(0)
	c.checkQueryResult("SELECT sum(a.number + b.number) FROM numbers(1000) AS a CROSS JOIN numbers(1000) AS b", "999000000\n", false)
}
