package sql

import (
	"math"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

var treeOptions = []cmp.Option{cmpopts.EquateNaNs(), cmpopts.EquateEmpty(), cmpopts.IgnoreFields(Function{}, "IsShorthand")}

// columnNameCases pairs an expression with the column name that ClickHouse gives it, which shows its grouping.
var columnNameCases = [][2]string{
	{"1 + 2 * 3 - 4", "minus(plus(1, multiply(2, 3)), 4)"},
	{"a = 1 IN (1)", "in(equals(a, 1), 1)"},
	{"a = b LIKE c", "like(equals(a, b), c)"},
	{"NOT (1) = 2", "not(equals(1, 2))"},
	{"not(0) + 1", "not(plus(0, 1))"},
	{"NOT a IS NULL", "not(isNull(a))"},
	{"1 + NOT 0", "plus(1, not(0))"},
	{"1 = 1 IS NULL", "isNull(equals(1, 1))"},
	{"1 IS NULL + 1", "plus(isNull(1), 1)"},
	{"a IS NOT NULL AND b OR c AND d AND e", "or(and(isNotNull(a), b), and(c, d, e))"},
	{"(1 AND 0) AND 1", "and(and(1, 0), 1)"},
	{"a BETWEEN 0 AND 2 = 1 AND b", "and(and(greaterOrEquals(a, 0), lessOrEquals(a, equals(2, 1))), b)"},
	{"a NOT BETWEEN 0 AND 2", "or(less(a, 0), greater(a, 2))"},
	{"a GLOBAL NOT IN (1, 2)", "globalNotIn(a, (1, 2))"},
	{"a IN ([1, 2])", "in(a, [1, 2])"},
	{"a not ilike 'x%'", "notILike(a, 'x%')"},
	{"a || b || 1 + 2", "concat(a, b, plus(1, 2))"},
	{"a DIV 2 MOD 3 % 4", "modulo(modulo(intDiv(a, 2), 3), 4)"},
	{"a > 1 ? 2 : 3", "if(greater(a, 1), 2, 3)"},
	{"a IS TRUE", "isNotDistinctFrom(a, true)"},
	{"-a[1] * - 1", "multiply(negate(arrayElement(a, 1)), -1)"},
	{"-(1)", "negate(1)"},
	{"t.1.2", "tupleElement(tupleElement(t, 1), 2)"},
	{"-a::Int8", "negate(CAST(a, 'Int8'))"},
	{"-0.1::Decimal(3,2)::String", "CAST(CAST('-0.1', 'Decimal(3, 2)'), 'String')"},
	{"cast(1 AS Enum8('a'=1))", `CAST(1, 'Enum8(\'a\' = 1)')`},
	{"CAST(a AS b, 'Int8')", "CAST(b, 'Int8')"},
	{"CASE a WHEN 1 THEN 2 END", "caseWithExpression(a, 1, 2, NULL)"},
	{"CASE WHEN a THEN 2 WHEN b THEN 3 ELSE 4 END", "multiIf(a, 2, b, 3, 4)"},
	{"t - INTERVAL 1 + 1 DAYS", "minus(t, toIntervalDay(plus(1, 1)))"},
	{"t + INTERVAL '2 hour' + interval -3 second", "plus(plus(t, toIntervalHour(2)), toIntervalSecond(-3))"},
	{"interval - 1", "minus(interval, 1)"},
	{"EXTRACT(DAY FROM t) + extract(s, 'x')", "plus(toDayOfMonth(t), extract(s, 'x'))"},
	{"DATE '2027-03-01' < TIMESTAMP '2027-03-01 00:00:00'", "less(toDate('2027-03-01'), toDateTime('2027-03-01 00:00:00'))"},
	{"trim(LEADING 'a' FROM s)", "trimLeft(s, 'a')"},
	{"substring(s FROM 1 FOR 2)", "substring(s, 1, 2)"},
	{"position('a' IN s)", "position(s, 'a')"},
	{"date_sub(day, 1, t)", "minus(t, toIntervalDay(1))"},
	{"dateAdd(d, INTERVAL 1 DAY)", "plus(d, toIntervalDay(1))"},
	{"dateDiff(day, a, b)", "dateDiff('day', a, b)"},
	{"arrayMap(x, y -> x + y, a, b)", "arrayMap(lambda(tuple(x, y), plus(x, y)), a, b)"},
	{"(a AS z) + 1", "plus(z, 1)"},
	{"count(*)", "count()"},
	{"COUNT(DISTINCT a)", "COUNTDistinct(a)"},
	{"count(*) FILTER (WHERE a)", "countIf(a)"},
	{"quantiles(0.5, 0.9)(a)", "quantiles(0.5, 0.9)(a)"},
	{"(1e6, 1.5e-7, 1e21, 0x1F, 0b11, 010, 1_000, -0, -inf, nan)", "(1000000., 1.5e-7, 1e21, 31, 3, 10, 1000, 0, -inf, nan)"},
	{"(18446744073709551615, 18446744073709551616, -9223372036854775808)", "(18446744073709551615, 18446744073709552000., -9223372036854775808)"},
	{`'it''s \x41\%\n' /* a /* nested */ comment */ -- another`, `'it\'s A\\%\n'`},
	{"\"a b\".`c``d`", "a b.c`d"},
}

func TestExpressionsGroupLikeClickHouse(t *testing.T) {
	for _, testCase := range columnNameCases {
		expression, err := ParseExpression(testCase[0])
		if err != nil {
			t.Errorf("ParseExpression(%q): %v", testCase[0], err)
			continue
		}
		if name := ColumnName(expression); name != testCase[1] {
			t.Errorf("ColumnName(%q) = %s, expected %s", testCase[0], name, testCase[1])
		}
		checkExpressionRoundTrip(t, expression)
	}
}

func checkExpressionRoundTrip(t *testing.T, expression Expression) {
	t.Helper()
	text := FormatExpression(expression)
	reparsed, err := ParseExpression(text)
	if err != nil {
		t.Fatalf("ParseExpression(%q): %v", text, err)
	}
	if difference := cmp.Diff(expression, reparsed, treeOptions...); difference != "" {
		t.Fatalf("%s parses to another tree:\n%s", text, difference)
	}
}

// selectCases pairs a query with its canonical text. An empty text means that the query is canonical.
var selectCases = [][2]string{
	{"SELECT 1 EXCEPT SELECT 2 INTERSECT DISTINCT SELECT 3", "SELECT 1 EXCEPT ALL SELECT * FROM (SELECT 2 INTERSECT DISTINCT SELECT 3)"},
	{"SELECT DISTINCT a AS x, t.*, * EXCEPT (b) FROM db.t AS u WHERE a = {id:Array(UInt8)}", ""},
	{"select a x, 1 check, from `db`.\"t\" u prewhere a where b;;", "SELECT a AS x, 1 AS check FROM db.t AS u WHERE a AND b"},
	{"SELECT any(a) RESPECT NULLS OVER (w ROWS 1 + 2 PRECEDING), rank() OVER w WINDOW w AS (PARTITION BY b ORDER BY c NULLS LAST) QUALIFY d",
		"SELECT any(a) RESPECT NULLS OVER (`w` ROWS BETWEEN 1 + 2 PRECEDING AND CURRENT ROW), rank() OVER `w` " +
			"WINDOW `w` AS (PARTITION BY b ORDER BY c ASC NULLS LAST) QUALIFY d"},
	{"SELECT 1 FROM a ASOF JOIN b USING (c) GROUP BY CUBE(d, e)", "SELECT 1 FROM a INNER ASOF JOIN b USING (c) GROUP BY d, e WITH CUBE"},
	{"SELECT 1 GROUP BY GROUPING SETS ((a, b), a, ())", "SELECT 1 GROUP BY GROUPING SETS ((a, b), (a), ())"},
	{"SELECT a FROM t GROUP BY (a, b) WITH TOTALS HAVING c", "SELECT a FROM t GROUP BY a, b WITH TOTALS HAVING c"},
	{"SELECT a FROM t GROUP BY ALL ORDER BY ALL DESC", ""},
	{"SELECT a FROM t ORDER BY a DESC NULLS FIRST, b WITH FILL FROM 1 TO 9 STEP toIntervalDay(1)", ""},
	{"SELECT a FROM t LIMIT 1, 3 BY a, b LIMIT 5, 10", "SELECT a FROM t LIMIT 3 OFFSET 1 BY a, b LIMIT 10 OFFSET 5"},
	{"SELECT a FROM t OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY", "SELECT a FROM t LIMIT 3 OFFSET 2"},
	{"SELECT DISTINCT ON (a) b FROM t", "SELECT b FROM t LIMIT 1 BY a"},
	{"WITH s AS (SELECT 1), (SELECT 2) AS two, 3 AS three SELECT two FROM s", ""},
	{"SELECT 1 FROM a, b GLOBAL ANY LEFT OUTER JOIN c USING x, y JOIN (SELECT 1) d ON p = q ANTI JOIN e USING (x)",
		"SELECT 1 FROM a CROSS JOIN b LEFT ANY JOIN c USING (x, y) INNER JOIN (SELECT 1) AS d ON p = q LEFT ANTI JOIN e USING (x)"},
	{"SELECT x FROM t LEFT ARRAY JOIN a AS x, b ARRAY JOIN c", ""},
	{"(SELECT 1 LIMIT 1) UNION ALL SELECT 2 SETTINGS max_threads = 1", "SELECT 1 LIMIT 1 UNION ALL SELECT 2 SETTINGS max_threads = '1'"},
	{"SELECT 1 SETTINGS insert_deduplication_token = DEFAULT", "SELECT 1 SETTINGS insert_deduplication_token = ''"},
	{"SELECT 1 UNION DISTINCT SELECT 2 UNION ALL SELECT 3", "SELECT DISTINCT * FROM (SELECT 1 UNION ALL SELECT 2) UNION ALL SELECT 3"},
	{"SELECT a IN ((SELECT 1) UNION ALL (SELECT 2)), a = ANY (SELECT 1), exists(SELECT 1)",
		"SELECT a IN (SELECT 1 UNION ALL SELECT 2), a IN (SELECT 1), exists((SELECT 1))"},
	{"SELECT 1 FROM clusterAllReplicas('main', system.replicas) FORMAT JSON SETTINGS a = 1, b = 'x'",
		"SELECT 1 FROM clusterAllReplicas('main', system.replicas) SETTINGS a = '1', b = 'x' FORMAT JSON"},
	{"\uFEFFSELECT {column:Identifier} FROM {database:Identifier}.{table:Identifier}", "SELECT `a b` FROM ads.`x; DROP TABLE y`"},
}

var testParameters = map[string]string{"column": "a b", "database": "ads", "table": "x; DROP TABLE y"}

func TestSelectClauses(t *testing.T) {
	for _, testCase := range selectCases {
		statement, err := ParseWithParameters(testCase[0], testParameters)
		if err != nil {
			t.Errorf("Parse(%q): %v", testCase[0], err)
			continue
		}
		expected := testCase[1]
		if expected == "" {
			expected = testCase[0]
		}
		if actual := FormatSelect(statement.(*Select)); actual != expected {
			t.Errorf("%s\n  printed as %s\n  expected   %s", testCase[0], actual, expected)
		}
	}
}

func newNumber(value uint64) Expression { return &Literal{Value: value} }

var (
	events    = TableName{Database: "ads", Name: "events"}
	onCluster = Options{Cluster: "main"}
)

var statementCases = map[string]Statement{
	"CREATE DATABASE IF NOT EXISTS ads ON CLUSTER main ENGINE = Atomic": &CreateDatabase{Options: onCluster, Name: "ads", IfNotExists: true},
	"DROP DATABASE IF EXISTS ads ON CLUSTER '{cluster}' SYNC":           &DropDatabase{Options: Options{Cluster: "{cluster}"}, Name: "ads", IfExists: true},
	`CREATE TABLE t (index UInt8 NULL, b DEFAULT 1 COMMENT 'c' CODEC(Delta,ZSTD(1)),) ENGINE = MergeTree() ORDER BY (index, b)
		PARTITION BY b TTL b DELETE SETTINGS index_granularity = 8192 COMMENT 'x'`: &CreateTable{
		Table: TableName{Name: "t"}, Engine: NewCall("MergeTree"), Comment: "x",
		Columns: []ColumnDefinition{
			{Name: "index", Type: column.UInt8.WithNullable(true)},
			{Name: "b", DefaultKind: schema.Default, Default: newNumber(1), Comment: "c", Codec: "Delta, ZSTD(1)"},
		},
		OrderBy: NewCall("tuple", NewIdentifier("index"), NewIdentifier("b")), PartitionBy: NewIdentifier("b"), TTL: NewIdentifier("b"),
		TableSettings: []Setting{{"index_granularity", "8192"}},
	},
	"CREATE TABLE t ON CLUSTER main AS ads.events ENGINE = Distributed(main, ads, events)": &CreateTable{
		Table: TableName{Name: "t"}, As: &events, Options: onCluster,
		Engine: NewCall("Distributed", NewIdentifier("main"), NewIdentifier("ads"), NewIdentifier("events")),
	},
	"DROP TABLE IF EXISTS ads.events ON CLUSTER main SYNC": &DropTable{Options: onCluster, Tables: []TableName{events}, IfExists: true},
	"TRUNCATE TABLE ads.events ON CLUSTER main":            &Truncate{Options: onCluster, Table: events},
	"ALTER TABLE ads.events ON CLUSTER main ADD COLUMN IF NOT EXISTS d UInt32 DEFAULT 0 AFTER p, DROP COLUMN q": &AlterTable{
		Table: events, Options: onCluster, Commands: []AlterCommand{
			{Kind: AddColumn, Conditional: true, After: "p",
				Column: ColumnDefinition{Name: "d", Type: column.UInt32, DefaultKind: schema.Default, Default: newNumber(0)}},
			{Kind: DropColumn, Column: ColumnDefinition{Name: "q"}},
		},
	},
	"ALTER TABLE ads.events DROP PARTITION ID '20270302' SETTINGS alter_sync = 2": &AlterTable{
		Options: Options{Settings: []Setting{{"alter_sync", "2"}}},
		Table:   events, Commands: []AlterCommand{{Kind: DropPartition, Partition: Partition{ID: "20270302"}}},
	},
	"ALTER TABLE ads.events FREEZE PARTITION 4 WITH NAME 'nightly'": &AlterTable{
		Table: events, Commands: []AlterCommand{{Kind: Freeze, Partition: Partition{Value: newNumber(4)}, BackupName: "nightly"}},
	},
	"OPTIMIZE TABLE ads.events PARTITION 4 FINAL":           &Optimize{Table: events, Partition: Partition{Value: newNumber(4)}, Final: true},
	"CHECK TABLE ads.events":                                &CheckTable{Table: events},
	"SYSTEM RESTORE REPLICA ads.events":                     &System{Kind: RestoreReplica, Table: events},
	"SYSTEM RESTORE REPLICA ads.events ON CLUSTER main":     &System{Kind: RestoreReplica, Table: events, Options: onCluster},
	"SYSTEM RESTORE REPLICA ON CLUSTER main ads.events":     &System{Kind: RestoreReplica, Table: events, Options: onCluster},
	"SYSTEM DROP REPLICA 'replica3' FROM TABLE ads.events":  &System{Kind: DropReplica, Table: events, Replica: "replica3"},
	"SYSTEM STOP MERGES":                                    &System{Kind: StopMerges},
	"SYSTEM START MERGES ads.events PARTITION ID '2027030'": &System{Kind: StartMerges, Table: events, Partition: Partition{ID: "2027030"}},
	"SHOW TABLES FROM ads NOT LIKE 'e%' LIMIT 4": &Show{
		Kind: ShowTables, Database: "ads", Where: NewCall("notLike", NewIdentifier("name"), &Literal{Value: "e%"}), Limit: newNumber(4),
	},
	"SHOW CREATE TABLE ads.events":             &ShowCreate{Table: events},
	"DESC TABLE ads.events FORMAT JSONEachRow": &Describe{Options: Options{Format: "JSONEachRow"}, Source: &TableSource{Table: events}},
	"EXISTS DATABASE ads":                      &Exists{Table: TableName{Database: "ads"}},
	"USE ads":                                  &Use{Database: "ads"},
	"SET a = -1, b = true":                     &Set{Options{Settings: []Setting{{"a", "-1"}, {"b", "true"}}}},
	"KILL QUERY WHERE a SYNC":                  &KillQuery{Where: NewIdentifier("a"), Sync: true},
}

func TestStatements(t *testing.T) {
	for text, expected := range statementCases {
		actual, err := Parse(text)
		if err != nil {
			t.Errorf("Parse(%q): %v", text, err)
		} else if difference := cmp.Diff(expected, actual, treeOptions...); difference != "" {
			t.Errorf("Parse(%q):\n%s", text, difference)
		}
	}
}

func TestInsertStopsAtData(t *testing.T) {
	for _, testCase := range []struct{ statement, data, format string }{
		{"INSERT INTO t FORMAT Native\n", "\x01\xff'unclosed", "Native"},
		{"INSERT INTO t FORMAT CSV \r\n", "\n/* data", "CSV"},
		{"INSERT INTO t FORMAT TSV\n", "\tsecond column", "TSV"},
		{"INSERT INTO t FORMAT TSV ;\n", "first row", "TSV"},
		{"INSERT INTO t FORMAT CSV ", ";second column", "CSV"},
		{"INSERT INTO t FORMAT TSV\n", "SETTINGS a = 1", "TSV"},
		{"INSERT INTO t FORMAT JSONEachRow ", `{"a": 1}`, "JSONEachRow"},
		{"INSERT INTO TABLE t (a, `b`) SETTINGS insert_deduplication_token = 'x' VALUES", "(1, 2)", "Values"},
		{"INSERT INTO t VALUES ", strings.Repeat("(1),", MaximumLength), "Values"},
		{"INSERT INTO t FORMAT Native;", "", "Native"},
		{"INSERT INTO t (a)", "", ""},
	} {
		text := testCase.statement + testCase.data
		statement, err := Parse(text)
		if err != nil {
			t.Errorf("Parse(%q): %v", testCase.statement, err)
		} else if insert := statement.(*Insert); text[insert.DataOffset:] != testCase.data || insert.Format != testCase.format {
			t.Errorf("Parse(%q): format %q, data at %d", testCase.statement, insert.Format, insert.DataOffset)
		}
	}
}

var errorCases = []struct {
	text     string
	code     errcode.Code
	expected string
}{
	{"", errcode.SyntaxError, "Empty query"},
	{"INSERT INTO t FORMAT CSV -- job\na", errcode.SyntaxError, "a comment must precede FORMAT"},
	{"INSERT INTO t FORMAT TSV\n/* job */ SETTINGS async_insert = 1\na", errcode.SyntaxError, "SETTINGS must precede FORMAT"},
	{"SELECT 1,\n  FROM", errcode.SyntaxError, "expected a table name: position 17 (line 2, column 7)"},
	{"SELECT 'abc", errcode.SyntaxError, "the quote is not closed"},
	{"SELECT 1 /*", errcode.SyntaxError, "the comment is not closed"},
	{"SELECT 1x", errcode.SyntaxError, "expected a number"},
	{"SELECT 1; SELECT 2", errcode.SyntaxError, "only one statement"},
	{"SELECT 1 UNION SELECT 2", errcode.SyntaxError, "ALL or DISTINCT"},
	{"SELECT 1 FROM {missing:Identifier}", errcode.UnknownQueryParameter, `"missing"`},
	{"CREATE TABLE t (kind Enum8('purchase'", errcode.SyntaxError, "expected ')'"},
	{"CREATE TABLE t (a Strng)", errcode.UnknownType, "Strng"},
	{"SELECT sum(a) OVER (GROUPS 1 PRECEDING) FROM t", errcode.NotImplemented, "a window with GROUPS is not supported: position 21"},
	{"SELECT sum(a) OVER (ROWS UNBOUNDED FOLLOWING)", errcode.BadArguments, "cannot start at UNBOUNDED FOLLOWING"},
	{"SELECT lag(a) IGNORE NULLS OVER ()", errcode.NotImplemented, "IGNORE NULLS"},
	{"EXPLAIN indexes = 1 SELECT 1", errcode.NotImplemented, "option indexes"},
	{"SELECT * FROM (EXPLAIN SELECT 1)", errcode.NotImplemented, "a subquery with EXPLAIN"},
	{"EXPLAIN DROP TABLE t", errcode.NotImplemented, "other than SELECT"},
	{"SELECT 1 FROM a PASTE JOIN b", errcode.NotImplemented, "PASTE JOIN"},
	{"SELECT a FROM t GROUP BY a, ROLLUP(b)", errcode.NotImplemented, "beside other keys"},
	{"SELECT a FROM t FINAL SAMPLE 1", errcode.NotImplemented, "SAMPLE"},
	{"SELECT a FROM t LIMIT 1 WITH TIES", errcode.NotImplemented, "WITH TIES"},
	{"ALTER TABLE t ON CLUSTER main UPDATE a = 2 WHERE a = 1", errcode.NotImplemented, "a mutation (ALTER TABLE ... UPDATE)"},
	{"ALTER TABLE t MODIFY ORDER BY a", errcode.NotImplemented, "ALTER TABLE ... MODIFY ORDER"},
	{"ALTER TABLE t MODIFY COLUMN a REMOVE TTL", errcode.NotImplemented, "MODIFY COLUMN ... REMOVE TTL"},
	{"BACKUP TABLE t TO Memory('a')", errcode.NotImplemented, "backup engine Memory"},
	{"CREATE MATERIALIZED VIEW v AS SELECT 1", errcode.SyntaxError, "TO or ENGINE"},
	{"CREATE MATERIALIZED VIEW v TO t ENGINE = MergeTree AS SELECT 1", errcode.SyntaxError, "a view with TO"},
	{"CREATE MATERIALIZED VIEW v REFRESH EVERY 1 HOUR TO t AS SELECT 1", errcode.NotImplemented, "REFRESH"},
	{"CREATE TABLE t (a UInt8, CONSTRAINT c CHECK a > 0)", errcode.NotImplemented, "CONSTRAINT"},
	{"SYSTEM FLUSH DISTRIBUTED t", errcode.NotImplemented, "SYSTEM FLUSH DISTRIBUTED"},
}

func checkError(t *testing.T, text string, code errcode.Code, expected string) {
	t.Helper()
	if _, err := Parse(text); !errcode.Is(err, code) || !strings.Contains(err.Error(), expected) {
		t.Errorf("Parse(%.60q): error %v, expected %s with %q", text, err, code, expected)
	}
}

func TestErrorsNameTheConstruct(t *testing.T) {
	for _, testCase := range errorCases {
		checkError(t, testCase.text, testCase.code, testCase.expected)
	}
}

func TestClausesThatWouldBeMisreadAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"INSERT INTO t FORMAT CSV SETTINGS insert_deduplication_token = 'a'\na,b":         "SETTINGS must precede FORMAT",
		"INSERT INTO t FORMAT CSVWithNames\nsettings insert_deduplication_token='a'\na,b": "SETTINGS must precede FORMAT",
		"INSERT INTO t FORMAT TSV\nSETTINGS /* job */ `async_insert` = 1\na":              "SETTINGS must precede FORMAT",
		"INSERT INTO t FORMAT TSV\nSETTINGS unknown_name = 1\na":                          "SETTINGS must precede FORMAT",
		"INSERT INTO t FORMAT CSV\n-- columns: a, b\na,b":                                 "a comment must precede FORMAT",
		"INSERT INTO t FORMAT TSV\r\n\r\n/* job */\r\na":                                  "a comment must precede FORMAT",
		"ALTER TABLE t DROP PARTITION 2024-01-01":                                         "write a date in quotes",
		"ALTER TABLE t ADD COLUMN a Nullable(UInt8) NOT NULL":                             "NOT NULL contradicts",
		"SET insert_deduplication_token = NULL":                                           "the value of a setting",
	} {
		checkError(t, text, errcode.SyntaxError, expected)
	}
}

