package query

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// formatList joins count copies of template, in each of which # is its index.
func formatList(template string, count int) string {
	items := make([]string, count)
	for index := range items {
		items[index] = strings.ReplaceAll(template, "#", fmt.Sprint(index))
	}
	return strings.Join(items, ",")
}

func TestLargeQueriesFitSmallMemoryLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE lists ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id, range(number * 1000000) AS items FROM numbers(2)")
	c.createTable("CREATE TABLE ids ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(20000)")
	for _, test := range [][2]string{
		{"SELECT sum(length(items)) FROM lists ARRAY JOIN items AS item", "1000000000000"},
		{"SELECT count(), sum(items[item + 1]) FROM lists LEFT ARRAY JOIN items AS item WHERE item % 2 = 0", "500001\t249999500000"},
		{"SELECT sum(length(items) + x) FROM lists ARRAY JOIN items AS item ARRAY JOIN [0, 1] AS x", "2000001000000"},
		{"SELECT sum(multiIf(" + formatList("id % 1000 = #, intDiv(# * (id + 1), id + 1)", 300) + ", 0)) FROM ids", "897000"},
		{"SELECT count() FROM (SELECT repeat('a', 999999 + id) AS r, id FROM ids WHERE id = 1 ORDER BY r, id WITH FILL TO 101)", "100"},
		{"SELECT id, intDiv(6, 3 - id) FROM ids ORDER BY id LIMIT 2 OFFSET 1", "1\t3\n2\t6"},
		{"SELECT intDiv(6, 2 - number) FROM numbers(10) LIMIT 2", "3\n6"},
		{"SELECT hostName() FROM ids ORDER BY id LIMIT 2", "s1r1\ns2r1"},
		{"SELECT quantilesExact(" + formatList("# / 40", 41) + ")(id)[31] = quantileExact(0.75)(id) FROM ids", "1"},
	} {
		actual, _, err := c.nodes["s1r1"].runFormatted(test[0]+" SETTINGS max_memory_usage = 30000000, max_threads = 2", "TSV")
		if err != nil || actual != test[1]+"\n" {
			t.Errorf("%.100s: result %q, error %v; expected %q", test[0], actual, err, test[1])
		}
	}
	// Its text for the shards is longer than a statement may be.
	actual, _, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM ids WHERE id IN ("+formatList("#", 150_000)+")", "TSV")
	if err != nil || actual != "20000\n" {
		t.Errorf("a long IN list: result %q, error %v; expected 20000", actual, err)
	}
	c.checkReleased()
}

func TestQueryThatExceedsLimitAloneIsNotRetryable(t *testing.T) {
	c := startItemCluster(t)
	c.nodes["s1r1"].executor.memory = operator.NewMemory(nil, "the node", 50<<20)
	const large = "WITH repeat('a', 999999 + number) AS b SELECT "
	manyUses := "WITH [" + formatList("number + #", 1000) + "] AS a SELECT " + formatList("a[#]", 5000) + " FROM numbers(1)"
	_, _, err := c.nodes["s1r2"].runFormatted(manyUses, "TSV")
	checkError(t, err, errcode.TooDeepAST, "nodes")
	for text, expectedCode := range map[string]errcode.Code{
		"SELECT max(range(value + 9000000)) FROM items WHERE value = 1 SETTINGS max_memory_usage = 9000000": errcode.MemoryLimitExceeded,
		large + formatList("b", 9000) + " FROM numbers(1)":                                                  errcode.MemoryLimitExceeded,
		large + formatList("length(argMax(b, number + #))", 3000) + " FROM numbers(1)":                      errcode.MemoryLimitExceeded,
		"SELECT arrayMap(x -> CAST(1 AS Enum8('" + strings.Repeat("x", 99999) + "' = 1)), range(99999))":    errcode.MemoryLimitExceeded,
		manyUses: errcode.MemoryLimitExceeded,
		strings.Repeat("SELECT (a, a) AS a FROM (", 60) + "SELECT 1 AS a" + strings.Repeat(")", 60): errcode.TooDeepAST,
	} {
		if _, _, err := c.nodes["s1r1"].runFormatted(text, "TSV"); !errcode.Is(err, expectedCode) || errcode.IsRetryable(err) {
			t.Errorf("%.100s: error %v, expected the permanent code %s", text, err, expectedCode)
		}
	}
}

