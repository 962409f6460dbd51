package query

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const exchangedQuery = "SELECT uniqExact(id) FROM visits" + smallMemory

// startClusterWithFrozenLease returns the coordinator of two shards. s2r1 never acknowledges a lease, and the other replicas of its
// shard begin only after it has been asked for one.
func startClusterWithFrozenLease(t *testing.T) *testNode {
	node, _ := startSpillingCluster(t, 2)
	c, isFrozen := node.cluster, make(chan struct{})
	for name, other := range c.nodes {
		c.network.RestartNode(t, name)
		server := c.network.Servers[name]
		other.executor.config.PeerClient = c.network.Clients[name]
		fragmentMethod.Handle(server, other.executor.serveFragment)
		bucketMethod.Handle(server, other.executor.serveBucket)
		if name != "s2r1" {
			leaseMethod.Handle(server, other.executor.serveLease)
		}
	}
	freeze := sync.OnceFunc(func() { close(isFrozen) })
	leaseMethod.Handle(c.network.Servers["s2r1"], func(context.Context, *leaseRequest, *peer.Stream) error {
		freeze()
		<-t.Context().Done()
		return t.Context().Err()
	})
	for _, name := range []string{"s2r2", "s2r3"} {
		c.nodes[name].setIntercept(func(ctx context.Context, _ part.ReadOptions, _ *part.Snapshot) error {
			select {
			case <-isFrozen:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	}
	return node
}

// waitForResult returns the next value of results. Its timeout only ends a test that hangs.
func waitForResult[T any](t *testing.T, results <-chan T, description string) T {
	t.Helper()
	select {
	case result := <-results:
		return result
	case <-time.After(2 * time.Minute):
		t.Fatalf("%s has not ended", description)
		panic("unreachable")
	}
}

// HANG-301.
func TestOfferOfFrozenReplicaMovesToAnother(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node := startClusterWithFrozenLease(t)
	node.executor.timing.unresponsiveDelay = defaultTiming.unresponsiveDelay
	results := make(chan string, 1)
	go func() {
		actual, _, err := node.runFormatted(exchangedQuery, "TSV")
		if err != nil {
			actual = err.Error()
		}
		results <- actual
	}()
	if actual := waitForResult(t, results, "the query"); actual != "600000\n" {
		t.Errorf("result %q, expected 600000", actual)
	}
}

// The coordinator has no timeouts here, so it is as silent as a frozen one.
func TestUnansweredOfferEndsFragment(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node := startClusterWithFrozenLease(t)
	replica, results := node.cluster.nodes["s2r1"].executor, make(chan error, 1)
	replica.timing.leaseTimeout = 10 * time.Millisecond
	replica.config.RunFragment = func(ctx context.Context, _ Fragment, run func(context.Context) error) error {
		err := run(ctx)
		select {
		case results <- err:
		default:
		}
		return err
	}
	var query sync.WaitGroup
	t.Cleanup(query.Wait)
	query.Go(func() { _, _, _ = node.runFormatted(exchangedQuery, "TSV") }) // It ends with the context of the test.
	if err := waitForResult(t, results, "the fragment"); err == nil {
		t.Error("the fragment has succeeded without an answer to its offer")
	}
}

func TestUnreadBucketEndsHandler(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := startCluster(t, 1)
	c.network.RestartNode(t, "s1r2")
	holder, results := c.nodes["s1r2"], make(chan error, 1)
	holder.attachDisk(1 << 30)
	holder.executor.timing.progressTimeout = 10 * time.Millisecond
	defer holder.executor.leases.register("lease")()
	_, aggregation := newAggregatedRun(t, holder)
	require.NoError(t, holder.executor.retainStates(t.Context(), aggregation, retention{LeaseID: "lease", Layout: operator.BucketLayout{Count: 1}}))
	bucketMethod.Handle(c.network.Servers["s1r2"], func(ctx context.Context, request *bucketRequest, stream *peer.Stream) (err error) {
		for err == nil { // The repeats fill buffers of any size.
			err = holder.executor.serveBucket(ctx, request, stream)
		}
		results <- err
		return err
	})
	stream, err := bucketMethod.Open(t.Context(), c.network.Clients["s1r1"], "s1r2", &bucketRequest{LeaseID: "lease"})
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.Receive(&blockHeader{}))
	_ = waitForResult(t, results, "the handler")
}

// newAggregatedRun returns a fragment on node that has finished its scan, and its aggregation with one block of groups.
func newAggregatedRun(t *testing.T, node *testNode) (*fragmentRun, *operator.Aggregation) {
	memory := operator.NewMemory(node.executor.memory, "", 0)
	t.Cleanup(memory.Release)
	run := node.executor.newFragmentRun(t.Context(), &fragment{}, memory, node.executor.newTask(&session{}))
	fields := []column.Field{{Name: "number", Type: column.UInt64}}
	aggregation, err := run.environment.NewAggregation(&plan.Aggregate{Keys: []string{"number"}}, fields)
	require.NoError(t, err)
	numbers := make([]uint64, operator.BlockRows)
	for index := range numbers {
		numbers[index] = uint64(index)
	}
	require.NoError(t, aggregation.NewRowConsumer()(&column.Block{RowCount: len(numbers), Vectors: []column.Vector{column.NewFixed(numbers...)}}))
	run.isScanned.Store(true)
	return run, aggregation
}

// The coordinator replaces a replica whose status does not change.
func TestHolderWithStuckDiskReportsNoProgress(t *testing.T) {
	t.Parallel()
	holder := startCluster(t, 1).nodes["s1r1"]
	var run atomic.Pointer[fragmentRun]
	var stuckCount int
	disk, err := operator.OpenDisk(t.TempDir(), func() int64 { // A write calls it.
		if r := run.Load(); r != nil {
			if earlier := r.getStatus(); earlier == r.getStatus() {
				stuckCount++
			}
		}
		return 1 << 30
	})
	require.NoError(t, err)
	holder.executor.memory.SetDisk(disk)
	defer holder.executor.leases.register("lease")()
	started, aggregation := newAggregatedRun(t, holder)
	run.Store(started)
	require.NoError(t, holder.executor.retainStates(t.Context(), aggregation, retention{LeaseID: "lease", Layout: operator.BucketLayout{Count: 2}}))
	if earlier, later := started.getStatus(), started.getStatus(); stuckCount == 0 || earlier == later {
		t.Errorf("the status stood still in %d writes, and is %v and %v after them; expected progress only then", stuckCount, earlier, later)
	}
}

// The coordinator neither sends the data of its fragment nor reads the result.
func TestFrozenCoordinatorEndsFragment(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	replica, results := c.nodes["s1r2"].executor, make(chan error, 1)
	replica.timing.progressTimeout, replica.timing.sendTimeout = 20*time.Millisecond, 20*time.Millisecond
	replica.config.RunFragment = func(ctx context.Context, _ Fragment, run func(context.Context) error) error {
		err := run(ctx)
		results <- err
		return err
	}
	source := plan.Source{Virtual: &sql.TableName{Database: "system", Name: "endless"}, Columns: []plan.SourceColumn{{Field: endlessTable.Fields[0], TableName: "text"}}}
	replica.config.Tables = endlessTables{}
	for _, data := range [][]dataHeader{{{Name: "set", Block: blockHeader{RowCount: 1, SizeBytes: 100}}}, nil} {
		stream, err := fragmentMethod.Open(t.Context(), c.network.Clients["s1r1"], "s1r2", &fragment{Source: source, Data: data, BlockBytes: maximumBlockBytes})
		require.NoError(t, err)
		require.NoError(t, stream.Flush())
		if err := waitForResult(t, results, "the fragment"); !errors.Is(err, peer.ErrTransport) {
			t.Errorf("error %v with the data %v, expected that of a broken stream", err, data)
		}
		_ = stream.Close()
	}
}

// endlessTables resolves every name to endlessTable.
type endlessTables struct{ Tables }

func (endlessTables) FindVirtualTable(string, string) *VirtualTable { return endlessTable }

var endlessTable = &VirtualTable{
	Fields: []column.Field{{Name: "text", Type: column.String}},
	Read: func(_ context.Context, _ VirtualRead, emit func(*column.Block) error) (err error) {
		for err == nil {
			err = emit(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewStrings(strings.Repeat("x", 1<<16))}})
		}
		return err
	},
}
