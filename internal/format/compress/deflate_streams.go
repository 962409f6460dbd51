package compress

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash"
	"hash/adler32"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
)

var deflateStreamsPool = sync.Pool{New: func() any { return new(deflateStreams) }}

// deflateStreams reads concatenated gzip members or zlib streams, as ClickHouse does. The library parses only their headers.
type deflateStreams struct {
	inflater  inflater
	isGzip    bool
	gzip      gzip.Reader
	zlib      zlib.Resetter
	checksum  hash.Hash32
	sizeBytes uint32 // Of the stream's output, modulo 2^32.
	err       error
}

func (d *deflateStreams) openStream(source *bufio.Reader) (err error) {
	d.inflater.reset(source)
	switch {
	case d.isGzip:
		d.checksum, err = crc32.NewIEEE(), d.gzip.Reset(source)
	case d.zlib != nil:
		d.checksum, err = adler32.New(), d.zlib.Reset(source, nil)
	default:
		var reader io.Reader
		reader, err = zlib.NewReader(source)
		d.checksum = adler32.New()
		d.zlib, _ = reader.(zlib.Resetter)
	}
	d.sizeBytes, d.err = 0, rejectEOF(err)
	return d.err
}

func (d *deflateStreams) Read(destination []byte) (length int, err error) {
	for length == 0 && len(destination) > 0 && d.err == nil {
		length, d.err = d.inflater.Read(destination)
		d.checksum.Write(destination[:length])
		if d.sizeBytes += uint32(length); d.err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
			d.err = d.finishStream(d.inflater.source)
		}
	}
	return length, d.err
}

// finishStream checks the trailer, and opens the next stream or returns io.EOF.
func (d *deflateStreams) finishStream(source *bufio.Reader) error {
	expected, errChecksum := binary.BigEndian.AppendUint32(nil, d.checksum.Sum32()), zlib.ErrChecksum
	if d.isGzip {
		expected, errChecksum = binary.LittleEndian.AppendUint64(nil, uint64(d.sizeBytes)<<32|uint64(d.checksum.Sum32())), gzip.ErrChecksum
	}
	trailer, err := source.Peek(len(expected))
	if err != nil {
		return rejectEOF(err)
	}
	if !bytes.Equal(trailer, expected) {
		return errChecksum
	}
	_, _ = source.Discard(len(trailer)) // These bytes are buffered.
	if _, err := source.Peek(1); err != nil {
		return err
	}
	return d.openStream(source)
}
