package columns

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
)

func TestDeclarations(t *testing.T) {
	s := startSession(t, 2)
	s.runSubtest("SHOW CREATE TABLE", checkShownDeclarations)
	s.runSubtest("refusals", checkRefusedDeclarations)
	s.runSubtest("Distributed", checkDistributedDeclarations)
	s.runSubtest("bloom filters", checkBloomFilters)
	s.runSubtest("MATERIALIZE INDEX", checkMaterializedIndex)
	s.runSubtest("view of traces", checkTraceView)
}

func checkShownDeclarations(s *session) {
	const definition = " (`twice` UInt64 ALIAS id * 2, `id` UInt32, `n.a` Array(UInt8), `n.b` Array(String), `index` Date, " +
		"INDEX date twice TYPE minmax GRANULARITY 1, INDEX b `n.b` TYPE bloom_filter(0.01) GRANULARITY 4) ENGINE = MergeTree ORDER BY id SAMPLE BY id"
	s.run("CREATE TABLE shown (twice ALIAS id * 2, id UInt32, n Nested(a UInt8, b String), index Date, INDEX date twice TYPE minmax, "+
		"INDEX b n.b TYPE bloom_filter(0.01) GRANULARITY 4) ENGINE = MergeTree ORDER BY id SAMPLE BY id", "CREATE TABLE shown_again"+definition)
	for _, name := range []string{"shown", "shown_again"} {
		s.expectResult("SELECT replaceAll(create_table_query, 'b n.b', 'b `n.b`') FROM system.tables WHERE name = '"+name+"'", "CREATE TABLE default."+name+definition)
		s.expectError("INSERT INTO "+name+" VALUES (1, [1], [], 0)", "have 1 and 0 elements")
		s.expectResult("SELECT name, has_filter FROM system.data_skipping_indices WHERE table = '"+name+"'", "date 0; b 1")
	}
}

func checkRefusedDeclarations(s *session) {
	s.run("CREATE TABLE refusing (id UInt32, x UInt8, y UInt8, a ALIAS x + 1, b ALIAS a + 1, n Nested(p UInt8), INDEX i y TYPE set(0)) ENGINE = MergeTree ORDER BY id")
	const alter, create = "ALTER TABLE refusing ", "CREATE TABLE refused "
	for statement, expectedText := range map[string]string{
		"INSERT INTO refusing (id, a) VALUES (1, 2)":                                 "no column",
		"SELECT * FROM refusing SAMPLE 0.1":                                          "SAMPLE is not supported",
		"SELECT 1 SETTINGS flatten_nested = 0":                                       "flatten_nested",
		alter + "DROP COLUMN x":                                                      "the ALIAS column a uses it",
		alter + "DROP COLUMN a":                                                      "the ALIAS column b uses it",
		alter + "DROP COLUMN y":                                                      "the index i uses it",
		alter + "ADD COLUMN a UInt8":                                                 "already exists",
		alter + "ADD COLUMN n Nested(q UInt8)":                                       "already exists",
		alter + "ADD COLUMN c UInt8 DEFAULT a":                                       "the ALIAS column a is not supported",
		alter + "MODIFY COLUMN y DEFAULT a":                                          "the ALIAS column a is not supported",
		alter + "MODIFY COLUMN a ALIAS b":                                            "cycle of aliases",
		alter + "MODIFY COLUMN a DEFAULT 1":                                          "ALIAS column",
		alter + "MODIFY COLUMN y ALIAS x":                                            "cannot make the stored column",
		alter + "RENAME COLUMN y TO a":                                               "already exists",
		alter + "RENAME COLUMN n TO m":                                               "whole Nested column",
		alter + "ADD PROJECTION p (SELECT a, count() GROUP BY a)":                    "the ALIAS column a is not supported",
		alter + "ADD INDEX i x TYPE minmax":                                          "already exists",
		alter + "ADD INDEX j absent TYPE minmax":                                     "absent",
		alter + "ADD INDEX j rand() TYPE minmax":                                     "not deterministic",
		alter + "ADD INDEX j x TYPE bloom_filter(1)":                                 "between 0 and 1",
		alter + "ADD INDEX j x TYPE vector_similarity":                               "vector_similarity is not supported",
		alter + "MATERIALIZE INDEX j":                                                "no index",
		alter + "MODIFY SAMPLE BY x":                                                 "element of the primary key",
		create + "(id Int8) ENGINE = MergeTree ORDER BY id SAMPLE BY id":             "unsigned integer",
		create + "(id Int8, a ALIAS id) ENGINE = MergeTree ORDER BY a":               "the ALIAS column a is not supported",
		create + "(id Int8, a ALIAS id) ENGINE = Null":                               "not supported for the engine Null",
		create + "(n Nested(a Nested(b UInt8))) ENGINE = MergeTree ORDER BY tuple()": "Nested is not supported",
		"CREATE VIEW refused (a UInt8 ALIAS 1) AS SELECT 1 AS a":                     "ALIAS column of a view",
		"CREATE MATERIALIZED VIEW refused ENGINE = SummingMergeTree ORDER BY a AS SELECT a, count() AS c FROM refusing GROUP BY a": "the ALIAS column a is not supported",
	} {
		s.expectError(statement, expectedText)
	}
}

