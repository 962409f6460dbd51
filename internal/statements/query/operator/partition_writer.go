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
	partitions  [rowPartitionCount]spilledBlocks
	selections  [rowPartitionCount][]uint32
	buffers     [rowPartitionCount]*column.Block
	reservation *Reservation // Of buffers.
}

// newPartitionWriter returns a writer whose hash is independent of those for other values of depth.
func (e *Environment) newPartitionWriter(fields []column.Field, keys []string, depth int) *partitionWriter {
	w := &partitionWriter{
		file: e.newBlockFile(fields), keyIndexes: findFields(fields, keys), hasher: hashtable.Hasher{Seed: getPartitionSeed(depth)},
		reservation: e.Memory.NewReservation(),
	}
	for index := range w.buffers {
		w.buffers[index] = column.NewBlock(fields)
	}
	return w
}

// writeStream writes all rows of input, and finishes the partitions.
func (w *partitionWriter) writeStream(ctx context.Context, input Stream) error {
	if err := input.RunSerial(ctx, w.addRows); err != nil {
		return err
	}
	return w.finishPartitions()
}

func (w *partitionWriter) addRows(block *column.Block) error {
	if err := w.reservation.Reserve(rowPartitionCount * w.file.blockBytes); err != nil {
		return err
	}
	for row, hash := range w.hasher.HashRows(gatherByIndex(block.Vectors, w.keyIndexes), block.RowCount) {
		w.selections[hash%rowPartitionCount] = append(w.selections[hash%rowPartitionCount], uint32(row))
	}
	for index, rows := range w.selections {
		w.selections[index] = rows[:0]
		err := VisitChunks(block.Gather(rows), w.file.blockBytes/2, func(chunk *column.Block, _ int) error {
			if w.buffers[index].AppendRange(chunk, 0, chunk.RowCount); 2*w.buffers[index].SizeBytes() < w.file.blockBytes {
				return nil
			}
			return w.flushBuffer(index)
		})
		if err != nil {
			return err
		}
	}
	return nil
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
