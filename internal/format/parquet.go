package format

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/format/parquetfile"
	"lodestone.example/lodestone.git/internal/format/readerror"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// parquetReader returns one batch for each result of ReadRows, or several if its NULLs expand to more than maxBatchBytes.
type parquetReader struct {
	source  io.Reader
	options ReaderOptions

	file          *parquetfile.File
	columnIndexes []int         // In the file, of the columns to read.
	skippedNames  []string      // Of the other columns.
	splitter      batchSplitter // Has the remaining rows of the previous row group.
	rowCount      int
	err           error

	// skippedFile reads the columns with skippedIndexes in the same ranges as file. It is nil if their values are not needed.
	skippedFile    *parquetfile.File
	skippedIndexes []int
}

func newParquetReader(source io.Reader, options ReaderOptions) Reader {
	return &parquetReader{source: source, options: options}
}

func (r *parquetReader) Read() (*Batch, error) {
	if r.file == nil && r.err == nil {
		if r.err = r.openFile(); r.err != nil && r.err != io.EOF { //nolint:errorlint // io.EOF is never wrapped.
			r.err = readerror.Wrap(r.err, "Parquet")
		}
	}
	if r.err == nil && r.splitter.source == nil && r.skippedFile != nil {
		r.err = r.recordSkippedRows()
	}
	if r.err == nil && r.splitter.source == nil {
		switch fields, block, err := r.file.ReadRows(r.columnIndexes); {
		case err == io.EOF: //nolint:errorlint // A wrapped io.EOF is a truncated page.
			r.err = err
		case err != nil:
			r.err = readerror.Wrap(err, fmt.Sprintf("Parquet: row group at row %d", r.rowCount+1))
		default:
			var batch *Batch
			if batch, r.err = newTypedBatch("Parquet", fields, block, r.skippedNames, r.rowCount, r.options); r.err == nil {
				r.err = matchMapEntries(batch, r.options)
			}
			if r.err == nil {
				replaceNestedNulls(batch, r.options)
				r.splitter, r.rowCount = newBatchSplitter(batch, r.options), r.rowCount+block.RowCount
			}
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	var batch *Batch
	if batch, r.err = r.splitter.readBatch(); r.err != nil {
		return nil, r.err
	}
	batch.NullsAreDefaults = !r.options.RejectNulls
	return batch, nil
}

func (r *parquetReader) openFile() (err error) {
	var data bytes.Buffer
	switch length, err := data.ReadFrom(io.LimitReader(r.source, parquetfile.MaxFileBytes)); {
	case err != nil:
		return err
	case length == 0:
		return io.EOF
	case length == parquetfile.MaxFileBytes:
		return fmt.Errorf("the file reaches the limit of %d bytes", parquetfile.MaxFileBytes)
	}
	if r.file, err = parquetfile.Open(data.Bytes()); err != nil {
		return err
	}
	r.file.Reserve = r.options.Reserve
	return r.selectColumns()
}

func (r *parquetReader) selectColumns() (err error) {
	names, index := r.file.ListColumnNames(), r.options.newTargetIndex()
	for position := 0; position < len(names) && len(names) <= nativeblock.MaxColumnCount; position++ {
		targets, isParent := index.findTargets(names[position], position)
		if targets == nil || isParent && !r.file.IsGroup(position) {
			r.skippedNames, r.skippedIndexes = append(r.skippedNames, names[position]), append(r.skippedIndexes, position)
			continue
		}
		r.columnIndexes = append(r.columnIndexes, position)
		if slices.ContainsFunc(targets, func(target column.Field) bool { return hasTemporalType(target.Type) || hasOnlyStrings(target.Type) }) {
			r.file.ReadTimesAsTimestamps(position)
		}
	}
	if r.columnIndexes == nil {
		_, err = r.options.resolveHeader(names)
	}
	if r.skippedIndexes != nil && r.options.SkippedColumns != nil {
		r.skippedFile = new(*r.file)
	}
	return err
}

// recordSkippedRows passes the next range of the skipped columns to ReaderOptions.SkippedColumns. If no vector holds one of its values,
// it passes the physical values of all rows instead, so that the result does not depend on the row groups.
func (r *parquetReader) recordSkippedRows() error {
	_, err, refusal := r.recordSkippedRange(r.skippedFile, r.skippedNames, r.rowCount)
	if refusal != nil || err == nil || err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated page.
		return refusal
	}
	r.options.SkippedColumns.RestartColumns(r.skippedNames)
	r.skippedFile = nil
	file, names := r.file.ReopenPhysical(), column.MapSlice(r.skippedIndexes, r.file.DescribePhysicalColumn)
	for firstRow := 0; ; {
		rowCount, err, refusal := r.recordSkippedRange(file, names, firstRow)
		if refusal != nil || err == io.EOF { //nolint:errorlint // As above.
			return refusal
		}
		if err != nil {
			return readerror.Wrap(err, fmt.Sprintf("Parquet: row group at row %d: a skipped column identifies an insert that has no insert_deduplication_token", firstRow+1))
		}
		firstRow += rowCount
	}
}

// recordSkippedRange returns the error of file, and a refusal for lack of memory.
func (r *parquetReader) recordSkippedRange(file *parquetfile.File, names []string, firstRow int) (rowCount int, err, refusal error) {
	reservedBytes := 0
	file.Reserve = func(sizeBytes int) error {
		if reservedBytes += sizeBytes; refusal == nil && r.options.Reserve != nil {
			refusal = r.options.Reserve(sizeBytes)
		}
		return refusal
	}
	fields, block, err := file.ReadRows(r.skippedIndexes)
	for index := 0; index < len(fields) && refusal == nil; index++ {
		rowCount, refusal = block.RowCount, r.options.SkippedColumns.RecordColumn(column.Field{Name: names[index], Type: fields[index].Type}, block.Vectors[index], firstRow)
	}
	_ = file.Reserve(-reservedBytes) // It sets refusal.
	return rowCount, err, refusal
}

func hasTemporalType(t *column.Type) bool {
	return t.Kind.IsTemporal() || slices.ContainsFunc(t.Elements, hasTemporalType)
}

func hasOnlyStrings(t *column.Type) bool {
	return t.Kind.IsString() || t.Elements != nil && !slices.ContainsFunc(t.Elements, func(element *column.Type) bool { return !hasOnlyStrings(element) })
}

type parquetEncoder struct {
	file    *parquetfile.Writer
	reserve func(sizeBytes int) error
}

func newParquetEncoder(options WriterOptions) encoder {
	return &parquetEncoder{reserve: options.Reserve}
}

func (e *parquetEncoder) encodeHeader(output *writer, fields []column.Field) {
	e.file = parquetfile.NewWriter(output, fields)
	e.file.Reserve = e.reserve
}

func (e *parquetEncoder) encodeBlock(output *writer, block *column.Block) {
	output.err = cmp.Or(output.err, e.file.WriteBlock(block))
}

func (e *parquetEncoder) encodeTotals(*writer, *column.Block) {}

func (e *parquetEncoder) encodeFooter(output *writer, _ Statistics) {
	output.err = cmp.Or(output.err, e.file.Close())
}