func checkDistributedDeclarations(s *session) {
	s.run("CREATE TABLE local (id UInt32, x UInt8, a ALIAS x + 1, INDEX i x TYPE minmax) ENGINE = MergeTree ORDER BY id SAMPLE BY id",
		"CREATE TABLE spread AS local ENGINE = Distributed(default, default, local)", "INSERT INTO spread VALUES (1, 2)")
	for _, command := range []string{"ADD COLUMN b UInt8 ALIAS a * 2", "ADD COLUMN n Nested(p UInt8, q String)", "RENAME COLUMN x TO y", "RENAME COLUMN a TO c", "MODIFY COLUMN c ALIAS y + 2"} {
		s.run("ALTER TABLE local "+command, "ALTER TABLE spread "+command)
	}
	for range s.Nodes {
		s.expectResult("SELECT *, b, default.spread.c FROM spread", "1 2 [] [] 8 4")
	}
}

// expectSkipping compares the result for each condition with that of a scan without indexes, which must read more rows exactly if canSkip.
func (s *session) expectSkipping(table string, canSkip bool, conditions ...string) {
	s.t.Helper()
	for _, condition := range conditions {
		query := "SELECT count(), sum(id) FROM " + table + " WHERE " + condition + " SETTINGS use_query_condition_cache = 0, use_skip_indexes = "
		actual, expected := s.send(client.Request{Query: query + "1"}), s.send(client.Request{Query: query + "0"})
		actualCount, fullCount := actual.Summary().ReadRows, expected.Summary().ReadRows
		if actual.Text() != expected.Text() || strings.HasPrefix(actual.Text(), "0\t") || canSkip != (actualCount < fullCount/2) {
			s.t.Errorf("%s: %q from %d rows, and without indexes %q from %d rows", condition, actual.Text(), actualCount, expected.Text(), fullCount)
		}
	}
}

