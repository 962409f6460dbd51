package ingest_test

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go/proto"
	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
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
		{json + `{"a":1,"u":-2.5,"v":true,"w":null}`, csv + "a,u,v,w\n1,-2.5,true,\\N\n", tsv + "a\tu\tv\tw\n1\t-2.5\ttrue\t\\N\n"},
		{json + `{"a":1,"u":-2.5,"v":true,"w":"null"}`},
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
	const definition = "(a UInt8, t Tuple(x UInt8), `d.x` UInt8, dropped UInt8) ENGINE = ReplicatedMergeTree ORDER BY a"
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

// encodeRowGroups returns a Parquet file.
func encodeRowGroups[Row any](t *testing.T, groups ...[]Row) []byte {
	t.Helper()
	var file bytes.Buffer
	writer := parquet.NewGenericWriter[Row](&file)
	for _, group := range groups {
		_, err := writer.Write(group)
		require.NoError(t, err)
		require.NoError(t, writer.Flush())
	}
	require.NoError(t, writer.Close())
	return file.Bytes()
}

func TestValuesOfSkippedBinaryColumnsIdentifyInsert(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	replaceTable(t, node, "(a UInt8) ORDER BY a")
	checkInsert := func(description, clause string, data []byte, expectedDuplicate bool) {
		if result := node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t " + clause, Data: data}); result.Duplicate != expectedDuplicate {
			t.Errorf("%s of %s: duplicate %t, expected %t", clause, description, result.Duplicate, expectedDuplicate)
		}
	}
	// Each element is one insert in several encodings.
	for insertIndex, encodings := range [][]string{
		{"1 AS a"},
		{"1 AS a, 2 AS u, 3 AS v", "3 AS v, toNullable(2) AS u, 1 AS a"},
		{"1 AS a, 3 AS u, 2 AS v"},
		{"1 AS a, 255 AS u"},
		{"1 AS a, -1 AS u"},
		{"1 AS a, -1 AS v"},
		{"1 AS a, if(number = 0, NULL, 0) AS u"},
		{"1 AS a, if(number = 1, NULL, 0) AS u"},
		{"1 AS a, repeat('x', 300) AS u", "1 AS a, toLowCardinality(repeat('x', 300)) AS u"},
		{"1 AS a, repeat('y', 300) AS u"},
		{"1 AS a, [['x'], ['y']] AS u"},
		{"1 AS a, [['x', 'y']] AS u"},
		{"1 AS a, map('x', 1, 'y', 2) AS u", "1 AS a, map('y', 2, 'x', 1) AS u"},
		{"1 AS a, map('x', 2, 'y', 1) AS u"},
	} {
		isRepeat := false
		for _, columns := range encodings {
			for formatIndex, formatName := range []string{"Native", "RowBinaryWithNamesAndTypes", "Parquet"} {
				data := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT " + columns + " FROM numbers(2)", Format: formatName}).Body
				checkInsert(columns, []string{"(a)", ""}[(insertIndex+formatIndex)%2]+" FORMAT "+formatName, data, isRepeat)
				isRepeat = true
			}
		}
	}
	type row struct {
		A int32   `parquet:"a"`
		U *string `parquet:"u,dict"`
	}
	rows := []row{{A: 2}, {A: 2, U: new(strings.Repeat("x", 300))}}
	checkInsert("one row group", "FORMAT Parquet", encodeRowGroups(t, rows), false)
	checkInsert("two row groups", "FORMAT Parquet", encodeRowGroups(t, rows[:1], rows[1:]), true)
	for index, formatName := range []string{"Native", "RowBinaryWithNamesAndTypes", "Parquet"} {
		const query = "SELECT 1 AS a, number, toString(number) AS u FROM numbers(70000) ORDER BY number"
		checkInsert("several batches", "FORMAT "+formatName, node.MustExecuteWithRetries(t, client.Request{Query: query, Format: formatName}).Body, index > 0)
	}

	replaceTable(t, node, "(a UInt8) ORDER BY a")
	for _, value := range []uint8{1, 2, 1} {
		insertNativeBlock(t, node, proto.Input{{Name: "a", Data: proto.ColUInt8{1}}, {Name: "u", Data: proto.ColUInt8{value}}})
	}
	checkRowCount(t, node, "the native protocol", 2)
}

