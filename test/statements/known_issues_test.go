package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// It is correct to refuse a default that an existing row cannot convert. The test requires the failing reads of the known issue.
func TestExpectedFailureAddedDefaultFailsForDetachedRow(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (n UInt8) ENGINE = ReplicatedMergeTree PARTITION BY n ORDER BY n", "INSERT INTO t VALUES (1), (2)",
		"ALTER TABLE t DETACH PARTITION 2", "ALTER TABLE t ADD COLUMN x Enum8('a' = 1) DEFAULT n", "ALTER TABLE t ATTACH PARTITION 2")
	expectResult(t, node, "SELECT x FROM t WHERE n = 1", "a")
	expectResult(t, node, "SELECT sum(n) FROM t", "3")
	for _, query := range []string{"SELECT x FROM t", "SELECT * FROM t FORMAT Native"} {
		expectError(t, node, query, errcode.CannotConvertType, `column x: cannot convert the value "2"`)
	}
}
