package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// maxPartitionCount bounds the parts that one insert creates. It allows months of hourly partitions.
	maxPartitionCount = 4000
	// maxChunkBytes bounds the rows that are converted and completed at once.
	maxChunkBytes = 32 << 20
	// A sort key takes at most one in keyShare bytes of the memory for inserts. The sparse index has it twice and uncompressed, so a
	// build, a merge or a scan needs about 14 times its size, on every replica (journal/limit-leads-memory.md).
	keyShare = 8
	// sortBytesPerRow is the memory that sorting takes. A smaller row is charged this much.
	sortBytesPerRow = 32
	// vectorOverheadBytes is the memory of a buffered vector besides its values. It dominates in blocks of a few rows.
	vectorOverheadBytes = 96
	// The partitions with up to maxSmallPartitionRows of a batch share its vectors, through views of viewOverheadBytes.
	maxSmallPartitionRows, viewOverheadBytes = 32, 56
)

// ErrTooManyPartitions refuses an insert with rows of more than maxPartitionCount partitions.
var ErrTooManyPartitions = fmt.Errorf("the insert has rows of more than %d partitions; split it by partition", maxPartitionCount)

// partitionRows holds an insert's rows of one partition. Each block has all columns of the table.
type partitionRows struct {
	id, text string
	blocks   []*column.Block
	runs     []run // The rows that precede blocks.
	// hasUnexpiredRun says that the TTL does not cover all rows of runs.
	hasUnexpiredRun bool
}

func (p *partitionRows) countRows() (rowCount int) {
	for _, block := range p.blocks {
		rowCount += block.RowCount
	}
	return rowCount
}

// addBatch converts, completes, hashes and buffers the rows of batch. A few bytes of input can become a row of megabytes,
// so a batch whose complete rows would exceed the chunk size is divided, and the insert can spill between the chunks.
func (i *Insert) addBatch(batch *format.Batch) error {
	rowCount := batch.Block.RowCount
	convertedBytes := i.estimateConvertedBytes(batch)
	if chunkRows := i.getChunkRowCount(max(i.layout.GetMinimumRowBytes(), convertedBytes/rowCount)); rowCount > chunkRows {
		return i.addChunks(batch, chunkRows)
	}
	// bufferBlock charges the result, so the next chunk of a divided batch starts from the same charge.
	defer func(sizeBytes int64) { i.admission.decodedBytes = min(i.admission.decodedBytes, sizeBytes) }(i.admission.decodedBytes)
	if err := i.admission.ReserveDecoded(convertedBytes); err != nil {
		return err
	}
	supplied, err := i.convertBatch(batch)
	if err != nil {
		return err
	}
	defaultBytes := i.estimateDefaultBytes(i.layout, supplied, rowCount)
	rowBytes := defaultBytes
	if i.content != nil && !i.isHashComplete {
		rowBytes = max(rowBytes, i.content.EstimateRowBytes(batch))
	}
	if chunkRows := i.getChunkRowCount(rowBytes); rowCount > chunkRows {
		return i.addChunks(batch, chunkRows)
	}
	block, err := i.completeRows(supplied, rowCount, rowCount*defaultBytes)
	if err != nil {
		return err
	}
	if i.options.Sink != nil {
		if i.hasher != nil {
			i.hasher.AddBatch(batch, supplied)
		}
		return i.passToSink(block)
	}
	if err := i.checkKeySizes(block); err != nil {
		return err
	}
	if i.table.IsRollupSource() {
		if err := i.service.config.CheckViews(i.ctx, i.table, block, i.service.config.FindTable); err != nil {
			return err
		}
	}
	if check := i.service.config.CheckRestoredDeletes; check != nil && i.newRowsError == nil && !i.options.SkipsRanges {
		i.newRowsError = check(i.ctx, i.table, block)
	}
	partitions, err := i.layout.SplitByPartitionWithResources(block, i.newResources(0))
	if err != nil {
		return err
	}
	if copyID := i.options.CopyPartitionID; copyID != "" {
		if len(partitions) != 1 || partitions[0].ID != manifest.TrimCopyPrefix(copyID) {
			return errcode.New(errcode.BadArguments, "the partition key of table %s puts a row of partition ID '%s' into another one", i.table.GetQualifiedName(), manifest.TrimCopyPrefix(copyID))
		}
		partitions[0].ID = copyID
	}
	if i.derivedAssignment != nil && !i.isHashComplete {
		i.derivedAssignment.AddRows(i.layout, partitions, supplied, rowCount)
	}
	if i.hasher != nil && !i.isHashComplete {
		if err := i.hashBatch(batch, supplied, block, partitions); err != nil {
			return err
		}
	}
	return i.bufferBlock(block, partitions, batch)
}

