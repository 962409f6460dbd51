package clients_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ClickHouse/clickhouse-go/v2"
	"github.com/ClickHouse/clickhouse-go/v2/lib/driver"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// startWipedTable creates the table MergeTree, which refuses inserts until restoreTable has run.
func startWipedTable(t *testing.T) (nodes []*clustertest.Node, restoreTable func()) {
	cluster := clustertest.Start(t, localcluster.Options{Restore: config.RestoreManual})
	nodes = cluster.Nodes
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	_, err := cluster.WipeRegistry(t.Context(), nodes[0].Query(t, "SELECT registry_path FROM system.replicas WHERE table = 'MergeTree'"))
	require.NoError(t, err)
	for _, node := range nodes {
		node.WaitForResult(t, "SELECT is_readonly FROM system.replicas WHERE table = 'MergeTree'", "1")
	}
	return nodes, func() {
		nodes[0].Query(t, "SYSTEM RESTORE REPLICA MergeTree")
		for _, node := range nodes {
			node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO MergeTree VALUES (0)", Token: "restored " + node.HTTPAddress})
		}
	}
}

// prepareFlushedBatch returns a batch of ones with a block for each of blockRowCounts. It flushes all blocks but the last.
func prepareFlushedBatch(ctx context.Context, t *testing.T, node *clustertest.Node, blockRowCounts []int, options ...driver.PrepareBatchOption) driver.Batch {
	t.Helper()
	connection := openConnection(t, makeOptions(node, clickhouse.Native, clickhouse.CompressionNone))
	batch, err := connection.PrepareBatch(ctx, "INSERT INTO MergeTree", options...)
	require.NoError(t, err)
	for _, rowCount := range blockRowCounts {
		require.NoError(t, batch.Flush())
		for range rowCount {
			require.NoError(t, batch.Append(uint8(1)))
		}
	}
	return batch
}

func expectSum(t *testing.T, node *clustertest.Node, expected int) {
	t.Helper()
	if actual := node.Query(t, "SELECT sum(n) FROM MergeTree SETTINGS select_sequential_consistency = 1"); actual != fmt.Sprint(expected) {
		t.Errorf("sum %s, expected %d", actual, expected)
	}
}

func TestRepeatedSendWithoutFlushedRowsIsRefused(t *testing.T) {
	t.Parallel()
	nodes, restoreTable := startWipedTable(t)
	var batches []driver.Batch
	for index, blockRowCounts := range [][]int{{4}, {3, 1}, {2, 2}, {4, 0}, {1, 3, 0}} {
		batches = append(batches, prepareFlushedBatch(withToken(t.Context(), index), t, nodes[0], blockRowCounts))
		expectCode(t, batches[index].Send(), errcode.TableIsReadOnly)
	}
	restoreTable()
	require.NoError(t, batches[0].Send()) // It has flushed no rows.
	for index := 1; index < len(batches); index++ {
		for range 2 {
			expectCode(t, batches[index].Send(), errcode.IncorrectData)
		}
		// With that option, an empty insert under the token precedes the rows.
		require.NoError(t, prepareFlushedBatch(withToken(t.Context(), index), t, nodes[0], []int{4}, driver.WithReleaseConnection()).Send())
		require.NoError(t, prepareFlushedBatch(withToken(t.Context(), index), t, nodes[0], []int{3, 1}).Send())
		require.NoError(t, prepareFlushedBatch(withToken(t.Context(), index), t, nodes[0], nil).Send())
	}
	expectSum(t, nodes[0], 4*len(batches))
}

// halfOpenSocket fails each write once isReset is set. It stays open for the node until the test ends.
type halfOpenSocket struct {
	net.Conn
	isReset atomic.Bool
}

func (s *halfOpenSocket) Write(data []byte) (int, error) {
	if s.isReset.Load() {
		return 0, syscall.ECONNRESET
	}
	return s.Conn.Write(data)
}

func (*halfOpenSocket) Close() error { return nil }

func TestRepeatedSendIsRefusedWhileFirstConnectionIsHalfOpen(t *testing.T) {
	t.Parallel()
	t.Run("token", func(t *testing.T) { testSendBesideHalfOpenConnection(withToken(t.Context(), 0), t) })
	t.Run("stream", func(t *testing.T) { testSendBesideHalfOpenConnection(withStreamOffsets(t.Context()), t) })
}

func withStreamOffsets(ctx context.Context) context.Context {
	return clickhouse.Context(ctx, clickhouse.WithSettings(clickhouse.Settings{"insert_stream": "s", "insert_stream_from": 0, "insert_stream_to": 4}))
}

