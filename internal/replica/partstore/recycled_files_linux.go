package partstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// truncateUnshared shortens file to at most maxBytes. It reports false if it fails, or if a backup or a reader in any process
// could see the change: the kernel grants a write lease only for the sole descriptor of a file.
func truncateUnshared(file vfs.File, maxBytes int64) bool {
	descriptor := file.Fd()
	var status unix.Stat_t
	if descriptor == vfs.InvalidFd || unix.Fstat(int(descriptor), &status) != nil || status.Nlink != 1 {
		return false
	}
	for _, lease := range []int{unix.F_WRLCK, unix.F_UNLCK} {
		if _, err := unix.FcntlInt(descriptor, unix.F_SETLEASE, lease); err != nil {
			return false
		}
	}
	return status.Size <= maxBytes || unix.Ftruncate(int(descriptor), maxBytes) == nil
}
