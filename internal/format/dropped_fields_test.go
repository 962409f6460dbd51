package format

import (
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDroppedFieldNeverRefusesInput(t *testing.T) {
	for name, data := range map[string]string{
		"JSONEachRow":                 `{"a":1} {"b":7,"a":2,"b":8} {"a":3,"b":{"x":[]}} {"a":4,"b":300}`,
		"JSONCompactEachRowWithNames": `["a","b"] [1,null] [2,7] [3,"x"] [4,-1]`,
		"CSVWithNames":                "a,b\n1,\n2,7\n3,\"x,y\"\n4\n",
		"TSVWithNames":                "a\tb\n1\t\\N\n2\t7\n3\tx\n4\t1.5\n",
	} {
		hasSkippedField := false
		reader, err := NewReader(name, strings.NewReader(data), ReaderOptions{
			Fields: []column.Field{{Name: "a", Type: column.UInt8}}, DroppedFields: []column.Field{{Name: "b", Type: column.UInt8}},
			SkipUnknownFields: true, RecordSkippedField: func() { hasSkippedField = true },
		})
		require.NoError(t, err)
		batch, err := reader.Read()
		require.NoError(t, err)
		actual := slices.Concat(column.GetValues[uint8](batch.Block.Vectors[0]), column.GetValues[uint8](batch.Block.Vectors[1]), batch.Missing[1])
		if expected := []uint8{1, 2, 3, 4, 0, 7, 0, 0, 1, 0, 1, 1}; !slices.Equal(actual, expected) || !hasSkippedField {
			t.Errorf("%s: a, b and the omissions of b are %v, expected %v; skipped field: %t", name, actual, expected, hasSkippedField)
		}
	}
}
