package query

import (
	"context"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

// HANG-712. The scheduler has no slot, so it neither limits nor counts this work.
func TestExpectedFailureStepsOfCoordinatorNeedNoSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.nodes["s1r1"].executor.scheduler = scheduler.New(0)
	c.checkQueryResult("SELECT sum(a.number + b.number) FROM numbers(1000) AS a CROSS JOIN numbers(1000) AS b", "999000000\n", false)
}

// startClusterWithMissedDrop returns two shards without a registry, of which the second has not logged the last drop.
func startClusterWithMissedDrop(t *testing.T) *testCluster {
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE ids ENGINE = MergeTree PARTITION BY id % 4 ORDER BY (id) AS SELECT number AS id FROM numbers(1000)")
	earlier := *c.tables["ids"]
	c.tables["ids"].LastDropVersion = 1
	for name, node := range c.nodes {
		node.setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
			if snapshot.Stale = true; strings.HasPrefix(name, "s2") {
				snapshot.Table = &earlier
			}
			return nil
		})
	}
	return c
}

// OTHER-303.
func TestExpectedFailureMissedDropRefusesStaleRead(t *testing.T) {
	t.Parallel()
	_, _, err := startClusterWithMissedDrop(t).nodes["s1r1"].runFormatted("SELECT count() FROM ids WHERE id % 4 = 1", "TSV")
	checkError(t, err, errcode.AllReplicasAreStale, "has not logged the drop")
}

func TestMissedDropAllowsStaleReadOfOneReplica(t *testing.T) {
	t.Parallel()
	actual, statistics, err := startClusterWithMissedDrop(t).nodes["s2r1"].runFormatted("SELECT count() FROM ids SETTINGS read_scope = 'replica'", "TSV")
	if actual != "500\n" || !statistics.Stale || err != nil {
		t.Errorf("result %q, Stale = %t and error %v, expected a stale 500", actual, statistics.Stale, err)
	}
}
