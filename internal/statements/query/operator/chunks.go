package operator

import "lodestone.example/lodestone.git/internal/foundation/column"

const (
	// maximumChunkBytes bounds what a step copies at a time. Repeating a row, or expanding a dictionary, can make the
	// copy far larger than its source.
	maximumChunkBytes = 16 << 20
	// maximumUnmeasuredCopies is how many columns a step can copy from a block without measuring them first.
	maximumUnmeasuredCopies = 8
)

// getChunkRows returns how many rows of at most rowBytes one chunk can have.
func (e *Environment) getChunkRows(rowBytes int) int {
	return min(max(e.getChunkBytes()/max(rowBytes, 1), 1), BlockRows)
}

// measureDefaults returns the size of a row of default values.
func measureDefaults(fields []column.Field) int {
	sizeBytes, _ := column.MeasureDefault(column.TupleOf(listTypes(fields)...))
	return sizeBytes
}

// VisitChunks divides block into chunks that have one row, or whose copy takes at most limitBytes. It passes each to visit
// with the size of that copy.
func VisitChunks(block *column.Block, limitBytes int, visit func(chunk *column.Block, sizeBytes int) error) error {
	return visitMeasuredChunks(block, block.Vectors, 0, block.RowCount, limitBytes, visit)
}

// visitMeasuredChunks is VisitChunks for rows [start, end), and for a copy of the vectors in copied.
func visitMeasuredChunks(block *column.Block, copied []column.Vector, start, end, limitBytes int, visit func(*column.Block, int) error) error {
	sizeBytes := 0
	for _, vector := range copied {
		sizeBytes += column.MeasureRange(vector, start, end)
	}
	switch {
	case sizeBytes > limitBytes && end-start > 1:
		middle := (start + end) / 2
		if err := visitMeasuredChunks(block, copied, start, middle, limitBytes, visit); err != nil {
			return err
		}
		return visitMeasuredChunks(block, copied, middle, end, limitBytes, visit)
	case end-start == block.RowCount:
		return visit(block, sizeBytes)
	}
	return visit(block.Slice(start, end), sizeBytes)
}

// reserveCopies returns a consumer for next, which copies the columns with the given indexes. next gets bounded chunks,
// and the memory of their copy is reserved while it runs.
func (e *Environment) reserveCopies(indexes []int, next Consumer) Consumer {
	return func(block *column.Block) error {
		copied := gatherByIndex(block.Vectors, indexes)
		return visitMeasuredChunks(block, copied, 0, block.RowCount, e.getChunkBytes(), func(chunk *column.Block, sizeBytes int) error {
			return e.Memory.RunReserved(sizeBytes, func() error { return next(chunk) })
		})
	}
}

// boundCopies is reserveCopies for a consumer that accounts its copies afterwards. That suffices for a few columns, but
// thousands of keys or aggregates can each copy the same one.
func (e *Environment) boundCopies(indexes []int, next Consumer) Consumer {
	if len(indexes) <= maximumUnmeasuredCopies {
		return next
	}
	return e.reserveCopies(indexes, next)
}
