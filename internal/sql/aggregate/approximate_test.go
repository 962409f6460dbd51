package aggregate

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// generateRows returns a block of one column whose row i is compute(i).
func generateRows[T column.Scalar](rowCount int, compute func(row int) T) *column.Block {
	values := make([]T, rowCount)
	for row := range values {
		values[row] = compute(row)
	}
	return newRows(column.NewFixed(values...))
}

func generateNumbers(rowCount int) *column.Block {
	return generateRows(rowCount, func(row int) uint64 { return uint64(row) })
}

func newRows(vectors ...column.Vector) *column.Block {
	return &column.Block{RowCount: vectors[0].Len(), Vectors: vectors}
}

// aggregateOneGroup is aggregateInPieces for rows that form a single group.
func aggregateOneGroup(t *testing.T, function *Function, rows *column.Block, pieceRows int) column.Vector {
	t.Helper()
	return aggregateInPieces(t, function, 1, make([]uint32, rows.RowCount), rows, pieceRows)
}

func getQuantiles(results column.Vector) []float32 {
	return column.GetValues[float32](results.(*column.Array).Elements)
}

func TestHyperLogLogHasItsStandardError(t *testing.T) {
	const groupCount = 32
	for _, test := range []struct {
		name          string
		parameters    []float64
		standardError float64
		valueCounts   []int // The first is the largest that is exact.
	}{
		{"uniqHLL12", nil, 0.0163, []int{256, 257, 3000, 11_000, 100_000}},
		{"uniqCombined", nil, 0.0029, []int{8192, 8193, 330_000}},
		{"uniqCombined64", []float64{14}, 0.0081, []int{1024, 1025, 50_000}},
	} {
		function := resolveFunction(t, test.name, test.parameters, column.UInt64)
		for index, valueCount := range test.valueCounts {
			rows := generateNumbers(groupCount * valueCount)
			ids := column.MapSlice(column.GetValues[uint64](rows.Vectors[0]), func(value uint64) uint32 { return uint32(value % groupCount) })
			counts := aggregateInPieces(t, function, groupCount, ids, rows, rows.RowCount/7)
			variance := 0.0
			for _, count := range column.GetValues[uint64](counts) {
				relativeError := float64(count)/float64(valueCount) - 1
				variance += relativeError * relativeError / groupCount
			}
			if actual := math.Sqrt(variance); actual > 1.4*test.standardError || index == 0 && actual > 0 {
				t.Errorf("%s of %d values: standard error %v, expected %v, or 0 up to %d values",
					test.name, valueCount, actual, test.standardError, test.valueCounts[0])
			}
		}
	}
}

func TestSketchResultDoesNotDependOnOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, rowCount := range []int{512, 514, maximumExactTimings, maximumExactTimings + 1, 16_384, 16_386, 100_000} {
		ordered := generateRows(rowCount, func(row int) uint64 { return uint64(row / 2) })
		shuffled := ordered.Gather(column.MapSlice(random.Perm(rowCount), func(row int) uint32 { return uint32(row) }))
		for name, parameters := range map[string][]float64{"uniqHLL12": nil, "uniqCombined": nil, "quantilesTiming": {0, 0.5, 0.9, 1}} {
			function := resolveFunction(t, name, parameters, column.UInt64)
			expected := aggregateOneGroup(t, function, ordered, rowCount)
			for _, pieceRows := range []int{37, rowCount / 5, rowCount - 1} {
				vectortest.CheckEqual(t, name, aggregateOneGroup(t, function, shuffled, pieceRows), expected)
			}
		}
	}
}

// The expected values are those of ClickHouse 26.7.
func TestQuantilesEqualClickHouse(t *testing.T) {
	generateFloats := func(rowCount, period, first int) *column.Block {
		return generateRows(rowCount, func(row int) float64 { return float64(row%period + first) })
	}
	infinity, levels, quartiles := math.Inf(1), []float64{0, 0.3, 0.5, 0.9, 1}, []float64{0, 0.25, 0.5, 0.75, 1}
	for _, test := range []struct {
		name     string
		levels   []float64
		rows     *column.Block
		expected []float64
	}{
		{"quantilesTiming", levels, generateFloats(5672, 5672, 0), []float64{0, 1701, 2836, 5104, 5671}},
		{"quantilesTiming", levels, generateFloats(5673, 5673, 0), []float64{0, 1690, 2825, 5109, 5661}},
		{"quantilesTiming", levels, generateFloats(1000, 10, 5), []float64{5, 8, 10, 14, 14}},
		{"quantilesTiming", levels, generateFloats(3_000_000, 10, 5), []float64{5, 7, 9, 13, 14}},
		{"quantilesTiming", []float64{0, 1}, generateFloats(10_000, 3, 29_999), []float64{29_991, 30_000}},
		{"quantilesTiming", quartiles, newRows(column.NewFixed(-0.5, 1.7, 2.5, 3.9, math.NaN(), 1e12, 1e30, infinity)), []float64{1, 2, 3, 30_000, 30_000}},
		{"quantilesTDigest", quartiles, generateFloats(4, 4, 0), []float64{0, 0, 1, 2, 3}},
		{"quantilesTDigest", quartiles, generateFloats(100, 100, 0), []float64{0, 24, 49, 74, 99}},
		{"quantilesTDigest", quartiles, newRows(column.NewFixed(-infinity, 1, 2, math.NaN(), infinity, infinity)), []float64{-infinity, 1, 2, infinity, infinity}},
	} {
		function := resolveFunction(t, test.name, test.levels, column.Float64)
		for _, pieceRows := range []int{test.rows.RowCount, test.rows.RowCount / 4} {
			actual := appendConverted[float32, float64](nil, getQuantiles(aggregateOneGroup(t, function, test.rows, pieceRows)))
			if !slices.Equal(actual, test.expected) {
				t.Errorf("%s of %d rows in pieces of %d: %v, expected %v", test.name, test.rows.RowCount, pieceRows, actual, test.expected)
			}
		}
	}
}

