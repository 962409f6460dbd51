package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestUnixTimestampOfDateAgreesInQueryAndTable(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const midnight = "toUnixTimestamp(day, 'Europe/Berlin')"
	runStatements(t, node, "CREATE TABLE t (day Date, a UInt32 DEFAULT "+midnight+") PARTITION BY "+midnight+" ORDER BY "+midnight,
		"INSERT INTO t (day) VALUES (2), (3)")
	expectResult(t, node, "SELECT a FROM t WHERE "+midnight+" = 169200", "169200")
	runStatements(t, node, "ALTER TABLE t DROP PARTITION 169200")
	expectResult(t, node, "SELECT a FROM t", "255600")
}
