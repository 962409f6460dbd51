package aggregate

import (
	"math"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// StateBuilder is the part of an Accumulator that turns rows into states.
type StateBuilder interface {
	Grow(groupCount int)
	Add(groups *hashtable.Assignment, arguments []column.Vector)
	GatherStates(ids []uint32) column.Vector
	SizeBytes() int
}

// ResetStateBuilder returns an empty builder whose GatherStates must be called once, for all groups. It can be faster than an
// accumulator, but its size can follow the rows and not the states. previous is nil, or an earlier result whose states have been
// gathered, and are no longer used.
func (f *Function) ResetStateBuilder(previous StateBuilder) StateBuilder {
	switch _, isLog := previous.(*hashLog); {
	case isLog:
		return previous
	case f.newStateBuilder != nil:
		return f.newStateBuilder()
	}
	return f.NewAccumulator()
}

// hashLog builds the states of a distinct count. It sorts the hashes by group at the end, so that a row costs no
// allocation and no access to the memory of its group.
type hashLog struct {
	groupCount int
	chunks     []*hashChunk
	hasher     hashtable.Hasher
	sorted     []uint64 // A buffer. Fresh memory would cost a page fault for every 512 rows.
	// buildStates returns a state for each of ends, which divide hashes into groups. It can modify hashes.
	buildStates func(hashes []uint64, ends []uint32) column.Vector
}

const hashChunkRows = 8192

type hashChunk struct {
	count  int
	ids    [hashChunkRows]uint32
	hashes [hashChunkRows]uint64
}

var hashChunks = sync.Pool{New: func() any { return new(hashChunk) }}

func (l *hashLog) Grow(groupCount int) { l.groupCount = groupCount }

func (l *hashLog) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	for ids, hashes := groups.GetRowIDs(), l.hasher.HashRows(arguments, groups.RowCount); len(hashes) > 0; {
		if len(l.chunks) == 0 || l.chunks[len(l.chunks)-1].count == hashChunkRows {
			l.chunks = append(l.chunks, hashChunks.Get().(*hashChunk))
		}
		chunk := l.chunks[len(l.chunks)-1]
		copy(chunk.ids[chunk.count:], ids)
		copiedCount := copy(chunk.hashes[chunk.count:], hashes)
		ids, hashes, chunk.count = ids[copiedCount:], hashes[copiedCount:], chunk.count+copiedCount
	}
}

func (l *hashLog) GatherStates(ids []uint32) column.Vector {
	positions := make([]uint32, l.groupCount)
	for _, chunk := range l.chunks {
		for _, id := range chunk.ids[:chunk.count] {
			positions[id]++
		}
	}
	totalCount := uint32(0)
	for _, id := range ids {
		positions[id], totalCount = totalCount, totalCount+positions[id]
	}
	l.sorted = column.Resize(l.sorted, int(totalCount))
	sorted := l.sorted
	for _, chunk := range l.chunks {
		for row, id := range chunk.ids[:chunk.count] {
			sorted[positions[id]] = chunk.hashes[row]
			positions[id]++
		}
		chunk.count = 0
		hashChunks.Put(chunk)
	}
	l.chunks, l.groupCount = nil, 0
	return l.buildStates(sorted, column.GatherValues(nil, positions, ids))
}

func buildSampleStates(hashes []uint64, ends []uint32) column.Vector {
	var deduplicator deduplicator[uint64]
	defer deduplicator.release()
	thresholds, elements := slices.Repeat([]uint64{math.MaxUint64}, len(ends)), &column.Fixed[uint64]{Values: hashes[:0]}
	array, start := &column.Array{Offsets: make([]uint32, 1, len(ends)+1), Elements: elements}, uint32(0)
	for row, end := range ends {
		var sample []uint64
		sample, thresholds[row] = limitSample(deduplicator.deduplicate(hashes[start:end]), thresholds[row])
		elements.Values, start = append(elements.Values, sample...), end
		array.FinishValue()
	}
	return &column.Tuple{Fields: []column.Vector{column.NewFixed(thresholds...), array}}
}

func (l *hashLog) SizeBytes() int { return 12*hashChunkRows*len(l.chunks) + 16*l.groupCount }
