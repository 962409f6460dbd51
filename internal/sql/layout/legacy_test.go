package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestFunctionsOfFormat1CountOnlyForItsColumns(t *testing.T) {
	for _, isOfFormat1 := range []bool{false, true} {
		compiled := mustCompile(t, &schema.Table{
			PartitionBy: []string{"bucket"}, Deduplication: schema.Deduplication{FollowsEngine: !isOfFormat1},
			Columns: []schema.Column{{ID: 1, Name: "id", Type: column.UInt8}, {ID: 2, Name: "bucket", Type: column.UInt64, Expression: "cityHash64(id, ['a', 'b'])"}},
		})
		supplied := []column.Vector{column.NewFixed[uint8](1), nil}
		block, err := compiled.Complete(supplied, nil, 1, nil)
		require.NoError(t, err)
		if actual := compiled.HasCorrectedKeyDefault(block, supplied, nil, nil); actual != isOfFormat1 {
			t.Errorf("table of format 1: %t; HasCorrectedKeyDefault returned %t", isOfFormat1, actual)
		}
	}
}
