package writecache

import (
	"container/list"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxWriteBytes bounds one direct write, so that it does not stall the syncs of other files.
const maxWriteBytes = 4 << 20

// entry is the cached content of one file. It is immutable once the file is closed.
type entry struct {
	cache     *FS
	chunks    [][]byte // A ring buffer, which holds the end of the file.
	sizeBytes int64
	// referenceCount is one for the cache until the eviction, and one for each read in progress and each Pinned. At 0 the chunks are free.
	referenceCount atomic.Int32

	// Guarded by cache.mutex.
	usage     Usage
	path      string
	element   *list.Element
	closeTime time.Time
}

// getFirstOffset returns the offset from which the file is in memory.
func (e *entry) getFirstOffset() int64 {
	return int64(max(countChunks(e.sizeBytes)-len(e.chunks), 0)) * chunkBytes
}

// getMemory returns the memory for the bytes from offset to end, or to the end of their chunk.
func (e *entry) getMemory(offset, end int64) []byte {
	memory := e.chunks[offset/chunkBytes%int64(len(e.chunks))][offset%chunkBytes:]
	return memory[:min(int64(len(memory)), end-offset)]
}

// copyRange fills buffer, and reports false unless all of its bytes are in memory.
func (e *entry) copyRange(buffer []byte, offset int64) bool {
	end := offset + int64(len(buffer))
	if offset < e.getFirstOffset() || end > e.sizeBytes {
		return false
	}
	for count := 0; count < len(buffer); {
		count += copy(buffer[count:], e.getMemory(offset+int64(count), end))
	}
	return true
}

func (e *entry) tryAcquire() bool {
	for count := e.referenceCount.Load(); count > 0; count = e.referenceCount.Load() {
		if e.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (e *entry) release() {
	if e.referenceCount.Add(-1) == 0 {
		e.cache.mutex.Lock()
		defer e.cache.mutex.Unlock()
		e.cache.trimChunksLocked(e, 0)
	}
}

// reader is an open file that was cached when it was opened.
type reader struct {
	vfs.File
	entry *entry
}

func (r *reader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.entry.tryAcquire() {
		defer r.entry.release()
		if r.entry.copyRange(buffer, offset) {
			return len(buffer), nil
		}
	}
	return r.File.ReadAt(buffer, offset)
}

// Pinned is the content of a closed file, whose memory is not reused before Unpin.
type Pinned struct{ entry *entry }

// Pin returns the content of a file from Open, or nil if it is not in memory.
func Pin(file vfs.File) *Pinned {
	if r, isCached := file.(*reader); isCached && r.entry.tryAcquire() {
		return &Pinned{r.entry}
	}
	return nil
}

// ViewAt returns the bytes from offset to the end of their chunk. They are read-only, and valid until Unpin.
func (p *Pinned) ViewAt(offset int64) []byte {
	if offset < 0 || offset >= p.entry.sizeBytes {
		return nil
	}
	return p.entry.getMemory(offset, p.entry.sizeBytes)
}

// Unpin must be called once. p can be nil.
func (p *Pinned) Unpin() {
	if p != nil {
		p.entry.release()
		p.entry = nil
	}
}

// writer is a cached file that is being written. It is not safe for concurrent use.
type writer struct {
	vfs.File
	entry        *entry
	flushedBytes int64
	err          error // Of a failed write, or os.ErrClosed. Every later operation returns it.
	waitForDisk  DiskWait
}

// DiskWait calls write, which waits for the disk. A writer can give its core to other work meanwhile.
type DiskWait func(write func())

// SetDiskWait passes to wait the writes to the disk within a Write of file, if that is cached.
func SetDiskWait(file vfs.File, wait DiskWait) {
	if w, isCached := file.(*writer); isCached {
		w.waitForDisk = wait
	}
}

// Filler is a file from WrapFile that is cached.
type Filler interface {
	vfs.File
	// Fill appends sizeBytes without a copy. It calls fill for each piece of the cache's memory, and stops at an error.
	Fill(sizeBytes int64, fill func(piece []byte) error) error
}

func (w *writer) Fill(sizeBytes int64, fill func(piece []byte) error) error {
	e := w.entry
	for end := e.sizeBytes + sizeBytes; w.err == nil && e.sizeBytes < end; {
		// The ring buffer must not reuse a chunk that has unflushed bytes.
		limit := w.flushedBytes/chunkBytes*chunkBytes + int64(min(len(e.chunks)*chunkBytes, maxWriteBytes))
		piece := e.getMemory(e.sizeBytes, min(limit, end))
		if w.err = fill(piece); w.err != nil {
			break
		}
		switch e.sizeBytes += int64(len(piece)); {
		case e.sizeBytes < limit:
		case w.waitForDisk == nil:
			w.err = w.flush()
		default:
			w.waitForDisk(func() { w.err = w.flush() })
		}
	}
	return w.err
}

func (w *writer) Write(data []byte) (writtenBytes int, err error) {
	err = w.Fill(int64(len(data)), func(piece []byte) error {
		writtenBytes += copy(piece, data[writtenBytes:])
		return nil
	})
	return writtenBytes, err
}

// flush passes all bytes to the file system: whole pages directly, and the rest through the page cache.
func (w *writer) flush() error {
	e, pageBytes := w.entry, int64(os.Getpagesize())
	w.writeBuffered(min((w.flushedBytes+pageBytes-1)/pageBytes*pageBytes, e.sizeBytes))
	if end := e.sizeBytes / pageBytes * pageBytes; w.err == nil && w.flushedBytes < end {
		var buffers [][]byte
		for offset := w.flushedBytes; offset < end; offset += int64(len(buffers[len(buffers)-1])) {
			buffers = append(buffers, e.getMemory(offset, end))
		}
		writtenBytes, err := writeDirect(w.File, buffers)
		w.flushedBytes, w.err = w.flushedBytes+int64(writtenBytes), err
	}
	w.writeBuffered(e.sizeBytes)
	return w.err
}

func (w *writer) writeBuffered(end int64) {
	for w.err == nil && w.flushedBytes < end {
		writtenBytes, err := w.File.Write(w.entry.getMemory(w.flushedBytes, end))
		w.flushedBytes, w.err = w.flushedBytes+int64(writtenBytes), err
	}
}

func (w *writer) ReadAt(buffer []byte, offset int64) (int, error) {
	if w.err == nil && w.entry.copyRange(buffer, offset) {
		return len(buffer), nil
	}
	if err := w.flush(); err != nil {
		return 0, err
	}
	return w.File.ReadAt(buffer, offset)
}

// ViewAt returns the bytes from offset to the end of their chunk, if they are in memory.
func (w *writer) ViewAt(offset int64) []byte {
	if e := w.entry; w.err == nil && e.getFirstOffset() <= offset && offset < e.sizeBytes {
		return e.getMemory(offset, e.sizeBytes)
	}
	return nil
}

func (w *writer) Sync() error { return errors.Join(w.flush(), w.File.Sync()) }

func (w *writer) SyncData() error { return errors.Join(w.flush(), w.File.SyncData()) }

func (w *writer) Close() error {
	if errors.Is(w.err, os.ErrClosed) {
		return w.err
	}
	err := errors.Join(w.flush(), w.File.Close())
	w.err = os.ErrClosed
	w.entry.cache.finishEntry(w.entry, err == nil)
	return err
}
