package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestParameterInUnixSecondsIsNotReadAsMilliseconds(t *testing.T) {
	t.Parallel()
	const refused = ""
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, c := range []struct{ typeName, text, expected string }{
		{"DateTime64(3)", "253402214400", "9999-12-31 00:00:00.000"},
		{"DateTime64(0)", "253370764800", "9999-01-01 00:00:00"},
		{"Nullable(DateTime64(6))", "253402300799.999", "9999-12-31 23:59:59.999000"},
		{"DateTime64(3)", "100000000000", refused},
		{"DateTime64(3)", "253402318799.999", refused}, // The end of 9999 in New York.
		{"DateTime64(9)", "253402214400", refused},
		{"DateTime", "253402214400", refused},
		{"Date", "253402214400", refused},
		{"Array(DateTime)", "[253402214400]", refused},
		{"Array(DateTime64(3))", "[253402214400]", refused},
		{"Array(DateTime64(3))", "['253402214400']", "['9999-12-31 00:00:00.000']"},
		{"Array(DateTime64(3))", "[100000000000]", "['1973-03-03 09:46:40.000']"},
		{"DateTime64(3)", "1803868200.123", "2027-03-01 02:30:00.123"},
		{"DateTime64(3)", "1803868200123", "2027-03-01 02:30:00.123"},
		{"DateTime64(3)", "946684800000", "2000-01-01 00:00:00.000"},
		{"DateTime64(3)", "32503680000", "3000-01-01 00:00:00.000"},
		{"DateTime64(3)", "-62135596800", "0001-01-01 00:00:00.000"},
	} {
		request := client.Request{Query: "SELECT {p:" + c.typeName + "}", Parameters: map[string]string{"p": c.text}}
		if c.expected == refused {
			if _, err := node.ExecuteWithRetries(t, request); !errcode.Is(err, errcode.BadQueryParameter) {
				t.Errorf("%s as %s: error %v, expected %s", c.text, c.typeName, err, errcode.BadQueryParameter)
			}
		} else if actual := string(node.MustExecuteWithRetries(t, request).Body); actual != c.expected+"\n" {
			t.Errorf("%s as %s: %q, expected %q", c.text, c.typeName, actual, c.expected)
		}
	}
}

func TestComparisonRefusesAmbiguousUnixTime(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (at DateTime64(3), is_less UInt8 DEFAULT at < '253402214400', "+
		"is_member UInt8 DEFAULT at IN ('253402214400')) ORDER BY at TTL toDate(at) + if(at < '32503680000', 20000, 0)",
		"INSERT INTO t (at) VALUES ('2027-03-01 02:30:00.123')")
	for _, condition := range []string{"at < '253402214400'", "toDateTime(at) < '253402214400'", "at IN ('253402214400', '0')"} {
		if _, err := node.ExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM t WHERE " + condition}); !errcode.Is(err, errcode.TypeMismatch) {
			t.Errorf("%s: error %v, expected %s", condition, err, errcode.TypeMismatch)
		}
	}
	// The expressions of a table keep their values.
	expectResult(t, node, "SELECT is_less, is_member FROM t WHERE at > '1803868200' AND at = '1803868200123' AND at IN ('1803868200.123', '0')", "0 0")
}
