package format

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func TestParquetNullsAreReplacedInBoundedMemory(t *testing.T) {
	const rowCount, valueInterval = 20_000, 7001
	fields := parseFields(t, "id UInt32, absent Nullable(String), sparse Nullable(String)")
	block := column.NewBlock(fields)
	buildValue := func(row int) string { return strings.Repeat("a", 2000-row/valueInterval) }
	for row := range rowCount {
		block.Vectors[0].AppendRange(column.NewFixed(uint32(row)), 0, 1)
		block.Vectors[1].(*column.Nullable).AppendZeros(1)
		if sparse := block.Vectors[2].(*column.Nullable); row%valueInterval == 0 {
			sparse.AppendRange(&column.Nullable{Nulls: []uint8{0}, Values: column.NewStrings(buildValue(row))}, 0, 1)
		} else {
			sparse.AppendZeros(1)
		}
	}
	block.RowCount = rowCount
	reservedBytes, readRowCount := 0, 0
	options := ReaderOptions{
		Fields:  parseFields(t, "id UInt32, absent FixedString(1000), sparse FixedString(2000)"),
		Reserve: func(sizeBytes int) error { reservedBytes += sizeBytes; return nil },
	}
	require.NoError(t, visitBatches("Parquet", encodeBlocks(t, "Parquet", fields, block), options, 0, func(batch *Batch) {
		if sizeBytes := batch.Block.SizeBytes(); reservedBytes > maxBatchBytes || reservedBytes < sizeBytes+block.SizeBytes()/2 {
			t.Fatalf("%d bytes are reserved, expected the batch of %d bytes and its row group, and at most %d", reservedBytes, sizeBytes, maxBatchBytes)
		}
		reservedBytes = 0
		if batch.Fields[2].Type.Kind != column.KindString {
			t.Fatalf("sparse has type %v at row %d, expected String", batch.Fields[2].Type, readRowCount)
		}
		formatValue := textvalue.NewLiteralFormatter(batch.Fields[2].Type)
		for row, id := range batch.Block.Vectors[0].(*column.Fixed[uint32]).Values {
			hasValue := readRowCount%valueInterval == 0
			if int(id) != readRowCount || batch.Missing[1][row] != 1 || (batch.Missing[2][row] == 0) != hasValue {
				t.Fatalf("row %d has id %d and missing flags %d and %d", readRowCount, id, batch.Missing[1][row], batch.Missing[2][row])
			}
			if hasValue && string(formatValue(nil, batch.Block.Vectors[2], row)) != "'"+buildValue(readRowCount)+"'" {
				t.Fatalf("sparse differs from the input at row %d", readRowCount)
			}
			readRowCount++
		}
	}))
	if readRowCount != rowCount {
		t.Errorf("%d rows were read, expected %d", readRowCount, rowCount)
	}
}
