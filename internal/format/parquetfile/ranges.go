package parquetfile

import (
	"bytes"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// A row group whose estimated size exceeds maxUndividedBytes is decoded in ranges of about rangeBytes.
	maxUndividedBytes, rangeBytes = 16 << 20, 4 << 20
	// maxRangeRowCount bounds the expanded strings of a dictionary, whose size the metadata lacks.
	maxRangeRowCount = 8192
	// estimatedValueBytes covers the levels, the code and the copies of a value.
	estimatedValueBytes = 32
)

// computeRangeRowCount uses the declared sizes only as an estimate. The budget counts the actual ones.
func (g *rowGroup) computeRangeRowCount() int64 {
	var sizeBytes float64
	for _, c := range g.Columns {
		sizeBytes += float64(c.MetaData.NumValues)*estimatedValueBytes + float64(c.MetaData.TotalUncompressedSize)
	}
	if sizeBytes <= maxUndividedBytes {
		return g.NumRows
	}
	return min(max(int64(float64(g.NumRows)*rangeBytes/sizeBytes), 1), maxRangeRowCount)
}

// chunkCursor is the read position in one leaf column of a row group.
type chunkCursor struct {
	data           []byte // Starts at the next page.
	remainingCount int64  // Of the levels in data.
	// page holds the dictionary and the current page, which has levelCount levels.
	page                             *chunk
	levelCount, nextLevel, nextValue int
}

// readChunk decodes the current range of rows of the leaf n.
func (r *groupReader) readChunk(n *node) (*chunk, error) {
	cursor, err := r.openCursor(n)
	if err != nil {
		return nil, err
	}
	if r.rangeRowCount < r.group.NumRows {
		return r.readChunkRange(cursor)
	}
	for cursor.remainingCount > 0 && err == nil {
		err = r.decodeNextPage(cursor)
	}
	return cursor.page, err
}

func (r *groupReader) readChunkRange(cursor *chunkCursor) (*chunk, error) {
	page, rowCount := cursor.page, r.rangeRowCount
	if r.remainingRowCount == 0 {
		rowCount = math.MaxInt64 // The caller detects a surplus of rows.
	}
	// The reservation of the previous range has ended, but its page is still in memory.
	if err := r.budget.reserve(int64(page.values.SizeBytes()+cursor.levelCount*bytesPerLevel), 1); err != nil {
		return nil, err
	}
	result, err := newChunk(page.node, &r.budget)
	for err == nil {
		end := cursor.nextLevel
		for ; end < cursor.levelCount; end++ {
			if page.repetitions == nil || page.repetitions[end] == 0 {
				if rowCount == 0 {
					break
				}
				rowCount--
			}
		}
		// The last row of a page can continue in the next one.
		if err = cursor.moveLevels(result, end); err != nil || end < cursor.levelCount || cursor.remainingCount <= 0 {
			break
		}
		page.repetitions, page.definitions, page.codes = page.repetitions[:0], page.definitions[:0], page.codes[:0]
		page.values.Truncate(page.dictionaryCount)
		cursor.nextLevel, cursor.nextValue = 0, 0
		err = r.decodeNextPage(cursor)
	}
	return result, err
}

// moveLevels appends to result the unread levels of the page before end, and their values.
func (c *chunkCursor) moveLevels(result *chunk, end int) error {
	page, valueCount := c.page, end-c.nextLevel
	if page.repetitions != nil {
		result.repetitions = append(result.repetitions, page.repetitions[c.nextLevel:end]...)
	}
	if page.definitions != nil {
		result.definitions = append(result.definitions, page.definitions[c.nextLevel:end]...)
		valueCount = bytes.Count(page.definitions[c.nextLevel:end], []byte{page.node.levels.definition})
	}
	start := c.nextValue
	c.nextLevel, c.nextValue, result.definedCount = end, start+valueCount, result.definedCount+valueCount
	if page.codes == nil {
		return result.appendValues(page.values, start, c.nextValue)
	}
	codes := page.codes[start:c.nextValue]
	if err := result.budget.reserve(int64(column.MeasureRows(page.values, codes)), 1); err != nil {
		return err
	}
	result.values.AppendRange(page.values.Gather(codes), 0, valueCount)
	return nil
}

func (c *chunk) appendValues(source column.Vector, start, end int) error {
	if err := c.budget.reserve(int64(column.MeasureRange(source, start, end)), 1); err != nil {
		return err
	}
	c.values.AppendRange(source, start, end)
	return nil
}
