package ingest_test

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestValuesOfSkippedFieldsIdentifyInsert(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const json, csv, tsv, compact = "FORMAT JSONEachRow\n", "FORMAT CSVWithNames\n", "FORMAT TSVWithNames\n", "FORMAT JSONCompactEachRowWithNames\n"
	const longRowCount = 70_000 // More than a batch, and than a read buffer.
	encodeNative := func(columns string) string {
		return "FORMAT Native\n" + string(node.MustExecuteWithRetries(t, client.Request{Query: "SELECT " + columns, Format: "Native"}).Body)
	}
	// Each element is one insert in several encodings.
	inserts := [][]string{
		{json + `{"a":1}`, encodeNative("1 AS a")},
		{encodeNative("1 AS a, 2 AS u")},
		{json + `{"a":1,"u":2}`, json + `{ "u" : 2, "a" : 1 }`, compact + `["u","a"] [2,1]`},
		{json + `{"a":1,"u":3}`},
		{json + `{"a":1,"v":3}`},
		{json + `{"a":1,"u":{"x":"/","y":[1,2]},"v":null}`, json + `[{"v":null,"u":{"y":[1, 2],"\u0078":"\/"},"a":1}]`},
		{json + `{"a":1,"u":{"x":"/","y":[2,1]},"v":null}`},
		{json + `{"a":1,"u":2} {"a":1}`},
		{json + `{"a":1} {"a":1,"u":2}`},
		{json + `{"a":1,"A":2}`, json + `{"A":2,"a":1}`},
		{json + `{"a":1,"A":3,"u":1}`},
		{json + `{"a":1,"A":4,"u":1}`},
		{json + `{"t":{"x":1}}`},
		{json + `{"t":{"x":1,"u":1}}`, json + `{"t":{"u":1,"x":1}}`},
		{json + `{"t":{"x":1,"u":2}}`},
		{json + `{"t":{"x":1,"X":2}}`},
		{json + `{"d":{"x":1,"u":1}}`, json + `{"d.u":1,"d.x":1}`},
		{json + `{"d":{"x":1,"u":2}}`},
		{json + `{"a":1,"d":1,"u":1}`},
		{json + `{"a":1,"d":2,"u":1}`},
		{"(a) " + json + `{"a":1,"u":4}`, "(a) " + json + `{"u":4,"a":1}`},
		{csv + "a,u,v\n1,x,y\n", csv + "v,a,u\r\n\"y\",1,x\r\n", tsv + "u\tv\ta\nx\t\\x79\t1\n", json + `{"a":1,"u":"x","v":"y"}`},
		{csv + "a,u,v\n1,y,x\n"},
		{csv + "a,u,v\n1,xy,\n"},
		{csv + "a,u\n" + strings.Repeat("1,xyz\n", longRowCount), json + strings.Repeat(`{"u":"xyz","a":1}`, longRowCount)},
	}
	checkInserts := func(inserts [][]string) {
		for _, encodings := range inserts {
			for index, encoding := range encodings {
				clause, data, _ := strings.Cut(encoding, "\n")
				if result := node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t " + clause, Data: []byte(data)}); result.Duplicate != (index > 0) {
					t.Errorf("%.100q: duplicate %t, expected %t", encoding, result.Duplicate, index > 0)
				}
			}
		}
	}
	const definition = "(a UInt8, t Tuple(x UInt8), `d.x` UInt8, dropped UInt8) ORDER BY a"
	replaceTable(t, node, definition)
	checkInserts(inserts)

	replaceTable(t, node, definition)
	node.Query(t, "ALTER TABLE t DROP COLUMN dropped")
	for _, value := range []string{"x", "y"} { // The type of the dropped column cannot hold them.
		inserts = append(inserts, []string{csv + "a,u,dropped\n1,1," + value}, []string{json + `{"a":1,"u":1,"dropped":"` + value + `"}`},
			[]string{json + `{"a":1,"u":1,"dropped":1,"dropped":"` + value + `"}`})
	}
	checkInserts(inserts)
}
