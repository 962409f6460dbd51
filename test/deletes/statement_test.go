package deletes

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
)

func TestDeleteOnThreeShards(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	for _, test := range []func(*fixture){checkErasure, checkConditions, checkSubqueries, checkRefusals, checkEqualInserts, checkProjections, checkViews, checkLargeParts, checkRepeatedAggregation} {
		test(f)
	}
}

func checkErasure(f *fixture) {
	for index := range 6 {
		f.save(fmt.Sprint("token-", index), 1, 10+index)
	}
	f.save("only", 1)
	// These small parts share a pack, and those of the detached partition are not served.
	f.run("INSERT INTO events SELECT 10 + number % 40, number % 3, concat('person-', toString(number % 3), '@mail.example') FROM numbers(120)",
		"ALTER TABLE events DETACH PARTITION 2", "SYSTEM STOP MERGES events")
	if len(f.findTraces(formatEmail(1))) < len(f.Nodes) {
		f.t.Fatalf("the search finds the address only in %v", f.findTraces(formatEmail(1)))
	}
	f.erase(1, 0)
	const remaining = "[10,11,12,13,14,15]"
	f.expectResult(selectUsers, remaining)
	f.expectResult("SELECT count() FROM events", "86")
	f.expectResult("SELECT count(), min(user_id) FROM events WHERE intDiv(1, user_id - 1) < 2 AND day = 1", "6 10")
	f.node.WaitForResult(f.t, "SELECT command, is_done, latest_fail_reason LIKE '%START MERGES%' FROM system.mutations", `DELETE WHERE email = \'person-1@mail.example\'`+"\t0\t1")
	f.expectError("ALTER TABLE events DROP COLUMN email", "system.mutations")
	f.run("SYSTEM START MERGES events")
	for _, node := range f.Nodes {
		node.WaitForResult(f.t, "SELECT command, is_done, parts_to_do, latest_fail_reason FROM system.mutations", "DELETE\t1\t0\t")
	}
	f.waitForNoTrace(formatEmail(1))
	f.run("ALTER TABLE events ATTACH PARTITION 2")
	if !f.save("token-0", 1, 10).Duplicate || !f.save("only", 1).Duplicate {
		f.t.Error("a retry after the DELETE is no duplicate")
	}
	f.expectResult("SELECT count() FROM events", "92")
	f.run("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' events", "OPTIMIZE TABLE events FINAL")
	f.expectResult("SELECT sum(rows) / 3 FROM clusterAllReplicas('{cluster}', system.parts) WHERE active", "92")
	f.save("new", 1, 2)
	f.run("ALTER TABLE events DELETE IN PARTITION 2 WHERE user_id = 1, DELETE WHERE email = 'person-2@mail.example' SETTINGS mutations_sync = 2")
	f.expectNoTrace(formatEmail(2))
	f.expectResult("SELECT day FROM events WHERE user_id = 1", "1")
	f.expectResult("SELECT count(), countIf(NOT is_done) FROM system.mutations", "3 0")
}

// checkConditions compares each DELETE with the query of the rows that it spares, before and after the parts are rewritten.
func checkConditions(f *fixture) {
	f.run(`CREATE TABLE mixed (id UInt64, n Nullable(Int32), s LowCardinality(String), a Array(UInt8), t DateTime, d Decimal(10, 2), m Map(String, UInt8))
		ENGINE = MergeTree PARTITION BY id % 2 ORDER BY (s, intDiv(id, 7))`)
	for index := range 3 {
		f.run(fmt.Sprintf(`INSERT INTO mixed SELECT number, if(number %% 5 = 0, NULL, number %% 11), toString(number %% 13), range(number %% 4), now() - number * 3600,
			number / 100, map('k', number %% 17) FROM numbers(%d, 10000)`, index*10000))
	}
	f.run("ALTER TABLE mixed ADD COLUMN added UInt64 DEFAULT id % 19")
	const digest = "SELECT count(), sum(cityHash64(id, s, a, d, added)) FROM mixed"
	for _, condition := range []string{
		"0", "NULL", "n = 3", "n > 9 OR s = '4'", "has(a, 2) AND id % 3 = 0", "arrayExists(x -> x = id % 50, a)", "mixed.added = 7", "d = 12.34", "m['k'] = 5",
		"t < today() - INTERVAL 1100 DAY AND id > 27000", "(s, n) IN (('1', 1), ('2', 2))", "n IS NULL AND id < 9000", "id % 1000", "1",
	} {
		expected := f.run(digest + " WHERE if(" + condition + ", 0, 1)")
		f.run("SYSTEM STOP MERGES mixed", "DELETE FROM mixed WHERE "+condition)
		f.expectResult(digest, expected)
		f.run("SYSTEM START MERGES mixed", "DELETE FROM mixed WHERE 0 SETTINGS mutations_sync = 2")
		f.expectResult(digest, expected)
	}
	f.run("INSERT INTO mixed (id) VALUES (1), (2)", "OPTIMIZE TABLE mixed FINAL")
	f.expectResult("SELECT id FROM mixed ORDER BY id LIMIT 5", "1, 2")
}

