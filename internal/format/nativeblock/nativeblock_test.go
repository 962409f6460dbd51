package nativeblock

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/format/vectorpool"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func generateBlock(random *rand.Rand, types []*column.Type, rowCount int) ([]column.Field, *column.Block) {
	var fields []column.Field
	block := &column.Block{RowCount: rowCount}
	for index, t := range types {
		fields = append(fields, column.Field{Name: "c" + strconv.Itoa(index), Type: t})
		block.Vectors = append(block.Vectors, vectortest.Generate(random, t, rowCount))
	}
	return fields, block
}

func decodeBytes(data []byte, options Options) ([]column.Field, *column.Block, error) {
	return Decode(bufio.NewReader(bytes.NewReader(data)), options)
}

func TestRoundTripThroughAnyBuffering(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fields, expected := generateBlock(random, vectortest.ListTypes(t), random.IntN(1<<random.IntN(12)))
		options := Options{Revision: []int{0, 54405, 54460}[seed%3]}
		data := Append(Append(nil, fields, expected, options), fields, expected, options)
		var source Source = bufio.NewReaderSize(bytes.NewReader(data), 16<<random.IntN(12))
		if seed%2 == 0 {
			var frames []byte
			for chunk := range slices.Chunk(data, 1+random.IntN(1000)) {
				frames = compress.AppendFrames(frames, chunk, compress.LZ4)
			}
			source = compress.NewReader(bytes.NewReader(frames), 0)
		}
		for range 2 { // The second block reuses the vectors of the first.
			actualFields, actual, err := Decode(source, options)
			if err != nil || len(actualFields) != len(fields) {
				t.Fatalf("seed %d: %d fields, error %v", seed, len(actualFields), err)
			}
			for index, field := range fields {
				if actualFields[index].Name != field.Name || !actualFields[index].Type.Equal(field.Type) {
					t.Fatalf("field %v, expected %v", actualFields[index], field)
				}
				vectortest.CheckEqual(t, field.Type.String(), actual.Vectors[index], expected.Vectors[index])
				vectorpool.Put(actual.Vectors[index], field.Type)
			}
		}
		if _, _, err := Decode(source, options); !errors.Is(err, io.EOF) {
			t.Fatalf("seed %d: error %v after the last block, expected io.EOF", seed, err)
		}
	}
}

// The hash of a block is stored, so the pieces must have the bytes of Append.
func TestStreamEqualsAppend(t *testing.T) {
	for _, rowCount := range []int{0, 1, 1024, 1025, 3000} {
		fields, block := generateBlock(rand.New(rand.NewPCG(uint64(rowCount), 0)), vectortest.ListTypes(t), rowCount)
		var actual []byte
		Stream([]byte("stale"), fields, block, func(piece []byte) { actual = append(actual, piece...) })
		if expected := Append(nil, fields, block, Options{}); !bytes.Equal(actual, expected) {
			t.Errorf("%d rows: the %d bytes of the pieces differ from the %d of Append", rowCount, len(actual), len(expected))
		}
	}
}

func TestExchangeWithClientLibrary(t *testing.T) {
	const revision, rowCount = 54460, 300
	newColumns := func() (*proto.ColLowCardinality[string], *proto.ColArr[string], *proto.ColNullable[int64], *proto.ColMap[string, uint8]) {
		return new(proto.ColStr).LowCardinality(), new(proto.ColStr).LowCardinality().Array(),
			new(proto.ColInt64).Nullable(), proto.NewMap[string, uint8](new(proto.ColStr), new(proto.ColUInt8))
	}
	names, tags, numbers, attributes := newColumns()
	for row := range rowCount {
		names.Append(strconv.Itoa(row))
		tags.Append([]string{"a", strconv.Itoa(row % 7)}[:row%3])
		numbers.Append(proto.Nullable[int64]{Set: row%2 == 1, Value: int64(-row * (row % 2))})
		attributes.Append(map[string]uint8{"k": uint8(row)})
	}
	var buffer proto.Buffer
	input := []proto.InputColumn{{Name: "a", Data: names}, {Name: "b", Data: tags}, {Name: "c", Data: numbers}, {Name: "d", Data: attributes}}
	if err := (proto.Block{Columns: len(input), Rows: rowCount}).EncodeBlock(&buffer, revision, input); err != nil {
		t.Fatal(err)
	}
	fields, block, err := decodeBytes(buffer.Buf, Options{Revision: revision})
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"299", "['a','5']", "-299", "{'k':43}"} {
		if actual := textvalue.NewFormatter(fields[index].Type)(nil, block.Vectors[index], rowCount-1); string(actual) != expected {
			t.Errorf("column %d: last row %s, expected %s", index, actual, expected)
		}
	}
	if _, ok := block.Vectors[0].(*column.Dictionary); !ok {
		t.Errorf("LowCardinality decoded to %T, expected a dictionary", block.Vectors[0])
	}
	actualNames, actualTags, actualNumbers, actualAttributes := newColumns()
	results := proto.Results{{Data: actualNames}, {Data: actualTags}, {Data: actualNumbers}, {Data: actualAttributes}}
	encoded := Append(nil, fields, block, Options{Revision: revision})
	if err := new(proto.Block).DecodeBlock(proto.NewReader(bytes.NewReader(encoded)), revision, results); err != nil {
		t.Fatal(err)
	}
	for row := range rowCount {
		if actualNames.Row(row) != names.Row(row) || !slices.Equal(actualTags.Row(row), tags.Row(row)) ||
			actualNumbers.Row(row) != numbers.Row(row) || actualAttributes.Row(row)["k"] != uint8(row) {
			t.Fatalf("the client reads another row %d", row)
		}
	}
}