func TestDigestRankErrorShrinksTowardTheTails(t *testing.T) {
	const rowCount = 500_000
	random := rand.New(rand.NewPCG(5, 6))
	levels := []float64{0, 0.0001, 0.01, 0.3, 0.5, 0.9, 0.99, 0.999, 0.9999, 1}
	function := resolveFunction(t, "quantilesTDigest", levels, column.Float64)
	for name, rows := range map[string]*column.Block{
		"heavy tail": generateRows(rowCount, func(int) float64 { return 1 / random.Float64() }),
		"normal":     generateRows(rowCount, func(int) float64 { return random.NormFloat64() }),
		"ascending":  generateRows(rowCount, func(row int) float64 { return float64(row) }),
		"descending": generateRows(rowCount, func(row int) float64 { return float64(-row) }),
	} {
		sorted := slices.Sorted(slices.Values(appendConverted[float64, float32](nil, column.GetValues[float64](rows.Vectors[0]))))
		for _, pieceRows := range []int{rowCount, 20_000, 700, 50} {
			for index, quantile := range getQuantiles(aggregateOneGroup(t, function, rows, pieceRows)) {
				level := levels[index]
				rank, _ := slices.BinarySearch(sorted, quantile)
				if tolerance := 2 + 2*digestEpsilon*level*(1-level)*rowCount; math.Abs(float64(rank)-level*rowCount) > tolerance {
					t.Errorf("%s in pieces of %d: level %v has rank %d, expected %v ± %v", name, pieceRows, level, rank, level*rowCount, tolerance)
				}
			}
		}
	}
}

func TestDigestKeepsTheSecondsOfDateTime(t *testing.T) {
	rows := generateRows(101, func(row int) uint32 { return uint32(1_800_000_001 + row) })
	actual := aggregateOneGroup(t, resolveFunction(t, "medianTDigest", nil, &column.Type{Kind: column.KindDateTime}), rows, 10)
	vectortest.CheckEqual(t, "medianTDigest", actual, column.NewFixed[uint32](1_800_000_051))
}

func measureLiveHeapBytes() int {
	runtime.GC()
	runtime.GC() // A pool is empty after two collections.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestStatesAreBoundedAndAccounted(t *testing.T) {
	const blockRows, toleranceBytes = 1000, 48 << 10
	for _, test := range []struct {
		name                                         string
		groupCount, groupRows, memoryKiB, encodedKiB int
	}{
		{"uniqHLL12", 200, 20_000, 5, 4},
		{"uniqCombined", 20, 200_000, 129, 97},
		{"uniqCombined", 20, 5000, 81, 40},
		{"uniq", 4, 500_000, 769, 513},
		{"uniqExact", 4, 100_000, 2700, 782},
		{"quantileTiming", 200, 30_000, 7, 6},
		{"quantileTiming", 200, 5000, 13, 10},
		{"quantileTDigest", 50, 100_000, 20, 6},
		{"quantile", 10, 100_000, 257, 257},
		{"groupArray", 10, 70_000, 1700, 547},
	} {
		function, rows := resolveFunction(t, test.name, nil, column.UInt64), generateNumbers(test.groupRows)
		ids := column.FillSequence(nil, test.groupCount)
		checkMemory := func(fill func(Accumulator)) Accumulator {
			initialBytes, accumulator := measureLiveHeapBytes(), newAccumulator(function, test.groupCount)
			fill(accumulator)
			liveBytes, accountedBytes := measureLiveHeapBytes()-initialBytes, accumulator.SizeBytes()
			if max(liveBytes-accountedBytes, accountedBytes-liveBytes) > toleranceBytes || accountedBytes > test.groupCount*test.memoryKiB<<10 {
				t.Errorf("%+v: %d bytes are live and %d are accounted", test, liveBytes, accountedBytes)
			}
			return accumulator
		}
		states := checkMemory(func(accumulator Accumulator) {
			for _, id := range ids {
				for start := 0; start < test.groupRows; start += blockRows {
					accumulator.Add(assignRows(slices.Repeat([]uint32{id}, blockRows)), rows.Slice(start, start+blockRows).Vectors)
				}
			}
		}).GatherStates(ids)
		checkMemory(func(accumulator Accumulator) {
			for range 2 - column.ToByte(test.name == "groupArray") {
				require.NoError(t, accumulator.MergeStates(ids, states))
			}
		})
		if states.SizeBytes() > test.groupCount*test.encodedKiB<<10 {
			t.Errorf("%+v: the states of %d rows have %d bytes", test, rows.RowCount, states.SizeBytes())
		}
	}
}
