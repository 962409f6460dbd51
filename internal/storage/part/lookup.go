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
	// One of admissionInterval lookups in a segment caches its blocks. A granule that is read once then seldom costs an allocation.
	admissionInterval = 4
)

// sparseIndexType stands for the result of GetCachedKeys in a cacheKey.
var sparseIndexType = new(column.Type)

// GetCachedKeys is GetKeys with a result that is shared, and read-only.
func (s *Segment) GetCachedKeys() ([]column.Vector, error) {
	if s.inline != nil {
		return s.GetKeys()
	}
	return loadCached(cacheKey{s.file, s.boundaries[0], sparseIndexType}, func() ([]column.Vector, int, error) {
		keys, err := s.GetKeys()
		sizeBytes := 0
		for index := 0; index < len(keys) && err == nil; index++ {
			sizeBytes += column.MeasureCapacity(keys[index])
		}
		return keys, sizeBytes, err
	})
}

// AdmitLookup counts a lookup in one granule, and reports whether that should add its blocks to the cache.
func (s *Segment) AdmitLookup() bool { return s.lookupCount.Add(1)%admissionInterval == 0 }

// ReadCached is Read with a result that stays valid. It returns nil if the cache lacks the block, unless isAdmitted and the part
// stores the column in blocks.
func (r *Reader) ReadCached(segment *Segment, granule int, id schema.ColumnID, isAdmitted bool) (column.Vector, error) {
	c, err := r.getColumn(segment, id)
	if err != nil || c.storedIndex < 0 || segment.inline != nil {
		return nil, err
	}
	key := cacheKey{segment.file, segment.locateBlock(c.storedIndex, granule).offset, c.Type}
	if !isAdmitted {
		vector, _ := findCached(key).(column.Vector)
		return vector, nil
	}
	return loadCached(key, func() (column.Vector, int, error) {
		if err := r.prepareDictionary(c, segment); err != nil {
			return nil, 0, err
		}
		vector := codec.NewVector(c.Type)
		r.decoder.BeginColumn(c.dictionary)
		if err := r.appendGranule(vector, c, segment, granule, codec.Selection{End: segment.GetRowCount(granule)}); err != nil {
			return nil, 0, err
		}
		return simplifyDictionary(vector), column.MeasureCapacity(vector), nil
	})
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
