package streams

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestBatches(t *testing.T) {
	t.Parallel()
	shared := startFixture(t, 2)
	for name, run := range map[string]func(*fixture){
		"overlap": testOverlap, "gaps": testGaps, "no rows": testBatchWithoutRows, "invalid": testInvalidBatches, "native": testNativeClient,
		"spread": testPartitionsSpread, "move": testMove, "two producers": testTwoProducersDuringMoves, "abandoned move": testAbandonedMove,
		"drop": testDropAndBackup, "ttl": testTTL, "view": testMaterializedView, "declared start": testSkipDeclaresStart,
	} {
		t.Run(name, func(t *testing.T) {
			run(&fixture{Cluster: shared.Cluster, t: t, node: shared.Nodes[rand.N(len(shared.Nodes))]})
		})
	}
}

func testOverlap(f *fixture) {
	f.requireResult(selectStream("count()", "a"), "0")
	if f.saveFirst("a", 1000, 1010).Duplicate || !f.save("a", 1000, 1010).Duplicate {
		f.t.Fatal("expected that exactly the second of two equal batches is a duplicate")
	}
	f.requireOverlap("a", 1000, 1005, 1010)
	f.requireOverlap("a", 1005, 1020, 1010)
	other := buildBatch("a", 1000, 1010)
	other.Data = []byte("a\t7\n")
	f.requireError(other, errcode.IncorrectData, "next_offset=1010")
	request := buildBatch("a", 1010, 1020)
	request.Settings["insert_stream_source_end"] = "1500"
	f.node.MustExecuteWithRetries(f.t, request)
	f.requireResult(selectStream("first_offset, next_offset, gap_end, gaps, pause_reason", "a"), "1000\t1020\t\\N\t[]\t")
	clustertest.WaitUntil(f.t, "the leader knows the lag", func() error { // A new leader learns it from the next batch.
		f.node.MustExecuteWithRetries(f.t, request)
		if lag := f.query(selectStream("lag", "a")); lag != "480" {
			return errors.New(lag)
		}
		return nil
	})
	f.node.MustExecuteWithRetries(f.t, client.Request{Query: "INSERT INTO events SELECT 'a', number + 1020 FROM numbers(5)", Settings: buildSettings("a", 1020, 1025)})
	f.requireOffsets("a", 1000, 1025)
}

func testGaps(f *fixture) {
	f.save("gaps", 0, 10)
	f.save("gaps", 20, 30)
	f.save("gaps", 40, 50)
	f.requireResult(selectStream("next_offset, gap_end, end_offset, gaps", "gaps"), "10\t20\t50\t['[10, 20)','[30, 40)']")
	f.requireError(buildBatch("gaps", 10, 25), errcode.DuplicateDataPart, "next_offset=10, and end that batch at or before gap_end=20")
	f.save("gaps", 10, 20)
	f.query("ALTER TABLE events SKIP STREAM 'gaps' TO OFFSET 35")
	f.requireOverlap("gaps", 30, 40, 35)
	f.save("gaps", 35, 40)
	f.requireResult(selectStream("next_offset, skipped_to, gaps", "gaps"), "50\t35\t[]")
	f.requireResult("SELECT count() FROM events WHERE stream = 'gaps'", "45")
}

func testBatchWithoutRows(f *fixture) {
	request := client.Request{Query: "INSERT INTO events FORMAT TSV", Settings: buildSettings("empty", 0, 10)}
	f.requireError(request, errcode.NoDataToInsert, "insert_stream_is_empty") // A client can have lost the body of its retry.
	f.requireResult(selectStream("count()", "empty"), "0")
	request.Settings["insert_stream_is_empty"] = "1"
	f.node.MustExecuteWithRetries(f.t, request)
	if !f.node.MustExecuteWithRetries(f.t, request).Duplicate {
		f.t.Fatal("the repeat of a batch without rows is no duplicate")
	}
	f.node.MustExecuteWithRetries(f.t, client.Request{Query: "INSERT INTO events SELECT 'empty', 1 WHERE 0", Settings: buildSettings("empty", 10, 15)})
	f.requireOverlap("empty", 0, 10, 15)
	f.query("CREATE TABLE spaces (id UInt8) ENGINE = MergeTree ORDER BY id")
	f.node.MustExecuteWithRetries(f.t, client.Request{Query: "INSERT INTO spaces FORMAT RowBinary", Data: []byte(" "), Settings: buildSettings("s", 0, 1)})
	request = buildBatch("empty", 15, 20)
	request.Settings["insert_stream_is_empty"] = "1"
	f.requireError(request, errcode.BadArguments, "has 5 rows")
}

