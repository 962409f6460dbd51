package faults

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The ingest service of forwardingNode forwards its inserts to that of writingNode.
const writingNode, forwardingNode = "s1r1", "s1r2"

// raceFixture connects ingest services to shards in the test's process, so that a test orders the steps of concurrent writers.
type raceFixture struct {
	*shard.Client
	t            *testing.T
	shards       []*shardtest.Shard
	services     map[string]*ingest.Service
	table        atomic.Pointer[schema.Table]
	settings     map[string]string // Those that applyColumns gives the table.
	reportClient *shard.Client     // Sends the reports of refusals.
	// writeHook runs between the lookups of an insert and its reservation. It can modify the request.
	writeHook atomic.Pointer[func(*shard.InsertRequest)]
}

func startRaceFixture(t *testing.T, shardCount int) *raceFixture {
	f := &raceFixture{t: t, shards: shardtest.NewCluster(t, shardtest.StartEtcd(t), "race", shardCount), services: map[string]*ingest.Service{}}
	f.Client, f.reportClient = f.shards[0].Client, f.shards[0].Client
	for _, s := range f.shards {
		s.Create()
	}
	network := peertest.Start(t, 1)
	for _, name := range []string{writingNode, forwardingNode} {
		var err error
		f.services[name], err = ingest.New(ingest.Config{
			NodeName: name, PeerClient: network.Clients[name], PeerServer: network.Servers[name], Shards: f, SpillDirectory: t.TempDir(),
			FindTable: func(string) *schema.Table { return f.table.Load() },
		})
		require.NoError(t, err)
	}
	return f
}

func (f *raceFixture) GetLeader(context.Context, manifest.GroupID) (string, error) {
	return writingNode, nil
}

func (f *raceFixture) ReportRefusal(ctx context.Context, group manifest.GroupID, id schema.BlockID, window manifest.Window) {
	f.reportClient.ReportRefusal(ctx, group, id, window)
}

func (f *raceFixture) Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome {
	if hook := f.writeHook.Load(); hook != nil && len(request.PartitionIDs) > 0 { // A lookup has no PartitionIDs.
		(*hook)(&request)
	}
	return f.Client.Insert(ctx, request)
}

// applyColumns gives the table its UInt64 sort key column, followed by columns.
func (f *raceFixture) applyColumns(deduplication schema.Deduplication, columns ...schema.Column) {
	deduplication.FollowsEngine = true
	table := *shardtest.Table
	table.Columns, table.ShardCount = append(table.Columns[:1:1], columns...), len(f.shards)
	table.Engine, table.Deduplication, table.Settings = schema.ReplicatedMergeTree, deduplication, f.settings
	for _, s := range f.shards {
		f.table.Store(s.ApplyDefinition(table))
	}
}

// runInsert repeats the insert while its error is retryable.
func (f *raceFixture) runInsert(nodeName string, options ingest.Options, formatName, data string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), shardtest.Timeout)
	defer cancel()
	for {
		if err := f.tryInsert(ctx, nodeName, options, formatName, data); err == nil || !errcode.IsRetryable(err) || ctx.Err() != nil {
			return err
		}
	}
}

func (f *raceFixture) tryInsert(ctx context.Context, nodeName string, options ingest.Options, formatName, data string) error {
	options.Deduplicate = true
	insert, err := f.services[nodeName].Begin(ctx, f.table.Load(), options)
	if err != nil {
		return err
	}
	defer insert.Abort()
	readerOptions := format.ReaderOptions{Fields: insert.Fields(), SkipUnknownFields: true}
	insert.ConfigureReader(&readerOptions)
	input := insert.Input().HashStream(formatName, strings.NewReader(data), &readerOptions)
	if formatName == "JSONEachRow" {
		insert.Input().RecordColumnNames()
	}
	reader, err := format.NewReader(formatName, input, readerOptions)
	if err == nil {
		err = insert.AppendAll(reader)
	}
	if err == nil {
		_, err = insert.Commit(ctx)
	}
	return err
}

// countRows returns the row count of each shard.
func (f *raceFixture) countRows() []uint64 {
	return column.MapSlice(f.shards, func(s *shardtest.Shard) (rowCount uint64) {
		s.Sync()
		var snapshot *part.Snapshot
		s.WaitUntil("a replica answers a read", func(ctx context.Context) (err error) {
			snapshot, err = s.Replicas[1].Host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{})
			return err
		})
		defer snapshot.Release()
		for _, partition := range snapshot.Partitions {
			for _, file := range partition.Files {
				summary, err := file.Summary()
				require.NoError(f.t, err)
				rowCount += summary.RowCount
			}
		}
		return rowCount
	})
}

func (f *raceFixture) requireRowCounts(expected ...uint64) {
	f.t.Helper()
	if actual := f.countRows(); !slices.Equal(actual, expected) {
		f.t.Fatalf("the shards have %v rows, expected %v", actual, expected)
	}
}

func TestPositionalAttemptSucceedsIfAnotherIsSavedAfterItsLookup(t *testing.T) {
	t.Parallel()
	f := startRaceFixture(t, 1)
	f.applyColumns(schema.Deduplication{},
		schema.Column{ID: 4, Name: "s", Type: column.UInt64, DefaultKind: schema.Materialized, Expression: "rand64()"},
		schema.Column{ID: 5, Name: "d", Type: column.UInt64, DefaultKind: schema.Default, Expression: "s"})
	for index, nodeName := range []string{writingNode, forwardingNode} {
		runAttempt := func() {
			if err := f.runInsert(nodeName, ingest.Options{FallbackToken: nodeName}, "RowBinaryWithDefaults", "\x0012345678\x01"); err != nil {
				t.Errorf("attempt through %s: %v", nodeName, err)
			}
		}
		otherAttemptDone := make(chan struct{})
		f.writeHook.Store(new(func(*shard.InsertRequest) {
			if f.writeHook.Swap(nil) != nil {
				runAttempt()
				close(otherAttemptDone)
			}
		}))
		if runAttempt(); f.writeHook.Load() != nil {
			t.Fatal("the attempt made no write")
		}
		<-otherAttemptDone
		if rowCount := f.countRows()[0]; rowCount != uint64(index+1) {
			t.Errorf("%d rows after the attempts through %s, expected %d", rowCount, nodeName, index+1)
		}
	}
}
