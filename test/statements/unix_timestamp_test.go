package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// The expected values are those of ClickHouse 26.7.
func TestUnixTimestampOfDateIgnoresTimeZone(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for arguments, expected := range map[string]string{
		"toDate(0), 'UTC'":                                  "0",
		"toDate(0), 'Europe/Berlin'":                        "0",
		"materialize(toDate(0)), 'America/New_York'":        "0",
		"toNullable(toDate('2026-03-01')), 'Europe/Berlin'": "1772323200",
		"materialize(toDate32('2026-03-01')), 'Asia/Tokyo'": "1772323200",
		"toDate('2149-06-06'), 'Europe/Berlin'":             "1367256704",
		"toDate32('1960-01-01'), 'Europe/Berlin'":           "3979348096",
		"'2026-03-01', 'Europe/Berlin'":                     "1772319600",
		"toDateTime(toDate('2026-03-01'), 'Europe/Berlin')": "1772319600",
	} {
		expectResult(t, node, "SELECT toUnixTimestamp("+arguments+")", expected)
	}
}

func TestUnixTimestampInTableDefinitionKeepsTimeZone(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const midnight = "toUnixTimestamp(day, 'Europe/Berlin')"
	runStatements(t, node,
		"CREATE TABLE t (day Date, a UInt32 DEFAULT "+midnight+", b String DEFAULT concat(currentUser(), toString("+midnight+"))) PARTITION BY "+midnight+" ORDER BY "+midnight,
		"INSERT INTO t (day) VALUES (2)", "ALTER TABLE t ADD COLUMN c UInt32 DEFAULT "+midnight, "INSERT INTO t (day) VALUES (3)")
	expectResult(t, node, "SELECT a, b, c FROM t ORDER BY day", "169200 default169200 169200, 255600 default255600 255600")
	expectResult(t, node, "SELECT a FROM t WHERE "+midnight+" = 172800", "169200")
	runStatements(t, node, "ALTER TABLE t DROP PARTITION tuple(toUnixTimestamp(toDate(2), 'Europe/Berlin'))")
	expectResult(t, node, "SELECT a FROM t", "255600")
}
