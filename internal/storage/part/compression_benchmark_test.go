package part_test

import (
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// serializePlain returns vector as a general-purpose compressor would get it: values, one-byte dictionary codes,
// or strings with length prefixes.
func serializePlain(vector column.Vector) (data []byte) {
	switch v := vector.(type) {
	case *column.Dictionary:
		for _, code := range v.Codes {
			data = append(data, byte(code))
		}
	case *column.Strings:
		for row := range v.Len() {
			data = append(binary.AppendUvarint(data, uint64(len(v.Get(row)))), v.Get(row)...)
		}
	case column.FixedWidth:
		data = v.Bytes()
	}
	return data
}

// BenchmarkBlockCompression compares the encodings with general-purpose compressors on one sorted granule.
func BenchmarkBlockCompression(b *testing.B) {
	const rowCount = part.MaximumGranuleRows
	table := parttest.NewEventsTable()
	block, rows := parttest.SortBlock(table, parttest.GenerateEvents(0, rowCount)), column.FillSequence(nil, rowCount)
	plain, dictionaries, outputs := make([][]byte, len(block.Vectors)), make([][]byte, len(block.Vectors)), make([]column.Vector, len(block.Vectors))
	for index, vector := range block.Vectors {
		plain[index], outputs[index] = serializePlain(vector), codec.NewVector(table.Columns[index].Type)
	}
	var encoder codec.Encoder
	var decoder codec.Decoder
	var compressor lz4.Compressor
	buffer := make([]byte, 1<<20)
	zstdEncoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	zstdDecoder, _ := zstd.NewReader(nil)
	defer zstdDecoder.Close()
	for _, method := range []struct {
		name   string
		encode func(output []byte, index int) []byte
		decode func(data []byte, index int) error
	}{
		{"lz4", func(output []byte, index int) []byte {
			output = column.Resize(output, len(buffer))
			count, _ := compressor.CompressBlock(plain[index], output)
			return output[:count]
		}, func(data []byte, _ int) error {
			_, err := lz4.UncompressBlock(data, buffer)
			return err
		}},
		{"zstd", func(output []byte, index int) []byte {
			return zstdEncoder.EncodeAll(plain[index], output)
		}, func(data []byte, _ int) error {
			_, err := zstdDecoder.DecodeAll(data, buffer[:0])
			return err
		}},
		{"codec", func(output []byte, index int) []byte {
			key := codec.ModelKey{Column: uint32(index)}
			dictionaries[index] = encoder.BeginColumn(dictionaries[index][:0], table.Columns[index].Type, block.Vectors[index], key, codec.CompressionAuto)
			output, _ = encoder.AppendBlock(output, rows)
			return output
		}, func(data []byte, index int) error {
			dictionary, err := decoder.ParseDictionary(dictionaries[index], table.Columns[index].Type)
			require.NoError(b, err)
			decoder.BeginColumn(dictionary)
			return decoder.AppendBlock(codec.ResetVector(outputs[index]), codec.Block{Data: data, RowCount: rowCount, MaximumBytes: len(buffer)}, codec.Selection{End: rowCount})
		}},
	} {
		encoded, sizeBytes := make([][]byte, len(plain)), 0
		for index := range encoded {
			encoded[index] = method.encode(nil, index)
			sizeBytes += len(encoded[index]) + len(dictionaries[index])
		}
		measure := func(step func(index int)) func(*testing.B) {
			return func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					for index := range encoded {
						step(index)
					}
				}
				reportRowTime(b, rowCount)
				b.ReportMetric(float64(sizeBytes)/rowCount, "bytes/row")
			}
		}
		b.Run(method.name+"/encode", measure(func(index int) { encoded[index] = method.encode(encoded[index][:0], index) }))
		b.Run(method.name+"/decode", measure(func(index int) { require.NoError(b, method.decode(encoded[index], index)) }))
	}
}
