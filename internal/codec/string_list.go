package codec

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lodestone.example/lodestone/internal/column"
)

// The compression methods of a string list.
const (
	methodRaw = iota
	methodSymbols
	methodZstd
)

// The options are constant and valid, so the constructors cannot fail.
var (
	getZstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<20))
		return encoder
	})
	getZstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

func (e *Encoder) getCompressor() *symbolCompressor {
	if e.compressor == nil {
		e.compressor = new(symbolCompressor)
	}
	return e.compressor
}

// appendStringList encodes the given rows of values, and returns their size before compression.
func (e *Encoder) appendStringList(buffer []byte, model *stringModel, values *column.Strings, rows []uint32) ([]byte, int) {
	buffer = AppendCount(buffer, len(rows))
	if len(rows) == 0 {
		return buffer, 0
	}
	e.lengths = column.Resize(e.lengths, len(rows))
	method := model.method
	if method == methodSymbols {
		e.text = appendTerminated(e.text[:0], values, rows, e.lengths)
		sizeBytes := len(e.text) - len(rows)
		if bytes.Count(e.text, []byte{terminator}) == len(rows) {
			e.payload = e.getCompressor().compress(e.payload[:0], model.matcher, e.text, e.lengths)
			if len(e.payload) < sizeBytes {
				for index := len(rows) - 1; index > 0; index-- {
					e.lengths[index] -= e.lengths[index-1]
				}
				return e.appendPayload(buffer, methodSymbols, e.payload), sizeBytes
			}
		}
		method = methodZstd
	}
	e.text = e.text[:0]
	for index, row := range rows {
		value := values.Get(int(row))
		e.text, e.lengths[index] = append(e.text, value...), uint32(len(value))
	}
	if method == methodZstd {
		if e.payload = getZstdEncoder().EncodeAll(e.text, e.payload[:0]); len(e.payload) < len(e.text) {
			return e.appendPayload(buffer, methodZstd, e.payload), len(e.text)
		}
	}
	return e.appendPayload(buffer, methodRaw, e.text), len(e.text)
}

func (e *Encoder) appendPayload(buffer []byte, method uint8, payload []byte) []byte {
	buffer, _, _ = appendIntegers(&e.integers, append(buffer, method), e.lengths)
	return AppendPrefixed(buffer, payload)
}

// stringList is a parsed list, in which any one string can be decoded.
type stringList struct {
	values  column.Strings // Codes if symbols is not nil. Data refers to the encoded bytes or to buffer.
	symbols *symbolTable
	buffer  []byte
}

// parse reads a list of at most maximumCount strings and maximumBytes bytes.
func (l *stringList) parse(coder *integerCoder, cursor *Cursor, symbols *symbolTable, maximumCount, maximumBytes int) {
	count := cursor.ReadCount(maximumCount)
	l.values.Offsets, l.values.Data, l.symbols = column.Resize(l.values.Offsets, count+1), nil, nil
	l.values.Offsets[0] = 0
	if count == 0 {
		return
	}
	method := cursor.ReadUint8()
	decodeIntegers(coder, cursor, l.values.Offsets[1:], 0)
	sizeBytes := accumulateLengths(cursor, l.values.Offsets, maximumBytes)
	l.values.Data = cursor.ReadPrefixed()
	switch {
	case cursor.Err() != nil || method == methodRaw:
	case method == methodSymbols && symbols != nil:
		l.symbols = symbols
	case method == methodZstd:
		// The decoder is faster with some spare capacity, and cannot exceed it.
		var err error
		if l.buffer, err = getZstdDecoder().DecodeAll(l.values.Data, slices.Grow(l.buffer[:0], sizeBytes+64)); err != nil {
			cursor.Fail("zstd: %v", err)
		}
		l.values.Data = l.buffer
	default:
		cursor.Fail("invalid string compression method %d", method)
	}
	if len(l.values.Data) != sizeBytes {
		cursor.Fail("string list has %d bytes, expected %d", len(l.values.Data), sizeBytes)
	}
}

// accumulateLengths turns offsets[1:] from lengths into offsets, and returns the sum of the lengths.
func accumulateLengths(cursor *Cursor, offsets []uint32, limit int) int {
	end := uint64(offsets[0])
	for index, length := range offsets[1:] {
		end += uint64(length)
		offsets[index+1] = uint32(end)
	}
	total := end - uint64(offsets[0])
	if total > uint64(limit) || end > math.MaxUint32 {
		cursor.Fail("total length %d exceeds limit %d", total, limit)
		return 0
	}
	return int(total)
}

// appendRange appends strings [start, end) to output.
func (l *stringList) appendRange(output *column.Strings, start, end int) {
	if l.symbols == nil {
		output.AppendRange(&l.values, start, end)
		return
	}
	for row := start; row < end; row++ {
		output.Data = l.symbols.appendDecoded(output.Data, l.values.Get(row))
		output.FinishValue()
	}
}

// appendRows appends the given strings to output.
func (l *stringList) appendRows(output *column.Strings, rows []uint32) {
	if l.symbols == nil {
		output.AppendRows(&l.values, rows)
		return
	}
	for _, row := range rows {
		output.Data = l.symbols.appendDecoded(output.Data, l.values.Get(int(row)))
		output.FinishValue()
	}
}