func testInvalidBatches(f *fixture) {
	for _, invalid := range []struct{ setting, value, expectedText string }{
		{"insert_stream", "", "need insert_stream"}, {"insert_stream", "a\nb", "control characters"},
		{"insert_stream_to", "5", "the end is exclusive"}, {"insert_stream_to", "18446744073709551615", "the end is exclusive"},
		{"insert_shard_id", "1", "remove"}, {"insert_deduplication_token", "t", "remove"},
	} {
		request := buildBatch("invalid", 5, 10)
		request.Settings[invalid.setting] = invalid.value
		f.requireError(request, errcode.BadArguments, invalid.expectedText)
	}
	malformed := buildBatch("invalid", 0, 5)
	malformed.Data = append(malformed.Data, "invalid\tx\n"...)
	if _, err := f.node.ExecuteWithRetries(f.t, malformed); err == nil {
		f.t.Fatal("a batch with a malformed row is saved")
	}
	f.requireResult(selectStream("count()", "invalid"), "0")
	f.query("CREATE TABLE input (stream String, id UInt64) ENGINE = Null")
	f.requireError(useTable(buildBatch("invalid", 0, 5), "input"), errcode.NotImplemented, "Null table")
	f.requireError(client.Request{Query: "ALTER TABLE events MOVE STREAM 'a' TO SHARD 3"}, errcode.BadArguments, "shards 1 to 2")
	f.requireError(client.Request{Query: "ALTER TABLE events RESUME STREAMS, DROP PARTITION 1"}, errcode.NotImplemented, "together with")
	f.requireError(client.Request{Query: "ALTER TABLE events DROP PARTITION 1, RESUME STREAMS"}, errcode.NotImplemented, "together with")
}

func testNativeClient(f *fixture) {
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{f.node.NativeAddress}})
	require.NoError(f.t, err)
	defer connection.Close()
	send := func(from, to, rowCount uint64) (exception *clickhouse.Exception) {
		clustertest.WaitUntil(f.t, "the batch is decided", func() error {
			ctx := clickhouse.Context(f.t.Context(), clickhouse.WithSettings(clickhouse.Settings{
				"insert_stream": "native", "insert_stream_from": from, "insert_stream_to": to, "insert_stream_is_empty": rowCount == 0 && from > 0,
			}))
			batch, err := connection.PrepareBatch(ctx, "INSERT INTO events")
			for offset := from; offset < from+rowCount && err == nil; offset++ {
				err = batch.Append("native", offset)
			}
			if err == nil {
				err = batch.Send()
			}
			if exception, _ = errors.AsType[*clickhouse.Exception](err); exception != nil && !errcode.Code(exception.Code).IsRetryable() {
				return nil
			}
			return err
		})
		return exception
	}
	if exception := send(0, 10, 0); exception == nil || errcode.Code(exception.Code) != errcode.NoDataToInsert {
		f.t.Fatalf("error %v, expected code %s without insert_stream_is_empty", exception, errcode.NoDataToInsert)
	}
	for _, batch := range [][3]uint64{{0, 10, 10}, {0, 10, 10}, {10, 15, 0}} {
		if exception := send(batch[0], batch[1], batch[2]); exception != nil {
			f.t.Fatalf("batch %v: %v", batch, exception)
		}
	}
	if exception := send(5, 20, 15); exception == nil || errcode.Code(exception.Code) != errcode.DuplicateDataPart || nextOffsetPattern.FindString(exception.Message) != "next_offset=15" {
		f.t.Fatalf("error %v, expected an overlap with next_offset=15", exception)
	}
	var nextOffset uint64
	clustertest.WaitUntil(f.t, "the stream is read", func() error {
		return connection.QueryRow(f.t.Context(), "SELECT next_offset FROM system.streams WHERE table = 'events' AND name = ?", "native").Scan(&nextOffset)
	})
	if nextOffset != 15 {
		f.t.Fatalf("next_offset is %d, expected 15", nextOffset)
	}
	f.requireOffsets("native", 0, 10)
}

