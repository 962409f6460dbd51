package projection

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// BenchmarkBuild builds the rollup of the drill from unmerged parts of 10,000 rows.
func BenchmarkBuild(b *testing.B) {
	const partCount, partRows = 300, 10_000
	p := newTestPartition(b, 1)
	p.table = parttest.NewEventsTable()
	p.table.Projections = []schema.Projection{{Name: "minutes", Query: "SELECT advertiser_id, campaign_id, event_date, toStartOfMinute(event_time), " +
		"count(), countIf(event_type = 'impression'), countIf(event_type = 'click'), sum(cost_micros), uniqHLL12(user_id) GROUP BY ALL"}}
	for number := range partCount {
		identity := parttest.NewIdentity(p.table, uint64(number+1), partRows)
		identity.PartitionID = "all"
		data, err := part.Build(nil, identity, parttest.GenerateEvents(number, partRows))
		require.NoError(b, err)
		p.files = append(p.files, p.storePart(data, partRows, identity.Inserts[0].AttemptIDSum))
	}
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, p.fs.RemoveAll("projections"))
		p.restartStore()
		p.store.config.FileBytes = 32 << 20
		require.NoError(b, p.store.Materialize(b.Context(), plan.ListProjections(p.table)[0]))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*partCount*partRows), "ns/row")
}
