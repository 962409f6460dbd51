package statements

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// nullFixture replaces $ in each statement by the database of its subtest.
type nullFixture struct {
	t        *testing.T
	node     *clustertest.Node
	database string
}

func (f nullFixture) expand(text string) string { return strings.ReplaceAll(text, "$", f.database) }

func (f nullFixture) runStatements(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		runStatements(f.t, f.node, f.expand(statement))
	}
}

func (f nullFixture) requireResult(query, expected string) {
	f.t.Helper()
	expectResult(f.t, f.node, f.expand(query), expected)
}

func (f nullFixture) requireInsert(table, format, token, data string) {
	f.t.Helper()
	f.node.Insert(f.t, f.expand(table), format, token, []byte(data))
}

func (f nullFixture) requireRefusal(table, format, token, data, expectedText string) {
	f.t.Helper()
	_, err := f.node.ExecuteWithRetries(f.t, client.Request{Query: "INSERT INTO " + f.expand(table) + " FORMAT " + format, Token: token, Data: []byte(data)})
	if err == nil || errcode.IsRetryable(err) || !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("insert of %q with token %s: error %v, expected a permanent one with %q", data, token, err, expectedText)
	}
}

func TestNullTableHasOrdinaryIdentity(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for database, test := range map[string]func(nullFixture){
		"maps": testRetryWithOtherMapOrder, "added": testRetryAfterAddColumn, "misaligned": testMisalignedRetryCompletesNothing,
		"modified": testRetryAfterModifyQuery, "renamed": testRetryAfterViewsAreCreatedAgain, "streams": testStreamsOfNullTables,
		"moved": testRetryAfterRowMovesToOtherView, "siblings": testRetryOfSiblingViewsAfterAddColumn, "reused": testViewNameIsReusedForOtherNullTable,
		"defaults": testRetryAfterDefaultMovesRow, "dropped": testRetryAfterSiblingViewIsDropped,
	} {
		t.Run(database, func(t *testing.T) {
			f := nullFixture{t, node, database}
			f.runStatements("CREATE DATABASE $")
			test(f)
		})
	}
}

func testRetryWithOtherMapOrder(f nullFixture) {
	f.runStatements("CREATE TABLE $.input (labels Map(String, UInt8)) ENGINE = Null",
		"CREATE MATERIALIZED VIEW $.whole ORDER BY tuple() AS SELECT labels FROM $.input",
		"CREATE MATERIALIZED VIEW $.names ORDER BY tuple() AS SELECT mapKeys(labels) AS names FROM $.input")
	f.requireInsert("$.input", "TSV", "first", "{'a':1,'b':2}\n")
	f.requireInsert("$.input", "TSV", "first", "{'b':2,'a':1}\n")
	f.requireRefusal("$.input", "TSV", "first", "{'b':1,'a':2}\n", "other values")
	f.requireResult("SELECT (SELECT count() FROM $.whole), (SELECT count() FROM $.names)", "1 1")
}

func testRetryAfterAddColumn(f nullFixture) {
	f.runStatements("CREATE TABLE $.input (id UInt8, name String) ENGINE = Null", "CREATE TABLE $.events (id UInt8, name String) ORDER BY id",
		"CREATE TABLE $.large (id UInt8) ORDER BY id", "CREATE MATERIALIZED VIEW $.events_view TO $.events AS SELECT * FROM $.input",
		"CREATE MATERIALIZED VIEW $.large_view TO $.large AS SELECT id FROM $.input WHERE id >= 100")
	const named = `{"id":2,"name":"b","cost":7}`
	f.requireInsert("$.input", "CSV", "small", "1,a\n")
	f.requireInsert("$.input", "JSONEachRow", "named", named)
	f.requireInsert("$.input", "CSV", "large", "100,c\n")
	f.runStatements("ALTER TABLE $.events ADD COLUMN cost UInt8", "ALTER TABLE $.input ADD COLUMN cost UInt8")
	f.requireInsert("$.input", "CSV", "small", "1,a\n")
	f.requireInsert("$.input", "JSONEachRow", "named", named)
	f.requireInsert("$.input", "CSV", "large", "100,c\n")
	f.requireRefusal("$.input", "CSV", "small", "3,a\n", "row 1")
	f.requireRefusal("$.input", "CSV", "new", "1,a\n", "row 1")

	// One view lacks the rows, as after a crash between the commits. Unreadable bytes must then not count as saved.
	f.runStatements("TRUNCATE TABLE $.large")
	f.requireRefusal("$.input", "CSV", "large", "100,c\n", "list the columns")
	f.requireInsert("$.input (id, name)", "CSV", "large", "100,c\n")
	f.requireResult("SELECT count(), sum(cost), (SELECT count() FROM $.large) FROM $.events", "3 0 1")
}

