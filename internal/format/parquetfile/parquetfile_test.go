package parquetfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

type sampleItem struct {
	Size   int32    `parquet:"size"`
	Labels []string `parquet:"labels,list"`
}

// sampleRow uses every encoding that the library writes.
type sampleRow struct {
	ID       int64            `parquet:"id,delta"`
	Count    int32            `parquet:"count,delta"`
	Country  string           `parquet:"country,dict"`
	URL      string           `parquet:"url,delta"`
	Title    string           `parquet:"title"`
	Code     *uint32          `parquet:"code,optional,dict"`
	Score    float64          `parquet:"score,split"`
	IsValid  bool             `parquet:"is_valid"`
	Price    int64            `parquet:"price,decimal(2:18)"`
	Time     time.Time        `parquet:"time,timestamp(millisecond)"`
	Repeated []int32          `parquet:"repeated"`
	Items    []sampleItem     `parquet:"items,list"`
	Counts   map[string]int64 `parquet:"counts"`
}

// makeSampleRow also returns the values as text.
func makeSampleRow(index int) (sampleRow, string) {
	row := sampleRow{
		ID: int64(index*index) * 0x3e3779b97f4a7c15, Count: int32(index * 0x7654321), Country: fmt.Sprint("c", index%5),
		URL: fmt.Sprint("https://example.org/", index/3), Title: strings.Repeat("t", index%4), Score: float64(index) / 4,
		IsValid: index%3 == 0, Price: int64(index * 100), Time: time.UnixMilli(int64(index)).UTC(),
		Repeated: []int32{}, Items: []sampleItem{}, Counts: map[string]int64{},
	}
	nestedText, codeText := "[] [] {}", `\N`
	if index%4 != 0 {
		row.Code, codeText = new(uint32(1<<31+index%2)), fmt.Sprint(1<<31+index%2)
	}
	if index%3 != 0 {
		row.Repeated, row.Counts["k"] = []int32{1, int32(index)}, 7
		row.Items = []sampleItem{{1, []string{}}, {2, []string{"a", "b"}}}
		nestedText = fmt.Sprintf("[1,%d] [(1,[]),(2,['a','b'])] {'k':7}", index)
	}
	return row, fmt.Sprintf("%d %d %s %s %s %s %v %v %d 1970-01-01 00:00:%02d.%03d %s",
		row.ID, row.Count, row.Country, row.URL, row.Title, codeText, row.Score, row.IsValid, index, index/1000, index%1000, nestedText)
}

func writeSample(t testing.TB, rowCount int, options ...parquet.WriterOption) (data []byte, rows []sampleRow, texts []string) {
	for index := range rowCount {
		row, text := makeSampleRow(index)
		rows, texts = append(rows, row), append(texts, text)
	}
	var buffer bytes.Buffer
	if err := parquet.Write(&buffer, rows, options...); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes(), rows, texts
}

func visitRowGroups(data []byte, visit func(fields []column.Field, block *column.Block)) error {
	file, err := Open(data)
	if err != nil {
		return err
	}
	indexes := make([]int, len(file.ListColumnNames()))
	for index := range indexes {
		indexes[index] = index
	}
	for {
		fields, block, err := file.ReadRows(indexes)
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated page.
			return nil
		} else if err != nil {
			return err
		}
		visit(fields, block)
	}
}

func formatRow(fields []column.Field, block *column.Block, row int) string {
	var values []string
	for index, field := range fields {
		values = append(values, string(textvalue.NewFormatter(field.Type)(nil, block.Vectors[index], row)))
	}
	return strings.Join(values, " ")
}

func TestReadFilesOfLibrary(t *testing.T) {
	const rowCount = 900
	for index, codec := range []compress.Codec{&parquet.Uncompressed, &parquet.Snappy, &parquet.Gzip, &parquet.Brotli, &parquet.Zstd, &parquet.Lz4Raw} {
		for pageVersion := 1; pageVersion <= 2; pageVersion++ {
			data, _, expectedRows := writeSample(t, rowCount, parquet.Compression(codec), parquet.DataPageVersion(pageVersion),
				parquet.PageBufferSize(256<<index), parquet.MaxRowsPerRowGroup(500), parquet.DictionaryMaxBytes(int64(8*index)))
			err := visitRowGroups(data, func(fields []column.Field, block *column.Block) {
				for row, expected := range expectedRows[:block.RowCount] {
					if actual := formatRow(fields, block, row); actual != expected {
						t.Fatalf("%s, version %d: row %s, expected %s", codec, pageVersion, actual, expected)
					}
				}
				expectedRows = expectedRows[block.RowCount:]
			})
			if err != nil || len(expectedRows) > 0 {
				t.Errorf("%s, version %d: %d unread rows, error %v", codec, pageVersion, len(expectedRows), err)
			}
		}
	}
}

