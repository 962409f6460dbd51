package aggregate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// BenchmarkApproximateFunctions aggregates random values in interleaved groups, and reports the size of a state.
func BenchmarkApproximateFunctions(b *testing.B) {
	const rowCount, blockRows = 4_000_000, 8000
	for _, name := range []string{"uniq", "uniqHLL12", "uniqCombined", "quantile", "quantileTiming", "quantileTDigest"} {
		for _, groupRows := range []int{20, 5000, 200_000, rowCount} {
			b.Run(fmt.Sprintf("%s/group_rows=%d", name, groupRows), func(b *testing.B) {
				random, groupCount := rand.New(rand.NewPCG(1, 2)), rowCount/groupRows
				ids, values := make([]uint32, rowCount), make([]uint64, rowCount)
				for row := range values {
					ids[row], values[row] = uint32(row%groupCount), random.Uint64()
					if strings.HasPrefix(name, "quantile") {
						values[row] %= 30_000
					}
				}
				function, allGroups := resolveFunction(b, name, nil, column.UInt64), column.FillSequence(nil, groupCount)
				var accumulator Accumulator
				for b.Loop() {
					accumulator = newAccumulator(function, groupCount)
					for start := 0; start < rowCount; start += blockRows {
						accumulator.Add(assignRows(ids[start:][:blockRows]), []column.Vector{column.NewFixed(values[start:][:blockRows]...)})
					}
					accumulator.GatherResults(b.Context(), allGroups, 1)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
				b.ReportMetric(float64(accumulator.SizeBytes()/groupCount), "B/group")
				b.ReportMetric(float64(accumulator.GatherStates(allGroups).SizeBytes()/groupCount), "B/state")
			})
		}
	}
}