// With a third column, the bytes of three rows are two other rows.
func testMisalignedRetryCompletesNothing(f nullFixture) {
	f.runStatements("CREATE TABLE $.input (id UInt8, value UInt8) ENGINE = Null", "CREATE TABLE $.first (id UInt8) ORDER BY id", "CREATE TABLE $.second AS $.first",
		"CREATE MATERIALIZED VIEW $.first_view TO $.first AS SELECT id FROM $.input", "CREATE MATERIALIZED VIEW $.second_view TO $.second AS SELECT id FROM $.input")
	const data = "\x01\x02\x03\x04\x05\x06"
	f.requireInsert("$.input", "RowBinary", "first", data)
	f.runStatements("ALTER TABLE $.input ADD COLUMN cost UInt8")
	f.requireInsert("$.input", "RowBinary", "first", data)
	f.runStatements("TRUNCATE TABLE $.second")
	f.requireRefusal("$.input", "RowBinary", "first", data, "other values")
	f.requireInsert("$.input (id, value)", "RowBinary", "first", data)
	f.requireResult("SELECT id FROM $.first ORDER BY id", "1, 3, 5")
	f.requireResult("SELECT id FROM $.second ORDER BY id", "1, 3, 5")
}

func testRetryAfterModifyQuery(f nullFixture) {
	f.runStatements("CREATE TABLE $.input (id UInt8) ENGINE = Null", "CREATE TABLE $.events (id UInt8, day UInt8) PARTITION BY day ORDER BY id",
		"CREATE MATERIALIZED VIEW $.events_view TO $.events AS SELECT id, id % 2 AS day FROM $.input")
	const data, selectRows = "1\n2\n", "SELECT id, day FROM $.events ORDER BY id"
	f.requireInsert("$.input", "CSV", "first", data)
	f.runStatements("ALTER TABLE $.events DROP PARTITION 0")
	f.requireInsert("$.input", "CSV", "first", data)
	f.runStatements("ALTER TABLE $.events_view MODIFY QUERY SELECT id, (id + 1) % 2 AS day FROM $.input")
	f.requireInsert("$.input", "CSV", "first", data)
	f.requireResult(selectRows, "1 1, 2 0")
	// The new query would write row 1 again, in place of the dropped row 2.
	f.runStatements("ALTER TABLE $.events DROP PARTITION 0")
	f.requireRefusal("$.input", "CSV", "first", data, "in other partitions")
	f.requireResult(selectRows, "1 1")
}

