package operator

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

const rowPartitionCount = 64

// partitionWriter writes rows to disk, divided by a hash of their keys. Rows with equal keys keep their order. It is not safe
// for concurrent use.
type partitionWriter struct {
	file        blockFile
	keyIndexes  []int
	hasher      hashtable.Hasher
	partitions  []spilledBlocks
	selections  [][]uint32
	buffers     []*column.Block
	reservation *Reservation // Of buffers.
}

// newPartitionWriter returns a writer whose hash is independent of those for other values of depth.
func (e *Environment) newPartitionWriter(fields []column.Field, keys []string, depth int) *partitionWriter {
	return e.newFileWriter(e.newBlockFile(fields), keys, depth, rowPartitionCount)
}

func (e *Environment) newFileWriter(file blockFile, keys []string, depth, partitionCount int) *partitionWriter {
	w := &partitionWriter{
		file: file, keyIndexes: findFields(file.fields, keys), hasher: hashtable.Hasher{Seed: getPartitionSeed(depth)},
		partitions: make([]spilledBlocks, partitionCount), selections: make([][]uint32, partitionCount), reservation: e.Memory.NewReservation(),
	}
	for range partitionCount {
		w.buffers = append(w.buffers, column.NewBlock(file.fields))
	}
	return w
}

func selectPartition(hash uint64, partitionCount int) uint64 {
	return hash >> 32 * uint64(partitionCount) >> 32
}

// writeStream writes all rows of input, and finishes the partitions.
func (w *partitionWriter) writeStream(ctx context.Context, input Stream) error {
	if err := input.RunSerial(ctx, w.addRows); err != nil {
		return err
	}
	return w.finishPartitions()
}

func (w *partitionWriter) addRows(block *column.Block) error {
	if err := w.reservation.Reserve(len(w.buffers) * w.file.blockBytes); err != nil {
		return err
	}
	for row, hash := range w.hasher.HashRows(gatherByIndex(block.Vectors, w.keyIndexes), block.RowCount) {
		rows := &w.selections[selectPartition(hash, len(w.selections))]
		*rows = append(*rows, uint32(row))
	}
	for index, rows := range w.selections {
		if w.selections[index] = rows[:0]; len(rows) == 0 {
			continue
		}
		if err := w.appendRows(index, block.Gather(rows)); err != nil {
			return err
		}
	}
	return nil
}

// appendRows adds block to the partition with the given index.
func (w *partitionWriter) appendRows(index int, block *column.Block) error {
	return VisitChunks(block, w.file.blockBytes/2, func(chunk *column.Block, _ int) error {
		if w.buffers[index].AppendRange(chunk, 0, chunk.RowCount); 2*w.buffers[index].SizeBytes() < w.file.blockBytes {
			return nil
		}
		return w.flushBuffer(index)
	})
}

func (w *partitionWriter) flushBuffer(index int) error {
	defer w.buffers[index].Truncate(0)
	return w.file.writeRows(&w.partitions[index], w.buffers[index])
}

// finishPartitions writes and frees the buffers.
func (w *partitionWriter) finishPartitions() error {
	for index := range w.buffers {
		if err := w.flushBuffer(index); err != nil {
			return err
		}
		w.buffers[index] = nil
	}
	w.reservation.Release()
	return nil
}

func (w *partitionWriter) releaseResources() {
	w.reservation.Release()
	w.file.Close()
}
