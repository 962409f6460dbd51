// Package compress reads and writes the checksummed frames of ClickHouse, and reads the HTTP content
// encodings. Every size that the input declares is checked before memory is allocated for it.
//
// A frame is:
//
//	checksum           16 bytes  CityHash128 (version 1.0.2) of the rest of the frame
//	method              1 byte
//	compressed size     4 bytes  little-endian; includes the method and both sizes
//	decompressed size   4 bytes
//	payload
package compress

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/go-faster/city"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// Method is the compression method of a frame.
type Method byte

// The methods, with their bytes on the wire.
const (
	None Method = 0x02
	LZ4  Method = 0x82
	ZSTD Method = 0x90
)

const (
	// MaxFrameBytes limits the size of a frame that is read, before and after decompression. Some clients
	// send a whole block as one frame.
	MaxFrameBytes = 512 << 20

	writtenFrameBytes = 1 << 20
	checksumBytes     = 16
	headerBytes       = checksumBytes + 9
)

var (
	bufferPool        = sync.Pool{New: func() any { return new([]byte) }}
	lz4CompressorPool = sync.Pool{New: func() any { return new(lz4.Compressor) }}
	zstdEncoderPool   = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true)) // The options are valid constants.
		return encoder
	}}
)

// AppendFrames appends data as frames of at most 1 MiB each.
func AppendFrames(buffer, data []byte, method Method) []byte {
	for chunk := range slices.Chunk(data, writtenFrameBytes) {
		start := len(buffer)
		buffer = AppendBlock(append(buffer, make([]byte, headerBytes)...), chunk, method)
		frame := buffer[start:]
		frame[checksumBytes] = byte(method)
		binary.LittleEndian.PutUint32(frame[checksumBytes+1:], uint32(len(frame)-checksumBytes))
		binary.LittleEndian.PutUint32(frame[checksumBytes+5:], uint32(len(chunk)))
		checksum := city.CH128(frame[checksumBytes:])
		binary.LittleEndian.PutUint64(frame, checksum.Low)
		binary.LittleEndian.PutUint64(frame[8:], checksum.High)
	}
	return buffer
}

// AppendBlock appends the compressed form of data, without a frame.
func AppendBlock(buffer, data []byte, method Method) []byte {
	switch method {
	case LZ4:
		compressor := lz4CompressorPool.Get().(*lz4.Compressor)
		defer lz4CompressorPool.Put(compressor)
		buffer = slices.Grow(buffer, lz4.CompressBlockBound(len(data)))
		length, err := compressor.CompressBlock(data, buffer[len(buffer):cap(buffer)])
		if err != nil {
			panic(err) // The buffer has room for the worst case.
		}
		return buffer[:len(buffer)+length]
	case ZSTD:
		encoder := zstdEncoderPool.Get().(*zstd.Encoder)
		defer zstdEncoderPool.Put(encoder)
		return encoder.EncodeAll(data, buffer)
	default:
		return append(buffer, data...)
	}
}

// Writer compresses a stream into frames.
type Writer struct {
	destination io.Writer
	method      Method
	pending     []byte
}

// NewWriter returns a writer of frames to destination.
func NewWriter(destination io.Writer, method Method) *Writer {
	return &Writer{destination: destination, method: method}
}

// Write implements io.Writer. It buffers less than one frame.
func (w *Writer) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), writtenFrameBytes-len(w.pending))
		w.pending, remaining = append(w.pending, remaining[:length]...), remaining[length:]
		if len(w.pending) == writtenFrameBytes {
			if err := w.Flush(); err != nil {
				return len(data) - len(remaining), err
			}
		}
	}
	return len(data), nil
}

// Flush writes the buffered bytes as a frame.
func (w *Writer) Flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	frame := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(frame)
	*frame, w.pending = AppendFrames((*frame)[:0], w.pending, w.method), w.pending[:0]
	_, err := w.destination.Write(*frame)
	return err
}

// Close flushes and frees the buffer. It does not close the destination.
func (w *Writer) Close() error {
	err := w.Flush()
	w.pending = nil
	return err
}
