package streams

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// A stream begins in one of the original shards of its table, so only a move takes it to an added one.

// spreadInterval is the time over which Spread weighs the streams.
const spreadInterval = 20 * time.Second

// SpreadAll gives the shards of a table that has just grown equally many streams. After a failure, Spread does that later.
func (s *Service) SpreadAll(ctx context.Context, table *schema.Table) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	table, err := s.findTable(table)
	if err != nil {
		return
	}
	snapshots, _ := s.Shards.ReadStreamsOfShards(ctx, table.UUID, listShards(table), stream.Selector{})
	maps.DeleteFunc(snapshots, func(_ int, snapshot *stream.Snapshot) bool {
		return snapshot.Pause != manifest.NotPaused || snapshot.MayLackRows
	})
	if stream.ListNames(table.GetStreamCatalog(), snapshots) != nil {
		s.moveStreams(ctx, table, "a fuller shard", stream.PlanSpread(s.readOccupancies(ctx, table, nil, snapshots), listShards(table)))
	}
}

// Spread moves streams from this node's shard to emptier ones with less load, until ctx ends, in each grown table that it leads.
func (s *Service) Spread(ctx context.Context) {
	for wait.Sleep(ctx, rand.N(2*(minMoveInterval-spreadInterval))) {
		samples := map[*schema.Table]map[int]*stream.Snapshot{}
		for _, table := range s.Catalog.ListTables() {
			if own := s.Host.DescribeStreams(table.UUID); table.Growths != nil && own != nil && len(own.Consumed) > 1 {
				samples[table] = s.readTargets(ctx, table, append(s.pickAddedShards(table), s.Shard))
			}
		}
		if !wait.Sleep(ctx, spreadInterval) {
			return
		}
		for table, earlier := range samples {
			s.spreadOwnStreams(ctx, table, earlier)
		}
	}
}

func (s *Service) pickAddedShards(table *schema.Table) []int {
	shards := slices.DeleteFunc(listShards(table)[table.GetOriginalShardCount():], func(shard int) bool { return shard == s.Shard })
	rand.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
	return shards[:min(len(shards), maxTargetCount)]
}

func (s *Service) spreadOwnStreams(ctx context.Context, table *schema.Table, earlier map[int]*stream.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	later := s.readTargets(ctx, table, slices.Collect(maps.Keys(earlier)))
	maps.DeleteFunc(later, func(shard int, snapshot *stream.Snapshot) bool { // Balance would move the streams back.
		return shard != s.Shard && stream.MeasureLoad(table.GetStreamCatalog(), shard, earlier[shard], snapshot, spreadInterval).IsLagging()
	})
	s.moveStreams(ctx, table, "a fuller shard", stream.PlanSpread(s.readOccupancies(ctx, table, earlier, later), []int{s.Shard}))
}

// readOccupancies describes the shards of later that report their size. See stream.WeighStreams for a nil earlier.
func (s *Service) readOccupancies(ctx context.Context, table *schema.Table, earlier, later map[int]*stream.Snapshot) map[int]stream.Occupancy {
	shards, occupancies := slices.Collect(maps.Keys(later)), map[int]stream.Occupancy{}
	sizes := make([]uint64, len(shards))
	errs := wait.RunAll(maxTargetCount, len(shards), func(index int) (err error) {
		sizes[index], err = s.Shards.ReadSize(ctx, manifest.GroupID{Table: table.UUID, Shard: shards[index]})
		return err
	})
	for index, shard := range shards {
		if errs[index] == nil {
			occupancies[shard] = stream.Occupancy{SizeBytes: sizes[index], Weights: stream.WeighStreams(table.GetStreamCatalog(), shard, earlier[shard], later[shard])}
		}
	}
	return occupancies
}