// checkKeySizes refuses a row whose sort key exceeds maxKeyBytes, unless it is acknowledged already.
func (i *Insert) checkKeySizes(block *column.Block) error {
	limitBytes, totalBytes := i.service.maxKeyBytes, 0
	for index := range i.table.Columns {
		if slices.Contains(i.table.SortKey, i.table.Columns[index].ID) {
			totalBytes += block.Vectors[index].SizeBytes()
		}
	}
	if totalBytes <= limitBytes || i.options.SkipsRanges {
		return nil
	}
	sizes := make([]int, block.RowCount)
	for index := range i.table.Columns {
		if _, isFixed := block.Vectors[index].(column.FixedWidth); isFixed || !slices.Contains(i.table.SortKey, i.table.Columns[index].ID) {
			continue
		}
		for row := range sizes {
			if sizes[row] += column.MeasureRange(block.Vectors[index], row, row+1); sizes[row] > limitBytes {
				return errcode.New(errcode.IncorrectData, "row %d, column %q: the sort key exceeds %d bytes, which is 1/64 of limits.memory_mib",
					i.result.RowCount+uint64(row)+1, i.table.Columns[index].Name, limitBytes)
			}
		}
	}
	return nil
}

// hashBatch takes a batch as it was read, converted, completed and split.
func (i *Insert) hashBatch(batch *format.Batch, supplied insertid.SuppliedColumns, block *column.Block, partitions []layout.Partition) error {
	i.hasher.AddBatch(batch, supplied)
	i.assignment.AddRows(&i.input, i.layout, partitions, supplied, block.RowCount)
	err := i.runWithResources(func(resources *expr.Resources) {
		i.assignment.ReadsCorrectedDefault = i.assignment.ReadsCorrectedDefault || i.layout.HasCorrectedKeyDefault(block, supplied.Vectors, supplied.Missing, resources)
	})
	if err != nil || i.content == nil {
		return err
	}
	return i.content.AddBatch(batch, supplied, block)
}

// estimateConvertedBytes covers the conversions of batch to the table's types, and to those of dropped columns for its hash.
func (i *Insert) estimateConvertedBytes(batch *format.Batch) (sizeBytes int) {
	for fieldIndex, field := range batch.Fields {
		vector := batch.Block.Vectors[fieldIndex]
		if index, isColumn := i.input.ColumnIndexes[field.Name]; isColumn {
			sizeBytes += cast.EstimateResultBytes(vector, field.Type, i.table.Columns[index].Type)
			for _, earlier := range i.table.Columns[index].EarlierTypes {
				sizeBytes += cast.EstimateResultBytes(vector, field.Type, earlier.Type)
			}
		}
		for index := range i.table.Deduplication.DroppedColumns {
			if dropped := &i.table.Deduplication.DroppedColumns[index]; dropped.Name == field.Name {
				sizeBytes += cast.EstimateResultBytes(vector, field.Type, dropped.Type)
			}
		}
	}
	return sizeBytes
}

func (i *Insert) estimateDefaultBytes(tableLayout *layout.Layout, supplied insertid.SuppliedColumns, rowCount int) int {
	previousBytes := i.admission.decodedBytes
	rowBytes := tableLayout.EstimateDefaultBytes(supplied.Vectors, supplied.Missing, rowCount, i.newResources(0))
	_ = i.admission.ReserveDecoded(int(previousBytes - i.admission.decodedBytes)) // Returns the sample's memory. Only an increase can fail.
	return rowBytes
}