// With that option, the driver sends an empty insert with the same settings before the rows.
func TestReleasedConnectionConsumesNoOffsets(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	createWritableTable(t, node, "MergeTree")
	require.NoError(t, prepareFlushedBatch(withStreamOffsets(t.Context()), t, node, []int{4}, driver.WithReleaseConnection()).Send())
	expectSum(t, node, 4)
}

func testSendBesideHalfOpenConnection(ctx context.Context, t *testing.T) {
	node := startSmallNode(t)
	createWritableTable(t, node, "MergeTree")
	var lastSocket *halfOpenSocket
	options := makeOptions(node, clickhouse.Native, clickhouse.CompressionNone)
	options.DialContext = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { _ = socket.Close() })
		lastSocket = &halfOpenSocket{Conn: socket}
		return lastSocket, nil
	}
	batch, err := openConnection(t, options).PrepareBatch(ctx, "INSERT INTO MergeTree")
	require.NoError(t, err)
	require.NoError(t, batch.Column(0).Append([]uint8{1, 1, 1}))
	require.NoError(t, batch.Flush())
	require.NoError(t, lastSocket.SetReadDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = lastSocket.Read(make([]byte, 1)) // The node acknowledges each block that it has read.
	require.NoError(t, err)
	lastSocket.isReset.Store(true)
	require.NoError(t, batch.Append(uint8(1)))
	if batch.Send() == nil {
		t.Fatal("the first Send returned nil, expected a write error")
	}
	expectCode(t, batch.Send(), errcode.IncorrectData)
	require.NoError(t, prepareFlushedBatch(ctx, t, node, []int{1, 3}).Send())
	expectSum(t, node, 4)
}

// Close sends the same packet as a Send without buffered rows.
func TestCloseSavesFlushedRowsAndAbortDiscardsThem(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	createWritableTable(t, node, "MergeTree")
	ctx := withToken(t.Context(), 0)
	require.NoError(t, prepareFlushedBatch(ctx, t, node, []int{2, 2}).Abort())
	require.NoError(t, prepareFlushedBatch(ctx, t, node, []int{3, 1}).Close())
	expectCode(t, prepareFlushedBatch(ctx, t, node, []int{3, 1}).Send(), errcode.IncorrectData)
	expectSum(t, node, 3)
}

// Each Flush is an insert of its own under the same token, and the driver discards the code 117 of the second.
func TestSendReportsTokenConflictOfCloseOnFlush(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	createWritableTable(t, node, "MergeTree")
	batch := prepareFlushedBatch(withToken(t.Context(), 0), t, node, []int{3, 2, 0}, driver.WithCloseOnFlush())
	expectCode(t, batch.Send(), errcode.IncorrectData)
}

// The second Send lacks the flushed rows, and reaches a node that did not see the first.
func TestRepeatedSendIsRefusedByOtherNode(t *testing.T) {
	t.Parallel()
	nodes, restoreTable := startWipedTable(t)
	var batches []driver.Batch
	for index, blockRowCounts := range [][]int{{4}, {3, 1}, {4, 0}} {
		proxy := startCuttingProxy(t, nodes[0].NativeAddress, nodes[1].NativeAddress)
		batches = append(batches, prepareFlushedBatch(withToken(t.Context(), index), t, proxy.makeNode(), blockRowCounts))
		expectCode(t, batches[index].Send(), errcode.TableIsReadOnly)
	}
	restoreTable()
	require.NoError(t, batches[0].Send()) // It has flushed no rows.
	for index := 1; index < len(batches); index++ {
		expectCode(t, batches[index].Send(), errcode.IncorrectData)
		require.NoError(t, prepareFlushedBatch(withToken(t.Context(), index), t, nodes[2], []int{4}).Send())
	}
	expectSum(t, nodes[0], 4*len(batches))
}

// waitForRecordedFlush returns once node refuses an empty batch, which stores nothing, with the token of ctx.
func waitForRecordedFlush(ctx context.Context, t *testing.T, node *clustertest.Node) {
	t.Helper()
	clustertest.WaitUntil(t, "the Flush is recorded", func() error {
		if err := prepareFlushedBatch(ctx, t, node, nil).Send(); err == nil {
			return errors.New("an empty batch with the token is accepted")
		}
		return nil
	})
}

func TestRemainderIsRefusedAfterCrashOfFirstNode(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	prepareFlushedBatch(ctx, t, nodes[0], []int{3, 1})
	waitForRecordedFlush(ctx, t, nodes[1])
	nodes[0].Kill()
	expectCode(t, prepareFlushedBatch(ctx, t, nodes[2], []int{1}).Send(), errcode.IncorrectData)
}

