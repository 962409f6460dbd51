package ingest_test

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestRetryWithOtherValuesAfterModifyColumnIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const csv, json = "FORMAT CSV\n%d,", `FORMAT JSONEachRow {"id":%d,"x":`
	for _, c := range []struct{ earlierType, currentType, first, retry string }{
		{"Float32", "Float64", csv + "0.1", json + "0.1}"},
		{"Float32", "Nullable(Float64)", json + `0.1} {"id":0,"x":null}`, "FORMAT TSV\n%d\t0.1\n0\t\\N"},
		{"UInt8", "Nullable(UInt8)", json + "null}", "VALUES (%d, NULL)"},
		{"Array(Float32)", "Array(Float64)", json + "[0.1]}", "VALUES (%d, [0.1])"},
		{"Array(UInt8)", "Array(Nullable(UInt8))", json + "[null]}", "VALUES (%d, [NULL])"},
		{"DateTime", "DateTime64(3)", csv + "2024-01-01 10:00:00.5", json + `"2024-01-01 10:00:00.5"}`},
		{"DateTime64(1)", "DateTime64(3)", csv + "2024-01-01 10:00:00.56", json + `"2024-01-01 10:00:00.56"}`},
		{"DateTime64(1)", "DateTime64(3)", csv + "1960-01-01 10:00:00.56", json + `"1960-01-01 10:00:00.56"}`},
		{"DateTime", "DateTime64(3)", csv + "0001-01-01T00:00:00Z", json + `"0001-01-01T00:00:00Z"}`},
		{"Array(Nullable(DateTime('Asia/Tokyo')))", "Array(Nullable(DateTime64(3, 'Asia/Tokyo')))", json + `["0001-01-01 00:00:00",null]}`, "FORMAT TSV\n%d\t['0001-01-01 00:00:00',NULL]"},
		{"Date", "Date32", csv + "0001-01-01", json + `"0001-01-01"}`},
		{"Decimal(9, 1)", "Decimal(18, 3)", csv + "1.26", json + "1.26}"},
		{"Float32", "Float64", "SELECT %d, 0.1 ORDER BY ALL", "SELECT %d, 0.1 ORDER BY ALL"},
	} {
		t.Run(c.currentType, func(t *testing.T) {
			makeInserts := func(clause string, firstID int) (requests []client.Request) {
				for id := firstID; id < firstID+4; id++ { // The values select the shard.
					requests = append(requests, client.Request{Query: "INSERT INTO t " + fmt.Sprintf(clause, id)})
				}
				return requests
			}
			replaceTable(t, node, "(id UInt8, x "+c.earlierType+") ORDER BY id")
			checkNewInserts(t, node, makeInserts(c.first, 1))
			node.Query(t, "ALTER TABLE t MODIFY COLUMN x "+c.currentType)
			for _, retry := range makeInserts(c.retry, 1) {
				checkRefusal(t, node, retry, errcode.IncorrectData, "MODIFY COLUMN")
			}
			if c.first != c.retry {
				checkDuplicates(t, node, makeInserts(c.first, 1))
			}
			checkNewInserts(t, node, makeInserts(c.retry, 5))
			checkDuplicates(t, node, makeInserts(c.retry, 5))
		})
	}
}

func TestInsertsAfterModifyColumnDoNotRefuseEachOther(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, c := range []struct{ earlierType, currentType, exact, rounded string }{
		{"DateTime", "DateTime64(3)", "'2024-01-01 10:00:00.000'", "'2024-01-01 10:00:00.250'"},
		{"Decimal(9, 1)", "Decimal(18, 3)", "1.2", "1.25"},
		{"Float32", "Float64", "16777216", "16777217"},
		{"Array(UInt8)", "Array(Nullable(UInt8))", "[0]", "[NULL]"},
	} {
		makeInsert := func(id int, value string) []client.Request {
			return []client.Request{{Query: fmt.Sprintf("INSERT INTO t (id, x) VALUES (%d, %s)", id, value)}}
		}
		replaceTable(t, node, "(id UInt8, x "+c.earlierType+", y Float32) ORDER BY id")
		checkNewInserts(t, node, makeInsert(0, c.exact))
		node.Query(t, "ALTER TABLE t MODIFY COLUMN x "+c.currentType)
		checkNewInserts(t, node, slices.Concat(makeInsert(1, c.exact), makeInsert(1, c.rounded), makeInsert(2, c.exact)))
		checkRefusal(t, node, makeInsert(0, c.rounded)[0], errcode.IncorrectData, "MODIFY COLUMN")
		node.Query(t, "ALTER TABLE t MODIFY COLUMN y Float64") // The next fence separates two inserts that both follow the change of x.
		checkNewInserts(t, node, makeInsert(2, c.rounded))
		checkRowCount(t, node, c.currentType, 5)
	}
}

