package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const directoryRemovalRetryDelay = time.Second

// RepeatRemoval calls remove, which has failed for the directory at path, until it succeeds. Nothing else owns that directory any more.
// Concurrent calls for one path share one retry.
func (h *Host) RepeatRemoval(path string, remove func(context.Context) error) {
	if _, isRunning := h.repeatedRemovals.LoadOrStore(path, true); isRunning {
		return
	}
	work := Work{Effect: "the directory " + path + " cannot be deleted", Action: RetryAction}
	h.tasks.start(func(ctx context.Context) {
		defer h.repeatedRemovals.Delete(path)
		for wait.Sleep(ctx, directoryRemovalRetryDelay) {
			err := remove(ctx)
			if h.ReportNodeWork(work, err); err == nil {
				return
			}
		}
	})
}
