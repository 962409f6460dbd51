package part

import (
	"cmp"
	"container/list"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CacheOptions holds the limits of a Cache. A zero field takes its default.
type CacheOptions struct {
	// MaximumOpenFiles is exceeded only by files that are being read at that moment. The default is 512.
	MaximumOpenFiles int
	// MaximumMemoryBytes bounds footers, segment indexes, string dictionaries and small blocks. The default is 192 MiB.
	MaximumMemoryBytes int64
}

// Cache bounds a node's open part files and the memory of their metadata. It evicts the least recently used file,
// and the oldest entry that was not used during its last pass through the queue.
// Dictionaries are larger than indexes by orders of magnitude, so beyond an eighth of the memory they get only what indexes leave.
type Cache struct {
	fs      vfs.FS
	options CacheOptions
	// isOutOfDescriptors says that the last file to be opened has evicted another.
	isOutOfDescriptors atomic.Bool

	mutex                 sync.Mutex // Guards the fields below, and the descriptor and entries of every File.
	descriptors           list.List  // Of *descriptor, most recently used first.
	indexes, dictionaries entryList  // Footers count as indexes, and small blocks as dictionaries.
}

// entryList is a queue of entries. It is linked through them, which halves the objects that the collector has to visit.
type entryList struct {
	oldest, newest *cacheEntry
	sizeBytes      int64
}

func (l *entryList) push(entry *cacheEntry) {
	entry.older, entry.newer = l.newest, nil
	if l.newest != nil {
		l.newest.newer = entry
	} else {
		l.oldest = entry
	}
	l.newest, l.sizeBytes = entry, l.sizeBytes+entry.sizeBytes
}

func (l *entryList) remove(entry *cacheEntry) {
	if entry.older != nil {
		entry.older.newer = entry.newer
	} else {
		l.oldest = entry.newer
	}
	if entry.newer != nil {
		entry.newer.older = entry.older
	} else {
		l.newest = entry.older
	}
	l.sizeBytes -= entry.sizeBytes
}

// NewCache returns an empty cache.
func NewCache(fs vfs.FS, options CacheOptions) *Cache {
	options.MaximumOpenFiles = cmp.Or(options.MaximumOpenFiles, 512)
	options.MaximumMemoryBytes = cmp.Or(options.MaximumMemoryBytes, 192<<20)
	return &Cache{fs: fs, options: options}
}

// NewFile returns the part at path. It performs no I/O. A rowCount other than 0 is checked against the footer.
func (c *Cache) NewFile(path string, rowCount uint64) *File {
	return &File{cache: c, path: path, rowCount: rowCount}
}

// Close closes the open files. A file that is being read is closed when that read ends.
func (c *Cache) Close() error {
	c.mutex.Lock()
	unused := c.evictDescriptors(0)
	c.mutex.Unlock()
	return closeDescriptors(unused...)
}

func (c *Cache) isHalfFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.indexes.sizeBytes >= c.options.MaximumMemoryBytes/2
}

// descriptor is an open file.
type descriptor struct {
	file           vfs.File
	owner          *File
	element        *list.Element // Nil after eviction.
	referenceCount int           // The reads in progress.
}

// acquireDescriptor returns the open file of owner. The caller must pass it to releaseDescriptor.
func (c *Cache) acquireDescriptor(owner *File) (*descriptor, error) {
	c.mutex.Lock()
	if open := owner.descriptor; open != nil {
		open.referenceCount++
		c.descriptors.MoveToFront(open.element)
		c.mutex.Unlock()
		return open, nil
	}
	c.mutex.Unlock()
	file, err := c.fs.Open(owner.path)
	if err != nil {
		return nil, err
	}
	open := &descriptor{file: file, owner: owner, referenceCount: 1}
	c.mutex.Lock()
	if owner.descriptor == nil { // Otherwise a concurrent call has opened it, and this descriptor serves one read.
		owner.descriptor, open.element = open, c.descriptors.PushFront(open)
	}
	c.isOutOfDescriptors.Store(c.descriptors.Len() > c.options.MaximumOpenFiles)
	unused := c.evictDescriptors(c.options.MaximumOpenFiles)
	c.mutex.Unlock()
	_ = closeDescriptors(unused...) // Closing a read-only file loses nothing.
	return open, nil
}

