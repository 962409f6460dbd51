package dataformat

import (
	"bufio"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// maxDecompressedBytes bounds the temporary disk space that a small compressed body can take.
const maxDecompressedBytes = 256 << 30

// Body is the decompressed body of an HTTP request.
type Body struct {
	io.Reader
	admission *ingest.Admission
	decoders  []io.Closer
}

// OpenBody removes the Content-Encoding encoding from source, and then the checksummed frames if it has any. It charges admission.
func OpenBody(source io.Reader, encoding string, hasFrames bool, admission *ingest.Admission) (*Body, error) {
	if encoding == "" && !hasFrames {
		return &Body{Reader: source}, nil
	}
	content, err := compress.NewReservingContentReader(encoding, source, maxDecompressedBytes, admission.ReserveWindow)
	if err != nil {
		return nil, err
	}
	body := &Body{Reader: reservingReader{content, admission}, admission: admission, decoders: []io.Closer{content}}
	if hasFrames {
		frames := compress.NewReader(content, maxDecompressedBytes)
		frames.Reserve = admission.ReserveDecompressed
		body.Reader, body.decoders = frames, append(body.decoders, frames)
	}
	return body, nil
}

// Close recycles the buffers of the decompressors. It does nothing if b is nil or closed.
func (b *Body) Close() {
	if b == nil || b.decoders == nil {
		return
	}
	for _, decoder := range slices.Backward(b.decoders) {
		_ = decoder.Close() // It only recycles buffers.
	}
	_ = b.admission.ReserveWindow(0) // The input has ended, so there is nothing to refuse.
	b.decoders = nil
}

// reservingReader charges the output of a decompressor to an admission.
type reservingReader struct {
	reader    io.Reader
	admission *ingest.Admission
}

func (r reservingReader) Read(buffer []byte) (int, error) {
	count, readErr := r.reader.Read(buffer)
	if err := r.admission.ReserveDecompressed(count); err != nil {
		return 0, err
	}
	return count, readErr
}

// ReadBlock reads the block of a Data packet of the native protocol. A block without fields ends the data.
// reserveFrame is compress.Reader.Reserve, and reserveValues nativeblock.Options.Reserve.
func ReadBlock(packets *bufio.Reader, revision int, isCompressed bool, reserveFrame, reserveValues func(sizeBytes int) error) ([]column.Field, *column.Block, error) {
	var source nativeblock.Source = packets
	if isCompressed {
		frames := compress.NewReader(packets, nativeblock.MaxBlockBytes)
		defer frames.Close()
		frames.Reserve = reserveFrame
		source = frames
	}
	fields, block, err := nativeblock.Decode(source, nativeblock.Options{Revision: revision, Reserve: reserveValues})
	if errcode.Is(err, errcode.StdException) {
		err = errcode.New(errcode.IncorrectData, "cannot read a Data packet: %w", err)
	}
	if err == nil && isCompressed && source.Buffered() > 0 {
		err = errcode.New(errcode.IncorrectData, "a compressed frame has %d bytes after its block", source.Buffered())
	}
	return fields, block, err
}
