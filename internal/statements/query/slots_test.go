package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
)

func TestOnlyLargeScanWaitsForSlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE large ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(20000)")
	c.createTable("CREATE TABLE small ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(5)")
	for _, node := range c.nodes {
		node.executor.scanSlots = scan.NewSlots(0)
	}
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(id) FROM large SETTINGS max_execution_time = 0.3", "TSV")
	checkError(t, err, errcode.TimeoutExceeded, "max_execution_time")
	if actual, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(id) FROM small", "TSV"); err != nil || actual != "10\n" {
		t.Errorf("result %q and error %v, expected 10", actual, err)
	}
	c.checkReleased()
}