// completeRows charges estimatedBytes before it computes the defaults, and any excess as they need it.
func (i *Insert) completeRows(supplied insertid.SuppliedColumns, rowCount, estimatedBytes int) (*column.Block, error) {
	defer func(sizeBytes int64) { i.admission.decodedBytes = sizeBytes }(i.admission.decodedBytes) // bufferBlock charges the result.
	if err := i.admission.ReserveDecoded(estimatedBytes); err != nil {
		return nil, err
	}
	resources := i.newResources(estimatedBytes)
	block, err := i.layout.Complete(i.fillOmittedDates(supplied.Vectors, rowCount), supplied.Missing, rowCount, resources)
	// A copy of whole rows keeps the arrays that ADD COLUMN or an earlier release has given different sizes.
	if isCopy := i.options.AllowsMaterialized && i.options.Columns == nil; err == nil && !isCopy {
		err = i.layout.CheckNestedSizes(block)
	}
	for index := 0; index < len(i.table.Columns) && err == nil; index++ {
		err = i.checkRange(index, supplied, block, resources)
	}
	return block, err
}

// fillOmittedDates returns vectors with 1970-01-01 for each Date32 that the statement lists and its input omits in every row.
// The layout would take such a column as absent from the list.
func (i *Insert) fillOmittedDates(vectors []column.Vector, rowCount int) []column.Vector {
	for index := range i.table.Columns {
		c := &i.table.Columns[index]
		if vectors[index] == nil && !i.options.IsUnordered && layout.HasMinimumDateDefault(c) &&
			slices.ContainsFunc(i.input.Fields, func(field column.Field) bool { return i.table.FindInsertedColumn(field.Name) == c }) {
			vectors = slices.Clone(vectors)
			vectors[index] = column.NewVector(c.Type)
			column.AppendDefaults(vectors[index], c.Type, rowCount)
		}
	}
	return vectors
}

// EvaluateValue is expr.EvaluateAs for an expression of the input. The attached admission is charged for its intermediate values.
func (i *Insert) EvaluateValue(expression sql.Expression, t *column.Type, options expr.Options) (column.Vector, error) {
	previousBytes := i.admission.decodedBytes
	options.Resources = i.newResources(0)
	value, err := expr.EvaluateAs(expression, t, options)
	if i.admission.decodedBytes = previousBytes; errcode.Is(err, errcode.TooManySimultaneousQueries) {
		i.evaluationRefusal = err
	}
	return value, err
}

// newResources ends the evaluation of defaults with the insert, and charges it for their memory beyond reservedBytes.
func (i *Insert) newResources(reservedBytes int) *expr.Resources {
	usedBytes := 0
	return &expr.Resources{Context: i.ctx, Charge: func(changeBytes int) error {
		previousBytes := max(usedBytes, reservedBytes)
		usedBytes += changeBytes
		return i.admission.ReserveDecoded(max(usedBytes, reservedBytes) - previousBytes)
	}}
}

// runWithResources calls evaluate, which keeps no values and ignores the errors of expressions. It returns a lack of memory or time.
func (i *Insert) runWithResources(evaluate func(*expr.Resources)) (refusal error) {
	previousBytes, resources := i.admission.decodedBytes, i.newResources(0)
	charge := resources.Charge
	resources.Charge = func(changeBytes int) error {
		refusal = cmp.Or(refusal, charge(changeBytes))
		return refusal
	}
	evaluate(resources)
	i.admission.decodedBytes = min(i.admission.decodedBytes, previousBytes)
	return cmp.Or(refusal, i.ctx.Err())
}

func (i *Insert) getChunkRowCount(rowBytes int) int {
	return max(int(min(maxChunkBytes, i.service.spillBytes))/max(rowBytes, sortBytesPerRow), 1)
}

// addChunks copies each chunk, because a slice would keep all of batch in memory. Once the insert spills, it takes slices, and spills
// the last of them too.
func (i *Insert) addChunks(batch *format.Batch, chunkRows int) error {
	i.dividedBatchCount++
	defer func() { i.dividedBatchCount--; i.discardInput() }()
	defer batch.Release()
	hasSlices := false
	for start := 0; start < batch.Block.RowCount; start += chunkRows {
		end := min(start+chunkRows, batch.Block.RowCount)
		chunk := &format.Batch{Fields: batch.Fields, Block: column.NewBlock(batch.Fields), Missing: slices.Clone(batch.Missing), NullsAreDefaults: batch.NullsAreDefaults}
		hasSlices = i.spill != nil
		for index, vector := range batch.Block.Vectors {
			if hasSlices && canSlice(vector) {
				chunk.Block.Vectors[index] = vector.Slice(start, end)
			} else {
				chunk.Block.Vectors[index].AppendRange(vector, start, end)
			}
		}
		chunk.Block.RowCount = end - start
		for index, missing := range chunk.Missing {
			if missing != nil {
				chunk.Missing[index] = missing[start:end]
			}
		}
		if err := errors.Join(i.ctx.Err(), i.admission.acquireCPU()); err != nil {
			return err
		}
		if err := i.addBatch(chunk); err != nil {
			return err
		}
	}
	if !hasSlices || i.admission.bufferedRowCount == 0 {
		return nil
	}
	if err := i.admission.acquireCPU(); err != nil {
		return err
	}
	return cmp.Or(i.spillRuns(false), i.admission.updateMemory())
}