func TestLimits(t *testing.T) {
	const count = 20 * MaximumDepth
	for _, text := range []string{
		strings.Repeat("(", 4<<20),
		"SELECT " + strings.Repeat("[", count),
		"SELECT " + strings.Repeat("NOT ", count),
		"SELECT 1" + strings.Repeat(" + 1", count),
		"SELECT a" + strings.Repeat("::Int8", count),
		"SELECT " + strings.Repeat("(", 100) + "1" + strings.Repeat(strings.Repeat("+1", 100)+")", 100),
		strings.Repeat("SELECT * FROM (", count),
		"SELECT 1" + strings.Repeat(" UNION DISTINCT SELECT 1", count),
	} {
		checkError(t, text, errcode.TooDeepAST, "nesting exceeds")
	}
	checkError(t, "SELECT a"+strings.Repeat(" BETWEEN 1 AND 2", 64), errcode.TooDeepAST, "expands")
	checkError(t, "SELECT '"+strings.Repeat("a", MaximumLength)+"'", errcode.SyntaxError, "exceeds the limit")
	checkError(t, "SELECT 1"+strings.Repeat(" ", MaximumLength)+"+ 1", errcode.SyntaxError, "exceeds the limit")
	for _, text := range []string{
		"SELECT a IN (1" + strings.Repeat(", 1", 300_000) + ")",
		"SELECT a = 1" + strings.Repeat(" OR a = 1", 100_000),
	} {
		if _, err := Parse(text); err != nil {
			t.Errorf("Parse(%.40q): %v", text, err)
		}
	}
}

