package replica

import (
	"bytes"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// The definition has no FirstAddedColumnID, as after an ADD COLUMN of format 1.
func TestMergeKeepsRowsOlderThanColumnOfFormat1(t *testing.T) {
	for expression, expectedCount := range map[string]int{"": 0, "toDateTime(1000)": 0, "toDateTime(c1)": 1} {
		if expired, _ := listExpiredAfterMerge(t, "created + INTERVAL 1 DAY", expression); len(expired) != expectedCount {
			t.Errorf("default %q: %d parts have expired, expected %d", expression, len(expired), expectedCount)
		}
	}
}

// It is correct that neither part expires.
func TestExpectedFailureMergeExpiresOlderRowsByTTLOfTwoColumns(t *testing.T) {
	if expired, merged := listExpiredAfterMerge(t, "created + toIntervalDay(c1)", ""); !slices.Equal(expired, []*part.File{merged}) {
		t.Errorf("%d parts have expired, expected only the merged part of the known issue", len(expired))
	}
}

// listExpiredAfterMerge examines a part that lacks the column of the TTL, and the result of its merge.
func listExpiredAfterMerge(t *testing.T, ttl, expression string) (expired []*part.File, merged *part.File) {
	original, store := parttest.NewTable([]*column.Type{column.UInt32}, 1), parttest.NewStore(part.CacheOptions{MaximumOpenFiles: 8})
	source := store.Build(t, parttest.NewIdentity(original, 1, 1), &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1)}})
	table := *original
	table.Columns, table.TTL = append(table.Columns, schema.Column{ID: 2, Name: "created", Type: column.DateTime, Expression: expression}), ttl
	tableLayout, err := layout.Compile(&table)
	require.NoError(t, err)
	var output bytes.Buffer
	_, err = merge.Run(t.Context(), &output, []*part.File{source}, merge.Options{Table: &table, Defaults: tableLayout, Shard: 1})
	require.NoError(t, err)
	merged = store.Write(t, output.Bytes(), 1)

	snapshot := &part.Snapshot{Table: &table, Partitions: []*part.Partition{{Files: []*part.File{source, merged}}}}
	expired, err = (&expiryChecker{}).listExpiredFiles(t.Context(), snapshot, tableLayout, 1_800_000_000)
	require.NoError(t, err)
	return expired, merged
}
