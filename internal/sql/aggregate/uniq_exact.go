package aggregate

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

const (
	// A set of more than largeSetSize values is split into buckets by the high bits of its hashes, so that
	// each bucket is deduplicated within the cache, and the buckets in parallel.
	largeSetSize     = 1 << 14
	bucketBits       = 9
	bucketCount      = 1 << bucketBits
	bucketsPerSample = 15
	// minimumThreadValues is the fewest values of one set that are worth another goroutine.
	minimumThreadValues = 1 << 16
)

// resolveUniqExact counts a value of up to 64 bits by a bijective hash, and any other by a 128-bit hash.
func resolveUniqExact(c call) (*Function, error) {
	if hashtable.IsInjective(c.types) {
		return &Function{ResultType: column.UInt64, StateType: column.ArrayOf(column.UInt64), IsSetSize: true, sortStates: sortArrays, NewAccumulator: func() Accumulator {
			return &exactSets[uint64]{hashRows: new(hashtable.Hasher).HashRows}
		}}, nil
	}
	return &Function{ResultType: column.UInt64, StateType: column.ArrayOf(column.UUID), IsSetSize: true, sortStates: sortArrays, NewAccumulator: func() Accumulator {
		low, high := hashtable.Hasher{}, hashtable.Hasher{Seed: 0x6a09e667f3bcc909}
		var hashes []column.Int128
		return &exactSets[column.Int128]{hashRows: func(arguments []column.Vector, rowCount int) []column.Int128 {
			hashes = hashes[:0]
			highHashes := high.HashRows(arguments, rowCount)
			for row, lowHash := range low.HashRows(arguments, rowCount) {
				hashes = append(hashes, column.Int128{Low: lowHash, High: highHashes[row]})
			}
			return hashes
		}}
	}}, nil
}

// exactSet holds its members in values or in buckets, possibly more than once.
type exactSet[T hashValue] struct {
	values  []T // Empty if the set has buckets.
	buckets *[bucketCount][]T
	// skipCount is the number of full buckets that grow without a search for duplicates, because the last had few.
	skipCount int
}

type exactSets[T hashValue] struct {
	sets         []exactSet[T]
	valueBytes   int
	hashRows     func(arguments []column.Vector, rowCount int) []T
	deduplicator deduplicator[T]
}

func (e *exactSets[T]) Grow(groupCount int) { e.sets = hashtable.Grow(e.sets, groupCount) }

func (e *exactSets[T]) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	e.addHashes(groups, e.hashRows(arguments, groups.RowCount))
}

func (e *exactSets[T]) addHashes(groups *hashtable.Assignment, hashes []T) {
	defer e.deduplicator.release()
	if groups.RunEnds == nil {
		for row, id := range groups.IDs {
			if set := &e.sets[id]; len(set.values) < cap(set.values) {
				set.values = append(set.values, hashes[row])
			} else {
				e.addToSet(set, hashes[row:row+1])
			}
		}
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		e.addToSet(&e.sets[groups.IDs[run]], hashes[start:end])
		start = end
	}
}

func (e *exactSets[T]) addToSet(set *exactSet[T], hashes []T) {
	for len(hashes) > 0 && set.buckets == nil {
		if len(set.values) == cap(set.values) {
			if set.values = e.ensureCapacity(e.deduplicator.deduplicate(set.values)); len(set.values) > largeSetSize {
				e.split(set, new([bucketCount][]T))
				break
			}
		}
		count := min(len(hashes), cap(set.values)-len(set.values))
		set.values, hashes = append(set.values, hashes[:count]...), hashes[count:]
	}
	if len(hashes) > 0 {
		e.addToBuckets(set, hashes)
	}
}

func (e *exactSets[T]) ensureCapacity(values []T) []T {
	values, growthBytes := ensureCapacity(values, math.MaxInt)
	e.valueBytes += growthBytes
	return values
}

// split gives set, which has no buckets, the given ones and moves its values there.
func (e *exactSets[T]) split(set *exactSet[T], buckets *[bucketCount][]T) {
	values := set.values
	set.values, set.buckets = nil, buckets
	e.valueBytes += int(unsafe.Sizeof(*buckets)) - getCapacityBytes(values)
	for _, bucket := range buckets {
		e.valueBytes += getCapacityBytes(bucket)
	}
	e.addToBuckets(set, values)
}

func (e *exactSets[T]) addToBuckets(set *exactSet[T], hashes []T) {
	buckets := set.buckets
	for _, hash := range hashes {
		bucket := &buckets[getHashBits(hash)>>(64-bucketBits)]
		if len(*bucket) == cap(*bucket) {
			*bucket = e.compactBucket(set, *bucket)
		}
		*bucket = append(*bucket, hash)
	}
}

