package compress

import (
	"bufio"
	"fmt"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// maxLZ4BufferBytes holds the largest block of an LZ4 frame, before and after decompression.
const maxLZ4BufferBytes = 8 << 20

// windowReservation covers the largest window of a body, because a decoder keeps its buffer between streams.
type windowReservation struct {
	reserve   func(totalBytes int64) error
	sizeBytes int64
}

func (w *windowReservation) growTo(sizeBytes int64) error {
	if sizeBytes <= w.sizeBytes {
		return nil
	}
	if err := w.reserve(sizeBytes); err != nil {
		return err
	}
	w.sizeBytes = sizeBytes
	return nil
}

// getLZ4BufferBytes returns twice the block size of the frame that starts source, or the maximum for other kinds of frame.
func getLZ4BufferBytes(source *bufio.Reader) int64 {
	header, err := source.Peek(6)
	if err != nil || string(header[:4]) != "\x04\x22\x4d\x18" {
		return 2 * maxLZ4BufferBytes // Legacy frames have blocks of 8 MiB.
	}
	return 2 << (8 + 2*(header[5]>>4&7))
}

// zstdFrames passes on the frames of RFC 8878, and reserves the window of each before the decoder reads its header.
type zstdFrames struct {
	source         *bufio.Reader
	window         *windowReservation
	header         zstd.Header
	expectsBlock   bool
	remainingBytes int // Until the next header of a frame or block.
}

func (z *zstdFrames) Read(destination []byte) (int, error) {
	if z.remainingBytes == 0 {
		peekHeader := z.peekFrameHeader
		if z.expectsBlock {
			peekHeader = z.peekBlockHeader
		}
		if err := peekHeader(); err != nil {
			return 0, err
		}
	}
	length, err := z.source.Read(destination[:min(len(destination), z.remainingBytes)])
	z.remainingBytes -= length
	return length, rejectEOF(err)
}

func (z *zstdFrames) peekFrameHeader() error {
	const maxHeaderBytes = 18
	data, err := z.source.Peek(maxHeaderBytes)
	if len(data) == 0 || err != nil && err != io.EOF {
		return err
	}
	if err := z.header.Decode(data); err != nil {
		return fmt.Errorf("frame header: %w", err) // The decoder treats an unwrapped io.ErrUnexpectedEOF here as the end of the body.
	}
	z.remainingBytes, z.expectsBlock = z.header.HeaderSize+int(z.header.SkippableSize), !z.header.Skippable
	windowBytes := z.header.WindowSize
	if z.header.SingleSegment {
		windowBytes = z.header.FrameContentSize
	}
	if windowBytes > maxZstdWindowBytes {
		return zstd.ErrWindowSizeExceeded
	}
	return z.window.growTo(int64(windowBytes))
}

func (z *zstdFrames) peekBlockHeader() error {
	const blockHeaderBytes, frameChecksumBytes, runLengthBlock = 3, 4, 1
	data, err := z.source.Peek(blockHeaderBytes)
	if err != nil {
		return rejectEOF(err)
	}
	payloadBytes := int(data[0])>>3 | int(data[1])<<5 | int(data[2])<<13
	if data[0]>>1&3 == runLengthBlock {
		payloadBytes = 1
	}
	z.remainingBytes, z.expectsBlock = blockHeaderBytes+payloadBytes, data[0]&1 == 0
	if !z.expectsBlock && z.header.HasCheckSum {
		z.remainingBytes += frameChecksumBytes
	}
	return nil
}

func rejectEOF(err error) error {
	if err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		return io.ErrUnexpectedEOF
	}
	return err
}

// brotliStreams reads concatenated streams, and reserves the window of each. The decoder does not report the offset
// at which a stream ends, so it gets one byte at a time: the byte that it calls excessive starts the next stream.
type brotliStreams struct {
	source  *bufio.Reader
	window  *windowReservation
	current *brotli.Reader // Nil before a stream.
}

func (b *brotliStreams) Read(destination []byte) (length int, err error) {
	for err == nil && length < len(destination) && (length == 0 || b.source.Buffered() > 0) {
		if b.current == nil {
			err = b.openStream()
			continue
		}
		var count int
		count, err = b.current.Read(destination[length:])
		length += count
		if err != nil && err.Error() == "brotli: excessive input" { // The error is not exported.
			b.current, err = nil, b.source.UnreadByte()
		}
	}
	return length, err
}

func (b *brotliStreams) openStream() error {
	header, err := b.source.Peek(1)
	if err != nil {
		return err
	}
	windowBits := 17 // An upper bound for the other codes of RFC 7932, section 9.1.
	if header[0]&1 == 1 {
		windowBits += int(header[0] >> 1 & 7)
	}
	if err := b.window.growTo(1 << windowBits); err != nil {
		return err
	}
	b.current = brotli.NewReader(singleByteReader{b.source})
	return nil
}

type singleByteReader struct{ source *bufio.Reader }

func (r singleByteReader) Read(destination []byte) (int, error) {
	return r.source.Read(destination[:min(len(destination), 1)])
}
