package operator

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file makes the coordinator's steps hold slots of the scheduler, as a scan does for the steps of a shard. That covers the steps
// up to an aggregation or a sort, because they wait neither for the client nor for each other.

// maximumRowsWithoutSlot is how many rows a consumer handles before it needs a slot. So small results and system tables never wait.
const maximumRowsWithoutSlot = 4 * BlockRows

// countStepsInSlot returns the number of leading steps that handle each block by itself, if an aggregation or a sort follows them. Otherwise it returns -1.
func countStepsInSlot(steps []plan.Step) int {
	count := slices.IndexFunc(steps, func(step plan.Step) bool {
		return step.Filter == nil && step.Compute == nil && step.ArrayJoin == nil && step.Expand == nil && (step.Join == nil || step.Join.NeedsAllRows())
	})
	if count < 0 || steps[count].Aggregate == nil && steps[count].Sort == nil {
		return -1
	}
	return count
}

// slotHolder is the slot of one chain of consumers.
type slotHolder struct {
	worker   *scheduler.Worker
	rowCount int
}

func (h *slotHolder) acquireFor(ctx context.Context, block *column.Block) error {
	if h.rowCount += block.RowCount; h.rowCount <= maximumRowsWithoutSlot {
		return nil
	}
	return h.worker.Acquire(ctx)
}

// slotSection is a sequence of steps that hold a slot for each block of their input.
type slotSection struct {
	task *scheduler.Task
	// mutex is held while the consumers of the steps are created for the holder current.
	mutex   sync.Mutex
	current *slotHolder
}

// wrapInput returns the input of the first step.
func (s *slotSection) wrapInput(input Stream) Stream {
	output := input
	output.Run = func(ctx context.Context, newConsumer func() Consumer) error {
		return input.Run(ctx, func() Consumer {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			holder := &slotHolder{worker: s.task.NewWorker()}
			s.current = holder
			next := newConsumer()
			return func(block *column.Block) error {
				defer holder.worker.Release()
				if err := holder.acquireFor(ctx, block); err != nil {
					return err
				}
				return next(block)
			}
		})
	}
	return output
}

// wrapOutput returns the result of the last step. A join can make any number of blocks from one, so other work can take the slot before each.
func (s *slotSection) wrapOutput(input Stream) Stream {
	output := input
	output.Run = func(ctx context.Context, newConsumer func() Consumer) error {
		return input.Run(ctx, func() Consumer {
			holder, next := s.current, newConsumer()
			return func(block *column.Block) error {
				if err := holder.acquireFor(ctx, block); err != nil {
					return err
				}
				return next(block)
			}
		})
	}
	return output
}
