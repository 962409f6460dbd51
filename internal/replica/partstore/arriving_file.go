package partstore

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// MaxTailBytes bounds the end of a part that a transfer sends first. It holds the footer of a part of 100 GB.
const MaxTailBytes = copyBufferBytes

// arrivingFile is a part in transfer. A read first writes the bytes up to its end to the file, unless the tail has them.
type arrivingFile struct {
	file     vfs.File
	source   io.Reader
	throttle func(bytes int) error // Can be nil.

	writtenBytes, sizeBytes int64
	buffer                  []byte
	lastChunk               []byte // In buffer. It ends at writtenBytes.
	tail                    []byte // The sender's copy of the last bytes, which finish compares with the file.
	err                     error  // Of the transfer or a write. It ends both.
}

func (a *arrivingFile) ReadAt(destination []byte, offset int64) (int, error) {
	if tailOffset := a.sizeBytes - int64(len(a.tail)); offset >= tailOffset {
		return bytes.NewReader(a.tail).ReadAt(destination, offset-tailOffset)
	}
	if err := a.receiveUntil(offset + int64(len(destination))); err != nil {
		return 0, err
	}
	if chunkOffset := a.writtenBytes - int64(len(a.lastChunk)); offset >= chunkOffset {
		return bytes.NewReader(a.lastChunk).ReadAt(destination, offset-chunkOffset)
	}
	return a.file.ReadAt(destination, offset)
}

func (a *arrivingFile) receiveUntil(offset int64) error {
	for a.err == nil && a.writtenBytes < min(offset, a.sizeBytes) {
		a.lastChunk = a.buffer[:min(a.sizeBytes-a.writtenBytes, int64(len(a.buffer)))]
		_, err := io.ReadFull(a.source, a.lastChunk)
		if err == nil && a.throttle != nil {
			err = a.throttle(len(a.lastChunk))
		}
		if err != nil {
			a.err = InterruptedError{err}
		} else if _, a.err = a.file.Write(a.lastChunk); a.err == nil {
			a.writtenBytes += int64(len(a.lastChunk))
		}
	}
	return a.err
}

// finish receives the rest of the part.
func (a *arrivingFile) finish() error {
	if err := a.receiveUntil(a.sizeBytes); err != nil || len(a.tail) == 0 {
		return err
	}
	written := a.buffer[:len(a.tail)]
	if count, err := a.file.ReadAt(written, a.sizeBytes-int64(len(written))); count < len(written) {
		return err
	}
	if !bytes.Equal(written, a.tail) {
		return part.NewCorruptionError("", "the last %d bytes of the part differ from their copy", len(written))
	}
	return nil
}
