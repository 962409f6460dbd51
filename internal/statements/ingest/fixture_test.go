package ingest

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// testTable is (id UInt64, day UInt8, name LowCardinality(String) DEFAULT 'none', twice UInt64 MATERIALIZED id * 2)
// PARTITION BY day ORDER BY id.
var testTable = &schema.Table{
	UUID: "ingest-test", Database: "default", Name: "t", Version: 1, ShardCount: 1, NextColumnID: 5, Engine: schema.ReplicatedMergeTree,
	Columns: []schema.Column{
		{ID: 1, Name: "id", Type: column.UInt64},
		{ID: 2, Name: "day", Type: column.UInt8},
		{ID: 3, Name: "name", Type: lowCardinalityString, DefaultKind: schema.Default, Expression: "'none'"},
		{ID: 4, Name: "twice", Type: column.UInt64, DefaultKind: schema.Materialized, Expression: "id * 2"},
	},
	PartitionBy: []string{"day"}, SortKey: []schema.ColumnID{1},
}

// fakeShard deduplicates like a group and keeps the saved parts as files.
type fakeShard struct {
	t         *testing.T
	directory string

	mutex     sync.Mutex
	blocks    map[schema.BlockID]schema.ContentHash
	parts     []*part.File
	nodeNames []string // The caller of each Insert.
	// savedPartitions is the Selection.SavedPartitions of every new block.
	savedPartitions []string
	// tableVersion is the Selection.TableVersion. beforeBuild, if not nil, can log DDL between the reservation and the commit.
	tableVersion uint64
	beforeBuild  func()
}

// fakeShardClient is one node's view of a fakeShard, whose leader is s1r1.
type fakeShardClient struct {
	*fakeShard
	nodeName string
	// intercept, if not nil, replaces Insert. save runs the original.
	intercept func(save func() []shard.Outcome) []shard.Outcome
}

func (c *fakeShardClient) GetLeader(context.Context, manifest.GroupID) (string, error) {
	return "s1r1", nil
}

func (c *fakeShardClient) ForgetLeader(manifest.GroupID) {}

func (c *fakeShardClient) ForgetLeaderships(string) {}

func (c *fakeShardClient) FindDigestSeed(context.Context, manifest.GroupID, schema.BlockID) (uint64, bool) {
	return 0, false
}

func (c *fakeShardClient) ReportRefusal(context.Context, manifest.GroupID, schema.BlockID, manifest.Window) {
}

func (c *fakeShardClient) Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome {
	save := func() []shard.Outcome { return c.save(ctx, c.nodeName, request) }
	if c.intercept != nil {
		return c.intercept(save)
	}
	return save()
}

func (s *fakeShard) save(ctx context.Context, nodeName string, request shard.InsertRequest) []shard.Outcome {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodeNames = append(s.nodeNames, nodeName)
	outcomes := make([]shard.Outcome, len(request.Blocks))
	var selections []shard.Selection
	for index, block := range request.Blocks {
		switch hash, isKnown := s.blocks[block.ID]; {
		case !isKnown:
			selections = append(selections, shard.Selection{Block: index, SavedPartitions: s.savedPartitions, TableVersion: s.tableVersion})
		case block.HasContentOf(manifest.BlockIdentity{ContentHash: hash}):
			outcomes[index].Duplicate = true
		default:
			outcomes[index].Err = shard.ErrTokenConflict
		}
	}
	if len(selections) == 0 {
		return outcomes
	}
	if s.beforeBuild != nil {
		if s.beforeBuild(); request.IsVersionExact && request.Table.Version < s.tableVersion {
			return slices.Repeat([]shard.Outcome{{Err: errcode.New(shard.VersionPassed, "the shard is at version %d", s.tableVersion)}}, len(outcomes))
		}
	}
	parts, release, err := request.Build(ctx, selections)
	if errors.Is(err, insertid.ErrAbsent) {
		return []shard.Outcome{{Err: err}}
	}
	if err != nil {
		s.t.Errorf("Build: %v", err)
		return outcomes
	}
	defer release()
	for _, built := range parts {
		s.storePart(built)
		for _, index := range built.Blocks {
			s.blocks[request.Blocks[index].ID] = request.Blocks[index].ContentHash
		}
	}
	return outcomes
}

