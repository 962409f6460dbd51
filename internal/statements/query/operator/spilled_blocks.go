package operator

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// A spilled block takes one in spilledBlockShare bytes of the memory limit, within these bounds, unless it has one row.
const (
	spilledBlockShare        = 1024
	minimumSpilledBlockBytes = 16 << 10
	maximumSpilledBlockBytes = 1 << 20
)

func (e *Environment) getSpilledBlockBytes() int {
	return int(min(max(e.Memory.GetLimitBytes()/spilledBlockShare, minimumSpilledBlockBytes), maximumSpilledBlockBytes))
}

// DecodeBlock decodes a block in the Native format, which loses the row count of a block without columns.
func DecodeBlock(data []byte, rowCount int) ([]column.Field, *column.Block, error) {
	fields, block, err := nativeblock.Decode(bufio.NewReader(bytes.NewReader(data)), nativeblock.Options{})
	if err != nil {
		return nil, nil, errcode.New(errcode.LogicalError, "decode an intermediate block of the query: %w", err)
	}
	block.RowCount = rowCount
	return fields, block, nil
}

// spilledBlock is a block of 1 to BlockRows rows in a temporary file.
type spilledBlock struct {
	Extent
	rowCount    int
	memoryBytes int // The size of the decoded block.
}

func (b spilledBlock) load() (*column.Block, error) {
	data, err := b.Read()
	if err != nil {
		return nil, err
	}
	_, block, err := DecodeBlock(data, b.rowCount)
	return block, err
}

// spilledBlocks is a sequence of rows on disk. It can be read any number of times.
type spilledBlocks []spilledBlock

func (s spilledBlocks) measureSize() (rowCount, memoryBytes int) {
	for _, block := range s {
		rowCount, memoryBytes = rowCount+block.rowCount, memoryBytes+block.memoryBytes
	}
	return rowCount, memoryBytes
}

// visitBlocks passes the blocks to consume, in order.
func (s spilledBlocks) visitBlocks(ctx context.Context, consume Consumer) error {
	for _, spilled := range s {
		block, err := spilled.load()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if err := consume(block); err != nil {
			return err
		}
	}
	return nil
}

// newStream returns the stream of the blocks, which is ordered if workerCount is 1.
func (s spilledBlocks) newStream(fields []column.Field, workerCount int) Stream {
	return Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		return runTasks(ctx, len(s), workerCount, func(ctx context.Context) func(int) error {
			consume := newConsumer()
			return func(index int) error { return s[index:index+1].visitBlocks(ctx, consume) }
		})
	}}
}

// runTasks passes each index below taskCount to one of up to workerCount results of newWorker.
func runTasks(ctx context.Context, taskCount, workerCount int, newWorker func(context.Context) func(index int) error) error {
	var nextIndex atomic.Int64
	return RunWorkers(ctx, min(taskCount, workerCount), func(ctx context.Context, _ int) error {
		run := newWorker(ctx)
		for index := int(nextIndex.Add(1) - 1); index < taskCount; index = int(nextIndex.Add(1) - 1) {
			if err := run(index); err != nil {
				return err
			}
		}
		return nil
	})
}

// blockFile is a temporary file for blocks with the same fields. It is safe for concurrent use.
type blockFile struct {
	*TemporaryFile
	fields     []column.Field
	blockBytes int
}

func (e *Environment) newBlockFile(fields []column.Field) blockFile {
	return blockFile{TemporaryFile: e.Memory.NewTemporaryFile(), fields: fields, blockBytes: e.getSpilledBlockBytes()}
}

// writeRows writes the rows of block, and appends their locations to spilled.
func (f blockFile) writeRows(spilled *spilledBlocks, block *column.Block) error {
	var data []byte
	return EmitBlock(context.Background(), block, func(rows *column.Block) error {
		return VisitChunks(rows, f.blockBytes, func(chunk *column.Block, sizeBytes int) error {
			data = nativeblock.Append(column.Grow(data[:0], sizeBytes), f.fields, chunk, nativeblock.Options{})
			extent, err := f.Append(data)
			if err == nil {
				*spilled = append(*spilled, spilledBlock{Extent: extent, rowCount: chunk.RowCount, memoryBytes: sizeBytes})
			}
			return err
		})
	})
}
