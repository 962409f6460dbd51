package compress

import (
	"bufio"
	"io"
	"strings"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"lodestone.example/lodestone.git/internal/format/readerror"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// maxPooledWindowBytes bounds the buffer that a body inherits from an earlier one without a reservation.
const maxPooledWindowBytes = 2 << 20

var sourcePool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

type contentReader struct {
	encoding string
	source   *bufio.Reader
	decoder  io.Reader // Nil after Close.
	limit    sizeLimit
	window   windowReservation
}

// NewContentReader decodes a body with the HTTP Content-Encoding gzip, deflate, zstd, lz4, br or identity.
// Reading a compressed body fails after maxBytes decompressed bytes; zero means no limit. An empty body is
// empty in every encoding. Close recycles the decoder and does not close source.
func NewContentReader(encoding string, source io.Reader, maxBytes int64) (io.ReadCloser, error) {
	return NewReservingContentReader(encoding, source, maxBytes, func(int64) error { return nil })
}

// NewReservingContentReader is NewContentReader with reserve, which can refuse each new total size of the decoder's buffers.
func NewReservingContentReader(encoding string, source io.Reader, maxBytes int64, reserve func(totalBytes int64) error) (io.ReadCloser, error) {
	encoding = strings.ToLower(strings.TrimSpace(encoding))
	if encoding == "" || encoding == "identity" {
		return io.NopCloser(source), nil
	}
	r := &contentReader{encoding: encoding, source: sourcePool.Get().(*bufio.Reader), limit: sizeLimit{maxBytes: maxBytes}}
	r.window.reserve = reserve
	r.source.Reset(source)
	if err := r.openDecoder(); err != nil {
		return nil, readerror.Wrap(err, "Content-Encoding")
	}
	return r, nil
}

func (r *contentReader) openDecoder() (err error) {
	if _, err := r.source.Peek(1); err == io.EOF {
		r.decoder = strings.NewReader("")
		return nil
	} else if err != nil {
		return err
	}
	switch r.encoding {
	case "gzip", "x-gzip", "deflate":
		if err := r.window.growTo(int64(unsafe.Sizeof(inflater{}))); err != nil {
			return err
		}
		streams := deflateStreamsPool.Get().(*deflateStreams)
		streams.isGzip = r.encoding != "deflate"
		r.decoder, err = streams, streams.openStream(r.source)
	case "zstd":
		decoder := zstdDecoderPool.Get().(*zstd.Decoder)
		r.decoder, err = decoder, decoder.Reset(&zstdFrames{source: r.source, window: &r.window})
	case "lz4":
		frames := &lz4Frames{source: r.source, window: &r.window}
		r.decoder, err = lz4.NewReader(frames), frames.peekFrameHeader()
	case "br":
		r.decoder = &brotliStreams{source: r.source, window: &r.window}
	default:
		err = errcode.New(errcode.BadArguments, "%.32q is not supported: expected gzip, deflate, zstd, lz4 or br", r.encoding)
	}
	return err
}

func (r *contentReader) Read(destination []byte) (int, error) {
	if r.decoder == nil {
		return 0, io.ErrClosedPipe
	}
	length, err := r.decoder.Read(destination)
	if limitErr := r.limit.add(length); limitErr != nil {
		length, err = 0, limitErr
	}
	if err != nil && err != io.EOF { //nolint:errorlint // io.EOF is never wrapped.
		err = readerror.Wrap(err, "decompress the "+r.encoding+" body")
	}
	return length, err
}

func (r *contentReader) Close() error {
	switch decoder := r.decoder.(type) {
	case nil:
		return nil
	case *deflateStreams:
		deflateStreamsPool.Put(decoder)
	case *zstd.Decoder:
		if decoder.Reset(nil) == nil && r.window.sizeBytes <= maxPooledWindowBytes {
			zstdDecoderPool.Put(decoder)
		}
	}
	r.source.Reset(nil)
	sourcePool.Put(r.source)
	r.decoder, r.source = nil, nil
	return nil
}
