package ingest

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestOversizedSortKeyIsRefused(t *testing.T) {
	const memoryBytes = 8 << 20
	f, table := newFixture(t, memoryBytes), &schema.Table{
		UUID: "key-size-test", Database: "default", Name: "t", Version: 1, ShardCount: 1, NextColumnID: 4, SortKey: []schema.ColumnID{1, 2},
		Columns: []schema.Column{{ID: 1, Name: "a", Type: column.String}, {ID: 2, Name: "b", Type: column.String}, {ID: 3, Name: "c", Type: column.String}},
	}
	long := strings.Repeat("x", memoryBytes/keyShare*2/3)
	for _, example := range []struct {
		a, b, c       []string
		options       Options
		expectedError string
	}{
		{a: []string{long, ""}, b: []string{"", long}, c: []string{long, ""}},
		{a: []string{"", long}, b: []string{"", long}, c: []string{"", ""}, expectedError: `row 2, column "b": the sort key exceeds 1048576 bytes`},
		{a: []string{"", long}, b: []string{"", long}, c: []string{"", ""}, options: Options{SkipsRanges: true}},
	} {
		insert, err := f.follower.Begin(t.Context(), table, example.options)
		require.NoError(t, err)
		vectors := []column.Vector{column.NewStrings(example.a...), column.NewStrings(example.b...), column.NewStrings(example.c...)}
		err = insert.Append(&format.Batch{Fields: insert.Fields(), Block: &column.Block{RowCount: 2, Vectors: vectors}})
		if insert.Abort(); example.expectedError == "" {
			require.NoError(t, err)
		} else if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), example.expectedError) {
			t.Errorf("error %v, expected %s", err, example.expectedError)
		}
	}
}
