package relay

import (
	"errors"
	"io"
	"math/bits"
	"sync"

	"lodestone.example/lodestone.git/internal/statements/ingest"
)

const (
	minBufferBytes = 64 << 10
	// maxInitialBytes bounds what is allocated for a declared size, before the bytes have arrived.
	maxInitialBytes = 1 << 20
)

// bufferPools has the buffers of 1<<index bytes.
var bufferPools [bits.UintSize]sync.Pool

var errRecorderFull = errors.New("the input is too large to be relayed")

// Recorder keeps the start of an input, so that it can be relayed or read again.
type Recorder struct {
	source io.Reader
	data   []byte
	unread []byte // Of data, after Rewind.
}

// NewRecorder returns a recorder that has read prefix, and continues with source. sizeBytes is the expected total, if positive.
func NewRecorder(prefix []byte, source io.Reader, sizeBytes int64) *Recorder {
	r := &Recorder{source: source}
	r.grow(max(len(prefix), int(min(sizeBytes, maxInitialBytes))))
	r.data = append(r.data, prefix...)
	return r
}

// grow makes the capacity larger than sizeBytes.
func (r *Recorder) grow(sizeBytes int) {
	if sizeBytes < cap(r.data) {
		return
	}
	index := bits.Len(uint(max(sizeBytes, minBufferBytes-1)))
	buffer, isPooled := bufferPools[index].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, 0, 1<<index))
	}
	data := append((*buffer)[:0], r.data...)
	r.Release()
	r.data = data
}

// Release recycles the memory. Nothing may refer to the result of GetBytes afterwards.
func (r *Recorder) Release() {
	if data := r.data; data != nil {
		bufferPools[bits.Len(uint(cap(data)-1))].Put(&data)
	}
	r.data, r.unread = nil, nil
}

// GetBytes returns what has been read.
func (r *Recorder) GetBytes() []byte { return r.data }

// IsFull reports whether the input has reached the size at which it is not relayed.
func (r *Recorder) IsFull() bool { return len(r.data) >= ingest.MaxRelayedBytes }

// Read fails once IsFull.
func (r *Recorder) Read(buffer []byte) (int, error) {
	start := len(r.data)
	err := r.readMore(len(buffer))
	return copy(buffer, r.data[start:]), err
}

// ReadAll reads until the end of the input, or until IsFull.
func (r *Recorder) ReadAll() (err error) {
	for err == nil {
		err = r.readMore(ingest.MaxRelayedBytes)
	}
	if err == io.EOF || err == errRecorderFull { //nolint:errorlint // Neither is ever wrapped.
		return nil
	}
	return err
}

func (r *Recorder) readMore(maxBytes int) error {
	if r.IsFull() {
		return errRecorderFull
	}
	start := len(r.data)
	r.grow(start)
	count, err := r.source.Read(r.data[start:min(start+maxBytes, cap(r.data))])
	r.data = r.data[:start+count]
	return err
}

// Rewind returns a reader of the whole input.
func (r *Recorder) Rewind() io.Reader {
	r.unread = r.data
	return rewoundReader{r}
}

// CountUnread returns how many of the recorded bytes the reader of Rewind has yet to return.
func (r *Recorder) CountUnread() int { return len(r.unread) }

type rewoundReader struct{ *Recorder }

func (r rewoundReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.source.Read(buffer)
	}
	count := copy(buffer, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		r.Release()
	}
	return count, nil
}
