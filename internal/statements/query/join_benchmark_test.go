package query

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// BenchmarkLeftJoin joins 2 million rows, of which a random half have a match.
func BenchmarkLeftJoin(b *testing.B) {
	node := startCluster(b, 1).nodes["s1r1"]
	for _, c := range []struct{ keyCount, rowsPerKey int }{{1000, 1}, {1000, 2}, {200_000, 1}} {
		text := fmt.Sprintf(`SELECT sum(number), sum(amount), max(label) FROM (SELECT number, intHash64(number) %% %d AS key FROM numbers(2000000)) AS l
			LEFT JOIN (SELECT number %% %d AS key, number * 3 AS amount, toString(number) AS label FROM numbers(%d)) AS r USING (key)`,
			2*c.keyCount, c.keyCount, c.keyCount*c.rowsPerKey)
		b.Run(fmt.Sprintf("%dx%d", c.keyCount, c.rowsPerKey), func(b *testing.B) {
			for b.Loop() {
				_, _, err := node.runFormatted(text, "TSV")
				require.NoError(b, err)
			}
		})
	}
}
