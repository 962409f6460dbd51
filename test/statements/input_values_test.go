package statements

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestUnixTimeWithAmbiguousUnitIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, test := range []struct{ columnType, text, expected string }{
		{"DateTime64(3)", "253402300799.999", ""},
		{"DateTime64(3)", "157766400000.0", ""},
		{"DateTime64(0)", "157766400000", ""},
		{"DateTime64(3)", "253402300799", ""},
		{"DateTime64(3)", "253402300799999", ""},
		{"DateTime", "253402300799", ""},
		{"DateTime64(3)", "63072000000", ""},
		{"DateTime64(3)", "-31536000000", ""},
		{"DateTime64(6)", "63072000000000", ""},
		{"DateTime64(3)", "0.000", "1970-01-01 00:00:00.000"},
		{"DateTime64(3)", "157766400000", "1975-01-01 00:00:00.000"},
		{"DateTime64(3)", "-157766400000", "1965-01-01 00:00:00.000"},
		{"DateTime64(3)", "946684800000.0", "2000-01-01 00:00:00.000"},
		{"DateTime64(3)", "10413791999", "2299-12-31 23:59:59.000"},
		{"DateTime64(3)", "32503680000.000", "3000-01-01 00:00:00.000"},
		{"DateTime64(3)", "32503680000000", "3000-01-01 00:00:00.000"},
		{"DateTime64(0)", "32503680000", "3000-01-01 00:00:00"},
		{"DateTime64(6)", "20240131100000", "2024-01-31 10:00:00.000000"},
		{"DateTime", "157766400000", "1975-01-01 00:00:00"},
	} {
		name := fmt.Sprint("t", index)
		runStatements(t, node, "CREATE TABLE "+name+" (time "+test.columnType+") ORDER BY time")
		for _, rows := range []string{"FORMAT CSV\n%s", `FORMAT JSONEachRow {"time": "%s"}`, "VALUES ('%s')"} {
			if insert := "INSERT INTO " + name + " " + fmt.Sprintf(rows, test.text); test.expected == "" {
				expectError(t, node, insert, errcode.IncorrectData, "row 1, column time")
			} else {
				runStatements(t, node, insert)
			}
		}
		expectResult(t, node, "SELECT DISTINCT time FROM "+name, test.expected)
	}
	expectError(t, node, "INSERT INTO t0 SELECT '253402300799.999'", errcode.CannotParseText, `row 1, column "time"`)
	expectError(t, node, "SELECT toDateTime64('63072000000', 3)", errcode.CannotParseText, "63072000000")
	expectResult(t, node, "SELECT toDateTime64('157766400000', 3)", "1975-01-01 00:00:00.000")
}

func TestUnixTimestampExportIsNotReadAsDate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const row = "SELECT toDateTime(20240131), toDateTime64('1970-08-23 06:15:31.250', 3), [toDateTime(20240131)], toDateTime64(0, 3)"
	for _, name := range []string{"CSV", "TSV", "JSONCompactEachRow", "Values"} {
		runStatements(t, node, "CREATE TABLE t"+name+" (a DateTime, b DateTime64(3), c Array(DateTime), d DateTime64(3)) ORDER BY a",
			"INSERT INTO t"+name+" FORMAT "+name+"\n"+node.Query(t, row+" SETTINGS date_time_output_format = 'unix_timestamp' FORMAT "+name))
		expectResult(t, node, "SELECT (a, b, c, d) = ("+row+") FROM t"+name, "1")
	}
	expectResult(t, node, "SELECT toDateTime(20240132), toDateTime(5) SETTINGS date_time_output_format = 'unix_timestamp'", "20240132 5")
}

func TestCSVRefusesEqualFlattenedNames(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, columns := range []string{"a Tuple(b UInt8), `a.b` UInt8", "x Tuple(`a.b` UInt8, a Tuple(b UInt8))"} {
		name := fmt.Sprint("t", index)
		runStatements(t, node, "CREATE TABLE "+name+" (id UInt8, "+columns+") ORDER BY id", "INSERT INTO "+name+" FORMAT CSVWithNames\nid\n7")
		expectError(t, node, "INSERT INTO "+name+" FORMAT CSV\n1,2,3", errcode.IncorrectData, "a.b: several columns")
		expectResult(t, node, "SELECT id FROM "+name, "7")
	}
}

func TestCommentsNestWithinValues(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (x UInt8) ORDER BY x", "INSERT INTO t VALUES (1 /* a /* b */ ), (2 -- */ )\n, (3\n)",
		"INSERT INTO t VALUES (/* a /* b */ 9 -- */ 4 +\n 1), /* logs/*.csv */ (6 /* a /* b */ + 2 */)")
	expectResult(t, node, "SELECT arraySort(groupArray(x)) FROM t", "[1,3,5,6]")
}

