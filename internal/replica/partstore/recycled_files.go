package partstore

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// In a flood, a part is deleted within seconds. The next one overwrites its file instead, which saves the allocation and the
// discard of an inode and its blocks. journal/write-cache.md has the measurements.

const (
	minRecycledBytes = 256 << 10
	maxRecycledBytes = 16 << 20
	// maxRecycledCount holds the sources of several merges.
	maxRecycledCount = 128
	// recyclingTimeout is how long after the last request files are collected and kept.
	recyclingTimeout = 2 * time.Second
)

// recycledFiles holds retired files in the temporary directory.
type recycledFiles struct {
	mutex sync.Mutex
	files []recycledFile // Sorted by size.
	// addedCount numbers the files. A power loss can return one after syncedCount to its former name, so it must not change yet.
	addedCount, syncedCount uint64
	expiryTimer             *time.Timer // Nil unless files are collected.
}

type recycledFile struct {
	path      string
	sizeBytes int64
	number    uint64
}

func compareRecycledSize(file recycledFile, sizeBytes int64) int {
	return cmp.Compare(file.sizeBytes, sizeBytes)
}

// isCollecting reports whether add can take a file.
func (r *recycledFiles) isCollecting() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.expiryTimer != nil && len(r.files) < maxRecycledCount
}

func (r *recycledFiles) add(path string, sizeBytes int64) (isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiryTimer == nil || sizeBytes < minRecycledBytes || sizeBytes > maxRecycledBytes {
		return false
	}
	r.addedCount++
	index, _ := slices.BinarySearchFunc(r.files, sizeBytes, compareRecycledSize)
	r.files = slices.Insert(r.files, index, recycledFile{path, sizeBytes, r.addedCount})
	return true
}

// beginSync precedes a sync of the parts directory. The caller calls finish if that has succeeded.
func (r *recycledFiles) beginSync() (finish func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addedCount := r.addedCount
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.syncedCount = max(r.syncedCount, addedCount)
	}
}

// take returns the path of the largest file of at most sizeBytes, else of the smallest, else "". It renews the collection,
// at whose end expire runs.
func (r *recycledFiles) take(sizeBytes int64, expire func()) (path string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiryTimer == nil {
		r.expiryTimer = time.AfterFunc(recyclingTimeout, expire)
	}
	r.expiryTimer.Reset(recyclingTimeout)
	best := -1
	for index, file := range r.files {
		if file.number <= r.syncedCount && (best < 0 || file.sizeBytes <= sizeBytes) {
			best = index
		}
	}
	if best >= 0 {
		path = r.files[best].path
		r.files = slices.Delete(r.files, best, best+1)
	}
	return path
}

// takeAll ends the collection.
func (r *recycledFiles) takeAll() (files []recycledFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiryTimer != nil {
		r.expiryTimer.Stop()
	}
	files, r.files, r.expiryTimer = r.files, nil, nil
	return files
}

// recycleOrRemove takes a file that has just left the parts directory. The caller holds removalMutex.
func (s *Store) recycleOrRemove(path string) {
	if s.recycled.isCollecting() {
		s.WriteCache.Evict(path)
		if info, err := s.FS.Stat(path); err == nil && s.recycled.add(path, info.Size()) {
			return
		}
	}
	s.LogFailure("remove a part", s.FS.Remove(path))
}

// RemoveRecycledFiles returns once each retired file that has left the parts directory is unlinked, or reused for a new part.
func (s *Store) RemoveRecycledFiles() {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	for _, file := range s.recycled.takeAll() {
		s.LogFailure("remove a part", s.FS.Remove(file.path))
	}
}

// reuseFile moves a recycled file to path, for the caller to write exactly sizeBytes from its start. It returns nil if it has none.
func (s *Store) reuseFile(path string, sizeBytes int64) vfs.File {
	if sizeBytes < minRecycledBytes || sizeBytes > maxRecycledBytes {
		return nil
	}
	recycledPath := s.recycled.take(sizeBytes, s.RemoveRecycledFiles)
	if recycledPath == "" {
		return nil
	}
	file, err := s.FS.OpenReadWrite(recycledPath, vfs.WriteCategoryUnspecified)
	if err == nil {
		// A write to a part of a page that the file has would read the page first.
		if truncateUnshared(file, sizeBytes-sizeBytes%int64(os.Getpagesize())) {
			if err = s.FS.Rename(recycledPath, path); err == nil {
				return file
			}
		}
		err = errors.Join(err, file.Close())
	}
	s.LogFailure("reuse the file of a part", err)
	s.LogFailure("remove a part", s.FS.Remove(recycledPath))
	return nil
}