func testRetryAfterViewsAreCreatedAgain(f nullFixture) {
	createView := func(name, condition string) string {
		return fmt.Sprintf("CREATE MATERIALIZED VIEW $.%s TO $.events AS SELECT id FROM $.input WHERE %s", name, condition)
	}
	const createInput = "CREATE TABLE $.input (id UInt8) ENGINE = Null"
	f.runStatements(createInput, "CREATE TABLE $.events (id UInt8) ORDER BY id", createView("low", "id < 100"), createView("high", "id >= 100"))
	f.requireInsert("$.input", "CSV", "low", "1\n")
	f.requireInsert("$.input", "CSV", "both", "2\n100\n")
	f.runStatements("DROP VIEW $.low", "DROP VIEW $.high", "DROP TABLE $.input", createInput, createView("small", "id < 100"), createView("large", "id > 99"))
	f.requireInsert("$.input", "CSV", "low", "1\n")
	f.requireInsert("$.input", "CSV", "both", "2\n100\n")
	// A new view under a former name has tokens of its own.
	f.runStatements(createView("low", "id < 100"))
	f.requireInsert("$.input", "CSV", "new", "3\n")
	f.requireResult("SELECT id FROM $.events ORDER BY id", "1, 2, 3, 3, 100")
}

func testStreamsOfNullTables(f nullFixture) {
	createView := func(source string) string {
		return fmt.Sprintf("CREATE MATERIALIZED VIEW $.%[1]s_view TO $.events AS SELECT '%[1]s' AS source, id FROM $.%[1]s", source)
	}
	sendBatch := func(table string, from, to int) string {
		return fmt.Sprintf("INSERT INTO $.%s (id) SETTINGS insert_stream = 'partition-0', insert_stream_from = %d, insert_stream_to = %d VALUES (%[2]d)", table, from, to)
	}
	f.runStatements("CREATE TABLE $.events (source String, id UInt8, unused UInt8) ORDER BY id", "CREATE TABLE $.events_all AS $.events ENGINE = Distributed(default, $, events)",
		"CREATE TABLE $.clicks (id UInt8) ENGINE = Null", "CREATE TABLE $.shows AS $.clicks ENGINE = Null", createView("clicks"), createView("shows"),
		sendBatch("clicks", 0, 10), sendBatch("shows", 0, 15), "DROP VIEW $.shows_view", createView("shows"), sendBatch("shows", 0, 15))
	f.requireResult("SELECT source FROM $.events_all ORDER BY source", "clicks, shows")
	for table, expected := range map[string]string{"events": "10", "events_all": "10", "clicks": "10", "clicks_view": "10", "shows": "15", "shows_view": "15"} {
		for _, condition := range []string{"table = '" + table + "'", "table = {table:String}", "table IN ('" + table + "')"} {
			query := f.expand("SELECT next_offset FROM system.streams WHERE database = '$' AND name = 'partition-0' AND " + condition)
			if actual := f.node.MustExecuteWithRetries(f.t, client.Request{Query: query, Settings: map[string]string{"param_table": table}}).Text(); actual != expected {
				f.t.Errorf("%s with table %s: %q, expected %q", query, table, actual, expected)
			}
		}
	}
	f.requireResult("SELECT table, count() FROM system.streams WHERE database = '$' AND table NOT LIKE '%\\_%' GROUP BY table ORDER BY table", "clicks 1, events 2, shows 1")

	// A view with the columns of its target takes inserts, which are those of the target.
	f.runStatements("CREATE TABLE $.bids AS $.events ENGINE = Null", "CREATE MATERIALIZED VIEW $.bids_view TO $.events AS SELECT * FROM $.bids",
		sendBatch("bids", 0, 20), strings.Replace(sendBatch("bids_view", 10, 12), "SETTINGS", "SETTINGS insert_stream_start = 10,", 1))
	f.requireResult("SELECT table, next_offset FROM system.streams WHERE database = '$' AND name = 'partition-0' AND table LIKE 'bids%' ORDER BY table", "bids 20, bids_view 12")
}

func (f nullFixture) createSiblingViews() {
	f.runStatements("CREATE TABLE $.input (id UInt8) ENGINE = Null", "CREATE TABLE $.events (id UInt8) PARTITION BY id ORDER BY id",
		"CREATE MATERIALIZED VIEW $.low TO $.events AS SELECT id FROM $.input WHERE id < 5", "CREATE MATERIALIZED VIEW $.high TO $.events AS SELECT id FROM $.input WHERE id >= 5")
}

