package merge_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// keyDefaults computes an added column from the sort key.
type keyDefaults func(keys []uint32) column.Vector

func (keyDefaults) GetDependencies(schema.ColumnID) []schema.ColumnID { return []schema.ColumnID{1} }

func (compute keyDefaults) ComputeDefault(_ context.Context, _ schema.ColumnID, inputs []column.Vector, _ int) (column.Vector, error) {
	return compute(column.GetValues[uint32](inputs[0])), nil
}

// newAlteredFixture returns a part with the keys from 0 to rowCount, and its table with a further column.
func newAlteredFixture(t *testing.T, rowCount int, addedType *column.Type) (*fixture, *schema.Table) {
	f := newFixture(t, parttest.NewTable([]*column.Type{column.UInt32}, 1))
	f.addPart(&column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, rowCount)...)}})
	altered := *f.table
	altered.Version++
	altered.Columns = append(altered.Columns, schema.Column{ID: 2, Name: "added", Type: addedType})
	return f, &altered
}

func TestWideDefaultsAreComputedInChunks(t *testing.T) {
	const rowCount, valueBytes = 10_000, 1000
	formatValue := func(key uint32) string { return strings.Repeat(fmt.Sprintf("%10d", key), valueBytes/10) }
	for _, addedType := range []*column.Type{column.String, {Kind: column.KindFixedString, Length: valueBytes}} {
		f, altered := newAlteredFixture(t, rowCount, addedType)
		largestChunkBytes := 0
		merged := f.mergeFiles(f.files, merge.Options{Table: altered, Defaults: keyDefaults(func(keys []uint32) column.Vector {
			largestChunkBytes = max(largestChunkBytes, len(keys)*valueBytes)
			return column.NewStrings(column.MapSlice(keys, formatValue)...)
		})})
		reader, key := part.NewReader(altered, nil), uint32(0)
		require.NoError(t, parttest.VisitGranules(merged, func(segment *part.Segment, granule int) error {
			values, err := reader.Read(segment, granule, 2)
			for row := 0; err == nil && row < values.Len(); row, key = row+1, key+1 {
				if actual := values.(column.StringVector).Get(row); string(actual) != formatValue(key) {
					return fmt.Errorf("key %d has the value %.20q", key, actual)
				}
			}
			return err
		}))
		if key != rowCount || largestChunkBytes > part.MaximumGranuleBytes {
			t.Errorf("%s: %d rows, and a chunk of %d bytes; expected %d and at most %d", addedType, key, largestChunkBytes, rowCount, part.MaximumGranuleBytes)
		}
	}
}

func TestPanicFailsOnlyItsMerge(t *testing.T) {
	f, altered := newAlteredFixture(t, 10, column.UInt8)
	_, err := merge.Run(t.Context(), io.Discard, f.files, merge.Options{
		Table: altered, Defaults: keyDefaults(func([]uint32) column.Vector { panic("violated invariant") }),
	})
	require.Contains(t, fmt.Sprint(err), "violated invariant")
	f.checkPart(f.mergeFiles(f.files, merge.Options{}), f.rows, f.inserts)
}
