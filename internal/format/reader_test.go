package format

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// readCase gives the result of describeRows, or a part of the error message.
type readCase struct {
	format, fields, input, expected string
}

const (
	sampleFields = "user_id UInt8, name String, at DateTime"
	logFields    = "level String, at Date, message String"
	sampleRows   = "1,'a','2024-01-31 10:00:00';2,'b','2024-02-01 00:00:00'"
)

var acceptedCases = []readCase{
	{"CSV", sampleFields, "1,a,2024-01-31 10:00:00\n2,b,2024-02-01", sampleRows},
	{"CSV", sampleFields, "\ufeff1,\"a\",\"2024-01-31 10:00:00\"\r\n\r\n2,b,2024-02-01\r\n\r\n", sampleRows},
	{"CSV", sampleFields, "1,a,2024-01-31T12:00:00+02:00\r2,b,1706745600\r", sampleRows},
	{"CSV", sampleFields, " 1 , \"a\" , 1706695200000 \n,,\n2.0,\tb,\"Feb 1, 2024\",\n", sampleRows},
	{"CSV", sampleFields, "1;a;31.01.2024 10:00\n2;b;01.02.2024\n", sampleRows},
	{"CSV", sampleFields, "sep=|\n1|a|2024-01-31T10:00:00Z\n2|b|20240201\n", sampleRows},
	{"CSV", sampleFields, "name,AT,User ID\na,2024-01-31 10:00:00,1\nname,AT,User ID\nb,2024-02-01,2\n", sampleRows},
	{"CSV", sampleFields, "user_id,name,at\nUInt8,String,DateTime\n1,a,2024-01-31 10:00:00\n2,b,2024-02-01\n", sampleRows},
	{"CSVWithNames", sampleFields, "Report;;\n\nat;name;note;user_id\n2024-01-31 10:00:00;a;x;1\n2024-02-01;b;;2\n", sampleRows},
	{"CSVWithNames", sampleFields, "name\n\"x\ny \"\"z\"\"\"\n", `?,'x\ny "z"',?`},
	{"CSVWithNames", sampleFields, "\xff\xfen\x00a\x00m\x00e\x00\n\x00\xe9\x00", "?,'é',?"},
	{"CSVWithNames", sampleFields, "user_id,name,at\n", ""},
	{"CSVWithNames", sampleFields, "", ""},
	{"CSV", sampleFields, "1,,\n\\N,\"\",NULL\n3,\"\\N\",\\N", `1,?,?;?,'',?;3,'\\N',?`},
	{"CSV", "a String, b Nullable(String)", ",\nNULL,\\N\n", "?,?;'NULL',NULL"},
	{"CSV", "a Nullable(Int32), b Float64", "a;b\nNA;1,5\n-1 234;1.234,5\n", "NULL,1.5;-1234,1234.5"},
	{"CSV", "a Array(String), b Map(String, UInt8)", `"[""x"",""\u00e9""]","{'k': 1}"`, "['x','é'],{'k':1}"},
	{"CSV", "a UInt8, t Tuple(x UInt8, y String)", "1,2,z\n", "1,(2,'z')"},
	{"CSVWithNames", "a UInt8, t Tuple(x UInt8, y String)", "t,a\n\"(2,'z')\",1\n", "1,(2,'z')"},
	{"CSVWithNames", "a UInt8, t Tuple(x UInt8, y String)", "t.y,a\nz,1\n", "1,(0,'z')"},
	{"CSVWithNames", "a UInt8, A UInt8", "A,a\n1,2\n", "2,1"},
	{"CSVWithNamesAndTypes", "a UInt8, b String", "a,b\nNullable(Int64),String\n\\N,x\n7,y\n", "?,'x';7,'y'"},
	{"TSV", sampleFields, "1\ta\t2024-01-31 10:00:00\r\n\n2\tb\t\"2024-02-01\"\r\n", sampleRows},
	{"TSV", sampleFields, "user_id,name,at\n1,a,2024-01-31 10:00:00\n2,b,2024-02-01\n", sampleRows},
	{"TSV", "s String", "a\\tb\\\nc\\x41\\q\n\n\"q\"\n S \nx,y", `'a\tb\ncA\\q';'';'"q"';' S ';'x,y'`},
	{"TSV", logFields, "a\t2027-01-08\tb\nc\t2027-01-08\tid, level, message\n", "'a','2027-01-08','b';'c','2027-01-08','id, level, message'"},
	{"CSV", logFields, "a,2027-01-08,at|level|message\n", "'a','2027-01-08','at|level|message'"},
	{"CSV", logFields, "a,,\nmessage,,level\n", "'a',?,?;'message',?,'level'"},
	{"CSV", logFields, "Report,,\n,,\nmessage,at,level\na,2027-01-08,b\n", "'b','2027-01-08','a'"},
	{"CSV", logFields, "Report, January\nmessage;at;level\na;2027-01-08;b\n", "'b','2027-01-08','a'"},
	{"CSVWithNames", logFields, "message\na\nat|level\n", "?,?,'a';?,?,'at|level'"},
	{"CSVWithNames", logFields, "Message\na\nat|level\n", "?,?,'a';?,?,'at|level'"},
	{"CSVWithNames", logFields, "Message,\nlevel,message\na,b\n", "'a',?,'b'"},
	{"CSV", "a String, b String", "b,a\nx,y\n", "'y','x'"},
	{"CSVWithNames", "a Nullable(UInt8)", "a\r\n1\r\n\r\n2\r\n", "1;?;2"},
	{"CSV", "a String", "\nx\n\ny\n", "?;'x';?;'y'"},
	{"CSV", "a UInt8", "1\n\n2\n", "1;2"},
	{"JSONCompact", "a UInt8, b UInt8", `{"data":[[1,2]],"meta":[{"name":"a"},{"name":"b"}]}`, "1,2"},
	{"CSV", "a String, b String", "B,A\nx,y\n", "'B','A';'x','y'"},
	{"TSV", "a String, b String", "x\ry\tz\n", `'x\ry','z'`},
	{"TSV", "a String, b String", "w\tx\ry\tz", `'w','x';'y','z'`},
	{"JSONEachRow", sampleFields, `{"User-ID":"x","user_id":1} {"User-ID":2} {"user_id":3,"USER_ID":4,"User-ID":5}`, "1,?,?;2,?,?;3,?,?"},
	{"JSONEachRow", "t Tuple(a UInt8, b UInt8)", `{"t":{"A":"x","a":1,"B":2}} {"t":{}}`, "(1,2);(0,0)"},
	{"JSONEachRow", "a Int8, b Array(UInt8), d Decimal(9, 2)", `{"a":"","b":[""],"d":""}`, "0,[0],0"},
	{"JSONEachRow", "t DateTime, d Date", `{"t":"0001-01-01T00:00:00Z","d":"0001-01-01"}`, "'1970-01-01 00:00:00','1970-01-01'"},
	{"TSVRaw", "s String, n Nullable(UInt8)", "a\\tb\t\\N\n", `'a\\tb',NULL`},
	{"TSV", "e Enum8('on' = 1, 'off' = 2), b Bool, d Decimal(5, 2)", "OFF\tYes\t1.239\n1\t0\t-1e2\n", "'off',true,1.23;'on',false,-100"},
	{"JSONEachRow", sampleFields, `{"user_id":1,"name":"a","at":"2024-01-31 10:00:00"}{"at":1706745600, "x":[{"y":null}], "Name" : "\u0062","user_id":"2"}`, sampleRows},
	{"JSONEachRow", sampleFields, "\ufeff[\n {\"user_id\": 1},\r\n {}, {\"user_id\":null,\"name\":{\"a\":[1]}}\n]\n", `1,?,?;?,?,?;?,'{"a":[1]}',?`},
	{"JSONEachRow", "s String", `{"s":"\ud83d\ude00\/\ud83d"} {"s":1.50} {"s":true}`, "'😀/\ufffd';'1.50';'true'"},
	{"JSONEachRow", "a UInt8, b UInt8", `{"a":1,"b":2} {"b":3,"a":4} {"a": 5,"b":true} {"a":1e2}`, "1,2;4,3;5,1;100,?"},
	{"JSONEachRow", "d Date, t DateTime64(3)", `{"d":1,"t":1500} {"d":"2024-01-31T23:00:00Z","t":1706695200.5} {"t":1706695200}`,
		"'1970-01-02','1970-01-01 00:00:01.500';'2024-01-31','2024-01-31 10:00:00.500';?,'2024-01-31 10:00:00.000'"},
	{"JSONEachRow", "t Tuple(x UInt8, y Array(UInt8)), m Map(UInt8, Nullable(String))", `{"t":{"y":[1,null]},"m":{"1":null}} {"t":[1,"[2]"]}`, "(0,[1,0]),{1:NULL};(1,[2]),?"},
	{"JSONEachRow", "n__a UInt8, n__b__c String", `{"n":{"a":1,"b":{"c":"x"},"z":0}} {"n.a":2}`, "1,'x';2,?"},
	{"JSONCompactEachRow", sampleFields, `[1,"a","2024-01-31 10:00:00"],[2, "b", 1706745600]`, sampleRows},
	{"JSONCompactEachRowWithNames", sampleFields, `["name","x"]` + "\n" + `["a",{}]`, "?,'a',?"},
	{"JSON", sampleFields, `{"data":[{"user_id":1},{"name":"b"}],"rows":2}`, "1,?,?;?,'b',?"},
	{"JSON", sampleFields, `{"user_id":1} {"name":"b"}`, "1,?,?;?,'b',?"},
	{"JSON", sampleFields, `[{"user_id":1}]`, "1,?,?"},
	{"JSONCompact", sampleFields, `{"meta":[{"name":"name","type":"String"}],"data":[["a"]]}`, "?,'a',?"},
	{"Values", sampleFields, "(1,'a','2024-01-31 10:00:00'), -- comment\n( 2 /* ) */, 'b' , 1706745600,);\n", sampleRows},
	{"Values", sampleFields, `(NULL,'it''s \'\n',default)(f(1, ')'),g([1,2]),0)`, `?,'it\'s \'\n',?;9,'8','1970-01-01 00:00:00'`},
	{"Values", "a Array(Nullable(UInt8)), t Tuple(String, Date), u UUID", "([1, null], ('x', '2024-01-31'), '00112233445566778899AABBCCDDEEFF')",
		"[1,NULL],('x','2024-01-31'),'00112233-4455-6677-8899-aabbccddeeff'"},
	{"RowBinaryWithDefaults", "a UInt8, b Nullable(String)", "\x00\x07\x00\x00\x01x\x01\x00\x01\x01\x01", "7,'x';?,NULL;?,?"},
	{"RowBinaryWithNamesAndTypes", "a UInt8", "\x02\x01x\x01A\x0dArray(String)\x06UInt16\x01\x01z\x07\x00", "7"},
	{"Native", "a UInt8", "\x02\x02\x01x\x05UInt8\x01\x02\x01A\x0fNullable(UInt8)\x01\x00\x09\x07", "?;7"},
}

