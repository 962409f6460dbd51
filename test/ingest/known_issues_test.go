package ingest_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// These cases are expected to fail. Each requires its wrong row count, so that a fix also removes its known issue.
func TestExpectedFailuresOfInsertIdentity(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	// Rows 0 and 16 are words of XXH3's secret, so the hash covers only the sum of rows 1 and 17.
	formatCollision := func(first, second int) string {
		values := [64]int{0: 0x396CFEB8, 1: first, 16: 0x2C81017C, 17: second}
		return "INSERT INTO t (a) FORMAT CSV\n" + strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", "\n")
	}
	for name, c := range map[string]struct {
		statements               []string
		correctCount, wrongCount string
	}{
		"constructed hash collision": {[]string{formatCollision(100, 900), formatCollision(400, 600)}, "128", "64"},
		"retry with an unknown field and other bytes": {
			[]string{`INSERT INTO t FORMAT JSONEachRow {"a":1,"unknown":2}`, `INSERT INTO t FORMAT JSONEachRow {"unknown":2,"a":1}`}, "1", "2",
		},
		"same bytes under another insert_fallback_token": {
			[]string{
				"ALTER TABLE t ADD COLUMN `geo.city` String",
				`INSERT INTO t SETTINGS insert_fallback_token = '1' FORMAT JSONEachRow {"a":1,"geo":{"city":"Oslo"}}`,
				"ALTER TABLE t DROP COLUMN `geo.city`",
				`INSERT INTO t SETTINGS insert_fallback_token = '2' FORMAT JSONEachRow {"a":1,"geo":{"city":"Oslo"}}`,
			}, "1", "2",
		},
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

// The retry should succeed as a duplicate.
func TestExpectedFailureRetryIsRefusedAfterAddedTuple(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt32) ORDER BY a")
	insert := client.Request{Query: `INSERT INTO t FORMAT JSONEachRow {"a":1,"geo.country":"DE"}`, Token: "first"}
	node.MustExecuteWithRetries(t, insert)
	node.Query(t, "ALTER TABLE t ADD COLUMN geo Tuple(country String)")
	checkRefusal(t, node, insert, errcode.IncorrectData, "is a field of a Tuple column")
	checkRowCount(t, node, "a refused retry", 1)
}
