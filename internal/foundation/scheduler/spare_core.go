package scheduler

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

// SpareCore lets a worker pass some of its work to a slot that would otherwise be idle.
type SpareCore struct {
	ctx   context.Context
	owner *Worker
}

// NewSpareCore returns a value for the goroutine of w. ctx ends its waits for a slot.
func (w *Worker) NewSpareCore(ctx context.Context) SpareCore { return SpareCore{ctx, w} }

// TryStart reports whether a slot is idle. It then calls step on another goroutine, each time with a slot, until step returns false.
func (c SpareCore) TryStart(step func() bool) bool {
	task := c.owner.task
	if task.scheduler.CountIdleSlots() == 0 {
		return false
	}
	cores.Go(func() {
		worker := task.NewWorker()
		defer worker.Release()
		for hasWork := true; hasWork; {
			hasWork = worker.Acquire(c.ctx) == nil && step()
		}
	})
	return true
}

// Wait calls wait, which blocks until a step has ended, without the owner's slot. The owner gets one back unless the context has ended.
func (c SpareCore) Wait(wait func()) {
	c.owner.Release()
	wait()
	_ = c.owner.Acquire(c.ctx) // The owner notices the end of its context by itself.
}