var rejectedCases = []readCase{
	{"CSV", sampleFields, "1,a,0\n256,b,0\n", `row 2, column user_id: cannot parse "256" as UInt8: the value is out of range`},
	{"CSV", sampleFields, "-1,a,0\n", "row 1, column user_id"},
	{"CSV", sampleFields, "1.5,a,0\n", "expected an integer"},
	{"CSV", sampleFields, "1,a,0\n2,b", "row 2, column at: the line has 2 fields"},
	{"CSV", sampleFields, "1,a,0,x\n", "row 1, column at: expected 3 fields"},
	{"CSV", sampleFields, "1,\"a,0\n", "row 1, column name: the data is truncated"},
	{"CSV", sampleFields, "1,\"a\"b,0\n", "row 1, column name: expected ','"},
	{"CSV", sampleFields, "garbage\n1,a,0\n", "row 1, column user_id"},
	{"CSV", sampleFields, "1,a,2024-02-30 00:00:00\n", "no such date"},
	{"CSV", sampleFields, "1,a,2106-02-07 06:28:16\n", "out of range"},
	{"CSV", sampleFields, "1,a,1969-12-31 23:59:59\n", "out of range"},
	{"CSV", sampleFields, "1,a,01/02/2024\n", "the order of day and month is ambiguous"},
	{"JSONCompact", "a UInt8, b UInt8", `{"data":[[1,2]],"meta":[{"name":"b"},{"name":"a"}]}`, `must precede "data"`},
	{"CSV", sampleFields, "1,a,202401311000\n", "the number is ambiguous"},
	{"CSV", sampleFields, "1,a,45356.5\n", "the number is ambiguous"},
	{"TSV", logFields, "a\tnever\tb\nc\t2027-01-08\tid, level, message\n", "row 1, column at"},
	{"TSV", logFields, "a\nb\t2027-01-08\tc\nlevel, message\n", "row 1, column at"},
	{"CSV", sampleFields, "1,,\nuser_id,name,at\n", "row 2, column user_id"},
	{"JSONEachRow", sampleFields, `{"User-ID":1,"USER_ID":2}`, "the key twice"},
	{"JSONEachRow", sampleFields, `{"at":"0001-01-02T00:00:00Z"}`, "out of range"},
	{"TSV", "a Float32", "1,234\n", "the comma is ambiguous"},
	{"CSV", "a Float32", "1e39\n", "out of range"},
	{"CSV", "a UInt64", "18446744073709551616\n" + strings.Repeat(" ", 30), "out of range"},
	{"CSV", "a Decimal(3, 1)", "100\n", "out of range"},
	{"CSV", "a Bool", "2\n", "expected true or false"},
	{"CSVWithNames", sampleFields, "\nuser_id,name\n1,a\nx,b\n", "line 4, row 2, column user_id"},
	{"CSVWithNames", sampleFields, "1,a,0\n", "header: no column name of the input is a column"},
	{"CSVWithNames", sampleFields, "name,name\na,b\n", "has column name twice"},
	{"CSVWithNamesAndTypes", sampleFields, "user_id,name\n1,a\n", "type of column user_id"},
	{"TSV", "a FixedString(2)", "abc\n", "row 1, column a: cannot parse \"abc\" as FixedString(2): the value has 3 bytes"},
	{"TSV", "a Enum8('x' = 1)", "x\ny\n", "row 2, column a: cannot parse \"y\""},
	{"TSV", "a Array(UInt8)", "[1,300]\n", "out of range"},
	{"TSV", "a IPv4", "1.2.3.256\n", "row 1, column a"},
	{"JSONEachRow", sampleFields, `{"user_id":1} {"user_id":"x"}`, "row 2, column user_id"},
	{"JSONEachRow", sampleFields, `{"user_id":[1]}`, "row 1, column user_id"},
	{"JSONEachRow", sampleFields, `{"user_id":1} {"name":"a`, "row 2, column name: the data is truncated"},
	{"JSONEachRow", sampleFields, `{"user_id":1,"user_id":2}`, "column user_id: the object has the key twice"},
	{"JSONEachRow", sampleFields, `{"user_id":1 "name":"a"}`, "row 1: expected ','"},
	{"JSONEachRow", sampleFields, `{"name":abc}`, "column name: expected a JSON value"},
	{"JSONEachRow", sampleFields, `{"name":"\q"}`, "invalid escape"},
	{"JSONEachRow", sampleFields, `[{"user_id":1},`, "is not closed"},
	{"JSONEachRow", sampleFields, `{"x":1}`, "no column name of the input"},
	{"JSONEachRow", sampleFields, `{"x":` + strings.Repeat("[", 1000), "nesting exceeds"},
	{"JSONCompactEachRow", sampleFields, `[1,"a"]`, "column at: the row has 2 values"},
	{"JSONCompactEachRow", sampleFields, `[1,"a",0,0]`, "more than 3 values"},
	{"JSON", sampleFields, `{"data":[{"user_id":1}]`, "is not closed"},
	{"JSON", sampleFields, `{"data":[{"user_id":1}],"exception":"failed"}`, `the member "exception"`},
	{"Values", sampleFields, "(1,'a',0),(300,'b',0)", "row 2, column user_id"},
	{"Values", sampleFields, "(1,'a')", "column at: the row has 2 values"},
	{"Values", sampleFields, "(1,'a',0,0)", "more than 3 values"},
	{"Values", sampleFields, "(1,'a", "column name: the data is truncated"},
	{"Values", sampleFields, "(1,'a','x')", "row 1, column at"},
	{"Values", sampleFields, "(1,'a',0); DROP TABLE t", "after the semicolon"},
	{"Values", sampleFields, strings.Repeat("(", 1000), "nesting exceeds"},
	{"RowBinary", sampleFields, "\x01\x01a\x00\x00\x00\x00\x02\x01b\x00", "row 2, column at: the data is truncated"},
	{"RowBinary", "s String", "\xff\xff\xff\xff\x0f", "above the limit"},
	{"RowBinary", "a Array(Enum8('x' = 1, 'y' = 3))", "\x01\x01\x00\x02\x03\x02", "row 3, column a: invalid value"},
	{"RowBinary", "a Nullable(UInt8)", "\x02\x01", "flag is 2"},
	{"RowBinary", "a Decimal(2, 0)", "\x64\x00\x00\x00", "outside the range"},
	{"RowBinaryWithNames", "a UInt8", "\x02\x01a\x01x\x01\x01", "cannot skip unknown column"},
	{"Native", "a Bool", "\x01\x01\x01a\x04Bool\x01\x01\x02\x01a\x04Bool\x00\x02", "row 3, column a: invalid value"},
	{"Native", "a UInt16", "\x01\x03\x01a\x06UInt16\x01\x00\x02", "row 2, column a: the data is truncated"},
	{"Native", "a UInt8", "\x01\x01\x01a\x06Int512\x01", "Int512"},
	{"Native", "a UInt8", "\x00\x05", "no column name"},
	{"Parquet", "a UInt8", "PAR1 and no footer", "truncated"},
}

