package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestSettingsTakeEffectInTheirScope(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE TABLE t (n UInt8) ENGINE = MergeTree PARTITION BY n ORDER BY n")

	const insert = "INSERT INTO t SETTINGS max_partitions_per_insert_block = 3, max_query_size = 90 VALUES (1), (2), (4)"
	expectError(t, node, insert+", (8)", errcode.BadArguments, "max_partitions_per_insert_block = 3")
	node.Query(t, insert)
	expectError(t, node, "SELECT 1 SETTINGS max_query_size = 20", errcode.SyntaxError, "max_query_size = 20")

	const total, filter = "SELECT sum(n) AS total FROM t", " SETTINGS additional_table_filters = {'t': 'n > 1'}"
	for union, expected := range map[string]string{
		total + filter + " UNION ALL " + total:                           "6, 7",
		total + " UNION ALL " + total + filter + " UNION ALL " + total:   "6, 7, 7",
		total + " UNION ALL " + total + filter:                           "6, 7",
		"WITH 1 AS one " + total + filter + " UNION DISTINCT SELECT one": "1, 6",
	} {
		expectResult(t, node, "SELECT total FROM ("+union+") ORDER BY total", expected)
	}
	expectResult(t, node, total+" UNION ALL "+total+filter, "6, 6")
	for _, assignment := range []string{"read_scope = 'replica'", "skip_unavailable_shards = 1", "max_rows_to_read = 1"} {
		expectError(t, node, "SELECT ("+total+" SETTINGS "+assignment+")", errcode.NotImplemented, "in a subquery")
	}
}
