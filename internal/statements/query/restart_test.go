package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// Each query needs about half of the memory of every node, cannot spill, and has another coordinator than the previous one.
func TestLargeQueriesWaitForMemoryAcrossNodes(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.createTable(itemsTable)
	const text = "SELECT count() FROM items WHERE value IN (SELECT number * 2 FROM numbers(300000)) SETTINGS max_threads = 2"
	_, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV")
	require.NoError(t, err)
	for _, node := range c.nodes {
		node.executor.memory = operator.NewMemory(nil, "the node", statistics.PeakMemoryBytes*3/2)
	}
	var queries sync.WaitGroup
	for index := range 12 {
		queries.Go(func() {
			if actual, _, err := c.nodes[fmt.Sprintf("s%dr1", 1+index%3)].runFormatted(text, "TSV"); actual != "200000\n" || err != nil {
				t.Errorf("result %q, error %v; expected 200000", actual, err)
			}
		})
	}
	queries.Wait()
	c.checkReleased()
}

// holdMemory reserves sizeBytes for a statement that began at startTime, and returns a context that its preemption ends.
func holdMemory(t *testing.T, node *testNode, startTime time.Time, sizeBytes int) (preempted context.Context, release func()) {
	preempted, cancel := context.WithCancel(t.Context())
	memory := node.executor.memory.OpenAccount("", 0, operator.Claim{StartTime: startTime, CanPreempt: func() bool { return true }, Preempt: cancel})
	require.NoError(t, memory.NewReservation().Reserve(sizeBytes))
	context.AfterFunc(preempted, memory.Release)
	return preempted, cancel
}

const largeSetQuery = "SELECT count() FROM numbers(10) WHERE number IN (SELECT number * 2 FROM numbers(500000))"

func TestSmallQueryPassesWaitingQuery(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	node.executor.memory = operator.NewMemory(nil, "the node", 64<<20)
	preempted, release := holdMemory(t, node, time.Now().Add(-time.Hour), 50<<20)
	request, err := newRequest(largeSetQuery)
	require.NoError(t, err)
	request.Progress = &Progress{}
	finished := make(chan error, 1)
	go func() {
		_, err := node.executor.Run(t.Context(), request, &blockCollector{})
		finished <- err
	}()
	for x := (*execution)(nil); x == nil || x.session.MemoryRestartCount == 0; x = request.Progress.execution.Load() {
		select {
		case err := <-finished:
			t.Fatalf("the large query ended with error %v, expected it to wait", err)
		case <-time.After(time.Millisecond):
		}
	}
	if actual, _, err := node.runFormatted("SELECT uniqExact(number % 7) FROM numbers(1000)", "TSV"); actual != "7\n" || err != nil {
		t.Errorf("result %q, error %v; expected 7", actual, err)
	}
	_, _, err = node.runFormatted(largeSetQuery+" SETTINGS max_execution_time = 0.3", "TSV")
	checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	if preempted.Err() != nil || len(finished) > 0 {
		t.Fatal("the older statement was preempted, or the large query did not wait for it")
	}
	release()
	require.NoError(t, <-finished)
}

func TestOlderQueryPreemptsYoungerOne(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	node.executor.memory = operator.NewMemory(nil, "the node", 64<<20)
	preempted, _ := holdMemory(t, node, time.Now().Add(time.Hour), 50<<20)
	if actual, _, err := node.runFormatted(largeSetQuery, "TSV"); actual != "5\n" || err != nil || preempted.Err() == nil {
		t.Errorf("result %q, error %v, preemption %v; expected 5 after a preemption", actual, err, preempted.Err())
	}
}

// The buffers of the HTTP interface belong to no statement.
func TestQueryFailsIfNoStatementHoldsMemory(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	node.executor.memory = operator.NewMemory(nil, "the node", 64<<20)
	require.NoError(t, node.executor.memory.NewReservation().Reserve(64<<20))
	_, _, err := node.runFormatted("SELECT uniqExact(number) FROM numbers(1000)", "TSV")
	checkError(t, err, errcode.MemoryLimitExceeded, "the node")
}
