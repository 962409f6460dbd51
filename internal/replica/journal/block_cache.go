package journal

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The state machine looks up block IDs within an event, under its group's mutex. It does that in the blockCache, which has
// the records that are not written yet, and the values that Prefetch has read. Another goroutine reads any other value.

const (
	// cachedBlockCount keeps the IDs of a Reserve until its Commit. An entry takes about 400 bytes.
	cachedBlockCount = 16 << 10
	// maxBlockReadCount bounds the threads that a stalled disk occupies.
	maxBlockReadCount = 32
	// A read counts as stalled once Prefetch has awaited it for prefetchTimeout, or the machine for lookupTimeout.
	prefetchTimeout = 5 * time.Second
	lookupTimeout   = time.Second
)

type blockKey struct {
	group *Group
	id    schema.BlockID
}

// cachedBlock is what is known about one ID. Each record is in added, in the value of read, or in both.
type cachedBlock struct {
	referenceCount int                   // One for each unwritten record, each Prefetch, and blockCache.recentKeys.
	added          []manifest.BlockWrite // By PrepareWrite, since the entry exists.
	read           *blockRead            // The last one, or nil.
}

// blockRead is one read of a value from the database. value and err are valid once done is closed.
type blockRead struct {
	key        blockKey
	generation uint64 // Group.blockGeneration before the read.
	done       chan struct{}
	value      []byte
	err        error
}

func (r *blockRead) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

type blockCache struct {
	readSlots   chan struct{}
	stalledRead atomic.Pointer[blockRead] // No read starts, or is awaited, until it is done.

	mutex      sync.Mutex
	blocks     map[blockKey]*cachedBlock
	recentKeys []blockKey // Of the last cachedBlockCount reads, oldest first.
}

func newBlockCache() *blockCache {
	return &blockCache{readSlots: make(chan struct{}, maxBlockReadCount), blocks: map[blockKey]*cachedBlock{}}
}

func (c *blockCache) acquireLocked(key blockKey) *cachedBlock {
	block := c.blocks[key]
	if block == nil {
		block = &cachedBlock{}
		c.blocks[key] = block
	}
	block.referenceCount++
	return block
}

func (c *blockCache) releaseLocked(key blockKey) {
	if c.blocks[key].referenceCount--; c.blocks[key].referenceCount == 0 {
		delete(c.blocks, key)
	}
}

func (c *blockCache) release(keys []blockKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		c.releaseLocked(key)
	}
}

// addWrites makes writes visible. The caller releases the keys once the database has the records.
func (c *blockCache) addWrites(g *Group, writes []manifest.BlockWrite) []blockKey {
	keys := make([]blockKey, len(writes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, write := range writes {
		keys[index] = blockKey{g, write.ID}
		block := c.acquireLocked(keys[index])
		block.added = append(block.added, write)
	}
	return keys
}

func (c *blockCache) getAdded(key blockKey) []manifest.BlockWrite {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if block := c.blocks[key]; block != nil {
		return slices.Clip(block.added)
	}
	return nil
}

// startReads returns a read for each of keys, and starts those that are not cached. The caller releases keys.
func (c *blockCache) startReads(keys []blockKey) []*blockRead {
	reads := make([]*blockRead, len(keys))
	var newReads []*blockRead
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, key := range keys {
		block, generation := c.acquireLocked(key), key.group.blockGeneration.Load()
		if read := block.read; read == nil || read.generation != generation || read.isDone() && read.err != nil {
			block.read = &blockRead{key: key, generation: generation, done: make(chan struct{})}
			newReads, c.recentKeys = append(newReads, block.read), append(c.recentKeys, key)
			block.referenceCount++
		}
		reads[index] = block.read
	}
	for ; len(c.recentKeys) > cachedBlockCount; c.recentKeys = c.recentKeys[1:] {
		c.releaseLocked(c.recentKeys[0])
	}
	if len(newReads) > 0 {
		if err := c.checkStall(); err != nil {
			for _, read := range newReads {
				read.err = err
				close(read.done)
			}
		} else {
			cores.Go(func() { c.runReads(newReads) })
		}
	}
	return reads
}

func (c *blockCache) runReads(reads []*blockRead) {
	for _, read := range reads {
		c.readSlots <- struct{}{}
		read.value, read.err = read.key.group.readBlockValueUnlessClosed(read.key.id)
		<-c.readSlots
		close(read.done)
	}
}

func (c *blockCache) checkStall() error {
	if read := c.stalledRead.Load(); read != nil && !read.isDone() {
		return fmt.Errorf("the read of block ID %x has taken over %v", read.key.id, lookupTimeout)
	}
	return nil
}

// waitForRead returns the error of read, or an error if that or an earlier read is stalled.
func (c *blockCache) waitForRead(read *blockRead, timeout time.Duration) error {
	for !read.isDone() {
		if err := c.checkStall(); err != nil {
			return err
		}
		select {
		case <-read.done:
		case <-time.After(timeout):
			c.stalledRead.Store(read)
		}
	}
	return read.err
}

// CachedIndex is the block ID index of a Group, as its state machine reads it. It is safe for concurrent use.
type CachedIndex struct{ group *Group }

// GetCachedIndex returns the group's replication.BlockIndex.
func (g *Group) GetCachedIndex() CachedIndex { return CachedIndex{g} }

// Prefetch reads the records of ids, which FindBlockWrites then has in memory at least until release is called.
// It leaves a failure to FindBlockWrites.
func (i CachedIndex) Prefetch(ids []schema.BlockID) (release func()) {
	cache, keys := i.group.store.blockCache, make([]blockKey, len(ids))
	for index, id := range ids {
		keys[index] = blockKey{i.group, id}
	}
	for _, read := range cache.startReads(keys) {
		if cache.waitForRead(read, prefetchTimeout) != nil {
			break
		}
	}
	return func() { cache.release(keys) }
}

// FindBlockWrites makes no disk call. It waits up to lookupTimeout for a value that was not prefetched.
func (i CachedIndex) FindBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	cache, keys := i.group.store.blockCache, []blockKey{{i.group, id}}
	read := cache.startReads(keys)[0]
	defer cache.release(keys)
	if err := cache.waitForRead(read, lookupTimeout); err != nil {
		return nil, err
	}
	return decodeBlockWrites(id, appendBlockRecords(slices.Clip(read.value), cache.getAdded(keys[0])...))
}
