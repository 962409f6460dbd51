package operator

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file is the Grace hash join: it partitions both sides by their keys, and joins each pair of partitions in memory.

// joinRowBytes estimates what a join needs for a row of its right side, apart from the values.
const joinRowBytes = rowOverheadBytes + 48

// CollectJoinSide is Collect for the right side of a join. It returns ErrTableFull if the rows and their hash table would
// take most of the free memory, and the disk has spare space.
func (e *Environment) CollectJoinSide(ctx context.Context, input Stream, keys []string) (*column.Block, error) {
	rows, reservation, keyIndexes := column.NewBlock(input.Fields), e.Memory.NewReservation(), findFields(input.Fields, keys)
	limitBytes, sizeBytes := min(e.Memory.getFreeBytes()/4*3, maximumBufferBytes), 0
	// If other queries leave no room for a small side, a retry costs less than moving the whole left side to disk.
	smallBytes := int(min(e.Memory.GetLimitBytes()/16, nativeblock.MaxBlockBytes))
	err := input.RunSerial(ctx, func(block *column.Block) error {
		sizeBytes += column.MeasureExpanded(block.Vectors...) + 2*column.MeasureExpanded(gatherByIndex(block.Vectors, keyIndexes)...) +
			joinRowBytes*block.RowCount
		// The steps of input hold memory too, and a shard accepts no larger block.
		isFull := sizeBytes > limitBytes || e.Memory.getFreeBytes() < reservation.sizeBytes/2 || rows.SizeBytes() > nativeblock.MaxBlockBytes
		if isFull && sizeBytes > smallBytes && e.Memory.HasDiskSpace() {
			return ErrTableFull
		}
		return appendBlock(rows, block, reservation)
	})
	if err != nil {
		reservation.Release()
	}
	return rows, err
}

// JoinOnDisk returns the join of left and right, in no particular order.
func (e *Environment) JoinOnDisk(left, right Stream, step *plan.Join) Stream {
	fields := slices.Concat(left.Fields, right.Fields)
	var getTotals func() (*column.Block, error)
	if left.GetTotals != nil || right.GetTotals != nil {
		getTotals = func() (*column.Block, error) {
			totals, err := right.FindTotals()
			if err != nil {
				return nil, err
			}
			return Stream{GetTotals: joinTotals(left, plan.Data{Fields: right.Fields, Totals: totals})}.FindTotals()
		}
	}
	return Stream{Fields: fields, GetTotals: getTotals, Run: func(ctx context.Context, newConsumer func() Consumer) error {
		j := &diskJoin{environment: e, step: step, leftFields: left.Fields, rightFields: right.Fields, newConsumer: newConsumer}
		j.outputNames = column.MapSlice(fields, func(field column.Field) string { return field.Name })
		return j.joinStreams(ctx, left, right, 1)
	}}
}

type diskJoin struct {
	environment             *Environment
	step                    *plan.Join
	leftFields, rightFields []column.Field
	outputNames             []string

	newConsumer func() Consumer
	mutex       sync.Mutex
	consumers   []Consumer // Guarded by mutex. Each partition reuses them, because a consumer can hold a table or a buffer.
}

func (j *diskJoin) joinStreams(ctx context.Context, left, right Stream, depth int) error {
	leftWriter := j.environment.newPartitionWriter(left.Fields, j.step.LeftKeys, depth)
	defer leftWriter.releaseResources()
	rightWriter := j.environment.newPartitionWriter(right.Fields, j.step.RightKeys, depth)
	defer rightWriter.releaseResources()
	if err := rightWriter.writeStream(ctx, right); err != nil {
		return err
	}
	err := leftWriter.writeStream(ctx, left)
	for index := 0; index < rowPartitionCount && err == nil; index++ {
		err = j.joinPartition(ctx, leftWriter.partitions[index], rightWriter.partitions[index], depth)
	}
	return err
}

func estimateJoinBytes(side spilledBlocks) int {
	rowCount, sizeBytes := side.measureSize()
	return 2*sizeBytes + joinRowBytes*rowCount
}

// joinPartition builds the hash table of the smaller side if the join allows that, and divides the partition if it is too large.
func (j *diskJoin) joinPartition(ctx context.Context, leftBlocks, rightBlocks spilledBlocks, depth int) error {
	e, step := j.environment, j.step
	if leftBlocks == nil && !step.KeepsRightRows() {
		return nil
	}
	tableBytes := estimateJoinBytes(rightBlocks)
	isSwapped := step.CanSwapSides() && estimateJoinBytes(leftBlocks) < tableBytes
	if isSwapped {
		tableBytes = estimateJoinBytes(leftBlocks)
	}
	left, right := leftBlocks.newStream(j.leftFields, 1), rightBlocks.newStream(j.rightFields, 1)
	switch {
	case tableBytes > e.getMergeLimitBytes() && depth < maximumSpillDepth && len(step.LeftKeys) > 0:
		return j.joinStreams(ctx, left, right, depth+1)
	case isSwapped:
		return j.joinInMemory(ctx, rightBlocks.newStream(j.rightFields, e.ThreadCount), left, step.SwapSides())
	case step.NeedsAllRows(): // INNER ANY JOIN keeps the first left row of each key.
		return j.joinInMemory(ctx, left, right, step)
	}
	return j.joinInMemory(ctx, leftBlocks.newStream(j.leftFields, e.ThreadCount), right, step)
}

func (j *diskJoin) joinInMemory(ctx context.Context, left, right Stream, step *plan.Join) error {
	e := j.environment.newChild(ctx)
	defer e.Memory.Release()
	rows, err := e.Collect(ctx, right)
	if err != nil {
		return err
	}
	e.Data = map[string]plan.Data{step.RightName: {Kind: plan.JoinData, Fields: right.Fields, Block: rows}}
	joined, err := e.Apply(left, []plan.Step{{Join: step, Output: j.outputNames}})
	if err != nil {
		return err
	}
	usedCount := 0
	return joined.Run(ctx, func() Consumer {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		if usedCount++; usedCount > len(j.consumers) {
			j.consumers = append(j.consumers, j.newConsumer())
		}
		return j.consumers[usedCount-1]
	})
}
