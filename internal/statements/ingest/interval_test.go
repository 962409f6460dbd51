package ingest

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

func TestBatchFollowsInterval(t *testing.T) {
	type batch struct {
		startTime   time.Duration
		insertCount int
	}
	const duration = 40 * time.Millisecond
	for name, test := range map[string]struct {
		queueTimes []time.Duration // Of inserts that all join at the start of the interval. A negative one is declined instead.
		expected   []batch
	}{
		"early inserts":   {[]time.Duration{time.Millisecond, 10 * time.Millisecond}, []batch{{duration, 2}}},
		"straggler":       {[]time.Duration{time.Millisecond, 55 * time.Millisecond}, []batch{{55 * time.Millisecond, 2}}},
		"stalled insert":  {[]time.Duration{time.Millisecond, time.Second}, []batch{{duration * 3 / 2, 1}, {time.Second, 1}}},
		"declined insert": {[]time.Duration{10 * time.Millisecond, -1}, []batch{{duration, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var batches []batch
				startTime, bulkLane := time.Now(), &lane{isBulk: true, maxBatchBytes: 1 << 20}
				c := &combiner{
					maxRunningCount: 4, queues: map[queueKey]*queue{}, intervals: map[intervalKey]*intervalState{},
					saveBatch: func(requests []*commitRequest) {
						batches = append(batches, batch{time.Since(startTime), len(requests)})
					},
				}
				var inserts sync.WaitGroup
				for _, queueTime := range test.queueTimes {
					member, leave := c.joinInterval("table", Interval{ID: 1, Duration: duration, RemainingTime: duration})
					inserts.Go(func() {
						defer leave()
						if time.Sleep(queueTime); queueTime >= 0 {
							c.submit(&commitRequest{ctx: t.Context(), Request: insertid.Request{Table: &schema.Table{}}, lane: bulkLane, interval: member})
						}
					})
				}
				inserts.Wait()
				if !slices.Equal(batches, test.expected) || len(c.intervals) > 0 {
					t.Errorf("batches %v and %d remaining intervals, expected %v and none", batches, len(c.intervals), test.expected)
				}
			})
		})
	}
}