// makeCaseOptions evaluates an expression to its length.
func makeCaseOptions(t testing.TB, fields string) ReaderOptions {
	evaluate := func(text string, valueType *column.Type) (column.Vector, error) {
		vector := column.NewVector(valueType)
		return vector, textvalue.NewParser(valueType, textvalue.Options{})(vector, []byte(strconv.Itoa(len(text))))
	}
	return ReaderOptions{Fields: parseFields(t, fields), SkipUnknownFields: true, EvaluateExpression: evaluate}
}

// listWindowSizes makes a window end at every position of a short input.
func listWindowSizes(input string) []int {
	sizes := []int{windowBytes}
	for size := 1; size <= min(len(input)+1, 200); size++ {
		sizes = append(sizes, size)
	}
	return sizes
}

func TestAcceptedInput(t *testing.T) {
	for _, c := range acceptedCases {
		for _, windowSize := range listWindowSizes(c.input) {
			if actual, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowSize); err != nil || actual != c.expected {
				t.Errorf("%s %q, window %d: %s, error %v, expected %s", c.format, c.input, windowSize, actual, err, c.expected)
				break
			}
		}
	}
}

func checkRejected(t *testing.T, description string, err error, expectedText string) bool {
	t.Helper()
	isRejected := errcode.Is(err, errcode.IncorrectData) && strings.Contains(err.Error(), expectedText)
	if !isRejected {
		t.Errorf("%.200s: error %v, expected code 117 and %q", description, err, expectedText)
	}
	return isRejected
}

