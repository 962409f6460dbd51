package rollups

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// WRONG-990. ClickHouse would finalize each row with the level of its branch, which the common type does not have.
func TestUnionOfDifferentLevelsIsMergedButNotFinalized(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const union = " FROM (SELECT quantileExactState(0.1)(number) AS s FROM numbers(100) UNION ALL SELECT quantileExactState(0.9)(number) FROM numbers(100))"
	expectResult(t, node, "SELECT quantileExactMerge(0.7)(s)"+union, "70")
	expectErrors(t, node, map[string]string{"SELECT finalizeAggregation(s)" + union: "needs at least one level"})
}
