package ingest_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"
	"github.com/prometheus/procfs"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const eventsTable = "ads.events"

// startEventsCluster starts nodes with 2 cores each, and creates eventsTable.
func startEventsCluster(t testing.TB, options localcluster.Options) *clustertest.Cluster {
	if _, err := procfs.Self(); err != nil {
		t.Skip("the measurement needs /proc")
	}
	options.NodeCores = 2
	cluster := clustertest.Start(t, options)
	for _, statement := range workload.ListSchemaStatements("events") {
		cluster.Nodes[0].Query(t, statement)
	}
	return cluster
}

// makeEventsRequest returns an insert of generated rows of today, without a token. Native is compressed with LZ4.
func makeEventsRequest(t testing.TB, formatName string, number, rowCount int) client.Request {
	block := workload.NewGenerator(1).Generate(workload.Batch{
		Number: uint64(number), RowCount: rowCount, StartTime: time.Now().Truncate(24 * time.Hour), Duration: time.Minute,
	})
	request := client.Request{Query: workload.BuildInsert(eventsTable, formatName), Data: encodeBlock(t, formatName, block)}
	if formatName == "Native" {
		request.Data, request.Settings = []byte(compressFrames(string(request.Data))), map[string]string{"decompress": "1"}
	}
	return request
}

func encodeBlock(t testing.TB, formatName string, block *column.Block) []byte {
	data, err := format.Encode(formatName, workload.EventFields, block)
	require.NoError(t, err)
	return data
}

// sendInsert retries request until it is saved, and returns its latency.
func sendInsert(t testing.TB, sender *client.Client, request client.Request) time.Duration {
	start := time.Now()
	if _, err := sender.ExecuteWithRetries(t.Context(), client.RetryPolicy{Timeout: clustertest.Timeout}, request); err != nil {
		t.Error(err)
	}
	return time.Since(start)
}

// sendBulkInserts sends insertCount inserts with distinct tokens, back to back on each connection, and returns their latencies.
func sendBulkInserts(t testing.TB, nodes []*clustertest.Node, requests []client.Request, connectionCount, insertCount int) []time.Duration {
	latencies := make([]time.Duration, insertCount)
	var sentCount atomic.Int64
	var connections sync.WaitGroup
	for connection := range connectionCount {
		connections.Go(func() {
			sender := client.New(nodes[connection%len(nodes)].ClientOptions)
			defer sender.Close()
			for index := int(sentCount.Add(1)) - 1; index < insertCount && !t.Failed(); index = int(sentCount.Add(1)) - 1 {
				request := requests[index%len(requests)]
				request.Token = fmt.Sprint("flood-", index)
				latencies[index] = sendInsert(t, sender, request)
			}
		})
	}
	connections.Wait()
	return latencies
}

func getPeakMemoryMiB(t testing.TB, node *clustertest.Node) int {
	process, err := procfs.NewProc(node.GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return int(status.VmHWM >> 20)
}

// sendLargeInsert streams at least sizeBytes of RowBinary as one insert, and checks that every row is stored.
func sendLargeInsert(t testing.TB, node *clustertest.Node, sizeBytes int) {
	const batchRows = 100_000
	request := makeEventsRequest(t, "RowBinary", 0, batchRows)
	readers := make([]io.Reader, sizeBytes/len(request.Data)+1)
	for index := range readers {
		readers[index] = bytes.NewReader(request.Data)
	}
	request.Data, request.Stream = nil, io.MultiReader(readers...)
	_, err := node.Client.Execute(t.Context(), request)
	require.NoError(t, err)
	node.WaitForResult(t, "SELECT count() FROM "+eventsTable, strconv.Itoa(len(readers)*batchRows))
}

// checkOversizedBlocks sends small bodies that decode to 800 MB.
func checkOversizedBlocks(t *testing.T, node *clustertest.Node) {
	zeros := append(binary.AppendUvarint([]byte{1}, 100_000_000), "\x08event_id\x06UInt64"...)
	zeros = append([]byte(compressFrames(string(zeros))), strings.Repeat(compressFrames(string(make([]byte, 1_000_000))), 800)...)
	repeated := nativeblock.Append(nil, []column.Field{{Name: "page_url", Type: column.String.WithLowCardinality(true)}}, &column.Block{
		RowCount: 800, Vectors: []column.Vector{&column.Dictionary{Codes: make([]uint32, 800), Values: column.NewStrings(strings.Repeat("x", 1_000_000))}},
	}, nativeblock.Options{})
	for name, data := range map[string][]byte{"compression": zeros, "a dictionary": []byte(compressFrames(string(repeated)))} {
		_, err := node.Execute(t, client.Request{
			Query: "INSERT INTO " + eventsTable + " FORMAT Native", Data: data, Settings: map[string]string{"decompress": "1"},
		})
		if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), "limits.memory_mib") {
			t.Errorf("a block that expands through %s: %v, expected an error that names the limit", name, err)
		}
	}
}

