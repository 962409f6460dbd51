package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateLocalDirectory is CreateDirectory on the operating system's file system, with mode for new directories.
func CreateLocalDirectory(path string, mode fs.FileMode) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	return CreateDirectory(permissionFS{FS: vfs.Default, mode: mode}, path)
}

// WriteLocalFile is WriteFile on the operating system's file system. Like os.WriteFile, it follows a symbolic link, keeps
// the permissions and the owner of an existing file, and gives mode to a new one.
func WriteLocalFile(path string, data []byte, mode fs.FileMode) error {
	filesystem := permissionFS{FS: vfs.Default, mode: mode}
	if existing, err := os.Stat(path); err == nil {
		filesystem.replaced = existing
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return WriteFile(filesystem, path, data)
}

// permissionFS sets the permissions of a file before it has any content.
type permissionFS struct {
	vfs.FS
	mode     fs.FileMode
	replaced fs.FileInfo // Overrides mode, unless it is nil.
}

func (p permissionFS) MkdirAll(path string, _ fs.FileMode) error { return p.FS.MkdirAll(path, p.mode) }

func (p permissionFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = os.Remove(path) // The remainder of an interrupted write. O_EXCL reports a failure.
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, p.mode)
	if err != nil {
		return nil, err
	}
	defer created.Close()
	file, err := p.OpenReadWrite(path, category)
	if err != nil || p.replaced == nil {
		return file, err
	}
	owner := p.replaced.Sys().(*syscall.Stat_t)
	if err := errors.Join(created.Chown(int(owner.Uid), int(owner.Gid)), created.Chmod(p.replaced.Mode())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
