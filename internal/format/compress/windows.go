package compress

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
)

// maxLZ4BufferBytes holds the largest block of an LZ4 frame, before and after decompression. Legacy frames have blocks of 8 MiB.
const maxLZ4BufferBytes = 16 << 20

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

// frameCursor divides a stream of frames at the header of each frame and block.
type frameCursor struct {
	expectsBlock   bool
	remainingBytes int // Until the next header of a frame or block.
}

// readSection reads up to the next header. At a header it first calls one of the two functions, which update c.
func (c *frameCursor) readSection(source io.Reader, destination []byte, peekFrameHeader, peekBlockHeader func() error) (int, error) {
	if c.remainingBytes == 0 {
		peekHeader := peekFrameHeader
		if c.expectsBlock {
			peekHeader = peekBlockHeader
		}
		if err := peekHeader(); err != nil {
			return 0, err
		}
	}
	length, err := source.Read(destination[:min(len(destination), c.remainingBytes)])
	c.remainingBytes -= length
	return length, err
}

// The bits of the FLG byte of an LZ4 frame that add a field.
const lz4DictionaryIDBit, lz4ContentChecksumBit, lz4ContentSizeBit, lz4BlockChecksumBit = 0, 2, 3, 4

// lz4Frames passes on LZ4 frames, and reserves twice the block size of each before the decoder reads its header.
// The decoder detects truncated and invalid frames.
type lz4Frames struct {
	frameCursor
	source *bufio.Reader
	window *windowReservation
	flags  byte
}

func (l *lz4Frames) Read(destination []byte) (int, error) {
	return l.readSection(l.source, destination, l.peekFrameHeader, l.peekBlockHeader)
}

func (l *lz4Frames) getFlag(bitIndex int) int { return int(l.flags >> bitIndex & 1) }

func (l *lz4Frames) peekFrameHeader() error {
	const minHeaderBytes = 7
	header, err := l.source.Peek(minHeaderBytes)
	if len(header) == 0 || err != nil && err != io.EOF {
		return err
	}
	if err != nil || string(header[:4]) != "\x04\x22\x4d\x18" { // Other kinds of frame are not parsed, so the maximum covers the rest of the body.
		l.remainingBytes = math.MaxInt
		return l.window.growTo(maxLZ4BufferBytes)
	}
	l.flags, l.expectsBlock = header[4], true
	l.remainingBytes = minHeaderBytes + 8*l.getFlag(lz4ContentSizeBit) + 4*l.getFlag(lz4DictionaryIDBit)
	return l.window.growTo(2 << (8 + 2*(header[5]>>4&7)))
}

func (l *lz4Frames) peekBlockHeader() error {
	const wordBytes = 4
	header, err := l.source.Peek(wordBytes)
	if err != nil {
		return rejectEOF(err)
	}
	if size := binary.LittleEndian.Uint32(header); size != 0 { // The highest bit marks a block without compression.
		l.remainingBytes = wordBytes + int(size&math.MaxInt32) + wordBytes*l.getFlag(lz4BlockChecksumBit)
	} else {
		l.remainingBytes, l.expectsBlock = wordBytes+wordBytes*l.getFlag(lz4ContentChecksumBit), false
	}
	return nil
}

// zstdFrames passes on the frames of RFC 8878, and reserves the window of each before the decoder reads its header.
type zstdFrames struct {
	frameCursor
	source *bufio.Reader
	window *windowReservation
	header zstd.Header
}

func (z *zstdFrames) Read(destination []byte) (int, error) {
	length, err := z.readSection(z.source, destination, z.peekFrameHeader, z.peekBlockHeader)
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
			// Together with output, the error refers to the last byte of this stream, which the decoder had buffered.
			if b.current, err = nil, nil; count == 0 {
				err = b.source.UnreadByte()
			}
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
