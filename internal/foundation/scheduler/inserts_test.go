package scheduler

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type producer struct {
	clientCount     int
	sizeBytes       int64
	latency, pause  time.Duration
	keepsConnection bool
	expected        Class
}

// countMisclassified sends inserts for 10 s, and judges those after the first 5.
func (p producer) countMisclassified(classifier *Classifier) int64 {
	var count atomic.Int64
	var clients sync.WaitGroup
	for range p.clientCount {
		clients.Go(func() {
			connection := &Connection{}
			for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(p.pause) {
				if !p.keepsConnection {
					connection = &Connection{}
				}
				class, finish := classifier.BeginInsert(connection, p.sizeBytes)
				if class != p.expected && time.Since(startTime) > 5*time.Second {
					count.Add(1)
				}
				time.Sleep(p.latency)
				finish()
			}
		})
	}
	clients.Wait()
	return count.Load()
}

func TestClassifierSeparatesBackfillFromLiveInserts(t *testing.T) {
	const ms = time.Millisecond
	live := producer{clientCount: 1, sizeBytes: 345_000, latency: 40 * ms, pause: 60 * ms, keepsConnection: true, expected: Live}
	for name, other := range map[string]producer{
		"through a load balancer": {clientCount: 10, sizeBytes: 690_000, latency: 100 * ms, expected: Bulk},
		"held back by merges":     {clientCount: 10, sizeBytes: 690_000, latency: 2000 * ms, expected: Bulk},
		"smaller batches":         {clientCount: 32, sizeBytes: 70_000, latency: 50 * ms, expected: Bulk},
		"equal batches":           {clientCount: 32, sizeBytes: 345_000, latency: 100 * ms, keepsConnection: true, expected: Bulk},
		"one connection":          {clientCount: 1, sizeBytes: 690_000, latency: 30 * ms, keepsConnection: true, expected: Bulk},
		"rare large inserts":      {clientCount: 1, sizeBytes: 16 << 20, latency: 500 * ms, pause: 3000 * ms, expected: Bulk},
		"largest size class":      {clientCount: 1, sizeBytes: MaxLiveBytes, latency: 500 * ms, expected: Bulk},
		"many small producers":    {clientCount: 500, sizeBytes: 1, latency: 20 * ms, pause: 1000 * ms, expected: Live},
	} {
		synctest.Test(t, func(t *testing.T) {
			var classifier Classifier
			var producers sync.WaitGroup
			for _, p := range []producer{live, other} {
				producers.Go(func() {
					if count := p.countMisclassified(&classifier); count > 0 {
						t.Errorf("%s: %d inserts of %+v got another class", name, count, p)
					}
				})
			}
			producers.Wait()
		})
	}
}
