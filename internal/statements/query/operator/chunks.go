package operator

import "lodestone.example/lodestone.git/internal/foundation/column"

// maximumChunkBytes bounds what a step copies before it checks a limit. Repeating a row, or expanding a
// dictionary, can make the copy far larger than its source.
const maximumChunkBytes = 16 << 20

// getChunkRows returns how many rows of at most rowBytes one chunk can have.
func getChunkRows(rowBytes int) int {
	return min(max(maximumChunkBytes/max(rowBytes, 1), 1), BlockRows)
}

// AppendInChunks appends block to rows, and calls check after each bounded chunk until it returns an error.
func AppendInChunks(rows, block *column.Block, check func() error) error {
	chunkRows := getChunkRows(column.MeasureLargestRow(block.Vectors))
	for start := 0; start < block.RowCount; start += chunkRows {
		rows.AppendRange(block, start, min(start+chunkRows, block.RowCount))
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}
