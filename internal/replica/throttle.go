package replica

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// The interval between two batches grows with each part above shard.AdmitRequest.UnthrottledPartCount.
const (
	intervalPerPart  = 100 * time.Microsecond
	maxBatchInterval = 200 * time.Millisecond
)

// insertThrottle admits the batches of inserts into the groups that this node leads, one at a time. With
// only a delay for each batch, their rate would grow with the number of writers.
type insertThrottle struct {
	countUnmergedParts func() int
	slot               chan struct{}
}

func newInsertThrottle(countUnmergedParts func() int) *insertThrottle {
	return &insertThrottle{countUnmergedParts: countUnmergedParts, slot: make(chan struct{}, 1)}
}

// getInterval returns 0 while the merges keep up.
func (t *insertThrottle) getInterval(unthrottledPartCount int) time.Duration {
	return min(time.Duration(max(t.countUnmergedParts()-unthrottledPartCount, 0))*intervalPerPart, maxBatchInterval)
}

// admitBatch returns when one batch may be built. It fails with TooManyParts if earlier batches take all of request.Timeout.
func (t *insertThrottle) admitBatch(ctx context.Context, request *shard.AdmitRequest) error {
	select {
	case t.slot <- struct{}{}:
		wait.Sleep(ctx, t.getInterval(request.UnthrottledPartCount))
		<-t.slot
	case <-time.After(request.Timeout):
		return errcode.New(errcode.TooManyParts, "a partition has %d parts, and the insert was not admitted within %v: merges are behind the inserts",
			t.countUnmergedParts(), request.Timeout.Round(time.Millisecond))
	case <-ctx.Done():
	}
	return ctx.Err()
}
