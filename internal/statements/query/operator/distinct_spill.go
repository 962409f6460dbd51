package operator

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// positionName is the column that restores the order of partitioned rows. The planner produces no such name.
const positionName = "\x00position"

// distinctOverflow holds the rows of a DISTINCT whose keys are new after its table has filled the memory.
type distinctOverflow struct {
	environment *Environment
	step        *plan.Distinct
	fields      []column.Field
	depth       int

	writer   *partitionWriter // Nil before the first rows.
	finder   *hashtable.Finder
	rowCount uint64
}

// addRows writes the rows of block whose keys are not in emitted, which no longer changes.
func (o *distinctOverflow) addRows(block *column.Block, emitted *keyTable) error {
	if o.writer == nil {
		fields := append(slices.Clone(o.fields), column.Field{Name: positionName, Type: column.UInt64})
		o.writer, o.finder = o.environment.newPartitionWriter(fields, o.step.Keys, o.depth), emitted.table.NewFinder()
	}
	var rows []uint32
	var positions []uint64
	for row, id := range o.finder.Find(gatherByIndex(block.Vectors, emitted.indexes), block.RowCount) {
		if id == hashtable.NotFound {
			rows, positions = append(rows, uint32(row)), append(positions, o.rowCount)
			o.rowCount++
		}
	}
	return o.writer.addRows(&column.Block{RowCount: len(rows), Vectors: append(block.Gather(rows).Vectors, column.NewFixed(positions...))})
}

// emitRows passes the first row of each key to next, in the order of their arrival.
func (o *distinctOverflow) emitRows(ctx context.Context, next Consumer) error {
	if err := o.writer.finishPartitions(); err != nil {
		return err
	}
	e, fields := o.environment, o.writer.file.fields
	distinct := Concatenate(fields, column.MapSlice(o.writer.partitions, func(blocks spilledBlocks) Stream {
		return e.applyDistinct(blocks.newStream(fields, 1), o.step, o.depth)
	}))
	// The sort has a buffer for each consumer, so all partitions share one.
	serial := Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		return distinct.RunSerial(ctx, newConsumer())
	}}
	return e.applySort(serial, &plan.Sort{Keys: []plan.SortKey{{Name: positionName}}}).RunSerial(ctx, func(block *column.Block) error {
		return next(&column.Block{RowCount: block.RowCount, Vectors: block.Vectors[:len(o.fields)]})
	})
}

func (o *distinctOverflow) releaseResources() {
	if o.writer != nil {
		o.writer.releaseResources()
	}
}
