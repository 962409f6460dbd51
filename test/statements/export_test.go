package statements

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestExportKeepsMaterializedValues(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const selectAll, insertAll = " SETTINGS asterisk_include_materialized_columns = 1", " SETTINGS insert_allow_materialized_columns = 1"
	runStatements(t, node,
		"CREATE TABLE t (time DateTime, day Date MATERIALIZED toDate(time), event UUID MATERIALIZED generateUUIDv4()) PARTITION BY toYYYYMM(time) ORDER BY intDiv(toUInt32(time), 2)",
		"INSERT INTO t VALUES ('2025-01-01 10:00:00'), ('2025-03-01 10:00:00')", "CREATE TABLE loaded AS t", "CREATE TABLE copied AS t")
	export := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT * FROM t" + selectAll + " FORMAT Native"}).Body
	if _, err := node.Execute(t, client.Request{Query: "INSERT INTO loaded FORMAT Native", Data: export}); !errcode.Is(err, errcode.IllegalColumn) {
		t.Fatalf("a load that would replace the exported values: error %v, expected %s", err, errcode.IllegalColumn)
	}
	node.Insert(t, "loaded"+insertAll, "Native", "export", export)
	runStatements(t, node, "INSERT INTO copied"+insertAll+", insert_deduplication_token = 'copy' SELECT * FROM t"+selectAll)
	for _, name := range []string{"loaded", "copied"} {
		expectResult(t, node, "SELECT count(), countIf((time, day, event) IN (SELECT time, day, event FROM t)) FROM "+name, "2 2")
	}
	expectError(t, node, "INSERT INTO loaded (time, day)"+insertAll+" VALUES ('2025-01-01 10:00:00', '2025-06-01')", errcode.IncorrectData, "toDate(time)")
}

func TestComputedValueOutsideItsTypeIsRefusedOrExported(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const selectAll, insertAll = " SETTINGS asterisk_include_materialized_columns = 1", " SETTINGS insert_allow_materialized_columns = 1"
	for index, test := range []struct{ columnType, expression, settings string }{
		{"Decimal(9, 2)", "DEFAULT cost * 2", ""},
		{"Decimal(9, 2)", "MATERIALIZED cost * -2", insertAll},
		{"Nullable(Decimal(9, 2))", "DEFAULT cost * 2", ""},
		{"Decimal(18, 11)", "DEFAULT toDecimal64(cost, 11) * 2", ""},
		{"Decimal(38, 31)", "DEFAULT toDecimal128(cost, 31) * 2", ""},
		{"Array(Decimal(9, 2))", "DEFAULT [cost, cost * 2]", ""},
		{"Tuple(String, Decimal(9, 2))", "DEFAULT ('a', cost * 2)", ""},
		{"Map(String, Decimal(9, 2))", "DEFAULT map('a', cost * 2)", ""},
		{"Date32", "DEFAULT toDate32('2299-01-01') + intDiv(toInt32(cost), 1000)", ""},
	} {
		source, loaded, copied, plain := fmt.Sprint("source", index), fmt.Sprint("loaded", index), fmt.Sprint("copied", index), fmt.Sprint("plain", index)
		runStatements(t, node, "CREATE TABLE "+source+" (cost Decimal(9, 2)) ORDER BY cost", "INSERT INTO "+source+" VALUES (1), (6000000), (7000000)",
			"ALTER TABLE "+source+" ADD COLUMN total "+test.columnType+" "+test.expression, "INSERT INTO "+source+" (cost) VALUES (2)",
			"CREATE TABLE "+loaded+" AS "+source, "CREATE TABLE "+copied+" AS "+source,
			"CREATE TABLE "+plain+" (cost Decimal(9, 2), total "+test.columnType+") ORDER BY cost")
		for _, rows := range []string{"(cost) VALUES (3), (8000000)", `FORMAT JSONEachRow {"cost": 3} {"cost": 8000000}`} {
			expectError(t, node, "INSERT INTO "+source+" "+rows, errcode.IncorrectData, `row 2, column "total"`)
		}
		runStatements(t, node, "OPTIMIZE TABLE "+source+" FINAL", "INSERT INTO "+copied+test.settings+" SELECT * FROM "+source+selectAll)
		export := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT * FROM " + source + selectAll + " FORMAT Native"}).Body
		node.Insert(t, loaded+test.settings, "Native", "export", export)
		if _, err := node.Execute(t, client.Request{Query: "INSERT INTO " + plain + " FORMAT Native", Data: export}); !errcode.Is(err, errcode.IncorrectData) {
			t.Fatalf("%s without an expression: error %v, expected %s", test.columnType, err, errcode.IncorrectData)
		}
		node.Insert(t, plain+insertAll, "Native", "export", export)
		for _, name := range []string{loaded, copied, plain} {
			expectResult(t, node, "SELECT count(), countIf((cost, toString(total)) IN (SELECT cost, toString(total) FROM "+source+")) FROM "+name, "4 4")
		}
	}
	expectResult(t, node, "SELECT max(total) FROM loaded0", "14000000")
	expectError(t, node, "INSERT INTO loaded0 SELECT cost, cost * 3 FROM source0", errcode.IncorrectData, `column "total"`)
}

func TestComputedBoolAboveOneIsStoredAndExported(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (n UInt8) ORDER BY n", "INSERT INTO t VALUES (0), (3)",
		"ALTER TABLE t ADD COLUMN flag Bool DEFAULT if(n = 1, true, n), ADD COLUMN flags Array(Bool) DEFAULT [false, n]",
		"INSERT INTO t (n) VALUES (4)", "CREATE TABLE loaded AS t")
	node.Insert(t, "loaded", "Native", "export", node.MustExecuteWithRetries(t, client.Request{Query: "SELECT * FROM t FORMAT Native"}).Body)
	expectResult(t, node, "SELECT count(), countIf(flag), countIf(flags[2]) FROM loaded", "3 2 2")
	expectError(t, node, "INSERT INTO loaded (n, flag) FORMAT RowBinary\n\x05\x06", errcode.IncorrectData, "flag")
}
