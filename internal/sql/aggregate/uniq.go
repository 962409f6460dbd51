package aggregate

import (
	"context"
	"fmt"
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// maximumSampledHashes is the largest count that uniq reports exactly. Above it, uniq keeps between half this
// many hashes and this many, so its relative standard error is 0.4% to 0.55%.
const maximumSampledHashes = 1 << 16

// maximumHashCapacity bounds the memory of a group, at the cost of up to three table lookups for each appended hash.
const maximumHashCapacity = maximumSampledHashes * 3 / 2

func resolveUniq(call) (*Function, error) {
	stateType := column.TupleOf(column.UInt64, column.ArrayOf(column.UInt64))
	return &Function{ResultType: column.UInt64, StateType: stateType, sortStates: sortArrays, NewAccumulator: func() Accumulator { return &hashSamples{} },
		newStateBuilder: func() StateBuilder { return &hashLog{buildStates: buildSampleStates} }}, nil
}

// hashSamples estimates distinct counts by adaptive sampling: it keeps every hash up to a threshold, which it
// halves when there are too many. The result does not depend on the order of rows or merges.
type hashSamples struct {
	thresholds   []uint64
	hashes       [][]uint64
	hashBytes    int
	hasher       hashtable.Hasher
	deduplicator deduplicator[uint64]
}

func (s *hashSamples) Grow(groupCount int) {
	s.thresholds, s.hashes = growFilled(s.thresholds, groupCount, math.MaxUint64), hashtable.Grow(s.hashes, groupCount)
}

func (s *hashSamples) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	s.addHashes(groups, s.hasher.HashRows(arguments, groups.RowCount))
}

func (s *hashSamples) addHashes(groups *hashtable.Assignment, hashes []uint64) {
	defer s.deduplicator.release()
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

func (s *hashSamples) appendHash(id uint32, hash uint64) {
	if len(s.hashes[id]) == cap(s.hashes[id]) {
		s.compact(id)
		hashes, growthBytes := ensureCapacity(s.hashes[id], maximumHashCapacity)
		s.hashes[id], s.hashBytes = hashes, s.hashBytes+growthBytes
	}
	s.hashes[id] = append(s.hashes[id], hash)
}

// compact leaves at most maximumSampledHashes hashes in a group, all distinct and within its threshold.
func (s *hashSamples) compact(id uint32) {
	hashes := s.deduplicator.deduplicate(keepUpTo(s.hashes[id], s.thresholds[id]))
	s.hashes[id], s.thresholds[id] = limitSample(hashes, s.thresholds[id])
}

// limitSample halves threshold until at most maximumSampledHashes of the distinct hashes are within it.
func limitSample(hashes []uint64, threshold uint64) ([]uint64, uint64) {
	for len(hashes) > maximumSampledHashes {
		threshold >>= 1
		hashes = keepUpTo(hashes, threshold)
	}
	return hashes, threshold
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

func (s *hashSamples) GatherStates(ids []uint32) column.Vector {
	// Concurrent calls share s, so they cannot share its deduplicator.
	view := hashSamples{thresholds: s.thresholds, hashes: s.hashes}
	defer view.deduplicator.release()
	elements := &column.Fixed[uint64]{}
	array := &column.Array{Offsets: []uint32{0}, Elements: elements}
	for _, id := range ids {
		view.compact(id)
		elements.Values = append(elements.Values, s.hashes[id]...)
		array.FinishValue()
	}
	return &column.Tuple{Fields: []column.Vector{gatherFixed(s.thresholds, ids), array}}
}

func (s *hashSamples) MergeStates(ids []uint32, states column.Vector) error {
	fields := states.(*column.Tuple).Fields
	for row, threshold := range column.GetValues[uint64](fields[0]) {
		if threshold&(threshold+1) != 0 || threshold < maximumSampledHashes-1 {
			return rejectState(fmt.Errorf("threshold %d, expected 2^n-1 for n from 16 to 64", threshold))
		}
		s.thresholds[ids[row]] = min(s.thresholds[ids[row]], threshold)
	}
	array := fields[1].(*column.Array)
	s.addHashes(assignElements(ids, array), column.GetValues[uint64](array.UsedElements()))
	return nil
}

func (s *hashSamples) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	defer s.deduplicator.release()
	counts := make([]uint64, len(ids))
	for row, id := range ids {
		s.compact(id)
		counts[row] = uint64(len(s.hashes[id])) << bits.LeadingZeros64(s.thresholds[id])
	}
	return column.NewFixed(counts...)
}

func (s *hashSamples) SizeBytes() int { return 32*cap(s.hashes) + s.hashBytes }
