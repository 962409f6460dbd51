package writecache

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// adviseHugePages makes the first use of memory, and pinning it for a direct write, cheaper.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// writeDirect appends a prefix of buffers, which are aligned to pages, without the page cache. The prefix is empty if
// the file system has no direct I/O with that alignment.
func writeDirect(file vfs.File, buffers [][]byte) (writtenBytes int, err error) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return 0, nil
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	if err == nil {
		writtenBytes, err = unix.Writev(int(descriptor), buffers)
	}
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	_, resetError := unix.FcntlInt(descriptor, unix.F_SETFL, 0)
	return max(writtenBytes, 0), os.NewSyscallError("direct write", errors.Join(err, resetError))
}
