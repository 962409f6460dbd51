// Package writecache writes files with direct I/O, and serves their reads from a fixed amount of memory.
//
// Most parts are merged within seconds of their arrival. In the page cache each would take new pages, which on a virtual
// machine cost ten times as much as the write itself (journal/write-cache.md). This cache reuses its pages. It changes no
// rule of durability: a file is durable after Sync, and a closed file is complete on the file system.
package writecache

import (
	"cmp"
	"container/list"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// chunkBytes is the unit of allocation, and a multiple of every page size.
	chunkBytes = 256 << 10
	// maxFileBytes is the size of the largest ReadSoon file.
	maxFileBytes = 64 << 20
	// ringBytes is the most memory that a ReadLater file takes. It holds the block that a merge reads back, and stays in the L3 cache.
	ringBytes = maxWriteBytes
	// protectionDuration is how long a ReadSoon file cannot be evicted. When merges are behind, the oldest files are read
	// next, so evicting them for new ones would make every read miss.
	protectionDuration = 30 * time.Second
)

// Options holds the limits of a cache.
type Options struct {
	CapacityBytes int64
	// MinFileBytes is the size of the smallest cached file. Below the default of 128 KiB, a direct write saves less
	// than its further I/O operation costs.
	MinFileBytes uint64
}

// Bypass is an option of Open that makes every read use the file itself.
var Bypass vfs.OpenOption = bypassOption{}

type bypassOption struct{}

func (bypassOption) Apply(vfs.File) {}

// Usage says when a file will be read after it is closed.
type Usage int

const (
	// Uncached files use the page cache.
	Uncached Usage = iota
	// ReadSoon files are cached whole, and protected from eviction at first.
	ReadSoon
	// ReadLater files can have any size. They stay cached only if they fit, and until their memory is needed.
	ReadLater
	usageCount
)

// FS is a file system whose Open reads cached files from memory. Cached files must be renamed and removed through it.
type FS struct {
	vfs.FS
	minFileBytes uint64
	arena        []byte // Outside the Go heap, whose collector would let as much garbage accumulate.

	mutex          sync.Mutex
	freeChunks     [][]byte              // A stack, so that a light load touches few pages.
	untouchedCount int                   // The chunks at the bottom of freeChunks that were never used.
	entries        map[string]*entry     // The closed files, by path.
	queues         [usageCount]list.List // Of the values of entries, oldest first.
	chunkCounts    [usageCount]int       // The allocated chunks.
}

// New returns a cache over base.
func New(base vfs.FS, options Options) (*FS, error) {
	capacityBytes := max(countChunks(options.CapacityBytes), 1) * chunkBytes
	arena, err := unix.Mmap(-1, 0, capacityBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the write cache: %w", capacityBytes, err)
	}
	adviseHugePages(arena)
	c := &FS{
		FS: base, minFileBytes: cmp.Or(options.MinFileBytes, 128<<10), arena: arena,
		entries: map[string]*entry{}, freeChunks: slices.Collect(slices.Chunk(arena, chunkBytes)),
	}
	c.untouchedCount = len(c.freeChunks)
	// Each entry refers to c, so no chunk is in use by then.
	runtime.AddCleanup(c, func(arena []byte) { _ = unix.Munmap(arena) }, arena)
	return c, nil
}

// WrapFile takes a file that was just opened at path, and that one goroutine writes from its start with about sizeBytes. It returns
// file itself if c is nil or does not cache it. The result must be closed before the file is renamed or removed.
func (c *FS) WrapFile(file vfs.File, path string, sizeBytes uint64, usage Usage) (wrapped vfs.File, isCached bool) {
	if c == nil || usage == Uncached || sizeBytes < c.minFileBytes || usage == ReadSoon && sizeBytes > maxFileBytes {
		return file, false
	}
	if usage == ReadLater {
		sizeBytes = min(sizeBytes, ringBytes)
	}
	chunks := c.allocateChunks(countChunks(int64(sizeBytes)), usage)
	if chunks == nil {
		return file, false
	}
	return &writer{File: file, entry: &entry{cache: c, usage: usage, path: path, chunks: chunks}}, true
}

func countChunks(sizeBytes int64) int { return int((sizeBytes + chunkBytes - 1) / chunkBytes) }

// getProtectedLimit returns the most chunks of ReadSoon files. The rest is left to ReadLater, because the merges that write
// those files free the others.
func (c *FS) getProtectedLimit() int { return len(c.arena) / chunkBytes * 7 / 8 }

// GetProtectedShare returns how full the memory for ReadSoon files is, from 0 to 1. c can be nil.
func (c *FS) GetProtectedShare() float64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return float64(c.chunkCounts[ReadSoon]) / float64(max(c.getProtectedLimit(), 1))
}