// After a failed Flush, the next one of the driver begins a new insert, so the remainder has several blocks.
func TestRemainderWithSeveralBlocksIsRefused(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	prepareFlushedBatch(ctx, t, nodes[0], []int{3, 1})
	waitForRecordedFlush(ctx, t, nodes[1])
	nodes[0].Kill()
	expectCode(t, prepareFlushedBatch(ctx, t, nodes[2], []int{1, 1}).Send(), errcode.IncorrectData)
	remainder := prepareFlushedBatch(ctx, t, nodes[1], nil)
	for range 4 {
		require.NoError(t, remainder.Append(uint8(2)))
		require.NoError(t, remainder.Flush())
	}
	expectCode(t, remainder.Send(), errcode.IncorrectData)
	clustertest.WaitUntil(t, "the whole batch is saved", func() error { return prepareFlushedBatch(ctx, t, nodes[1], []int{3, 1}).Send() })
	expectSum(t, nodes[1], 4)
}

// The node that has received only the remainder must not take it for the first attempt.
func TestAbortedRemainderDoesNotBlockWholeRetry(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	prepareFlushedBatch(ctx, t, nodes[0], []int{3, 1})
	waitForRecordedFlush(ctx, t, nodes[1])
	nodes[0].Kill()
	remainder := prepareFlushedBatch(ctx, t, nodes[1], nil)
	require.NoError(t, errors.Join(remainder.Append(uint8(2)), remainder.Flush()))
	time.Sleep(300 * time.Millisecond) // No response shows that the node has read the block.
	require.NoError(t, remainder.Abort())
	clustertest.WaitUntil(t, "the whole batch is saved", func() error { return prepareFlushedBatch(ctx, t, nodes[1], []int{3, 1}).Send() })
	expectSum(t, nodes[1], 4)
}

// The remainder has as many rows as the interrupted retry, and the same values.
func TestRemainderOfInterruptedRetryIsRefused(t *testing.T) {
	t.Parallel()
	nodes, restoreTable := startWipedTable(t)
	ctx := withToken(t.Context(), 0)
	expectCode(t, prepareFlushedBatch(ctx, t, nodes[0], []int{3, 1}).Send(), errcode.TableIsReadOnly)
	restoreTable()
	abortAfterFlush(ctx, t, nodes[0], 1, 1)
	for _, node := range nodes[:2] {
		expectCode(t, prepareFlushedBatch(ctx, t, node, []int{1, 1}).Send(), errcode.IncorrectData)
	}
	require.NoError(t, prepareFlushedBatch(ctx, t, nodes[1], []int{3, 1}).Send())
	expectSum(t, nodes[0], 4)
}

// prepareValues returns a batch that has values in its first block.
func prepareValues(ctx context.Context, t *testing.T, node *clustertest.Node, values ...uint8) driver.Batch {
	t.Helper()
	batch := prepareFlushedBatch(ctx, t, node, nil)
	require.NoError(t, batch.Column(0).Append(values))
	return batch
}

// abortAfterFlush returns once node has read values, and has ended their insert. It has then shared their counts.
func abortAfterFlush(ctx context.Context, t *testing.T, node *clustertest.Node, values ...uint8) {
	t.Helper()
	const queryID = "aborted"
	batch := prepareValues(clickhouse.Context(ctx, clickhouse.WithQueryID(queryID)), t, node, values...)
	require.NoError(t, errors.Join(batch.Flush(), batch.Abort()))
	node.WaitForResult(t, "SELECT count() FROM system.query_log WHERE query_id = '"+queryID+"'", "1")
}

func TestRemainderWithEqualFirstRowIsRefused(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	abortAfterFlush(ctx, t, nodes[0], 1, 1, 2)
	for _, node := range nodes[:2] {
		expectCode(t, prepareValues(ctx, t, node, 1, 1, 3, 4).Send(), errcode.IncorrectData)
	}
	require.NoError(t, prepareValues(ctx, t, nodes[1], 1, 1, 2, 1, 1, 3, 4).Send())
	expectSum(t, nodes[0], 13)
}

func TestRepeatedSendIsRefusedAfterExchange(t *testing.T) {
	t.Parallel()
	node, ctx := startSmallNode(t), withToken(t.Context(), 0)
	createWritableTable(t, node, "MergeTree")
	node.Query(t, "CREATE TABLE next AS MergeTree")
	batch := prepareFlushedBatch(ctx, t, node, []int{3, 1})
	node.Query(t, "EXCHANGE TABLES MergeTree AND next")
	expectCode(t, batch.Send(), errcode.TableIsReadOnly)
	expectCode(t, batch.Send(), errcode.IncorrectData)
	require.NoError(t, prepareFlushedBatch(ctx, t, node, []int{3, 1}).Send())
	expectSum(t, node, 4)
}

