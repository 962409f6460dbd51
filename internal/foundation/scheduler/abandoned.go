package scheduler

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// maxAbandonedWorkers bounds the workers that outlive their query. On a stalled disk each occupies a thread, and Go ends a
// process at 10,000 threads.
const maxAbandonedWorkers = 512

// RegisterWorker counts a worker of a scan as abandoned from the end of ctx until finish is called.
func (t *Task) RegisterWorker(ctx context.Context) (finish func(), err error) {
	s := t.scheduler
	if count := s.abandonedCount.Load(); count >= maxAbandonedWorkers {
		return nil, errcode.New(errcode.TooManySimultaneousQueries, "query refused: %d threads of cancelled queries still wait for the disk", count)
	}
	stop := context.AfterFunc(ctx, func() { s.abandonedCount.Add(1) })
	return func() {
		if !stop() {
			s.abandonedCount.Add(-1)
		}
	}, nil
}