// sendInlineInserts sends one statement with 4 MiB of inline data on each of connectionCount native connections.
func sendInlineInserts(t *testing.T, node *clustertest.Node, connectionCount int) {
	const rowCount = 4096
	node.Query(t, "CREATE TABLE texts (text String) ENGINE = MergeTree ORDER BY tuple()")
	statement := "INSERT INTO texts SETTINGS insert_deduplicate = 0 FORMAT CSV\n" + strings.Repeat(strings.Repeat("x", 1023)+"\n", rowCount)
	var connections sync.WaitGroup
	for range connectionCount {
		connections.Go(func() {
			if err := client.Retry(t.Context(), client.RetryPolicy{Timeout: clustertest.Timeout}, func(ctx context.Context, _ int) error {
				connection, err := ch.Dial(ctx, ch.Options{Address: node.NativeAddress, ReadTimeout: ch.NoTimeout})
				if err != nil {
					return err
				}
				defer connection.Close()
				if err = connection.Do(ctx, ch.Query{Body: statement}); ch.IsErr(err, proto.Error(errcode.TooManySimultaneousQueries)) {
					return errcode.New(errcode.TooManySimultaneousQueries, "%w", err)
				}
				return err
			}); err != nil {
				t.Error(err)
			}
		})
	}
	connections.Wait()
	node.WaitForResult(t, "SELECT count() FROM texts", strconv.Itoa(connectionCount*rowCount))
}

// Each insert sends a few MiB in one block, and its complete rows or their sorting need more than the node has.
func TestMemoryOfDefaultsIsBounded(t *testing.T) {
	const memoryMiB = 512
	cluster := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = memoryMiB }})
	node, manyColumns := cluster.Nodes[0], ""
	for index := range 999 {
		manyColumns += fmt.Sprintf(", c%d UInt64", index)
	}
	for index, c := range []struct {
		columns  string
		rowCount int
	}{
		{manyColumns, 80_000}, {", padded FixedString(200)", 3_000_000},
		{", text String DEFAULT repeat(toString(n), 100000)", 6000}, {"", 24_000_000},
	} {
		node.Query(t, fmt.Sprintf("CREATE TABLE t%d (n UInt8%s) ENGINE = ReplicatedMergeTree ORDER BY n", index, c.columns))
		block := append(binary.AppendUvarint([]byte{1}, uint64(c.rowCount)), "\x01n\x05UInt8"...)
		block = append(block, bytes.Repeat([]byte{2, 1}, c.rowCount/2)...)
		node.MustExecute(t, client.Request{Query: fmt.Sprintf("INSERT INTO t%d (n) FORMAT Native", index), Data: block})
		node.WaitForResult(t, fmt.Sprint("SELECT sum(n) FROM t", index), strconv.Itoa(c.rowCount/2*3))
		if peakMiB := getPeakMemoryMiB(t, node); peakMiB > memoryMiB {
			t.Fatalf("%d MiB for %d rows with the columns %.40q, and the limit is %d", peakMiB, c.rowCount, c.columns, memoryMiB)
		}
	}
}

// Each load is larger than the memory of the node. The benchmarks repeat them at the default of 2 GiB.
func TestMemoryIsBounded(t *testing.T) {
	const memoryMiB = 512
	cluster := startEventsCluster(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = memoryMiB }})
	sendLargeInsert(t, cluster.Nodes[0], 600<<20)
	checkOversizedBlocks(t, cluster.Nodes[2])
	sendInlineInserts(t, cluster.Nodes[2], 150)
	cluster.Nodes[0].Query(t, "TRUNCATE TABLE "+eventsTable)
	sendBulkInserts(t, cluster.Nodes[1:2], []client.Request{makeEventsRequest(t, "Native", 0, 5000)}, 1000, 1000)
	cluster.Nodes[1].WaitForResult(t, "SELECT count() FROM "+eventsTable, "5000000")
	for _, node := range cluster.Nodes {
		peakMiB := getPeakMemoryMiB(t, node)
		t.Logf("%s used %d MiB", node.Name, peakMiB)
		if peakMiB > memoryMiB {
			t.Errorf("%s used %d MiB, and its limit is %d", node.Name, peakMiB, memoryMiB)
		}
	}
}

