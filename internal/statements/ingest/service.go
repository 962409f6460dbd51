// Package ingest turns the rows of an insert into parts and saves them in a shard.
//
// An insert passes through these stages, on the node that received it:
//
//	admission.go  waits for memory, and holds a CPU slot while it decodes
//	charges.go    counts the memory that the insert uses from then on
//	lanes.go      separates live inserts from backfills
//	relay.go      hands the undecoded input of a backfill to the builder of its shard's next batch, which runs the other stages
//	rows.go       converts, completes and hashes each batch, and splits it by partition
//	sink.go       passes the rows of a Null table to its views, whose inserts derived.go gives the same identity
//	siblings.go   refuses a retry after a change of the views that share a target
//	spill.go      writes sorted runs to disk if the rows do not fit in memory
//	commit.go     selects the identity, from package insertid for a token and from package contentid for content
//	predecessors.go refuses a token that the earlier table of the same name has
//	queue.go      saves an insert with a token in another shard while bypass.go finds its home down or slow
//	forward.go    sends a small insert to the leader of its shard, where more of them meet
//	combiner.go   groups the inserts that wait for the same shard
//	interval.go   starts a group of relayed inserts when all that the shard's dispatcher has assigned to it have arrived
//	save.go       calls shard.Client.Insert for a group, and leaves out the inserts of disconnected clients
//	build.go      builds one part for each partition of a group
//	refusal.go    keeps a refusal from ending the deduplication window of a retry
//	replan.go     moves the rows to a newer definition if the shard refuses the one that they were read with
//
// Nothing leaves the node before the last row has been read, so a bad insert stores nothing. Combined
// inserts keep their own block IDs and outcomes.
//
// Live inserts and backfills use separate lanes of memory and queues, and separate classes of package scheduler. The lane
// follows from the priority of the insert and the volume of similar ones, so clients need no setting.
package ingest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
)

const (
	memoryBytesPerCore = 128 << 20
	minMemoryBytes     = 256 << 20
	maxMemoryBytes     = 4 << 30
	// maxBufferedBytes keeps the vectors of one insert far below their 4 GiB limit.
	maxBufferedBytes = 512 << 20

	liveQueueDelay = 20 * time.Millisecond
	bulkQueueDelay = 200 * time.Millisecond

	// maxLiveBatchBytes keeps the build of a combined part within a few time slices.
	maxLiveBatchBytes        = 12 << 20
	liveBytesPerRunningBatch = 4 << 20
	// A batch of a backfill has at most one in bulkBatchDivisor bytes of the insert memory, so that several can be in progress.
	bulkBatchDivisor  = 8
	maxBulkBatchBytes = 32 << 20
)

var (
	insertedRows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_inserted_rows_total", Help: "Rows acknowledged through this node, without duplicates.",
	})
	insertDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lodestone_insert_duration_seconds", Help: "Time from the request for admission to the outcome of a complete insert.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 15),
	}, []string{"lane", "outcome"})
	overloadRefusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_insert_overload_refusals_total", Help: "Inserts refused for lack of memory or for a full queue.",
	})
	forwardedInserts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_forwarded_inserts_total", Help: "Inserts sent to the leader of their shard to be combined there.",
	})
	queuedInserts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_queued_inserts_total", Help: "Inserts that this node has saved in the insert queue of another shard than their home.",
	})
	shardBypasses = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "lodestone_shard_bypasses_total", Help: "How often this node has begun to queue the inserts of a shard, by whether that was down or slow.",
	}, []string{"cause"})
	downShardBypasses, slowShardBypasses = shardBypasses.WithLabelValues("down"), shardBypasses.WithLabelValues("slow")

	builtParts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_built_parts_total", Help: "Parts built from inserts on this node.",
	})
	spilledBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_insert_spilled_bytes_total", Help: "Bytes of sorted runs that large inserts wrote to temporary files.",
	})
)

// Shards is the part of *shard.Client that a Service uses.
type Shards interface {
	Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome
	GetLeader(ctx context.Context, group manifest.GroupID) (nodeName string, err error)
	ForgetLeader(group manifest.GroupID)
	ForgetLeaderships(nodeName string)
	FindDigestSeed(ctx context.Context, group manifest.GroupID, id schema.BlockID) (seed uint64, hasRecord bool)
	ReportRefusal(ctx context.Context, group manifest.GroupID, id schema.BlockID, window manifest.Window)
}

