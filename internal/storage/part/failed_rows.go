package part

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// This file has the rule for a stored row on which an expression of the table fails. The row is kept and reported, and the work on
// the other rows continues: a condition does not match it, and an added column has the default value of its type.
//
// Replicas have different granules, and must still agree on each row. So a row has failed only if the expression fails for that row
// alone, and an expression that succeeds for several rows must succeed for each. Its limits therefore do not grow with the row count.

// FailedRow is a stored row for which an expression has failed.
type FailedRow struct {
	File  *File
	Index uint64 // Among the stored rows of File.
	// ColumnID is the column whose default has failed, or 0 for a condition.
	ColumnID schema.ColumnID
	// Cause can quote values of the row and of the expression.
	Cause error
}

func (s *Segment) newFailedRow(granule int, row uint32, cause error) FailedRow {
	return FailedRow{File: s.file, Index: s.GetFirstRow(granule) + uint64(row), Cause: cause}
}

// IsolateFailures calls evaluate for rows, and after an error for each half of them. It calls skip for each row that fails alone.
// Both see the rows in order, with the index of the first. Only the end of ctx and an error of skip are returned.
func IsolateFailures(ctx context.Context, rows *column.Block, evaluate func(rows *column.Block, firstRow int) error, skip func(row int, cause error) error) error {
	var visit func(rows *column.Block, firstRow int) error
	visit = func(rows *column.Block, firstRow int) error {
		err := errcode.CatchPanic("an expression", func() error { return evaluate(rows, firstRow) })
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case rows.RowCount <= 1:
			return skip(firstRow, err)
		}
		middle := rows.RowCount / 2
		if err := visit(rows.Slice(0, middle), firstRow); err != nil {
			return err
		}
		return visit(rows.Slice(middle, rows.RowCount), firstRow+middle)
	}
	return visit(rows, 0)
}
