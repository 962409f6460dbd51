package ingest_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func checkRefusal(t *testing.T, node *clustertest.Node, request client.Request, expectedCode errcode.Code, expectedText string) {
	t.Helper()
	if _, err := node.ExecuteWithRetries(t, request); !errcode.Is(err, expectedCode) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%s %q: error %v, expected %s with %q", request.Query, request.Data, err, expectedCode, expectedText)
	}
}

// Each input is valid under both definitions, and reaches a node that was paused during the ALTER.
func TestLaggingNodeDoesNotMisreadRows(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	admin, paused := nodes[0], nodes[5]
	cases := []struct{ columns, command, input, expected string }{
		{"b UInt8", "ADD COLUMN c UInt8", "RowBinary\nABCDEF", "65\t66\t67\n68\t69\t70"},
		{"b UInt8, c UInt8", "DROP COLUMN b", "RowBinary\nABCDEF", "65\t66\n67\t68\n69\t70"},
		{"b UInt8, c String", "ADD COLUMN d UInt8 AFTER a", "CSV\n1,100,10,\n", "1\t100\t10"},
		{"b UInt8, c String", "ADD COLUMN d UInt8 AFTER a", "TSV\n1\t100\t10\t\n", "1\t100\t10"},
	}
	for index, c := range cases {
		admin.Query(t, fmt.Sprintf("CREATE TABLE t%d (a UInt8, %s) ENGINE = ReplicatedMergeTree ORDER BY a", index, c.columns))
		paused.Query(t, fmt.Sprintf("SELECT count() FROM t%d", index))
	}
	pauseNode(t, paused)
	inserts := map[string]string{}
	for index, c := range cases {
		admin.Query(t, fmt.Sprintf("ALTER TABLE t%d %s", index, c.command))
		inserts[fmt.Sprintf("INSERT INTO t%d FORMAT %s", index, c.input)] = ""
	}
	resumeWithRequests(t, paused, inserts)
	for index, c := range cases {
		if actual := strings.TrimSpace(admin.Query(t, fmt.Sprintf("SELECT * FROM t%d ORDER BY a", index))); actual != c.expected {
			t.Errorf("%q after %s: rows %q, expected %q", c.input, c.command, actual, c.expected)
		}
	}
}

func TestTokenConflictsInAddedColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(id UInt32) ORDER BY id")
	nodes[0].Insert(t, "t", "JSONEachRow", "absent", []byte(`{"id":1}`))
	nodes[0].Insert(t, "t", "JSONEachRow", "skipped", []byte(`{"id":1,"cost":5}`))
	nodes[0].Query(t, "ALTER TABLE t ADD COLUMN cost UInt32")
	nodes[0].Insert(t, "t", "JSONEachRow", "omitted", []byte(`{"id":1}`))
	for _, command := range []string{"MODIFY COMMENT 'unchanged'", "ADD COLUMN other UInt32"} {
		nodes[0].Query(t, "ALTER TABLE t "+command)
		for index, token := range []string{"absent", "skipped", "omitted"} {
			for _, clause := range []string{`FORMAT JSONEachRow {"id":1,"cost":99}`, "(id, cost) VALUES (1, 99)"} {
				checkRefusal(t, nodes[index], client.Request{Query: "INSERT INTO t " + clause, Token: token}, errcode.IncorrectData, "other values")
			}
			nodes[index].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t (id) VALUES (1)", Token: token})
		}
	}
	checkRowCount(t, nodes[0], "three tokens", 3)
}

