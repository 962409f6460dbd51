package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// filesPerWorker is the file count whose pruning outweighs the start of a goroutine.
	filesPerWorker = 64
	// maximumSelectionNodes bounds the size of a condition that SelectPartitions compiles.
	maximumSelectionNodes = 100
)

// partitionScan is a partition of the snapshot. The scan releases it after its last task, so that a slow client
// retains only the files that the scan can still read.
type partitionScan struct {
	*part.Partition
	index            int          // In Snapshot.Partitions.
	undecided        conditionSet // After the pruning by its key.
	pendingTaskCount atomic.Int64
}

// SelectPartitions returns the indexes of the partitions whose key bounds do not exclude the filter of request. It uses no file, and
// only short conditions on dates and times, so it needs no slot.
func SelectPartitions(environment *operator.Environment, request Request) ([]int, error) {
	request.Filter = plan.JoinConjunction(slices.DeleteFunc(plan.SplitConjunction(request.Filter), func(operand sql.Expression) bool {
		nodeCount, isOmitted := 0, false
		sql.Walk(operand, func(e sql.Expression) bool {
			if identifier, isIdentifier := e.(*sql.Identifier); isIdentifier {
				index := slices.IndexFunc(request.Columns, func(c plan.SourceColumn) bool { return c.Name == identifier.Parts[0] })
				isConstant := index < 0 && environment.Data[identifier.Parts[0]].Kind == plan.ConstantData
				isOmitted = isOmitted || !isConstant && (index < 0 || !request.Columns[index].Type.Kind.IsTemporal())
			}
			nodeCount++
			isOmitted = isOmitted || nodeCount > maximumSelectionNodes
			return !isOmitted
		})
		return isOmitted
	}))
	s, err := newScanner(environment, request)
	if err != nil {
		return nil, err
	}
	selected, err := s.newWorker().pruneByKeyBounds()
	return column.MapSlice(selected, func(r selectedRange) int { return r.index }), err
}

func (w *worker) pruneByKeyBounds() ([]selectedRange, error) {
	getKeyBounds := func(id schema.ColumnID, _ *column.Type) (part.Ranges, error) { return w.Snapshot.GetKeyBounds(id) }
	return w.pruneAll(getKeyBounds, len(w.Snapshot.Partitions), 1<<len(w.conditions)-1)
}

// selectPartitions returns the partitions whose key can satisfy the filter, and releases the others. It tries the bounds of all at
// once first, because after a start the exact ranges cost a read of every file's footer (journal/999-nodes.md).
func (s *scanner) selectPartitions(ctx context.Context, threadCount int) ([]*partitionScan, error) {
	partitions, fileCount := s.Snapshot.Partitions, 0
	first := s.newWorker()
	candidates, err := first.pruneByKeyBounds()
	if err != nil {
		return nil, err
	}
	for index, next := 0, 0; index < len(partitions); index++ {
		if next < len(candidates) && candidates[next].index == index {
			fileCount, next = fileCount+len(partitions[index].Files), next+1
		} else {
			s.releasePartition(index)
		}
	}
	selected := make([]*partitionScan, len(candidates))
	workerCount := min(threadCount, len(candidates), fileCount/filesPerWorker+1)
	err = operator.RunWorkers(ctx, workerCount, func(ctx context.Context, workerIndex int) error {
		w := first
		if workerIndex > 0 {
			w = s.newWorker()
		}
		for position := workerIndex; position < len(candidates) && ctx.Err() == nil; position += workerCount {
			index := candidates[position].index
			ranges, err := w.pruneByPartitionKey(partitions[index], candidates[position].undecided)
			if err != nil {
				return err
			}
			s.Counters.Steps.Add(1)
			if len(ranges) == 0 {
				s.releasePartition(index)
				continue
			}
			selected[position] = &partitionScan{Partition: partitions[index], index: index, undecided: ranges[0].undecided}
			selected[position].pendingTaskCount.Store(1)
		}
		return ctx.Err()
	})
	return slices.DeleteFunc(selected, func(partition *partitionScan) bool { return partition == nil }), err
}

// pruneByPartitionKey leaves the other columns to splitPartition, which a LIMIT can make unnecessary.
func (w *worker) pruneByPartitionKey(partition *part.Partition, undecided conditionSet) ([]selectedRange, error) {
	return w.prune(func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
		if slices.Contains(w.partitionKeyColumns, id) {
			return partition.GetRanges(id, t), nil
		}
		return partition.GetKeyBounds(id)
	}, 1, selectAll(1, undecided))
}

// selectFiles returns the files of partition that its ranges, and for fileConditions their own, do not exclude.
func (w *worker) selectFiles(partition *part.Partition, undecided conditionSet) ([]selectedRange, error) {
	getRanges := func(id schema.ColumnID, t *column.Type) (part.Ranges, error) { return partition.GetRanges(id, t), nil }
	selected, err := w.selectRanges(getRanges, 1, selectAll(1, undecided))
	if len(selected) == 0 {
		return nil, err
	}
	undecided = selected[0].undecided
	getRanges = func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
		return partition.GetFileRanges(id, t), nil
	}
	selected, err = w.pruneAll(getRanges, len(partition.Files), undecided&w.fileConditions)
	for index := range selected {
		selected[index].undecided |= undecided &^ w.fileConditions
	}
	return selected, err
}

// finishTask replaces finished by its subtasks.
func (s *scanner) finishTask(finished task, subtasks []task) {
	for index := range subtasks {
		subtasks[index].partition, subtasks[index].isInsertSelected = finished.partition, finished.isInsertSelected
		if finished.file != nil {
			subtasks[index].label = finished.label
		}
	}
	if finished.partition.pendingTaskCount.Add(int64(len(subtasks)-1)) == 0 {
		s.releasePartition(finished.partition.index)
	}
	s.tasks.finish(subtasks)
}

func (s *scanner) releasePartition(index int) {
	if s.Snapshot.ReleasePartition != nil {
		s.Snapshot.ReleasePartition(index)
	}
}
