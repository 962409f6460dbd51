package sql

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Each scan of a string with an escape allocates its value, so the allocations count the scans.
func TestNestedCastsScanElementsOnce(t *testing.T) {
	countAllocations := func(depth int) float64 {
		text := strings.Repeat("[", depth) + strings.Repeat(`'a\nb', `, 5000) + "''" + strings.Repeat("]::String", depth)
		return testing.AllocsPerRun(1, func() {
			_, err := ParseExpression(text)
			require.NoError(t, err)
		})
	}
	if shallow, deep := countAllocations(1), countAllocations(100); deep > 2*shallow {
		t.Errorf("%v allocations at depth 100, expected about the %v of depth 1", deep, shallow)
	}
}