// The values of each retry differ from those of its first attempt, so most retries without a token select another shard.
func TestSameBytesCountOnceUnderOtherColumns(t *testing.T) {
	t.Parallel()
	const insertCount = 8
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	var additions, drops []string
	for index := range 70 { // A definition remembers 64 dropped columns.
		additions, drops = append(additions, fmt.Sprintf("ADD COLUMN c%d UInt8", index)), append(drops, fmt.Sprintf("DROP COLUMN c%d", index))
	}
	for _, c := range []struct {
		columns, command, format, template string
		rowCount                           int
		isAmbiguous                        bool // A new insert can have these bytes.
	}{
		{"`geo.city` String", "DROP COLUMN `geo.city`", "JSONEachRow", `{"id":%d,"geo":{"city":"Oslo"}}`, 1, false},
		{"size Tuple(w UInt16, h UInt16)", "DROP COLUMN size", "CSVWithNames", "id,size.w,size.h\n%d,300,250\n", 1, false},
		{"tag FixedString(256)", "DROP COLUMN tag", "JSONEachRow", `{"id":%d,"tag":"a"}`, 1, false},
		{"b UInt64", "DROP COLUMN b, ADD COLUMN b String", "JSONEachRow", `{"id":%d,"b":"007"}`, 1, false},
		{"b UInt64", "ADD COLUMN B UInt64", "JSONEachRow", `{"id":%d,"B":7}`, 1, false},
		{"b UInt64", "ADD COLUMN c UInt64", "CSV", "id,b,c\n%d,2,3\n", 1, false},
		{"b UInt64", "DROP COLUMN b, " + strings.Join(append(additions, drops...), ", "), "JSONEachRow", `{"id":%d,"b":7}`, 1, false},
		{"unused String", "DROP COLUMN unused", "TSV", "%d\t\n", 1, false},
		{"b String, c String", "DROP COLUMN b", "TSV", "%d\tx\t\n", 1, true},
		{"b UInt8", "ADD COLUMN c UInt8", "RowBinary", "%dBCDEF", 3, true},
		{"clicks UInt8, cost UInt8", "DROP COLUMN clicks, ADD COLUMN clicks UInt8", "CSV", "%d,10,20\n", 1, true},
		{"clicks UInt8, cost UInt8", "DROP COLUMN clicks, ADD COLUMN clicks UInt8", "Values", "(%d,10,20)", 1, true},
	} {
		replaceTable(t, nodes[0], "(id UInt8, "+c.columns+") ORDER BY id")
		var requests []client.Request
		for id := range insertCount {
			for _, token := range []string{"", fmt.Sprint(id)} {
				request := client.Request{Query: "INSERT INTO t FORMAT " + c.format, Data: fmt.Appendf(nil, c.template, id), Token: token}
				nodes[0].MustExecuteWithRetries(t, request)
				requests = append(requests, request)
			}
		}
		nodes[0].Query(t, "ALTER TABLE t "+c.command)
		for index, request := range requests {
			if node := nodes[index/2%len(nodes)]; c.isAmbiguous && request.Token == "" {
				checkRefusal(t, node, request, errcode.IncorrectData, "before the columns of the table changed")
			} else if _, err := node.ExecuteWithRetries(t, request); err != nil {
				t.Errorf("%q with token %q: %v", request.Data, request.Token, err)
			}
		}
		checkRowCount(t, nodes[0], c.template, len(requests)*c.rowCount)
	}
}

func TestInsertIsNotDiscardedAfterAddedColumnsAreReordered(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(id UInt8) PARTITION BY id ORDER BY id")
	node.Query(t, "ALTER TABLE t ADD COLUMN clicks UInt8, ADD COLUMN cost UInt8")
	tokenless := client.Request{Query: "INSERT INTO t FORMAT CSV", Data: []byte("1,10,20\n")}
	partial := client.Request{Query: tokenless.Query, Data: []byte("2,30,40\n3,30,40\n"), Token: "partial"}
	node.MustExecuteWithRetries(t, tokenless)
	node.MustExecuteWithRetries(t, partial)
	node.Query(t, "ALTER TABLE t DROP COLUMN clicks, ADD COLUMN clicks UInt8")
	node.Query(t, "ALTER TABLE t DROP PARTITION 3")
	checkRefusal(t, node, tokenless, errcode.IncorrectData, "list its columns")
	checkRefusal(t, node, partial, errcode.IncorrectData, "other values")
	node.Insert(t, "t (id, cost, clicks)", "CSV", "", tokenless.Data)
	checkRowCount(t, node, "an insert with a column list", 3)
}

