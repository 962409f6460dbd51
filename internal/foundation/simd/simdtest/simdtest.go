// Package simdtest compares assembly with its portable version, on memory where any excess access faults.
package simdtest

import (
	"os"
	"reflect"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Memory allocates slices that adjoin an inaccessible page.
type Memory struct {
	t              testing.TB
	isStartGuarded bool // Otherwise the end is.
	mappings       [][]byte
}

// Guard returns a copy of values in memory. T has no pointers.
func Guard[T any](memory *Memory, values []T) []T {
	var value T
	pageBytes, sizeBytes := os.Getpagesize(), len(values)*int(unsafe.Sizeof(value))
	mapping, err := unix.Mmap(-1, 0, (sizeBytes/pageBytes+3)*pageBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(memory.t, err)
	memory.mappings = append(memory.mappings, mapping)
	require.NoError(memory.t, unix.Mprotect(mapping[pageBytes:len(mapping)-pageBytes], unix.PROT_READ|unix.PROT_WRITE))
	start := len(mapping) - pageBytes - sizeBytes
	if memory.isStartGuarded {
		start = pageBytes
	}
	return append(unsafe.Slice((*T)(unsafe.Pointer(&mapping[start])), len(values))[:0], values...)
}

// CompareVersions fails unless compute has the same result with the portable code as with the assembly that the processor
// supports. It changes the whole process, so no other test may run in parallel.
func CompareVersions(t testing.TB, compute func(memory *Memory) any) {
	t.Helper()
	memory := &Memory{t: t}
	defer func() {
		for _, mapping := range memory.mappings {
			require.NoError(t, unix.Munmap(mapping))
		}
	}()
	var expected any
	RunPortable(func() { expected = compute(memory) })
	runEachVersion(func() {
		for _, memory.isStartGuarded = range []bool{false, true} {
			if actual := compute(memory); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the assembly returned\n%v, expected\n%v", actual, expected)
			}
		}
	})
}
