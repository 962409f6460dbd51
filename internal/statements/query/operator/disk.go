package operator

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Disk is the space for the temporary files of all queries of a node. It is safe for concurrent use.
//
// A file is unlinked before its first write, so the kernel frees its space when it is closed or the process ends.
type Disk struct {
	// RepeatRemoval, if not nil, takes an empty file that could not be unlinked, and calls remove until it succeeds. It is set before the first use.
	RepeatRemoval func(path string, remove func(context.Context) error)
	directory     string
	getSpareBytes func() int64
	removeFile    func(path string) error // It succeeds for an absent file.

	mutex                   sync.Mutex
	files                   map[*TemporaryFile]struct{} // The open ones.
	usedBytes, writtenBytes int64
}

// OpenDisk removes directory, in which a crash can leave an empty file. getSpareBytes returns the free space that parts do not need.
// The files never total more than that, so they take at most half of what would be spare without them.
func OpenDisk(directory string, getSpareBytes func() int64) (*Disk, error) {
	if err := os.RemoveAll(directory); err != nil {
		return nil, fmt.Errorf("remove the temporary files of earlier queries: %w", err)
	}
	return &Disk{directory: directory, getSpareBytes: getSpareBytes, removeFile: os.RemoveAll, files: map[*TemporaryFile]struct{}{}}, nil
}

// GetUsage returns the size of the open files, and the total of all writes.
func (d *Disk) GetUsage() (usedBytes, writtenBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBytes, d.writtenBytes
}

// RegisterMetrics exports the results of GetUsage.
func (d *Disk) RegisterMetrics(registerer prometheus.Registerer) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestone_query_temporary_bytes", Help: "Size of the temporary files of queries."},
		func() float64 { usedBytes, _ := d.GetUsage(); return float64(usedBytes) })
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{Name: "lodestone_query_spilled_bytes_total", Help: "Bytes that queries wrote to temporary files."},
		func() float64 { _, writtenBytes := d.GetUsage(); return float64(writtenBytes) })
}

// ReclaimSpace closes all files. The queries that still need theirs fail.
func (d *Disk) ReclaimSpace() { d.closeFiles(func(*TemporaryFile) bool { return true }) }

func (d *Disk) closeFiles(isSelected func(*TemporaryFile) bool) {
	var selected []*TemporaryFile
	d.mutex.Lock()
	for f := range d.files {
		if isSelected(f) {
			selected, d.usedBytes = append(selected, f), d.usedBytes-f.sizeBytes
			delete(d.files, f)
		}
	}
	d.mutex.Unlock()
	for _, f := range selected {
		_ = f.file.Close() // Its content is discarded.
	}
}

// TemporaryFile is an append-only file that is created by its first write. It is safe for concurrent use.
type TemporaryFile struct {
	owner     *Memory
	writer    *Memory      // Its CountWrites includes the file.
	create    func() error // It runs once.
	file      *os.File
	sizeBytes int64 // Guarded by the mutex of the disk.
}

// NewTemporaryFile returns an empty file. Releasing m or one of its ancestors closes it.
func (m *Memory) NewTemporaryFile() *TemporaryFile {
	f := &TemporaryFile{owner: m, writer: m}
	f.create = sync.OnceValue(func() (err error) {
		if err := os.MkdirAll(m.disk.directory, 0o750); err != nil {
			return err
		}
		f.file, err = os.CreateTemp(m.disk.directory, "query-")
		if err != nil {
			return err
		}
		m.disk.mutex.Lock()
		m.disk.files[f] = struct{}{}
		m.disk.mutex.Unlock()
		if m.isReleased() { // A worker that has waited for the disk can outlive its query.
			f.Close()
		}
		if err = m.disk.removeFile(f.file.Name()); err != nil && m.disk.RepeatRemoval != nil {
			m.disk.RepeatRemoval(f.file.Name(), func(context.Context) error { return m.disk.removeFile(f.file.Name()) })
		}
		return err
	})
	return f
}

// Close frees the space of the file.
func (f *TemporaryFile) Close() {
	if disk := f.owner.disk; disk != nil {
		disk.closeFiles(func(other *TemporaryFile) bool { return other == f })
	}
}

// Extent is the location of the bytes of one TemporaryFile.Append.
type Extent struct {
	file      *os.File
	offset    int64
	sizeBytes int
	checksum  uint32
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// CountWrites returns how many calls of TemporaryFile.Append are running and have returned, for m and its descendants.
// They tell a stuck disk from a busy one.
func (m *Memory) CountWrites() (pendingCount, finishedCount uint64) {
	finishedCount = m.finishedWriteCount.Load()
	return m.startedWriteCount.Load() - finishedCount, finishedCount
}

// Append writes data, or fails if that would exceed the budget of the disk.
func (f *TemporaryFile) Append(data []byte) (Extent, error) {
	for m := f.writer; m != nil; m = m.parent {
		m.startedWriteCount.Add(1)
		defer m.finishedWriteCount.Add(1)
	}
	if err := f.create(); err != nil {
		return Extent{}, wrapFileError(err)
	}
	offset, err := f.allocateRange(int64(len(data)))
	if err != nil {
		return Extent{}, err
	}
	if _, err := f.file.WriteAt(data, offset); err != nil {
		return Extent{}, wrapFileError(err)
	}
	return Extent{file: f.file, offset: offset, sizeBytes: len(data), checksum: crc32.Checksum(data, checksumTable)}, nil
}

func (f *TemporaryFile) allocateRange(sizeBytes int64) (offset int64, err error) {
	d := f.owner.disk
	spareBytes := d.getSpareBytes()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isOpen := d.files[f]; !isOpen {
		return 0, wrapFileError(os.ErrClosed)
	}
	if limitBytes := (d.usedBytes + spareBytes) / 2; d.usedBytes+sizeBytes > limitBytes {
		return 0, errcode.New(errcode.NotEnoughSpace,
			"the temporary files of queries would take %d bytes, the limit is %d, half of the spare disk space", d.usedBytes+sizeBytes, limitBytes)
	}
	offset = f.sizeBytes
	f.sizeBytes, d.usedBytes, d.writtenBytes = offset+sizeBytes, d.usedBytes+sizeBytes, d.writtenBytes+sizeBytes
	return offset, nil
}

// Read returns the bytes of the extent.
func (e Extent) Read() ([]byte, error) {
	data := make([]byte, e.sizeBytes)
	if _, err := e.file.ReadAt(data, e.offset); err != nil {
		return nil, wrapFileError(err)
	}
	if crc32.Checksum(data, checksumTable) != e.checksum {
		return nil, errcode.New(errcode.ChecksumDoesntMatch, "a temporary file of the query is corrupt at offset %d", e.offset)
	}
	return data, nil
}

func wrapFileError(err error) error {
	if errors.Is(err, os.ErrClosed) {
		return errcode.New(errcode.NotEnoughSpace, "the temporary files of the query were removed, because parts need the disk space")
	}
	if durable.IsDescriptorShortage(err) {
		return errcode.New(errcode.TooManySimultaneousQueries, "no file descriptor is free for a temporary file of the query; retry later: %w", err)
	}
	return errcode.New(errcode.StdException, "access a temporary file of the query: %w", err)
}
