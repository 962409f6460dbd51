package codec

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/simd"
	"lodestone.example/lodestone.git/internal/foundation/simd/simdtest"
)

// With 600,000 entries a tag has 11 bits, so hundreds of the values share theirs with an earlier one.
func TestEveryRepeatGetsTheIDOfItsFirstOccurrence(t *testing.T) {
	const distinctCount = 300_000
	values, expected := column.NewStrings(), make([]uint32, 2*distinctCount)
	for entry := range expected {
		expected[entry] = uint32(entry % distinctCount)
		values.AppendString(strconv.Itoa(entry % distinctCount))
	}
	simdtest.CompareVersions(t, func(*simdtest.Memory) any {
		var finder distinctFinder
		ids := make([]uint32, len(expected))
		finder.assignIDs(ids, values, false)
		if slices.Sort(finder.firstEntries); !slices.Equal(ids, expected) || !slices.Equal(finder.firstEntries, expected[:distinctCount]) {
			t.Errorf("found %d IDs, expected the first %d entries", len(finder.firstEntries), distinctCount)
		}
		return nil
	})
}

// FuzzSlotAssembly uses few bits of the hashes, so that tags repeat, buckets overflow, and probes wrap around.
func FuzzSlotAssembly(f *testing.F) {
	addSeeds(f, 100)
	f.Fuzz(func(t *testing.T, seed uint64) {
		simdtest.CompareVersions(t, func(memory *simdtest.Memory) any {
			random, batch := rand.New(rand.NewPCG(seed, 0)), new(distinctBatch)
			count, setBits, keptBits := random.IntN(hashBatchEntries+1), random.Uint64()&random.Uint64(), random.Uint64()|random.Uint64()
			for index := range count {
				batch.hashes[index] = random.Uint64()&keptBits | setBits
			}
			buckets := reinterpret[slotBucket](simdtest.Guard(memory, make([]uint32, len(slotBucket{})*(count/bucketEntries+1))))
			ids, firstEntries := simdtest.Guard(memory, make([]uint32, count)), simdtest.Guard(memory, make([]uint32, count))
			firstEntry, idMask := random.Uint32N(hashBatchEntries), uint32(1)<<(11+random.IntN(21))-1
			var matchCount int
			if simd.HasAVX2 {
				matchCount = insertHashesAVX2(batch, buckets, ids, firstEntries, new(uint32), firstEntry, idMask)
			} else {
				matchCount = insertHashes(batch, buckets, ids, firstEntries, firstEntry, idMask)
			}
			return []any{buckets, ids, firstEntries[:count-matchCount], batch.matches[:matchCount], batch.candidates[:matchCount]}
		})
	})
}
