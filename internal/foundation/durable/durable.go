// Package durable makes changes to a file system that survive a power loss. The fsync of a file does not
// cover its name, which needs the fsync of its directory.
package durable

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DirectoryMode is the mode of new directories.
const DirectoryMode = 0o750

// IsDescriptorShortage reports whether a call has failed only because no file descriptor was free. It can then be repeated.
func IsDescriptorShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncParent makes the creation, renaming or removal of path durable.
func SyncParent(filesystem vfs.FS, path string) error {
	return SyncDirectory(filesystem, filesystem.PathDir(path))
}

// CreateDirectory creates path and its missing parents.
func CreateDirectory(filesystem vfs.FS, path string) error {
	parent := filesystem.PathDir(path)
	if _, err := filesystem.Stat(parent); err != nil && parent != path {
		if err := CreateDirectory(filesystem, parent); err != nil {
			return err
		}
	}
	if err := filesystem.MkdirAll(path, DirectoryMode); err != nil {
		return err
	}
	return SyncDirectory(filesystem, parent)
}

// WriteFile replaces the file at path atomically. It may overwrite data.
func WriteFile(filesystem vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncParent(filesystem, path)
}
