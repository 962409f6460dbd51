package codec

import (
	"math/bits"
	"unsafe"
)

// unsigned is the set of lane types. Every fixed-width value is encoded as one or two of them.
type unsigned interface {
	uint8 | uint16 | uint32 | uint64
}

// stripe is the unit of bit packing: 32 bytes, divided into lanes of the value type. Consecutive values lie in
// consecutive lanes, and each lane packs its own values. So one 64-bit operation moves up to 8 values, and
// one loop serves every type and bit width.
type stripe [4]uint64

const stripeBytes = int(unsafe.Sizeof(stripe{}))

func getSize[T any]() int {
	var value T
	return int(unsafe.Sizeof(value))
}

// reinterpret returns the memory of values as another pointer-free type, rounding the length down.
func reinterpret[To, From any](values []From) []To {
	count := len(values) * getSize[From]() / getSize[To]()
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), count)
}

// repeatLanes returns a word with value in each lane.
func repeatLanes[T unsigned](value T) uint64 { return uint64(value) * (^uint64(0) / uint64(^T(0))) }

// bitMove moves some bits of each lane between an unpacked stripe and a packed one.
type bitMove struct {
	mask             uint64 // The bits in the unpacked stripe.
	unpacked, packed uint8  // The indexes of the stripes.
	shift            uint8
}

// packing is the schedule for one lane size and bit width. Precomputing it leaves no branch in the loops.
type packing struct {
	// lowMoves has one move for each unpacked stripe, whose bits lie higher by shift when they are packed.
	lowMoves []bitMove
	// highMoves has the remaining bits of values that straddle two packed stripes. They lie lower by shift.
	highMoves []bitMove
}

// packings is indexed by the base-2 logarithm of the value size, and by the bit width.
var packings = [...][]packing{
	computePackings[uint8](), computePackings[uint16](), computePackings[uint32](), computePackings[uint64](),
}

func computePackings[T unsigned]() []packing {
	laneBits := 8 * getSize[T]()
	result := make([]packing, laneBits+1)
	for width := range result {
		p := &result[width]
		for index := range laneBits {
			packed, shift := index*width/laneBits, index*width%laneBits
			lowBits := min(width, laneBits-shift)
			lowMask := repeatLanes(T(1)<<lowBits - 1)
			p.lowMoves = append(p.lowMoves, bitMove{lowMask, uint8(index), uint8(packed), uint8(shift)})
			if lowBits < width {
				highMask := repeatLanes(T(1)<<width-1) &^ lowMask
				p.highMoves = append(p.highMoves, bitMove{highMask, uint8(index), uint8(packed + 1), uint8(lowBits)})
			}
		}
	}
	return result
}

func getPacking[T unsigned](width int) *packing {
	return &packings[bits.TrailingZeros(uint(getSize[T]()))][width]
}

// countStripes returns how many stripes hold valueCount values, before and after packing to width bits.
func countStripes[T unsigned](valueCount, width int) (unpacked, packed int) {
	size := getSize[T]()
	unpacked = (valueCount*size + stripeBytes - 1) / stripeBytes
	return unpacked, (unpacked*width + 8*size - 1) / (8 * size)
}

// pack fills output with each lane of input minus that lane of base. No difference exceeds the bit width.
func (p *packing) pack(output, input []stripe, base uint64) {
	clear(output)
	for index := range p.lowMoves[:len(input)] {
		move := &p.lowMoves[index]
		values, words, mask, shift := &input[index], &output[move.packed], move.mask, move.shift&63
		words[0] |= (values[0] - base) & mask << shift
		words[1] |= (values[1] - base) & mask << shift
		words[2] |= (values[2] - base) & mask << shift
		words[3] |= (values[3] - base) & mask << shift
	}
	for _, move := range p.highMoves {
		if int(move.unpacked) >= len(input) {
			break
		}
		values, words, shift := &input[move.unpacked], &output[move.packed], move.shift&63
		words[0] |= (values[0] - base) & move.mask >> shift
		words[1] |= (values[1] - base) & move.mask >> shift
		words[2] |= (values[2] - base) & move.mask >> shift
		words[3] |= (values[3] - base) & move.mask >> shift
	}
}

// unpack is the inverse of pack. No sum may overflow a lane of less than 64 bits.
func (p *packing) unpack(output, input []stripe, base uint64) {
	for index, move := range p.lowMoves[:len(output)] {
		values, words, shift := &output[index], &input[move.packed], move.shift&63
		values[0] = words[0]>>shift&move.mask + base
		values[1] = words[1]>>shift&move.mask + base
		values[2] = words[2]>>shift&move.mask + base
		values[3] = words[3]>>shift&move.mask + base
	}
	for _, move := range p.highMoves {
		if int(move.unpacked) >= len(output) {
			break
		}
		values, words, shift := &output[move.unpacked], &input[move.packed], move.shift&63
		values[0] += words[0] << shift & move.mask
		values[1] += words[1] << shift & move.mask
		values[2] += words[2] << shift & move.mask
		values[3] += words[3] << shift & move.mask
	}
}
