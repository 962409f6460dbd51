package kafka

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// badMessageError says that a message of suspects cannot be stored.
type badMessageError struct {
	cause        error
	suspects     schema.OffsetRange
	isUnparsable bool
}

func (e *badMessageError) Error() string { return e.cause.Error() }

// batchCounts describes a batch. Empty and bad messages also count as messages.
type batchCounts struct {
	messageCount, emptyCount, badCount, rowCount, commitCount uint64
	sizeBytes                                                 int // Of the values of the messages.
}

// buildInsert returns an insert that has the rows of fetched, and takes over admission.
func (r *partitionReader) buildInsert(ctx context.Context, fetched *fetchedRange, admission *ingest.Admission) (*ingest.Insert, batchCounts, error) {
	insert, err := r.input.BeginViewInsert(ctx, r.view, r.transform, ingest.Options{
		Stream: schema.StreamRange{Name: r.gap.Name, OffsetRange: fetched.OffsetRange, Tag: fetched.tag}, SourceEndOffset: fetched.endOffset,
		IsUnordered: r.transform.SelectedIndexes == nil,
	})
	if err != nil {
		admission.Release()
		return nil, batchCounts{}, err
	}
	b := &batchBuilder{partitionReader: r, insert: insert}
	if err = insert.Attach(admission); err == nil {
		err = b.appendRange(ctx, fetched, admission)
	}
	if err != nil {
		insert.Abort()
		return nil, batchCounts{}, err
	}
	insert.ReleaseCPU()
	return insert, b.counts, nil
}

// batchBuilder fills one insert.
type batchBuilder struct {
	*partitionReader
	insert  *ingest.Insert
	decoder *format.MessageDecoder
	counts  batchCounts
	values  [][]byte
	results []format.MessageResult
}

func (b *batchBuilder) appendRange(ctx context.Context, fetched *fetchedRange, admission *ingest.Admission) (err error) {
	options := ingest.MakeReaderOptions(&b.settings.Input)
	options.Fields, options.Reserve = ddl.ListFields(b.input.Table.Definition), b.insert.ReserveDecoded
	if b.decoder, err = format.NewMessageDecoder(b.settings.Format, options); err != nil {
		return err
	}
	reserve := func(sizeBytes int) error {
		admission.DiscardPending()
		return admission.ReserveRetained(int64(fetched.wireBytes + sizeBytes))
	}
	defer func() { _ = admission.ReserveRetained(0) }() // A smaller charge cannot fail.
	return b.brokers.visitChunks(b.partition, fetched, reserve, func(records []*kgo.Record) error {
		// A message that ended the process would end that of each replica in turn.
		err := operator.CatchPanic(func() error { return b.appendMessages(ctx, records) })
		if _, isLocated := errors.AsType[*badMessageError](err); err == nil || isLocated || ctx.Err() != nil || errcode.IsRetryable(err) || len(records) == 0 {
			return err
		}
		// The view or the target does not say which message it has refused.
		return &badMessageError{cause: err, suspects: schema.OffsetRange{From: uint64(records[0].Offset), To: uint64(records[len(records)-1].Offset) + 1}}
	})
}

func (b *batchBuilder) appendMessages(ctx context.Context, records []*kgo.Record) (err error) {
	b.values = b.values[:0]
	for _, record := range records {
		b.values, b.counts.sizeBytes = append(b.values, record.Value), b.counts.sizeBytes+len(record.Value)
	}
	for start := 0; start < len(records); start += len(b.results) {
		var batch *format.Batch
		if batch, b.results, err = b.decoder.Decode(b.values[start:], !b.settings.KeepsBadMessages, b.results[:0]); err != nil {
			return err
		}
		for index, result := range b.results {
			switch b.counts.messageCount++; {
			case result.Err != nil && !b.settings.KeepsBadMessages:
				offset := uint64(records[start+index].Offset)
				return &badMessageError{cause: result.Err, suspects: schema.OffsetRange{From: offset, To: offset + 1}, isUnparsable: true}
			case result.Err != nil:
				b.counts.badCount++
			case result.RowCount == 0:
				b.counts.emptyCount++
			}
		}
		if err := b.appendRows(ctx, batch, records[start:]); err != nil {
			return err
		}
	}
	return nil
}

// appendRows takes over batch, which has the rows of b.results.
func (b *batchBuilder) appendRows(ctx context.Context, batch *format.Batch, records []*kgo.Record) error {
	input := &column.Block{RowCount: batch.Block.RowCount}
	for _, field := range b.transform.InputFields {
		if index := slices.IndexFunc(batch.Fields, func(decoded column.Field) bool { return decoded.Name == field.Name }); index >= 0 {
			input.Vectors = append(input.Vectors, batch.Block.Vectors[index])
			continue
		}
		vector, err := buildVirtualColumn(field, records, b.results, b.insert.ReserveDecoded)
		if err != nil {
			return err
		}
		input.Vectors = append(input.Vectors, vector)
	}
	if indexes := b.transform.SelectedIndexes; indexes != nil {
		batch.Fields, batch.Missing = b.transform.OutputFields, nil // An absent value is that of its type, whatever the target's default.
		batch.Block.Vectors = column.MapSlice(indexes, func(index int) column.Vector { return input.Vectors[index] })
		return b.insert.Append(batch)
	}
	defer batch.Release()
	return b.transform.Apply(ctx, input, func(output *column.Block) error { return b.insert.AppendCopy(b.transform.OutputFields, output) })
}
