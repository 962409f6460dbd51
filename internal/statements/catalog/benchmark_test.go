package catalog

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// BenchmarkStatement runs DDL with 300 tables. The groups are in memory, so it measures planning, propagation and
// persistence. entry-bytes is what one node receives and stores for a statement.
func BenchmarkStatement(b *testing.B) {
	for _, shardCount := range []int{1, 40} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			c := startTestCluster(b, shardCount)
			c.mustExecute("s1r1", workload.CreateDatabase)
			for index := range 300 {
				c.mustExecute("s1r1", workload.BuildCreateEvents(fmt.Sprint("events", index)))
			}
			for b.Loop() {
				c.mustExecute("s1r1", "ALTER TABLE ads.events0 DROP PARTITION 20270301")
			}
			entries := c.catalogs["s1r1"].current.Load().lastEntries
			b.ReportMetric(float64(len(entries[len(entries)-1])), "entry-bytes")
		})
	}
}