// reportCosts reports the CPU time of all processes, the largest node's peak memory and the number of inserted parts.
func reportCosts(b *testing.B, cluster *clustertest.Cluster, rowCount int) {
	var cpuSeconds float64
	var peakMiB int
	processIDs := []int{cluster.Coordinators[0].GetPID()}
	for _, node := range cluster.Nodes {
		processIDs, peakMiB = append(processIDs, node.GetPID()), max(peakMiB, getPeakMemoryMiB(b, node))
	}
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		cpuSeconds += stat.CPUTime()
	}
	partCount, err := strconv.Atoi(cluster.Nodes[0].Query(b,
		"SELECT sum(max_block_number - min_block_number + 1) FROM system.parts WHERE active AND table = 'events'"))
	require.NoError(b, err)
	b.ReportMetric(cpuSeconds/float64(rowCount)*1e6, "cpu-s/Mrows")
	b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(float64(peakMiB), "peak-MiB")
	b.ReportMetric(float64(partCount), "parts")
	b.ReportMetric(0, "ns/op")
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// The benchmarks do a fixed amount of work on a new cluster. Run them with -benchtime 1x, on at least 8 cores.
func BenchmarkBulkIngest(b *testing.B) {
	for _, formatName := range []string{"Native", "RowBinary", "CSV", "JSONEachRow"} {
		for _, c := range []struct{ batchRows, connectionCount, insertCount int }{
			{100, 1, 1000}, {100, 32, 20_000}, {100, 1000, 100_000}, {1000, 32, 8000}, {3000, 32, 4000},
			{10_000, 32, 1500}, {10_000, 1000, 2000}, {100_000, 32, 150}, {1_000_000, 4, 24},
		} {
			b.Run(fmt.Sprintf("%s/rows=%d/connections=%d", formatName, c.batchRows, c.connectionCount), func(b *testing.B) {
				cluster := startEventsCluster(b, localcluster.Options{PinCores: true})
				requests := make([]client.Request, min(c.insertCount, max(2, 500_000/c.batchRows)))
				for index := range requests {
					requests[index] = makeEventsRequest(b, formatName, index, c.batchRows)
				}
				b.ResetTimer()
				latencies := sendBulkInserts(b, cluster.Nodes, requests, c.connectionCount, c.insertCount)
				b.StopTimer()
				reportLatencies(b, "insert", latencies)
				reportCosts(b, cluster, c.batchRows*c.insertCount)
			})
		}
	}
}

// BenchmarkLiveInserts sends 5,000 rows every 100 ms in an open loop, while 32 connections send a backlog.
func BenchmarkLiveInserts(b *testing.B) {
	for _, c := range []struct {
		name, formatName       string
		nodeCount, insertCount int
	}{{"three_nodes", "Native", 3, 4000}, {"one_node", "Native", 1, 3000}, {"one_node_json", "JSONEachRow", 1, 1500}} {
		b.Run(c.name, func(b *testing.B) {
			cluster := startEventsCluster(b, localcluster.Options{PinCores: true})
			nodes, live := cluster.Nodes[:c.nodeCount], makeEventsRequest(b, "Native", 100, 5000)
			backlog := make([]client.Request, 50)
			for index := range backlog {
				backlog[index] = makeEventsRequest(b, c.formatName, index, 10_000)
			}
			b.ResetTimer()
			drained := make(chan []time.Duration, 1)
			go func() { drained <- sendBulkInserts(b, nodes, backlog, 32, c.insertCount) }()
			var pending []chan time.Duration
			for ticks := time.Tick(100 * time.Millisecond); len(drained) == 0; <-ticks {
				request, node, latency := live, nodes[len(pending)%len(nodes)], make(chan time.Duration, 1)
				request.Token, pending = fmt.Sprint("live-", len(pending)), append(pending, latency)
				go func() { latency <- sendInsert(b, node.Client, request) }()
			}
			b.StopTimer()
			var latencies []time.Duration
			for _, latency := range pending {
				latencies = append(latencies, <-latency)
			}
			reportLatencies(b, "live", latencies)
			reportLatencies(b, "backlog", <-drained)
			reportCosts(b, cluster, c.insertCount*10_000+len(pending)*5000)
		})
	}
}

func BenchmarkOneLargeInsert(b *testing.B) {
	cluster := startEventsCluster(b, localcluster.Options{PinCores: true})
	b.ResetTimer()
	sendLargeInsert(b, cluster.Nodes[0], 5e9)
	b.StopTimer()
	rowCount, err := strconv.Atoi(cluster.Nodes[0].Query(b, "SELECT count() FROM "+eventsTable))
	require.NoError(b, err)
	reportCosts(b, cluster, rowCount)
}
