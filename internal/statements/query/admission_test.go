package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const countQuery = "SELECT count() FROM ids"

// overloadNode gives node a queue that never starts a query. Its entries have the priority 1.
func overloadNode(t *testing.T, node *testNode) (finish func()) {
	s := scheduler.New(0)
	node.executor.scheduler = s
	ctx, cancel := context.WithCancel(t.Context())
	var queries sync.WaitGroup
	for range 200 {
		queries.Go(func() {
			task := s.NewQuery(time.Now(), 1)
			defer task.Finish()
			if task.WaitForStart(ctx, func() {}) == nil {
				_ = task.NewWorker().Acquire(ctx)
			}
		})
	}
	finish = func() { cancel(); queries.Wait() }
	t.Cleanup(finish)
	waitUntil(t, "the node is overloaded", func() bool { return s.GetThreshold() > 0 })
	return finish
}

func waitUntil(t *testing.T, description string, isReached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isReached(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// runWithPriority returns the error of countQuery.
func (n *testNode) runWithPriority(ctx context.Context, priority float64) error {
	request, err := newRequest(countQuery)
	require.NoError(n.cluster.t, err)
	request.Admission = Admission{Priority: priority, arrivalTime: time.Now()}
	_, err = n.executor.Run(ctx, request, &blockCollector{})
	return err
}

func startTwoShards(t *testing.T) (c *testCluster, snapshotCount *atomic.Int64) {
	c, snapshotCount = startCluster(t, 2), &atomic.Int64{}
	c.createTable("CREATE TABLE ids ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(10)")
	for _, node := range c.nodes {
		node.setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error {
			snapshotCount.Add(1)
			return nil
		})
	}
	return c, snapshotCount
}

func TestCoordinatorRefusesBeforeFanOut(t *testing.T) {
	t.Parallel()
	c, snapshotCount := startTwoShards(t)
	node := c.nodes["s1r1"]
	node.executor.thresholds.highest, node.executor.thresholds.receiveTime = announcement{NodeName: "s9r1", Threshold: 1000}, time.Now().Add(time.Hour)
	_, _, err := node.runFormatted(countQuery, "TSV")
	checkError(t, err, errcode.TooManySimultaneousQueries, "query refused")
	_, _, parseError := node.executor.AdmitAndParse(t.Context(), "", "", func() error { return errors.New("parsed") })
	if !errcode.IsRetryable(err) || !errors.Is(parseError, scheduler.ErrOverloaded) || snapshotCount.Load() != 0 {
		t.Errorf("errors %v and %v after %d snapshots, expected retryable refusals without any", err, parseError, snapshotCount.Load())
	}
	require.NoError(t, node.runWithPriority(t.Context(), 1001))
	_, _, err = node.runFormatted("SELECT name FROM system.node", "TSV")
	require.NoError(t, err)
}

func TestOverloadedReplicaAnnouncesItsThreshold(t *testing.T) {
	t.Parallel()
	c, _ := startTwoShards(t)
	coordinator, replica := c.nodes["s1r1"], c.nodes["s2r1"]
	finish := overloadNode(t, replica)
	// The coordinator knows no threshold yet. The refusal is final, although the other replicas are idle.
	var tasks []*scheduler.Task
	result := make(chan error, 1)
	go func() { result <- coordinator.runWithPriority(t.Context(), 0) }()
	waitUntil(t, "the overflow of the queue evicts the fragment", func() bool {
		task := replica.executor.scheduler.NewQuery(time.Now(), 1)
		tasks = append(tasks, task)
		ended, cancel := context.WithCancel(t.Context())
		_ = task.WaitForStart(ended, cancel)
		return len(result) > 0
	})
	if err := <-result; !errors.Is(err, scheduler.ErrOverloaded) {
		t.Fatalf("error %v, expected %v", err, scheduler.ErrOverloaded)
	}
	replica.executor.startAnnouncements()
	time.Sleep(thresholdLifetime) // The threshold of that report has expired.
	waitUntil(t, "the coordinator has an announcement", func() bool { return coordinator.executor.GetThreshold() > 0 })
	if threshold := c.nodes["s1r2"].executor.thresholds.getHighest(); threshold != 0 {
		t.Errorf("threshold %v on a node that does not use the replica, expected 0", threshold)
	}
	for finish(); len(tasks) > 0; tasks = tasks[1:] {
		tasks[0].Finish()
	}
	waitUntil(t, "the threshold has ended", func() bool { return coordinator.executor.GetThreshold() == 0 })
}

// HANG-207.
func TestQueryOfDDLPassesQueue(t *testing.T) {
	t.Parallel()
	c, _ := startTwoShards(t)
	for _, node := range c.nodes {
		node.executor.thresholds.highest, node.executor.thresholds.receiveTime = announcement{NodeName: "s9r1", Threshold: 1000}, time.Now().Add(time.Hour)
	}
	request, err := newRequest(countQuery)
	require.NoError(t, err)
	request.IsForWrite = true
	_, err = c.nodes["s1r1"].executor.Run(t.Context(), request, &blockCollector{})
	require.NoError(t, err)
	for _, name := range []string{"s1r1", "s2r1"} {
		s := c.nodes[name].executor.scheduler
		if ddl, query := s.GetLoad(scheduler.WriteQuery).UsedTime, s.GetLoad(scheduler.ShortQuery).UsedTime; ddl == 0 || query != 0 {
			t.Errorf("node %s has used %v for DDL and %v for queries, expected only the first", name, ddl, query)
		}
	}
}

func TestRetriesAndHedgesShareBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		countHedges := func() (count int) {
			for ; budget.tryRetry(true); count++ {
				continue
			}
			return count
		}
		for range 2 * maximumRetryTokens {
			if !budget.tryRetry(false) {
				t.Fatal("the replacement of a failed attempt was refused")
			}
		}
		exhaustedCount := countHedges()
		for range 105 {
			budget.recordFirstAttempt()
		}
		earnedCount := countHedges()
		if time.Sleep(time.Hour); exhaustedCount != 0 || earnedCount != 10 || countHedges() != maximumRetryTokens {
			t.Errorf("%d and %d hedges, expected 0, 10 and then a full bucket", exhaustedCount, earnedCount)
		}
	})
}

func TestRareShapeHasHigherPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shapes shapeCounter
		formatQuery := func(index int) string {
			return fmt.Sprintf("SELECT 1 FROM t WHERE name = 'n%c' AND id IN (%s%d)", 'a'+index%26, strings.Repeat("7, ", index), index)
		}
		for index := range 100 {
			if bonus := shapes.count("panel", formatQuery(index)); bonus != 0 {
				t.Fatalf("bonus %v for the most frequent shape, expected 0", bonus)
			}
		}
		for userName, text := range map[string]string{"panel": countQuery, "billing": formatQuery(0)} {
			if bonus := shapes.count(userName, text); math.Abs(bonus-math.Log(100)) > 0.01 {
				t.Errorf("bonus %v for %q of %s, expected that of a hundredth of the rate", bonus, text, userName)
			}
		}
		if time.Sleep(time.Hour); shapes.count("panel", countQuery) != 0 {
			t.Error("a bonus has outlasted the flood")
		}
	})
}
