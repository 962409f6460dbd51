package ingest

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// maxPartitionCount bounds the parts that one insert creates. It allows years of daily partitions.
const maxPartitionCount = 1000

// Options configures one insert.
type Options struct {
	Columns     []string // Nil means all columns that are not MATERIALIZED.
	Token       string   // insert_deduplication_token.
	Deduplicate bool     // If false, an insert without a Token gets a random block ID.
	ShardID     int      // From 1. 0 routes by block ID.
	Priority    int      // 0 is the most urgent.
	// IsUnordered says that a retry can have the rows in another order. No batch may then omit a value.
	IsUnordered bool
}

// Result describes a saved insert.
type Result struct {
	Duplicate bool // The rows had been saved before.
	RowCount  uint64
	SizeBytes uint64 // Of the values in memory.
}

// Insert collects the rows of one atomic insert. One goroutine uses it at a time.
type Insert struct {
	ctx     context.Context
	service *Service
	table   *schema.Table
	layout  *layout.Layout
	options Options

	fields        []column.Field
	columnIndexes map[string]int // Index in table.Columns of each of fields.

	admission       *Admission
	hasher          *contentHasher // Nil once the insert has ended.
	unorderedHasher unorderedHasher
	hasSkippedField bool
	partitions      []*partitionRows
	batches         []*format.Batch // Those whose vectors the partitions refer to.
	spill           *spill          // Nil while all rows are in memory.
	result          Result

	isInputRetained bool
}

// partitionRows holds an insert's rows of one partition. Each block has all columns of the table.
type partitionRows struct {
	id, text string
	blocks   []*column.Block
	runs     []run // The rows that precede blocks.
}

func (p *partitionRows) countRows() (rowCount int) {
	for _, block := range p.blocks {
		rowCount += block.RowCount
	}
	return rowCount
}

// Begin starts an insert into table. It reserves nothing. ctx bounds the calls to Append.
// The caller must call Commit or Abort.
func (s *Service) Begin(ctx context.Context, table *schema.Table, options Options) (*Insert, error) {
	if options.ShardID < 0 || options.ShardID > table.ShardCount {
		return nil, errcode.New(errcode.BadArguments, "insert_shard_id is %d, but table %s.%s has shards 1 to %d",
			options.ShardID, table.Database, table.Name, table.ShardCount)
	}
	tableLayout, err := layout.Get(table)
	if err != nil {
		return nil, err
	}
	insert := &Insert{ctx: ctx, service: s, table: table, layout: tableLayout, options: options}
	if err := insert.resolveColumns(); err != nil {
		return nil, err
	}
	insert.hasher = contentHashers.Get().(*contentHasher)
	return insert, nil
}

func (i *Insert) resolveColumns() error {
	columns := i.table.Columns
	i.fields, i.columnIndexes = make([]column.Field, 0, len(columns)), make(map[string]int, len(columns))
	addField := func(index int) {
		i.fields = append(i.fields, column.Field{Name: columns[index].Name, Type: columns[index].Type})
		i.columnIndexes[columns[index].Name] = index
	}
	if i.options.Columns == nil {
		for index := range columns {
			if !columns[index].Hidden && columns[index].DefaultKind != schema.Materialized {
				addField(index)
			}
		}
	}
	for _, name := range i.options.Columns {
		index := slices.IndexFunc(columns, func(c schema.Column) bool { return c.Name == name && !c.Hidden })
		_, isRepeated := i.columnIndexes[name]
		switch {
		case index < 0:
			return errcode.New(errcode.NoSuchColumnInTable, "table %s.%s has no column %q", i.table.Database, i.table.Name, name)
		case columns[index].DefaultKind == schema.Materialized:
			return errcode.New(errcode.IllegalColumn, "cannot insert into column %q, because it is MATERIALIZED", name)
		case isRepeated:
			return errcode.New(errcode.DuplicateColumn, "column %q is listed more than once", name)
		}
		addField(index)
	}
	return nil
}

// Fields returns the columns that the insert can supply, in the order of the statement.
func (i *Insert) Fields() []column.Field { return i.fields }

// Table returns the definition under which the insert began.
func (i *Insert) Table() *schema.Table { return i.table }

