package simd

// FindBounds returns the smallest and the largest of values, which must not be empty.
func FindBounds[T Integer](values []T) (minimum, maximum T) {
	minimum, maximum = values[0], values[0]
	if HasAVX2 && len(values) > 16 && len(values)*getSize[T]() >= avx2Bytes {
		var signBits uint64 // Inverting them gives signed values the order of unsigned ones.
		if laneBits := 8 * getSize[T](); ^T(0) < 0 {
			signBits = ^uint64(0) / (^uint64(0) >> (64 - laneBits)) << (laneBits - 1)
		}
		var low, high uint64
		if HasAVX512 {
			low, high = findBoundsAVX512(getBytes(values), signBits, getSize[T]())
		} else {
			low, high = findBoundsAVX2(getBytes(values), signBits, getSize[T]())
		}
		return T(low ^ signBits), T(high ^ signBits)
	}
	// Two pairs of accumulators halve the dependency chains.
	otherMinimum, otherMaximum := minimum, maximum
	for ; len(values) > 4; values = values[4:] {
		minimum, maximum = min(minimum, values[0]), max(maximum, values[0])
		otherMinimum, otherMaximum = min(otherMinimum, values[1]), max(otherMaximum, values[1])
		minimum, maximum = min(minimum, values[2]), max(maximum, values[2])
		otherMinimum, otherMaximum = min(otherMinimum, values[3]), max(otherMaximum, values[3])
	}
	for _, value := range values {
		minimum, maximum = min(minimum, value), max(maximum, value)
	}
	return min(minimum, otherMinimum), max(maximum, otherMaximum)
}

// Add sets output[i] to input[i] + addend. The slices are identical or do not overlap.
func Add[T Unsigned](output, input []T, addend T) {
	output = output[:len(input)]
	if HasAVX512 {
		addAVX512(getBytes(output), getBytes(input), RepeatLanes(addend), getSize[T]())
		return
	}
	if count := countAVX2Values[T](len(input)); count > 0 {
		addAVX2(getBytes(output[:count]), getBytes(input), RepeatLanes(addend), getSize[T]())
		output, input = output[count:], input[count:]
	}
	for index, value := range input {
		output[index] = value + addend
	}
}

// ComputeDeltas sets output[i] to input[i+1] - input[i] + addend. The slices do not overlap.
func ComputeDeltas[T Unsigned](output, input []T, addend T) {
	previous, rest := input[0], input[1:]
	output = output[:len(rest)]
	if HasAVX512 {
		computeDeltasAVX512(getBytes(output), getBytes(input), RepeatLanes(addend), getSize[T]())
		return
	}
	if count := countAVX2Values[T](len(rest)); count > 0 {
		computeDeltasAVX2(getBytes(output[:count]), getBytes(input), RepeatLanes(addend), getSize[T]())
		output, previous, rest = output[count:], input[count], rest[count:]
	}
	for index, value := range rest {
		output[index], previous = value-previous+addend, value
	}
}

// AccumulateDeltas adds addend to each of values, and then replaces it with the sum of start and all values up to it.
func AccumulateDeltas[T Unsigned](values []T, start, addend T) {
	if HasAVX512 && getSize[T]() >= 4 {
		accumulateDeltasAVX512(getBytes(values), RepeatLanes(start), RepeatLanes(addend), getSize[T]())
		return
	}
	if count := countAVX2Values[T](len(values)); count > 0 && getSize[T]() >= 4 {
		accumulateDeltasAVX2(getBytes(values[:count]), RepeatLanes(start), RepeatLanes(addend), getSize[T]())
		start, values = values[count-1], values[count:]
	}
	for index, delta := range values {
		start += delta + addend
		values[index] = start
	}
}

// CountEqual returns how many of values equal expected.
func CountEqual(values []uint32, expected uint32) (count int) {
	if HasAVX512 {
		return countEqualAVX512(values, expected)
	}
	if wholeCount := countAVX2Values[uint32](len(values)); wholeCount > 0 {
		count, values = countEqualAVX2(values[:wholeCount], expected), values[wholeCount:]
	}
	for _, value := range values {
		count += convertBool(value == expected)
	}
	return count
}

