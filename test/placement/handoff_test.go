package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Shard 3 is the one that fails.
var (
	homedInFailedShard = listBatches(0, 3)
	homedInEveryShard  = listBatches(10, 1, 2, 3)
	laterBatches       = listBatches(20, 1, 2, 3)
)

func (x *table) listConflictFiles() []string {
	x.t.Helper()
	return strings.Fields(x.query(1, "SELECT path FROM clusterAllReplicas('main', system.detached_parts) WHERE table = '$table' AND reason = 'pending-conflict'"))
}

func (x *table) requireNoConflict() {
	x.t.Helper()
	x.requireRows()
	if paths := x.listConflictFiles(); len(paths) > 0 {
		x.t.Fatalf("files of conflicting inserts %q, expected none", paths)
	}
}

// buildRetryCase retries through both healthy shards: inserts that the failed shard stores, inserts that another stores, and new ones.
func buildRetryCase(options ...insertOption) outageCase {
	all := slices.Concat(homedInEveryShard, homedInFailedShard, laterBatches)
	return outageCase{
		before: func(x *table) {
			x.insertBatches(3, homedInEveryShard, options...)
			x.insertBatches(2, homedInFailedShard, options...)
		},
		during: func(x *table) {
			x.handOffBatches(1, all, options...)
			x.handOffBatches(2, all, options...)
			x.handOffBatches(1, all, options...)
		},
		after: func(x *table) {
			x.requireDuplicates(all, options...)
			x.requireNoConflict()
		},
	}
}

func TestRetriesCountOnceWhileShardFails(t *testing.T) {
	t.Parallel()
	cases := map[string]outageCase{"token": buildRetryCase(), "no token": buildRetryCase(omitToken)}
	for name, outage := range map[string]struct{ begin, end func(*fixture) }{
		"frozen": {
			func(f *fixture) { f.signalShard(3, (*localcluster.Process).Pause) },
			func(f *fixture) { f.signalShard(3, (*localcluster.Process).Resume) },
		},
		"no quorum": {func(f *fixture) { killNodes(f.getShard(3)[:2]...) }, func(f *fixture) { f.startNodes(f.Nodes...) }},
		"cold start": {
			func(f *fixture) { killNodes(f.Nodes...); f.startNodes(f.Nodes[:6]...) },
			func(f *fixture) { killNodes(f.Nodes...); f.startNodes(f.Nodes...) },
		},
		"cold start without registry": {
			func(f *fixture) { killNodes(f.Nodes...); f.wipeRegistry(""); f.startNodes(f.Nodes[:6]...) },
			func(f *fixture) { f.wipeRegistry(""); f.startNodes(f.Nodes...) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, config.RestoreAuto)
			f.runOutageCases(cases, func() { outage.begin(f) }, func() { outage.end(f) })
		})
	}
}

func (f *fixture) runCasesWithShardDown(cases map[string]outageCase) {
	f.runOutageCases(cases, func() { killNodes(f.getShard(3)...) }, func() { f.startNodes(f.Nodes...) })
}

