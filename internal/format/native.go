package format

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"sync"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/format/readerror"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var bufferedReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}

// nativeReader returns one batch for each block.
type nativeReader struct {
	source   nativeblock.Source
	pooled   *bufio.Reader // The source, if it is from bufferedReaderPool.
	options  ReaderOptions
	rowCount int
	err      error
}

func newNativeReader(source io.Reader, options ReaderOptions) Reader {
	reader := &nativeReader{options: options}
	if buffered, ok := source.(nativeblock.Source); ok {
		reader.source = buffered
	} else {
		reader.pooled = bufferedReaderPool.Get().(*bufio.Reader)
		reader.pooled.Reset(source)
		reader.source = reader.pooled
	}
	return reader
}

func (r *nativeReader) Read() (*Batch, error) {
	for r.err == nil {
		var batch *Batch
		if batch, r.err = r.readBlock(); batch != nil {
			r.rowCount += batch.Block.RowCount
			return batch, nil
		}
	}
	if r.pooled != nil {
		r.pooled.Reset(nil)
		bufferedReaderPool.Put(r.pooled)
		r.pooled = nil
	}
	return nil, r.err
}

// readBlock returns nil for an empty block.
func (r *nativeReader) readBlock() (*Batch, error) {
	fields, block, err := nativeblock.Decode(r.source, nativeblock.Options{Reserve: r.options.Reserve})
	if err != nil && err != io.EOF && r.rowCount > 0 { //nolint:errorlint // io.EOF is never wrapped.
		err = readerror.Wrap(err, fmt.Sprintf("after %d rows", r.rowCount))
	}
	if err != nil || block.RowCount == 0 {
		return nil, err
	}
	return NewNativeBatch(fields, block, r.rowCount, r.options)
}

// NewNativeBatch checks the names and the values of a block from nativeblock.Decode, and takes ownership
// of it. precedingRowCount is the count of earlier rows of the insert, for error messages.
func NewNativeBatch(fields []column.Field, block *column.Block, precedingRowCount int, options ReaderOptions) (*Batch, error) {
	for _, field := range fields {
		if options.IsMaterialized != nil && options.IsMaterialized(field.Name) {
			return nil, errcode.New(errcode.IllegalColumn, "Native: column %q is MATERIALIZED; "+
				"set insert_allow_materialized_columns = 1 to store the values of the input, or list the other columns to compute new ones", field.Name)
		}
	}
	batch, err := newTypedBatch("Native", fields, block, nil, precedingRowCount, options)
	if err != nil {
		return nil, err
	}
	if err := replaceNulls(batch, options); err != nil {
		return nil, err
	}
	batch.pooledFields, batch.pooledVectors = fields, block.Vectors
	return batch, nil
}

// newTypedBatch matches the columns of block with those of the insert. skippedNames are the columns of the input that block omits.
// The caller must apply replaceNulls to the result.
func newTypedBatch(formatName string, fields []column.Field, block *column.Block, skippedNames []string, precedingRowCount int,
	options ReaderOptions,
) (*Batch, error) {
	fields, vectors := options.newTargetIndex().expandTuples(fields, block.Vectors)
	names := column.MapSlice(fields, func(field column.Field) string { return field.Name })
	indexes, err := options.resolveHeader(append(names, skippedNames...))
	if err := cmp.Or(options.checkMaps(fields), err); err != nil {
		return nil, errcode.New(errcode.IncorrectData, "%s: %w", formatName, err)
	}
	batch := &Batch{
		Fields: make([]column.Field, 0, len(fields)),
		Block:  &column.Block{RowCount: block.RowCount, Vectors: make([]column.Vector, 0, len(fields))},
	}
	for position, index := range indexes {
		if index != unknownField {
			batch.Fields = append(batch.Fields, column.Field{Name: options.getField(index).Name, Type: fields[position].Type})
			batch.Block.Vectors = append(batch.Block.Vectors, vectors[position])
		} else if position < len(fields) && options.SkippedColumns != nil {
			if err := options.SkippedColumns.RecordColumn(fields[position], vectors[position], precedingRowCount); err != nil {
				return nil, err
			}
		}
	}
	if err := validateBatch(formatName, batch, precedingRowCount, options.DefersRangeCheck); err != nil {
		return nil, err
	}
	return batch, nil
}

type nativeEncoder struct {
	options  nativeblock.Options
	fields   []column.Field
	hasBlock bool
}

func newNativeEncoder(options WriterOptions) encoder {
	return &nativeEncoder{options: nativeblock.Options{Revision: options.NativeRevision}}
}

func (e *nativeEncoder) encodeHeader(_ *writer, fields []column.Field) { e.fields = fields }

func (e *nativeEncoder) encodeBlock(output *writer, block *column.Block) {
	output.buffer, e.hasBlock = nativeblock.Append(output.buffer, column.HideStates(e.fields), block, e.options), true
}

func (e *nativeEncoder) encodeTotals(*writer, *column.Block) {}

// encodeFooter writes a block without rows for an empty result, from which clients learn the columns.
func (e *nativeEncoder) encodeFooter(output *writer, _ Statistics) {
	if !e.hasBlock {
		e.encodeBlock(output, nil)
	}
}
