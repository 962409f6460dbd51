package aggregate

import (
	"math"
	"math/bits"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// hashValue is a well-mixed hash of a value. Its first 8 bytes serve as its own hash.
type hashValue interface {
	uint64 | column.Int128
}

func getHashBits[T hashValue](value T) uint64 { return *(*uint64)(unsafe.Pointer(&value)) }

// deduplicator removes duplicate hashes with a temporary table. Sets are plain slices that accept
// appends until they are full, and only then pass through here. Appending is sequential, and the one
// table stays in the cache however many sets there are.
type deduplicator[T hashValue] struct {
	slots   []T
	hasZero bool
}

// reset empties the table and sizes it for valueCount values.
func (d *deduplicator[T]) reset(valueCount int) {
	d.slots, d.hasZero = hashtable.Grow(d.slots[:0], 1<<bits.Len(uint(2*valueCount))), false
	clear(d.slots)
}

// keepNew moves the values that the table lacks to the front of values, adds them and returns them.
func (d *deduplicator[T]) keepNew(values []T) []T {
	var zero T
	slots, mask, count := d.slots, uint64(len(d.slots)-1), 0
	for _, value := range values {
		values[count] = value
		if value == zero {
			if !d.hasZero {
				d.hasZero = true
				count++
			}
			continue
		}
		position := getHashBits(value) & mask
		slot := slots[position]
		// One unpredictable branch for both a match and an empty slot, which the count then tells apart.
		for min(getHashBits(slot), getHashBits(slot)^getHashBits(value)) != 0 || unsafe.Sizeof(value) > 8 && slot != zero && slot != value {
			position = (position + 1) & mask
			slot = slots[position]
		}
		slots[position] = value
		increment := 0
		if slot == zero {
			increment = 1
		}
		count += increment
	}
	return values[:count]
}

func (d *deduplicator[T]) deduplicate(values []T) []T {
	if len(values) < 2 {
		return values
	}
	d.reset(len(values))
	return d.keepNew(values)
}

// ensureCapacity returns values with at least as much free capacity as they occupy, and the
// growth in bytes.
func ensureCapacity[T hashValue](values []T) (result []T, growthBytes int) {
	if 2*len(values) <= cap(values) && cap(values) > 0 {
		return values, 0
	}
	result = append(hashtable.Grow[T](nil, max(4, 3*len(values)))[:0], values...)
	return result, (cap(result) - cap(values)) * int(unsafe.Sizeof(result[0]))
}

// maximumSketchSize is the largest count that uniq reports exactly. Above it, uniq keeps between half this
// many hashes and this many, so its relative standard error is 0.4% to 0.55%.
const maximumSketchSize = 1 << 16

func resolveUniq(call) (*Function, error) {
	stateType := column.TupleOf(column.UInt64, column.ArrayOf(column.UInt64))
	return &Function{ResultType: column.UInt64, StateType: stateType, NewAccumulator: func() Accumulator { return &sketches{} }}, nil
}

// sketches estimates distinct counts by adaptive sampling: it keeps every hash up to a threshold, which it
// halves when there are too many. The result does not depend on the order of rows or merges.
type sketches struct {
	thresholds   []uint64
	hashes       [][]uint64
	hashBytes    int
	hasher       hashtable.Hasher
	deduplicator deduplicator[uint64]
}

func (s *sketches) Grow(groupCount int) {
	s.thresholds, s.hashes = growFilled(s.thresholds, groupCount, math.MaxUint64), hashtable.Grow(s.hashes, groupCount)
}

func (s *sketches) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	s.addHashes(groups, s.hasher.HashRows(arguments, groups.RowCount))
}

func (s *sketches) addHashes(groups *hashtable.Assignment, hashes []uint64) {
	if groups.RunEnds == nil {
		for row, id := range groups.IDs {
			if hashes[row] <= s.thresholds[id] {
				s.appendHash(id, hashes[row])
			}
		}
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		id := groups.IDs[run]
		for rest := skipAbove(hashes[start:end], s.thresholds[id]); len(rest) > 0; rest = skipAbove(rest[1:], s.thresholds[id]) {
			s.appendHash(id, rest[0])
		}
		start = end
	}
}

// skipAbove returns hashes from the first one that is at most threshold.
//
//go:noinline
func skipAbove(hashes []uint64, threshold uint64) []uint64 {
	for len(hashes) >= 4 && min(hashes[0], hashes[1], hashes[2], hashes[3]) > threshold {
		hashes = hashes[4:]
	}
	for len(hashes) > 0 && hashes[0] > threshold {
		hashes = hashes[1:]
	}
	return hashes
}

func (s *sketches) appendHash(id uint32, hash uint64) {
	if len(s.hashes[id]) == cap(s.hashes[id]) {
		s.compact(id)
		hashes, growthBytes := ensureCapacity(s.hashes[id])
		s.hashes[id], s.hashBytes = hashes, s.hashBytes+growthBytes
	}
	s.hashes[id] = append(s.hashes[id], hash)
}

// compact leaves at most maximumSketchSize hashes in a group, all distinct and within its threshold.
func (s *sketches) compact(id uint32) {
	hashes := s.deduplicator.deduplicate(keepUpTo(s.hashes[id], s.thresholds[id]))
	for len(hashes) > maximumSketchSize {
		s.thresholds[id] >>= 1
		hashes = keepUpTo(hashes, s.thresholds[id])
	}
	s.hashes[id] = hashes
}

func keepUpTo(hashes []uint64, threshold uint64) []uint64 {
	count := 0
	for _, hash := range hashes {
		hashes[count] = hash
		_, isAbove := bits.Sub64(threshold, hash, 0)
		count += 1 - int(isAbove)
	}
	return hashes[:count]
}

func (s *sketches) GatherStates(ids []uint32) column.Vector {
	// Concurrent calls share s, so they cannot share its deduplicator.
	view := sketches{thresholds: s.thresholds, hashes: s.hashes}
	elements := &column.Fixed[uint64]{}
	array := &column.Array{Offsets: []uint32{0}, Elements: elements}
	for _, id := range ids {
		view.compact(id)
		elements.Values = append(elements.Values, s.hashes[id]...)
		array.FinishValue()
	}
	return &column.Tuple{Fields: []column.Vector{gatherFixed(s.thresholds, ids), array}}
}

func (s *sketches) MergeStates(ids []uint32, states column.Vector) error {
	fields := states.(*column.Tuple).Fields
	for row, threshold := range column.GetValues[uint64](fields[0]) {
		s.thresholds[ids[row]] = min(s.thresholds[ids[row]], threshold)
	}
	array := fields[1].(*column.Array)
	s.addHashes(assignElements(ids, array), column.GetValues[uint64](array.UsedElements()))
	return nil
}

func (s *sketches) GatherResults(ids []uint32, _ int) column.Vector {
	counts := make([]uint64, len(ids))
	for row, id := range ids {
		s.compact(id)
		counts[row] = uint64(len(s.hashes[id])) << bits.LeadingZeros64(s.thresholds[id])
	}
	return column.NewFixed(counts...)
}

func (s *sketches) SizeBytes() int { return 32*cap(s.hashes) + s.hashBytes }
