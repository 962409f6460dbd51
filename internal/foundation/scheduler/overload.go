package scheduler

import (
	"math"
	"time"
)

// Each query has a random priority with the exponential distribution, and is refused if that is below the threshold of a node that it needs.
// The threshold rises linearly with the length of the queue, so the share of admitted queries falls exponentially. The queue itself
// integrates the difference between arrivals and starts: the loop settles within responseTime at any degree of overload, and
// has no state that could outlast the queue. journal/query-overload.md has the measurements.

const (
	// A queue is tolerated if it starts its last query within toleratedDelay, or has up to toleratedCount queries and does so within
	// toleratedCountDelay, or has up to minToleratedCount and no timeouts of clients. Clients that wait for each result are so slowed, but not refused.
	toleratedDelay, toleratedCountDelay = 250 * time.Millisecond, 2 * time.Second
	toleratedCount, minToleratedCount   = 64, 8
	// A further burstCount queries are tolerated for burstPeriod, if the queue has been tolerable for burstInterval before.
	// More are a flood, in which only toleratedDelay and floodToleratedCount apply.
	floodToleratedCount                    = 2
	burstCount, burstPeriod, burstInterval = 192, time.Second, 2 * time.Second
	// The threshold rises by 1 for each responseTime of further delay, and for no fewer than minResponseCount queries.
	responseTime, minResponseCount = 400 * time.Millisecond, 1.5
	// An arrival stands for at most maxArrivalWeight queries, and a refusal for maxRefusalWeight, so that a few do not turn a burst into a flood.
	maxArrivalWeight, maxRefusalWeight = 16, 4
	// maxThreshold admits one query in 3,000.
	maxThreshold = 8
	// evictionMargin keeps the random variation of a short queue from evicting queries.
	evictionMargin = 8
)

// overloadDetector is guarded by Scheduler.mutex.
type overloadDetector struct {
	// startInterval is the moving average of the time between two starts while queries wait. intervalStartTime begins the present one.
	startInterval     time.Duration
	intervalStartTime time.Time
	hasQueue          bool // A query has waited throughout the present interval.
	// The queue has been intolerable at these times, and not for burstInterval before the first.
	firstExcessTime, lastExcessTime time.Time
	hasExcess                       bool // It is so now.
	// offeredCount estimates the queries that clients have sent meanwhile, including the refused ones.
	offeredCount float64
	threshold    float64
	refusalTime  time.Time // See ReportRefusal.
}

func (d *overloadDetector) recordArrival(now time.Time, waitingCount int) {
	if waitingCount == 0 {
		d.intervalStartTime, d.hasQueue = now, false
	} else if d.hasExcess {
		d.offeredCount += min(math.Exp(d.threshold), maxArrivalWeight)
	}
}

func (d *overloadDetector) recordStart(now time.Time, hasQueue bool) {
	if interval := now.Sub(d.intervalStartTime); d.hasQueue || interval > 0 {
		d.startInterval += (interval - d.startInterval) / averageLength
	}
	d.intervalStartTime, d.hasQueue = now, hasQueue
}

func (d *overloadDetector) isFlood() bool { return d.offeredCount > burstCount }

// estimateStartInterval also asks the budget, because the average is still that of its burst when the queue begins to grow.
func (s *Scheduler) estimateStartInterval(now time.Time) time.Duration {
	return max(s.overload.startInterval, now.Sub(s.overload.intervalStartTime)/averageLength, s.budget.getStartInterval(), 10*time.Microsecond)
}

// update returns how many of the waiting queries must be refused. That is 0 unless a flood has filled the queue before the coordinators
// knew the threshold, or the rate of starts has fallen. Those queries would keep the threshold at its maximum long after the flood.
func (d *overloadDetector) update(now time.Time, waitingCount int, interval time.Duration, hasTimeouts bool) (evictionCount int) {
	if d.threshold = 0; now.Sub(d.lastExcessTime) > burstInterval {
		d.firstExcessTime, d.offeredCount = now, 0
	}
	countStarts := func(period time.Duration) float64 { return float64(period) / float64(interval) }
	isFlood, limit := d.isFlood(), max(countStarts(toleratedDelay), floodToleratedCount)
	if !isFlood {
		limit = max(limit, min(toleratedCount, countStarts(toleratedCountDelay)))
	}
	if !isFlood && !hasTimeouts {
		limit = max(limit, minToleratedCount)
	}
	excessCount, responseCount := float64(waitingCount)-limit, max(countStarts(responseTime), minResponseCount)
	if d.hasExcess = excessCount > 0; !d.hasExcess {
		return 0
	}
	if d.lastExcessTime = now; isFlood && excessCount > maxThreshold*responseCount+evictionMargin {
		evictionCount = int(excessCount - maxThreshold/2*responseCount)
	}
	if isFlood || now.Sub(d.firstExcessTime) > burstPeriod {
		d.threshold = min((excessCount-float64(evictionCount))/responseCount, maxThreshold)
	}
	return evictionCount
}

// ReportRefusal is called when this node refuses a statement for a cluster of shardCount shards. The highest threshold leaves hardly any
// arrivals by which a flood could be told from a burst. The other coordinators probably refuse as many, but that is not certain.
func (s *Scheduler) ReportRefusal(shardCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.overload.refusalTime = time.Now(); s.overload.hasExcess {
		s.overload.offeredCount += float64(min(shardCount, maxRefusalWeight))
	}
}

// GetQueueDelay returns an estimate of the time until the last waiting query starts.
func (s *Scheduler) GetQueueDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Duration(len(s.queries.waiting)) * s.estimateStartInterval(time.Now())
}

// GetThreshold returns the least priority that a new query needs on this node. It is 0 without overload.
func (s *Scheduler) GetThreshold() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.overload.threshold
}
