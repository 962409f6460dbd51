package operator

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file writes the partitions of an aggregation to disk when memory is scarce, and merges them one at a time.

const (
	// tableExpansion estimates the size of a table, relative to the blocks of its states.
	tableExpansion = 4
	// maximumSpillDepth bounds how often a partition is divided again. Each level has partitionCount times as many.
	maximumSpillDepth = 4
)

// ErrTableFull says that rows have to be partitioned on disk.
var ErrTableFull = errors.New("the table exceeds its share of the memory")

// spillPartitions passes all partitions to spill. Their pending blocks share allocations, so writing only some would free nothing.
func (a *Aggregation) spillPartitions(spill func(*partition) error) error {
	first := int(a.moveCount.Add(97))
	for offset := range partitionCount {
		p := &a.partitions[(first+offset)%partitionCount]
		err := func() error {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			return spill(p)
		}()
		if err != nil {
			return err
		}
	}
	return nil
}

// spillUnlessIndivisible is spillPartition while rows still arrive. It can leave the states in memory.
func (a *Aggregation) spillUnlessIndivisible(p *partition) error {
	if p.table != nil && p.table.getGroupCount() == 1 {
		// One group has to fit in memory at the end. If it keeps growing, it should reach that limit and not fill the disk.
		if p.indivisibleBytes > a.environment.Memory.GetLimitBytes() {
			return p.table.updateReservation()
		}
		p.indivisibleBytes += int64(a.measureOtherStates(p.table))
	}
	return a.spillPartition(p)
}

// spillPartition writes all states of p, from the oldest to the newest. The caller holds p.mutex.
func (a *Aggregation) spillPartition(p *partition) error {
	write := func(block *column.Block) error { return a.file.writeRows(&p.spilled, block) }
	if p.table != nil {
		if err := a.emitStates(p.table, write); err != nil {
			return err
		}
	}
	combined := column.NewBlock(a.StateFields)
	for index, block := range p.pending {
		combined.AppendRange(block, 0, block.RowCount)
		if index == len(p.pending)-1 || 2*combined.SizeBytes() >= a.file.blockBytes {
			if err := a.divideSets(write)(combined); err != nil {
				return err
			}
			combined.Truncate(0)
		}
	}
	a.clearPartition(p)
	return nil
}

// clearPartition drops the groups that p has in memory.
func (a *Aggregation) clearPartition(p *partition) {
	if p.table != nil {
		p.table.reservation.Release()
	}
	if p.pendingBytes > 0 {
		_ = a.environment.Memory.add(-int64(p.pendingBytes)) // Only growth fails.
	}
	p.table, p.pending, p.pendingBytes, p.compactedBytes = nil, nil, 0, 0
}

// emitStates passes the states of table to consume, without a copy of all of them at once.
func (a *Aggregation) emitStates(table *groupTable, consume Consumer) error {
	consume = a.divideSets(consume)
	chunkRows := a.environment.getChunkRows(table.getSizeBytes() / max(table.getGroupCount(), 1))
	return table.visitGroups(func(ids []uint32) error {
		for chunk := range slices.Chunk(ids, chunkRows) {
			if err := consume(table.gatherStates(chunk)); err != nil {
				return err
			}
		}
		return nil
	})
}

func hasSpilled(partitions []*partition) bool {
	return slices.ContainsFunc(partitions, func(p *partition) bool { return p.spilled != nil })
}

// spilledPartition is a partition that one worker merges.
type spilledPartition struct {
	*Aggregation
	blocks     spilledBlocks
	limitBytes int // The worker's share of the memory.
	table      *groupTable
	// setSizes, if not nil, holds the result of each of setColumns for each group. The table then has empty sets.
	setSizes [][]uint64
}

