package operator

import (
	"context"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file is the external merge sort. It is stable, like the sort in memory.

// maximumMergedRuns is how many runs one merge reads at once. It holds a block of each.
const maximumMergedRuns = 64

// spillRun writes the rows of buffer as a sorted run, and empties it.
func (s *sorter) spillRun(ctx context.Context, buffer *sortBuffer) error {
	var run spilledBlocks
	if err := s.emit(ctx, buffer.rows, func(block *column.Block) error { return s.file.writeRows(&run, block) }); err != nil {
		return err
	}
	buffer.rows = column.NewBlock(s.fields)
	buffer.reservation.Release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runs = append(s.runs, run)
	return nil
}

// emitRuns passes the rows of all runs to one consumer, in order and up to the limit.
func (s *sorter) emitRuns(ctx context.Context, newConsumer func() Consumer) error {
	for len(s.runs) > maximumMergedRuns {
		if err := s.reduceRuns(ctx); err != nil {
			return err
		}
	}
	merged := Stream{Fields: s.fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		return s.mergeRuns(ctx, s.runs, newConsumer())
	}}
	if s.step.Limit > 0 {
		merged = applyLimit(merged, plan.Limit{Count: s.step.Limit}, false)
	}
	return merged.Run(ctx, newConsumer)
}

// reduceRuns merges neighboring runs into a new file.
func (s *sorter) reduceRuns(ctx context.Context) error {
	defer s.file.Close()
	runs := s.runs
	s.runs, s.file.TemporaryFile = nil, s.memory.NewTemporaryFile()
	for sources := range slices.Chunk(runs, maximumMergedRuns) {
		var run spilledBlocks
		if err := s.mergeRuns(ctx, sources, func(block *column.Block) error { return s.file.writeRows(&run, block) }); err != nil {
			return err
		}
		s.runs = append(s.runs, run)
	}
	return nil
}

// runCursor is the position of a merge in one run.
type runCursor struct {
	unread spilledBlocks
	block  *column.Block
	keys   []sortkey.Column // Of block.
	row    int              // The first row of block that has not been taken.
}

func (c *runCursor) isExhausted() bool { return c.row == c.block.RowCount }

// compareWithLast compares a row of the block with the last row of the block of other.
func (c *runCursor) compareWithLast(row int, other *runCursor) int {
	return sortkey.CompareRows(c.keys, row, other.keys, other.block.RowCount-1)
}

// mergeRuns collects batches of rows that precede all others, and radix sorts each, instead of comparing row by row.
func (s *sorter) mergeRuns(ctx context.Context, runs []spilledBlocks, next Consumer) error {
	cursors := column.MapSlice(runs, func(run spilledBlocks) *runCursor { return &runCursor{unread: run, block: &column.Block{}} })
	batch, reservation := column.NewBlock(s.fields), s.memory.NewReservation()
	defer reservation.Release()
	for {
		sizeBytes := batch.SizeBytes() + rowOverheadBytes*batch.RowCount
		for _, c := range cursors {
			if c.isExhausted() && len(c.unread) > 0 {
				block, err := c.unread[0].load()
				if err != nil {
					return err
				}
				*c = runCursor{unread: c.unread[1:], block: block, keys: s.listKeys(block)}
			}
			sizeBytes += c.block.SizeBytes()
		}
		cursors = slices.DeleteFunc(cursors, (*runCursor).isExhausted)
		if err := reservation.Reserve(sizeBytes); err != nil {
			return err
		}
		if len(cursors) == 0 || batch.RowCount >= BlockRows || batch.SizeBytes() >= s.file.blockBytes {
			if err := s.emit(ctx, batch, next); err != nil || len(cursors) == 0 {
				return err
			}
			batch.Truncate(0)
		}
		takeLeadingRows(batch, cursors)
	}
}

// takeLeadingRows appends to batch all rows up to the end of the block that ends first. Among equal rows, those of an
// earlier run come first.
func takeLeadingRows(batch *column.Block, cursors []*runCursor) {
	first := 0
	for index, c := range cursors {
		if c.compareWithLast(c.block.RowCount-1, cursors[first]) < 0 {
			first = index
		}
	}
	for index, c := range cursors {
		rowCount := sort.Search(c.block.RowCount-c.row, func(offset int) bool {
			order := c.compareWithLast(c.row+offset, cursors[first])
			return order > 0 || order == 0 && index > first
		})
		batch.AppendRange(c.block, c.row, c.row+rowCount)
		c.row += rowCount
	}
}
