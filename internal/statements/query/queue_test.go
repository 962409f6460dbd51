package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fakeQueue reports each shard at position 10. The last of 8 shards adds lastReport.
type fakeQueue struct {
	Queue // Nil, for the methods of a read of one replica.
	shard int
	*queueScript
}

type queueScript struct {
	mutex      sync.Mutex // Guards lastReport. A cancelled fragment can outlive its statement.
	lastReport insertqueue.Report
	waitError  error
	waitCount  atomic.Int64
}

func (q fakeQueue) ReportQueue(string, uint64) (*insertqueue.Report, error) {
	report := &insertqueue.Report{Snapshots: map[int]manifest.Position{q.shard: {Epoch: 1, Index: 10}}}
	if q.shard == 8 {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		report.Add(&q.lastReport)
	}
	return report, nil
}

func (q fakeQueue) WaitForDeliveries(context.Context, string, map[int]manifest.Position, int) error {
	q.waitCount.Add(1)
	return q.waitError
}

func (fakeQueue) HasRegistryFault(context.Context, string) bool { return false }

func TestQueueReportsReachTheStatement(t *testing.T) {
	reportDelivery := func(index uint64) insertqueue.Report {
		return insertqueue.Report{Deliveries: []manifest.Delivery{{Shard: 2, Position: manifest.Position{Epoch: 1, Index: index}}}}
	}
	backlog := insertqueue.Report{Barriers: map[int]manifest.Position{8: {Epoch: 1, Index: 10}}}
	for _, test := range []struct {
		name              string
		lastReport        insertqueue.Report
		waitError         error
		expectedWaitCount int64
	}{
		{"delivered before the snapshot", reportDelivery(10), nil, 0},
		{"delivered after the snapshot", reportDelivery(11), nil, 1},
		{"queued", backlog, nil, 1},
		{"undeliverable", backlog, errors.New("the home is down"), 1},
	} {
		for _, maximumDirectShards := range []int{2, 8} {
			c, script := startCluster(t, 8), &queueScript{lastReport: test.lastReport, waitError: test.waitError}
			c.createTable("CREATE TABLE items ENGINE = MergeTree PARTITION BY value % 2 ORDER BY (value) AS SELECT number AS value FROM numbers(100)")
			c.tables["items"].Deduplication.DigestKeyID = 1
			for _, node := range c.nodes {
				node.executor.maximumDirectShards, node.executor.config.Queue = maximumDirectShards, fakeQueue{shard: node.executor.node.Shard, queueScript: script}
			}
			for query, expected := range map[string]string{
				"SELECT sum(value) FROM items":                                           "4950\n",
				"SELECT value FROM items ORDER BY value DESC LIMIT 1":                    "99\n",
				"SELECT value FROM items WHERE value = 1":                                "1\n",
				"SELECT count() FROM numbers(200) WHERE number IN (SELECT * FROM items)": "100\n",
			} {
				actual, statistics, err := c.nodes["s1r1"].runFormatted(query+" SETTINGS fallback_to_stale_replicas_for_distributed_queries = 1", "TSV")
				require.NoError(t, err)
				if waitCount := script.waitCount.Swap(0); actual != expected || waitCount != test.expectedWaitCount || statistics.Stale != (test.waitError != nil) {
					t.Errorf("%s, up to %d direct shards, %s: result %q after %d waits, stale %v", test.name, maximumDirectShards, query, actual, waitCount, statistics.Stale)
				}
			}
		}
	}
}

// The first execution cannot see the queue of shard 8, and is preempted. The second can.
func TestRestartChecksQueueAgain(t *testing.T) {
	for name, test := range map[string]struct {
		settings  string
		intercept func(context.Context, part.ReadOptions, *part.Snapshot) error
	}{
		"stale shard": {"", refuseFreshReads},
		"skipped shard": {" SETTINGS skip_unavailable_shards = 1", func(context.Context, part.ReadOptions, *part.Snapshot) error {
			return errcode.New(errcode.AllReplicasAreStale, "the replica is starting")
		}},
	} {
		c, script := startCluster(t, 8), &queueScript{}
		c.createTable("CREATE TABLE items ENGINE = MergeTree PARTITION BY value % 2 ORDER BY (value) AS SELECT number AS value FROM numbers(100)")
		c.tables["items"].Deduplication.DigestKeyID = 1
		for _, node := range c.nodes {
			if node.executor.config.Queue = (fakeQueue{shard: node.executor.node.Shard, queueScript: script}); node.executor.node.Shard == 8 {
				node.setIntercept(test.intercept)
			}
		}
		request, err := newRequest("SELECT sum(value) FROM items" + test.settings)
		require.NoError(t, err)
		statistics, err := c.nodes["s1r1"].executor.execute(t.Context(), request, func(ctx context.Context, x *execution, statement *plan.Statement) error {
			if _, err := x.Collect(ctx, statement.Pipeline); err != nil || x.session.MemoryRestartCount > 0 {
				return err
			}
			if x.attempts.Wait(); !x.isMarkedStale() {
				t.Errorf("%s: the first execution is not stale", name)
			}
			script.mutex.Lock()
			script.lastReport = insertqueue.Report{Barriers: map[int]manifest.Position{8: {Epoch: 1, Index: 10}}}
			script.mutex.Unlock()
			for _, node := range c.nodes {
				node.setIntercept(nil)
			}
			return operator.ErrPreempted
		})
		require.NoError(t, err)
		if waitCount := script.waitCount.Load(); waitCount != 1 || statistics.Stale {
			t.Errorf("%s: %d waits for the queue, stale %t; expected 1 and an unmarked result", name, waitCount, statistics.Stale)
		}
	}
}

// silentQueue has a valid registry, and gets no report of shard 2.
type silentQueue struct{ fakeQueue }

func (silentQueue) CheckHead(context.Context, manifest.GroupID) error { return nil }

func TestUnknownBacklogCausesNoStaleResultWithValidRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Executor{config: Config{Queue: silentQueue{}}}
		isStale, err := e.retryQueueWait(t.Context(), &session{Settings: settings.Default()}, "table", func(context.Context) error {
			return &insertqueue.UnknownBacklogError{Shard: 2, Cause: context.DeadlineExceeded}
		})
		if isStale || !errcode.Is(err, errcode.AllReplicasAreStale) {
			t.Errorf("isStale %t and error %v, expected code 369", isStale, err)
		}
	})
}
