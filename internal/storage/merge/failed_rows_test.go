package merge_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// failingDivisor is a divisor that calls fail for a block with one of failingKeys.
type failingDivisor struct {
	divisor
	failingKeys []uint32
	fail        func() error
}

func hasAnyKey(vector column.Vector, keys []uint32) bool {
	return slices.ContainsFunc(column.GetValues[uint32](vector), func(key uint32) bool { return slices.Contains(keys, key) })
}

func (d failingDivisor) SelectRows(ctx context.Context, rows *column.Block) ([]uint32, error) {
	if hasAnyKey(rows.Vectors[0], d.failingKeys) {
		return nil, d.fail()
	}
	return d.divisor.SelectRows(ctx, rows)
}

// failingCopy copies the key, and fails for a block with one of its elements.
type failingCopy []uint32

func (failingCopy) GetDependencies(schema.ColumnID) []schema.ColumnID { return []schema.ColumnID{1} }

func (keys failingCopy) ComputeDefault(_ context.Context, _ schema.ColumnID, inputs []column.Vector, _ int) (column.Vector, error) {
	if hasAnyKey(inputs[0], keys) {
		return nil, errcode.New(errcode.MemoryLimitExceeded, "too large")
	}
	return inputs[0], nil
}

// The key of each row is its index. The second delete removes the multiples of 5, and the first the even keys for which it does not fail.
func TestRowsForWhichExpressionsFailAreKeptAndReported(t *testing.T) {
	const rowCount = 20_000
	for name, fail := range map[string]func() error{"error": func() error { return errors.New("invalid") }, "panic": func() error { panic("defect") }} {
		f, altered := newAlteredFixture(t, rowCount, column.UInt32)
		var keptRows, defaultRows []uint64
		deletes := []part.Delete{
			{EndVersion: 9, Condition: failingDivisor{2, []uint32{2, 10, 19_998}, fail}, ReportFailedRow: func(row part.FailedRow) { keptRows = append(keptRows, row.Index) }},
			{EndVersion: 9, Condition: divisor(5)},
		}
		merged := f.mergeFiles(f.files, merge.Options{
			Table: altered, Defaults: failingCopy{4, 7, 9_001}, ReportFailedDefault: func(row part.FailedRow) { defaultRows = append(defaultRows, row.Index) },
			Deletes: &part.Deletes{Version: 9, List: func(context.Context, *part.File, uint64) ([]part.Delete, error) { return deletes, nil }},
		})
		if !slices.Equal(keptRows, []uint64{2, 19_998}) || !slices.Equal(slices.Compact(defaultRows), []uint64{7, 9_001}) {
			t.Errorf("%s: reported the rows %v for the condition and %v for the default, expected those that no delete removes", name, keptRows, defaultRows)
		}
		var expected []uint32
		for key := range uint32(rowCount) {
			if key == 7 || key == 9_001 {
				expected = append(expected, 0)
			} else if key%5 != 0 && (key%2 == 1 || key == 2 || key == 19_998) {
				expected = append(expected, key)
			}
		}
		values, err := parttest.ReadColumn(part.NewReader(altered, nil), merged, altered.Columns[1])
		require.NoError(t, err)
		if actual := column.GetValues[uint32](values); !slices.Equal(actual, expected) {
			t.Errorf("%s: %d values that begin with %v, expected %d and %v", name, len(actual), actual[:8], len(expected), expected[:8])
		}
	}
}
