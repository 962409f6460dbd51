package query

import (
	"fmt"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// addEventsTable registers the events table, without rows, and returns its UUID.
func (c *testCluster) addEventsTable() string {
	table := parttest.NewEventsTable()
	table.UUID, table.ShardCount = "events/benchmark", c.network.Topology.GetShardCount()
	c.tables["events"] = table
	return table.UUID
}

func runDashboardQueries(b *testing.B, node *testNode, prepare func()) {
	start := time.Date(2027, time.March, 2, 1, 0, 0, 0, time.UTC) // That of parttest.GenerateEvents.
	for name, text := range map[string]string{
		"traffic":  workload.BuildTrafficQuery("events", start, start.Add(20*time.Minute)),
		"campaign": workload.BuildCampaignQuery("events", start),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			_, _, err := node.runFormatted(text, "TSV") // It fills the caches.
			require.NoError(b, err)
			for b.Loop() {
				prepare()
				_, _, err := node.runFormatted(text, "TSV")
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkUnmergedParts reads 300 parts of 10,000 rows in a partition that changes before each query, beside
// 30,000 parts in 80 partitions that statistics exclude.
func BenchmarkUnmergedParts(b *testing.B) {
	c := startCluster(b, 1)
	uuid, node, store := c.addEventsTable(), c.nodes["s1r1"], parttest.NewDiskStore(b)
	table := c.tables["events"]
	var recent []*part.File
	for number := range 300 {
		recent = append(recent, store.Build(b, parttest.NewIdentity(table, 1, 10_000), parttest.GenerateEvents(number, 10_000)))
	}
	oldRows := parttest.GenerateEvents(0, 500)
	oldRows.Vectors[workload.EventTime] = column.Repeat(column.NewFixed[uint32](0), 0, oldRows.RowCount)
	oldRows.Vectors[len(workload.EventFields)] = column.Repeat(column.NewFixed[uint16](0), 0, oldRows.RowCount)
	old := store.Build(b, parttest.NewIdentity(table, 1, oldRows.RowCount), oldRows)
	partitions := make([]*part.Partition, 81)
	for day := range 80 {
		var files []*part.File
		for range 375 {
			files = append(files, store.Cache.NewFile(old.Path(), old.RowCount()))
		}
		partitions[day] = part.NewPartition(fmt.Sprint(day), files)
	}
	node.partitions[uuid] = partitions
	prepare := func() { partitions[80] = part.NewPartition("80", recent) }
	prepare()
	runDashboardQueries(b, node, prepare)
}

// BenchmarkManyShards measures the coordinator and all 333 replicas that it reads, each with one small part.
func BenchmarkManyShards(b *testing.B) {
	c := startCluster(b, 333)
	uuid := c.addEventsTable()
	file := c.store.Build(b, parttest.NewIdentity(c.tables["events"], 1, 1000), parttest.GenerateEvents(0, 1000))
	for _, node := range c.nodes {
		node.partitions[uuid] = []*part.Partition{part.NewPartition("all", []*part.File{file})}
	}
	runDashboardQueries(b, c.nodes["s1r1"], func() {})
}
