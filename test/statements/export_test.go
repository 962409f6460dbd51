package statements

import (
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