// Attach makes the insert use and release admission. A server calls it before it decodes any data, so
// that decoding counts against the node's limits. Otherwise the first Append waits for admission.
func (i *Insert) Attach(admission *Admission) error {
	i.admission, admission.isAttached = admission, true
	admission.setPriority(i.options.Priority)
	return admission.acquireCPU()
}

// ReserveDecoded is Admission.ReserveDecoded of the attached admission.
func (i *Insert) ReserveDecoded(sizeBytes int) error { return i.admission.ReserveDecoded(sizeBytes) }

// RetainInput declares that the decoder keeps all of its input in memory until the last batch.
func (i *Insert) RetainInput() { i.isInputRetained = true }

// AppendAll appends every batch of reader.
func (i *Insert) AppendAll(reader format.Reader) error {
	for {
		batch, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := i.Append(batch); err != nil {
			return err
		}
	}
}

// Append converts the rows of batch to the types of the table and buffers them. It takes over batch and
// its vectors. After an error the caller must call Abort.
func (i *Insert) Append(batch *format.Batch) error {
	if batch.Block.RowCount == 0 {
		return nil
	}
	if i.admission == nil {
		admission, err := i.service.Admit(i.ctx, AdmissionRequest{SizeBytes: int64(batch.Block.SizeBytes()), Priority: i.options.Priority})
		if err != nil {
			return err
		}
		i.admission = admission
	}
	if err := i.admission.acquireCPU(); err != nil {
		return err
	}
	block, err := i.completeBatch(batch)
	if err == nil {
		err = i.bufferBlock(block, batch)
	}
	i.admission.releaseCPU() // Lets an insert with an earlier deadline run between the batches of a long one.
	if err == nil && i.admission.isAttached {
		return i.admission.acquireCPU()
	}
	return err
}

// completeBatch converts and hashes the supplied values, and then computes the other columns.
func (i *Insert) completeBatch(batch *format.Batch) (*column.Block, error) {
	supplied := make([]column.Vector, len(i.table.Columns))
	var missing [][]uint8
	for fieldIndex, field := range batch.Fields {
		index, ok := i.columnIndexes[field.Name]
		if !ok {
			return nil, errcode.New(errcode.NoSuchColumnInTable, "the data has column %q, which is not a column of this INSERT into %s.%s",
				field.Name, i.table.Database, i.table.Name)
		}
		if supplied[index] != nil {
			return nil, errcode.New(errcode.DuplicateColumn, "the data has column %q more than once", field.Name)
		}
		var omitted []uint8
		if batch.Missing != nil && batch.Missing[fieldIndex] != nil {
			if missing == nil {
				missing = make([][]uint8, len(supplied))
			}
			omitted = batch.Missing[fieldIndex]
			missing[index] = omitted
		}
		target := &i.table.Columns[index]
		vector, err := i.convertVector(batch.Block.Vectors[fieldIndex], field, target.Type)
		if err != nil {
			return nil, err
		}
		supplied[index] = vector
		if !i.options.IsUnordered {
			i.hasher.addColumn(target.ID, target.Type, vector, omitted)
		}
	}
	if i.options.IsUnordered {
		i.unorderedHasher.addRows(i.table.Columns, supplied, batch.Block.RowCount)
	}
	i.hasher.finishBatch(batch.Block.RowCount)
	return i.layout.Complete(supplied, missing, batch.Block.RowCount)
}