func checkSubqueries(f *fixture) {
	f.run("CREATE TABLE report (id UInt64) ENGINE = MergeTree ORDER BY id", "CREATE TABLE requests AS report",
		"INSERT INTO report SELECT * FROM numbers(10)", "INSERT INTO requests VALUES (1), (2)", "SYSTEM STOP MERGES report",
		"DELETE FROM report WHERE id IN (SELECT id FROM requests) OR id = (SELECT max(id) FROM report)",
		"TRUNCATE TABLE requests", "INSERT INTO requests VALUES (3)", "INSERT INTO report VALUES (1)",
		"DELETE FROM report WHERE id = (SELECT id FROM requests WHERE id > 100)",
		"DELETE FROM report WHERE id IN (SELECT id FROM requests WHERE id > 100)")
	f.node.MustExecuteWithRetries(f.t, client.Request{Query: "DELETE FROM report WHERE id IN {ids:Array(UInt64)}", Parameters: map[string]string{"ids": "[4,5]"}})
	const expected = "0, 1, 3, 6, 7, 8"
	f.expectResult("SELECT id FROM report ORDER BY id", expected)
	f.run("DROP TABLE requests", "SYSTEM START MERGES report", "DELETE FROM report WHERE 0 SETTINGS mutations_sync = 2")
	f.expectResult("SELECT id FROM report ORDER BY id", expected)
}

func checkRefusals(f *fixture) {
	f.run("CREATE TABLE sums (id UInt64, total UInt64) ENGINE = SummingMergeTree ORDER BY id", "INSERT INTO sums VALUES (0, 1), (1, 2)",
		"CREATE TABLE all_sums AS sums ENGINE = Distributed('{cluster}', default, sums)",
		"CREATE DICTIONARY lookup (id UInt64, total UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE 'all_sums')) LAYOUT(HASHED()) LIFETIME(0)")
	for statement, expected := range map[string]string{
		"DELETE FROM report":                                                                           "WHERE",
		"DELETE FROM report WHERE absent = 1":                                                          "absent",
		"DELETE FROM report WHERE rand() % 2":                                                          "deterministic",
		"DELETE FROM report WHERE dictHas('lookup', id)":                                               "dictGet and dictHas",
		"DELETE FROM report WHERE arrayExists(x -> x = rand(), [id])":                                  "deterministic",
		"DELETE FROM report WHERE now(upper('utc')) > id":                                              "deterministic",
		"DELETE FROM report WHERE 1 SETTINGS read_scope = 'replica'":                                   "every shard",
		"DELETE FROM report WHERE id NOT IN (SELECT id FROM requests SETTINGS read_scope = 'replica')": "read_scope",
		"DELETE FROM report WHERE 'text'":                                                              "String",
		"DELETE FROM report WHERE sum(id) > 1":                                                         "sum",
		"DELETE FROM report WHERE arrayJoin([1, 2]) = id":                                              "arrayJoin",
		"DELETE FROM report WHERE intDiv(1, id) = 0":                                                   "ivision by zero",
		"DELETE FROM absent WHERE 1":                                                                   "does not exist",
		"DELETE FROM all_sums WHERE id = 1":                                                            "Distributed",
		"DELETE FROM sums WHERE id = 1":                                                                "ON CLUSTER",
		"DELETE FROM sums ON CLUSTER '{cluster}' WHERE total = 1":                                      "ORDER BY",
		"ALTER TABLE report DELETE WHERE 1, DELETE WHERE absent":                                       "absent",
		"ALTER TABLE report DELETE WHERE 1, DROP PARTITION ALL":                                        "other ALTER commands",
		"ALTER TABLE report ADD COLUMN c UInt8, DELETE WHERE 1":                                        "other ALTER commands",
		"ALTER TABLE report UPDATE id = 1 WHERE 1":                                                     "UPDATE",
	} {
		f.expectError(statement, expected)
	}
	f.expectResult("SELECT count() FROM report", "6")
	f.run("DELETE FROM sums ON CLUSTER '{cluster}' WHERE id = 1")
	f.expectResult("SELECT * FROM all_sums", "0 1")
}

func checkEqualInserts(f *fixture) {
	const insert = "INSERT INTO reloaded VALUES (1), (2)"
	f.run("CREATE TABLE reloaded (id UInt64) ENGINE = ReplicatedMergeTree ORDER BY id", insert, "DELETE FROM reloaded WHERE id = 1")
	f.expectError(insert, "DELETE")
	f.expectResult("SELECT id FROM reloaded", "2")
	f.run("INSERT INTO reloaded SETTINGS insert_deduplication_token = 'again' VALUES (1), (2)", "INSERT INTO reloaded VALUES (3)", "INSERT INTO reloaded VALUES (3)")
	f.expectResult("SELECT id FROM reloaded ORDER BY id", "1, 2, 2, 3")
}

