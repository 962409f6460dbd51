package query

import (
	"crypto/sha256"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// unitCacheShare is the size of a unitCache, as a divisor of the memory of queries.
const unitCacheShare = 32

// unitKey identifies an aggregation of a scan.Unit. The table's definition determines the deletes and the defaults. It and the files are
// immutable, so no entry needs an invalidation.
type unitKey struct {
	table     *schema.Table
	digest    [sha256.Size]byte // Of the steps and the conditions.
	firstFile uint64            // Its serial number. If that is 0, the entry only records that such an aggregation has had few groups.
	hasWindow bool
}

// unitStates is immutable.
type unitStates struct {
	files  xxh3.Uint128  // See part.HashFiles.
	states *column.Block // Nil if they are too large.
	// window, if not nil, has the times of the rows. The time is then a further key of states, and the first.
	window *cast.Limits
}

// selectStates returns the states of the rows whose times are in window, with the keys of the query. window is nil if u has none.
func (u *unitStates) selectStates(window *cast.Limits) *column.Block {
	if window == nil {
		return u.states
	}
	var rows []uint32
	for row := range u.states.RowCount {
		if window.Contains(cast.GetInteger(u.states.Vectors[0], row)) {
			rows = append(rows, uint32(row))
		}
	}
	return dropFirstColumn(u.states).Gather(rows)
}

func dropFirstColumn(block *column.Block) *column.Block {
	return &column.Block{RowCount: block.RowCount, Vectors: block.Vectors[1:]}
}

func (u *unitStates) measureBytes() int {
	const entryBytes = 512
	sizeBytes := entryBytes
	if u.states != nil {
		for _, vector := range u.states.Vectors {
			sizeBytes += column.MeasureCapacity(vector)
		}
	}
	return sizeBytes
}

// unitCache keeps the entries that were used last. It is safe for concurrent use.
type unitCache struct {
	limitBytes int

	mutex sync.Mutex
	// recent replaces older when it has half of limitBytes.
	recent, older map[unitKey]*unitStates
	recentBytes   int
}

// find returns nil if the cache lacks key.
func (c *unitCache) find(key unitKey) *unitStates {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.recent[key]
	if entry == nil {
		if entry = c.older[key]; entry != nil {
			c.storeLocked(key, entry)
		}
	}
	return entry
}

func (c *unitCache) store(key unitKey, entry *unitStates) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeLocked(key, entry)
}

func (c *unitCache) storeLocked(key unitKey, entry *unitStates) {
	if c.recentBytes += entry.measureBytes(); c.recent == nil || c.recentBytes > c.limitBytes/2 {
		c.older, c.recent, c.recentBytes = c.recent, map[unitKey]*unitStates{}, entry.measureBytes()
	}
	c.recent[key] = entry
}

func (c *unitCache) remove(key unitKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.recent, key)
	delete(c.older, key)
}