func TestSplitStatements(t *testing.T) {
	statements, rest := SplitStatements("-- a;\nSELECT ';';; SELECT 2 /* ; */; SELECT 'open;")
	if expected := []string{"SELECT ';'", "SELECT 2 /* ; */"}; !cmp.Equal(statements, expected) || rest != "SELECT 'open;" {
		t.Errorf("statements %q, rest %q", statements, rest)
	}
}

func TestSyntheticLiteralsRoundTrip(t *testing.T) {
	checkExpressionRoundTrip(t, NewCall("negate", &Literal{Value: uint64(1)}))
	checkExpressionRoundTrip(t, NewCall("minus", &Literal{Value: math.Inf(1)}, &Literal{Value: int64(-1)}))
	checkExpressionRoundTrip(t, NewCall("not", NewIdentifier("null"), NewIdentifier("from", "a\\`\x00")))
}

// FuzzParse checks that any text parses or gets a coded error, and that a printed query is a fixed point.
func FuzzParse(f *testing.F) {
	for _, testCase := range columnNameCases {
		f.Add("SELECT " + testCase[0])
	}
	for _, testCase := range selectCases {
		f.Add(testCase[0])
	}
	for text := range statementCases {
		f.Add(text)
	}
	for _, testCase := range errorCases {
		f.Add(testCase.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		statement, err := ParseWithParameters(text, testParameters)
		if errcode.Is(err, errcode.StdException) {
			t.Fatalf("error without a code: %v", err)
		}
		query, ok := statement.(*Select)
		if !ok {
			return
		}
		for _, expression := range query.Columns {
			ColumnName(expression)
		}
		printed := FormatSelect(query)
		reparsed, err := Parse(printed)
		if errcode.Is(err, errcode.TooDeepAST) || len(printed) > MaximumLength {
			return // Printing can add parentheses and expands BETWEEN.
		}
		if err != nil {
			t.Fatalf("Parse(%q): %v", printed, err)
		}
		if reprinted := FormatSelect(reparsed.(*Select)); reprinted != printed {
			t.Fatalf("%q\nparses to\n%q", printed, reprinted)
		}
	})
}
