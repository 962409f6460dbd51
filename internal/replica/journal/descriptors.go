package journal

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

const (
	descriptorRetryDelay = 100 * time.Millisecond
	// descriptorTimeout outlasts the timeouts of the requests that hold descriptors while they wait for the journal.
	descriptorTimeout = time.Minute
)

// descriptorWaitingFS repeats the calls that fail for lack of a file descriptor, so that a shortage is a stall of the disk.
// Pebble panics if it cannot open its next write-ahead log, and a failed flush stops the node.
type descriptorWaitingFS struct{ vfs.FS }

func waitForDescriptor[T any](open func() (T, error)) (T, error) {
	result, err := open()
	for start := time.Now(); durable.IsDescriptorShortage(err) && time.Since(start) < descriptorTimeout; result, err = open() {
		time.Sleep(descriptorRetryDelay)
	}
	return result, err
}

func (d descriptorWaitingFS) Unwrap() vfs.FS { return d.FS }

func (d descriptorWaitingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return d.FS.Create(path, category) })
}

func (d descriptorWaitingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return d.FS.Open(path, options...) })
}

func (d descriptorWaitingFS) OpenDir(path string) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return d.FS.OpenDir(path) })
}

func (d descriptorWaitingFS) List(path string) ([]string, error) {
	return waitForDescriptor(func() ([]string, error) { return d.FS.List(path) })
}

// ReuseForWrite is a rename and then an open, so an attempt that has failed can have moved the file.
func (d descriptorWaitingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	hasFailed := false
	return waitForDescriptor(func() (vfs.File, error) {
		file, err := d.FS.ReuseForWrite(oldPath, path, category)
		if hasFailed && errors.Is(err, fs.ErrNotExist) {
			return d.FS.Create(path, category)
		}
		hasFailed = true
		return file, err
	})
}
