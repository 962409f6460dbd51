package query

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/projection"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// drainedShard is the parts and the rollup of one replica near the end of a drain, with only the columns that dashboards read.
type drainedShard struct {
	b           *testing.B
	table       *schema.Table
	store       *parttest.Store
	projections *projection.Store
	generator   *workload.Generator
	partitions  []*part.Partition // The last is that of today.
	batchCount  uint64
}

var (
	drainTime    = time.Date(2027, time.March, 2, 12, 0, 30, 0, time.UTC)
	panelColumns = []int{workload.EventTime, workload.EventType, workload.AdvertiserID, workload.CampaignID, workload.UserID, workload.CostMicros}
)

// newDrainedShard returns 30,000 parts in 80 past days, 12 merged parts of a million rows, and 20 inserts that the rollup does not cover.
func newDrainedShard(b *testing.B) *drainedShard {
	const backlogDuration, mergedCount, mergedRows = 20 * time.Minute, 12, 1_000_000
	s := &drainedShard{b: b, store: parttest.NewDiskStore(b), generator: workload.NewGenerator(1), table: parttest.NewEventsTable()}
	s.table.UUID, s.table.PartitionBy = "events", []string{"toYYYYMMDD(event_time)"}
	s.table.Columns = slices.DeleteFunc(s.table.Columns, func(c schema.Column) bool {
		return c.Name != "event_date" && !slices.Contains(panelColumns, int(c.ID)-1)
	})
	s.table.Projections = []schema.Projection{{Name: workload.RollupName, Query: fmt.Sprintf("SELECT %s, %s GROUP BY ALL", workload.RollupKeys, workload.RollupMeasures)}}
	s.store.Cache = part.NewCache(vfs.Default, part.CacheOptions{MaximumMemoryBytes: 400 << 20, MaximumOpenFiles: 4096})
	s.projections = projection.NewStore(projection.Config{
		FS: vfs.Default, Directory: b.TempDir(), PartCache: s.store.Cache, Logger: slog.Default(), FileBytes: 64 << 20,
		ListTables: func() []*schema.Table { return []*schema.Table{s.table} }, ApplyDiskReserve: func(file vfs.File) vfs.File { return file },
		OpenSnapshot: func(context.Context, string, part.ReadOptions) (*part.Snapshot, error) {
			return &part.Snapshot{Table: s.table, Partitions: s.partitions, Release: func() {}}, nil
		},
	})
	for day := -80; day <= 0; day++ {
		start := drainTime.Truncate(24*time.Hour).AddDate(0, 0, day)
		s.partitions = append(s.partitions, &part.Partition{ID: start.Format("20060102")})
		for index := 0; index < 375 && day < 0; index++ {
			if day >= -31 || index == 0 {
				s.addPart(workload.Batch{RowCount: 500, StartTime: start, Duration: 24 * time.Hour})
			} else { // No query reads it.
				s.addFile(s.partitions[len(s.partitions)-1].Files[0])
			}
		}
	}
	for index := range mergedCount {
		const duration = backlogDuration / mergedCount
		s.addPart(
			workload.Batch{RowCount: mergedRows, StartTime: drainTime.Add(time.Duration(index-mergedCount)*duration - time.Minute), Duration: duration},
			workload.Batch{RowCount: mergedRows / 50, StartTime: drainTime.Add(time.Duration(index-mergedCount-1) * time.Second), Duration: time.Second})
		require.NoError(b, s.projections.Materialize(b.Context(), plan.ListProjections(s.table)[0]))
	}
	for range 20 {
		s.addPart(workload.Batch{RowCount: 10_000, StartTime: drainTime.Add(-time.Minute), Duration: time.Second})
	}
	return s
}

func (s *drainedShard) addPart(batches ...workload.Batch) {
	var fields []column.Field
	for _, stored := range s.table.Columns {
		fields = append(fields, column.Field{Name: stored.Name, Type: stored.Type})
	}
	rows := column.NewBlock(fields)
	for _, batch := range batches {
		s.batchCount++
		batch.Number = s.batchCount
		events, block := s.generator.Generate(batch), &column.Block{RowCount: batch.RowCount}
		for _, stored := range s.table.Columns[:len(panelColumns)] {
			block.Vectors = append(block.Vectors, events.Vectors[stored.ID-1])
		}
		block.Vectors = append(block.Vectors, column.Repeat(column.NewFixed(uint16(batch.StartTime.Unix()/86400)), 0, batch.RowCount))
		rows.AppendRange(block, 0, block.RowCount)
	}
	s.addFile(s.store.Build(s.b, parttest.NewIdentity(s.table, s.batchCount, rows.RowCount), rows))
}

