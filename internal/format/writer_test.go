package format

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

const expectedJSONCompact = `{
	"meta":
	[
		{
			"name": "n",
			"type": "UInt64"
		},
		{
			"name": "text",
			"type": "Nullable(String)"
		},
		{
			"name": "f",
			"type": "Float64"
		},
		{
			"name": "t",
			"type": "DateTime('Asia\/Tokyo')"
		}
	],

	"data":
	[
		[10, "日\t\"\/", 0.5, "1970-01-01 09:00:01"],
		[2, null, null, "1970-01-01 09:00:02"]
	],

	"totals": [2, null, null, "1970-01-01 09:00:02"],

	"rows": 2,

	"rows_before_limit_at_least": 5,

	"statistics":
	{
		"elapsed": 0.25,
		"rows_read": 3,
		"bytes_read": 4
	}
}
`

const expectedPrettyCompact = `   ┌──n─┬─text───┬───f─┬───────────────────t─┐
1. │ 10 │ 日\t"/ │ 0.5 │ 1970-01-01 09:00:01 │
2. │  2 │ ᴺᵁᴸᴸ   │ nan │ 1970-01-01 09:00:02 │
   └────┴────────┴─────┴─────────────────────┘

Totals:
   ┌─n─┬─text─┬───f─┬───────────────────t─┐
1. │ 2 │ ᴺᵁᴸᴸ │ nan │ 1970-01-01 09:00:02 │
   └───┴──────┴─────┴─────────────────────┘
`

const expectedPretty = `   ┏━━━━┳━━━━━━━━┳━━━━━┳━━━┓
   ┃  n ┃ text   ┃   f ┃ t ┃
   ┡━━━━╇━━━━━━━━╇━━━━━╇━━━┩
1. │ 10 │ 日\t"/ │ 0.5 │ 1 │
   ├────┼────────┼─────┼───┤
2. │  2 │ ᴺᵁᴸᴸ   │ nan │ 2 │
   └────┴────────┴─────┴───┘

Totals:
   ┏━━━┳━━━━━━┳━━━━━┳━━━┓
   ┃ n ┃ text ┃   f ┃ t ┃
   ┡━━━╇━━━━━━╇━━━━━╇━━━┩
1. │ 2 │ ᴺᵁᴸᴸ │ nan │ 2 │
   └───┴──────┴─────┴───┘
`

const expectedVertical = `Row 1:
──────
n:    10
text: 日\t"/
f:    0.5
t:    1

Row 2:
──────
n:    2
text: ᴺᵁᴸᴸ
f:    nan
t:    2


Totals:
───────
n:    2
text: ᴺᵁᴸᴸ
f:    nan
t:    2
`

func writeSample(t *testing.T, name string, destination io.Writer, options WriterOptions) error {
	block := &column.Block{RowCount: 2, Vectors: []column.Vector{
		column.NewFixed[uint64](10, 2), &column.Nullable{Nulls: []uint8{0, 1}, Values: column.NewStrings("日\t\"/", "")},
		column.NewFixed(0.5, math.NaN()), column.NewFixed[uint32](1, 2),
	}}
	writer, err := NewWriter(name, destination, options)
	if err != nil {
		t.Fatal(err)
	}
	return errors.Join(
		writer.WriteHeader(parseFields(t, "n UInt64, text Nullable(String), f Float64, t DateTime('Asia/Tokyo')")),
		writer.WriteBlock(block.Slice(0, 1)), writer.WriteBlock(block.Slice(1, 2)), writer.WriteTotals(block.Slice(1, 2)),
		writer.Close(Statistics{Elapsed: time.Second / 4, ReadRows: 3, ReadBytes: 4, RowsBeforeLimit: new(uint64(5))}),
	)
}

func TestOutput(t *testing.T) {
	unixTimes := WriterOptions{TextStyle: textvalue.StyleUnixTimestamp}
	for _, c := range []struct {
		format   string
		options  WriterOptions
		expected string
	}{
		{"TSVWithNames", unixTimes, "n\ttext\tf\tt\n10\t日\\t\"/\t0.5\t1\n2\t\\N\tnan\t2\n\n2\t\\N\tnan\t2\n"},
		{"csv", WriterOptions{CSVDelimiter: ';', TextStyle: textvalue.StyleUnixTimestamp}, "10;\"日\t\"\"/\";0.5;\"1\"\n2;\\N;nan;\"2\"\n\n2;\\N;nan;\"2\"\n"},
		{"Values", unixTimes, `(10,'日\t"/',0.5,'1'),(2,NULL,nan,'2')`},
		{"JSONEachRow", WriterOptions{Quote64BitIntegers: true, QuoteDenormals: true, TextStyle: textvalue.StyleISO},
			`{"n":"10","text":"日\t\"\/","f":0.5,"t":"1970-01-01T00:00:01Z"}` + "\n" + `{"n":"2","text":null,"f":"nan","t":"1970-01-01T00:00:02Z"}` + "\n"},
		{"JSONCompact", WriterOptions{}, expectedJSONCompact},
		{"PrettyCompact", WriterOptions{}, expectedPrettyCompact},
		{"Pretty", unixTimes, expectedPretty},
		{"Vertical", unixTimes, expectedVertical},
		{"Null", WriterOptions{}, ""},
	} {
		var output bytes.Buffer
		if err := writeSample(t, c.format, &output, c.options); err != nil || output.String() != c.expected {
			t.Errorf("%s: error %v, output\n%s\nexpected\n%s", c.format, err, &output, c.expected)
		}
	}
}

func TestWriterReportsFailedDestination(t *testing.T) {
	source, destination := io.Pipe()
	source.Close()
	for _, description := range listFormats() {
		if description.IsOutput && description.Name != "Null" {
			if err := writeSample(t, description.Name, destination, WriterOptions{}); !errors.Is(err, io.ErrClosedPipe) {
				t.Errorf("%s: error %v, expected %v", description.Name, err, io.ErrClosedPipe)
			}
		}
	}
}

func TestEmptyResultHasNoRows(t *testing.T) {
	fields := listAllFields(t)
	for _, name := range listLosslessFormats() {
		checkDecoded(t, name, encodeBlocks(t, name, fields), fields, column.NewBlock(fields), windowBytes)
	}
}
