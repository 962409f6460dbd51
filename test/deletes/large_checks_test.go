package deletes

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
)

// The test is not parallel, because its checks use all cores.
func TestCheckOfLargePartIsBoundedByItsProgress(t *testing.T) {
	f := startFixture(t, 1)
	f.run("CREATE TABLE t (id UInt32) ENGINE = MergeTree ORDER BY id", "INSERT INTO t SELECT number FROM numbers(4000000)", "OPTIMIZE TABLE t FINAL", "SYSTEM STOP MERGES t")

	// The failing rows are in the last granule of the last segment.
	const addColumn = "ALTER TABLE t ADD COLUMN quotient UInt32 DEFAULT intDiv(7, id < 3999998)"
	f.expectError(addColumn, "no column was added")
	f.run("DELETE FROM t WHERE id = 3999998")
	f.expectError(addColumn, "no column was added")
	f.run("DELETE FROM t WHERE id = 3999999", addColumn)

	// A granule takes milliseconds, and the table much longer than receive_timeout.
	const formatSlowDelete = "DELETE FROM t WHERE arraySum(arrayMap(x -> sipHash64(x, id), range(%d + id %% 2))) = 1 SETTINGS %s"
	_, err := f.node.Execute(t, client.Request{Query: fmt.Sprintf(formatSlowDelete, 100, "receive_timeout = 3, max_execution_time = 5")})
	if err != nil && (!strings.Contains(err.Error(), "max_execution_time") || strings.Contains(err.Error(), "receive_timeout")) {
		t.Errorf("a check that makes progress: error %v, expected none or that of max_execution_time", err)
	}
	f.expectError(fmt.Sprintf(formatSlowDelete, 5000000, "receive_timeout = 0.3"), "no progress within receive_timeout")
}
