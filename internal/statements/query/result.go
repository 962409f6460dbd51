package query

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

const (
	// Rows are held back until there are resultBufferBytes, so that a selective filter does not produce tiny
	// blocks, and a small result is either complete or an error.
	resultBufferBytes = 1 << 20
	// resultFlushInterval is the age at which held rows are written when further rows arrive.
	resultFlushInterval = time.Second
	// outputGracePeriod is how long a cancelled statement lets a write finish, so that a client that reads gets the error.
	outputGracePeriod = time.Second
)

// minimumSlotBytes is the size of the values from which their encoding holds a slot.
const minimumSlotBytes = 32 << 10

// OutputSlot is the slot of the scheduler that the output of a query holds while it encodes a block. Its zero value is ready.
type OutputSlot struct {
	ctx    context.Context
	worker *scheduler.Worker // Nil outside WriteBlock.
}

// RunWithoutSlot calls run, which can wait for the client. Only the goroutine that is in a method of the output may call it.
func (s *OutputSlot) RunWithoutSlot(run func() error) error {
	s.worker.Release()
	if err := run(); err != nil {
		return err
	}
	_ = s.worker.Acquire(s.ctx) // The query notices the end of ctx, and the output must not stop within a row.
	return nil
}

// resultWriter passes the result of a statement to the client.
type resultWriter struct {
	execution *execution
	fields    []column.Field
	request   *Request
	output    column.BlockWriter
	expansion int // See estimateExpansion.

	encoder      *scheduler.Worker
	buffer       *column.Block
	reservation  *operator.Reservation // Of buffer, and of its encoding by output.
	isWriting    atomic.Bool
	lastFlush    time.Time
	isHeaderSent bool
}

func newResultWriter(x *execution, fields []column.Field, request *Request, output column.BlockWriter) *resultWriter {
	fields = column.MapSlice(fields, func(field column.Field) column.Field {
		return column.Field{Name: field.Name, Type: field.Type.WithDefaultZone(x.session.Settings.GetTimeZone())}
	})
	return &resultWriter{
		execution: x, fields: fields, request: request, output: output, expansion: estimateExpansion(fields),
		buffer: column.NewBlock(fields), reservation: x.environment.Memory.NewReservation(), lastFlush: time.Now(), encoder: x.task.NewWorker(),
	}
}

// estimateExpansion returns the bytes of output for a byte of values. It is 1 unless names are unusually long: a format can write
// those of columns, tuple fields and enum members with each value.
func estimateExpansion(fields []column.Field) int {
	const usualNameBytes = 64
	nameBytes, rowBytes, longestInType := 0, 1, 0
	for _, field := range fields {
		defaultBytes, _ := column.MeasureDefault(field.Type)
		nameBytes, rowBytes, longestInType = nameBytes+len(field.Name), rowBytes+defaultBytes, max(longestInType, findLongestName(field.Type))
	}
	if longestInType > 4*usualNameBytes { // One array can have any number of these values.
		return longestInType
	}
	return 1 + nameBytes/rowBytes/usualNameBytes
}

func findLongestName(t *column.Type) (length int) {
	for _, member := range t.EnumValues {
		length = max(length, len(member.Name))
	}
	for _, name := range t.FieldNames {
		length = max(length, len(name))
	}
	for _, element := range t.Elements {
		length = max(length, findLongestName(element))
	}
	return length
}

func (w *resultWriter) writeStream(ctx context.Context, stream operator.Stream) error {
	if w.request.InterruptOutput != nil {
		defer w.watchOutput(ctx)()
	}
	if err := stream.RunSerial(ctx, func(block *column.Block) error { return w.add(ctx, block) }); err != nil {
		return err
	}
	totals, err := stream.FindTotals()
	if err != nil {
		return err
	}
	if !w.isHeaderSent {
		if err := w.execution.checkUnreadTables(ctx); err != nil {
			return err
		}
	}
	if err := w.flush(ctx); err != nil || totals == nil {
		return err
	}
	return w.output.WriteTotals(totals)
}

func (w *resultWriter) add(ctx context.Context, block *column.Block) error {
	maximumRows := w.execution.session.Settings.MaxResultRows
	if rowCount := w.execution.resultRows.Add(uint64(block.RowCount)); maximumRows > 0 && rowCount > maximumRows {
		return errcode.New(errcode.TooManyRowsOrBytes, "the result has more than max_result_rows = %d rows", maximumRows)
	}
	bufferBytes := resultBufferBytes / w.expansion
	return operator.VisitChunks(block, bufferBytes, func(chunk *column.Block, sizeBytes int) error {
		if err := cmp.Or(ctx.Err(), w.reservation.Reserve((1+w.expansion)*(w.buffer.SizeBytes()+sizeBytes))); err != nil {
			return err
		}
		w.buffer.AppendRange(chunk, 0, chunk.RowCount)
		if w.buffer.SizeBytes() < bufferBytes && time.Since(w.lastFlush) < resultFlushInterval {
			return nil
		}
		if !w.isHeaderSent {
			if err := w.execution.probeUnreadSources(ctx); err != nil {
				return err
			}
		}
		return w.flush(ctx)
	})
}

// watchOutput keeps a client that has stopped reading from holding a statement whose ctx has ended.
func (w *resultWriter) watchOutput(ctx context.Context) (stop func()) {
	stopped, finished := make(chan struct{}), make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		defer close(finished)
		for {
			select {
			case <-stopped:
				return
			case <-time.After(outputGracePeriod):
				if w.isWriting.Load() {
					w.request.InterruptOutput()
				}
			}
		}
	})
	return func() {
		close(stopped)
		if !unregister() {
			<-finished
		}
	}
}

func (w *resultWriter) flush(ctx context.Context) error {
	w.isWriting.Store(true)
	defer w.isWriting.Store(false)
	if !w.isHeaderSent {
		w.isHeaderSent = true
		if isStale := w.execution.beginOutput(); w.request.OnStart != nil {
			w.request.OnStart(isStale)
		}
		if err := w.output.WriteHeader(w.fields); err != nil {
			return err
		}
	}
	sizeBytes := w.buffer.SizeBytes()
	w.execution.task.AddOverhead(time.Duration(sizeBytes) * byteOverhead)
	if slot := w.request.OutputSlot; slot != nil && sizeBytes >= minimumSlotBytes {
		if err := w.encoder.Acquire(ctx); err != nil {
			return err
		}
		*slot = OutputSlot{ctx: ctx, worker: w.encoder}
		defer func() { w.encoder.Release(); *slot = OutputSlot{} }()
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
