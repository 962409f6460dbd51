package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// Above one in throttleDivisor of a partition's part limit, throttled reservations start one after another. The interval
	// grows with the part count, so the inserts settle at the rate of the merges for any number of writers.
	throttleDivisor     = 5
	maxThrottleInterval = 4 * time.Second // At the part limit.
	// maxThrottleDelay is the Reply.Delay above which a reservation is refused.
	maxThrottleDelay = 3 * time.Second
)

// checkPartCount refuses a partition at its part limit. interval is the time that a throttled insert into it reserves.
func (g *Group) checkPartCount(partition string) (interval time.Duration, refusal Reply) {
	limit := g.config.Limits.MaxPartsInPartition
	if g.areMergesStopped(partition) {
		limit *= stoppedMergesFactor
	}
	partCount, unthrottledCount := g.inventory.CountMergeable(g.manifest, partition), limit/throttleDivisor
	if partCount >= limit {
		return 0, refuse(errcode.TooManyParts, "partition %s has %d parts, and the limit is %d: merges are behind the inserts", partition, partCount, limit)
	}
	if partCount <= unthrottledCount || g.areMergesStopped(partition) {
		return 0, Reply{}
	}
	return maxThrottleInterval * time.Duration(partCount-unthrottledCount) / time.Duration(limit-unthrottledCount), Reply{}
}

// admitParts returns how long the writer of request has to wait before it builds its parts.
func (g *Group) admitParts(request *Reserve) (delay time.Duration, refusal Reply) {
	var longestInterval time.Duration
	var slowestPartition string
	for _, partition := range request.Partitions {
		interval, refusal := g.checkPartCount(partition)
		if refusal.Outcome != Done {
			return 0, refusal
		}
		if interval > longestInterval {
			longestInterval, slowestPartition = interval, partition
		}
	}
	if longestInterval == 0 || !request.IsThrottled {
		return 0, Reply{}
	}
	r := &g.leadership.reservations
	if delay = max(r.throttledUntil-g.clock.Elapsed, 0); delay > maxThrottleDelay {
		return 0, refuse(errcode.TooManyParts, "partition %s has more than %d parts, and earlier inserts wait for more than %v: merges are behind the inserts",
			slowestPartition, g.config.Limits.MaxPartsInPartition/throttleDivisor, maxThrottleDelay)
	}
	r.throttledUntil = g.clock.Elapsed + delay + longestInterval
	return delay, Reply{}
}
