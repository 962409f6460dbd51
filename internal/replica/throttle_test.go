package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestInsertRateFollowsPartCountAndNotWriterCount(t *testing.T) {
	const unthrottledPartCount = 300
	request := &shard.AdmitRequest{Timeout: 995 * time.Millisecond, UnthrottledPartCount: unthrottledPartCount}
	for _, c := range []struct{ partCount, writerCount, expected int }{
		{unthrottledPartCount, 500, 500},
		{unthrottledPartCount + 100, 500, 100},
		{unthrottledPartCount + 1000, 500, 10},
		{unthrottledPartCount + 1000, 20, 10},
		{100_000, 20, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle := newInsertThrottle(func() int { return c.partCount })
			var admittedCount atomic.Int64
			var writers sync.WaitGroup
			for range c.writerCount {
				writers.Go(func() {
					if err := throttle.admitBatch(t.Context(), request); err == nil {
						admittedCount.Add(1)
					} else if !errcode.Is(err, errcode.TooManyParts) {
						t.Errorf("admitBatch returned %v, expected TooManyParts", err)
					}
				})
			}
			writers.Wait()
			if actual := int(admittedCount.Load()); actual != c.expected {
				t.Errorf("%d parts: %d of %d batches were admitted, expected %d", c.partCount, actual, c.writerCount, c.expected)
			}
		})
	}
}
