package reservation

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// stoppedMergesFactor raises the part limit of a partition whose merges an operator has stopped.
	stoppedMergesFactor = 20
	// Above one in throttleDivisor of a partition's part limit, throttled reservations start one after another. The interval
	// grows with the part count, so the inserts settle at the rate of the merges for any number of writers.
	throttleDivisor     = 5
	maxThrottleInterval = 4 * time.Second // At the part limit.
	// A backfill has a sequence of its own, which slows down from backfillPercent of the limit, and reaches maxThrottleInterval where
	// the other begins. Live inserts therefore wait only if they outrun the merges by themselves.
	backfillPercent = 6
	// maxThrottleDelay is the Grant.Delay above which the writer has to ask again, so that its delay follows a recent part count.
	maxThrottleDelay = 3 * time.Second
	// The insert queue of a table in one shard takes two hours of 10 inserts a second, or seven hours of 50,000 rows a second.
	maxQueuedParts = 72_000
	maxQueuedBytes = 64 << 30
)

// PartLimit bounds the parts that wait for a merge in each partition.
type PartLimit struct {
	MaxPartCount int
	CountParts   func(partition string) (partCount int, areMergesStopped bool)
	// CountMergeDebt returns the part count of one partition whose merges are as far behind as those of the whole table.
	CountMergeDebt func() int
	// CountWaitingParts returns the part count that holds a backfill back.
	CountWaitingParts func(partition string) int
	Queued            manifest.Amount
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
	if manifest.IsRejectedPartition(partition) { // Those inserts are acknowledged, and leave the queue.
		return 0, nil
	}
	if manifest.IsQueuePartition(partition) {
		return 0, l.checkQueueSize()
	}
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

func (l PartLimit) checkQueueSize() *Refusal {
	if l.Queued.PartCount >= maxQueuedParts || l.Queued.SizeBytes >= maxQueuedBytes {
		return refuse(errcode.TooManyParts, "the insert queue has %d parts and %d MiB, and the limits are %d and %d",
			l.Queued.PartCount, l.Queued.SizeBytes>>20, maxQueuedParts, maxQueuedBytes>>20)
	}
	return nil
}

// getBackfillInterval returns the time that a batch of a backfill into partition reserves. It rises with the square of the excess,
// because the part count falls in steps of up to a hundred, and a steep start would stop and start the backfill at each.
func (l PartLimit) getBackfillInterval(partition string) time.Duration {
	_, areMergesStopped := l.CountParts(partition)
	startCount := l.MaxPartCount * backfillPercent / 100
	excess := float64(max(l.CountWaitingParts(partition), l.CountMergeDebt())-startCount) / float64(max(l.MaxPartCount/throttleDivisor-startCount, 1))
	if excess <= 0 || areMergesStopped {
		return 0
	}
	return time.Duration(float64(maxThrottleInterval) * min(excess*excess, 1))
}

// GetThrottleEnd returns the Shard.Elapsed until which inserts wait for the merges, or 0 if none has.
func (t *Tickets) GetThrottleEnd() time.Duration {
	return max(t.throttledUntil, t.backfillThrottledUntil)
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
		if request.IsBackfill {
			interval = max(interval, shard.getBackfillInterval(partition))
		}
		if interval > longestInterval {
			longestInterval, slowestPartition = interval, partition
		}
	}
	if longestInterval == 0 || !request.IsThrottled {
		return 0, nil
	}
	throttledUntil := &t.throttledUntil
	if request.IsBackfill {
		throttledUntil = &t.backfillThrottledUntil
	}
	if delay = max(*throttledUntil-shard.Elapsed, 0); delay > maxThrottleDelay {
		refusal = refuse(errcode.TooManyParts, "earlier inserts into partition %s wait for more than %v: merges are behind the inserts", slowestPartition, maxThrottleDelay)
		refusal.RetryDelay = delay - maxThrottleDelay/2
		return 0, refusal
	}
	*throttledUntil = shard.Elapsed + delay + longestInterval
	return delay, nil
}