func TestRejectedInput(t *testing.T) {
	for _, c := range rejectedCases {
		for _, windowSize := range listWindowSizes(c.input) {
			_, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowSize)
			if !checkRejected(t, fmt.Sprintf("%s, window %d, %q", c.format, windowSize, c.input), err, c.expected) {
				break
			}
		}
	}
}

func TestSkippedCSVLineCanHoldQuotedLineEnd(t *testing.T) {
	const input = "\"two\nlines\",z\nx,y\n"
	options := makeCaseOptions(t, "a String, b String")
	options.SkipFirstCSVLines = 1
	for _, windowSize := range listWindowSizes(input) {
		if actual, err := describeRows("CSV", []byte(input), options, windowSize); actual != "'x','y'" || err != nil {
			t.Fatalf("window %d: rows %s, error %v, expected only the second row", windowSize, actual, err)
		}
	}
}

func TestStrictOptions(t *testing.T) {
	for _, c := range []readCase{
		{"CSVWithNames", sampleFields, "user_id,name,note\n1,a,x\n", `unknown column "note"`},
		{"JSONEachRow", sampleFields, `{"user_id":1,"note":2}`, `row 1: unknown column "note"`},
		{"JSONEachRow", sampleFields, `{"user_id":null}`, "row 1, column user_id: the value is NULL"},
		{"JSONEachRow", "a Array(UInt8)", `{"a":[null]}`, "is not nullable"},
		{"JSONEachRow", sampleFields, `{"Name":"a","name":"b"}`, "the key twice"},
		{"JSONEachRow", "n__k Array(String)", `{"n":null} {"n":[{"k":"x"}]}`, `row 2: unknown column "n"`},
		{"Values", sampleFields, "(1 + 1,'a',0)", "expected a literal"},
	} {
		_, err := describeRows(c.format, []byte(c.input), ReaderOptions{Fields: parseFields(t, c.fields), RejectNulls: true}, windowBytes)
		checkRejected(t, c.input, err, c.expected)
	}
}

