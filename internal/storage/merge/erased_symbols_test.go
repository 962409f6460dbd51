package merge_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// The rewrite uses the symbol table that was trained on the deleted rows. It is correct that the output has no piece of them.
func TestExpectedFailureSymbolTableKeepsPieceOfDeletedRows(t *testing.T) {
	const rowCount, erased = 100_000, "~ERASED~"
	table := parttest.NewTable([]*column.Type{column.UInt32, column.String}, 1)
	table.UUID = "00000000-0000-0000-0000-000000000202" // No other test shares its cached symbol table.
	f, ids, values, random := newFixture(t, table), column.NewFixed[uint32](), column.NewStrings(), rand.New(rand.NewPCG(1, 2))
	for id := range uint32(rowCount) {
		ids.Values = append(ids.Values, id)
		values.Append(fmt.Appendf(nil, "%s%d", []string{erased, ""}[id%2], random.Uint64()))
	}
	f.table.Version = 0
	f.addPart(&column.Block{RowCount: rowCount, Vectors: []column.Vector{ids, values}})
	var output bytes.Buffer
	summary, err := merge.Run(t.Context(), &output, f.files, f.createDeleteOptions([]divisor{2}))
	require.NoError(t, err)
	if storedCount := summary.GetStoredRowCount(); storedCount != rowCount/2 || !bytes.Contains(output.Bytes(), []byte("ERAS")) {
		t.Fatalf("the output has %d rows, expected %d and the piece of the known issue", storedCount, rowCount/2)
	}
}
