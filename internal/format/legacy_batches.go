package format

// legacyBatchCounter finds where the row reader of data format 2 ended its batches. Stored hashes depend on that, so its limits must never change.
type legacyBatchCounter struct {
	maxRowCount, startRow, sizeBytes int
}

const maxLegacyBatchRows, maxLegacyBatchBytes = 1 << 16, 16 << 20

// addInput counts length decoded bytes, after which the input has had rowCount rows.
func (c *legacyBatchCounter) addInput(length, rowCount int, options *ReaderOptions) {
	if c.sizeBytes += length; c.sizeBytes >= maxLegacyBatchBytes || rowCount-c.startRow == c.maxRowCount {
		c.startRow, c.sizeBytes = rowCount, 0
		options.noteLegacyBatch(rowCount)
	}
}

func (o *ReaderOptions) noteLegacyBatch(startRow int) {
	if o.RecordLegacyBatch != nil {
		o.RecordLegacyBatch(startRow)
	}
}