// Unprotect makes a ReadSoon file a ReadLater one. c can be nil.
func (c *FS) Unprotect(path string) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.entries[path]; e != nil && e.usage == ReadSoon {
		c.queues[ReadSoon].Remove(e.element)
		c.chunkCounts[ReadSoon] -= len(e.chunks)
		c.chunkCounts[ReadLater] += len(e.chunks)
		e.usage, e.element = ReadLater, c.queues[ReadLater].PushBack(e)
	}
}

// allocateChunks returns nil if fewer than count chunks are free or can be evicted. It never waits for a reader.
func (c *FS) allocateChunks(count int, usage Usage) [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isOverShare := func() bool { return usage == ReadSoon && c.chunkCounts[ReadSoon]+count > c.getProtectedLimit() }
	c.evictWhileLocked(ReadSoon, func(oldest *entry) bool {
		return (isOverShare() || len(c.freeChunks) < count) && time.Since(oldest.closeTime) > protectionDuration
	})
	if isOverShare() {
		return nil
	}
	// The first use of a chunk costs as much as reading it from the disk.
	c.evictWhileLocked(ReadLater, func(*entry) bool { return len(c.freeChunks)-c.untouchedCount < count })
	remainingCount := len(c.freeChunks) - count
	if remainingCount < 0 {
		return nil
	}
	chunks := slices.Clone(c.freeChunks[remainingCount:])
	c.freeChunks, c.untouchedCount = c.freeChunks[:remainingCount], min(c.untouchedCount, remainingCount)
	c.chunkCounts[usage] += count
	return chunks
}

func (c *FS) evictWhileLocked(usage Usage, shouldEvict func(oldest *entry) bool) {
	for queue := &c.queues[usage]; queue.Len() > 0 && shouldEvict(queue.Front().Value.(*entry)); {
		c.evictLocked(queue.Front().Value.(*entry).path)
	}
}

func (c *FS) evictLocked(path string) {
	if evicted := c.entries[path]; evicted != nil {
		delete(c.entries, path)
		c.queues[evicted.usage].Remove(evicted.element)
		if evicted.referenceCount.Add(-1) == 0 {
			c.trimChunksLocked(evicted, 0)
		}
	}
}

// trimChunksLocked frees all chunks of e but the first keptCount.
func (c *FS) trimChunksLocked(e *entry, keptCount int) {
	c.freeChunks = append(c.freeChunks, e.chunks[keptCount:]...)
	c.chunkCounts[e.usage] -= len(e.chunks) - keptCount
	e.chunks = e.chunks[:keptCount]
}

// finishEntry takes over the entry of a closed file. It keeps only a file that was written and is in memory whole.
func (c *FS) finishEntry(e *entry, isWritten bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isWritten || e.getFirstOffset() > 0 {
		c.trimChunksLocked(e, 0)
		return
	}
	c.trimChunksLocked(e, countChunks(e.sizeBytes))
	c.evictLocked(e.path)
	e.referenceCount.Store(1)
	c.entries[e.path], e.element, e.closeTime = e, c.queues[e.usage].PushBack(e), time.Now()
}

// Evict frees the memory of a file.
func (c *FS) Evict(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked(path)
}

// Open implements vfs.FS. It also opens the file itself, which serves the reads after an eviction.
func (c *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	cached := c.findEntry(path)
	file, err := c.FS.Open(path, options...)
	// The second lookup proves that no concurrent rename has put another file at path.
	if err != nil || cached == nil || slices.Contains(options, Bypass) || cached != c.findEntry(path) {
		return file, err
	}
	return &reader{File: file, entry: cached}, nil
}

func (c *FS) findEntry(path string) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[path]
}

// Create implements vfs.FS.
func (c *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.Evict(path)
	return c.FS.Create(path, category)
}

// Rename implements vfs.FS.
func (c *FS) Rename(oldPath, newPath string) error {
	moved := c.findEntry(oldPath)
	c.Evict(newPath)
	if err := c.FS.Rename(oldPath, newPath); err != nil || moved == nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[oldPath] == moved {
		c.evictLocked(newPath)
		delete(c.entries, oldPath)
		c.entries[newPath], moved.path = moved, newPath
	}
	return nil
}

// Remove implements vfs.FS.
func (c *FS) Remove(path string) error {
	c.Evict(path)
	return c.FS.Remove(path)
}

// RemoveAll implements vfs.FS.
func (c *FS) RemoveAll(root string) error {
	c.mutex.Lock()
	for path := range c.entries {
		if strings.HasPrefix(path, root) {
			c.evictLocked(path)
		}
	}
	c.mutex.Unlock()
	return c.FS.RemoveAll(root)
}

// Unwrap implements vfs.FS.
func (c *FS) Unwrap() vfs.FS { return c.FS }