func TestNativeRetryWithSkippedColumnCountsOnce(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt64) ORDER BY a")
	connection, err := ch.Dial(t.Context(), ch.Options{Address: node.NativeAddress, ReadTimeout: ch.NoTimeout})
	require.NoError(t, err)
	defer connection.Close()
	for _, command := range []string{"MODIFY COMMENT 'first'", "ADD COLUMN b UInt64", "DROP COLUMN b"} {
		node.Query(t, "ALTER TABLE t "+command)
		for _, token := range []string{"", "token"} {
			require.NoError(t, connection.Do(t.Context(), ch.Query{
				Body: "INSERT INTO t VALUES", Input: proto.Input{{Name: "a", Data: proto.ColUInt64{1}}, {Name: "b", Data: proto.ColUInt64{2}}},
				Settings: []ch.Setting{{Key: "insert_deduplication_token", Value: token}},
			}))
		}
		checkRowCount(t, node, command, 2)
	}
}

func TestRefusedRepeatStoresNothing(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(n UInt32) PARTITION BY n ORDER BY n")
	requests := []client.Request{{Query: "INSERT INTO t VALUES (1), (2)"}, {Query: "INSERT INTO t VALUES (1), (2)", Token: "a"}}
	for _, request := range requests {
		nodes[0].MustExecuteWithRetries(t, request)
	}
	nodes[0].Query(t, "ALTER TABLE t DETACH PARTITION 1")
	nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 2")
	for index := range len(requests) * len(nodes) {
		checkRefusal(t, nodes[index%len(nodes)], requests[index%len(requests)], errcode.BadArguments, "ATTACH PARTITION ID '1'")
	}
	checkRowCount(t, nodes[0], "refused repeats", 0)
}

func TestIncompleteRepeatInOtherPartitionsIsRefused(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(day UInt8, salt UInt64 DEFAULT rand64()) PARTITION BY (day, salt) ORDER BY day")
	request := client.Request{Query: "INSERT INTO t (day) VALUES (1), (2)", Token: "a"}
	for _, node := range nodes {
		node.MustExecuteWithRetries(t, request)
	}
	nodes[0].Query(t, "ALTER TABLE t DROP PARTITION "+nodes[0].Query(t, "SELECT (day, salt) FROM t WHERE day = 2"))
	for _, node := range nodes {
		checkRefusal(t, node, request, errcode.BadArguments, "in other partitions")
	}
	checkRowCount(t, nodes[0], "refused repeats", 1)
}

func TestRetryDoesNotReturnExpiredRows(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	nodes := cluster.Nodes
	replaceTable(t, nodes[0], "(n UInt8, expiry DateTime) PARTITION BY n ORDER BY n TTL expiry")
	var requests []client.Request
	for _, values := range []string{"(1, '2001-01-01 00:00:00')", "(1, '2001-01-01 00:00:00'), (2, '2100-01-01 00:00:00')"} {
		requests = append(requests, client.Request{Query: "INSERT INTO t VALUES " + values}, client.Request{Query: "INSERT INTO t VALUES " + values, Token: values})
	}
	sendRequests := func() {
		for index := range len(requests) * len(nodes) {
			nodes[index%len(nodes)].MustExecuteWithRetries(t, requests[index%len(requests)])
		}
	}
	// An expiry that has begun beside these inserts would remove their rows singly, and their retries would remain duplicates.
	nodes[0].Query(t, "SYSTEM STOP MERGES t")
	sendRequests()
	nodes[0].Query(t, "SYSTEM START MERGES t")
	nodes[0].WaitForResult(t, "SELECT count() FROM t", "2")
	nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 2")
	sendRequests()
	checkRowCount(t, nodes[0], "retries under the TTL", 2)

	nodes[0].Query(t, "ALTER TABLE t REMOVE TTL")
	cluster.KillAll()
	require.NoError(t, cluster.StartAll(t.Context()))
	for index, request := range requests {
		checkRefusal(t, nodes[index%len(nodes)], request, errcode.BadArguments, "have expired")
	}
	checkRowCount(t, nodes[0], "retries after REMOVE TTL", 2)

	nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 1")
	sendRequests()
	checkRowCount(t, nodes[0], "a reload after DROP PARTITION", 6)
}

