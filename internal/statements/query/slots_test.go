package query

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// HANG-300. No node has a slot, or only the coordinator.
func TestEveryStageOfQueryNeedsSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE small ENGINE = MergeTree PARTITION BY id % 2 ORDER BY (id) AS SELECT number AS id FROM numbers(5)")
	for _, node := range c.nodes {
		node.executor.scheduler = scheduler.New(0)
	}
	node := c.nodes["s1r1"]
	const suffix = " SETTINGS max_execution_time = 0.2"
	_, _, err := node.runFormatted("SELECT missing FROM small"+suffix, "TSV") // The analysis would find that error.
	checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, _, err = node.executor.AdmitAndParse(ctx, "", "", func() error { return nil })
	checkError(t, err, errcode.TimeoutExceeded, "")
	if actual, _, err := node.runFormatted("SELECT 1", "TSV"); err != nil || actual != "1\n" {
		t.Errorf("result %q and error %v without a stored table, expected 1", actual, err)
	}
	node = c.nodes["s1r2"]
	node.executor.scheduler = scheduler.New(1)
	_, _, err = node.runFormatted("SELECT count() FROM small WHERE id IN (7, 8, 9)"+suffix, "TSV") // It has no rows to scan.
	checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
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

// HANG-207.
func TestEncodingHoldsSlotUnlessItWaits(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	countHeldSlots := func() int { return cores.Count() - node.executor.scheduler.CountIdleSlots() }
	request, err := newRequest("SELECT number FROM numbers(10000)")
	require.NoError(t, err)
	request.OutputSlot = &OutputSlot{}
	var counts []int
	_, err = node.executor.Run(t.Context(), request, &blockCollector{onBlock: func() error {
		counts = append(counts, countHeldSlots())
		err := request.OutputSlot.RunWithoutSlot(func() error { counts = append(counts, countHeldSlots()); return nil })
		counts = append(counts, countHeldSlots())
		return err
	}})
	if counts = append(counts, countHeldSlots()); err != nil || !slices.Equal(counts, []int{1, 0, 1, 0}) {
		t.Errorf("error %v and the held slots %v, expected 1 while encoding, and 0 in a wait and at the end", err, counts)
	}
}

// The scheduler has no slot, so a query ends only if it needs none.
func TestStepsOfCoordinatorNeedSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes["s1r1"]
	node.executor.scheduler = scheduler.New(0)
	for _, text := range []string{
		"SELECT sum(a.number + b.number) FROM numbers(1000) AS a CROSS JOIN numbers(1000) AS b",
		"SELECT count() FROM numbers(1000000) WHERE cityHash64(number) = 1",
		"SELECT x FROM (SELECT number FROM numbers(1000) LIMIT 500) ARRAY JOIN range(number) AS x ORDER BY x LIMIT 1",
	} {
		_, _, err := node.runFormatted(text+" SETTINGS max_execution_time = 0.3", "TSV")
		checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	}
	c.checkQueryResult("SELECT sum(number) FROM numbers(1000)", "499500\n", false)
	node = c.nodes["s1r2"]
	node.executor.scheduler = scheduler.New(1)
	const nested = "SELECT count(), sum(n) FROM (SELECT count() AS n FROM numbers_mt(400000) GROUP BY number % 200000 ORDER BY n)"
	if actual, _, err := node.runFormatted(nested, "TSV"); actual != "200000\t400000\n" || err != nil || node.executor.scheduler.CountIdleSlots() != 1 {
		t.Errorf("result %q, error %v and %d idle slots, expected 200000, 400000 and 1", actual, err, node.executor.scheduler.CountIdleSlots())
	}
}