func (i *Insert) convertVector(vector column.Vector, field column.Field, target *column.Type) (column.Vector, error) {
	if field.Type.Equal(target) {
		return vector, nil
	}
	converted, err := cast.Exact(vector, field.Type, target)
	if rowError, ok := errors.AsType[*cast.RowError](err); ok {
		return nil, fmt.Errorf("row %d, column %q: %w", i.result.RowCount+uint64(rowError.Row)+1, field.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("column %q: %w", field.Name, err)
	}
	return converted, nil
}

func (i *Insert) bufferBlock(block *column.Block, batch *format.Batch) error {
	partitions, err := i.layout.SplitByPartition(block)
	if err != nil {
		return err
	}
	for _, partition := range partitions {
		index, found := slices.BinarySearchFunc(i.partitions, partition.ID, comparePartitionID)
		if !found {
			if len(i.partitions) == maxPartitionCount {
				return errcode.New(errcode.BadArguments, "the insert has rows of more than %d partitions; split it by partition", maxPartitionCount)
			}
			i.partitions = slices.Insert(i.partitions, index, &partitionRows{id: partition.ID, text: partition.Text})
		}
		rows := block
		if partition.Rows != nil {
			rows = block.Gather(partition.Rows)
		}
		i.partitions[index].blocks = append(i.partitions[index].blocks, rows)
	}
	if len(partitions) == 1 { // Otherwise the rows were copied, and keeping the batch would double their memory.
		i.batches = append(i.batches, batch)
	}
	sizeBytes := block.SizeBytes()
	i.result.RowCount += uint64(block.RowCount)
	i.result.SizeBytes += uint64(sizeBytes)

	admission := i.admission
	admission.bufferedBytes += int64(sizeBytes)
	if admission.decodedBytes = 0; !i.isInputRetained {
		admission.DiscardPending()
	}
	isOverCapacity, err := admission.updateMemory()
	if admission.bufferedBytes >= i.getSpillBytes(isOverCapacity) {
		if err := i.spillRuns(isOverCapacity); err != nil {
			return err
		}
		_, err = admission.updateMemory()
	}
	return err
}

// Commit saves the rows and ends the insert. The code of an error says whether the insert was refused, or
// its outcome is unknown (UnknownStatusOfInsert). An insert without rows succeeds and writes nothing.
func (i *Insert) Commit(ctx context.Context) (Result, error) {
	defer i.Abort()
	if i.result.RowCount == 0 {
		return Result{}, nil
	}
	request := i.makeCommitRequest(ctx)
	if i.hasSkippedField {
		if err := i.checkSkippedFields(ctx, request.shard); err != nil {
			return Result{}, err
		}
	}
	var result outcome
	if i.spill != nil {
		result = i.commitSpilled(request)
	} else {
		i.admission.releaseCPU()
		i.admission.dropEstimate()
		result = i.service.commitBuffered(request)
	}
	i.admission.recordOutcome(result)
	if result.err != nil {
		return Result{}, result.err
	}
	if i.result.Duplicate = result.isDuplicate; !result.isDuplicate {
		insertedRows.Add(float64(i.result.RowCount))
	}
	return i.result, nil
}

func (i *Insert) makeCommitRequest(ctx context.Context) *commitRequest {
	request := &commitRequest{
		ctx: ctx, table: i.table, contentHash: i.hasher.sum(), partitions: i.partitions,
		sizeBytes: i.admission.bufferedBytes, lane: i.admission.lane, deadline: i.admission.deadline, priority: i.options.Priority,
	}
	if i.options.IsUnordered {
		request.contentHash = i.unorderedHasher.sum()
	}
	request.blockID = makeBlockID(i.options, request.contentHash)
	request.shard = i.options.ShardID
	if request.shard == 0 {
		request.shard = selectShard(request.blockID, i.table.ShardCount)
	}
	return request
}

// Abort ends the insert without saving it. After Commit or Abort it does nothing.
func (i *Insert) Abort() {
	if i.hasher == nil {
		return
	}
	i.hasher.release()
	i.hasher, i.partitions = nil, nil
	i.releaseBatches()
	if i.spill != nil {
		i.spill.release()
	}
	if i.admission != nil {
		i.admission.Release()
	}
}

func (i *Insert) releaseBatches() {
	for _, batch := range i.batches {
		batch.Release()
	}
	i.batches = nil
}

// makeBlockID derives the deduplication key. The prefixes keep a token from colliding with a content hash.
func makeBlockID(options Options, contentHash schema.ContentHash) (blockID schema.BlockID) {
	switch {
	case options.Token != "":
		return xxh3.HashString128("token:" + options.Token).Bytes()
	case options.Deduplicate:
		return xxh3.HashString128("content:" + string(contentHash[:])).Bytes()
	}
	_, _ = rand.Read(blockID[:]) // Documented never to fail.
	return blockID
}

// selectShard must never change: a retry has to reach the shard that remembers its block ID.
func selectShard(blockID schema.BlockID, shardCount int) int {
	return int(binary.LittleEndian.Uint64(blockID[:])%uint64(shardCount)) + 1
}