// WRONG-524. A dropped partition stands for a view whose commit has failed.
func testRetryAfterRowMovesToOtherView(f nullFixture) {
	const selectRows, changedText = "SELECT id FROM $.events ORDER BY id", "have changed since"
	const insertSelect = "INSERT INTO $.input SETTINGS insert_deduplication_token = 'selected' SELECT 40"
	f.createSiblingViews()
	batches := map[string]string{"moved": "7\n", "split": "8\n20\n", "complete": "1\n9\n", "unmoved": "30\n", "incomplete": "2\n6\n"}
	for token, data := range batches {
		f.requireInsert("$.input", "CSV", token, data)
	}
	f.requireRefusal("$.input", "CSV", "moved", "17\n", "other values")
	f.runStatements(insertSelect, "ALTER TABLE $.events DROP PARTITION 9", "ALTER TABLE $.events DROP PARTITION 8")
	f.requireInsert("$.input", "CSV", "split", batches["split"])
	f.requireInsert("$.input", "JSONEachRow", "complete", `{"id":1} {"id":9}`)
	f.runStatements("ALTER TABLE $.events DROP PARTITION 6",
		"ALTER TABLE $.high MODIFY QUERY SELECT id FROM $.input WHERE id >= 10", "ALTER TABLE $.low MODIFY QUERY SELECT id FROM $.input WHERE id < 10")
	for _, token := range []string{"moved", "split", "incomplete"} {
		f.requireRefusal("$.input", "CSV", token, batches[token], changedText)
	}
	for _, token := range []string{"complete", "unmoved"} {
		f.requireInsert("$.input", "CSV", token, batches[token])
	}
	f.runStatements(insertSelect)
	f.requireResult(selectRows, "1, 2, 7, 8, 9, 20, 30, 40")

	// The target has one view when the insert is saved, and two at the retry.
	f.runStatements("DROP VIEW $.low")
	f.requireInsert("$.input", "CSV", "single", "50\n")
	f.runStatements("ALTER TABLE $.high MODIFY QUERY SELECT id FROM $.input WHERE id >= 60",
		"CREATE MATERIALIZED VIEW $.low TO $.events AS SELECT id FROM $.input WHERE id < 60")
	f.requireRefusal("$.input", "CSV", "single", "50\n", changedText)
	f.requireResult("SELECT count() FROM $.events WHERE id = 50", "1")
}

func testRetryOfSiblingViewsAfterAddColumn(f nullFixture) {
	f.createSiblingViews()
	f.requireInsert("$.input", "CSV", "positional", "7\n")
	f.requireInsert("$.input", "JSONEachRow", "named", `{"id":1,"cost":3}`)
	f.runStatements("ALTER TABLE $.input ADD COLUMN cost UInt8")
	f.requireInsert("$.input", "CSV", "positional", "7\n")
	f.requireInsert("$.input", "JSONEachRow", "named", `{"id":1,"cost":3}`)
	f.requireRefusal("$.input", "CSV", "positional", "8\n", "row 1")
	f.requireResult("SELECT id FROM $.events ORDER BY id", "1, 7")
}