func TestTextOptions(t *testing.T) {
	options := ReaderOptions{
		Fields: parseFields(t, "d Date, s String"), CSVDelimiter: ':', SkipFirstCSVLines: 2, DateOrder: textvalue.DateOrderMonthFirst,
	}
	const expected = "'2024-01-02','a,b'"
	if actual, err := describeRows("CSV", []byte("x:y:z\nx\n01/02/2024:a,b\n"), options, windowBytes); err != nil || actual != expected {
		t.Errorf("rows %s, error %v, expected %s", actual, err, expected)
	}
}

func TestHeaderDetectionOptions(t *testing.T) {
	options := ReaderOptions{Fields: parseFields(t, "a String"), CSVHeaderDetection: DetectNoHeader, TSVHeaderDetection: DetectExactHeader}
	for name, expected := range map[string]string{"CSV": "'a';'b'", "TSV": "'b'"} {
		if actual, err := describeRows(name, []byte("a\nb\n"), options, windowBytes); err != nil || actual != expected {
			t.Errorf("%s: rows %s, error %v, expected %s", name, actual, err, expected)
		}
	}
}

// endlessReader repeats one byte.
type endlessReader byte

func (r endlessReader) Read(destination []byte) (int, error) {
	return copy(destination, bytes.Repeat([]byte{byte(r)}, len(destination))), nil
}

