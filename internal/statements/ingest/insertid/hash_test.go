package insertid

import (
	"encoding/hex"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

type hashedColumn struct {
	id      schema.ColumnID
	t       *column.Type
	vector  column.Vector
	missing []uint8
}

// hashColumns hashes columns in batches that end at each of splitRows and at the last row.
func hashColumns(columns []hashedColumn, splitRows ...int) schema.ContentHash {
	hasher := NewColumnSetHasher()
	defer hasher.Release()
	start := 0
	for _, end := range append(splitRows, columns[0].vector.Len()) {
		for _, c := range columns {
			var missing []uint8
			if c.missing != nil {
				missing = c.missing[start:end]
			}
			hasher.addColumn(c.id, c.t, c.vector.Slice(start, end), missing)
		}
		hasher.finishBatch(end - start)
		start = end
	}
	return hasher.Sum()
}

var lowCardinalityString = column.String.WithLowCardinality(true)

func TestHashIgnoresRepresentation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rowCount := rapid.IntRange(1, 400).Draw(t, "rowCount")
		drawFlags := func(label string) []uint8 {
			return rapid.SliceOfN(rapid.Uint8Range(0, 1), rowCount, rowCount).Draw(t, label)
		}
		codes := rapid.SliceOfN(rapid.Uint32Range(0, 3), rowCount, rowCount).Draw(t, "codes")
		dictionary := &column.Dictionary{Codes: codes, Values: column.NewStrings("", "a", "a", "a longer value than sixteen bytes", "unused")}
		nulls, missing := drawFlags("nulls"), drawFlags("missing")
		offsets := []uint32{0}
		for _, code := range codes {
			offsets = append(offsets, offsets[len(offsets)-1]+code)
		}
		array := &column.Array{Offsets: offsets, Elements: column.NewFixed(make([]uint8, offsets[rowCount])...)}
		// The values of NULL rows and of omitted rows are unspecified.
		makeColumns := func(strings column.Vector, unspecified uint32) []hashedColumn {
			overwrite := func(flags []uint8) column.Vector {
				values := slices.Clone(codes)
				for row, flag := range flags {
					if flag == 1 {
						values[row] = unspecified
					}
				}
				return column.NewFixed(values...)
			}
			return []hashedColumn{
				{1, column.String, strings, nil},
				{2, lowCardinalityString, strings, missing},
				{3, column.UInt32.WithNullable(true), &column.Nullable{Nulls: nulls, Values: overwrite(nulls)}, nil},
				{4, column.UInt32, overwrite(missing), missing},
				{5, column.ArrayOf(column.UInt8), array, missing},
			}
		}
		expected := hashColumns(makeColumns(dictionary, 0))
		splitRows := rapid.SliceOfN(rapid.IntRange(0, rowCount), 0, 5).Draw(t, "splitRows")
		slices.Sort(splitRows)
		columns := append(makeColumns(column.ToStrings(dictionary), 7),
			hashedColumn{6, column.UInt32, column.NewFixed(codes...), slices.Repeat([]uint8{1}, rowCount)})
		if actual := hashColumns(rapid.Permutation(columns).Draw(t, "order"), splitRows...); actual != expected {
			t.Fatalf("hash %x, expected %x", actual, expected)
		}
	})
}

func TestHashDistinguishesValues(t *testing.T) {
	numbers := func(values ...uint8) column.Vector { return column.NewFixed(values...) }
	nullable, array := column.UInt8.WithNullable(true), column.ArrayOf(column.UInt8)
	cases := map[string][]hashedColumn{
		"numbers":               {{1, column.UInt8, numbers(0, 1), nil}},
		"other row order":       {{1, column.UInt8, numbers(1, 0), nil}},
		"other column":          {{2, column.UInt8, numbers(0, 1), nil}},
		"first row omitted":     {{1, column.UInt8, numbers(0, 1), []uint8{1, 0}}},
		"second row omitted":    {{1, column.UInt8, numbers(1, 0), []uint8{0, 1}}},
		"two rows omitted":      {{1, column.UInt8, numbers(0, 0), []uint8{1, 1}}},
		"three rows omitted":    {{1, column.UInt8, numbers(0, 0, 0), []uint8{1, 1, 1}}},
		"rows 1, 3 and 5":       {{1, column.UInt8, numbers(0, 0, 0, 0, 0), []uint8{0, 1, 0, 1, 0}}},
		"rows 2, 3 and 5":       {{1, column.UInt8, numbers(0, 0, 0, 0, 0), []uint8{1, 0, 0, 1, 0}}},
		"first row NULL":        {{1, nullable, &column.Nullable{Nulls: []uint8{1, 0}, Values: numbers(1, 1)}, nil}},
		"second row NULL":       {{1, nullable, &column.Nullable{Nulls: []uint8{0, 1}, Values: numbers(1, 1)}, nil}},
		"strings ab, c":         {{1, column.String, column.NewStrings("ab", "c"), nil}},
		"strings a, bc":         {{1, column.String, column.NewStrings("a", "bc"), nil}},
		"low cardinality ab, c": {{1, lowCardinalityString, column.NewStrings("ab", "c"), nil}},
		"low cardinality a, bc": {{1, lowCardinalityString, column.NewStrings("a", "bc"), nil}},
		"arrays [0], [1]":       {{1, array, &column.Array{Offsets: []uint32{0, 1, 2}, Elements: numbers(0, 1)}, nil}},
		"arrays [], [0, 1]":     {{1, array, &column.Array{Offsets: []uint32{0, 0, 2}, Elements: numbers(0, 1)}, nil}},
	}
	names := map[schema.ContentHash]string{}
	for name, columns := range cases {
		hash := hashColumns(columns)
		if other, ok := names[hash]; ok {
			t.Errorf("%q and %q have the same hash", name, other)
		}
		names[hash] = name
	}
}

func TestHashIgnoresNaNPayload(t *testing.T) {
	hashBits := func(bits uint64) schema.ContentHash {
		return hashColumns([]hashedColumn{{1, column.Float64, column.NewFixed(1, math.Float64frombits(bits)), nil}})
	}
	if hashBits(0x7ff8000000000000) != hashBits(0xfff8000000000123) {
		t.Error("two NaNs have different hashes")
	}
}

// Stored block IDs depend on these values.
func TestHashAndRoutingAreStable(t *testing.T) {
	hash := hashColumns([]hashedColumn{
		{1, column.UInt16, column.NewFixed[uint16](1, 2, 3), []uint8{0, 1, 0}},
		{2, column.String, column.NewStrings("a", "", "bc"), nil},
		{3, lowCardinalityString, column.NewStrings("x", "y", "x"), nil},
	})
	contentID, tokenID := schema.MakeContentID(hash), identity.MakeTokenID("token")
	actual := []string{hex.EncodeToString(hash[:]), hex.EncodeToString(contentID[:]), hex.EncodeToString(tokenID[:])}
	expected := []string{"a58d6c489f24814dbaa2af88f105295d", "63cc6bbc59efda6016eeeb9dedb9eb38", "2f7a6353b6a6bef33c8c95196a89110a"}
	if !slices.Equal(actual, expected) {
		t.Errorf("content hash, its block ID and the block ID of a token: %q, expected %q", actual, expected)
	}
	if shard := identity.SelectShard(tokenID, 40); shard != 8 {
		t.Errorf("shard %d, expected 8", shard)
	}
}
