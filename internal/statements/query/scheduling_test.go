package query

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A scheduler without slots stands for a node whose cores are busy.
func TestFragmentsWaitForSlotsAndEndWithTheirClient(t *testing.T) {
	c := startItemCluster(t)
	var snapshotCount atomic.Int64
	for _, node := range c.nodes {
		node.executor.scheduler = scheduler.New(0)
		node.setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error {
			snapshotCount.Add(1)
			return nil
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := c.nodes["s1r1"].runInto(ctx, "SELECT sum(value) FROM items", &blockCollector{})
		result <- err
	}()
	for _, name := range []string{"s1r1", "s2r1"} {
		for c.nodes[name].executor.scheduler.GetLoad(scheduler.ShortQuery).WaitingCount == 0 {
			select {
			case err := <-result:
				t.Fatalf("the query ended with %v, expected it to wait for a slot on %s", err, name)
			case <-time.After(time.Millisecond):
			}
		}
	}
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) || snapshotCount.Load() != 2 {
		t.Errorf("error %v and %d snapshots, expected a cancellation and 2", err, snapshotCount.Load())
	}
}

func TestWaitForSlotCountsAsProgress(t *testing.T) {
	executor := startItemCluster(t).nodes["s1r1"].executor
	executor.scheduler = scheduler.New(0)
	run := executor.newFragmentRun(t.Context(), &fragment{}, executor.memory)
	go func() { _ = run.environment.Task.Acquire(t.Context()) }() // It ends with the test.
	for !run.environment.Task.IsWaiting() {
		time.Sleep(time.Millisecond)
	}
	if before, after := run.getStatus(), run.getStatus(); before == after {
		t.Errorf("the status stays %+v, so the coordinator would start the fragment on a second replica", after)
	}
}

func TestFullNodePassesFragmentToAnotherReplica(t *testing.T) {
	c := startItemCluster(t)
	for _, name := range []string{"s1r1", "s2r1", "s2r2"} {
		c.nodes[name].executor.scanCount.Add(maximumScanCount)
	}
	c.checkItemQueries(false)
	c.nodes["s2r3"].executor.scanCount.Add(maximumScanCount)
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(value) FROM items", "TSV")
	checkError(t, err, errcode.TooManySimultaneousQueries, "queries are reading tables")
}