func checkBloomFilters(s *session) {
	s.run(`CREATE TABLE filtered (id UInt32, code Int32, name String, kind LowCardinality(String), fixed FixedString(8), optional Nullable(UInt32), uuid UUID,
		address IPv6, ratio Float64, tags Array(String), labels Map(LowCardinality(String), String),
		INDEX a code TYPE bloom_filter, INDEX b name TYPE bloom_filter(0.001), INDEX c kind TYPE bloom_filter, INDEX d fixed TYPE bloom_filter,
		INDEX e optional TYPE bloom_filter, INDEX f uuid TYPE bloom_filter, INDEX g address TYPE bloom_filter, INDEX h ratio TYPE bloom_filter,
		INDEX i tags TYPE bloom_filter, INDEX j mapKeys(labels) TYPE bloom_filter, INDEX k mapValues(labels) TYPE bloom_filter) ENGINE = MergeTree ORDER BY id`)
	for _, remainder := range []string{"0", "1", "2"} {
		s.run(`INSERT INTO filtered WITH number * 7919 % 120000 AS n, toString(n) AS text SELECT number, n - 60000, concat('https://example.com/', text),
			if(n = 5, 'rare', ['a', 'z'][1 + n % 2]), text, nullIf(n, 9), concat('00000000-0000-0000-0000-', leftPad(text, 12, '0')), concat('::', toString(intDiv(n, 1000)), ':', toString(n % 1000)),
			n, if(n % 2, [text, 'x'], []), map(concat('k', text), 'v', 'key', text) FROM numbers(120000) WHERE number % 3 = ` + remainder)
	}
	checkConditions := func() {
		s.expectSkipping("filtered", true, "code = -5", "7 = code", "code IN (1, -2, 4294967299)", "code IN [3]", "name = 'https://example.com/77'", "kind = 'rare'",
			"fixed = '60'", "optional = 70000", "uuid = '00000000-0000-0000-0000-000000060000'", "address = '::60:7'", "has(tags, '77')", "hasAny(tags, ['77', '79'])",
			"labels['key'] = '77'", "labels['k77'] = 'v'", "mapContains(labels, 'k77')", "has(mapValues(labels), '77')", "id > 5 AND name IN ('https://example.com/77', '')")
		s.expectSkipping("filtered", false, "code != 5", "code NOT IN (1)", "code = 5.0", "code = 5 OR kind = 'a'", "ratio = 60000", "labels['absent'] = ''", "has(tags, 'x')",
			"NOT has(tags, '77')", "code IN (SELECT 5)", "name LIKE '%/77'", "tags = []")
	}
	checkConditions()
	s.run("OPTIMIZE TABLE filtered FINAL")
	checkConditions()
	s.expectResult("CHECK TABLE filtered SETTINGS check_query_single_value_result = 1", "1")
}

func checkMaterializedIndex(s *session) {
	s.run("CREATE TABLE indexed (id UInt32, code UInt32) ENGINE = MergeTree ORDER BY id", "INSERT INTO indexed SELECT number, number * 7919 % 120000 FROM numbers(120000)",
		"OPTIMIZE TABLE indexed FINAL", "ALTER TABLE indexed ADD INDEX i code TYPE bloom_filter")
	s.expectSkipping("indexed", false, "code = 60000")
	s.run("ALTER TABLE indexed MATERIALIZE INDEX i", "ALTER TABLE indexed RENAME COLUMN code TO wide")
	s.expectSkipping("indexed", true, "wide = 60000")
	s.run("ALTER TABLE indexed MODIFY COLUMN wide UInt64")
	s.expectSkipping("indexed", false, "wide = 60000")
	s.run("ALTER TABLE indexed MATERIALIZE INDEX i IN PARTITION tuple()", "DELETE FROM indexed WHERE wide = 60001")
	s.expectSkipping("indexed", true, "wide IN (60000, 60001)")
}

// checkTraceView has the shape of the definitions of the OpenTelemetry exporter.
func checkTraceView(s *session) {
	s.run(`CREATE TABLE spans (time DateTime64(9), trace String, labels Map(LowCardinality(String), String), events Nested(name String, labels Map(String, String)) CODEC(ZSTD(1)),
		INDEX a trace TYPE bloom_filter(0.001) GRANULARITY 1, INDEX b lower(trace) TYPE tokenbf_v1(32768, 3, 0) GRANULARITY 8, INDEX c mapKeys(labels) TYPE text(tokenizer = 'array'))
		ENGINE = MergeTree PARTITION BY toDate(time) ORDER BY toDateTime(time)`,
		"CREATE TABLE traces (trace String, start DateTime, end DateTime, INDEX a trace TYPE bloom_filter) ENGINE = MergeTree PARTITION BY toDate(start) ORDER BY (trace, start)",
		"CREATE MATERIALIZED VIEW trace_view TO traces AS SELECT trace, min(time) AS start, max(time) AS end FROM spans WHERE trace != '' GROUP BY trace")
	for _, seconds := range []string{"1800000005.9", "1800000001.5", "1800000003.5"} {
		s.run("INSERT INTO spans (time, trace, events.name, events.labels) SELECT toDateTime64(" + seconds + ", 9), 't', ['e'], [map('k', 'v')]")
	}
	s.expectResult("SELECT toUInt32(min(start)), toUInt32(max(end)) FROM traces WHERE trace = 't'", "1800000001 1800000005")
}
