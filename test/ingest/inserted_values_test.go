package ingest_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestTypedValueIsStoredExactlyOrRefused(t *testing.T) {
	t.Parallel()
	const typed, refused = "FORMAT CSVWithNamesAndTypes\nx\n", ""
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, c := range []struct{ columnType, source, expected string }{
		{"Float64", typed + "UInt64\n9007199254740993", refused},
		{"Float64", typed + "Decimal128(0)\n9007199254740993", refused},
		{"Array(Float32)", typed + "Array(Int32)\n[16777217]", refused},
		{"Float64", typed + "Int64\n-9007199254740994", "-9007199254740994"},
		{"Float64", "VALUES (9007199254740992 + 1)", refused},
		{"DateTime64(3)", "VALUES (toFloat64(20240131))", refused},
		{"Float32", typed + "Float64\n0.1", "0.1"},
		{"DateTime64(3)", typed + "Int64\n20240131", refused},
		{"DateTime64(3)", typed + "Float64\n20240131", refused},
		{"DateTime64(3)", typed + "Float64\n157766400000", refused},
		{"DateTime64(3)", typed + "Float64\nnan", refused},
		{"DateTime64(3)", typed + "Float64\n1706695200123", "2024-01-31 10:00:00.123"},
		{"DateTime64(3)", typed + "Float64\n946684800000", "2000-01-01 00:00:00.000"},
		{"DateTime64(6)", "SELECT toNullable(1706695200123456.)", "2024-01-31 10:00:00.123456"},
		{"DateTime64(3)", typed + "Float64\n2024", "1970-01-01 00:33:44.000"},
		{"DateTime64(3)", typed + "Float64\n-3.5", "1969-12-31 23:59:56.500"},
		{"DateTime64(3)", typed + "Float64\n1706695200.1239", "2024-01-31 10:00:00.123"},
		{"DateTime64(3)", typed + "Float64\n20240131100000", refused},
		{"DateTime64(3)", typed + "String\n20240131100000.123", "2024-01-31 10:00:00.123"},
		{"DateTime", typed + "String\n202401311000", refused},
		{"DateTime", typed + "String\n2024", refused},
		{"Decimal(9, 2)", "SELECT toDecimal32(9000000, 2) * 2", refused},
		{"Decimal(9, 2)", "VALUES (toDecimal32(9000000, 2) * 2)", refused},
		{"Array(Nullable(Decimal(9, 2)))", "SELECT [toDecimal32(9000000, 2) * 2]", refused},
		{"Decimal(18, 2)", "SELECT toDecimal32(9000000, 2) * 2", "18000000"},
		{"Date32", "SELECT toDate32('2299-12-31') + 9000000", refused},
	} {
		node.Query(t, fmt.Sprintf("CREATE TABLE t%d (x %s) ENGINE = ReplicatedMergeTree ORDER BY tuple()", index, c.columnType))
		_, err := node.ExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("INSERT INTO t%d %s", index, c.source), Token: "first"})
		isRefused := err != nil && strings.Contains(err.Error(), "row 1, column ")
		if actual := node.Query(t, fmt.Sprintf("SELECT x FROM t%d", index)); actual != c.expected || isRefused != (c.expected == refused) {
			t.Errorf("%q into %s: value %q and error %v, expected %q", c.source, c.columnType, actual, err, c.expected)
		}
	}
}

func TestFallbackTokenOutlastsWindow(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE TABLE t (n UInt8, old UInt8) ENGINE = ReplicatedMergeTree ORDER BY n SETTINGS replicated_deduplication_window = 1")
	for index, step := range []struct {
		command, token, row, expectedCount string
	}{
		{"", "a", `{"n":1}`, "1"},
		{"", "b", `{"n":1}`, "1"}, // Within the window, the content decides.
		{"", "a", `{"n":2}`, "2"}, // A token never hides other rows.
		{"", "a", `{"n":1}`, "2"}, // A retry after the window.
		{"", "c", `{"n":1}`, "3"}, // The second generation of the content.
		{"", "d", `{"n":3,"old":4,"new":5}`, "4"},
		{"", "c", `{"n":1}`, "4"},
		{"ADD COLUMN new UInt8", "e", `{"n":3,"old":4,"new":5}`, "4"},
		{"DROP COLUMN old", "f", `{"n":3,"old":4,"new":5}`, "4"},
		{"", "g", `{"n":6}`, "5"},
		{"", "d", `{"n":3,"old":4,"new":5}`, "5"},
	} {
		if step.command != "" {
			node.Query(t, "ALTER TABLE t "+step.command)
		}
		node.MustExecuteWithRetries(t, client.Request{
			Query: "INSERT INTO t FORMAT JSONEachRow", Data: []byte(step.row), Settings: map[string]string{"insert_fallback_token": step.token},
		})
		if actual := node.Query(t, "SELECT count() FROM t"); actual != step.expectedCount {
			t.Fatalf("step %d, %+v: %s rows", index, step, actual)
		}
	}
}

func TestFallbackTokenCoversVolatileValues(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for _, engine := range []string{"MergeTree", "ReplicatedMergeTree"} {
		node.Query(t, fmt.Sprintf("CREATE TABLE %s (n UInt8, id UUID) ENGINE = %[1]s ORDER BY n", engine))
		for _, token := range []string{"a", "a", "a", "b"} {
			node.MustExecuteWithRetries(t, client.Request{
				Query: "INSERT INTO " + engine + " VALUES", Data: []byte("(1, generateUUIDv4())"), Settings: map[string]string{"insert_fallback_token": token},
			})
		}
		if actual := node.Query(t, "SELECT count() FROM "+engine); actual != "2" {
			t.Errorf("%s: %s rows, expected one for each of 2 tokens", engine, actual)
		}
	}
}
