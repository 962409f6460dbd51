package merge_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// chainedDefaults gives each added column the two previous columns as inputs, and a constant value of its type's length.
type chainedDefaults struct {
	table                             *schema.Table
	computedRowCount, largestRowCount int
}

func (*chainedDefaults) GetDependencies(id schema.ColumnID) []schema.ColumnID {
	return []schema.ColumnID{id - 1, max(id-2, 1)}
}

func (d *chainedDefaults) ComputeDefault(_ context.Context, id schema.ColumnID, _ []column.Vector, rowCount int) (column.Vector, error) {
	d.computedRowCount, d.largestRowCount = d.computedRowCount+rowCount, max(d.largestRowCount, rowCount)
	return column.NewStrings(slices.Repeat([]string{strings.Repeat("x", d.table.FindColumnByID(id).Type.Length)}, rowCount)...), nil
}

func TestInputsOfDefaultAreComputedOnceAndInChunks(t *testing.T) {
	const rowCount, inputCount, inputBytes = 1000, 12, 500
	inputType := &column.Type{Kind: column.KindFixedString, Length: inputBytes}
	f, altered := newAlteredFixture(t, rowCount, inputType)
	for _, addedType := range append(slices.Repeat([]*column.Type{inputType}, inputCount-1), &column.Type{Kind: column.KindFixedString, Length: 1}) {
		altered.Columns = append(altered.Columns, schema.Column{ID: schema.ColumnID(len(altered.Columns) + 1), Type: addedType})
	}
	defaults := &chainedDefaults{table: altered}
	require.NoError(t, parttest.VisitGranules(f.files[0], func(segment *part.Segment, granule int) error {
		_, err := part.NewReader(altered, defaults).Read(segment, granule, schema.ColumnID(len(altered.Columns)))
		return err
	}))
	if expectedCount := (inputCount + 1) * rowCount; defaults.computedRowCount != expectedCount {
		t.Errorf("%d values were computed, expected %d", defaults.computedRowCount, expectedCount)
	}
	if chunkBytes := defaults.largestRowCount * inputCount * inputBytes; chunkBytes > part.MaximumGranuleBytes {
		t.Errorf("the inputs of a chunk had %d bytes, expected at most %d", chunkBytes, part.MaximumGranuleBytes)
	}
}

// sharedDefaults gives each added column the previous one as its input. Those of type String have value in their one row.
type sharedDefaults struct {
	table *schema.Table
	value *column.Strings
}

func (sharedDefaults) GetDependencies(id schema.ColumnID) []schema.ColumnID {
	return []schema.ColumnID{id - 1}
}

func (d sharedDefaults) ComputeDefault(_ context.Context, id schema.ColumnID, inputs []column.Vector, _ int) (column.Vector, error) {
	if d.table.FindColumnByID(id).Type == column.String {
		return d.value, nil
	}
	return column.NewFixed(uint32(len(inputs[0].(column.StringVector).Get(0)))), nil
}

func TestRowWithLargeComputedInputsIsRead(t *testing.T) {
	const inputCount, inputBytes = 50, part.MaximumSegmentBytes / 10
	f, altered := newAlteredFixture(t, 1, column.String)
	for _, addedType := range append(slices.Repeat([]*column.Type{column.String}, inputCount-1), column.UInt32) {
		altered.Columns = append(altered.Columns, schema.Column{ID: schema.ColumnID(len(altered.Columns) + 1), Type: addedType})
	}
	reader := part.NewReader(altered, sharedDefaults{altered, column.NewStrings(strings.Repeat("x", inputBytes))})
	lengths, err := parttest.ReadColumn(reader, f.files[0], altered.Columns[inputCount+1])
	require.NoError(t, err)
	if actual := column.GetValues[uint32](lengths); !slices.Equal(actual, []uint32{inputBytes}) {
		t.Errorf("lengths %v, expected %d", actual, inputBytes)
	}
}
