package writecache

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SystemFS is vfs.Default with fewer system calls for each small part. That one probes the poller and the file system
// at each open, and the target of each rename (journal/many-partitions.md).
var SystemFS vfs.FS = systemFS{vfs.Default}

type systemFS struct{ vfs.FS }

func (systemFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := openPlainFile(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	for _, option := range options {
		option.Apply(file)
	}
	return file, nil
}

func (s systemFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == smallFileCategory {
		if file, err := openPlainFile(path, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL); !errors.Is(err, unix.EEXIST) {
			return file, err
		}
	}
	return s.FS.Create(path, category)
}

func (systemFS) Rename(oldPath, newPath string) error {
	if err := retryInterrupted(func() error { return unix.Rename(oldPath, newPath) }); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

func (s systemFS) Unwrap() vfs.FS { return s.FS }

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func openPlainFile(path string, flags int) (vfs.File, error) {
	var descriptor int
	err := retryInterrupted(func() (err error) {
		descriptor, err = unix.Open(path, flags|unix.O_CLOEXEC, 0o666)
		return err
	})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return plainFile{os.NewFile(uintptr(descriptor), path)}, nil
}

// plainFile ignores hints, and answers every kind of sync with an fsync.
type plainFile struct{ *os.File }

func (plainFile) Preallocate(_, _ int64) error { return nil }

func (plainFile) Prefetch(_, _ int64) error { return nil }

func (f plainFile) SyncData() error { return f.Sync() }

func (f plainFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.Sync() }

func (f plainFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return plainFileInfo{info}, nil
}

// plainFileInfo has no device ID, which only labels Pebble's disk statistics.
type plainFileInfo struct{ os.FileInfo }

func (plainFileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
