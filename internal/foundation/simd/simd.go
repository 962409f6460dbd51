// Package simd has loops over slices of integers and strings, each with a portable version and one in assembly.
//
// The processor's features choose the version at run time; GODEBUG=cpu.avx2=off selects the portable ones. The assembly
// checks nothing that its Go caller can check, and touches no byte outside its slices: with AVX-512 the last vector
// of a loop is loaded and stored under a mask.
//
// On other architectures, HasAVX2 and HasAVX512 are the constant false, so no call to the assembly is compiled.
package simd

import "unsafe"

// Unsigned is the set of lane types.
type Unsigned interface {
	uint8 | uint16 | uint32 | uint64
}

// Integer is the set of machine integers.
type Integer interface {
	Unsigned | int8 | int16 | int32 | int64
}

func getSize[T any]() int {
	var value T
	return int(unsafe.Sizeof(value))
}

// getBytes returns the memory of values.
func getBytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*getSize[T]())
}

// RepeatLanes returns a word with value in each lane.
func RepeatLanes[T Unsigned](value T) uint64 { return uint64(value) * (^uint64(0) / uint64(^T(0))) }
