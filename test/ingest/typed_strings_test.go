package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// checkTypedStrings inserts each key of expectedValues as a String into a column of columnType. An empty value expects a refusal.
func checkTypedStrings(t *testing.T, node *clustertest.Node, columnType string, expectedValues map[string]string) {
	t.Helper()
	replaceTable(t, node, "(id String, value "+columnType+") ORDER BY id")
	for _, formatName := range []string{"Parquet", "Native"} {
		for text, expected := range expectedValues {
			id := "'" + formatName + " " + text + "'"
			data := node.MustExecute(t, client.Request{Query: "SELECT " + id + " AS id, '" + text + "' AS value", Format: formatName}).Body
			request := client.Request{Query: "INSERT INTO t FORMAT " + formatName, Data: data}
			if expected == "" {
				checkRefusal(t, node, request, errcode.CannotParseText, text)
			} else {
				node.MustExecuteWithRetries(t, request)
			}
			if actual := node.Query(t, "SELECT value FROM t WHERE id = "+id+" SETTINGS select_sequential_consistency = 1"); actual != expected {
				t.Errorf("%s as %s: %q, expected %q", id, columnType, actual, expected)
			}
		}
	}
}

func TestTypedStringsUseInputSyntaxForTimes(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, columnType := range []string{"DateTime", "Nullable(DateTime64(0))"} {
		checkTypedStrings(t, node, columnType, map[string]string{
			"2027-03-01T10:00:00+02:00": "2027-03-01 08:00:00",
			"03/13/2027 10:00":          "2027-03-13 10:00:00",
			"03/01/2027 10:00":          "",
			"27-03-01 10:00:00":         "",
			"2027-03-01 25:61:61":       "",
			"2027-00-00 00:00:00":       "",
		})
	}
}

func TestTypedStringWithExponentMustFitDecimalScale(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	checkTypedStrings(t, node, "Decimal(18, 6)", map[string]string{
		"1e-7": "", "-1.5E-6": "", "0.0000001": "",
		"1e-6": "0.000001", "10e-7": "0.000001", "0E-10": "0", "1.5e3": "1500", "1.25000000": "1.25",
	})
}
