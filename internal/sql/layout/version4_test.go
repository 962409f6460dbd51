package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestStoredExpressionsKeepValuesOfFormat4(t *testing.T) {
	const stored = "toUInt8(toUnixTimestamp64Milli(JSONExtract(concat(toString(count), '.0'), 'DateTime64(3)')) = 2)"
	for version, expected := range map[int]uint8{schema.FunctionVersion4: 1, schema.FunctionVersion5: 0} {
		table := newTable(stored)
		table.PartitionFunctionVersion = version
		compiled := mustCompile(t, table)
		partitions, err := compiled.SplitByPartition(&column.Block{RowCount: 1, Vectors: []column.Vector{3: column.NewFixed[int8](2)}})
		require.NoError(t, err)
		if isOutdated := compiled.ListOutdatedClauses() != nil; partitions[0].ID != string('0'+rune(expected)) || isOutdated != (expected == 1) {
			t.Errorf("function version %d: partition %s, outdated %t; expected %d", version, partitions[0].ID, isOutdated, expected)
		}
	}
}
