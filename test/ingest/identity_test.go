package ingest_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// replaceTable creates table t. Unless definition names an engine, the table deduplicates inserts without a token.
func replaceTable(t *testing.T, node *clustertest.Node, definition string) {
	t.Helper()
	if !strings.Contains(definition, "ENGINE") {
		definition = strings.Replace(definition, " ORDER BY", " ENGINE = ReplicatedMergeTree ORDER BY", 1)
	}
	node.Query(t, "DROP TABLE IF EXISTS t")
	node.Query(t, "CREATE TABLE t "+definition)
}

func checkRowCount(t *testing.T, node *clustertest.Node, description any, expected int) {
	t.Helper()
	if actual := node.Query(t, "SELECT count() FROM t"); actual != strconv.Itoa(expected) {
		t.Errorf("%v: %s rows, expected %d", description, actual, expected)
	}
}

func TestEngineAndSettingsDecideDeduplication(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	node := nodes[0]
	for engine, expected := range map[string]int{
		"MergeTree": 4,
		"MergeTree SETTINGS replicated_deduplication_window = 9":     4,
		"MergeTree SETTINGS non_replicated_deduplication_window = 1": 3,
		"MergeTree SETTINGS non_replicated_deduplication_window = 2": 2,
		"ReplicatedMergeTree": 2,
		"ReplicatedMergeTree SETTINGS replicated_deduplication_window = 0":         4,
		"ReplicatedMergeTree SETTINGS replicated_deduplication_window = 1":         3,
		"ReplicatedMergeTree SETTINGS replicated_deduplication_window_seconds = 0": 4,
	} {
		replaceTable(t, node, "(amount Int32) ORDER BY amount ENGINE = "+engine)
		for index, amount := range []int{500, -500, 500, 500} {
			nodes[index%3].Query(t, fmt.Sprintf("INSERT INTO t VALUES (%d)", amount))
		}
		for _, token := range []string{"a", "b", "a"} {
			node.Insert(t, "t", "TSV", token, []byte("500"))
		}
		checkRowCount(t, node, engine, expected+2)
	}

	replaceTable(t, node, "(amount Int32) ORDER BY amount SETTINGS replicated_deduplication_window_seconds = 1")
	node.Query(t, "INSERT INTO t VALUES (500)")
	clustertest.WaitUntil(t, "the window passes", func() error {
		node.Query(t, "INSERT INTO t SETTINGS insert_deduplicate = 0 VALUES (0)")
		if node.MustExecute(t, client.Request{Query: "INSERT INTO t VALUES (500)"}).Duplicate {
			return errors.New("the insert is a duplicate")
		}
		return nil
	})
	node.WaitForResult(t, "SELECT sum(amount) FROM t", "1000")

	replaceTable(t, node, "(n UInt64, id UUID DEFAULT generateUUIDv4()) ORDER BY n")
	for insert, expected := range map[string]int{
		"(n) VALUES (1)":             1,
		`FORMAT JSONEachRow {"n":1}`: 2,
		`SETTINGS insert_fallback_token = 'a' FORMAT JSONEachRow {"n":1}`:               1,
		"(n) SETTINGS insert_deduplicate = 0 VALUES (1)":                                2,
		"(n) SETTINGS insert_deduplicate = 0, insert_fallback_token = 'a' VALUES (1)":   1,
		"(n) SETTINGS insert_deduplicate = 0, deduplicate_insert = 'enable' VALUES (1)": 1,
		"(n) SETTINGS deduplicate_insert = 'disable' VALUES (1)":                        2,
		"(n) SETTINGS async_insert = 1 VALUES (1)":                                      2,
		"(n) SETTINGS async_insert = 1, async_insert_deduplicate = 1 VALUES (1)":        1,
		"(n) SETTINGS async_insert = 1, deduplicate_insert = 'enable' VALUES (1)":       1,
		"(n) SETTINGS async_insert = 1, insert_deduplication_token = 'a' VALUES (1)":    1,
		"(n) SETTINGS async_insert = 1, async_insert_deduplicate = 0 VALUES (1)":        2,
		"(n) SETTINGS async_insert_deduplicate = 0 VALUES (1)":                          1,
		"(n) SELECT 1":              2,
		"(n) SELECT 1 ORDER BY ALL": 1,
		"(n) SETTINGS insert_deduplication_token = 'a' SELECT 1":                          1,
		"(n) SETTINGS deduplicate_insert_select = 'enable_even_for_bad_queries' SELECT 1": 1,
		"(n) SETTINGS deduplicate_insert_select = 'disable' SELECT 1 ORDER BY ALL":        2,
	} {
		node.Query(t, "TRUNCATE TABLE t")
		nodes[1].Query(t, "INSERT INTO t "+insert)
		nodes[2].Query(t, "INSERT INTO t "+insert)
		checkRowCount(t, node, insert, expected)
	}
	for statement, expected := range map[string]errcode.Code{
		"INSERT INTO t (n) SETTINGS deduplicate_insert_select = 'force_enable' SELECT 1":                                    errcode.DeduplicationIsNotPossible,
		"INSERT INTO t (n) SETTINGS deduplicate_insert = 'disable', insert_deduplication_token = 'a' VALUES (1)":            errcode.BadArguments,
		"CREATE TABLE u (n UInt8) ENGINE = ReplicatedMergeTree ORDER BY n SETTINGS replicated_deduplication_window = 'all'": errcode.BadArguments,
	} {
		if _, err := node.Execute(t, client.Request{Query: statement}); !errcode.Is(err, expected) {
			t.Errorf("%s: %v, expected %s", statement, err, expected)
		}
	}
}

