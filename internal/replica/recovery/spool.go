package recovery

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxSpoolMemoryBytes is four deliveries of the usual size.
const maxSpoolMemoryBytes = 64 << 20

// SpoolMemory counts the bytes of a node's deliveries that its disk has refused. The zero value is ready for use.
type SpoolMemory struct{ usedBytes atomic.Int64 }

func (m *SpoolMemory) tryAcquire(byteCount int) bool {
	if m.usedBytes.Add(int64(byteCount)) > maxSpoolMemoryBytes {
		m.usedBytes.Add(-int64(byteCount))
		return false
	}
	return true
}

// spool holds the rebuilt parts of one log entry, one after the other, so that it needs one descriptor for any number of partitions.
// Its content is fileBytes of a temporary file, and then overflow. Reads follow the last write, and can be concurrent.
type spool struct {
	group     *groupClient
	path      string
	file      vfs.File // Nil if it could not be created.
	fileBytes int64
	fileError error        // The first one. No write goes to file after it.
	memory    *SpoolMemory // If nil, fileError fails the write.
	overflow  []byte
}

// createSpool returns a spool that the caller must remove. A delivery frees space, so it may use that of merges, and then memory.
func (g *groupClient) createSpool(isDelivery bool) *spool {
	s := &spool{group: g, path: g.Files.CreateTemporaryPath()}
	if isDelivery {
		s.memory = g.SpoolMemory
	}
	file, err := g.FS.Create(s.path, vfs.WriteCategoryUnspecified)
	if s.fileError = err; err == nil {
		s.file = g.Files.LimitWrites(file, !isDelivery)
	}
	return s
}

func (s *spool) getSize() int64 { return s.fileBytes + int64(len(s.overflow)) }

func (s *spool) Write(data []byte) (int, error) {
	if s.fileError == nil {
		if _, s.fileError = s.file.Write(data); s.fileError == nil {
			s.fileBytes += int64(len(data))
			return len(data), nil
		}
	}
	if s.memory == nil || !s.memory.tryAcquire(len(data)) {
		return 0, s.fileError
	}
	s.overflow = append(s.overflow, data...)
	return len(data), nil
}

func (s *spool) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	if offset < s.fileBytes {
		expectedBytes := min(int64(len(buffer)), s.fileBytes-offset)
		if readBytes, err = s.file.ReadAt(buffer[:expectedBytes], offset); int64(readBytes) < expectedBytes {
			return readBytes, err
		}
	}
	if readBytes += copy(buffer[readBytes:], s.overflow[min(max(offset-s.fileBytes, 0), int64(len(s.overflow))):]); readBytes < len(buffer) {
		return readBytes, io.EOF
	}
	return readBytes, nil
}

func (s *spool) remove() {
	if s.memory != nil {
		s.memory.usedBytes.Add(-int64(len(s.overflow)))
	}
	if s.file != nil {
		s.group.logFailure("remove the replayed parts", errors.Join(s.file.Close(), s.group.FS.Remove(s.path)))
	}
}