// visitSpilled writes the rest of partitions to disk, and passes each to a visitor, with an empty table. It calls newVisitor
// for each worker, and runs as many as the memory allows.
func (a *Aggregation) visitSpilled(ctx context.Context, partitions []*partition, newVisitor func() partitionVisitor) error {
	e := a.environment
	if err := RunWorkers(ctx, e.ThreadCount, func(context.Context, int) error { return a.spillPartitions(a.spillPartition) }); err != nil {
		return err
	}
	largestBytes := 1
	for _, p := range partitions {
		if p.table != nil || p.pending != nil { // The visitors read only the disk.
			return errcode.New(errcode.LogicalError, "a spilled partition of the aggregation still has states in memory")
		}
		_, sizeBytes := p.spilled.measureSize()
		largestBytes = max(largestBytes, sizeBytes)
	}
	limitBytes := e.getMergeLimitBytes()
	workerCount := min(max(limitBytes/max(tableExpansion*largestBytes, minimumWorkerBytes), 1), e.ThreadCount)
	return runTasks(ctx, len(partitions), workerCount, func(ctx context.Context) func(int) error {
		p, visit := &spilledPartition{Aggregation: a, limitBytes: limitBytes / workerCount, table: a.newGroupTable(a.keyTypes)}, newVisitor()
		return func(index int) error {
			p.blocks, p.setSizes = partitions[index].spilled, nil
			p.table.reset(a.functions) // Growing a new table would cost more than filling it.
			defer func() { p.table.reservation.Release() }()
			return visit(ctx, p)
		}
	})
}

type partitionVisitor func(context.Context, *spilledPartition) error

func (p *spilledPartition) clearTable() {
	p.table.reservation.Release()
	p.table = p.newGroupTable(p.keyTypes)
}

// emitSpilledStates merges equal keys as far as the memory allows. The receiver merges the others.
func (a *Aggregation) emitSpilledStates(ctx context.Context, partitions []*partition, newConsumer func() Consumer) error {
	return a.visitSpilled(ctx, partitions, func() partitionVisitor {
		consume := newConsumer()
		return func(ctx context.Context, p *spilledPartition) error {
			err := p.blocks.visitBlocks(ctx, func(block *column.Block) error {
				if err := p.table.mergeStates(block); err != nil {
					return err
				}
				if p.table.getSizeBytes() <= p.limitBytes {
					return p.table.updateReservation()
				}
				defer p.clearTable()
				return a.emitStates(p.table, consume)
			})
			if err != nil {
				return err
			}
			return a.emitStates(p.table, consume)
		}
	})
}

func (a *Aggregation) emitSpilledResults(ctx context.Context, partitions []*partition, newConsumer func() Consumer) error {
	return a.visitSpilled(ctx, partitions, func() partitionVisitor {
		consume := serializeConsumer(newConsumer()) // The workers of a divided partition share it.
		return mergeBeforeVisit(func(ctx context.Context, p *spilledPartition) error {
			return p.table.visitGroups(func(ids []uint32) error {
				block := p.gatherResults(ctx, ids)
				if err := ctx.Err(); err != nil { // The results can be arbitrary then.
					return err
				}
				return consume(block)
			})
		})
	})
}

// mergeBeforeVisit returns a visitor that completes the groups of a partition for visit. If they exceed the memory, it
// divides the partition by another hash, and calls visit for each part, possibly concurrently.
func mergeBeforeVisit(visit partitionVisitor) partitionVisitor {
	return func(ctx context.Context, p *spilledPartition) error {
		if err := p.mergeGroups(ctx); err == nil {
			return visit(ctx, p)
		} else if !errors.Is(err, ErrTableFull) {
			return err
		}
		p.clearTable()
		divided := p.deriveAggregation(len(p.keyTypes))
		defer divided.releaseResources()
		divided.isPartitioned.Store(true)
		if err := p.blocks.visitBlocks(ctx, divided.MergeStates); err != nil {
			return err
		}
		partitions, err := divided.finish(ctx)
		if err != nil {
			return err
		}
		return divided.visitSpilled(ctx, partitions, func() partitionVisitor { return mergeBeforeVisit(visit) })
	}
}

