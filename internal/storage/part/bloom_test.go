package part_test

import (
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

var filterKey = schema.FilterKey{ColumnID: 1}

// buildFilteredPart returns a part whose only column has the numbers below rowCount.
func buildFilteredPart(t *testing.T, rowCount, bitsPerValue int) []byte {
	table := parttest.NewTable([]*column.Type{column.UInt32}, 1)
	table.Indexes = []schema.Index{{Filter: filterKey, BitsPerValue: bitsPerValue}}
	block := &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, rowCount)...)}}
	data, err := part.Build(nil, parttest.NewIdentity(table, 1, rowCount), block)
	require.NoError(t, err)
	return data
}

func probeNumber(file *part.File, number int) ([]bool, error) {
	segment, err := file.LoadSegment(0)
	if err != nil {
		return nil, err
	}
	return segment.ProbeFilter(filterKey, column.UInt32, []uint64{part.HashFilterValue(column.NewFixed(uint32(number)), 0)})
}

func TestFilterHasEveryValueAndKeepsItsRate(t *testing.T) {
	const granuleCount, rowCount = 5, 5 * part.MaximumGranuleRows
	for bitsPerValue, maximumRate := range map[int]float64{6: 0.11, 9: 0.025, 11: 0.01, 17: 0.001, 27: 0.0002} {
		file := parttest.NewStore(part.CacheOptions{}).Write(t, buildFilteredPart(t, rowCount, bitsPerValue), rowCount)
		require.NoError(t, file.Verify(t.Context(), nil))
		falseCount := 0
		for number := range rowCount {
			canMatch, err := probeNumber(file, number)
			require.NoError(t, err)
			if !canMatch[number/part.MaximumGranuleRows] {
				t.Fatalf("%d bits: the filter lacks %d", bitsPerValue, number)
			}
			falseCount += len(slices.DeleteFunc(canMatch, func(isSet bool) bool { return !isSet })) - 1
		}
		if rate := float64(falseCount) / (rowCount * (granuleCount - 1)); rate > maximumRate {
			t.Errorf("%d bits: false positive rate %v, expected at most %v", bitsPerValue, rate, maximumRate)
		}
	}
}

func TestDamagedFilterExcludesNoGranule(t *testing.T) {
	const rowCount = 1024
	data := buildFilteredPart(t, rowCount, 6)
	for offset := range data {
		damaged := slices.Clone(data)
		damaged[offset] ^= 0xff
		file := parttest.NewStore(part.CacheOptions{}).Write(t, damaged, rowCount)
		canMatch, err := probeNumber(file, offset%rowCount)
		if err == nil && !canMatch[0] || err != nil && !errors.Is(err, part.ErrCorrupt) || !errors.Is(file.Verify(t.Context(), nil), part.ErrCorrupt) {
			t.Fatalf("offset %d: result %v and error %v, or Verify succeeded", offset, canMatch, err)
		}
	}
}