func TestRetryWithOtherValuesIsRefusedAfterLaterChanges(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const first, retry = "INSERT INTO t (id, x, y) FORMAT CSV\n%d,0.1,0.2", "INSERT INTO t (id, x, y) VALUES (%d, 0.1, 0.2)"
	replaceTable(t, node, "(id UInt8, x Float32, y Float32, z UInt8) ORDER BY id")
	for index, statement := range []string{
		"ALTER TABLE t MODIFY COLUMN x Float64", "ALTER TABLE t ADD COLUMN added UInt8", "ALTER TABLE t MODIFY COLUMN y Float64", "ALTER TABLE t DROP COLUMN z",
		"CREATE MATERIALIZED VIEW v ENGINE = SummingMergeTree ORDER BY id AS SELECT id, count() AS n FROM t GROUP BY id",
	} {
		node.Query(t, fmt.Sprintf(first, index))
		node.Query(t, statement)
		for id := range index + 1 {
			if request := (client.Request{Query: fmt.Sprintf(retry, id)}); id == 0 || index >= 2 && id <= 2 {
				checkRefusal(t, node, request, errcode.IncorrectData, "MODIFY COLUMN")
			} else {
				checkDuplicates(t, node, []client.Request{request}) // Its types are the present ones.
			}
		}
	}
	checkRowCount(t, node, "five inserts and their retries", 5)
}

// An insert hashes its values for the last four such statements.
func TestExpectedFailureRetryWithOtherValuesIsDoubledAfterFifthModifyColumn(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a Float32, b Float32, c Float32, d Float32, e Float32) ORDER BY tuple()")
	node.Query(t, "INSERT INTO t FORMAT CSV\n0.1,0,0,0,0")
	for _, name := range "abcde" {
		node.Query(t, fmt.Sprintf("ALTER TABLE t MODIFY COLUMN %c Float64", name))
	}
	node.Query(t, "INSERT INTO t VALUES (0.1, 0, 0, 0, 0)")
	checkRowCount(t, node, "one insert and its retry", 2)
}

// WRONG-45. The retry is also a distinct insert whose note is the empty string.
func TestExpectedFailureRetryInTSVOfEmptyCSVFieldIsDoubled(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(note String, id UInt8) ORDER BY id")
	runStatements(t, node, "INSERT INTO t FORMAT CSV\n,1", "INSERT INTO t FORMAT TSVWithNames\nnote\tid\n\t1")
	checkRowCount(t, node, "one insert and its retry", 2)
}

// The third insert has the bytes of a retry of the first, and can arrive at the same time.
func TestExpectedFailureDistinctEqualInsertWithoutTokenCountsOnce(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(amount Int32) ORDER BY amount")
	runStatements(t, node, "INSERT INTO t VALUES (500)", "INSERT INTO t VALUES (-500)", "INSERT INTO t VALUES (500)")
	checkRowCount(t, node, "three distinct inserts", 2)
}

// Each repeat is also the request of a deliberate reload, which has to store its rows.
func TestExpectedFailureRetryWithTokenIsStoredAgainAfterDrop(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const definition = "(id UInt8) PARTITION BY id ORDER BY id"
	insert := []client.Request{{Query: "INSERT INTO t VALUES (1)", Token: "batch"}}
	runStatements(t, node, "CREATE TABLE t "+definition, "CREATE TABLE second "+definition)
	checkNewInserts(t, node, insert)
	for _, statements := range [][]string{
		{"ALTER TABLE t DROP PARTITION 1"}, {"EXCHANGE TABLES t AND second", "DROP TABLE second"}, {"RENAME TABLE t TO previous", "CREATE TABLE t " + definition},
	} {
		checkDuplicates(t, node, insert)
		runStatements(t, node, statements...)
		checkNewInserts(t, node, insert)
		checkRowCount(t, node, statements, 1)
	}
}

// The value is also the Unix time that the table shows.
func TestExpectedFailureHourOfTenDigitsIsUnixTime(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (hour DateTime('UTC')) ORDER BY hour", "INSERT INTO t FORMAT CSV\n2027030410")
	if actual, expected := node.Query(t, "SELECT hour FROM t"), "2034-03-27 00:00:10"; actual != expected {
		t.Errorf("%q, expected %q", actual, expected)
	}
}
