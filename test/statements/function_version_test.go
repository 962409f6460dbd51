package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestUnixTimestampOfFirstDateIsZero(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	expectResult(t, node, "SELECT toUnixTimestamp(toDate(0), 'UTC'), toUnixTimestamp(toDate(0), 'Europe/Berlin')", "0 0")
	runStatements(t, node, "CREATE TABLE t (day Date) PARTITION BY toUnixTimestamp(day, 'Europe/Berlin') ORDER BY day", "INSERT INTO t VALUES (0), (1)", "SYSTEM SYNC REPLICA t")
	expectResult(t, node, "SELECT arraySort(groupArray(partition)) FROM system.parts WHERE table = 't' AND active", "['0','82800']")
}

func TestKeysOfNewTableHaveValuesOfQueries(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const month = "toYYYYMM(toDateTime64OrZero(s, 3))"
	runStatements(t, node, "CREATE TABLE t (s String) PARTITION BY "+month+" ORDER BY "+month, "INSERT INTO t VALUES ('1706695200123')")
	expectResult(t, node, "SELECT "+month+" FROM t WHERE "+month+" = 202401", "202401")
	runStatements(t, node, "ALTER TABLE t DROP PARTITION 202401")
	expectResult(t, node, "SELECT count() FROM t", "0")

	runStatements(t, node, "CREATE TABLE expiring (s String) ORDER BY s TTL toDateTime64OrZero(s, 3) + INTERVAL 30 DAY",
		"INSERT INTO expiring SELECT concat(toString(toUnixTimestamp(now() - INTERVAL 100 DAY)), '123')")
	node.WaitForResult(t, "SELECT count() FROM expiring", "0")
}
