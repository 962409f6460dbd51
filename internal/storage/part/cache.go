package part

import (
	"cmp"
	"container/list"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CacheOptions holds the limits of a Cache. A zero field takes its default.
type CacheOptions struct {
	// MaximumOpenFiles is exceeded only by files that are being read at that moment. The default is 512.
	MaximumOpenFiles int
	// MaximumMemoryBytes bounds footers, segment indexes, string dictionaries and each LookupCopy, and the decoded blocks of lookups. Those get at most
	// a quarter of it, and are evicted first. The default is 192 MiB.
	MaximumMemoryBytes int64
}

// Cache bounds a node's open part files and the memory of their metadata. It evicts the least recently used.
type Cache struct {
	fs      vfs.FS
	options CacheOptions
	monitor readMonitor
	// fileCount is the number of Files that the cache has created.
	fileCount atomic.Uint64

	mutex       sync.Mutex // Guards the fields below, and the descriptor and entries of every File.
	descriptors list.List  // Of *descriptor, most recently used first.
	elements    map[cacheKey]*list.Element

	metadata, decodedBlocks entryList
}

type entryList struct {
	list.List // Of *cacheEntry, most recently used first.
	sizeBytes int64
}

// NewCache returns an empty cache.
func NewCache(fs vfs.FS, options CacheOptions) *Cache {
	options.MaximumOpenFiles = cmp.Or(options.MaximumOpenFiles, 512)
	options.MaximumMemoryBytes = cmp.Or(options.MaximumMemoryBytes, 192<<20)
	return &Cache{fs: fs, options: options, elements: map[cacheKey]*list.Element{}}
}

// NewFile returns the part at path. It performs no I/O. A rowCount other than 0 is checked against the footer.
func (c *Cache) NewFile(path string, rowCount uint64) *File {
	return c.NewIdentifiedFile(path, rowCount, "", 0)
}

// NewIdentifiedFile is NewFile for a part whose partition and digest are known. A file with others is corrupt.
func (c *Cache) NewIdentifiedFile(path string, rowCount uint64, partitionID string, attemptIDSum uint64) *File {
	return &File{cache: c, serialNumber: c.fileCount.Add(1), path: path, rowCount: rowCount, partitionID: partitionID, attemptIDSum: attemptIDSum}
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
	return c.metadata.sizeBytes >= c.options.MaximumMemoryBytes/2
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
	file, err := c.openFile(owner)
	if err != nil {
		return nil, err
	}
	open := &descriptor{file: file, owner: owner, referenceCount: 1}
	c.mutex.Lock()
	if owner.descriptor == nil && !owner.isRetired { // Otherwise this descriptor serves one read.
		owner.descriptor, open.element = open, c.descriptors.PushFront(open)
	}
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
	kind   entryKind
}

// entryKind is as wide as an offset, so that a cacheKey has no padding and is hashed as plain memory.
type entryKind int64

const (
	sparseIndexEntry entryKind = iota + 1 // A parsed block has kind 0.
	granuleEntry
	copyEntry // Its offset is a hash.
)

func (c *Cache) getList(key cacheKey) *entryList {
	if key.kind == granuleEntry {
		return &c.decodedBlocks
	}
	return &c.metadata
}

type cacheEntry struct {
	key         cacheKey
	value       any
	sizeBytes   int64
	indexInFile int // The position in key.file.entries.
}

// findCached returns the cached value of key, or nil.
func findCached(key cacheKey) any {
	c := key.file.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.getList(key).MoveToFront(element)
	return element.Value.(*cacheEntry).value
}

// loadCached returns the cached value of key, or caches the result of load, which returns a value and its size.
func loadCached[T any](key cacheKey, load func() (T, int, error)) (T, error) {
	const entryOverheadBytes = 160
	if value := findCached(key); value != nil {
		return value.(T), nil
	}
	c := key.file.cache
	value, sizeBytes, err := load()
	if err != nil {
		return value, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[key] == nil {
		entry := &cacheEntry{key, value, int64(sizeBytes + entryOverheadBytes), len(key.file.entries)}
		entries := c.getList(key)
		c.elements[key], key.file.entries = entries.PushFront(entry), append(key.file.entries, entry)
		entries.sizeBytes += entry.sizeBytes
	}
	c.enforceMemoryLimit()
	return value, nil
}

func removeCached(key cacheKey) {
	c := key.file.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		c.evictEntry(element.Value.(*cacheEntry))
	}
}

// growCached adds extraBytes to the size of value, if that is still the cached one of key.
func growCached(key cacheKey, value any, extraBytes int) {
	c := key.file.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil && element.Value.(*cacheEntry).value == value {
		element.Value.(*cacheEntry).sizeBytes += int64(extraBytes)
		c.getList(key).sizeBytes += int64(extraBytes)
		c.enforceMemoryLimit()
	}
}

func (c *Cache) enforceMemoryLimit() {
	limitBytes := c.options.MaximumMemoryBytes
	for c.decodedBlocks.sizeBytes > max(min(limitBytes/4, limitBytes-c.metadata.sizeBytes), 0) {
		c.evictEntry(c.decodedBlocks.Back().Value.(*cacheEntry))
	}
	for c.metadata.sizeBytes > limitBytes {
		c.evictEntry(c.metadata.Back().Value.(*cacheEntry))
	}
}

func (c *Cache) evictEntry(entry *cacheEntry) {
	entries := c.getList(entry.key)
	entries.Remove(c.elements[entry.key])
	delete(c.elements, entry.key)
	entries.sizeBytes -= entry.sizeBytes
	file := entry.key.file
	last := len(file.entries) - 1
	moved := file.entries[last]
	file.entries[entry.indexInFile], moved.indexInFile = moved, entry.indexInFile
	file.entries[last], file.entries = nil, file.entries[:last]
}

// evictFile drops everything that is cached for file.
func (c *Cache) evictFile(file *File) error {
	var unused []*descriptor
	c.mutex.Lock()
	for len(file.entries) > 0 {
		c.evictEntry(file.entries[0])
	}
	if file.descriptor != nil {
		unused = c.evictDescriptor(nil, file.descriptor)
	}
	c.mutex.Unlock()
	return closeDescriptors(unused...)
}