// canSlice excludes a large dictionary, all of which each slice would have.
func canSlice(vector column.Vector) bool {
	switch v := vector.(type) {
	case *column.Dictionary:
		return v.Values.SizeBytes() <= 64<<10
	case *column.Strings, column.FixedWidth:
		return true
	}
	return false
}

// discardInput stops charging for the input, unless some of it is still in use.
func (i *Insert) discardInput() {
	if i.dividedBatchCount > 0 {
		return
	}
	i.admission.decodedBytes = 0
	if !i.isInputRetained {
		i.admission.DiscardPending()
	}
}

func (i *Insert) convertBatch(batch *format.Batch) (supplied insertid.SuppliedColumns, err error) {
	supplied.Vectors = make([]column.Vector, len(i.table.Columns))
	if batch.Missing != nil {
		supplied.Missing = make([][]uint8, len(supplied.Vectors))
	}
	for fieldIndex, field := range batch.Fields {
		index, isColumn := i.input.ColumnIndexes[field.Name]
		switch {
		case !isColumn && slices.ContainsFunc(i.input.ListDroppedFields(), func(dropped column.Field) bool { return dropped.Name == field.Name }):
			i.input.HasDroppedField = true
			i.input.ConvertsDroppedField = i.input.ConvertsDroppedField || slices.ContainsFunc(i.table.Deduplication.DroppedColumns, func(dropped schema.Column) bool {
				return dropped.Name == field.Name && !dropped.Type.Equal(field.Type)
			})
			continue
		case !isColumn:
			return supplied, errcode.New(errcode.NoSuchColumnInTable, "the data has column %q, which is not a column of this INSERT into %s.%s",
				field.Name, i.table.Database, i.table.Name)
		case supplied.Vectors[index] != nil:
			return supplied, errcode.New(errcode.DuplicateColumn, "the data has column %q more than once", field.Name)
		case supplied.Missing != nil:
			supplied.Missing[index] = batch.Missing[fieldIndex]
		}
		supplied.Vectors[index], err = i.convertVector(batch.Block.Vectors[fieldIndex], field, i.table.Columns[index].Type, batch.NullsAreDefaults)
		if err != nil {
			return supplied, err
		}
		if t := i.table.Columns[index].Type; t.State != nil {
			if row, err := aggregate.CheckStates(supplied.Vectors[index], t); err != nil {
				return supplied, fmt.Errorf("row %d, column %q: %w", i.result.RowCount+uint64(row)+1, field.Name, err)
			}
		}
	}
	return supplied, nil
}

