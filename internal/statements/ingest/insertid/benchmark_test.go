package insertid

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func BenchmarkContentHash(b *testing.B) {
	const rowCount = 10_000
	block := workload.NewGenerator(1).Generate(workload.Batch{RowCount: rowCount, StartTime: time.Now(), Duration: time.Minute})
	for _, representation := range []string{"dictionary", "plain"} {
		b.Run(representation, func(b *testing.B) {
			columns := make([]hashedColumn, len(block.Vectors))
			for index, vector := range block.Vectors {
				t := workload.EventFields[index].Type
				if t.Kind == column.KindString && (representation == "plain" || !t.LowCardinality) {
					vector = column.ToStrings(vector)
				}
				columns[index] = hashedColumn{schema.ColumnID(index + 1), t, vector, nil}
			}
			b.ReportAllocs()
			for b.Loop() {
				hashColumns(columns)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rowCount, "ns/row")
		})
	}
}