// checkProjections builds one projection before the DELETE, and one while its rows are only hidden.
func checkProjections(f *fixture) {
	f.run("CREATE TABLE projected AS events", "ALTER TABLE projected ADD PROJECTION by_email (SELECT email, count() GROUP BY email)",
		"INSERT INTO projected SELECT number % 2, number % 3, concat('customer-', toString(number % 3)) FROM numbers(60)",
		"ALTER TABLE projected MATERIALIZE PROJECTION by_email SETTINGS mutations_sync = 2")
	if !slices.ContainsFunc(f.findTraces("customer-1"), func(path string) bool { return strings.Contains(path, "projections") }) {
		f.t.Fatal("the search finds no state of the projection")
	}
	expectCounts := func() {
		f.t.Helper()
		f.expectResult("SELECT email, count() FROM projected GROUP BY email ORDER BY email SETTINGS force_optimize_projection = 1", "customer-0 20, customer-2 20")
		f.expectResult("SELECT day, sum(user_id) FROM projected GROUP BY day ORDER BY day SETTINGS force_optimize_projection = 1", "0 20, 1 20")
	}
	f.run("SYSTEM STOP MERGES projected", "DELETE FROM projected WHERE user_id = 1", "ALTER TABLE projected ADD PROJECTION by_day (SELECT day, sum(user_id) GROUP BY day)")
	expectCounts()
	f.run("SYSTEM START MERGES projected", "DELETE FROM projected WHERE 0 SETTINGS mutations_sync = 2")
	f.expectNoTrace("customer-1")
	expectCounts()
	f.run("ALTER TABLE projected MATERIALIZE PROJECTION by_email, MATERIALIZE PROJECTION by_day SETTINGS mutations_sync = 2")
	f.expectResult("SELECT sum(uncovered_rows) FROM clusterAllReplicas('{cluster}', system.projections)", "0")
	expectCounts()
}

func checkViews(f *fixture) {
	f.run("CREATE TABLE source AS events", "CREATE TABLE totals (user_id UInt64, events UInt64) ENGINE = SummingMergeTree ORDER BY user_id",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT user_id, count() AS events FROM source GROUP BY user_id",
		"INSERT INTO source VALUES (1, 1, ''), (1, 2, ''), (2, 1, '')", "DELETE FROM source WHERE user_id = 1")
	f.expectResult("SELECT user_id FROM source", "2")
	f.expectResult("SELECT * FROM totals ORDER BY user_id", "1 2, 2 1")
	f.expectError("DELETE FROM totals_view WHERE user_id = 1", "its target is")
	f.run("INSERT INTO source VALUES (3, 1, ''), (3, 2, '')", "DELETE FROM totals WHERE user_id = 1", "INSERT INTO source VALUES (4, 1, '')")
	f.expectResult("SELECT * FROM totals ORDER BY user_id", "1 1, 2 2")
}

// checkLargeParts has several segments, of which some lose no row, some a few and some all.
func checkLargeParts(f *fixture) {
	f.run("CREATE TABLE large (id UInt32, name String) ENGINE = MergeTree ORDER BY id", "INSERT INTO large SELECT number, toString(number % 1000) FROM numbers(3200000)")
	const digest, condition = "SELECT count(), sum(id), sum(toUInt32(name)) FROM large", "id BETWEEN 700000 AND 1700000 OR id > 3000000 AND name = '7'"
	expected := f.run(digest + " WHERE NOT (" + condition + ")")
	f.run("DELETE FROM large WHERE " + condition)
	f.expectResult(digest, expected)
	f.run("DELETE FROM large WHERE 0 SETTINGS mutations_sync = 2")
	f.expectResult(digest, expected)
}

// checkRepeatedAggregation changes the rows of parts whose aggregate states are cached, but not their files.
func checkRepeatedAggregation(f *fixture) {
	expectRepeatedly := func(expected string) {
		for range 3 {
			f.expectResult("SELECT count(), sum(weight) FROM repeated", expected)
		}
	}
	f.run("CREATE TABLE repeated (id UInt64, weight UInt8) ENGINE = MergeTree ORDER BY id", "SYSTEM STOP MERGES repeated",
		"INSERT INTO repeated SELECT number, 1 FROM numbers(300000)")
	expectRepeatedly("300000 300000")
	f.run("ALTER TABLE repeated DELETE WHERE id < 100000")
	expectRepeatedly("200000 200000")
	f.run("ALTER TABLE repeated DROP COLUMN weight", "ALTER TABLE repeated ADD COLUMN weight UInt8 DEFAULT 2")
	expectRepeatedly("200000 400000")
}
