package window

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// RowBytes is the memory for each row that a batch and one function use without reserving it: a boundary, a frame or a
// rank, and an index.
const RowBytes = 1 + 8 + 4

// cancellationCheckRows is how many rows a loop handles between two calls of Batch.reserve.
const cancellationCheckRows = 1 << 14

// boundary says how a row differs from the previous one.
type boundary uint8

const (
	noBoundary boundary = iota
	peerBoundary
	partitionBoundary
)

// Batch describes the sorted rows of whole partitions.
type Batch struct {
	ctx        context.Context
	boundaries []boundary // For each row.
	orderBy    []sortkey.Column
	reserve    aggregate.Reserver
}

// NewBatch returns the batch of rowCount rows with the given keys. rowCount is positive.
func NewBatch(ctx context.Context, rowCount int, partitionBy, orderBy []sortkey.Column, reserve aggregate.Reserver) (*Batch, error) {
	b := &Batch{ctx: ctx, boundaries: make([]boundary, rowCount), orderBy: orderBy, reserve: reserve}
	return b, b.visitRows(func(row int) {
		switch {
		case row == 0 || sortkey.CompareRows(partitionBy, row-1, partitionBy, row) != 0:
			b.boundaries[row] = partitionBoundary
		case sortkey.CompareRows(orderBy, row-1, orderBy, row) != 0:
			b.boundaries[row] = peerBoundary
		}
	})
}

func (b *Batch) getRowCount() int { return len(b.boundaries) }

func (b *Batch) visitRows(visit func(row int)) error {
	for row := range b.boundaries {
		if row%cancellationCheckRows == 0 {
			if err := b.reserve(0); err != nil {
				return err
			}
		}
		visit(row)
	}
	return nil
}

// position locates a row in its partition. The ends are exclusive.
type position struct {
	row                          int
	partitionStart, partitionEnd int
	peerStart, peerEnd           int
	peerGroupCount               int // In the partition, up to and including the row.
}

// findEnd returns the first row after start with at least the given boundary, or the row count.
func (b *Batch) findEnd(start int, minimum boundary) int {
	end := start + 1
	for end < len(b.boundaries) && b.boundaries[end] < minimum {
		end++
	}
	return end
}

func (b *Batch) visitPositions(visit func(position)) error {
	var p position
	return b.visitRows(func(row int) {
		p.row = row
		if b.boundaries[row] == partitionBoundary {
			p.partitionStart, p.partitionEnd, p.peerGroupCount = row, b.findEnd(row, partitionBoundary), 0
		}
		if b.boundaries[row] != noBoundary {
			p.peerStart, p.peerEnd, p.peerGroupCount = row, b.findEnd(row, peerBoundary), p.peerGroupCount+1
		}
		visit(p)
	})
}