func (s *fakeShard) storePart(built shard.Part) {
	data := built.Data
	if built.File != nil {
		data, _ = io.ReadAll(io.NewSectionReader(built.File, 0, built.SizeBytes)) // ReadSummary detects a short read.
	}
	summary, err := part.ReadSummary(data)
	if err != nil || summary.RowCount != built.RowCount || summary.AttemptIDSum != built.AttemptIDSum ||
		summary.PartitionID != built.PartitionID || summary.InsertCount != uint64(len(built.Blocks)) {
		s.t.Errorf("part has summary %+v and error %v, but was declared with %d rows, digest %d, partition %s and blocks %v",
			summary, err, built.RowCount, built.AttemptIDSum, built.PartitionID, built.Blocks)
	}
	file, err := os.CreateTemp(s.directory, "part-")
	if err == nil {
		_, err = file.Write(data)
		_ = file.Close()
	}
	if err != nil {
		s.t.Error(err)
		return
	}
	s.parts = append(s.parts, part.NewCache(vfs.Default, part.CacheOptions{}).NewFile(file.Name(), built.RowCount))
}

// readColumn returns the values of a column of each saved part.
func (s *fakeShard) readColumn(id schema.ColumnID) (vectors []column.Vector) {
	s.t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.parts {
		values := column.NewVector(testTable.FindColumnByID(id).Type)
		segmentCount, err := file.GetSegmentCount()
		require.NoError(s.t, err)
		for index := range segmentCount {
			segment, err := file.LoadSegment(index)
			require.NoError(s.t, err)
			for granule := range segment.GranuleCount() {
				vector, err := part.NewReader(testTable, nil).Read(segment, granule, id)
				require.NoError(s.t, err)
				values.AppendRange(vector, 0, vector.Len())
			}
		}
		vectors = append(vectors, values)
	}
	return vectors
}

// readNumbers returns the values of a UInt64 column of each saved part.
func (s *fakeShard) readNumbers(id schema.ColumnID) (values [][]uint64) {
	s.t.Helper()
	for _, vector := range s.readColumn(id) {
		values = append(values, column.GetValues[uint64](vector))
	}
	return values
}

// fixture is the services of the leader s1r1 and of s1r2, on one fakeShard.
type fixture struct {
	*fakeShard
	leader, follower             *Service
	leaderClient, followerClient *fakeShardClient
	leaderTable                  *schema.Table
	cluster                      *peertest.Network
}

func newFixture(t *testing.T, memoryBytes int64) *fixture {
	f := &fixture{
		fakeShard:   &fakeShard{t: t, directory: t.TempDir(), blocks: map[schema.BlockID]schema.ContentHash{}},
		leaderTable: testTable, cluster: peertest.Start(t, 1),
	}
	newService := func(nodeName string) (*Service, *fakeShardClient) {
		client := &fakeShardClient{fakeShard: f.fakeShard, nodeName: nodeName}
		service, err := New(Config{
			NodeName: nodeName, PeerClient: f.cluster.Clients[nodeName], PeerServer: f.cluster.Servers[nodeName], Shards: client,
			FindTable:      func(string) *schema.Table { return f.leaderTable },
			SpillDirectory: filepath.Join(f.directory, nodeName), MemoryBytes: memoryBytes,
		})
		require.NoError(t, err)
		t.Cleanup(func() {
			if usedBytes := service.liveLane.memory.getUsed() + service.bulkLane.memory.getUsed(); usedBytes != 0 && nodeName != "s1r1" {
				t.Errorf("%s still reserves %d bytes", nodeName, usedBytes)
			}
			if files, _ := os.ReadDir(service.config.SpillDirectory); len(files) > 0 {
				t.Errorf("%s left %d temporary directories", nodeName, len(files))
			}
		})
		return service, client
	}
	f.leader, f.leaderClient = newService("s1r1")
	f.follower, f.followerClient = newService("s1r2")
	return f
}

// insertText runs one insert of data in the named format.
func insertText(ctx context.Context, service *Service, options Options, formatName, data string) (Result, error) {
	insert, err := service.Begin(ctx, testTable, options)
	if err != nil {
		return Result{}, err
	}
	defer insert.Abort()
	reader, err := format.NewReader(formatName, strings.NewReader(data), format.ReaderOptions{Fields: insert.Fields()})
	if err != nil {
		return Result{}, err
	}
	if err := insert.AppendAll(reader); err != nil {
		return Result{}, err
	}
	return insert.Commit(ctx)
}

var lowCardinalityString = column.String.WithLowCardinality(true)
