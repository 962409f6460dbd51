package codec

import "unsafe"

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

// packing describes the bit packing of one frame. A packed value is (value ^ flip) - base.
type packing struct {
	laneBits, width uint
	laneOnes        uint64 // The lowest bit of every lane.
	base, flip      uint64 // Repeated in every lane.
}

func newPacking[T unsigned](width int, base, flip T) packing {
	laneOnes := ^uint64(0) / uint64(^T(0))
	return packing{uint(8 * getSize[T]()), uint(width), laneOnes, uint64(base) * laneOnes, uint64(flip) * laneOnes}
}

// countStripes returns how many stripes hold valueCount values, before and after packing to width bits.
func countStripes[T unsigned](valueCount, width int) (unpacked, packed int) {
	size := getSize[T]()
	unpacked = (valueCount*size + stripeBytes - 1) / stripeBytes
	return unpacked, (unpacked*width + 8*size - 1) / (8 * size)
}

// pack fills output from input. width must be between 1 and laneBits, and flip must be 0.
func (p *packing) pack(output, input []stripe) {
	var word0, word1, word2, word3 uint64
	base, shift, next := p.base, uint(0), 0
	for index := range input {
		values := &input[index]
		if shift+p.width < p.laneBits {
			word0 |= (values[0] - base) << (shift & 63)
			word1 |= (values[1] - base) << (shift & 63)
			word2 |= (values[2] - base) << (shift & 63)
			word3 |= (values[3] - base) << (shift & 63)
			shift += p.width
			continue
		}
		lowBits := p.laneBits - shift
		lowMask := (uint64(2)<<((lowBits-1)&63) - 1) * p.laneOnes
		words := &output[next]
		words[0] = word0 | ((values[0]-base)&lowMask)<<(shift&63)
		words[1] = word1 | ((values[1]-base)&lowMask)<<(shift&63)
		words[2] = word2 | ((values[2]-base)&lowMask)<<(shift&63)
		words[3] = word3 | ((values[3]-base)&lowMask)<<(shift&63)
		word0 = ((values[0] - base) &^ lowMask) >> (lowBits & 63)
		word1 = ((values[1] - base) &^ lowMask) >> (lowBits & 63)
		word2 = ((values[2] - base) &^ lowMask) >> (lowBits & 63)
		word3 = ((values[3] - base) &^ lowMask) >> (lowBits & 63)
		shift = p.width - lowBits
		next++
	}
	if shift > 0 {
		output[next] = stripe{word0, word1, word2, word3}
	}
}

// unpack is the inverse of pack, and accepts any flip.
func (p *packing) unpack(output, input []stripe) {
	base, flip, mask := p.base, p.flip, (uint64(1)<<p.width-1)*p.laneOnes
	shift, next := uint(0), 0
	for index := range output {
		values, words := &output[index], &input[next]
		if end := shift + p.width; end <= p.laneBits {
			values[0] = (words[0]>>(shift&63)&mask + base) ^ flip
			values[1] = (words[1]>>(shift&63)&mask + base) ^ flip
			values[2] = (words[2]>>(shift&63)&mask + base) ^ flip
			values[3] = (words[3]>>(shift&63)&mask + base) ^ flip
			if shift = end; end == p.laneBits {
				shift, next = 0, next+1
			}
			continue
		}
		next++
		lowBits, nextWords := (p.laneBits-shift)&63, &input[next]
		lowMask := (uint64(1)<<lowBits - 1) * p.laneOnes
		highMask := mask &^ lowMask
		low0, low1 := words[0]>>(shift&63)&lowMask+base, words[1]>>(shift&63)&lowMask+base
		values[0] = (low0 + nextWords[0]<<lowBits&highMask) ^ flip
		values[1] = (low1 + nextWords[1]<<lowBits&highMask) ^ flip
		low2, low3 := words[2]>>(shift&63)&lowMask+base, words[3]>>(shift&63)&lowMask+base
		values[2] = (low2 + nextWords[2]<<lowBits&highMask) ^ flip
		values[3] = (low3 + nextWords[3]<<lowBits&highMask) ^ flip
		shift = p.width - lowBits
	}
}
