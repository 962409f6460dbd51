package aggregate

import (
	"math/bits"
	"slices"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

func getCapacityBytes[T any](values []T) int { return cap(values) * int(unsafe.Sizeof(values[0])) }

// allocateValues returns an empty slice for at least count values. Its capacity is the whole allocation, which the
// runtime rounds up, so getCapacityBytes is exact.
func allocateValues[T any](count int) []T { return slices.Grow([]T(nil), count) }

// appendBounded appends value. It doubles a full slice, but requests no more than maximumCount values.
func appendBounded[T any](values []T, value T, maximumCount int) []T {
	const initialBytes = 32
	if len(values) == cap(values) {
		values = append(allocateValues[T](min(max(2*len(values), initialBytes/int(unsafe.Sizeof(value))), maximumCount)), values...)
	}
	return append(values, value)
}

// minimumRadixSortValues is the length from which a radix sort is faster than comparisons.
const minimumRadixSortValues = 128

// sortUnsigned sorts values, with one pass for each byte in which they differ. It reuses the capacity of buffer.
func sortUnsigned[T uint16 | uint64](values []T, buffer *[]T) {
	if len(values) < minimumRadixSortValues {
		slices.Sort(values)
		return
	}
	if slices.IsSorted(values) {
		return
	}
	var differingBits uint64
	for _, value := range values {
		differingBits |= uint64(value ^ values[0])
	}
	*buffer = column.Resize(*buffer, len(values))
	source, target := values, *buffer
	for differingBits != 0 {
		shift := bits.TrailingZeros64(differingBits) & 63
		sortByDigit(target, source, shift)
		source, target, differingBits = target, source, differingBits&^(0xff<<shift)
	}
	copy(values, source)
}

// sortByDigit copies source to target in the stable order of the 8 bits from bit shift.
func sortByDigit[T uint16 | uint64](target, source []T, shift int) {
	var positions [256]uint32
	for _, value := range source {
		positions[uint8(uint64(value)>>(shift&63))]++
	}
	start := uint32(0)
	for digit := range positions {
		positions[digit], start = start, start+positions[digit]
	}
	for _, value := range source {
		position := &positions[uint8(uint64(value)>>(shift&63))]
		index := *position
		target[index], *position = value, index+1
	}
}
