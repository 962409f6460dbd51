package part_test

import (
	"errors"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/storage/part"
)

type errnoReader syscall.Errno

func (r errnoReader) ReadAt([]byte, int64) (int, error) { return 0, syscall.Errno(r) }

func TestFileSystemCorruptionIsCorruption(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{syscall.EUCLEAN: true, syscall.EBADMSG: true, syscall.ENOMEM: false} {
		if _, err := part.Verify(errnoReader(errno), 4096); errors.Is(err, part.ErrCorrupt) != expected {
			t.Errorf("errno %d: error %v, expected ErrCorrupt: %t", errno, err, expected)
		}
	}
}
