package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// A constant is one dictionary value, so 5,000 rows of it reach an aggregate function without taking 5 GB.
func TestAggregateOfMoreThan4GiBIsRefused(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	for _, call := range []string{"groupArray(s)", "any(s)", "anyLast(s)", "min(s)", "max(s)", "argMin(s, number)", "argMax(s, number)"} {
		text := "WITH repeat('x', 1000000) AS s SELECT length(" + call + ") FROM numbers(5000) GROUP BY number"
		if _, _, err := node.runFormatted(text, "TSV"); !errcode.Is(err, errcode.MemoryLimitExceeded) {
			t.Errorf("%s: error %v, expected code %d", call, err, errcode.MemoryLimitExceeded)
		}
	}
}
