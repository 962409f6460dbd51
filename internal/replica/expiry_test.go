package replica

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func TestTTLKeepsPartsOlderThanColumnOfFormat1(t *testing.T) {
	original := parttest.NewTable([]*column.Type{column.UInt32}, 1)
	file := parttest.NewStore(part.CacheOptions{MaximumOpenFiles: 8}).Build(t, parttest.NewIdentity(original, 1, 1),
		&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewFixed[uint32](1)}})
	for firstAddedColumnID, expectedCount := range map[schema.ColumnID]int{0: 0, 2: 1, 3: 0} {
		table := *original
		table.Columns = append(table.Columns, schema.Column{ID: 2, Name: "created", Type: column.DateTime})
		table.TTL, table.Deduplication = "created + INTERVAL 1 DAY", schema.Deduplication{FirstAddedColumnID: firstAddedColumnID}
		tableLayout, err := layout.Compile(&table)
		require.NoError(t, err)
		snapshot := &part.Snapshot{Table: &table, Partitions: []*part.Partition{{Files: []*part.File{file}}}}
		expired := (&expiryChecker{}).listExpiredFiles(t.Context(), snapshot, tableLayout, 1_800_000_000, false)
		if expired.readError != nil || len(expired.files) != expectedCount {
			t.Errorf("first added column %d: %d expired parts, error %v, expected %d", firstAddedColumnID, len(expired.files), expired.readError, expectedCount)
		}
	}
}
