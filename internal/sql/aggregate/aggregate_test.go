package aggregate

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func resolveFunction(t testing.TB, name string, parameters []float64, types ...*column.Type) *Function {
	t.Helper()
	function, err := Resolve(name, parameters, types)
	if err != nil {
		t.Fatal(err)
	}
	return function
}

func newAccumulator(function *Function, groupCount int) Accumulator {
	accumulator := function.NewAccumulator()
	accumulator.Grow(groupCount)
	return accumulator
}

// assignRuns returns ids in the form of runs.
func assignRuns(ids []uint32) *hashtable.Assignment {
	groups := &hashtable.Assignment{RowCount: len(ids), RunEnds: []uint32{}}
	for row, id := range ids {
		if row+1 == len(ids) || ids[row+1] != id {
			groups.IDs, groups.RunEnds = append(groups.IDs, id), append(groups.RunEnds, uint32(row+1))
		}
	}
	return groups
}

// aggregateInPieces aggregates consecutive pieces of rows separately, by rows or by runs, and merges them in
// order, by states or by Move.
func aggregateInPieces(t *testing.T, function *Function, groupCount int, ids []uint32, rows *column.Block, pieceRows int) column.Vector {
	all, total := column.FillSequence(nil, groupCount), newAccumulator(function, groupCount)
	for start, number := 0, 0; start < len(ids); start, number = start+pieceRows, number+1 {
		end := min(start+pieceRows, len(ids))
		piece, groups := newAccumulator(function, groupCount), assignRows(ids[start:end])
		if number%2 == 0 {
			groups = assignRuns(groups.IDs)
		}
		if piece.Add(groups, rows.Slice(start, end).Vectors); number%3 == 0 {
			require.NoError(t, total.MergeStates(all, piece.GatherStates(all)))
		} else {
			Move(total, all, piece, all, 3)
		}
	}
	return total.GatherResults(t.Context(), all, 3)
}

func TestResultDoesNotDependOnHowRowsAreSplit(t *testing.T) {
	const groupCount, rowCount = 6, 700 // The last group stays empty.
	random := rand.New(rand.NewPCG(1, 2))
	ids := make([]uint32, rowCount)
	for row := 1; row < rowCount; row++ {
		if ids[row] = ids[row-1]; random.IntN(10) == 0 {
			ids[row] = uint32(random.IntN(groupCount - 1))
		}
	}
	for _, base := range ListNames() {
		checkedCount, parameters := 0, []float64{1}
		if strings.HasPrefix(base, "uniqCombined") {
			parameters[0] = minimumPrecision
		}
		for _, valueType := range vectortest.ListTypes(t) {
			for _, suffix := range []string{"", "If", "Distinct", "OrNull"} {
				types := slices.Repeat([]*column.Type{valueType}, max(definitions[base].minimumArguments, 1))
				if strings.HasSuffix(base, "Map") && !valueType.Nullable {
					types[0] = column.MapOf(column.UInt8, valueType)
				}
				if suffix == "If" {
					types = append(types, column.UInt8.WithNullable(true))
				}
				function, err := Resolve(base+suffix, parameters[:min(definitions[base].maximumParameters, 1)], types)
				checkedCount += int(column.ToByte(err == nil))
				// The rounding of float sums depends on their order, and either zero can be an extreme.
				if err != nil || valueType.Kind.IsFloat() || function.ResultType.Kind.IsFloat() && !strings.Contains(base, "quantile") && base != "avg" {
					continue
				}
				rows := &column.Block{RowCount: rowCount}
				for _, argumentType := range types {
					rows.Vectors = append(rows.Vectors, vectortest.Generate(random, argumentType, rowCount))
				}
				whole := newAccumulator(function, groupCount)
				whole.Add(assignRows(ids), rows.Vectors)
				expected := whole.GatherResults(t.Context(), column.FillSequence(nil, groupCount), 1)
				vectortest.CheckEqual(t, base+suffix+" of "+valueType.String(), aggregateInPieces(t, function, groupCount, ids, rows, 90), expected)
			}
		}
		if checkedCount == 0 {
			t.Errorf("function %s accepts none of the types", base)
		}
	}
}

// generateSkewedGroups returns rows 0, 1, ... of which group g has a share of about 4^-g. Each value occurs
// in its group twice. It also returns the distinct count of each group.
func generateSkewedGroups(valueCount int) (ids []uint32, rows *column.Block, counts []float64) {
	var values []uint64
	counts = make([]float64, 8)
	for value := range uint64(2 * valueCount) {
		value %= uint64(valueCount)
		id := 0
		for rest := value; rest%4 == 3 && id < len(counts)-1; rest /= 4 {
			id++
		}
		ids, values, counts[id] = append(ids, uint32(id)), append(values, value), counts[id]+0.5
	}
	return ids, &column.Block{RowCount: len(ids), Vectors: []column.Vector{column.NewFixed(values...)}}, counts
}

func TestDistinctCountsOfLargeGroups(t *testing.T) {
	ids, rows, expected := generateSkewedGroups(1_000_000)
	pairs := &column.Block{RowCount: rows.RowCount, Vectors: []column.Vector{rows.Vectors[0], rows.Vectors[0]}}
	for _, test := range []struct {
		function  *Function
		rows      *column.Block
		tolerance float64
	}{
		{resolveFunction(t, "uniqExact", nil, column.UInt64), rows, 0},
		{resolveFunction(t, "uniqExact", nil, column.UInt64, column.UInt64), pairs, 0},
		{resolveFunction(t, "uniq", nil, column.UInt64), rows, 0.02},
	} {
		first := aggregateInPieces(t, test.function, len(expected), ids, test.rows, len(ids))
		vectortest.CheckEqual(t, "counts from pieces", aggregateInPieces(t, test.function, len(expected), ids, test.rows, 300_000), first)
		for id, count := range column.GetValues[uint64](first) {
			if difference := math.Abs(float64(count) - expected[id]); difference > test.tolerance*expected[id] || difference > 0 && expected[id] <= maximumSampledHashes {
				t.Errorf("group %d has count %d, expected %v with tolerance %v", id, count, expected[id], test.tolerance)
			}
		}
	}
}

func TestSampledQuantilesAreNearExactOnes(t *testing.T) {
	const valueCount = 1_000_000
	ids, rows, counts := generateSkewedGroups(valueCount)
	levels := []float64{0.01, 0.3, 0.5, 0.99}
	function := resolveFunction(t, "quantiles", levels, column.UInt64)
	// Pieces of unequal density check that merging weights each sample by its rate.
	for _, pieceRows := range []int{len(ids), 1_700_000, 50_000} {
		results := aggregateInPieces(t, function, len(counts), ids, rows, pieceRows).(*column.Array)
		for index, value := range column.GetValues[float64](results.Elements) {
			// The tolerance is more than 6 standard errors.
			if level := levels[index%len(levels)]; math.Abs(value/valueCount-level) > 0.025 {
				t.Errorf("pieces of %d rows: group %d has quantile %v at level %v, expected about %v", pieceRows, index/len(levels), value, level, level*valueCount)
			}
		}
	}
}

// assignRows returns the assignment of row i to group ids[i].
func assignRows(ids []uint32) *hashtable.Assignment {
	return &hashtable.Assignment{RowCount: len(ids), IDs: ids}
}