// makeColumn encodes a block with one column. A number in data is a UInt64.
func makeColumn(typeName string, rowCount uint64, data ...any) []byte {
	block := AppendString(AppendString(binary.AppendUvarint([]byte{1}, rowCount), "x"), typeName)
	for _, item := range data {
		if number, ok := item.(int); ok {
			block = binary.LittleEndian.AppendUint64(block, uint64(number))
		} else {
			block = append(block, item.(string)...)
		}
	}
	return block
}

func TestBadBlocksAreRefusedInLittleMemory(t *testing.T) {
	const lowCardinality, maxAllocatedBytes = "LowCardinality(String)", 16 << 20
	longValue := string(AppendString(nil, strings.Repeat("x", 1<<20)))
	for _, c := range []struct {
		input    []byte
		expected string
	}{
		{[]byte("\xff\xff\x7f\x00"), "column count"},
		{[]byte("\x01\x01\xff\xff\xff\xff\x03"), "length of a name"},
		{makeColumn("UInt64", 100_000_000), "row 1, column x: the data is truncated"},
		{makeColumn("UInt64", 1<<29), "exceeds the limit"},
		{makeColumn("String", 2, "\x00\xff\xff\xff\xff\x01"), "row 2, column x: the data is truncated"},
		{makeColumn("String", 1, "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"), "exceeds the limit"},
		{makeColumn("Array(UInt8)", 2, 2, 1, "ab"), "row 2, column x: invalid array offset"},
		{makeColumn("Array(UInt16)", 3, 1, 1, 3, "aabb"), "row 3, column x: the data is truncated"},
		{makeColumn(lowCardinality, 1, 2), "version 2"},
		{makeColumn(lowCardinality, 1, 1, 0x700), "flags"},
		{makeColumn(lowCardinality, 2, 1, 0x600, 1, "\x00", 3), "has 3 values"},
		{makeColumn(lowCardinality, 2, 1, 0x600, 1, "\x00", 2, "\x00\x01"), "row 2, column x: the code is outside"},
		{makeColumn(lowCardinality, 2000, 1, 0x600, 1, longValue, 2000, string(make([]byte, 2000))), "exceeds the limit"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := decodeBytes(c.input, Options{})
		runtime.ReadMemStats(&after)
		if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%.60q: error %v, expected %q", c.input, err, c.expected)
		}
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
			t.Errorf("%.60q: allocated %d bytes", c.input, allocatedBytes)
		}
	}
}

func TestEveryTruncationIsAnError(t *testing.T) {
	fields, block := generateBlock(rand.New(rand.NewPCG(1, 0)), vectortest.ListTypes(t), 3)
	options := Options{Revision: 54460}
	data := Append(nil, fields, block, options)
	for length := 1; length < len(data); length++ {
		if _, _, err := decodeBytes(data[:length], options); !errcode.Is(err, errcode.IncorrectData) || errors.Is(err, io.EOF) {
			t.Fatalf("%d of %d bytes: error %v", length, len(data), err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for types := range slices.Chunk(vectortest.ListTypes(f), 2) {
		fields, block := generateBlock(rand.New(rand.NewPCG(1, 0)), types, 3)
		f.Add(Append(nil, fields, block, Options{}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fields, expected, err := decodeBytes(data, Options{})
		if err != nil {
			return
		}
		_, actual, err := decodeBytes(Append(nil, fields, expected, Options{}), Options{})
		if err != nil {
			t.Fatal(err)
		}
		for index, field := range fields {
			vectortest.CheckEqual(t, field.Type.String(), actual.Vectors[index], expected.Vectors[index])
		}
	})
}