// compactBucket returns bucket, which is full, with free capacity. All buckets of a set have about the same share
// of duplicates, so one that has few stands for the next bucketsPerSample.
func (e *exactSets[T]) compactBucket(set *exactSet[T], bucket []T) []T {
	if set.skipCount > 0 {
		set.skipCount--
	} else if bucket = e.deduplicator.deduplicate(bucket); 8*len(bucket) > 7*cap(bucket) {
		set.skipCount = bucketsPerSample
	}
	return e.ensureCapacity(bucket)
}

// sumOverBuckets calls visit for each index of buckets, on up to threadCount goroutines, and adds the results.
func sumOverBuckets[T hashValue](buckets *[bucketCount][]T, threadCount int, visit func(scratch *deduplicator[T], index int) int) int {
	var nextIndex, sum atomic.Int64
	work := func() {
		var scratch deduplicator[T]
		defer scratch.release()
		for index := nextIndex.Add(1) - 1; index < bucketCount; index = nextIndex.Add(1) - 1 {
			sum.Add(int64(visit(&scratch, int(index))))
		}
	}
	var workers sync.WaitGroup
	// Hashes fill the buckets evenly, so the first one gives the size of the set.
	for range min(threadCount-1, len(buckets[0])*bucketCount/minimumThreadValues) {
		workers.Go(work)
	}
	work()
	workers.Wait()
	return int(sum.Load())
}

// deduplicateBuckets removes all duplicates from buckets, and returns the count of the other values.
func deduplicateBuckets[T hashValue](buckets *[bucketCount][]T, threadCount int) int {
	if buckets == nil {
		return 0
	}
	return sumOverBuckets(buckets, threadCount, func(scratch *deduplicator[T], index int) int {
		buckets[index] = scratch.deduplicate(buckets[index])
		return len(buckets[index])
	})
}

func (e *exactSets[T]) GatherStates(ids []uint32) column.Vector {
	defer e.deduplicator.release()
	elements := &column.Fixed[T]{}
	array := &column.Array{Offsets: []uint32{0}, Elements: elements}
	for _, id := range ids {
		set := &e.sets[id]
		set.values = e.deduplicator.deduplicate(set.values)
		if elements.Values = append(elements.Values, set.values...); set.buckets != nil {
			start := len(elements.Values)
			elements.Values = hashtable.Grow(elements.Values, start+deduplicateBuckets(set.buckets, 1))[:start]
			for _, bucket := range set.buckets {
				elements.Values = append(elements.Values, bucket...)
			}
		}
		array.FinishValue()
	}
	return array
}

func (e *exactSets[T]) MergeStates(ids []uint32, states column.Vector) error {
	array := states.(*column.Array)
	e.addHashes(assignElements(ids, array), column.GetValues[T](array.UsedElements()))
	return nil
}

func (e *exactSets[T]) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	defer e.deduplicator.release()
	for row, id := range ids {
		switch set, moved := &e.sets[id], source.(*exactSets[T]).sets[sourceIDs[row]]; {
		case moved.buckets == nil:
			e.addToSet(set, moved.values)
		case set.buckets == nil:
			e.split(set, moved.buckets)
		default:
			e.valueBytes += sumOverBuckets(moved.buckets, threadCount, func(scratch *deduplicator[T], index int) int {
				oldBytes := getCapacityBytes(set.buckets[index])
				set.buckets[index], moved.buckets[index] = scratch.appendValues(set.buckets[index], moved.buckets[index]), nil
				return getCapacityBytes(set.buckets[index]) - oldBytes
			})
		}
	}
}

// appendValues appends added to values, and removes duplicates instead of growing where that makes enough room.
func (d *deduplicator[T]) appendValues(values, added []T) []T {
	if len(values)+len(added) <= cap(values) {
		return append(values, added...)
	}
	d.reset(len(values) + len(added))
	values, added = d.keepNew(values), d.keepNew(added)
	if count := len(values) + len(added); 2*count > cap(values) {
		values = append(allocateValues[T](3*count), values...)
	}
	return append(values, added...)
}

func (e *exactSets[T]) GatherResults(_ context.Context, ids []uint32, threadCount int) column.Vector {
	defer e.deduplicator.release()
	counts := make([]uint64, len(ids))
	for row, id := range ids {
		set := &e.sets[id]
		set.values = e.deduplicator.deduplicate(set.values)
		counts[row] = uint64(len(set.values) + deduplicateBuckets(set.buckets, threadCount))
	}
	return column.NewFixed(counts...)
}

func (e *exactSets[T]) SizeBytes() int { return getCapacityBytes(e.sets) + e.valueBytes }
