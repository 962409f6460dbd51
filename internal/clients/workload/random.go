package workload

import (
	"math"
	"math/bits"
)

// random is a counter-based generator. It is a value, so that a loop keeps its state in a register.
type random uint64

func (r *random) next() uint64 {
	*r += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*r), uint64(*r)^0xe7037ed1a0b428db)
	return high ^ low
}

// mixBits is a permutation of the 64-bit integers in which each input bit affects every output bit.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>33) * 0xff51afd7ed558ccd
	value = (value ^ value>>33) * 0xc4ceb9fe1a85ec53
	return value ^ value>>33
}

// scaleUniform maps uniformly distributed bits to [0, count).
func scaleUniform(uniform, count uint32) uint32 { return uint32(uint64(uniform) * uint64(count) >> 32) }

const (
	zipfIndexBits    = 10
	zipfFractionBits = 32 - zipfIndexBits
	zipfScaleBits    = 10
)

// zipf samples floor((cardinality+1)^uniform) - 1, which approximates Zipf's law with exponent 1. It
// interpolates the inverse distribution function in a table that fits the first-level cache.
type zipf [1<<zipfIndexBits + 1]uint32

// newZipf returns a distribution over [0, cardinality). cardinality must be below 2^22.
func newZipf(cardinality int) *zipf {
	var table zipf
	for index := range table {
		value := math.Pow(float64(cardinality+1), float64(index)/(1<<zipfIndexBits))
		table[index] = uint32(min(math.Round((value-1)*(1<<zipfScaleBits)), float64(cardinality<<zipfScaleBits)))
	}
	return &table
}

func (z *zipf) sample(uniform uint32) uint32 {
	index, fraction := uniform>>zipfFractionBits, uint64(uniform&(1<<zipfFractionBits-1))
	low, high := z[index], z[index+1]
	return (low + uint32(uint64(high-low)*fraction>>zipfFractionBits)) >> zipfScaleBits
}
