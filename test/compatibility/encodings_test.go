package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// encodedColumns has a type and a value for each encoding of a part.
var encodedColumns = [][2]string{
	{"UInt16", "cityHash64(number) % 300"},
	{"UInt64", "number"},
	{"UInt64", "cityHash64(number)"},
	{"Int8", "toInt16(number % 200) - 100"},
	{"Int64", "(toInt64(cityHash64(number) % 5000) - 2500) * 1000"},
	{"Float32", "cityHash64(number) % 10000 / 100"},
	{"Float64", "if(number % 9001 = 0, nan, number / 7)"},
	{"Decimal(38, 4)", "cityHash64(number) % 1000000"},
	{"DateTime('UTC')", "1800000000 + intDiv(number, 50)"},
	{"Nullable(UInt32)", "if(number % 3 = 0, NULL, number)"},
	{"LowCardinality(String)", "concat('label ', toString(number % 7 + intDiv(number, 10000)))"},
	{"Nullable(String)", "if(number % 5 = 0, NULL, toString(number % 1000))"},
	{"String", "concat('https://example.org/é/', toString(cityHash64(number) % 20000), if(number % 501 = 0, unhex('FF00'), ''))"},
	{"String", "repeat(toString(number), if(number % 997 = 0, 20000, number % 4))"},
	{"Array(UInt32)", "range(number % 7)"},
	{"Map(String, String)", "map('key', toString(number % 400))"},
}

// Each build reads, repeats and merges what the other has written. A merge has enough rows for several tiles.
func TestBuildsReadAndMergeEachOthersParts(t *testing.T) {
	t.Parallel()
	const insertRows = 20_000
	var definitions, values []string
	for index, encoded := range encodedColumns {
		definitions = append(definitions, fmt.Sprintf("c%d %s", index, encoded[0]))
		values = append(values, fmt.Sprintf("CAST(%s AS %s) AS c%d", encoded[1], encoded[0], index))
	}
	released, current := clustertest.GetReleasedBinary(t), clustertest.GetBinary(t)
	cluster := clustertest.Start(t, localcluster.Options{Binary: released})
	execute := func(query string, data []byte) []byte {
		return cluster.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: query, Data: data}).Body
	}
	generateRows := func(start, count int, format string) []byte {
		return execute(fmt.Sprintf("SELECT %s FROM numbers(%d, %d) ORDER BY c0, c1 FORMAT %s", strings.Join(values, ", "), start, count, format), nil)
	}
	execute("CREATE TABLE t ("+strings.Join(definitions, ", ")+") ENGINE = ReplicatedMergeTree ORDER BY (c0, c1)", nil)
	var inserts [][]byte
	var expectedRows []byte
	checkRows := func(stage string) {
		for _, node := range cluster.Nodes {
			node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA t"})
			actualRows := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT * FROM t ORDER BY c0, c1 FORMAT RowBinary"}).Body
			if string(actualRows) != string(expectedRows) {
				t.Fatalf("%d inserts, %s: %s has %d bytes of rows, which differ from the expected %d", len(inserts), stage, node.Name, len(actualRows), len(expectedRows))
			}
		}
	}
	for _, nextBinary := range []string{current, released, current} {
		for range 2 {
			inserts = append(inserts, generateRows(len(inserts)*insertRows, insertRows, "Native"))
		}
		for index, data := range inserts { // The earlier ones are repeats without a token.
			execute("INSERT INTO t FORMAT Native", data)
			if index == len(inserts)-2 {
				execute("OPTIMIZE TABLE t FINAL", nil) // The last insert stays unmerged for the next build.
			}
		}
		expectedRows = generateRows(0, len(inserts)*insertRows, "RowBinary")
		checkRows("before the restart")
		for _, node := range cluster.Nodes {
			node.Command[0] = nextBinary
			require.NoError(t, node.Restart(t.Context()))
		}
		checkRows("after the restart")
	}
}