func TestParquetMapEntriesMatchByName(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const reversed = "Array(Tuple(value String, key String))"
	for index, test := range []struct{ value, columnType, expected string }{
		{"map('k', 'v')", reversed, "[('v','k')]"},
		{"map('k', CAST(NULL AS Nullable(UInt8)))", "Array(Tuple(value UInt8, key String))", "[(0,'k')]"},
		{"map(1, [map('k', 'v')])", "Map(UInt8, Array(" + reversed + "))", "{1:[[('v','k')]]}"},
		{"CAST((1, map('k', 'v')) AS Tuple(a UInt8, b Map(String, String)))", "Tuple(b " + reversed + ", a UInt8)", "([('v','k')],1)"},
		{"map('k', 'v')", "Array(Tuple(key String, value String))", "[('k','v')]"},
		{"map('k', 'v')", "Array(Tuple(name String, text String))", "[('k','v')]"},
		{"CAST([('k', 'v')] AS Array(Tuple(key String, value String)))", "Map(String, String)", "{'k':'v'}"},
		{"map('k', 'v')", "Array(Tuple(Value String, Key String))", "[('v','k')]"},
		{"map('k', CAST(NULL AS Nullable(UInt8)))", "Array(Tuple(values UInt8, keys String))", "[(0,'k')]"},
		{"map('a', map('k', 'v'))", "Array(Tuple(VALUE " + reversed + ", KEY String))", "[([('v','k')],'a')]"},
		{"CAST([('v', 'k')] AS " + reversed + ")", "Map(String, String)", ""},
	} {
		name := fmt.Sprint("t", index)
		runStatements(t, node, "CREATE TABLE "+name+" (x "+test.columnType+") ORDER BY tuple()")
		export := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT " + test.value + " AS x FORMAT Parquet"}).Body
		_, err := node.Execute(t, client.Request{Query: "INSERT INTO " + name + " FORMAT Parquet", Data: export})
		if isRefused := errcode.Is(err, errcode.IncorrectData) || errcode.Is(err, errcode.CannotConvertType); isRefused != (test.expected == "") {
			t.Errorf("%s into %s: error %v, expected the rows %q", test.value, test.columnType, err, test.expected)
		}
		expectResult(t, node, "SELECT x FROM "+name, test.expected)
	}
}

func TestTextExportOfDefaultOutsideItsTypeLoads(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE source (cost Decimal(9, 2)) ORDER BY cost", "INSERT INTO source VALUES (1), (6000000)",
		`ALTER TABLE source ADD COLUMN total Decimal(9, 2) DEFAULT cost * 2, ADD COLUMN refund Nullable(Decimal(18, 11)) DEFAULT toDecimal64(cost, 11) * -2,
			ADD COLUMN wide Decimal(38, 31) DEFAULT toDecimal128(cost, 31) * 2, ADD COLUMN totals Array(Decimal(9, 2)) DEFAULT [cost * 2],
			ADD COLUMN pair Tuple(String, Decimal(9, 2)) DEFAULT ('a', cost * 2), ADD COLUMN entries Map(String, Decimal(9, 2)) DEFAULT map('a', cost * 2),
			ADD COLUMN day Date32 DEFAULT toDate32('2299-01-01') + intDiv(toInt32(cost), 1000)`)
	expected := node.Query(t, "SELECT * FROM source ORDER BY cost")
	for _, name := range []string{"TSV", "CSV", "CSVWithNames", "TSVWithNamesAndTypes", "JSONEachRow", "JSONCompact", "Values"} {
		runStatements(t, node, "CREATE TABLE t"+name+" AS source", "INSERT INTO t"+name+" FORMAT "+name+"\n"+node.Query(t, "SELECT * FROM source FORMAT "+name))
		if actual := node.Query(t, "SELECT * FROM t"+name+" ORDER BY cost"); actual != expected {
			t.Errorf("rows from %s: %s, expected %s", name, actual, expected)
		}
	}
	// These are not the results of the defaults. The last three equal them after a wrap to the width of the type.
	for _, test := range [][2]string{
		{"total", "12000001"}, {"day", "2400-01-01"}, {"totals", "[12000001]"},
		{"total", "54949672.96"}, {"refund", "172467440.73709551616"}, {"wide", "46028236.6920938463463374607431768211456"},
	} {
		row := node.Query(t, "SELECT * EXCEPT ("+test[0]+"), '"+test[1]+"' AS "+test[0]+" FROM source WHERE cost > 1 FORMAT TSVWithNames")
		expectError(t, node, "INSERT INTO source FORMAT TSVWithNames\n"+row, errcode.IncorrectData, test[0])
		expectError(t, node, "INSERT INTO source SETTINGS insert_allow_materialized_columns = 1 FORMAT TSVWithNames\n"+row, errcode.IncorrectData, test[0])
	}
	expectError(t, node, "INSERT INTO source (cost) SETTINGS insert_allow_materialized_columns = 1 FORMAT CSV\n12000000", errcode.IncorrectData, "cost")
}

func TestRetryOfTextOutsideTypeOfDroppedColumnIsDuplicate(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const insert = "INSERT INTO t FORMAT CSVWithNames\nid,cost,total\n1,6000000,12000000"
	runStatements(t, node, "CREATE TABLE t (id UInt8, cost Decimal(9, 2), total Decimal(9, 2) DEFAULT cost * 2) ENGINE = ReplicatedMergeTree ORDER BY id",
		insert, "ALTER TABLE t DROP COLUMN total", insert)
	expectResult(t, node, "SELECT count() FROM t", "1")
}
