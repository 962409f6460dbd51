package parquetfile

import (
	"testing"

	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

func TestLargeRowGroupIsReadInRanges(t *testing.T) {
	for pageVersion := 1; pageVersion <= 2; pageVersion++ {
		data, _, expectedRows := writeSample(t, 40_000, parquet.DataPageVersion(pageVersion),
			parquet.PageBufferSize(1<<(9*pageVersion)), parquet.DictionaryMaxBytes(int64(8*(2-pageVersion))))
		rowCount, rangeCount := 0, 0
		err := visitRowGroups(data, func(fields []column.Field, block *column.Block) {
			for row := range block.RowCount {
				if actual := formatRow(fields, block, row); actual != expectedRows[rowCount+row] {
					t.Fatalf("version %d: row %s, expected %s", pageVersion, actual, expectedRows[rowCount+row])
				}
			}
			rowCount, rangeCount = rowCount+block.RowCount, rangeCount+1
		})
		if err != nil || rowCount != len(expectedRows) || rangeCount < 2 {
			t.Errorf("version %d: %d rows in %d ranges and error %v, expected %d in several", pageVersion, rowCount, rangeCount, err, len(expectedRows))
		}
	}
}