// WRONG-576. The queries stay equal, and read the changed default through another one.
func testRetryAfterDefaultMovesRow(f nullFixture) {
	createInput := func(bound int) {
		f.runStatements("DROP VIEW IF EXISTS $.low", "DROP VIEW IF EXISTS $.high", "DROP TABLE IF EXISTS $.input",
			fmt.Sprintf("CREATE TABLE $.input (id UInt8, bound UInt8 DEFAULT %d, is_high UInt8 DEFAULT id >= bound) ENGINE = Null", bound),
			"CREATE MATERIALIZED VIEW $.low TO $.events AS SELECT id FROM $.input WHERE NOT is_high",
			"CREATE MATERIALIZED VIEW $.high TO $.events AS SELECT id FROM $.input WHERE is_high")
	}
	const data = `{"id":1} {"id":7}`
	f.runStatements("CREATE TABLE $.events (id UInt8) PARTITION BY id ORDER BY id")
	createInput(5)
	f.requireInsert("$.input", "JSONEachRow", "moved", `{"id":8}`)
	f.requireInsert("$.input", "JSONEachRow", "incomplete", data)

	// Equal definitions, and a column that no view reads, still let a retry complete an insert.
	createInput(5)
	f.runStatements("ALTER TABLE $.input ADD COLUMN note UInt8 DEFAULT id", "ALTER TABLE $.events DROP PARTITION 7")
	f.requireInsert("$.input", "JSONEachRow", "incomplete", data)
	createInput(10)
	f.requireRefusal("$.input", "JSONEachRow", "moved", `{"id":8}`, "have changed since")
	f.requireResult("SELECT id FROM $.events ORDER BY id", "1, 7, 8")
}

// WRONG-570.
func testViewNameIsReusedForOtherNullTable(f nullFixture) {
	createView := func(name, source string) string {
		return fmt.Sprintf("CREATE MATERIALIZED VIEW $.%s TO $.events AS SELECT '%s' AS source, id FROM $.%[2]s", name, source)
	}
	f.runStatements("CREATE TABLE $.events (source String, id UInt8) ORDER BY id", "CREATE TABLE $.clicks (id UInt8) ENGINE = Null",
		"CREATE TABLE $.shows AS $.clicks ENGINE = Null", createView("reused", "clicks"))
	f.requireInsert("$.clicks", "CSV", "batch", "1\n")
	f.runStatements("DROP VIEW $.reused", createView("reused", "shows"), createView("clicks_view", "clicks"))
	f.requireInsert("$.clicks", "CSV", "batch", "1\n")
	f.requireInsert("$.shows", "CSV", "batch", "1\n")
	f.requireResult("SELECT source FROM $.events ORDER BY source", "clicks, shows")

	// A Null table that replaces a dropped one has its tokens.
	f.runStatements("DROP VIEW $.reused", "DROP TABLE $.shows", "CREATE TABLE $.impressions AS $.clicks ENGINE = Null", createView("reused", "impressions"))
	f.requireInsert("$.impressions", "CSV", "batch", "1\n")
	f.requireResult("SELECT source FROM $.events ORDER BY source", "clicks, shows")
}

// WRONG-571. A dropped partition stands for a view whose commit has failed.
func testRetryAfterSiblingViewIsDropped(f nullFixture) {
	const changedText = "have changed since"
	f.createSiblingViews()
	batches := map[string]string{"moved": "7\n", "complete": "1\n9\n", "unmoved": "3\n", "incomplete": "2\n6\n"}
	for token, data := range batches {
		f.requireInsert("$.input", "CSV", token, data)
	}
	f.runStatements("ALTER TABLE $.events DROP PARTITION 6", "DROP VIEW $.high", "ALTER TABLE $.low MODIFY QUERY SELECT id FROM $.input")
	batches["later"] = "4\n8\n"
	for _, token := range []string{"moved", "incomplete"} {
		f.requireRefusal("$.input", "CSV", token, batches[token], changedText)
	}
	for _, token := range []string{"complete", "unmoved", "later", "later"} {
		f.requireInsert("$.input", "CSV", token, batches[token])
	}

	// A Null table that replaces a dropped one has the tokens of its dropped views too.
	f.runStatements("DROP VIEW $.low", "DROP TABLE $.input", "CREATE TABLE $.successor (id UInt8) ENGINE = Null",
		"CREATE MATERIALIZED VIEW $.low TO $.events AS SELECT id FROM $.successor")
	f.requireRefusal("$.successor", "CSV", "moved", batches["moved"], changedText)
	f.requireResult("SELECT id FROM $.events ORDER BY id", "1, 2, 3, 4, 7, 8, 9")
}
