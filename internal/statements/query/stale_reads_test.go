package query

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/storage/part"
)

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

// A replica shows a missed drop only if its catalog has it.
func TestSnapshotFromBeforeDropIsNotCombinedWithOthers(t *testing.T) {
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

func TestOnlyLastReplicaAnswersWithoutCopyOfReplacement(t *testing.T) {
	t.Parallel()
	c := startClusterWithMissedDrop(t)
	var refusalCount atomic.Int32
	for _, name := range []string{"s2r1", "s2r2", "s2r3"} {
		c.nodes[name].setIntercept(func(_ context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
			if snapshot.Stale = true; options.LastDropVersion == 1 && options.AllowsMissingCopy {
				return nil
			}
			if options.AllowStaleWithoutRegistry {
				refusalCount.Add(1)
			}
			return errcode.New(errcode.AllReplicasAreStale, "the replica lacks the copy")
		})
	}
	actual, statistics, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM ids", "TSV")
	if actual != "1000\n" || !statistics.Stale || err != nil || refusalCount.Load() == 0 {
		t.Errorf("result %q, Stale = %t and error %v after %d refusals, expected a stale 1000 after some", actual, statistics.Stale, err, refusalCount.Load())
	}
}