// Config configures a Service.
type Config struct {
	NodeName   string
	Shard      int // Of which the node is a replica.
	PeerClient *peer.Client
	PeerServer *peer.Server // New registers the handler of forwarded inserts.
	Shards     Shards
	Streams    StreamReader
	// QueueShards and CheckHead, which is replica.Host.CheckHead, enable the insert queue.
	QueueShards   QueueShards
	CheckHead     func(context.Context, manifest.GroupID) error
	FormatVersion clusterformat.Source
	// CheckViews fails if a materialized view of table would fail for rows.
	CheckViews func(ctx context.Context, table *schema.Table, rows *column.Block, findTable func(uuid string) *schema.Table) error
	// CheckRestoredDeletes, if not nil, fails if rows, or those that a view derives from them, match schema.RestoredDeletes that are enforced.
	CheckRestoredDeletes func(ctx context.Context, table *schema.Table, rows *column.Block) error
	// FindTable returns this node's current definition of a table, or nil. It must not block.
	FindTable func(uuid string) *schema.Table
	// ListPredecessors, if not nil, is ddl.State.ListPredecessors of this node's catalog.
	ListPredecessors func(table *schema.Table, listPartitionIDs func() []string, unixTime int64) []*schema.Table
	// ReadShardSize is shard.Client.ReadSize. Only a node with a Shard needs it.
	LookUpFormerHomes func(context.Context, *schema.Table, shard.Block, []int) (int, shard.Outcome)
	ReadShardSize     func(context.Context, manifest.GroupID) (sizeBytes uint64, err error)
	// Catalog, if not nil, is this node's catalog.
	Catalog contentid.Catalog
	// MayHaveOlderInserts says that this node has not run 76083bc, so that the cluster can have come directly from an earlier release.
	MayHaveOlderInserts bool
	// SpillDirectory holds the temporary files of large inserts. New empties it.
	SpillDirectory string
	// RepeatRemoval, if not nil, takes the directory of an insert that could not be deleted, and calls remove until it succeeds.
	RepeatRemoval func(path string, remove func(context.Context) error)
	// ApplyDiskReserve, if not nil, wraps each of those files, so that its writes fail before the disk is full.
	ApplyDiskReserve func(vfs.File) vfs.File
	// ApplyJournalReserve replaces ApplyDiskReserve with Options.UsesMergeReserve.
	ApplyJournalReserve func(vfs.File) vfs.File
	// MemoryBytes is the size of the rows in flight above which inserts wait or spill.
	// 0 means 128 MiB for each core, at least 256 MiB and at most 4 GiB.
	MemoryBytes int64
}

// Service runs the inserts of one node. It is safe for concurrent use.
type Service struct {
	config             Config
	liveLane, bulkLane lane
	combiner           combiner
	spillBytes         int64 // The most that one insert keeps in memory.
	maxKeyBytes        int   // Of the sort key of one row.
	scheduler          *scheduler.Scheduler
	// The inserts that other nodes have relayed are flows of their own.
	flows, relayedFlows  flowTable
	maxLiveVolumeBytes   int64
	contents             *contentid.Service
	lateForwardTimeout   time.Duration // defaultLateForwardTimeout, except in tests.
	salvageLookupTickets sync.Map      // manifest.GroupID to the last manifest.Ticket that a lookup of a moved token has seen.
	shardSelectors       sync.Map      // Table UUID to *shardSelector.
	mixedSeedTables      sync.Map      // The UUIDs of the tables in which an insert has got shard.ErrOtherSeed.
	shardMonitors        sync.Map      // Table UUID to *shardMonitor.
}

// New returns a service. It starts no goroutine.
func New(config Config) (*Service, error) {
	if err := os.RemoveAll(config.SpillDirectory); err != nil {
		return nil, fmt.Errorf("remove the temporary files of earlier inserts: %w", err)
	}
	coreCount := int64(cores.Count())
	memoryBytes := cmp.Or(config.MemoryBytes, min(max(coreCount*memoryBytesPerCore, minMemoryBytes), maxMemoryBytes))
	bulkBatchBytes := min(memoryBytes/bulkBatchDivisor, maxBulkBatchBytes)
	s := &Service{
		config:    config,
		scheduler: scheduler.Default,
		liveLane: lane{
			memory: limiter{capacity: memoryBytes / 4}, relayMemory: limiter{capacity: memoryBytes / 16},
			maxQueueDelay: liveQueueDelay, maxBatchBytes: maxLiveBatchBytes, bytesPerRunningBatch: liveBytesPerRunningBatch,
		},
		bulkLane: lane{
			isBulk: true, memory: limiter{capacity: memoryBytes}, relayMemory: limiter{capacity: memoryBytes / 4},
			maxQueueDelay: bulkQueueDelay, maxBatchBytes: bulkBatchBytes, bytesPerRunningBatch: bulkBatchBytes,
		},
		maxLiveVolumeBytes: max(coreCount*liveVolumeBytesPerCore, maxLiveInsertBytes),
		spillBytes:         min(memoryBytes*3/4, maxBufferedBytes),
		maxKeyBytes:        int(memoryBytes / keyShare),
	}
	s.contents = contentid.NewService(contentid.Config{
		Shards: config.Shards, Catalog: config.Catalog, FormatVersion: config.FormatVersion, MayHaveOlderInserts: config.MayHaveOlderInserts,
	})
	s.lateForwardTimeout = defaultLateForwardTimeout
	s.combiner = combiner{
		maxRunningCount: 2 * int(coreCount), saveBatch: s.saveBatch, countIdleCores: s.scheduler.CountIdleSlots,
		queues: map[queueKey]*queue{}, intervals: map[intervalKey]*intervalState{},
	}
	forwardMethod.Handle(config.PeerServer, s.handleForward)
	return s, nil
}

// loadTableState returns the value of states for a table. Before it creates one, it removes those of dropped tables.
func loadTableState[State any](s *Service, states *sync.Map, tableUUID string, create func() *State) *State {
	state, exists := states.Load(tableUUID)
	if !exists {
		states.Range(func(uuid, _ any) bool {
			if s.config.FindTable(uuid.(string)) == nil {
				states.Delete(uuid)
			}
			return true
		})
		state, _ = states.LoadOrStore(tableUUID, create())
	}
	return state.(*State)
}

// WatchFences is contentid.Service.WatchFences.
func (s *Service) WatchFences(ctx context.Context) { s.contents.WatchFences(ctx) }