// wideDecimalRow has a column that no vector holds, unless all its values in a row group are small.
type wideDecimalRow struct {
	A int32    `parquet:"a"`
	U [32]byte `parquet:"u,decimal(0:76)"`
}

var wideDecimalRows = []wideDecimalRow{{A: 1, U: [32]byte{31: 1}}, {A: 1, U: [32]byte{1}}, {A: 1, U: [32]byte{2}}}

func TestPhysicalValuesOfSkippedParquetColumnIdentifyInsert(t *testing.T) {
	t.Parallel()
	node, rows := clustertest.Start(t, localcluster.Options{}).Nodes[0], wideDecimalRows
	for _, target := range []string{"t", "t (a)"} {
		replaceTable(t, node, "(a UInt8) ORDER BY a")
		for _, file := range [][]byte{encodeRowGroups(t, rows), encodeRowGroups(t, rows), encodeRowGroups(t, rows[:1], rows[1:]), encodeRowGroups(t, rows[:2], rows[2:])} {
			node.Insert(t, target, "Parquet", "", file)
		}
		checkRowCount(t, node, "retries with other row groups into "+target, 3)
		for index := range rows {
			node.Insert(t, target, "Parquet", "", encodeRowGroups(t, rows[index:index+1]))
		}
		node.Query(t, "INSERT INTO t (a) VALUES (1)")
		checkRowCount(t, node, "other skipped values into "+target, 7)
	}

	damaged := encodeRowGroups(t, rows[1:2])
	file, err := parquet.OpenFile(bytes.NewReader(damaged), int64(len(damaged)))
	require.NoError(t, err)
	copy(damaged[file.Metadata().RowGroups[0].Columns[1].MetaData.DataPageOffset:], "\xff\xff\xff\xff")
	checkRefusal(t, node, client.Request{Query: "INSERT INTO t FORMAT Parquet", Data: damaged}, errcode.IncorrectData, "insert_deduplication_token")
	node.Insert(t, "t", "Parquet", "token", damaged)
}

// An unquoted empty CSV field is an absent value, and an empty TSV field is a string, as in a column of the table.
func TestAbsentAndEmptySkippedFieldsAreDistinct(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(a UInt8) ORDER BY a")
	node.Insert(t, "t", "CSVWithNames", "", []byte("a,u\n1,\n"))
	node.Insert(t, "t", "CSVWithNames", "", []byte("u,a\n,1\n"))
	checkRowCount(t, node, "an absent value", 1)
	node.Insert(t, "t", "TSVWithNames", "", []byte("a\tu\n1\t\n"))
	node.Insert(t, "t", "CSVWithNames", "", []byte("a,u\n1,\"\"\n"))
	checkRowCount(t, node, "an empty string in two formats", 2)
}

func TestTooManySkippedNativeColumnsNeedToken(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	encodeInTwoColumnOrders := func(skippedCount int) (bodies [][]byte) {
		input := proto.Input{{Name: "a", Data: proto.ColUInt8{1}}}
		for index := range skippedCount {
			input = append(input, proto.InputColumn{Name: strings.Repeat("u", 250) + strconv.Itoa(index), Data: proto.ColUInt8{1}})
		}
		for range 2 {
			var buffer proto.Buffer
			require.NoError(t, proto.Block{Columns: len(input), Rows: 1}.EncodeRawBlock(&buffer, 0, input))
			bodies = append(bodies, buffer.Buf)
			slices.Reverse(input)
		}
		return bodies
	}
	replaceTable(t, node, "(a UInt8) ORDER BY a")
	for _, body := range encodeInTwoColumnOrders(100) {
		node.Insert(t, "t", "Native", "", body)
	}
	checkRowCount(t, node, "100 skipped columns", 1)
	for _, body := range encodeInTwoColumnOrders(9_000) { // With their names, the state of these columns exceeds 4 MiB.
		if _, err := node.ExecuteWithRetries(t, client.Request{Query: "INSERT INTO t FORMAT Native", Data: body}); !errcode.Is(err, errcode.BadArguments) {
			t.Errorf("error %v, expected code %d", err, errcode.BadArguments)
		}
		node.Insert(t, "t", "Native", "token", body)
	}
	checkRowCount(t, node, "9,000 skipped columns", 2)
}
