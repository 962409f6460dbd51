package ingest

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The file and each row are small, so it is correct to decode the row group in ranges and to save it.
func TestExpectedFailureLargeRowGroupIsRefused(t *testing.T) {
	stringType, err := column.ParseType("String")
	require.NoError(t, err)
	fields := []column.Field{{Name: "name", Type: stringType}}
	block := column.NewBlock(fields)
	block.AppendRange(&column.Block{Vectors: []column.Vector{repeatValue(100, 50_000)}}, 0, 50_000)
	data, err := format.Encode("Parquet", fields, block)
	require.NoError(t, err)
	_, err = loadInput(t, newFixture(t, smallMemoryBytes).follower, "Parquet", string(data))
	if !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), "row group at row 1: column name: one row, block or Parquet file") {
		t.Errorf("error %v, expected the memory refusal of the first row group", err)
	}
}