func (c *Cache) releaseDescriptor(open *descriptor) {
	c.mutex.Lock()
	open.referenceCount--
	isUnused := open.referenceCount == 0 && open.element == nil
	c.mutex.Unlock()
	if isUnused {
		_ = closeDescriptors(open) // Closing a read-only file loses nothing.
	}
}

// evictDescriptors keeps at most limit descriptors, and returns those that the caller must close.
func (c *Cache) evictDescriptors(limit int) (unused []*descriptor) {
	for c.descriptors.Len() > limit {
		unused = c.evictDescriptor(unused, c.descriptors.Back().Value.(*descriptor))
	}
	return unused
}

// evictDescriptor appends open to unused unless a read is in progress, which will close it.
func (c *Cache) evictDescriptor(unused []*descriptor, open *descriptor) []*descriptor {
	c.descriptors.Remove(open.element)
	open.element, open.owner.descriptor = nil, nil
	if open.referenceCount > 0 {
		return unused
	}
	return append(unused, open)
}

func closeDescriptors(unused ...*descriptor) (err error) {
	for _, open := range unused {
		err = errors.Join(err, open.file.Close())
	}
	return err
}

// cacheKey identifies a parsed block by its offset. The footer has offset 0.
type cacheKey struct {
	file   *File
	offset int64
}

type cacheEntry struct {
	value        any
	wasUsed      bool // Since it was pushed to list.
	key          cacheKey
	list         *entryList
	older, newer *cacheEntry
	sizeBytes    int64
}

// fileEntry repeats the offset of an entry, so that a search does not load the others.
type fileEntry struct {
	offset int64
	*cacheEntry
}

func (key cacheKey) findEntry() (index int, found bool) {
	return slices.BinarySearchFunc(key.file.entries, key.offset, func(entry fileEntry, offset int64) int { return cmp.Compare(entry.offset, offset) })
}

// loadCached returns the cached value of key, or adds the result of load to target. load returns a value and its size.
func loadCached[T any](key cacheKey, target *entryList, load func() (T, int, error)) (T, error) {
	const entryOverheadBytes = 120
	c := key.file.cache
	c.mutex.Lock()
	if index, found := key.findEntry(); found {
		entry := key.file.entries[index]
		entry.wasUsed = true
		c.mutex.Unlock()
		return entry.value.(T), nil
	}
	c.mutex.Unlock()
	value, sizeBytes, err := load()
	if err != nil {
		return value, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, found := key.findEntry(); !found {
		entry := &cacheEntry{value: value, wasUsed: true, key: key, list: target, sizeBytes: int64(sizeBytes + entryOverheadBytes)}
		key.file.entries = slices.Insert(key.file.entries, index, fileEntry{key.offset, entry})
		target.push(entry)
	}
	for limitBytes := c.options.MaximumMemoryBytes; c.indexes.sizeBytes+c.dictionaries.sizeBytes > limitBytes; {
		source := &c.indexes
		if c.dictionaries.sizeBytes > limitBytes/8 {
			source = &c.dictionaries
		}
		if oldest := source.oldest; oldest.wasUsed {
			oldest.wasUsed = false
			source.remove(oldest)
			source.push(oldest)
		} else {
			oldest.evict()
		}
	}
	return value, nil
}

func (e *cacheEntry) evict() {
	e.list.remove(e)
	index, _ := e.key.findEntry()
	e.key.file.entries = slices.Delete(e.key.file.entries, index, index+1)
}

// evictFile drops everything that is cached for file.
func (c *Cache) evictFile(file *File) error {
	var unused []*descriptor
	c.mutex.Lock()
	for _, entry := range file.entries {
		entry.list.remove(entry.cacheEntry)
	}
	file.entries = nil
	if file.descriptor != nil {
		unused = c.evictDescriptor(nil, file.descriptor)
	}
	c.mutex.Unlock()
	return closeDescriptors(unused...)
}
