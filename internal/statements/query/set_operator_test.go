package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Each branch has more groups than a worker's table holds, and one row has more copies than a block.
func TestSetOperatorsCountPartitionedGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE copies ENGINE = MergeTree PARTITION BY n % 2 ORDER BY (n) AS " +
		"SELECT number AS n, if(number < 600000, number % 200000, 7) AS key FROM numbers(620000)")
	// The left side has 3 copies of each key, and 20,000 more of 7. The right side has 1 of each, and a second of those below 100,000.
	for operator, expected := range map[string]string{
		"EXCEPT ALL": "320000\t200000\n", "EXCEPT DISTINCT": "0\t0\n", "INTERSECT ALL": "300000\t200000\n", "INTERSECT DISTINCT": "200000\t200000\n",
	} {
		actual, _, err := c.nodes["s1r1"].runFormatted("SELECT count(), uniqExact(key) FROM (SELECT key FROM copies "+operator+
			" SELECT key FROM copies WHERE n < 300000) SETTINGS max_threads = 4", "TSV")
		if require.NoError(t, err); actual != expected {
			t.Errorf("%s: result %q, expected %q", operator, actual, expected)
		}
	}
	c.checkReleased()
}