func testPartitionsSpread(f *fixture) {
	for partition := range 12 {
		f.save(fmt.Sprint("topic-", partition), 0, 2)
	}
	f.requireResult("SELECT shard, count() FROM system.streams WHERE name LIKE 'topic-%' GROUP BY shard ORDER BY shard", "1\t6\n2\t6")
}

func testMove(f *fixture) {
	f.save("moved", 0, 10)
	f.save("moved", 20, 30)
	home := f.readShard("moved")
	f.query(fmt.Sprintf("ALTER TABLE events MOVE STREAM 'moved' TO SHARD %d", 3-home))
	f.requireResult(selectStream("shard, target_shard, next_offset, gap_end", "moved"), fmt.Sprintf("%d\t0\t10\t20", 3-home))
	f.save("moved", 30, 45)
	f.requireOverlap("moved", 25, 35, 45)
	if !f.save("moved", 20, 30).Duplicate {
		f.t.Fatal("the repeat of a batch from before the move is no duplicate")
	}
	f.save("moved", 10, 20)
	f.requireOffsets("moved", 0, 45)
	for shard, expected := range map[int]string{home: "30", 3 - home: "15"} {
		f.listReplicas(shard)[0].WaitForResult(f.t, "SELECT count() FROM events WHERE stream = 'moved' SETTINGS read_scope = 'replica'", expected)
	}
}

// The statement's timeout grows until it suffices, so some attempts end between the two entries of the catalog.
func testAbandonedMove(f *fixture) {
	f.save("abandoned", 0, 1)
	for end, timeout := 1, time.Millisecond; ; end, timeout = end+1, timeout*3/2 {
		_, err := f.node.Execute(f.t, client.Request{
			Query:    fmt.Sprintf("ALTER TABLE events MOVE STREAM 'abandoned' TO SHARD %d", 3-f.readShard("abandoned")),
			Settings: map[string]string{"distributed_ddl_task_timeout": fmt.Sprintf("%.3f", timeout.Seconds())},
		})
		if err != nil && (!client.IsRetryable(err) || timeout > clustertest.Timeout) {
			f.t.Fatal(err)
		}
		f.node.WaitForResult(f.t, selectStream("target_shard", "abandoned"), "0")
		if f.save("abandoned", end, end+1); err == nil {
			f.requireOffsets("abandoned", 0, end+1)
			return
		}
	}
}

func testTwoProducersDuringMoves(f *fixture) {
	const name, moveCount = "contended", 6
	var isDone atomic.Bool
	var producers sync.WaitGroup
	for _, node := range []*clustertest.Node{f.Nodes[1], f.Nodes[5]} {
		producers.Go(func() {
			for next := 0; !isDone.Load(); {
				end := next + 1 + rand.N(20)
				switch _, err := node.Execute(f.t, buildBatch(name, next, end)); {
				case err == nil:
					next = end
				case errcode.Is(err, errcode.DuplicateDataPart):
					next, _ = strconv.Atoi(nextOffsetPattern.FindStringSubmatch(err.Error())[1])
				case !client.IsRetryable(err):
					f.t.Error(err)
					return
				}
			}
		})
	}
	stopProducers := func() { isDone.Store(true); producers.Wait() }
	defer stopProducers()
	for move := range moveCount {
		f.query(fmt.Sprintf("ALTER TABLE events MOVE STREAM '%s' TO SHARD %d", name, move%2+1))
		f.node.WaitForResult(f.t, selectStream("next_offset > 20 + "+f.query(selectStream("max(next_offset)", name)), name), "1")
	}
	stopProducers()
	end, _ := strconv.Atoi(f.query(selectStream("end_offset", name)))
	f.requireOffsets(name, 0, end)
}

func useTable(request client.Request, table string) client.Request {
	request.Query = "INSERT INTO " + table + " FORMAT TSV"
	return request
}

