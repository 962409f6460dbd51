package query

import (
	"cmp"
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

const (
	// Rows are held back until there are resultBufferBytes, so that a selective filter does not produce tiny
	// blocks, and a small result is either complete or an error.
	resultBufferBytes = 1 << 20
	// resultFlushInterval is the age at which held rows are written when further rows arrive.
	resultFlushInterval = time.Second
)

// resultWriter passes the result of a statement to the client.
type resultWriter struct {
	execution *execution
	fields    []column.Field
	onStart   func(stale bool)
	output    column.BlockWriter

	buffer       *column.Block
	lastFlush    time.Time
	isHeaderSent bool
}

func newResultWriter(x *execution, fields []column.Field, onStart func(stale bool), output column.BlockWriter) *resultWriter {
	return &resultWriter{execution: x, fields: fields, onStart: onStart, output: output, buffer: column.NewBlock(fields), lastFlush: time.Now()}
}

func (w *resultWriter) writeStream(ctx context.Context, stream operator.Stream) error {
	if err := stream.RunSerial(ctx, w.add); err != nil {
		return err
	}
	totals, err := stream.FindTotals()
	if err != nil {
		return err
	}
	if err := w.flush(); err != nil || totals == nil {
		return err
	}
	return w.output.WriteTotals(totals)
}

func (w *resultWriter) add(block *column.Block) error {
	maximumRows := w.execution.session.Settings.MaxResultRows
	if rowCount := w.execution.resultRows.Add(uint64(block.RowCount)); maximumRows > 0 && rowCount > maximumRows {
		return errcode.New(errcode.TooManyRowsOrBytes, "the result has more than max_result_rows = %d rows", maximumRows)
	}
	return operator.AppendInChunks(w.buffer, block, func() error {
		if w.buffer.SizeBytes() < resultBufferBytes && time.Since(w.lastFlush) < resultFlushInterval {
			return nil
		}
		return w.flush()
	})
}

func (w *resultWriter) flush() error {
	if !w.isHeaderSent {
		w.isHeaderSent = true
		if isStale := w.execution.beginOutput(); w.onStart != nil {
			w.onStart(isStale)
		}
		if err := w.output.WriteHeader(w.fields); err != nil {
			return err
		}
	}
	blockRows := cmp.Or(w.execution.session.Settings.MaxBlockSize, w.buffer.RowCount)
	for start := 0; start < w.buffer.RowCount; start += blockRows {
		if err := w.output.WriteBlock(w.buffer.Slice(start, min(start+blockRows, w.buffer.RowCount))); err != nil {
			return err
		}
	}
	w.buffer.Truncate(0)
	w.lastFlush = time.Now()
	return nil
}