// The node of the aborted attempt learns that another one has saved the batch.
func TestAbortedBatchRefusesNoReloadAfterItsRetry(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	abortAfterFlush(ctx, t, nodes[0], 1, 2)
	require.NoError(t, prepareValues(ctx, t, nodes[1], 1, 2, 3).Send())
	nodes[0].Query(t, "TRUNCATE TABLE MergeTree")
	require.NoError(t, prepareValues(ctx, t, nodes[0], 7).Send())
	expectSum(t, nodes[0], 7)
}

// The remainder has at least as many rows as the interrupted attempt, which never pauses between its blocks.
func TestLargeRemainderIsRefusedAfterCrashDuringFrequentFlushes(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	for _, node := range nodes {
		createWritableTable(t, node, "MergeTree")
	}
	batch, flushedCount := prepareFlushedBatch(ctx, t, nodes[0], []int{1}), make(chan int)
	go func() {
		rowCount := 1
		for ; batch.Flush() == nil && batch.Append(uint8(1)) == nil; rowCount++ {
			time.Sleep(100 * time.Microsecond)
		}
		flushedCount <- rowCount
	}()
	waitForRecordedFlush(ctx, t, nodes[1])
	nodes[0].Kill()
	rowCount := <-flushedCount
	for _, node := range []*clustertest.Node{nodes[1], nodes[1], nodes[2]} {
		remainder := prepareFlushedBatch(ctx, t, node, nil)
		for range rowCount {
			require.NoError(t, remainder.Append(uint8(2)))
		}
		expectCode(t, remainder.Send(), errcode.IncorrectData)
	}
	clustertest.WaitUntil(t, "the whole batch is saved", func() error { return prepareFlushedBatch(ctx, t, nodes[1], []int{rowCount}).Send() })
	expectSum(t, nodes[1], rowCount)
}

// The remainder is also a whole batch of which the first node has received every row.
func TestExpectedFailureRemainderWithEqualRowsIsSaved(t *testing.T) {
	t.Parallel()
	nodes, ctx := clustertest.Start(t, localcluster.Options{}).Nodes, withToken(t.Context(), 0)
	createWritableTable(t, nodes[0], "MergeTree")
	prepareFlushedBatch(ctx, t, nodes[0], []int{2, 2})
	waitForRecordedFlush(ctx, t, nodes[0])
	require.NoError(t, prepareFlushedBatch(ctx, t, nodes[0], []int{2}).Send())
	expectSum(t, nodes[0], 2)
}

// Without a token, the second Send is the request of a program whose batch has one row.
func TestGoDriverOmitsFlushedRowsFromSecondSend(t *testing.T) {
	t.Parallel()
	nodes, restoreTable := startWipedTable(t)
	batch := prepareFlushedBatch(t.Context(), t, nodes[0], []int{3, 1})
	expectCode(t, batch.Send(), errcode.TableIsReadOnly)
	restoreTable()
	require.NoError(t, batch.Send())
	expectSum(t, nodes[0], 1)
}

// The insert of the three flushed rows is refused, and neither Flush nor Send reports it.
func TestGoDriverDiscardsErrorOfCloseOnFlush(t *testing.T) {
	t.Parallel()
	nodes, restoreTable := startWipedTable(t)
	batch := prepareFlushedBatch(t.Context(), t, nodes[0], []int{3, 1}, driver.WithCloseOnFlush())
	restoreTable()
	require.NoError(t, batch.Send())
	expectSum(t, nodes[0], 1)
}

// One call of ExecContext stores two rows, unless it has a token.
func TestGoDriverRepeatsExecAfterLostResponse(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	createWritableTable(t, node, "MergeTree")
	expectedSum := 0
	for protocol, address := range map[clickhouse.Protocol]string{clickhouse.Native: node.NativeAddress, clickhouse.HTTP: node.HTTPAddress} {
		proxy := startCuttingProxy(t, address)
		database := clickhouse.OpenDB(makeOptions(proxy.makeNode(), protocol, clickhouse.CompressionNone))
		t.Cleanup(func() { _ = database.Close() })
		for rowCount, ctx := range map[int]context.Context{1: withToken(t.Context(), int(protocol)), 2: t.Context()} {
			proxy.nextCut.Store(&connectionCut{marker: "INSERT INTO"})
			_, err := database.ExecContext(ctx, "INSERT INTO MergeTree VALUES (1)")
			require.NoError(t, err)
			expectedSum += rowCount
			expectSum(t, node, expectedSum)
		}
	}
}