func testDropAndBackup(f *fixture) {
	f.query("CREATE TABLE dropped AS events")
	batch := useTable(buildBatch("s", 0, 10), "dropped")
	f.node.MustExecuteWithRetries(f.t, batch)
	f.query("ALTER TABLE dropped ON CLUSTER default FREEZE WITH NAME 'before'")
	f.query("ALTER TABLE dropped DROP PARTITION 0")
	if !f.node.MustExecuteWithRetries(f.t, batch).Duplicate {
		f.t.Fatal("the repeat of a batch that has lost a partition is no duplicate")
	}
	f.requireResult("SELECT count() FROM dropped", "5")
	f.query("TRUNCATE TABLE dropped")
	f.requireError(batch, errcode.DuplicateDataPart, "next_offset=10")
	for range 2 {
		f.query("ALTER TABLE dropped ON CLUSTER default ATTACH BACKUP 'before'")
		f.requireResult("SELECT count(), uniqExact(id) FROM dropped", "10\t10")
	}
}

// A drop of the source closes its partitions to inserts while it archives the view's rows.
func testMaterializedView(f *fixture) {
	f.query("CREATE TABLE viewed AS events")
	f.query("CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY id AS SELECT id, count() AS copies FROM viewed GROUP BY id")
	var isDone atomic.Bool
	var producer sync.WaitGroup
	var end atomic.Int64
	producer.Go(func() {
		for next := 0; !isDone.Load(); next += 5 {
			for range 2 {
				if _, err := f.node.ExecuteWithRetries(f.t, useTable(buildBatch("s", next, next+5), "viewed")); err != nil && !errcode.Is(err, errcode.DuplicateDataPart) {
					f.t.Error(err)
					return
				}
			}
			end.Store(int64(next + 5))
		}
	})
	stopProducer := func() { isDone.Store(true); producer.Wait() }
	defer stopProducer()
	for index, statement := range []string{"ALTER TABLE viewed DROP PARTITION 0", "TRUNCATE TABLE viewed"} {
		f.query(fmt.Sprintf("ALTER TABLE viewed MOVE STREAM 's' TO SHARD %d", index+1))
		f.node.WaitForResult(f.t, fmt.Sprintf("SELECT max(id) > %d FROM viewed", end.Load()+10), "1")
		f.query(statement)
	}
	stopProducer()
	f.node.WaitForResult(f.t, "SELECT sum(copies), uniqExact(id) FROM totals", fmt.Sprintf("%[1]d\t%[1]d", end.Load()))
}

func testTTL(f *fixture) {
	f.query("CREATE TABLE expiring (stream String, id UInt64) ENGINE = MergeTree ORDER BY id TTL toDateTime(id)")
	batch := useTable(buildBatch("s", 1, 10), "expiring")
	batch.Settings["insert_stream_start"] = "1"
	f.node.MustExecuteWithRetries(f.t, batch)
	f.node.WaitForResult(f.t, "SELECT count() FROM expiring", "0")
	f.requireError(batch, errcode.DuplicateDataPart, "next_offset=10")
}

func testSkipDeclaresStart(f *fixture) {
	f.query("ALTER TABLE events SKIP STREAM 'declared' TO OFFSET 100")
	f.save("declared", 110, 120)
	f.requireResult(selectStream("next_offset, gap_end", "declared"), "100\t110")
}

// The first batch of each stream has not reached the cluster. A later one would hide its offsets from next_offset.
func TestLaterBatchWaitsForFirst(t *testing.T) {
	t.Parallel()
	shared := startFixture(t, 2)
	for _, start := range []int{0, 100} {
		for _, node := range []*clustertest.Node{shared.Nodes[0], shared.Nodes[3]} { // One of them forwards the batch.
			name := fmt.Sprint(node.Name, "-from-", start*2)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := &fixture{Cluster: shared.Cluster, t: t, node: node}
				first, second := buildBatch(name, start, start+10), buildBatch(name, start+10, start+20)
				if start > 0 {
					first.Settings["insert_stream_start"], second.Settings["insert_stream_start"] = strconv.Itoa(start), strconv.Itoa(start)
				}
				f.requireError(second, errcode.TableIsReadOnly, "set insert_stream_start")
				f.requireResult(selectStream("count()", name), "0")
				f.node.MustExecuteWithRetries(t, first)
				f.save(name, start+20, start+30) // A stream with offsets needs no start.
				f.requireResult(selectStream("next_offset, gap_end", name), fmt.Sprint(start+10, "\t", start+20))
				f.node.MustExecuteWithRetries(t, second)
				f.requireOffsets(name, start, start+30)
			})
		}
	}
}