func TestEveryKindOfInsertIsHandedOff(t *testing.T) {
	t.Parallel()
	startFixture(t, config.RestoreAuto).runCasesWithShardDown(map[string]outageCase{
		"skipped field": buildRetryCase(omitToken, addField),
		"reads": {during: func(x *table) {
			x.handOffBatches(1, homedInEveryShard)
			for _, settings := range []string{"max_threads = 1", "skip_unavailable_shards = 1", "read_scope = 'replica'"} {
				x.requireConsistentRead(1, settings)
			}
		}},
		"foreground": {during: func(x *table) {
			_, err := x.getNode(1).Execute(x.t, x.buildInsert(300, setForeground))
			if !client.IsRetryable(err) || errcode.Is(err, errcode.UnknownStatusOfInsert) {
				x.t.Fatalf("insert without its home: error %v, expected a retryable refusal", err)
			}
			x.insertBatches(1, listBatches(0, 1, 2), setForeground)
		}},
		"conflict": {
			before: func(x *table) { x.insertBatches(2, []int{300}, setForeground) },
			during: func(x *table) {
				x.handOffBatches(1, []int{300}, changeValues)
				x.insertBatches(1, laterBatches)
			},
			after: (*table).requireKeptConflict,
		},
		"conflict of two pending inserts": {
			during: func(x *table) {
				x.handOffBatches(1, []int{300})
				x.insertBatches(1, []int{300}, changeValues)
			},
			after: func(x *table) {
				x.requireResult("SELECT count(), uniqExact(bucket), uniqExact(value > 770000) FROM $table", "2\t2\t1")
				if paths := x.listConflictFiles(); len(paths) < partitionCount {
					x.t.Errorf("files of the conflicting insert %q, expected one for each of %d partitions", paths, partitionCount)
				}
				x.truncateTable()
			},
		},
		"distributed table": {
			before: func(x *table) {
				x.query(1, "CREATE TABLE $table_all AS $table ENGINE = Distributed(main, default, $table)")
			},
			during: func(x *table) {
				x.handOffBatches(2, homedInEveryShard, func(request *client.Request) {
					request.Query = strings.Replace(request.Query, x.name, x.name+"_all", 1)
				})
			},
			after: func(x *table) {
				x.compareRows("the distributed table", x.parseRows(x.query(3, selectRows+"_all"+sequential)))
			},
		},
		"native protocol": {
			during: func(x *table) {
				x.insertNative(1, 300)
				x.insertNative(2, 300)
				x.requirePendingFiles()
			},
			after: func(x *table) { x.requireDuplicates([]int{300}) },
		},
		"spilled": {
			definition: "(batch UInt32, bucket UInt8, value UInt64, text String) PARTITION BY bucket ORDER BY value",
			during: func(x *table) {
				x.insertLargeSelect(1)
				x.insertLargeSelect(2)
				x.requirePendingFiles()
			},
			after: func(x *table) {
				x.insertLargeSelect(3)
				x.requireResult("SELECT count(), uniqExact(value), countIf(text = "+largeText+") FROM $table", "200000\t200000\t200000")
				x.truncateTable()
			},
		},
		"partition key from now": {
			definition: "(batch UInt32, bucket UInt8, value UInt64, time DateTime64(6) MATERIALIZED now64(6)) " +
				"PARTITION BY (toUnixTimestamp64Micro(time), bucket) ORDER BY batch",
			before: buildRetryCase().before, during: buildRetryCase().during, after: buildRetryCase().after,
		},
	})
}

// requireKeptConflict requires that the rows of batch 300 with changeValues are not in the table, and that detached files have them.
func (x *table) requireKeptConflict() {
	x.requireRows()
	var keptRows strings.Builder
	for _, path := range x.listConflictFiles() {
		keptRows.WriteString(clustertest.RunCommand(x.t, "inspect", "--format", "CSV", path).Stdout)
	}
	require.Contains(x.t, keptRows.String(), "300,0,773000\n", "300,1,773001\n")
	for shard := 1; shard <= x.countShards(); shard++ {
		if _, err := x.getNode(shard).ExecuteWithRetries(x.t, x.buildInsert(300, changeValues, setForeground)); !errcode.Is(err, errcode.IncorrectData) {
			x.t.Errorf("conflict through shard %d: error %v, expected code 117", shard, err)
		}
	}
}

const largeText = "concat(repeat('x', 1000), toString(value))"

// insertLargeSelect inserts 200 MB, which exceeds what a node of the fixture keeps in memory.
func (x *table) insertLargeSelect(shard int) {
	x.t.Helper()
	x.query(shard, fmt.Sprintf("INSERT INTO $table SETTINGS insert_deduplication_token = '%s' "+
		"SELECT 300, number %% 2, number AS value, %s FROM numbers(200000)", findToken(300), largeText))
}

func (x *table) insertNative(shard, batch int) {
	x.t.Helper()
	connection, err := ch.Dial(x.t.Context(), ch.Options{Address: x.getNode(shard).NativeAddress})
	require.NoError(x.t, err)
	defer connection.Close()
	require.NoError(x.t, connection.Do(x.t.Context(), ch.Query{
		Body:     "INSERT INTO " + x.name + " VALUES",
		Settings: []ch.Setting{{Key: "insert_deduplication_token", Value: findToken(batch)}},
		Input: proto.Input{
			{Name: "batch", Data: proto.ColUInt32{uint32(batch), uint32(batch)}},
			{Name: "bucket", Data: proto.ColUInt8{0, 1}},
			{Name: "value", Data: proto.ColUInt64{uint64(makeRow(batch, 0).Value), uint64(makeRow(batch, 1).Value)}},
		},
	}))
	x.expectBatch(batch)
}

// Each audit waits for shard 3, so even an insert with a random ID is pending.
func TestEqualInsertsWithoutDeduplicationAllCount(t *testing.T) {
	t.Parallel()
	x := startFixture(t, config.RestoreAuto).createTable("events", columns+" ENGINE = MergeTree PARTITION BY bucket ORDER BY batch")
	killNodes(x.Nodes...)
	x.wipeRegistry("")
	x.startNodes(x.Nodes[:6]...)
	x.handOffBatches(1, []int{100, 100, 100}, omitToken)
	x.insertBatches(2, []int{100, 100}, omitToken)
	x.startNodes(x.Nodes...)
	x.requireResult("SELECT count() FROM $table", "10")
}
