package format

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func checkRows(t *testing.T, c readCase) {
	t.Helper()
	if actual, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowBytes); err != nil || actual != c.expected {
		t.Errorf("%s %.80q into (%s): %s, error %v, expected %s", c.format, c.input, c.fields, actual, err, c.expected)
	}
}

func TestValuesAreReadAsWritten(t *testing.T) {
	for _, c := range []readCase{
		{"CSV", "t DateTime64(3)", "20240131100000.123\n946684800000\n", "'2024-01-31 10:00:00.123';'2000-01-01 00:00:00.000'"},
		{"JSONEachRow", "d Date", `{"d":19753.0} {"d":1.9753e4} {"d":1706695200.0}`, "'2024-01-31';'2024-01-31';'2024-01-31'"},
		{"Values", "d Date32, a Array(Date)", "(-1.0, [19753.0])", "'1969-12-31',['2024-01-31']"},
		{"CSV", "enabled Bool, name String", "enabled,name\nfalse,a\n", "false,'a'"},
		{"CSV", "y Bool, n Bool", "n,y\ntrue,false\n", "false,true"},
		{"CSV", "a String, b String", "\r\nb,a\r\nx,y\r\n", "'y','x'"},
		{"JSONCompact", "a UInt8, b UInt8", `{"columns":["b","a"],"index":[0],"data":[[9,3]]}`, "3,9"},
		{"JSON", "rows UInt8", `{"status":"ok","data":[{"rows":7}],"rows":1}`, "7"},
		{"CSV", "t DateTime64(3)", "18991230000000.500\n", "'1899-12-30 00:00:00.500'"},
		{"CSV", "nan Float64", "nan\n1\n", "nan;1"},
		{"CSV", "i UInt8, t Tuple(a UInt8, b Tuple(c String))", "1,,\n2,3,\n4,,\"\"\n", "1,?;2,(3,(''));4,(0,(''))"},
	} {
		checkRows(t, c)
	}
}

func TestAmbiguousValuesAreRefused(t *testing.T) {
	for _, c := range []readCase{
		{"CSV", "id UInt64", "1,200\n2,300\n", "row 1, column id: expected 1 fields"},
		{"TSV", "url String", "1\tx\n", "row 1, column url: expected 1 fields"},
		{"CSV", "t DateTime64(3)", "20240231100000\n", "ambiguous"},
		{"CSV", "t DateTime64(3)", "20240131100000123\n", "ambiguous"},
		{"CSV", "t DateTime64(6)", "20240131100000123456\n", "ambiguous"},
		{"Values", "s String", "(18446744073709551617)", "row 1, column s: the integer"},
		{"CSV", "t DateTime", "199912311000\n", "ambiguous"},
		{"CSV", "t DateTime", "202401311000.0\n", "ambiguous"},
		{"JSONEachRow", "t DateTime64(3)", `{"t":20240131100000}`, "ambiguous"},
		{"JSONEachRow", "geo Tuple(Float64, Float64)", `{"geo":{"lat":52.5,"lon":13.4}}`, "row 1, column geo: unknown tuple field"},
		{"JSON", "id UInt8", `{"id":1,"data":[{"id":7}]}`, "a document or a row"},
		{"JSON", "id UInt8", `{"data":[],"id":1}`, "a document or a row"},
		{"JSONCompact", "a UInt8, b UInt8", `{"data":[[9,3]],"columns":["b","a"]}`, `must precede "data"`},
		{"JSONEachRow", "d Date", `{"d":19753.5}`, "whole count of days"},
	} {
		_, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowBytes)
		checkRejected(t, c.input, err, c.expected)
	}
}

func TestSkippedInputCanExceedOneBatch(t *testing.T) {
	padding := strings.Repeat(strings.Repeat(" ", 1023)+"\n", 2*maxBatchBytes/1024+1)
	checkRows(t, readCase{"CSV", "a UInt8, b UInt8", "1,2\n" + padding + "3,4\n", "1,2;3,4"})
	checkRows(t, readCase{"Values", "a UInt8", padding + "(1)", "1"})
}

