package shardtest

import (
	"bytes"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CapacityBytes is the size that a Disk reports.
const CapacityBytes = 100 << 30

// Operation is one call to a file system.
type Operation struct {
	// Name is create, write, sync, rename, link, remove or mkdir. Only an observer also sees open, close, read, stat and list.
	Name string
	Path string
}

// Interceptor runs in place of each Operation. It calls perform to let the operation happen.
type Interceptor func(operation Operation, perform func() error) error

// Disk is a file system in memory whose changes can be intercepted. Each write is two operations, one for
// each half of its bytes, so that a crash can tear it.
type Disk struct {
	*vfs.MemFS
	interceptor atomic.Pointer[Interceptor]
	observer    atomic.Pointer[func(Operation)]
	injector    atomic.Pointer[func(Operation) error]
}

// NewDisk returns an empty disk that tracks which of its changes are durable.
func NewDisk() *Disk { return WrapDisk(vfs.NewCrashableMem()) }

// WrapDisk returns a disk with the content of memory.
func WrapDisk(memory *vfs.MemFS) *Disk {
	disk := &Disk{MemFS: memory}
	disk.SetFreeBytes(CapacityBytes)
	disk.SetInterceptor(nil)
	return disk
}

// SetFreeBytes sets the free space that the disk reports. It does not limit writes.
func (d *Disk) SetFreeBytes(freeBytes uint64) {
	d.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: CapacityBytes, UsedBytes: CapacityBytes - freeBytes})
}

// SetInterceptor replaces the interceptor. Nil lets every operation happen.
func (d *Disk) SetInterceptor(interceptor Interceptor) {
	if interceptor == nil {
		interceptor = func(_ Operation, perform func() error) error { return perform() }
	}
	d.interceptor.Store(&interceptor)
}

// SetObserver makes observe run before each Operation, including those that change nothing. It can block.
func (d *Disk) SetObserver(observe func(Operation)) { d.observer.Store(&observe) }

// SetErrorInjector makes each Operation except a close fail with the result of inject, unless that is nil.
func (d *Disk) SetErrorInjector(inject func(Operation) error) { d.injector.Store(&inject) }

// observe returns the injected error.
func (d *Disk) observe(name, path string) error {
	if observe := d.observer.Load(); observe != nil {
		(*observe)(Operation{Name: name, Path: path})
	}
	if inject := d.injector.Load(); inject != nil && name != "close" {
		return (*inject)(Operation{Name: name, Path: path})
	}
	return nil
}

func (d *Disk) intercept(name, path string, perform func() error) error {
	if err := d.observe(name, path); err != nil {
		return err
	}
	return (*d.interceptor.Load())(Operation{Name: name, Path: path}, perform)
}

func (d *Disk) createFile(path string, create func() (vfs.File, error)) (file vfs.File, err error) {
	err = d.intercept("create", path, func() (err error) {
		file, err = create()
		return err
	})
	return d.wrapFile(file, path, err)
}

func (d *Disk) wrapFile(file vfs.File, path string, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, disk: d, path: path}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.createFile(path, func() (vfs.File, error) { return d.MemFS.Create(path, category) })
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.createFile(path, func() (vfs.File, error) { return d.MemFS.ReuseForWrite(oldPath, path, category) })
}

// Open implements vfs.FS.
func (d *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := d.observe("open", path); err != nil {
		return nil, err
	}
	file, err := d.MemFS.Open(path, options...)
	return d.wrapFile(file, path, err)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) { return d.Open(path) }

// Stat implements vfs.FS.
func (d *Disk) Stat(path string) (vfs.FileInfo, error) {
	if err := d.observe("stat", path); err != nil {
		return nil, err
	}
	return d.MemFS.Stat(path)
}

// List implements vfs.FS.
func (d *Disk) List(path string) ([]string, error) {
	if err := d.observe("list", path); err != nil {
		return nil, err
	}
	return d.MemFS.List(path)
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldPath, path string) error {
	return d.intercept("rename", path, func() error { return d.MemFS.Rename(oldPath, path) })
}

// Link implements vfs.FS.
func (d *Disk) Link(oldPath, path string) error {
	return d.intercept("link", path, func() error { return d.MemFS.Link(oldPath, path) })
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.intercept("remove", path, func() error { return d.MemFS.Remove(path) })
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(path string) error {
	return d.intercept("remove", path, func() error { return d.MemFS.RemoveAll(path) })
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(path string, mode fs.FileMode) error {
	return d.intercept("mkdir", path, func() error { return d.MemFS.MkdirAll(path, mode) })
}

type diskFile struct {
	vfs.File
	disk *Disk
	path string
}

func (f *diskFile) Write(data []byte) (writtenBytes int, err error) {
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		err = f.disk.intercept("write", f.path, func() error {
			count, err := f.File.Write(bytes.Clone(half)) // Under the race detector, MemFS overwrites its argument.
			writtenBytes += count
			return err
		})
		if err != nil {
			break
		}
	}
	return writtenBytes, err
}

func (f *diskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.disk.observe("read", f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *diskFile) Close() error {
	_ = f.disk.observe("close", f.path) // It is nil.
	return f.File.Close()
}

func (f *diskFile) Sync() error { return f.disk.intercept("sync", f.path, f.File.Sync) }

func (f *diskFile) SyncData() error { return f.disk.intercept("sync", f.path, f.File.SyncData) }
