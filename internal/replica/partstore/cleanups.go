package partstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// Invariant: each file of the parts and temporary directories has an owner. That is the inventory, the call that is writing or
// publishing it, the queue of retired files, or failedCleanups. A call that gives a file up therefore never only logs a failure
// to move or delete it: it passes the file to recordCleanup, and RunRemovals repeats the cleanup until it succeeds.

const cleanupRetryDelay = time.Second

// failedCleanups has the files that are out of use, and that are still at their paths.
type failedCleanups struct {
	mutex  sync.Mutex
	byPath map[string]*cleanup
}

// cleanup moves or deletes one file. It runs under renameMutex.
type cleanup struct{ run func() error }

func (c *failedCleanups) find(path string) *cleanup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byPath[path]
}

// cancel precedes the next retry once path has a new owner. The caller holds renameMutex.
func (c *failedCleanups) cancel(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.byPath, path)
}

func (c *failedCleanups) list() map[string]*cleanup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.byPath)
}

func (c *failedCleanups) isEmpty() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.byPath) == 0
}

// recordCleanup takes the result of an attempt to move or delete path. Unless the file is gone, it schedules retry.
func (s *Store) recordCleanup(path string, err error, retry func() error) {
	if s.isCleanupDone(path, err) {
		return
	}
	s.Logger.Error("a file could not be moved or deleted, and will be tried again", "path", path, "error", err)
	s.cleanups.mutex.Lock()
	defer s.cleanups.mutex.Unlock()
	s.cleanups.byPath[path] = &cleanup{run: retry}
	wait.Wake(s.removalWakeup)
}

// isCleanupDone looks at path, because err can be about a missing directory, or about the sync after a move.
func (s *Store) isCleanupDone(path string, err error) bool {
	if err == nil {
		return true
	}
	_, err = s.FS.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// recordRemoval is recordCleanup for the deletion of path.
func (s *Store) recordRemoval(path string, err error) {
	s.recordCleanup(path, err, func() error { return s.FS.Remove(path) })
}

// RetryCleanups repeats each move and deletion that has failed, and returns an error while one still fails.
func (s *Store) RetryCleanups() (result error) {
	for path, failed := range s.cleanups.list() {
		s.renameMutex.Lock()
		if s.cleanups.find(path) == failed {
			if err := failed.run(); s.isCleanupDone(path, err) {
				s.cleanups.cancel(path)
			} else {
				result = cmp.Or(result, fmt.Errorf("move or delete %s: %w", path, err))
			}
		}
		s.renameMutex.Unlock()
	}
	return result
}

// temporaryFS passes each temporary file that it fails to delete to the store. No temporary path is used twice.
type temporaryFS struct {
	vfs.FS
	store *Store
}

// Unwrap implements vfs.FS.
func (f temporaryFS) Unwrap() vfs.FS { return f.FS }

// Remove implements vfs.FS.
func (f temporaryFS) Remove(path string) error {
	err := f.FS.Remove(path)
	if err != nil && f.store.isTemporaryPath(path) && f.store.cleanups.find(path) == nil {
		f.store.recordRemoval(path, err)
	}
	return err
}

func (s *Store) isTemporaryPath(path string) bool {
	return strings.HasPrefix(path, s.GetPath(temporaryDirectory))
}

// DiscardTemporaryFile deletes path if it is the result of CreateTemporaryPath, and leaves any other file alone.
func (s *Store) DiscardTemporaryFile(path string) {
	if s.isTemporaryPath(path) {
		_ = s.FS.Remove(path) // temporaryFS records a failure.
	}
}