func TestTableWithoutEngineStoresEqualInserts(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (amount Int32) ORDER BY amount", "INSERT INTO t VALUES (500)", "INSERT INTO t VALUES (-500)", "INSERT INTO t VALUES (500)")
	node.WaitForResult(t, "SELECT sum(amount) FROM t", "500")
	require.Contains(t, node.Query(t, "SHOW CREATE TABLE t"), "ENGINE = MergeTree")
	_, err := node.Execute(t, client.Request{Query: "CREATE TABLE u (n UInt8) ORDER BY n SETTINGS replicated_deduplication_window_seconds = 60"})
	require.Contains(t, fmt.Sprint(err), "add ENGINE = ReplicatedMergeTree")
}

func TestRetryAcrossAlterCountsOnce(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	replaceTable(t, nodes[0], "(a UInt32, b UInt32, tags Array(String)) PARTITION BY a % 2 ORDER BY a")
	var requests []client.Request
	for _, format := range []string{"JSONEachRow", "CSVWithNames", "TSVWithNamesAndTypes", "RowBinaryWithNamesAndTypes", "Native", "Parquet"} {
		// The last two differ only in a field that the table lacks.
		for index, unknownField := range []string{", 7 AS b", ", 8 AS b, 'x' AS c", ", 8 AS b, 'y' AS c"} {
			query := fmt.Sprintf("SELECT number AS a, ['%s'] AS tags%s FROM numbers(2)", format, unknownField)
			data := nodes[0].MustExecute(t, client.Request{Query: query, Format: format}).Body
			for _, token := range []string{"", fmt.Sprint(format, index)} {
				requests = append(requests, client.Request{Query: "INSERT INTO t FORMAT " + format, Data: data, Token: token})
			}
		}
	}
	for step, command := range []string{
		"MODIFY COMMENT 'first'", "ADD COLUMN c String", "DROP PARTITION 1", "DROP COLUMN b", "ADD COLUMN b Nullable(Int64) FIRST",
		"DROP COLUMN c, DROP COLUMN tags", "DROP PARTITION 0",
	} {
		nodes[0].Query(t, "ALTER TABLE t "+command)
		for index, request := range requests {
			nodes[(step+index)%len(nodes)].MustExecute(t, request)
		}
		checkRowCount(t, nodes[0], command, 2*len(requests))
	}

	// Inserts that differ only in an added or replaced column are all stored.
	replaceTable(t, nodes[0], "(a UInt32, b UInt8) ORDER BY a")
	nodes[0].Query(t, `INSERT INTO t FORMAT JSONEachRow {"a":1}`)
	nodes[0].Query(t, `INSERT INTO t FORMAT JSONEachRow {"a":1,"b":1,"c":1000}`)
	nodes[0].Query(t, "ALTER TABLE t ADD COLUMN c UInt32, DROP COLUMN b, ADD COLUMN b String")
	rows := []string{`{"a":1,"b":"01"}`, `{"a":1,"b":"001"}`, `{"a":1,"b":"x"}`, `{"a":1,"b":1,"c":1001}`}
	for value := range 40 {
		rows = append(rows, fmt.Sprintf(`{"a":1,"c":%d}`, value))
	}
	var writers sync.WaitGroup
	for index, row := range append(rows, rows...) {
		writers.Go(func() {
			if _, err := nodes[index%len(nodes)].Execute(t, client.Request{Query: "INSERT INTO t FORMAT JSONEachRow " + row}); err != nil {
				t.Errorf("%s: %v", row, err)
			}
		})
	}
	writers.Wait()
	checkRowCount(t, nodes[0], "distinct inserts", 2+len(rows))
}

// The inserts have equal original columns, and differ in an added column or in a skipped field.
func TestBlockIDDoesNotDependOnOtherInserts(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, template := range []string{
		"FORMAT CSV 1,%d", "VALUES (1, %d)", "(a, cost) FORMAT CSV 1,%d",
		`FORMAT JSONEachRow {"a":1,"unknown":%d}`, `FORMAT JSONEachRow {"a":1,"cost":%d,"unknown":0}`,
	} {
		checkInsert := func(value int, isDuplicateExpected bool) {
			t.Helper()
			query := "INSERT INTO t " + fmt.Sprintf(template, value)
			if actual := node.MustExecute(t, client.Request{Query: query}).Duplicate; actual != isDuplicateExpected {
				t.Errorf("%s: duplicate is %t, expected %t", query, actual, isDuplicateExpected)
			}
		}
		replaceTable(t, node, "(a UInt32) ORDER BY a")
		node.Query(t, "ALTER TABLE t ADD COLUMN cost UInt32")
		checkInsert(5, false)
		checkInsert(7, false)
		node.Query(t, fmt.Sprintf("ALTER TABLE t FREEZE WITH NAME 'b%d'", index))
		node.Query(t, "TRUNCATE TABLE t")
		checkInsert(7, false)
		runStatements(t, node, fmt.Sprintf("ALTER TABLE t ATTACH BACKUP 'b%d' PARTITION tuple()", index))
		checkInsert(7, true)
		checkInsert(5, true)
		checkRowCount(t, node, template, 2)
	}
}