func TestMetadataKeyNeedsNoValue(t *testing.T) {
	data, _, _ := writeSample(t, 3, parquet.KeyValueMetadata("note", "x"))
	// The key takes the bytes of the value's field, so that the length of the footer stays.
	edited := bytes.Replace(data, []byte("\x04note\x18\x01x"), []byte("\x07comment"), 1)
	rowCount := 0
	err := visitRowGroups(edited, func(_ []column.Field, block *column.Block) { rowCount += block.RowCount })
	if err != nil || rowCount != 3 || bytes.Equal(edited, data) {
		t.Errorf("%d rows, error %v, expected 3 rows from an edited footer", rowCount, err)
	}
}

func TestLibraryReadsWrittenFile(t *testing.T) {
	data, expected, _ := writeSample(t, 100)
	var buffer bytes.Buffer
	err := visitRowGroups(data, func(fields []column.Field, block *column.Block) {
		writer := NewWriter(&buffer, fields)
		if err := errors.Join(writer.WriteBlock(block), writer.Close()); err != nil {
			t.Fatal(err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	actual, err := parquet.Read[sampleRow](bytes.NewReader(buffer.Bytes()), int64(buffer.Len()))
	if err != nil || len(actual) != len(expected) {
		t.Fatalf("%d rows, error %v", len(actual), err)
	}
	for index := range expected {
		actual[index].Repeated = expected[index].Repeated // The library does not convert a list to a repeated field.
		if !reflect.DeepEqual(actual[index], expected[index]) {
			t.Fatalf("row %+v, expected %+v", actual[index], expected[index])
		}
	}
}

func TestWriterRefusesTimestampOverflow(t *testing.T) {
	writer := NewWriter(io.Discard, []column.Field{{Name: "t", Type: makeTimestampType(7)}})
	if err := writer.WriteBlock(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[int64](1e18)}}); err == nil {
		t.Error("a time after 2262 was written in nanoseconds")
	}
}

func TestOversizedMetadataIsRefused(t *testing.T) {
	for _, footer := range []string{
		"\x29\xfc\xff\xff\xff\xff\x07",         // A schema of 2^31 elements.
		"\xfc" + strings.Repeat("\x1c", 4<<20), // An unknown field with nested structures.
	} {
		data := append(binary.LittleEndian.AppendUint32([]byte(magic+footer), uint32(len(footer))), magic...)
		if _, err := Open(data); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
			t.Errorf("footer %.10q: error %.200v", footer, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	for pageVersion := 1; pageVersion <= 2; pageVersion++ {
		data, _, _ := writeSample(f, 3, parquet.DataPageVersion(pageVersion))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		// Formatting indexes every offset and code. An error is a valid outcome.
		_ = visitRowGroups(data, func(fields []column.Field, block *column.Block) {
			for index, vector := range block.Vectors {
				if vector.Len() != block.RowCount {
					t.Fatalf("column %d has %d rows, expected %d", index, vector.Len(), block.RowCount)
				}
			}
			for row := range min(block.RowCount, 100) {
				formatRow(fields, block, row)
			}
		})
	})
}

// FuzzPage reaches the value decoders, which page checksums hide from FuzzRead.
func FuzzPage(f *testing.F) {
	for encoding := range uint8(10) {
		f.Add(uint8(6), encoding, uint8(2), []byte("\x80\x01\x04\x02\x02\x00\x00\x00\x00\x00ab"))
	}
	f.Fuzz(func(t *testing.T, physicalType, encoding, count uint8, data []byte) {
		element := &format.SchemaElement{Type: thrift.New(format.Type(physicalType)), TypeLength: thrift.New[int32](3)}
		c, err := newChunk(&node{element: element}, &budget{remainingBytes: 1 << 20})
		if err != nil {
			return
		}
		c.dictionaryCount = 4
		if c.decodeDataPage([2][]byte{}, data, format.Encoding(encoding), int(count)) == nil && c.values.Len()+len(c.codes) != int(count) {
			t.Fatalf("%d values and %d codes, expected %d", c.values.Len(), len(c.codes), count)
		}
	})
}
