package part

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// readStallTimeout is how long one system call can take before it is a fault.
	readStallTimeout = 5 * time.Second
	// readErrorLifetime outlasts the interval of the TTL check, which can be the only reader.
	readErrorLifetime = 15 * time.Second
)

// readMonitor notices reads that fail or hang. A read takes no lock and reads no clock: it is counted in one of two
// generations, and checkReads starts the next generation when the previous one has no pending read.
type readMonitor struct {
	generation    atomic.Uint32 // 0 or 1.
	pendingCounts [2]atomic.Int64
	newError      atomic.Pointer[error]

	mutex                 sync.Mutex // Guards the fields below.
	generationAt, errorAt time.Time
	lastError             error
}

func (m *readMonitor) beginRead() (generation uint32) {
	generation = m.generation.Load()
	m.pendingCounts[generation].Add(1)
	return generation
}

// finishRead ignores a missing or truncated file, which is no fault of the disk.
func (m *readMonitor) finishRead(generation uint32, err error) {
	m.pendingCounts[generation].Add(-1)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		m.newError.Store(new(err))
	}
}

func (m *readMonitor) checkReads(now time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.newError.Swap(nil); err != nil {
		m.lastError, m.errorAt = *err, now
	} else if now.Sub(m.errorAt) > readErrorLifetime {
		m.lastError = nil
	}
	if previous := 1 - m.generation.Load(); m.pendingCounts[previous].Load() == 0 {
		m.generation.Store(previous)
		m.generationAt = now
	} else if now.Sub(m.generationAt) > readStallTimeout {
		return fmt.Errorf("a read has taken over %v", readStallTimeout)
	}
	return m.lastError
}

// CheckReads returns an error while a read of a part hangs, and for some time after one has failed.
// It measures both from the call that first sees them, so it must be called regularly.
func (c *Cache) CheckReads() error { return c.monitor.checkReads(time.Now()) }

func (c *Cache) openFile(owner *File, options ...vfs.OpenOption) (vfs.File, error) {
	generation := c.monitor.beginRead()
	file, err := owner.open(options...)
	if c.monitor.finishRead(generation, err); err != nil {
		return nil, err
	}
	return monitoredFile{file, &c.monitor}, nil
}

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	generation := f.monitor.beginRead()
	count, err := f.File.ReadAt(buffer, offset)
	f.monitor.finishRead(generation, err)
	return count, err
}