func TestRetryInAlteredTableCountsOnce(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	replaceTable(t, nodes[0], "(a UInt32) ORDER BY a")
	inserts := []string{`FORMAT JSONEachRow {"a":1,"b":null}`, "FORMAT CSVWithNames\na,b\n2,\n", `FORMAT JSONEachRow {"a":3,"b":1,"c":1}`}
	for step, command := range []string{"MODIFY COMMENT 'first'", "ADD COLUMN b UInt32", "ADD COLUMN c UInt32"} {
		nodes[0].Query(t, "ALTER TABLE t "+command)
		for _, insert := range inserts {
			nodes[step].Query(t, "INSERT INTO t "+insert)
		}
		checkRowCount(t, nodes[0], command, len(inserts))
	}
	for index, template := range []string{"FORMAT CSV 4,0,%d", "VALUES (4, 0, %d)", `FORMAT JSONEachRow {"c":%d,"b":0,"a":4}`} {
		for value := range 3 {
			nodes[index].Query(t, "INSERT INTO t "+fmt.Sprintf(template, value))
		}
		checkRowCount(t, nodes[0], template, len(inserts)+3)
	}
	nodes[0].Query(t, "ALTER TABLE t ADD COLUMN time DateTime")
	for _, order := range []string{"best_effort_us", "best_effort_day_first", "best_effort_us"} {
		nodes[0].Query(t, "INSERT INTO t SETTINGS date_time_input_format = '"+order+`' FORMAT JSONEachRow {"time":"01/02/2024","unknown":0}`)
	}
	checkRowCount(t, nodes[0], "equal bytes with two date orders", len(inserts)+5)
}

func TestAttemptFromBeforeAddColumnReturnsAsDuplicate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt32) PARTITION BY a ORDER BY a")
	const insert = `INSERT INTO t FORMAT JSONEachRow {"a":1,"cost":7} {"a":2,"cost":8}`
	const reencoded = "INSERT INTO t VALUES (1, 7), (2, 8)"
	for _, statements := range [][]string{
		{insert, "ALTER TABLE t FREEZE WITH NAME 'before'", "TRUNCATE TABLE t", "ALTER TABLE t ADD COLUMN cost UInt32", insert},
		{"ALTER TABLE t FREEZE WITH NAME 'after'", "ALTER TABLE t ATTACH BACKUP 'before'"},
		{"ALTER TABLE t DROP PARTITION 1", insert, reencoded, "ALTER TABLE t ATTACH BACKUP 'before'"},
		{"TRUNCATE TABLE t", "ALTER TABLE t ATTACH BACKUP 'after'", "ALTER TABLE t ATTACH BACKUP 'before'", insert, reencoded},
	} {
		for _, statement := range statements {
			node.Query(t, statement)
		}
		checkRowCount(t, node, fmt.Sprint(statements), 2)
	}
}

func TestRetryAcrossDropOfMaterializedColumnCountsOnce(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt32, b UInt32 MATERIALIZED a + 1) ORDER BY a")
	for _, command := range []string{"MODIFY COMMENT 'first'", "DROP COLUMN b"} {
		node.Query(t, "ALTER TABLE t "+command)
		for _, token := range []string{"", "token"} {
			node.MustExecute(t, client.Request{Query: `INSERT INTO t FORMAT JSONEachRow {"a":1,"b":5}`, Token: token})
		}
		checkRowCount(t, node, command, 2)
	}
}

func TestReloadOfDetachedRowsIsRefused(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(n UInt32) PARTITION BY n ORDER BY n")
	requests := []client.Request{{Query: "INSERT INTO t VALUES (4711)"}, {Query: "INSERT INTO t VALUES (4711)", Token: "a"}}
	for _, request := range requests {
		nodes[0].MustExecute(t, request)
	}
	nodes[0].Query(t, "ALTER TABLE t DETACH PARTITION 4711")
	nodes[0].Query(t, "TRUNCATE TABLE t")
	for index := range len(requests) * len(nodes) {
		_, err := nodes[index%len(nodes)].Execute(t, requests[index%len(requests)])
		if err == nil || client.IsRetryable(err) || !strings.Contains(err.Error(), "4711") {
			t.Errorf("reload %d: %v, expected a permanent error that names the partition", index, err)
		}
	}
}
