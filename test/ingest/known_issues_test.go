package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// These cases are expected to fail. Each requires its wrong row count, so that a fix also removes its known issue.
func TestExpectedFailuresOfInsertIdentity(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for name, c := range map[string]struct {
		statements               []string
		correctCount, wrongCount string
	}{
		"retry without the value of a dropped column": {
			[]string{"INSERT INTO t VALUES (1, 7)", "ALTER TABLE t DROP COLUMN b", "INSERT INTO t VALUES (1)"}, "1", "2",
		},
	} {
		replaceTable(t, node, "(a UInt32, b UInt32) ORDER BY a")
		for _, statement := range c.statements {
			node.Query(t, statement)
		}
		if actual := node.Query(t, "SELECT count() FROM t"); actual != c.wrongCount {
			t.Errorf("%s: %s rows, expected the %s of the known issue; %s are correct", name, actual, c.wrongCount, c.correctCount)
		}
	}
}
