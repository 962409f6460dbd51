// Package ingest turns the rows of an insert into parts and saves them in a shard.
//
// An insert passes through these stages, on the node that received it:
//
//	admission.go  waits for memory, and holds a CPU slot while it decodes
//	rows.go       converts, completes and hashes each batch, and splits it by partition
//	spill.go      writes sorted runs to disk if the rows do not fit in memory
//	commit.go     tries the block IDs of identity.go within one deadline
//	forward.go    sends a small insert to the leader of its shard, where more of them meet
//	combiner.go   groups the inserts that wait for the same shard
//	save.go       calls shard.Client.Insert for a group, and leaves out the inserts of disconnected clients
//	build.go      builds one part for each partition of a group
//	replan.go     moves the rows to a newer definition if the shard refuses the one that they were read with
//
// Nothing leaves the node before the last row has been read, so a bad insert stores nothing. Combined
// inserts keep their own block IDs and outcomes.
//
// Live inserts and backfills use separate lanes of memory and queues. Package scheduler tells them apart, and
// divides the cores.
package ingest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	memoryBytesPerCore = 128 << 20
	minMemoryBytes     = 256 << 20
	maxMemoryBytes     = 4 << 30
	// maxBufferedBytes keeps the vectors of one insert far below their 4 GiB limit.
	maxBufferedBytes = 512 << 20

	liveQueueDelay = 20 * time.Millisecond
	bulkQueueDelay = 200 * time.Millisecond

	// maxLiveBatchBytes keeps the build of a combined part within a few scheduler time slices.
	maxLiveBatchBytes        = 12 << 20
	liveBytesPerRunningBatch = 4 << 20
	// A batch of a backfill takes up to one in bulkBatchDivisor bytes of the lane's memory, because large parts need fewer merges.
	bulkBatchDivisor  = 4
	maxBulkBatchBytes = 128 << 20
	// Larger batches would leave the node idle while their clients wait (journal/placement.md).
	bulkBytesPerRunningBatch = 6 << 20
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
	ChooseShard(table *schema.Table) int
	StartEarlyGrant(table *schema.Table, owner int, routingID schema.BlockID) *shard.EarlyGrant
	GetMergeDelay(group manifest.GroupID) time.Duration
	GetLeader(ctx context.Context, group manifest.GroupID) (nodeName string, err error)
	ForgetLeader(group manifest.GroupID)
}

// Config configures a Service.
type Config struct {
	NodeName   string
	PeerClient *peer.Client
	PeerServer *peer.Server // New registers the handler of forwarded inserts.
	Shards     Shards
	// FindTable returns this node's current definition of a table, or nil. It must not block.
	FindTable func(uuid string) *schema.Table
	// GetLagBytes, if not nil, returns how much of this node's saved parts the slowest working replica of a shard has yet to store.
	GetLagBytes func(shard int) int64
	// SpillDirectory holds the temporary files of large inserts. New empties it.
	SpillDirectory string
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
	scheduler          *scheduler.Scheduler
	classifier         scheduler.Classifier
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
			memory:        limiter{capacity: memoryBytes / 4},
			maxQueueDelay: liveQueueDelay, maxBatchBytes: maxLiveBatchBytes, bytesPerRunningBatch: liveBytesPerRunningBatch,
		},
		bulkLane: lane{
			isBulk: true, memory: limiter{capacity: memoryBytes},
			maxQueueDelay: bulkQueueDelay, maxBatchBytes: bulkBatchBytes,
			bytesPerRunningBatch: bulkBytesPerRunningBatch,
		},
		spillBytes: min(memoryBytes*3/4, maxBufferedBytes),
	}
	s.combiner = combiner{maxRunningCount: 2 * int(coreCount), saveBatch: s.saveBatch, getInterval: s.getBatchInterval, queues: map[queueKey]*queue{}}
	forwardMethod.Handle(config.PeerServer, s.handleForward)
	return s, nil
}

// getBatchInterval returns the backpressure on the batch that starts with request.
func (s *Service) getBatchInterval(request *commitRequest) time.Duration {
	if !request.lane.isBulk {
		return 0
	}
	interval := max(s.getBulkInterval(request.shard), s.config.Shards.GetMergeDelay(manifest.GroupID{Table: request.table.UUID, Shard: request.shard}))
	if request.sizeBytes <= maxForwardedBytes { // The sender of a forward would make a second attempt.
		return min(interval, forwardHedgeDelay/2)
	}
	return interval
}

func (s *Service) getBulkInterval(shardNumber int) time.Duration {
	var lagBytes int64
	if s.config.GetLagBytes != nil {
		lagBytes = s.config.GetLagBytes(shardNumber)
	}
	return s.scheduler.GetBulkInterval(lagBytes)
}
