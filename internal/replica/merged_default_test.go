package replica

import (
	"bytes"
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
func TestTTLOverColumnOfFormat1IsSuspendedUntilItIsSetAgain(t *testing.T) {
	for _, ttl := range []string{"created + INTERVAL 1 DAY", "created + toIntervalDay(c1)"} {
		for _, expression := range []string{"", "toDateTime(1000)", "toDateTime(c1)"} {
			for functionVersion, expectedCount := range map[int]int{0: 0, schema.FunctionVersion4: 2} {
				if expired := listExpiredAfterMerge(t, ttl, functionVersion, expression); len(expired) != expectedCount {
					t.Errorf("TTL %s of version %d, default %q: %d parts have expired, expected %d", ttl, functionVersion, expression, len(expired), expectedCount)
				}
			}
		}
	}
}

// listExpiredAfterMerge examines a part that lacks the column of the TTL, and the result of its merge.
func listExpiredAfterMerge(t *testing.T, ttl string, functionVersion int, expression string) []*part.File {
	original, store := parttest.NewTable([]*column.Type{column.UInt32}, 1), parttest.NewStore(part.CacheOptions{MaximumOpenFiles: 8})
	source := store.Build(t, parttest.NewIdentity(original, 1, 1), &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1)}})
	table := *original
	table.Columns, table.TTL = append(table.Columns, schema.Column{ID: 2, Name: "created", Type: column.DateTime, Expression: expression}), ttl
	table.TTLFunctionVersion = functionVersion
	tableLayout, err := layout.Compile(&table)
	require.NoError(t, err)
	var output bytes.Buffer
	_, err = merge.Run(t.Context(), &output, []*part.File{source}, merge.Options{Table: &table, Defaults: tableLayout, Shard: 1})
	require.NoError(t, err)
	merged := store.Write(t, output.Bytes(), 1)

	snapshot := &part.Snapshot{Table: &table, Partitions: []*part.Partition{{Files: []*part.File{source, merged}}}}
	expired := (&expiryChecker{}).listExpiredFiles(t.Context(), snapshot, tableLayout, 1_800_000_000, false)
	require.NoError(t, expired.readError)
	return expired.files
}