// deriveAggregation returns an empty aggregation that merges the states of a. keyCount is that of a, or 0.
func (a *Aggregation) deriveAggregation(keyCount int) *Aggregation {
	start := len(a.keyTypes) - keyCount
	return &Aggregation{
		environment: a.environment, step: &plan.Aggregate{}, keyTypes: a.keyTypes[start:], functions: a.functions,
		StateFields: a.StateFields[start:], resultFields: a.resultFields[start:], chunkRows: a.chunkRows,
		keepsStates: a.keepsStates, pendingLimitBytes: a.pendingLimitBytes, spillDepth: a.spillDepth + 1, file: a.environment.newBlockFile(a.StateFields[start:]),
	}
}

// releaseResources frees the files, and the groups that have not been emitted because the consumer stopped early.
func (a *Aggregation) releaseResources() {
	for index := range a.partitions {
		a.clearPartition(&a.partitions[index])
	}
	a.file.Close()
	for _, file := range a.absorbedFiles {
		file.Close()
	}
}

// mergeGroups merges all blocks, or returns ErrTableFull.
func (p *spilledPartition) mergeGroups(ctx context.Context) error {
	_, sizeBytes := p.blocks.measureSize()
	omitsSets := tableExpansion*sizeBytes > p.limitBytes
	err := p.blocks.visitBlocks(ctx, func(block *column.Block) error {
		if omitsSets {
			block = p.removeSets(block)
		}
		if err := p.table.mergeStates(block); err != nil {
			return err
		}
		if p.table.getSizeBytes() > p.limitBytes && p.table.getGroupCount() > 1 && p.spillDepth < maximumSpillDepth {
			return ErrTableFull
		}
		return p.table.updateReservation()
	})
	if err != nil || !omitsSets {
		return err
	}
	for _, index := range p.listSetColumns() {
		sizes, err := p.countSetElements(ctx, index)
		if err != nil {
			return err
		}
		p.setSizes = append(p.setSizes, sizes)
	}
	return nil
}

func (p *spilledPartition) gatherResults(ctx context.Context, ids []uint32) *column.Block {
	results, setColumns := p.table.gatherResults(ctx, ids, p.environment.ThreadCount), p.listSetColumns()
	for position, sizes := range p.setSizes {
		results.Vectors[setColumns[position]] = column.NewFixed(column.GatherValues(nil, sizes, ids)...)
	}
	return results
}

// computeSpilledTotals is computeTotals for partitions on disk. The totals can spill too.
func (a *Aggregation) computeSpilledTotals(ctx context.Context, partitions []*partition) (*column.Block, error) {
	totals, keyCount := a.deriveAggregation(0), len(a.keyTypes)
	addPartition := mergeBeforeVisit(func(ctx context.Context, p *spilledPartition) error {
		isSelected, finder := make([]bool, p.table.getGroupCount()), p.table.keys.NewFinder()
		err := p.table.visitGroups(func(ids []uint32) error {
			ids, err := a.selectTotalsGroups(ids, func(ids []uint32) *column.Block { return p.gatherResults(ctx, ids) })
			for _, id := range ids {
				isSelected[id] = true
			}
			return err
		})
		if err != nil {
			return err
		}
		return p.blocks.visitBlocks(ctx, func(block *column.Block) error {
			var rows []uint32
			for row, id := range finder.Find(block.Vectors[:keyCount], block.RowCount) {
				if isSelected[id] {
					rows = append(rows, uint32(row))
				}
			}
			return emitRows(&column.Block{RowCount: block.RowCount, Vectors: block.Vectors[keyCount:]}, rows, totals.MergeStates)
		})
	})
	row, err := a.environment.Collect(ctx, totals.NewResultStream(func(ctx context.Context) error {
		return a.visitSpilled(ctx, partitions, func() partitionVisitor { return addPartition })
	}))
	return concatenateColumns(newDefaultBlock(a.resultFields[:keyCount], 1), row), err
}