// WidenBytes copies input to output.
func WidenBytes(output []uint32, input []byte) {
	output = output[:len(input)]
	if HasAVX512 {
		widenBytesAVX512(output, input)
		return
	}
	if count := countAVX2Values[uint32](len(input)); count > 0 {
		widenBytesAVX2(output[:count], input)
		output, input = output[count:], input[count:]
	}
	for index, value := range input {
		output[index] = uint32(value)
	}
}

// Clamp lowers each of values to at most limit. For each value that was at least limit, it stores the difference
// in excesses, which has room for all values. It returns their count.
func Clamp(values, excesses []uint32, limit uint32) (count int) {
	excesses = excesses[:len(values)]
	if HasAVX512 {
		return clampAVX512(values, excesses, limit)
	}
	if wholeCount := countAVX2Values[uint32](len(values)); wholeCount > 0 {
		count, values = clampAVX2(values[:wholeCount], excesses, limit), values[wholeCount:]
	}
	for index, value := range values {
		values[index], excesses[count] = min(value, limit), value-limit
		count += convertBool(value >= limit)
	}
	return count
}

// FindRuns stores the value and the end index of each run of equal values, and returns the count of runs. There are 1 to
// 65,535 values, and both outputs have room for as many runs.
func FindRuns[T Unsigned](runValues []T, runEnds []uint16, values []T) int {
	runValues, runEnds = runValues[:len(values)], runEnds[:len(values)]
	last, previous := 0, values[0]
	if HasAVX512 && getSize[T]() >= 4 {
		last = findRunsAVX512(getBytes(runValues), runEnds, getBytes(values), getSize[T]())
		runValues[last], runEnds[last] = values[len(values)-1], uint16(len(values))
		return last + 1
	}
	start := 0
	if count := countAVX2Values[T](len(values) - 1); count > 0 && getSize[T]() >= 4 {
		last, start, previous = findRunsAVX2(getBytes(runValues), runEnds[:count], getBytes(values), getSize[T]()), count, values[count]
	}
	for index, value := range values[start:] {
		last += convertBool(value != previous)
		runValues[last], runEnds[last], previous = value, uint16(start+index+1), value
	}
	return last + 1
}

// ShiftIn sets words[i] to words[i]<<bitCount | (uint64(values[i]) - minimum) ^ flip. bitCount is taken modulo 64.
func ShiftIn[T Integer](words []uint64, values []T, minimum, flip uint64, bitCount int) {
	values = values[:len(words)]
	isZeroExtended := ^T(0) > 0 || getSize[T]() == 8
	if HasAVX512 && isZeroExtended {
		shiftInAVX512(words, getBytes(values), minimum, flip, bitCount&63, getSize[T]())
		return
	}
	if count := countAVX2Values[uint64](len(words)); count > 0 && isZeroExtended {
		shiftInAVX2(words[:count], getBytes(values), minimum, flip, bitCount&63, getSize[T]())
		words, values = words[count:], values[count:]
	}
	for index, value := range values {
		words[index] = words[index]<<(bitCount&63) | ((uint64(value) - minimum) ^ flip)
	}
}

func convertBool(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findBoundsAVX512 returns the bounds in the lowest lanes.
//
//go:noescape
func findBoundsAVX512(values []byte, signBits uint64, laneBytes int) (minimum, maximum uint64)

//go:noescape
func addAVX512(output, input []byte, addend uint64, laneBytes int)

//go:noescape
func computeDeltasAVX512(output, input []byte, addend uint64, laneBytes int)

//go:noescape
func accumulateDeltasAVX512(values []byte, start, addend uint64, laneBytes int)

//go:noescape
func countEqualAVX512(values []uint32, expected uint32) int

//go:noescape
func widenBytesAVX512(output []uint32, input []byte)

//go:noescape
func clampAVX512(values, excesses []uint32, limit uint32) int

//go:noescape
func shiftInAVX512(words []uint64, values []byte, minimum, flip uint64, bitCount, laneBytes int)

// findRunsAVX512 omits the last run.
//
//go:noescape
func findRunsAVX512(runValues []byte, runEnds []uint16, values []byte, laneBytes int) int
