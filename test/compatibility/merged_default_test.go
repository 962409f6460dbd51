package compatibility

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// The default is 0 in format 1, and 1 since 9e569eb. The second part stands for a merge by 9e569eb, which stored its value.
// That part equals one whose value a client has supplied, so nothing may compute it again.
func TestMergedPartKeepsValueOfChangedFunction(t *testing.T) {
	types, store := []*column.Type{column.UInt32, column.UInt8}, parttest.NewStore(part.CacheOptions{})
	table, vectors := parttest.NewTable(types, 1), []column.Vector{column.NewFixed[uint32](7), column.NewFixed[uint8](1)}
	table.Columns[1].Expression = "isNull(toDateTimeOrNull('2024-03-01T12:30:45Z'))"
	compiled, err := layout.Compile(table)
	require.NoError(t, err)
	for columnCount, expected := range map[int]uint8{1: 0, 2: 1} {
		identity := parttest.NewIdentity(parttest.NewTable(types[:columnCount], 1), 1, 1)
		file := store.Build(t, identity, &column.Block{RowCount: 1, Vectors: vectors[:columnCount]})
		values, err := parttest.ReadColumn(part.NewReader(table, compiled), file, table.Columns[1])
		require.NoError(t, err)
		if actual := column.GetValues[uint8](values)[0]; actual != expected {
			t.Errorf("the part with %d columns returns %d, expected %d", columnCount, actual, expected)
		}
	}
}
