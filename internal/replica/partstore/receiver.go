package partstore

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

const (
	copyBufferBytes = 1 << 20
	// writebackBytes makes a large file reach the disk in steps, so that its fsync does not stall the others.
	writebackBytes = 4 << 20
	// MaxParallelSyncs lets the file system commit many files together. Each sync occupies a thread, so it bounds
	// all inserts of the node.
	MaxParallelSyncs = 32
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// Receiver writes the part files of one transfer, and verifies and syncs them.
type Receiver struct {
	Store *Store
	Usage writecache.Usage
	// SyncSlots has one element for each background sync.
	SyncSlots chan struct{}
	// Paths lists the received files.
	Paths []string
	syncs errgroup.Group
	// lastFile is not synced yet. Finish does that itself, so that a transfer of one file needs no goroutine.
	lastFile vfs.File
	// Throttle, if not nil, is called after each chunk that was read.
	Throttle func(bytes int) error
}

// Receive copies one part from source to a new file at path.
func (r *Receiver) Receive(source io.Reader, path string, expected manifest.NewPart, reservation *diskbudget.Reservation) error {
	r.Paths = append(r.Paths, path)
	file, err := r.Store.CreateFile(path, expected.SizeBytes, r.Usage, reservation)
	if err != nil {
		return err
	}
	if filler, isFiller := file.(writecache.Filler); isFiller && r.Throttle == nil {
		err = fillVerified(filler, source, expected)
	} else {
		_, err = r.CopyVerified(file, source, expected, 0, 0)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	r.ScheduleSync(file)
	return nil
}

// ScheduleSync takes over a complete file.
func (r *Receiver) ScheduleSync(file vfs.File) {
	r.syncLastFile()
	r.lastFile = file
}

// syncLastFile starts the sync of lastFile in the background.
func (r *Receiver) syncLastFile() {
	if previous := r.lastFile; previous != nil {
		r.SyncSlots <- struct{}{}
		r.syncs.Go(func() error {
			defer func() { <-r.SyncSlots }()
			return SyncAndClose(previous)
		})
	}
	r.lastFile = nil
}

// SyncAndClose makes the content of file durable, and closes it.
func SyncAndClose(file vfs.File) error { return errors.Join(file.Sync(), file.Close()) }

// CopyVerified appends the bytes of a part from offset to file, and returns the offset that it has reached. source starts
// with a copy of the part's last tailBytes. If those hold the footer, no byte is read back after it has left the page cache.
func (r *Receiver) CopyVerified(file vfs.File, source io.Reader, expected manifest.NewPart, offset, tailBytes uint64) (uint64, error) {
	if tailBytes > min(expected.SizeBytes, MaxTailBytes) {
		return offset, fmt.Errorf("a part of %d bytes has a tail of %d", expected.SizeBytes, tailBytes)
	}
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	arriving := &arrivingFile{
		file: file, source: source, throttle: r.Throttle, buffer: buffer[:], tail: make([]byte, tailBytes),
		writtenBytes: int64(offset), sizeBytes: int64(expected.SizeBytes),
	}
	if _, err := io.ReadFull(source, arriving.tail); err != nil {
		return offset, InterruptedError{err}
	}
	verifyErr := verifyPart(arriving, arriving.sizeBytes, expected.RowCount, expected.AttemptIDSum)
	// The transfer continues after a bad checksum in the tail, so that the sender finds its own corruption.
	if err := arriving.finish(); err != nil {
		return uint64(arriving.writtenBytes), err
	}
	return expected.SizeBytes, verifyErr
}

// fillVerified is CopyVerified for a whole part, without a buffer.
func fillVerified(file writecache.Filler, source io.Reader, expected manifest.NewPart) error {
	err := file.Fill(int64(expected.SizeBytes), func(piece []byte) error {
		if _, err := io.ReadFull(source, piece); err != nil {
			return InterruptedError{err}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return verifyPart(file, int64(expected.SizeBytes), expected.RowCount, expected.AttemptIDSum)
}

// InterruptedError is a failure of the source of a transfer, after which the written bytes are still valid.
type InterruptedError struct{ error }

func (e InterruptedError) Unwrap() error { return e.error }

// Finish waits until the files are durable. If that or the transfer has failed, it removes them.
func (r *Receiver) Finish(transferError error) error {
	err := transferError
	if r.lastFile != nil {
		err, r.lastFile = errors.Join(err, SyncAndClose(r.lastFile)), nil
	}
	err = errors.Join(err, r.syncs.Wait())
	if err != nil {
		for _, path := range r.Paths {
			r.Store.LogFailure("remove an incomplete part", r.Store.FS.Remove(path))
		}
	}
	return err
}

// verifyPart checks every checksum of a part, and that it holds the expected rows. The encoders then learn of
// its symbol tables.
func verifyPart(file io.ReaderAt, sizeBytes int64, rowCount, attemptIDSum uint64) error {
	summary, err := part.Verify(file, sizeBytes)
	if err == nil {
		err = CheckSummary(summary, rowCount, attemptIDSum)
	}
	if err == nil {
		part.OfferSymbolTables(file, sizeBytes)
	}
	return err
}

// CheckSummary returns a corruption error unless summary has rowCount and attemptIDSum.
func CheckSummary(summary part.Summary, rowCount, attemptIDSum uint64) error {
	if summary.RowCount != rowCount || summary.AttemptIDSum != attemptIDSum {
		return part.NewCorruptionError("", "the part has %d rows with digest %x, expected %d rows with digest %x",
			summary.RowCount, summary.AttemptIDSum, rowCount, attemptIDSum)
	}
	return nil
}

// CopyFile copies the bytes of source from offset to sizeBytes into target.
func CopyFile(target io.Writer, source io.ReaderAt, offset, sizeBytes int64) error {
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(target, io.NewSectionReader(source, offset, sizeBytes-offset), buffer[:])
	return err
}
