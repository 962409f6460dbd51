package reservation

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// stoppedMergesFactor raises the part limit of a partition whose merges an operator has stopped.
	stoppedMergesFactor = 20
	// Above one in throttleDivisor of a partition's part limit, throttled reservations start one after another. The interval
	// grows with the part count, so the inserts settle at the rate of the merges for any number of writers.
	throttleDivisor     = 5
	maxThrottleInterval = 4 * time.Second // At the part limit.
	// maxThrottleDelay is the Grant.Delay above which a reservation is refused.
	maxThrottleDelay = 3 * time.Second
)

// PartLimit bounds the parts that wait for a merge in each partition.
type PartLimit struct {
	MaxPartCount int
	CountParts   func(partition string) (partCount int, areMergesStopped bool)
	// CountMergeDebt returns the part count of one partition whose merges are as far behind as those of the whole table.
	CountMergeDebt func() int
}

// CheckMergeDebt refuses every insert into a table that is at its part limit.
func (l PartLimit) CheckMergeDebt() *Refusal {
	if l.CountMergeDebt() >= l.MaxPartCount {
		return refuse(errcode.TooManyParts, "the table has too many unmerged parts in all partitions together: merges are behind the inserts")
	}
	return nil
}

// CheckPartCount refuses a partition at its part limit. interval is the time that a throttled insert into it reserves.
func (l PartLimit) CheckPartCount(partition string) (interval time.Duration, refusal *Refusal) {
	limit := l.MaxPartCount
	partCount, areMergesStopped := l.CountParts(partition)
	if areMergesStopped {
		limit *= stoppedMergesFactor
	}
	unthrottledCount := limit / throttleDivisor
	if partCount >= limit {
		return 0, refuse(errcode.TooManyParts, "partition %s has %d parts, and the limit is %d: merges are behind the inserts", partition, partCount, limit)
	}
	if refusal := l.CheckMergeDebt(); refusal != nil {
		return 0, refusal
	}
	if partCount = max(partCount, l.CountMergeDebt()); partCount <= unthrottledCount || areMergesStopped {
		return 0, nil
	}
	return maxThrottleInterval * time.Duration(partCount-unthrottledCount) / time.Duration(limit-unthrottledCount), nil
}

// admitParts returns how long the writer of request has to wait before it builds its parts.
func (t *Tickets) admitParts(shard Shard, request *Request) (delay time.Duration, refusal *Refusal) {
	var longestInterval time.Duration
	var slowestPartition string
	for _, partition := range request.Partitions {
		interval, refusal := shard.CheckPartCount(partition)
		if refusal != nil {
			return 0, refusal
		}
		if interval > longestInterval {
			longestInterval, slowestPartition = interval, partition
		}
	}
	if longestInterval == 0 || !request.IsThrottled {
		return 0, nil
	}
	if delay = max(t.throttledUntil-shard.Elapsed, 0); delay > maxThrottleDelay {
		return 0, refuse(errcode.TooManyParts, "partition %s has more than %d parts, and earlier inserts wait for more than %v: merges are behind the inserts",
			slowestPartition, shard.MaxPartCount/throttleDivisor, maxThrottleDelay)
	}
	t.throttledUntil = shard.Elapsed + delay + longestInterval
	return delay, nil
}