// Each query makes about 10^12 rows of one block.
func TestStepsThatMultiplyRowsObserveTimeout(t *testing.T) {
	c := startItemCluster(t)
	for _, text := range []string{
		"SELECT count() FROM items ARRAY JOIN range(1000000) AS x ARRAY JOIN range(1000000) AS y WHERE value = 1",
		"SELECT sum(indexOf(a, x)) FROM (SELECT range(value + 1000000) AS a FROM items WHERE value = 1) ARRAY JOIN a AS x",
	} {
		_, _, err := c.nodes["s1r1"].runFormatted(text+" SETTINGS max_execution_time = 0.3", "TSV")
		checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	}
}

func TestHashesOfStreamedRowsAreAccountedAndOptional(t *testing.T) {
	c := startItemCluster(t)
	node := c.nodes["s1r1"]
	for _, limitBytes := range []int64{1 << 30, 1 << 20} {
		node.executor.allTrackedMemory = operator.NewMemory(nil, "", limitBytes)
		var output blockCollector
		statistics, err := node.runInto(t.Context(), "SELECT value FROM items", &output)
		require.NoError(t, err)
		tracked := node.executor.allTrackedMemory
		expectedBytes := min(hashBytes*itemCount, limitBytes)
		if output.rows.RowCount != itemCount || tracked.GetUsedBytes() != 0 || tracked.GetPeakBytes() < expectedBytes/2 ||
			tracked.GetPeakBytes() > 2*expectedBytes || statistics.PeakMemoryBytes < expectedBytes/2 {
			t.Errorf("limit %d: %d rows, hashes of %d bytes at the peak and %d at the end, query peak %d; expected %d rows and about %d bytes",
				limitBytes, output.rows.RowCount, tracked.GetPeakBytes(), tracked.GetUsedBytes(), statistics.PeakMemoryBytes, itemCount, expectedBytes)
		}
	}
}

func TestLastReplicaIsSparedQueryThatLostTwo(t *testing.T) {
	c := startItemCluster(t)
	for _, name := range []string{"s2r1", "s2r2"} {
		c.network.RestartNode(t, name)
		server := c.network.Servers[name]
		fragmentMethod.Handle(server, func(ctx context.Context, _ *fragment, stream *peer.Stream) error {
			err := errors.Join(stream.Send(report{Status: fragmentStatus{IsStarted: true}}), stream.Flush())
			go server.Close()
			<-t.Context().Done()
			return errors.Join(err, ctx.Err())
		})
	}
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM items", "TSV")
	checkError(t, err, errcode.AllConnectionTriesFailed, "2 replicas were lost")
	c.checkItemQueries(false)
}

func TestComputingReplicaReportsProgress(t *testing.T) {
	c := startItemCluster(t)
	c.network.RestartNode(t, "s2r1")
	fragmentMethod.Handle(c.network.Servers["s2r1"], func(ctx context.Context, f *fragment, _ *peer.Stream) error {
		run := c.nodes["s2r1"].executor.newFragmentRun(ctx, f, operator.NewMemory(nil, "", 0), scheduler.Default.NewQuery(time.Now(), 0))
		_, err := run.run(ctx, func() error { return nil }, func(*column.Block, []column.Field) error {
			first, second := run.getStatus(), run.getStatus()
			return errcode.New(errcode.BadArguments, "has progress: %t", first != second)
		})
		return err
	})
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT value FROM items SETTINGS max_threads = 1", "TSV")
	checkError(t, err, errcode.BadArguments, "has progress: true")
}

func TestLargeShardIsNoStraggler(t *testing.T) {
	d := &distribution{execution: &execution{Executor: &Executor{timing: defaultTiming}}}
	d.finishedCount.Store(1)
	const elapsed = time.Minute
	for _, test := range []struct {
		finishedRows, readRows uint64
		isStraggler            bool
	}{{1e6, 5e5, true}, {1e6, 1e8, false}, {0, 0, false}} {
		d.finishedRows.Store(test.finishedRows)
		if delay := d.getStragglerDelay(time.Second, fragmentStatus{ReadRows: test.readRows}); elapsed >= delay != test.isStraggler {
			t.Errorf("%+v: the delay is %v, and %v have elapsed", test, delay, elapsed)
		}
	}
}
