package ingest_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// makeCollision returns inserts with one XXH3 hash for each sum of first and second. Rows 0 and 16 are words of XXH3's secret, so that hash covers only the sum of rows 1 and 17.
func makeCollision(first, second int, token string) client.Request {
	values := [64]int{0: 0x396CFEB8, 1: first, 16: 0x2C81017C, 17: second}
	return client.Request{Query: "INSERT INTO t FORMAT CSV\n" + strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", "\n"), Token: token}
}

func TestConstructedHashCollisionIsNoDuplicate(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(a UInt32) ORDER BY a")
	requests := []client.Request{makeCollision(100, 900, ""), makeCollision(400, 600, ""), makeCollision(100, 900, "token")}
	for _, node := range nodes {
		for _, request := range requests {
			node.MustExecuteWithRetries(t, request)
		}
		checkRowCount(t, node, "colliding inserts", 64*len(requests))
		checkRefusal(t, node, makeCollision(400, 600, "token"), errcode.IncorrectData, "other values")
		runStatements(t, node, "SYSTEM SYNC REPLICA t", "ALTER TABLE t FREEZE WITH NAME 'b'", "TRUNCATE TABLE t", "ALTER TABLE t ATTACH BACKUP 'b'")
		checkRowCount(t, node, "their backup", 64*len(requests))
	}
}

func TestRetryIsDuplicateAlthoughNewColumnRefusesIt(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for _, addedColumn := range []string{"geo Tuple(country String)", "`geo.country` UInt8"} {
		replaceTable(t, node, "(a UInt8) ORDER BY a")
		makeRequest := func(value int, token string) client.Request {
			rows := strings.Repeat(fmt.Sprintf(`{"a":%d,"geo.country":"%s"}`, value, strings.Repeat("x", 30_000)), 100) // Exceeds the reader's buffer.
			return client.Request{Query: "INSERT INTO t FORMAT JSONEachRow", Data: []byte(rows), Token: token}
		}
		requests := []client.Request{makeRequest(1, "token"), makeRequest(2, ""), makeRequest(3, ""), makeRequest(4, "")}
		for _, request := range requests {
			node.MustExecuteWithRetries(t, request)
		}
		var countries proto.ColStr
		countries.Append("DE")
		block := proto.Input{{Name: "a", Data: proto.ColUInt8{5}}, {Name: "geo.country", Data: &countries}}
		insertNativeBlock(t, node, block)
		node.Query(t, "ALTER TABLE t ADD COLUMN "+addedColumn)
		checkDuplicates(t, node, requests)
		insertNativeBlock(t, node, block)
		for _, token := range []string{"", "token", "unused"} {
			checkRefusal(t, node, makeRequest(6, token), errcode.IncorrectData, "geo.country")
		}
		checkRowCount(t, node, addedColumn, 100*len(requests)+1)
		node.Query(t, "TRUNCATE TABLE t")
		for _, request := range requests {
			checkRefusal(t, node, request, errcode.IncorrectData, "geo.country")
		}
	}
}

func TestSameBytesCountOnceUnderAnotherFallbackToken(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt32) ORDER BY a")
	const insert = `INSERT INTO t SETTINGS insert_fallback_token = '%d' FORMAT JSONEachRow {"a":1,"geo":{"city":"Oslo"}}`
	runStatements(t, node, "ALTER TABLE t ADD COLUMN `geo.city` String", fmt.Sprintf(insert, 1), "ALTER TABLE t DROP COLUMN `geo.city`", fmt.Sprintf(insert, 2))
	checkRowCount(t, node, "two runs", 1)
}

