package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRowGroupAboveMemoryLimitIsSaved(t *testing.T) {
	type namedRow struct {
		Name string `parquet:"name"`
	}
	const rowCount = 200_000
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, slices.Repeat([]namedRow{{strings.Repeat("a", 100)}}, rowCount), parquet.Compression(&parquet.Zstd)))
	insert, err := loadInput(t, newFixture(t, smallMemoryBytes).follower, "Parquet", data.String())
	require.NoError(t, err)
	if result, err := insert.Commit(t.Context()); err != nil || result.RowCount != rowCount {
		t.Errorf("%d rows were saved with error %v, expected %d", result.RowCount, err, rowCount)
	}
}