// addFile replaces the last partition, as an insert does.
func (s *drainedShard) addFile(files ...*part.File) {
	compiled, err := layout.Get(s.table)
	require.NoError(s.b, err)
	last := &s.partitions[len(s.partitions)-1]
	*last = &part.Partition{ID: (*last).ID, Files: append((*last).Files, files...), DeriveBounds: compiled.GetPartitionBounds}
}

// BenchmarkDrainedShard runs the drill's queries, and changes today's partition before each. With 40 shards, which all have the same
// files, it includes the calls and the coordinator's work.
func BenchmarkDrainedShard(b *testing.B) {
	shard, random, keyBounds := newDrainedShard(b), rand.New(rand.NewPCG(1, 1)), &part.KeyBoundsCache{}
	buildPanel := func(panel workload.Panel, now time.Time) func() string {
		return func() string { return workload.BuildCampaignPanelQuery("events", random.Uint32(), panel, now) }
	}
	buildTraffic := func() string {
		now := drainTime.Add(time.Duration(random.IntN(30)) * time.Second)
		return workload.BuildTrafficQuery("events", now.Add(-20*time.Minute), now)
	}
	for _, shardCount := range []int{1, 40} {
		c := startCluster(b, shardCount)
		c.tables["events"], shard.table.ShardCount = shard.table, shardCount
		for _, node := range c.nodes {
			node.partitions[shard.table.UUID], node.executor.config.Projections = shard.partitions, shard.projections
			node.setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
				snapshot.KeyBounds = keyBounds
				return nil
			})
		}
		for _, query := range []struct {
			name  string
			build func() string
		}{
			{"live", buildPanel(workload.LivePanel, drainTime)},
			{"late", buildPanel(workload.LivePanel, drainTime.Add(-3*time.Second))},
			{"day", buildPanel(workload.DayPanel, drainTime)},
			{"month", buildPanel(workload.MonthPanel, drainTime)},
			{"report", func() string { return workload.BuildCampaignQuery("events", drainTime.AddDate(0, 0, -6)) }},
			{"raw-report", func() string {
				return workload.BuildCampaignQuery("events", drainTime.AddDate(0, 0, -6)) + " SETTINGS optimize_use_projections = 0, use_query_condition_cache = 0"
			}},
			{"raw-traffic", func() string { return buildTraffic() + " SETTINGS use_query_condition_cache = 0" }},
			{"cached-traffic", buildTraffic},
		} {
			b.Run(fmt.Sprintf("shards=%d/%s", shardCount, query.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					shard.addFile()
					_, _, err := c.nodes["s1r1"].runFormatted(query.build(), "TSV")
					require.NoError(b, err)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*shardCount), "µs/shard")
			})
		}
	}
}

// BenchmarkDrainingShard runs the drill's mix of campaign panels on a replica that gets 333 of them and a million rows each second.
// Its time omits the inserts and the builds of the rollup.
func BenchmarkDrainingShard(b *testing.B) {
	const queriesPerPart, partRows, queriesPerRound = 16, 48_000, 256
	shard, random, keyBounds := newDrainedShard(b), rand.New(rand.NewPCG(1, 1)), &part.KeyBoundsCache{}
	c := startCluster(b, 2) // The shard of the coordinator is empty.
	c.tables["events"], shard.table.ShardCount = shard.table, 2
	node, queryCount := c.nodes["s2r1"], 0
	node.executor.config.Projections = shard.projections
	node.partitions[shard.table.UUID] = shard.partitions
	node.setIntercept(func(_ context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.KeyBounds = keyBounds
		indexes, err := options.SelectPartitions(snapshot)
		snapshot.Partitions, snapshot.KeyBounds = column.MapSlice(indexes, func(index int) *part.Partition { return shard.partitions[index] }), &part.KeyBoundsCache{}
		return err
	})
	panels := append(slices.Repeat([]workload.Panel{workload.LivePanel}, 7), workload.DayPanel, workload.DayPanel, workload.MonthPanel)
	for _, usesRollup := range []bool{true, false} {
		b.Run(fmt.Sprint("rollup=", usesRollup), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if queryCount++; queryCount%queriesPerPart == 0 {
					b.StopTimer()
					if usesRollup && queryCount%queriesPerRound == 0 {
						require.NoError(b, shard.projections.Materialize(b.Context(), plan.ListProjections(shard.table)[0]))
					}
					shard.addPart(workload.Batch{RowCount: partRows, StartTime: drainTime.Add(-time.Minute), Duration: time.Second})
					b.StartTimer()
				}
				text := workload.BuildCampaignPanelQuery("events", random.Uint32(), panels[random.IntN(len(panels))], drainTime)
				_, _, err := c.nodes["s1r1"].runFormatted(fmt.Sprint(text, " SETTINGS optimize_use_projections = ", column.ToByte(usesRollup)), "TSV")
				require.NoError(b, err)
			}
		})
	}
}
