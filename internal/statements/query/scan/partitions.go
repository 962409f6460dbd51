package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// filesPerWorker is the file count whose pruning outweighs the start of a goroutine.
const filesPerWorker = 64

// minGroupedPartitions is the partition count from which a pass over their groups saves more than it costs.
const minGroupedPartitions = 256

// partitionScan is a partition of the snapshot. The scan releases it after its last task, so that a slow client
// retains only the files that the scan can still read.
type partitionScan struct {
	*part.Partition
	index            int // In Snapshot.Partitions.
	pendingTaskCount atomic.Int64
}

// selectPartitions returns the partitions whose key can satisfy the filter, and releases the others.
func (s *scanner) selectPartitions(ctx context.Context, threadCount int) ([]*partitionScan, error) {
	partitions, err := s.selectGroups(ctx, threadCount)
	if err != nil {
		return nil, err
	}
	fileCount := 0
	for _, partition := range partitions {
		fileCount += len(partition.Files)
	}
	err = s.pruneConcurrently(ctx, min(threadCount, fileCount/filesPerWorker+1), len(partitions), func(w *worker, index int) error {
		ranges, err := w.pruneByPartitionKey(partitions[index].Partition)
		if len(ranges) == 0 {
			s.releasePartitions(partitions[index].index, 1)
			partitions[index] = nil
		}
		return err
	})
	return slices.DeleteFunc(partitions, func(partition *partitionScan) bool { return partition == nil }), err
}

// selectGroups returns the partitions of the groups whose keys can satisfy the filter, and releases the others.
func (s *scanner) selectGroups(ctx context.Context, threadCount int) (selected []*partitionScan, err error) {
	groups := s.Snapshot.ListGroups()
	isExcluded := make([]bool, len(groups))
	if len(s.Snapshot.Partitions) >= minGroupedPartitions {
		err = s.pruneConcurrently(ctx, threadCount, len(groups), func(w *worker, index int) error {
			ranges, err := w.prune(func(id schema.ColumnID) (part.Ranges, error) {
				definition := w.Snapshot.Table.FindColumnByID(id)
				if definition == nil { // A virtual column, or one that was dropped after the planning.
					return part.UnknownRange, nil
				}
				if slices.Contains(w.partitionKeyColumns, id) {
					return groups[index].GetRanges(definition), nil
				}
				return groups[index].GetKeyBounds(definition), nil
			}, 1, 1<<len(w.conditions)-1)
			isExcluded[index] = len(ranges) == 0
			return err
		})
	}
	start := 0
	for index, group := range groups {
		if isExcluded[index] {
			s.releasePartitions(start, len(group.Partitions))
		} else {
			for offset, partition := range group.Partitions {
				selected = append(selected, &partitionScan{Partition: partition, index: start + offset})
				selected[len(selected)-1].pendingTaskCount.Store(1)
			}
		}
		start += len(group.Partitions)
	}
	return selected, err
}

// pruneConcurrently calls prune for each index below count.
func (s *scanner) pruneConcurrently(ctx context.Context, threadCount, count int, prune func(w *worker, index int) error) error {
	workerCount := min(threadCount, count)
	return s.environment.RunScheduled(ctx, workerCount, func(ctx context.Context, workerIndex int) error {
		w := s.newWorker(nil)
		for index := workerIndex; index < count && s.environment.Task.Yield(ctx) == nil; index += workerCount {
			if err := prune(w, index); err != nil {
				return err
			}
			s.Counters.Steps.Add(1)
		}
		return ctx.Err()
	})
}

// pruneByPartitionKey tries the bounds first, because after a start the exact ranges cost a read of every file's
// footer (journal/999-nodes.md). It leaves the other columns to splitPartition, which a LIMIT can make unnecessary.
func (w *worker) pruneByPartitionKey(partition *part.Partition) ([]selectedRange, error) {
	selected, err := w.prune(partition.GetKeyBounds, 1, 1<<len(w.conditions)-1)
	if len(selected) == 0 {
		return nil, err
	}
	return w.prune(func(id schema.ColumnID) (part.Ranges, error) {
		if slices.Contains(w.partitionKeyColumns, id) {
			return partition.GetRanges(id), nil
		}
		return partition.GetKeyBounds(id)
	}, 1, selected[0].undecided)
}

// finishTask replaces finished by its subtasks.
func (s *scanner) finishTask(finished task, subtasks []task) {
	for index := range subtasks {
		subtasks[index].partition = finished.partition
	}
	if finished.partition.pendingTaskCount.Add(int64(len(subtasks)-1)) == 0 {
		s.releasePartitions(finished.partition.index, 1)
	}
	s.tasks.finish(subtasks)
}

func (s *scanner) releasePartitions(start, count int) {
	if s.Snapshot.ReleasePartitions != nil {
		s.Snapshot.ReleasePartitions(start, start+count)
	}
}
