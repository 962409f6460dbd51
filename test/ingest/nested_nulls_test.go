package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestConvertedParquetNullsBecomeDefaults(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	buildInsert := func(value, settings string) client.Request {
		data := node.MustExecute(t, client.Request{Query: "SELECT " + value + " AS value, 1 AS id", Format: "Parquet"}).Body
		return client.Request{Query: "INSERT INTO t " + settings + " FORMAT Parquet", Data: data}
	}
	for _, c := range []struct{ value, columnType, expected string }{
		{"['b', NULL]", "Array(Enum8('a' = 3, 'b' = 4))", "['b','a']"},
		{"[5, NULL]", "Array(String)", "['5','']"},
		{"[toDate('2027-01-02'), NULL]", "Array(DateTime('America/New_York'))", "['2027-01-02 00:00:00','1969-12-31 19:00:00']"},
		{"CAST((NULL, NULL) AS Tuple(a Nullable(String), b Nullable(String)))", "Tuple(a UInt8, b Nullable(UInt8))", "(0,NULL)"},
		{"['5', NULL]", "Array(UInt8)", "[5,0]"},
	} {
		replaceTable(t, node, "(id UInt8, value "+c.columnType+") ORDER BY id")
		checkRefusal(t, node, buildInsert(c.value, "SETTINGS input_format_null_as_default = 0"), errcode.CannotConvertType, "NULL")
		node.MustExecuteWithRetries(t, buildInsert(c.value, ""))
		if actual := node.Query(t, "SELECT value FROM t SETTINGS select_sequential_consistency = 1"); actual != c.expected {
			t.Errorf("%s as %s: %s, expected %s", c.value, c.columnType, actual, c.expected)
		}
	}
	checkRefusal(t, node, buildInsert("['text', NULL]", ""), errcode.CannotConvertType, "text")
}
