package hashtable

import "math/bits"

// MixIntHash32 is Thomas Wang's 64-to-32-bit hash with rotations. The hash is the low 32 bits of the result.
func MixIntHash32(value uint64) uint64 {
	value = ^value + value<<18
	value = (value ^ bits.RotateLeft64(value, -31)) * 21
	value ^= bits.RotateLeft64(value, -11)
	value += value << 6
	return value ^ bits.RotateLeft64(value, -22)
}