// convertValues returns rows, which are in the format Values, in the named format.
func convertValues(t *testing.T, formatName, fields, rows string) []byte {
	options := makeCaseOptions(t, fields)
	block := column.NewBlock(options.Fields)
	require.NoError(t, visitBatches("Values", []byte(rows), options, windowBytes, func(batch *Batch) {
		block.AppendRange(batch.Block, 0, batch.Block.RowCount)
	}))
	return encodeBlocks(t, formatName, options.Fields, block)
}

func TestTuplesFillDottedColumns(t *testing.T) {
	for _, name := range []string{"Parquet", "Native"} {
		input := string(convertValues(t, name,
			"id UInt8, Geo Tuple(country String, unknown UInt8, city Tuple(zone Int32)), tags Array(Tuple(k String, v Int32)), plain String",
			"(1, ('PT', 0, (7)), [('a', 1), ('b', 2)], 'x'), (2, ('ES', 0, (8)), [], 'y')"))
		checkRows(t, readCase{name, "id UInt8, geo__country String, geo__city__zone Int32, tags__k Array(String), tags__v Array(Int32), plain__a String",
			input, "1,'PT',7,['a','b'],[1,2],?;2,'ES',8,[],[],?"})
	}
}

func TestConcatenatedParquetFilesAreRefused(t *testing.T) {
	var files [][]byte
	for _, rows := range []string{"", "(1),(2),(3)", "(4),(5),(6)", strings.Repeat("(7),(123456789)", 100)} {
		files = append(files, convertValues(t, "Parquet", "id UInt64", rows))
	}
	for _, first := range files {
		for _, second := range files {
			_, err := describeRows("Parquet", slices.Concat(first, second), makeCaseOptions(t, "id UInt64"), windowBytes)
			checkRejected(t, "two files", err, "several concatenated files")
		}
	}
}

func TestParquetTimeKeepsItsUnit(t *testing.T) {
	type row struct {
		Milliseconds int32  `parquet:"a,time(millisecond)"`
		Microseconds int64  `parquet:"b,time(microsecond)"`
		Text         string `parquet:"text,plain"`
	}
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, []row{{37_230_000, 37_230_000_000, "PAR1PAR1"}}))
	checkRows(t, readCase{"Parquet", "a DateTime64(3), b DateTime64(6)", file.String(), "'1970-01-01 10:20:30.000','1970-01-01 10:20:30.000000'"})
	checkRows(t, readCase{"Parquet", "a Int64, b Int64, text String", file.String(), "37230000,37230000000,'PAR1PAR1'"})
	checkRows(t, readCase{"Parquet", "a String, b Nullable(String)", file.String(), "'1970-01-01 10:20:30.000','1970-01-01 10:20:30.000000'"})
}

func TestValuesOfColumnsAreNotSkipped(t *testing.T) {
	cases := []readCase{
		{"JSONCompact", "id UInt8, cost UInt8", `{"columns":["id","cots"],"data":[[1,5]]}`, `the unknown name "cots"`},
		{"JSONEachRow", "id UInt8, tags__k Array(String)", `{"id":1,"tags":[ {"k":"a"}]}`, `"tags" is an array of objects`},
	}
	for _, name := range []string{"Parquet", "Native"} {
		input := string(convertValues(t, name, "id UInt8, geo Map(String, String)", "(1, {'country':'PT'})"))
		cases = append(cases, readCase{name, "id UInt8, geo__country String", input, "cannot fill column geo.country"})
	}
	for _, name := range []string{"Parquet", "Native", "JSONEachRow", "TSVWithNames", "RowBinaryWithNamesAndTypes"} {
		input := string(convertValues(t, name, "id UInt8, geo__country String", "(1, 'PT')"))
		cases = append(cases, readCase{name, "id UInt8, geo Tuple(country String)", input, `"geo.country" is a field of a Tuple column`})
		checkRows(t, readCase{name, "id UInt8, geo Tuple(zone String)", input, "1,?"})
	}
	for _, c := range cases {
		_, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowBytes)
		checkRejected(t, c.format, err, c.expected)
	}
	checkRows(t, readCase{"TSVWithNames", "geo Tuple(zone UInt8)", "geo.zone\tgeo\n7\t(7)\n", "(7)"})
	checkRows(t, readCase{"JSONCompact", "id UInt8", `{"columns":["note","id"],"data":[[5,1]]}`, "1"})
}
