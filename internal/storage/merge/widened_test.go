package merge_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestMergeOfPartsWithNarrowerTypes(t *testing.T) {
	vectortest.VisitWidenings(t, func(from, to *column.Type, values column.Vector) {
		oldTable, newTable := parttest.NewTable([]*column.Type{column.UInt32, from}, 1), parttest.NewTable([]*column.Type{column.UInt32, to}, 1)
		newTable.Columns[1].EarlierTypes = []schema.EarlierType{{Type: from}}
		widened, _ := column.Widen(values, from, to)
		rowCount, keys := values.Len(), column.NewFixed(column.FillSequence(nil, values.Len())...)
		expected, middle := &column.Block{RowCount: rowCount, Vectors: []column.Vector{keys, widened}}, rowCount/2
		oldRows := &column.Block{RowCount: rowCount, Vectors: []column.Vector{keys, values}}
		f := newFixture(t, oldTable)
		f.addPart(oldRows.Slice(0, middle))
		parttest.CheckRows(t, newTable, f.files[0], expected.Slice(0, middle))
		files := append(f.files, f.store.Build(t, parttest.NewIdentity(newTable, 2, rowCount-middle), expected.Slice(middle, rowCount)))
		parttest.CheckRows(t, newTable, f.mergeFiles(files, merge.Options{Table: newTable}), expected)

		ranges := part.NewPartition("all", files).GetRanges(2, to)
		for row := 0; row < rowCount && ranges.Flags[0] == part.HasValue|part.HasBounds && !to.Nullable; row++ {
			if sortkey.Compare(to, ranges.Minimum, 0, widened, row) > 0 || sortkey.Compare(to, ranges.Maximum, 0, widened, row) < 0 {
				t.Fatalf("%s to %s: row %d is outside the range of its partition", from, to, row)
			}
		}
		if from.Kind.IsInteger() && to.Kind.IsInteger() && !from.Nullable && ranges.Flags[0]&part.HasBounds == 0 {
			t.Errorf("%s to %s: the partition has no bounds", from, to)
		}

		segment, err := files[1].LoadSegment(0)
		require.NoError(t, err)
		if _, err := part.NewReader(oldTable, nil).Read(segment, 0, 2); !column.CanWiden(to, from) && !errcode.Is(err, errcode.TypeMismatch) {
			t.Errorf("a read of %s as %s has the error %v, expected a type mismatch", to, from, err)
		}
	})
}
