package etcdstore

import (
	"testing"
	"time"
)

func TestOnlySharedBatchesDelayTheNext(t *testing.T) {
	startTime := time.Unix(1_800_000_000, int64(3*time.Millisecond))
	for _, c := range []struct {
		requestCount                       int
		elapsedMillis, expectedDelayMillis int
	}{{1, 2, 0}, {2, 2, 10}, {2, 30, 0}, {3, 2, 15}, {3, 116, 1}, {3, 200, 0}} {
		b := batch{requests: make([]request, c.requestCount)}
		b.recordStart(startTime)
		if delay := b.getNextDelay(startTime.Add(time.Duration(c.elapsedMillis) * time.Millisecond)); delay != time.Duration(c.expectedDelayMillis)*time.Millisecond {
			t.Errorf("%d ms after a batch of %d: delay %v, expected %d ms", c.elapsedMillis, c.requestCount, delay, c.expectedDelayMillis)
		}
	}
}
