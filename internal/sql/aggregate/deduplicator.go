package aggregate

import (
	"math/bits"
	"sync"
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
	slots   *[]T // From slotPools between reset and release, otherwise nil.
	hasZero bool
}

// slotPools holds unused tables, of hashes with 8 and with 16 bytes. A query has hundreds of accumulators, and a table
// of up to 4 MiB in each would outweigh their states.
var slotPools [2]sync.Pool

func (*deduplicator[T]) getPool() *sync.Pool {
	var value T
	return &slotPools[unsafe.Sizeof(value)/16]
}

// release returns the table to its pool. d remains usable.
func (d *deduplicator[T]) release() {
	if d.slots != nil {
		d.getPool().Put(d.slots)
		d.slots = nil
	}
}

// reset empties the table and sizes it for valueCount values.
func (d *deduplicator[T]) reset(valueCount int) {
	if d.slots == nil {
		d.slots, _ = d.getPool().Get().(*[]T)
	}
	if d.slots == nil {
		d.slots = new([]T)
	}
	*d.slots, d.hasZero = hashtable.Grow((*d.slots)[:0], 1<<bits.Len(uint(2*valueCount))), false
	clear(*d.slots)
}

// keepNew moves the values that the table lacks to the front of values, adds them and returns them.
func (d *deduplicator[T]) keepNew(values []T) []T {
	var zero T
	slots, mask, count := *d.slots, uint64(len(*d.slots)-1), 0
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

// ensureCapacity returns values with at least as much free capacity as they occupy, as far as maximumCount
// allows, and the growth in bytes.
func ensureCapacity[T hashValue](values []T, maximumCount int) (result []T, growthBytes int) {
	if min(2*len(values), maximumCount) <= cap(values) && cap(values) > 0 {
		return values, 0
	}
	result = append(allocateValues[T](max(4, min(3*len(values), maximumCount))), values...)
	return result, (cap(result) - cap(values)) * int(unsafe.Sizeof(result[0]))
}
