package sortkey_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestSortMatchesStableComparisonSort(t *testing.T) {
	types := vectortest.ListTypes(t)
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount := random.IntN(1 << random.IntN(14))
		keys := make([]sortkey.Column, random.IntN(5))
		for index := range keys {
			keyType := types[random.IntN(len(types))]
			vector := vectortest.Generate(random, keyType, rowCount+random.IntN(2))
			keys[index] = sortkey.Column{Vector: vector, Type: keyType, Descending: random.IntN(2) == 0, NullsFirst: random.IntN(2) == 0}
		}
		expected := column.FillSequence(nil, rowCount)
		slices.SortStableFunc(expected, func(i, j uint32) int { return sortkey.CompareRows(keys, int(i), keys, int(j)) })
		if !slices.Equal(sortkey.Sort(keys, rowCount), expected) {
			t.Fatalf("seed %d: the permutation of %d rows by %v differs from the comparison sort", seed, rowCount, keys)
		}
	}
}

func TestSortOrder(t *testing.T) {
	floats := &column.Nullable{
		Nulls:  []uint8{0, 1, 0, 0, 0, 0},
		Values: column.NewFixed(math.NaN(), -5, 0, math.Inf(1), math.Copysign(0, -1), -1),
	}
	floatType, wide := column.Float64.WithNullable(true), column.NewFixed(column.Int128{High: 1 << 63}, column.Int128{Low: 9}, column.Int128{High: 1})
	prefix := strings.Repeat("x", 1<<20)
	for _, test := range []struct {
		key      sortkey.Column
		expected []uint32
	}{
		{sortkey.Column{Vector: floats, Type: floatType}, []uint32{5, 2, 4, 3, 0, 1}},
		{sortkey.Column{Vector: floats, Type: floatType, Descending: true}, []uint32{3, 2, 4, 5, 0, 1}},
		{sortkey.Column{Vector: floats, Type: floatType, NullsFirst: true}, []uint32{1, 0, 5, 2, 4, 3}},
		{sortkey.Column{Vector: wide, Type: column.UUID}, []uint32{1, 2, 0}},
		{sortkey.Column{Vector: wide, Type: column.DecimalOf(38, 0)}, []uint32{0, 1, 2}},
		{sortkey.Column{Vector: column.NewStrings("a\x00", "\xff", "a", ""), Type: column.String}, []uint32{3, 2, 0, 1}},
		{sortkey.Column{Vector: column.NewStrings(prefix+"b", prefix, prefix+"a", prefix), Type: column.String}, []uint32{1, 3, 2, 0}},
	} {
		if actual := sortkey.Sort([]sortkey.Column{test.key}, len(test.expected)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s, descending %t, nulls first %t: %v, expected %v", test.key.Type, test.key.Descending, test.key.NullsFirst, actual, test.expected)
		}
	}
}

func TestCompareAcceptsOneNullableVector(t *testing.T) {
	nullable := &column.Nullable{Nulls: []uint8{1, 0}, Values: column.NewFixed[int8](-9, -1)}
	for row, expected := range []int{1, -1} {
		if actual := sortkey.Compare(column.Int8, nullable, row, column.NewFixed[int8](0), 0); actual != expected {
			t.Errorf("row %d compares as %d, expected %d", row, actual, expected)
		}
	}
}

func BenchmarkSort(b *testing.B) {
	for _, rowCount := range []int{10_000, 1_000_000} {
		block := parttest.GenerateEvents(0, rowCount)
		for _, indexes := range [][]int{{workload.AdvertiserID, workload.CampaignID, workload.EventTime}, {workload.EventID}, {workload.PageURL}} {
			var keys []sortkey.Column
			for _, index := range indexes {
				keys = append(keys, sortkey.Column{Vector: block.Vectors[index], Type: workload.EventFields[index].Type})
			}
			b.Run(fmt.Sprintf("rows=%d/key=%s", rowCount, workload.EventFields[indexes[0]].Name), func(b *testing.B) {
				var sorter sortkey.Sorter
				var rows []uint32
				b.ReportAllocs()
				for b.Loop() {
					rows = sorter.Sort(rows, keys, rowCount)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
			})
		}
	}
}
