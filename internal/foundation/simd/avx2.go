package simd

const avx2Bytes = 32

// countAVX2Values returns how many of count values fill whole vectors, or 0 without AVX2.
func countAVX2Values[T any](count int) int {
	if !HasAVX2 {
		return 0
	}
	return count &^ (avx2Bytes/getSize[T]() - 1)
}

// selectedLanes has for each mask the indexes of its set bits, ascending.
var selectedLanes = func() (table [256][8]uint8) { //nolint:unused // The assembly reads it.
	for mask := range table {
		count := 0
		for lane := range uint8(8) {
			table[mask][count] = lane
			count += mask >> lane & 1
		}
	}
	return table
}()

// These functions are those with the suffix AVX512, for an output of one or more whole vectors. The bounds need at least one.

//go:noescape
func findBoundsAVX2(values []byte, signBits uint64, laneBytes int) (minimum, maximum uint64)

//go:noescape
func addAVX2(output, input []byte, addend uint64, laneBytes int)

//go:noescape
func computeDeltasAVX2(output, input []byte, addend uint64, laneBytes int)

//go:noescape
func accumulateDeltasAVX2(values []byte, start, addend uint64, laneBytes int)

//go:noescape
func countEqualAVX2(values []uint32, expected uint32) int

//go:noescape
func widenBytesAVX2(output []uint32, input []byte)

//go:noescape
func clampAVX2(values, excesses []uint32, limit uint32) int

//go:noescape
func shiftInAVX2(words []uint64, values []byte, minimum, flip uint64, bitCount, laneBytes int)

// findRunsAVX2 stores the runs that end within the first len(runEnds) values of 4 or 8 bytes. One more value must follow those.
//
//go:noescape
func findRunsAVX2(runValues []byte, runEnds []uint16, values []byte, laneBytes int) int
