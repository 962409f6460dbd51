package streams

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// bindInterval is the mean time for which a node leaves a handover to the one that began it.
	bindInterval = time.Second
	// sampleInterval is the time over which a load is measured.
	sampleInterval = 5 * time.Second
	// minMoveInterval separates the batches of moves in one table, because the catalog only grows.
	minMoveInterval = time.Minute
	// maxTargetCount bounds the shards that a lagging one compares itself with, so its cost does not grow with the cluster.
	maxTargetCount = 8
	// stepTimeout bounds one attempt to read the other shards, or to move streams.
	stepTimeout = 20 * time.Second
)

var handoverWork = replica.Work{Effect: "the move of a stream cannot finish", Action: replica.RetryAction}

// FinishHandovers ends, until ctx does, each handover from this node's shard that the node of its statement has left.
func (s *Service) FinishHandovers(ctx context.Context) {
	var state *ddl.State
	var releasing []*schema.Table // In state.
	for wait.Sleep(ctx, bindInterval/2+rand.N(bindInterval)) {
		var failures error
		for _, table := range releasing {
			if err := s.bindStreams(ctx, table); err != nil {
				failures = errors.Join(failures, fmt.Errorf("table %s: %w", table.GetQualifiedName(), err))
			}
		}
		s.Host.ReportNodeWork(handoverWork, failures)
		if current := s.Catalog.GetState(); current != state {
			state, releasing = current, slices.DeleteFunc(current.ListStoredTables(), func(table *schema.Table) bool { return !s.hasRelease(table) })
		}
	}
}

func (s *Service) bindStreams(ctx context.Context, table *schema.Table) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	snapshots, err := s.Shards.ReadStreamsOfShards(ctx, table.UUID, []int{s.Shard}, stream.Selector{})
	if err != nil {
		return err
	}
	return s.Catalog.BindStreams(ctx, table.UUID, snapshots)
}

func (s *Service) hasRelease(table *schema.Table) bool {
	streams := table.GetStreamCatalog()
	return slices.ContainsFunc(stream.ListReleased(streams), func(name string) bool { return stream.GetPlacement(streams, name).GetOpenSegment().Shard == s.Shard })
}

// sample is the state of a table's streams at one time.
type sample struct {
	takenAt time.Time
	own     *stream.Snapshot
	others  map[int]*stream.Snapshot // Empty unless this shard lags.
	// version is the table's LastMoveVersion, and movedAt the time at which this node saw that change.
	version uint64
	movedAt time.Time
}

// Balance moves streams off this node's shard, until ctx ends, in each table that it leads and in which it lags.
func (s *Service) Balance(ctx context.Context) {
	samples := map[string]sample{}
	for wait.Sleep(ctx, sampleInterval) {
		previous := samples
		samples = map[string]sample{}
		for _, table := range s.Catalog.ListTables() {
			if own := s.Host.DescribeStreams(table.UUID); own != nil && len(own.SourceEndOffsets) > 0 {
				samples[table.UUID] = s.balanceTable(ctx, table, previous[table.UUID], own)
			}
		}
	}
}

// balanceTable returns the next sample. earlier is zero if there is none.
func (s *Service) balanceTable(ctx context.Context, table *schema.Table, earlier sample, own *stream.Snapshot) sample {
	streams := table.GetStreamCatalog()
	later := sample{takenAt: time.Now(), own: own, version: streams.LastMoveVersion, movedAt: earlier.movedAt}
	if later.version != earlier.version {
		later.movedAt = later.takenAt
	}
	if earlier.own == nil || later.takenAt.Sub(later.movedAt) < minMoveInterval {
		return later
	}
	interval := later.takenAt.Sub(earlier.takenAt)
	load := stream.MeasureLoad(streams, s.Shard, earlier.own, own, interval)
	if !load.IsLagging() {
		return later
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if len(earlier.others) == 0 {
		later.others = s.readTargets(ctx, table, s.pickTargets(table))
		return later
	}
	targets := map[int]stream.Load{}
	for shard, snapshot := range s.readTargets(ctx, table, slices.Collect(maps.Keys(earlier.others))) {
		targets[shard] = stream.MeasureLoad(streams, shard, earlier.others[shard], snapshot, interval)
	}
	s.moveStreams(ctx, table, "a shard that lags", stream.PlanMoves(load, targets))
	return later
}

func (s *Service) pickTargets(table *schema.Table) []int {
	shards := slices.DeleteFunc(listShards(table), func(shard int) bool { return shard == s.Shard })
	rand.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
	return shards[:min(len(shards), maxTargetCount)]
}

// readTargets omits the shards that are paused, or that do not answer at once.
func (s *Service) readTargets(ctx context.Context, table *schema.Table, shards []int) map[int]*stream.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	snapshots, _ := s.Shards.ReadStreamsOfShards(ctx, table.UUID, shards, stream.Selector{})
	for shard, snapshot := range snapshots {
		if snapshot.Pause != manifest.NotPaused {
			delete(snapshots, shard)
		}
	}
	return snapshots
}

func (s *Service) moveStreams(ctx context.Context, table *schema.Table, source string, moves []stream.Move) {
	if current, err := s.findTable(table); moves == nil || err != nil || current.Streams.LastMoveVersion != table.Streams.LastMoveVersion {
		return
	}
	commands := make([]sql.AlterCommand, len(moves))
	for index, move := range moves {
		commands[index] = sql.AlterCommand{Kind: sql.MoveStream, Stream: move.Name, Target: uint64(move.Shard)}
	}
	if err := s.Alter(ctx, ddl.GetName(table), commands); err != nil {
		s.Logger.Warn("streams have not left "+source, "table", table.GetQualifiedName(), "moves", moves, "error", err)
		return
	}
	s.Logger.Info("streams have left "+source, "table", table.GetQualifiedName(), "moves", moves)
}
