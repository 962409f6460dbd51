//go:build pending_port

package catalog

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// BenchmarkStatement runs DDL with 300 tables. The groups are in memory, so it measures planning, propagation and
// persistence. delta-bytes is what one node receives for a statement and its pruning.
func BenchmarkStatement(b *testing.B) {
	for _, shardCount := range []int{1, 40} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			c := startTestCluster(b, shardCount)
			c.mustExecute("s1r1", workload.CreateDatabase)
			for index := range 300 {
				c.mustExecute("s1r1", workload.BuildCreateEvents(fmt.Sprint("events", index)))
			}
			issuer, deltaBytes := c.catalogs["s1r1"], 0
			for b.Loop() {
				version := issuer.GetState().Version
				c.mustExecute("s1r1", "ALTER TABLE ads.events0 DROP PARTITION 20270301")
				deltaBytes = measureDelta(issuer.current.Load().makeDelta(version))
			}
			b.ReportMetric(float64(deltaBytes), "delta-bytes")
			b.ReportMetric(float64(measureDelta(issuer.current.Load().makeDelta(0))), "catalog-bytes")
		})
	}
}

func measureDelta(d delta) (sizeBytes int) {
	for key, value := range d.Records {
		sizeBytes += len(key) + len(value)
	}
	return sizeBytes
}
