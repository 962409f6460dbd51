package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// partitionsPerWorker is the count of key bounds whose evaluation outweighs the start of a goroutine.
const partitionsPerWorker = 64

// partitionScan is a partition of the snapshot. The scan releases it after its last task, so that a slow client
// retains only the files that the scan can still read.
type partitionScan struct {
	*part.Partition
	index            int // In Snapshot.Partitions.
	pendingTaskCount atomic.Int64
}

// selectPartitions returns the partitions whose key bounds can satisfy the filter, and releases the others. It reads no
// file: after a start, the exact ranges cost a read of every footer (journal/999-nodes.md).
func (s *scanner) selectPartitions(ctx context.Context, threadCount int) ([]*partitionScan, error) {
	partitions := s.Snapshot.Partitions
	selected := make([]*partitionScan, len(partitions))
	workerCount := min(threadCount, len(partitions)/partitionsPerWorker+1)
	err := operator.RunWorkers(ctx, workerCount, func(ctx context.Context, workerIndex int) error {
		w := s.newWorker(nil)
		for index := workerIndex; index < len(partitions) && ctx.Err() == nil; index += workerCount {
			ranges, err := w.prune(partitions[index].GetKeyBounds, 1, 1<<len(s.conditions)-1)
			if err != nil {
				return err
			}
			s.Counters.Steps.Add(1)
			if len(ranges) == 0 {
				s.releasePartition(index)
				continue
			}
			selected[index] = &partitionScan{Partition: partitions[index], index: index}
			selected[index].pendingTaskCount.Store(1)
		}
		return ctx.Err()
	})
	return slices.DeleteFunc(selected, func(partition *partitionScan) bool { return partition == nil }), err
}

// finishTask replaces finished by its subtasks.
func (s *scanner) finishTask(finished task, subtasks []task) {
	for index := range subtasks {
		subtasks[index].partition = finished.partition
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
