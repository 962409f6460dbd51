package hashtable

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
)

// generateKeys returns random keys. Half of the time they repeat in runs.
func generateKeys(random *rand.Rand, types []*column.Type) *column.Block {
	block := &column.Block{RowCount: random.IntN(3000)}
	for _, t := range types {
		block.Vectors = append(block.Vectors, vectortest.Generate(random, t, block.RowCount))
	}
	if block.RowCount == 0 || random.IntN(2) == 0 {
		return block
	}
	var rows []uint32
	for range 20 {
		rows = append(rows, slices.Repeat([]uint32{uint32(random.IntN(block.RowCount))}, 1+random.IntN(300))...)
	}
	return block.Gather(rows)
}

func formatKey(vectors []column.Vector, row int) string {
	return string(vectortest.AppendRow(nil, &column.Tuple{Fields: vectors}, row))
}

func TestTableAgreesWithMap(t *testing.T) {
	allTypes := vectortest.ListTypes(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		types := []*column.Type{allTypes[int(seed)%len(allTypes)]}
		for range random.IntN(3) {
			types = append(types, allTypes[random.IntN(len(allTypes))])
		}
		table, expected, hashes := New(types), map[string]uint32{}, map[string]uint64{}
		var hasher Hasher
		for round := range 4 {
			if round == 2 && seed%2 == 0 {
				table.Reset()
				clear(expected)
			}
			keys := generateKeys(random, types)
			for row, id := range table.NewFinder().Find(keys.Vectors, keys.RowCount) {
				if expectedID, ok := expected[formatKey(keys.Vectors, row)]; ok && id != expectedID || !ok && id != NotFound {
					t.Fatalf("seed %d, types %v: Find gave row %d ID %d, expected %d (present: %v)", seed, types, row, id, expectedID, ok)
				}
			}
			ids, rowHashes := table.Insert(keys.Vectors, keys.RowCount).GetRowIDs(), hasher.HashRows(keys.Vectors, keys.RowCount)
			stored := table.GatherKeys(ids)
			for row := range keys.RowCount {
				key := formatKey(keys.Vectors, row)
				if _, ok := expected[key]; !ok {
					expected[key] = uint32(len(expected))
				}
				if ids[row] != expected[key] || formatKey(stored, row) != key {
					t.Fatalf("seed %d, types %v: row %d has ID %d and key %q, expected %d and %q", seed, types, row, ids[row], formatKey(stored, row), expected[key], key)
				}
				if hash, ok := hashes[key]; ok && hash != rowHashes[row] {
					t.Fatalf("seed %d, types %v: key %q has hashes %x and %x", seed, types, key, hash, rowHashes[row])
				}
				hashes[key] = rowHashes[row]
			}
			if table.Len() != len(expected) {
				t.Fatalf("seed %d, types %v: %d keys, expected %d", seed, types, table.Len(), len(expected))
			}
		}
	}
}

// The codes of equal strings differ between the blocks, and some blocks have too many pairs for the cache.
func TestPairsKeepIDsAcrossBlocks(t *testing.T) {
	const rowCount = 8192
	random := rand.New(rand.NewPCG(1, 1))
	table, expected := New([]*column.Type{column.UInt32, column.String}), map[string]uint32{}
	for round := range 100 {
		names := []string{"", "click", "impression", "click"}
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		buckets, codes, bucketCount := make([]uint32, rowCount), make([]uint32, rowCount), 3
		if round%40 == 3 {
			bucketCount = 500
		}
		for row := range rowCount {
			buckets[row], codes[row] = uint32(300*random.IntN(bucketCount)), uint32(random.IntN(len(names)))
		}
		keys := []column.Vector{column.NewFixed(buckets...), &column.Dictionary{Codes: codes, Values: column.NewStrings(names...)}}
		for row, id := range table.Insert(keys, rowCount).GetRowIDs() {
			key := formatKey(keys, row)
			if _, ok := expected[key]; !ok {
				expected[key] = uint32(len(expected))
			}
			if id != expected[key] {
				t.Fatalf("round %d: row %d has ID %d, expected %d", round, row, id, expected[key])
			}
		}
	}
}

func TestLargeTableKeepsIDs(t *testing.T) {
	const keyCount = 1 << 20
	table, keys := New([]*column.Type{column.UInt64}), make([]uint64, keyCount)
	for index := range keys {
		keys[index] = uint64(index) << (index % 2 * 40) // Small keys, and keys that differ only in high bits.
	}
	for range 2 {
		for start := 0; start < keyCount; start += 8192 {
			ids := table.Insert([]column.Vector{column.NewFixed(keys[start : start+8192]...)}, 8192).GetRowIDs()
			if !slices.Equal(ids, column.FillRange(nil, start, 8192)) {
				t.Fatalf("keys from index %d have IDs from %d, expected their indexes", start, ids[0])
			}
		}
	}
}

func TestLargeStringTableKeepsIDs(t *testing.T) {
	const blockRows, keyCount = 8192, 2 * uncachedSlotCount
	table, values := New([]*column.Type{column.String}), column.NewStrings("")
	for index := 1; index < keyCount; index++ {
		values.AppendString(strconv.Itoa(index))
	}
	for start := 0; start < 2*keyCount; start += blockRows {
		expected := slices.Repeat(column.FillRange(nil, start%keyCount, blockRows), 2)
		for _, keys := range []column.Vector{&column.Dictionary{Codes: expected, Values: values}, values.Gather(expected)} {
			if ids := table.Insert([]column.Vector{keys}, len(expected)).GetRowIDs(); !slices.Equal(ids, expected) {
				t.Fatalf("%T from index %d has IDs from %d, expected its indexes", keys, expected[0], ids[0])
			}
		}
	}
}

func TestShortRunsOfTwoWordsKeepIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, expected := New([]*column.Type{column.UInt64, column.UInt64}), map[[2]uint64]uint32{}
	for _, rowCount := range []int{1, 127, 128, 129, 8192} {
		var first, second []uint64
		var key [2]uint64
		for range rowCount {
			key[random.IntN(2)] ^= random.Uint64N(2) << (9 * random.IntN(8))
			first, second = append(first, key[0]), append(second, key[1])
		}
		keys := []column.Vector{column.NewFixed(first...), column.NewFixed(second...)}
		ids := table.Insert(keys, rowCount).GetRowIDs()
		for row, id := range ids {
			key := [2]uint64{first[row], second[row]}
			if _, isKnown := expected[key]; !isKnown {
				expected[key] = uint32(len(expected))
			}
			if id != expected[key] {
				t.Fatalf("row %d of %d has ID %d, expected %d", row, rowCount, id, expected[key])
			}
		}
		if foundIDs := table.NewFinder().Find(keys, rowCount); !slices.Equal(foundIDs, ids) {
			t.Fatalf("Find and Insert disagree for %d rows", rowCount)
		}
	}
}