func TestOversizedRowIsRefused(t *testing.T) {
	for name, prefix := range map[string]string{"CSV": "1,a,0\n2,\"", "JSONEachRow": `{} {"name":"`} {
		reader, err := NewReader(name, io.MultiReader(strings.NewReader(prefix), endlessReader('x')), makeCaseOptions(t, sampleFields))
		if err == nil {
			_, err = reader.Read()
		}
		checkRejected(t, name, err, "row 2, column name: the row exceeds the limit")
	}
}

func TestInterruptedBodyIsNeverComplete(t *testing.T) {
	block := workload.NewGenerator(1).Generate(makeEventBatch(10))
	for cause, expectedCode := range map[error]errcode.Code{
		io.ErrUnexpectedEOF: errcode.IncorrectData,
		&net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}: errcode.NetworkError,
	} {
		for _, name := range listLosslessFormats() {
			source := io.MultiReader(bytes.NewReader(encodeBlocks(t, name, workload.EventFields, block)), iotest.ErrReader(cause))
			reader, err := NewReader(name, source, ReaderOptions{Fields: workload.EventFields})
			for err == nil {
				_, err = reader.Read()
			}
			if errors.Is(err, io.EOF) || !errcode.Is(err, expectedCode) {
				t.Errorf("%s: error %v, expected code %d", name, err, expectedCode)
			}
		}
	}
}

func TestUnknownFormat(t *testing.T) {
	_, readerErr := NewReader("Pretty", nil, ReaderOptions{})
	_, writerErr := NewWriter("Avro", nil, WriterOptions{})
	if !errcode.Is(readerErr, errcode.UnknownFormat) || !errcode.Is(writerErr, errcode.UnknownFormat) {
		t.Errorf("errors %v and %v, expected UnknownFormat", readerErr, writerErr)
	}
}
