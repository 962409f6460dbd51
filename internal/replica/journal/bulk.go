package journal

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Pebble stops the writes of all groups when its memory tables are full, or level 0 has 12 sublevels. Records that come from
// part files or a peer arrive faster than it compacts them, so they wait well before that (journal/block-index-load.md).
const (
	// The loaders of a node buffer one record for each cacheBytesPerBufferedRecord of the cache, which takes about half as much.
	cacheBytesPerBufferedRecord = 512
	bulkBatchRecordCount        = 4096
	maxBulkSublevelCount        = 6
	bulkPollInterval            = 2 * time.Millisecond
)

// BlockLoader adds records in random order to the index. It sorts long runs of them, which halves the work of the compactions.
type BlockLoader struct {
	group  *Group
	writes []manifest.BlockWrite
}

// NewBlockLoader returns a loader, whose use must end with Flush.
func (g *Group) NewBlockLoader() *BlockLoader { return &BlockLoader{group: g} }

// Add buffers writes.
func (l *BlockLoader) Add(writes []manifest.BlockWrite) error {
	store := l.group.store
	l.writes = append(l.writes, writes...)
	if store.bufferedRecordCount.Add(int64(len(writes))) < store.config.CacheBytes/cacheBytesPerBufferedRecord {
		return nil
	}
	return l.Flush()
}

// Flush passes the buffered records to AddBlockWrites.
func (l *BlockLoader) Flush() error {
	writes := l.writes
	l.writes = nil
	defer l.group.store.bufferedRecordCount.Add(-int64(len(writes)))
	return l.group.AddBlockWrites(writes)
}

// AddBlockWrites adds records to the index, at the pace of Pebble's compactions. They are durable with the next synced write.
func (g *Group) AddBlockWrites(writes []manifest.BlockWrite) error {
	// The tables of a sorted run do not overlap. The records of one ID keep their order.
	order := make([]int32, len(writes))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(first, second int32) int {
		if result := bytes.Compare(writes[first].ID[:], writes[second].ID[:]); result != 0 {
			return result
		}
		return int(first - second)
	})
	for indexes := range slices.Chunk(order, bulkBatchRecordCount) {
		g.store.waitForCompactions()
		if err := g.commitBlockWrites(writes, indexes); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) commitBlockWrites(writes []manifest.BlockWrite, indexes []int32) (err error) {
	batch := g.store.db.NewBatch()
	for _, index := range indexes {
		err = errors.Join(err, g.addBlockWrites(batch, writes[index:index+1]))
	}
	g.blockMutex.RLock()
	defer g.blockMutex.RUnlock()
	defer g.blockGeneration.Add(1)
	_, err = g.store.commit(batch, err)
	return err
}

// waitForCompactions returns once a batch cannot cause a write stall, or no flush or compaction could change that.
func (s *Store) waitForCompactions() {
	for ; ; time.Sleep(bulkPollInterval) {
		metrics := s.db.Metrics()
		if metrics.Flush.NumInProgress == 0 && (metrics.Levels[0].Sublevels < maxBulkSublevelCount || metrics.Compact.NumInProgress == 0) {
			return
		}
	}
}
