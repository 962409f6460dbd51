package operator

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file handles the sets of uniqExact. One of them can exceed the memory, so partitioning by key does not suffice.

// listSetColumns returns the indexes in StateFields of the functions with IsSetSize.
func (a *Aggregation) listSetColumns() []int {
	var indexes []int
	for index, function := range a.functions {
		if function.IsSetSize {
			indexes = append(indexes, len(a.keyTypes)+index)
		}
	}
	return indexes
}

// measureOtherStates returns by how much the other states of table exceed its sets, or 0.
func (a *Aggregation) measureOtherStates(table *groupTable) int {
	sizeBytes := table.getStateBytes()
	for _, index := range a.listSetColumns() {
		sizeBytes -= 2 * table.accumulators[index-len(a.keyTypes)].SizeBytes()
	}
	return max(sizeBytes, 0)
}

// removeSets returns a view of a block of states in which all sets are empty.
func (a *Aggregation) removeSets(block *column.Block) *column.Block {
	result := &column.Block{RowCount: block.RowCount, Vectors: slices.Clone(block.Vectors)}
	for _, index := range a.listSetColumns() {
		result.Vectors[index] = column.NewVector(a.StateFields[index].Type)
		result.Vectors[index].AppendZeros(block.RowCount)
	}
	return result
}

// divideSets returns a consumer of states that passes a row with large sets to next as several rows with the same key.
func (a *Aggregation) divideSets(next Consumer) Consumer {
	if a.listSetColumns() == nil {
		return next
	}
	return func(block *column.Block) error {
		return VisitChunks(block, a.file.blockBytes, func(chunk *column.Block, sizeBytes int) error {
			if sizeBytes <= a.file.blockBytes {
				return next(chunk)
			}
			return a.divideRow(chunk, next)
		})
	}
}

// divideRow emits row without its sets, and then their subsets in rows whose other states are empty.
func (a *Aggregation) divideRow(row *column.Block, next Consumer) error {
	if err := next(a.removeSets(row)); err != nil {
		return err
	}
	emptyStates := a.newGroupTable(nil).gatherStates([]uint32{0})
	for _, index := range a.listSetColumns() {
		subset := &column.Block{RowCount: 1, Vectors: slices.Concat(row.Vectors[:len(a.keyTypes)], emptyStates.Vectors)}
		elements := row.Vectors[index].(*column.Array).UsedElements()
		all := &column.Block{RowCount: elements.Len(), Vectors: []column.Vector{elements}}
		err := VisitChunks(all, a.file.blockBytes, func(chunk *column.Block, _ int) error {
			subset.Vectors[index] = &column.Array{Offsets: []uint32{0, uint32(chunk.RowCount)}, Elements: chunk.Vectors[0]}
			return next(subset)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// countSetElements returns the size of the set in the column with the given index, for each group of the table. It finds the
// distinct pairs of element and group with another aggregation, which spreads the elements of one set over all its partitions.
func (p *spilledPartition) countSetElements(ctx context.Context, index int) ([]uint64, error) {
	e, sizes := p.environment, make([]uint64, p.table.getGroupCount())
	fields := []column.Field{{Name: "element", Type: p.StateFields[index].Type.ElementType()}, {Name: "group", Type: column.UInt32}}
	fields = fields[:min(len(sizes), 2)] // A single group needs no ID.
	pairs := p.blocks.newStream(p.StateFields, e.ThreadCount).wrap(fields, func(next Consumer) Consumer {
		finder := p.table.keys.NewFinder()
		var ids []uint32
		return func(block *column.Block) error {
			sets := block.Vectors[index].(*column.Array)
			ids = ids[:0]
			for row, id := range finder.Find(block.Vectors[:len(p.keyTypes)], block.RowCount) {
				ids = column.AppendRepeated(ids, id, int(sets.Offsets[row+1]-sets.Offsets[row]))
			}
			vectors := []column.Vector{sets.UsedElements(), column.NewFixed(ids...)}
			return EmitBlock(ctx, &column.Block{RowCount: len(ids), Vectors: vectors[:len(fields)]}, next)
		}
	})
	distinct, err := e.applyStep(pairs, plan.Step{Aggregate: &plan.Aggregate{Keys: []string{"element", "group"}[:len(fields)]}})
	if err != nil {
		return nil, err
	}
	return sizes, distinct.RunSerial(ctx, func(block *column.Block) error {
		if len(sizes) == 1 {
			sizes[0] += uint64(block.RowCount)
			return nil
		}
		for _, id := range column.GetValues[uint32](block.Vectors[1]) {
			sizes[id]++
		}
		return nil
	})
}