func TestReloadOfExpiredRowsWithVolatileDefaultIsRefused(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(n UInt8, time DateTime DEFAULT now()) ORDER BY n TTL time")
	var requests []client.Request
	for _, query := range []string{"INSERT INTO t VALUES (1, '2025-01-01 00:00:00')", "INSERT INTO t (n) VALUES (2)"} {
		for _, token := range []string{"", query} {
			requests = append(requests, client.Request{Query: query, Token: token})
			nodes[0].MustExecuteWithRetries(t, requests[len(requests)-1])
		}
	}
	nodes[0].WaitForResult(t, "SELECT count() FROM t", "0")
	nodes[0].Query(t, "ALTER TABLE t MODIFY TTL time + INTERVAL 50 YEAR")
	for index := range len(requests) * len(nodes) {
		checkRefusal(t, nodes[index%len(nodes)], requests[index%len(requests)], errcode.BadArguments, "have expired")
	}
	checkRowCount(t, nodes[0], "refused reloads", 0)
}

// After any sequence of DDL, backups, outages and restarts, a retry of every request leaves each row once.
func TestRetriesCountOnceAfterAnyOperations(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	nodes, random := cluster.Nodes, rand.New(rand.NewPCG(1, 0))
	replaceTable(t, nodes[0], "(id UInt32, day UInt8, b UInt32, size Tuple(w UInt16, h UInt16), time DateTime MATERIALIZED now()) PARTITION BY day ORDER BY id")
	types := map[string][]string{"b": {"UInt32", "String", "Nullable(Int64)"}, "c": {"String", "UInt64"}, "size": {"Tuple(w UInt16, h UInt16)"}}
	isColumn := map[string]bool{"b": true, "size": true}
	formats := []string{"JSONEachRow", "CSVWithNames", "TSVWithNamesAndTypes", "RowBinaryWithNamesAndTypes", "Native", "Parquet"}
	var requests []client.Request
	toggleColumn := func() {
		name := []string{"b", "c", "size"}[random.IntN(len(types))]
		if isColumn[name] = !isColumn[name]; isColumn[name] {
			nodes[0].Query(t, fmt.Sprintf("ALTER TABLE t ADD COLUMN %s %s FIRST", name, types[name][random.IntN(len(types[name]))]))
		} else {
			nodes[0].Query(t, "ALTER TABLE t DROP COLUMN "+name)
		}
	}
	for step := range 3 * len(formats) {
		for _, token := range []string{"", fmt.Sprint(step)} {
			format := formats[step%len(formats)]
			query := fmt.Sprintf("SELECT %d AS id, number AS day, 7 AS b, '007' AS c, CAST((3, 4), '%s') AS size FROM numbers(2)", len(requests), types["size"][0])
			data := nodes[0].MustExecuteWithRetries(t, client.Request{Query: query, Format: format}).Body
			requests = append(requests, client.Request{Query: "INSERT INTO t FORMAT " + format, Data: data, Token: token})
			nodes[0].MustExecuteWithRetries(t, requests[len(requests)-1])
		}
		switch random.IntN(4) {
		case 0:
			nodes[0].Query(t, fmt.Sprint("ALTER TABLE t DROP PARTITION ", random.IntN(2)))
		case 1:
			nodes[0].Query(t, fmt.Sprintf("ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'b%d'", step))
			nodes[0].Query(t, "TRUNCATE TABLE t")
			toggleColumn()
			runStatements(t, nodes[0], fmt.Sprintf("ALTER TABLE t ON CLUSTER main ATTACH BACKUP 'b%d'", step))
		}
		if toggleColumn(); step == len(formats) {
			cluster.KillAll()
			require.NoError(t, cluster.StartAll(t.Context()))
		}
		for _, request := range requests {
			nodes[random.IntN(len(nodes))].MustExecuteWithRetries(t, request)
		}
		expected := fmt.Sprintf("%d\t%[1]d", 2*len(requests))
		if actual := nodes[0].Query(t, "SELECT count(), uniqExact(id, day) FROM t"); actual != expected {
			t.Fatalf("step %d with columns %v: the counts of all and of distinct rows are %q, expected %q", step, isColumn, actual, expected)
		}
		if step%len(formats) == len(formats)-1 {
			toggleColumn()
			checkRetriesDuringOutage(t, cluster, requests)
		}
	}
	nodes[0].Query(t, "ALTER TABLE t MODIFY TTL time")
	nodes[0].WaitForResult(t, "SELECT count() FROM t", "0")
	nodes[0].Query(t, "ALTER TABLE t MODIFY TTL time + INTERVAL 1 YEAR")
	for _, request := range requests {
		checkRefusal(t, nodes[random.IntN(len(nodes))], request, errcode.BadArguments, "have expired")
	}
}

