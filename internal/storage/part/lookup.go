package part

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// A lookup needs a few rows of a granule, and has to read, check and decode all of them. This file keeps the results of that work
// for granules that many lookups read. journal/dashboards.md has the measurements.

const (
	// The limits of a granule of BuildForLookups.
	lookupGranuleRows  = 1024
	lookupGranuleBytes = 32 << 10
	// One of admissionInterval misses in a segment caches its granule. A granule that is read once then seldom costs an allocation.
	admissionInterval = 4
	// A segment of up to maximumEagerGranules, such as that of a new part, has few of them to miss. After its first miss, it
	// caches that many granules at once.
	maximumEagerGranules = 32
)

// GetCachedKeys is GetKeys with a result that is shared, and read-only.
func (s *Segment) GetCachedKeys() ([]column.Vector, error) {
	if s.inline != nil {
		return s.GetKeys()
	}
	return loadCached(cacheKey{s.file, s.boundaries[0], sparseIndexEntry}, func() ([]column.Vector, int, error) {
		keys, err := s.GetKeys()
		sizeBytes := 0
		for index := 0; index < len(keys) && err == nil; index++ {
			sizeBytes += column.MeasureCapacity(keys[index])
		}
		return keys, sizeBytes, err
	})
}

// CachedGranule is the decoded blocks of one granule. It is safe for concurrent use.
type CachedGranule struct {
	mutex  sync.Mutex // Guards blocks.
	blocks []cachedBlock
}

type cachedBlock struct {
	id        schema.ColumnID
	valueType *column.Type
	values    column.Vector
}

func (s *Segment) getGranuleKey(granule int) cacheKey {
	return cacheKey{s.file, s.locateBlock(0, granule).offset, granuleEntry}
}

// LookUpGranule counts a lookup in granule, and returns its entry in the cache. That is nil unless it has been admitted.
func (s *Segment) LookUpGranule(granule int) *CachedGranule {
	if s.inline != nil {
		return nil
	}
	key := s.getGranuleKey(granule)
	cached, isCached := findCached(key).(*CachedGranule)
	if !isCached && s.admitGranule() {
		const granuleBytes = 256
		cached, _ = loadCached(key, func() (*CachedGranule, int, error) { return &CachedGranule{}, granuleBytes, nil }) // It cannot fail.
	}
	return cached
}

// admitGranule counts a miss, and reports whether its granule should be cached.
func (s *Segment) admitGranule() bool {
	missCount := int(s.missCount.Add(1))
	return missCount%admissionInterval == 0 || len(s.granules) <= maximumEagerGranules && 1 < missCount && missCount <= 1+len(s.granules)
}

func (g *CachedGranule) findBlock(c *columnReader) column.Vector {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, block := range g.blocks {
		if block.id == c.ID && (block.valueType == c.Type || block.valueType.Equal(c.Type)) {
			return block.values
		}
	}
	return nil
}

// ReadCached is Read with a result that stays valid. cached is the result of LookUpGranule for the same granule. The result is nil
// unless the part stores the column in its type.
func (r *Reader) ReadCached(cached *CachedGranule, segment *Segment, granule int, id schema.ColumnID) (column.Vector, error) {
	c, err := r.getColumn(segment, id)
	if err != nil || c.storedIndex < 0 {
		return nil, err
	}
	if values := cached.findBlock(c); values != nil {
		return values, nil
	}
	if err := r.prepareDictionary(c, segment); err != nil {
		return nil, err
	}
	decoded := codec.NewVector(c.Type)
	r.decoder.BeginColumn(c.dictionary)
	if err := r.appendGranule(decoded, c, segment, granule, codec.Selection{End: segment.GetRowCount(granule)}); err != nil {
		return nil, err
	}
	const blockBytes = 96
	block := cachedBlock{id, c.Type, simplifyDictionary(decoded)}
	cached.mutex.Lock()
	cached.blocks = append(cached.blocks, block) // A concurrent reader can add an equal one.
	cached.mutex.Unlock()
	growCached(segment.getGranuleKey(granule), cached, blockBytes+column.MeasureCapacity(decoded))
	return block.values, nil
}

// readerBuffers is the memory of a Reader to which none of its results refers.
type readerBuffers struct {
	decoder     codec.Decoder
	blockBuffer []byte
}

var idleReaderBuffers = sync.Pool{New: func() any { return new(readerBuffers) }}

// BorrowBuffers gives a new reader the buffers of an earlier one, because a short scan would spend longer on allocating them than on
// reading. The reader must not be used after release.
func (r *Reader) BorrowBuffers() (release func()) {
	buffers := idleReaderBuffers.Get().(*readerBuffers)
	r.decoder, r.blockBuffer = buffers.decoder, buffers.blockBuffer
	return func() {
		if cap(r.blockBuffer) <= MaximumGranuleBytes {
			*buffers = readerBuffers{r.decoder, r.blockBuffer}
			idleReaderBuffers.Put(buffers)
		}
	}
}