func (i *Insert) convertVector(vector column.Vector, field column.Field, target *column.Type, nullsAreDefaults bool) (column.Vector, error) {
	// A reader has checked its own values, but the result of a query, which is unordered, can exceed its type.
	if field.Type.Equal(target) && !i.options.IsUnordered {
		return vector, nil
	}
	convert := cast.ConvertInserted
	if nullsAreDefaults {
		convert = cast.ConvertInsertedWithDefaults
	}
	converted, err := convert(vector, field.Type, target)
	if rowError, ok := errors.AsType[*cast.RowError](err); ok {
		return nil, fmt.Errorf("row %d, column %q: %w", i.result.RowCount+uint64(rowError.Row)+1, field.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("column %q: %w", field.Name, err)
	}
	if row, err := format.ValidateValues(converted, target, i.options.SkipsRanges || i.DefersRangeCheck(field)); err != nil {
		return nil, fmt.Errorf("row %d, column %q: %w", i.result.RowCount+uint64(row)+1, field.Name, err)
	}
	return converted, nil
}

func (i *Insert) bufferBlock(block *column.Block, partitions []layout.Partition, batch *format.Batch) error {
	smallBlocks, chargedBytes := i.gatherSmallPartitions(block, partitions)
	for _, partition := range partitions {
		index, found := slices.BinarySearchFunc(i.partitions, partition.ID, comparePartitionID)
		if !found {
			if limit := i.options.MaxPartitionCount; limit != 0 && uint64(len(i.partitions)) == limit {
				return errcode.New(errcode.BadArguments, "the insert has rows of more than max_partitions_per_insert_block = %d partitions", limit)
			}
			if len(i.partitions) == maxPartitionCount {
				return errcode.New(errcode.BadArguments, "%w", ErrTooManyPartitions)
			}
			i.partitions = slices.Insert(i.partitions, index, &partitionRows{id: partition.ID, text: partition.Text})
		}
		rows := block
		if len(smallBlocks) > 0 && len(partition.Rows) <= maxSmallPartitionRows {
			rows, smallBlocks = &smallBlocks[0], smallBlocks[1:]
		} else {
			if partition.Rows != nil {
				rows = block.Gather(partition.Rows)
			}
			chargedBytes += i.compactAndMeasure(rows)
		}
		i.partitions[index].blocks = append(i.partitions[index].blocks, rows)
	}
	// Keeping the batch for its buffers would exceed the charge if the rows were copied, or if much of it was converted or skipped.
	if len(partitions) == 1 && max(int(i.admission.decodedBytes), batch.Block.SizeBytes()) <= chargedBytes*3/2 {
		i.batches = append(i.batches, batch)
	}
	i.result.RowCount += uint64(block.RowCount)
	i.result.SizeBytes += uint64(block.SizeBytes())
	i.totalChargedBytes += uint64(chargedBytes)

	admission := i.admission
	admission.bufferedBytes += int64(chargedBytes)
	admission.bufferedRowCount += int64(block.RowCount)
	i.discardInput()
	err := admission.updateMemory()
	isOverCapacity := admission.hasExceededCapacity
	admission.hasExceededCapacity = false
	if admission.getBufferCharge() >= i.getSpillBytes(isOverCapacity) {
		if err := i.spillRuns(isOverCapacity); err != nil {
			return err
		}
		err = admission.updateMemory()
	}
	return err
}

// gatherSmallPartitions returns the rows of each of partitions that has up to maxSmallPartitionRows, as views of one copy, and their
// charge. It returns none if there are too few partitions for that to matter, or if their dictionaries would expand too far.
func (i *Insert) gatherSmallPartitions(block *column.Block, partitions []layout.Partition) (blocks []column.Block, sizeBytes int) {
	if len(partitions) < minInlinePartCount {
		return nil, 0
	}
	var rows []uint32
	var ends []int
	for _, partition := range partitions {
		if len(partition.Rows) <= maxSmallPartitionRows {
			rows = append(rows, partition.Rows...)
			ends = append(ends, len(rows))
		}
	}
	gathered := block.Gather(rows)
	if column.MeasureExpanded(gathered.Vectors...) > maxChunkBytes {
		return nil, 0
	}
	for index, vector := range gathered.Vectors { // A view would keep the whole of a dictionary.
		t := i.table.Columns[index].Type
		gathered.Vectors[index] = column.NewVector(t)
		gathered.Vectors[index].AppendRange(vector, 0, len(rows))
		sizeBytes += gathered.Vectors[index].SizeBytes() + len(ends)*viewOverheadBytes*countVectors(t)
	}
	return gathered.Split(ends), sizeBytes
}

// compactAndMeasure returns the size of rows with its dictionaries expanded, as a build or a forward can need them. It copies a
// vector that uses little of its dictionary, which the rows of every other partition would otherwise count again.
func (i *Insert) compactAndMeasure(rows *column.Block) (sizeBytes int) {
	for index, vector := range rows.Vectors {
		t, expandedBytes := i.table.Columns[index].Type, column.MeasureExpanded(vector)
		if vector.SizeBytes() > 2*expandedBytes {
			rows.Vectors[index] = column.NewVector(t)
			rows.Vectors[index].AppendRange(vector, 0, rows.RowCount)
		}
		sizeBytes += max(expandedBytes, rows.Vectors[index].SizeBytes()) + vectorOverheadBytes*countVectors(t)
	}
	return sizeBytes
}

func countVectors(t *column.Type) int {
	count := 1 + int(column.ToByte(t.Nullable))
	for _, element := range t.Elements {
		count += countVectors(element)
	}
	return count
}