// checkRetriesDuringOutage requires that shard 1 recognizes its inserts while shard 2 is down. The column id is an index into requests.
func checkRetriesDuringOutage(t *testing.T, cluster *clustertest.Cluster, requests []client.Request) {
	t.Helper()
	var retries []client.Request
	for _, id := range listShardIDs(t, cluster.Nodes[0], "t") {
		index, err := strconv.Atoi(id)
		require.NoError(t, err)
		retries = append(retries, requests[index])
	}
	stoppedNodes := cluster.Nodes[3:5]
	for _, node := range stoppedNodes {
		node.Kill()
	}
	checkDuplicates(t, cluster.Nodes[1], retries)
	require.NoError(t, cluster.StartAll(t.Context()))
	for _, node := range stoppedNodes {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA t"})
	}
}

func TestRetryAcrossLoadOfLaterGenerationCountsOnce(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window = 3")
	const insert = "INSERT INTO t VALUES (7)"
	insertOtherRows := func(firstToken, endToken int) {
		for token := firstToken; token < endToken; token++ {
			node.Insert(t, "t", "CSV", fmt.Sprint(token), []byte("1\n"))
		}
	}
	for generation := range 2 {
		node.Query(t, insert)
		insertOtherRows(3*generation, 3*generation+3)
	}
	node.Query(t, "ALTER TABLE t FREEZE WITH NAME 'b'")
	node.Query(t, "TRUNCATE TABLE t")
	insertOtherRows(0, 6) // The load skips these, so that it does not end the window of the next insert.
	node.Query(t, insert)
	runStatements(t, node, "ALTER TABLE t ATTACH BACKUP 'b' SETTINGS allow_non_empty_tables = 1")
	checkDuplicates(t, node, []client.Request{{Query: insert}})
	checkRowCount(t, node, "a retry after the load", 9)
}

func TestBackupKeepsWindowOfDroppedInsert(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window = 1")
	const insert, load = "INSERT INTO t VALUES (7)", "ALTER TABLE t ATTACH BACKUP 'b'"
	for _, statement := range []string{insert, "INSERT INTO t VALUES (1)", "ALTER TABLE t FREEZE WITH NAME 'b'", "TRUNCATE TABLE t", load, insert, load} {
		node.Query(t, statement)
	}
	checkRowCount(t, node, "an equal insert after the load", 3)
	node.Query(t, "TRUNCATE TABLE t")
	node.Query(t, insert)
	checkRefusal(t, node, client.Request{Query: load}, errcode.BadArguments, "allow_non_empty_tables")
	checkRowCount(t, node, "a refused load", 1)
	node.Query(t, load+" SETTINGS allow_non_empty_tables = 1")
	checkRowCount(t, node, "an equal insert before the load", 3)
}

func TestOrderOfMapEntriesDoesNotChangeIdentity(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	replaceTable(t, nodes[0], "(id UInt8, labels Map(String, UInt8), nested Array(Tuple(Map(UInt8, Map(String, String))))) ORDER BY id")
	for index, row := range []string{
		"{'a':1,'b':2,'c':3}\t[({1:{'x':'1','y':'2'},2:{}})]",
		"{'c':3,'a':1,'b':2}\t[({1:{'x':'1','y':'2'},2:{}})]",
		"{'b':2,'c':3,'a':1}\t[({2:{},1:{'y':'2','x':'1'}})]",
	} {
		for _, token := range []string{"", "token"} {
			nodes[index].Insert(t, "t", "TSV", token, []byte("1\t"+row+"\n2\t{}\t[]\n3\t"+row+"\n"))
		}
	}
	checkRowCount(t, nodes[0], "three orders of the same entries", 6)
	distinctMaps := []string{"{'a':1,'b':2}", "{'b':1,'a':2}", "{'a':1,'a':2}", "{'a':2,'a':1}"}
	for _, labels := range distinctMaps {
		nodes[0].Insert(t, "t", "TSV", "", []byte("1\t"+labels+"\t[]\n"))
	}
	checkRowCount(t, nodes[0], "distinct maps", 6+len(distinctMaps))
}