// Equal requests are one insert until a window passes between two. After any drops and loads, the table has the rows of a model of sets.
func TestBackupsReturnExactlyTheirEqualInserts(t *testing.T) {
	t.Parallel()
	node, random := clustertest.Start(t, localcluster.Options{}).Nodes[0], rand.New(rand.NewPCG(1, 0))
	replaceTable(t, node, "(n UInt8) PARTITION BY n ORDER BY n SETTINGS replicated_deduplication_window = 1")
	type row struct{ insertIndex, partition int }
	const insert = "INSERT INTO t VALUES (0), (1)"
	rows := map[row]bool{}
	var backups []map[row]bool
	freezeTable := func() {
		runStatements(t, node, "SYSTEM SYNC REPLICA t", fmt.Sprintf("ALTER TABLE t FREEZE WITH NAME 'b%d'", len(backups)))
		backups = append(backups, maps.Clone(rows))
	}
	checkRows := func(step int) {
		var counts [2]int
		for r := range rows {
			counts[r.partition]++
		}
		actual := node.Query(t, "SELECT countIf(n = 0), countIf(n = 1) FROM t SETTINGS select_sequential_consistency = 1")
		if expected := fmt.Sprintf("%d\t%d", counts[0], counts[1]); actual != expected {
			t.Fatalf("step %d: the partitions have %q rows, expected %q", step, actual, expected)
		}
	}
	for step := range 20 {
		node.Insert(t, "t", "CSV", fmt.Sprint(step), []byte("2\n")) // Ends the window.
		for range 1 + random.IntN(2) {
			runStatements(t, node, insert)
			rows[row{step, 0}], rows[row{step, 1}] = true, true
			freezeTable()
			for partition := range 2 {
				if random.IntN(3) > 0 {
					runStatements(t, node, fmt.Sprint("ALTER TABLE t DROP PARTITION ", partition))
					maps.DeleteFunc(rows, func(r row, _ bool) bool { return r.partition == partition })
				}
			}
			checkRows(step)
		}
		for range random.IntN(3) {
			index := random.IntN(len(backups))
			runStatements(t, node, fmt.Sprintf("ALTER TABLE t ATTACH BACKUP 'b%d'", index)+allowNewerRows)
			maps.Copy(rows, backups[index])
			checkRows(step)
		}
	}
}

func TestTokenConflictsAlthoughDroppedTypeEquatesValues(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	makeRequest := func(token, formatName, value string) client.Request {
		return client.Request{Query: "INSERT INTO t (x) FORMAT " + formatName, Data: []byte(value), Token: token}
	}
	for _, c := range []struct{ droppedType, addedType, first, second string }{
		{"Float32", "Decimal(18, 6)", "1000000.01", "1000000.02"},
		{"Float64", "UInt64", "9007199254740992", "9007199254740993"},
		{"UInt32", "String", "007", "7"},
	} {
		replaceTable(t, node, "(id UInt8, x "+c.droppedType+") ORDER BY id")
		earlier, later := makeRequest("earlier", "CSV", c.first), makeRequest("later", "CSV", c.first)
		node.MustExecuteWithRetries(t, earlier)
		node.Query(t, "ALTER TABLE t DROP COLUMN x, ADD COLUMN x "+c.addedType)
		node.MustExecuteWithRetries(t, later)
		checkRefusal(t, node, makeRequest("later", "CSV", c.second), errcode.IncorrectData, "other values")
		checkDuplicates(t, node, []client.Request{earlier, later, makeRequest("later", "TSV", c.first)})
	}
}

func TestCollisionUnderOtherSeedIsNoDuplicate(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(a UInt32) ORDER BY a")
	for index, node := range nodes {
		// The record of a fallback token has no seed, and a first attempt in a new table looks for none. Its retry does.
		token := fmt.Sprint("token", index)
		first := makeCollision(100, 900, "")
		first.Settings = map[string]string{"insert_fallback_token": token, "insert_deduplicate": "0"}
		node.MustExecuteWithRetries(t, first)
		checkRefusal(t, node, makeCollision(400, 600, token), errcode.IncorrectData, "other values")
		checkDuplicates(t, node, []client.Request{makeCollision(100, 900, token)})
	}
	checkRowCount(t, nodes[0], "first attempts", 64*len(nodes))
}
