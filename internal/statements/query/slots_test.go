package query

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestOnlyLargeScanWaitsForSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE large ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(20000)")
	c.createTable("CREATE TABLE small ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(5)")
	for _, node := range c.nodes {
		node.executor.scheduler = scheduler.New(0)
	}
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(id) FROM large SETTINGS max_execution_time = 0.3", "TSV")
	checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	if actual, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(id) FROM small", "TSV"); err != nil || actual != "10\n" {
		t.Errorf("result %q and error %v, expected 10", actual, err)
	}
	c.checkReleased()
}

func TestAggregationKeepsSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE large ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(20000)")
	node := c.nodes["s1r1"]
	node.executor.scheduler = scheduler.New(1)
	node.setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.ReleasePartition = func(int) { time.Sleep(time.Millisecond) } // The worker calls it after aggregating its last block.
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var queries sync.WaitGroup
		for range 2 {
			queries.Go(func() {
				if _, err := node.runInto(t.Context(), "SELECT sum(id) FROM large SETTINGS max_threads = 1", &blockCollector{}); err != nil {
					t.Error(err)
				}
			})
		}
		if queries.Wait(); time.Since(start) != 2*time.Millisecond {
			t.Errorf("two aggregations of 1 ms took %v on one slot, expected 2 ms", time.Since(start))
		}
	})
}
