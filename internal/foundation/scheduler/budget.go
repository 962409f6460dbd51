package scheduler

import (
	"math"
	"time"
)

// The weights divide only slot time, and only among the classes that wait. But most of the cost of a small query is outside the slots,
// and a backfill that waits for the network loses throughput to queries without ever waiting for a slot. So the starts of
// queries are also limited by a token bucket of CPU time, which refills at a share of the cores.

const (
	// The share falls from 1 to backfillQueryShare as backfills rise to fullBackfillLoad of the slots.
	backfillQueryShare, fullBackfillLoad = 0.2, 0.1
	// Below minBackfillLoad the share is idleQueryShare. It exceeds 1, so that a high estimate of the costs leaves no core idle.
	minBackfillLoad, idleQueryShare = 0.02, 2.0
	// liveLoadFactor is the part of the slot time of Live that counts as that of a backfill. One that queries have slowed is no longer recognized.
	liveLoadFactor = 0.3
	// receivedByteTime estimates the CPU time for a byte of a new part that another replica has built.
	receivedByteTime = 6 * time.Nanosecond
	// backfillPeriod is the time constant of the moving average of the backfills' slot time.
	backfillPeriod = 2 * time.Second
	// burstTimePerSlot is the capacity of the bucket.
	burstTimePerSlot = time.Second
	// maxCostPerSlot bounds the cost of one query, so that a long one does not delay the start of others.
	maxCostPerSlot = 50 * time.Millisecond
	// A second bucket, with totalFactor times the rate and the capacity, counts the whole cost. While it is empty, long queries have a low
	// weight and few slots. The factor spares the dashboards that run beside every backfill.
	totalFactor = 2
	// Cores that other threads or processes saturate show as a late timer. Each query then pays at least for wakeupsPerQuery times the
	// lateness above toleratedWakeupDelay, as if it held a slot for that long. With fewer than wakeupQueryCount other queries it pays
	// less, because so few cannot be the cause.
	wakeupQueryCount                      = 4
	toleratedWakeupDelay, wakeupsPerQuery = 2 * time.Millisecond, 16
	// maxWakeupSample limits the effect of a pause of the process.
	maxWakeupSample = 25 * time.Millisecond
	// averageLength is the inverse of the weight of a sample in a moving average. That of the wakeup delay has to follow a flood at once.
	averageLength, wakeupAverageLength = 16, 4
)

// budget is guarded by Scheduler.mutex.
type budget struct {
	slotCount      int
	updateTime     time.Time
	share          float64
	extraShare     float64 // The part of share that idle cores allow. See idle.go.
	idleSampleTime time.Time
	debt           time.Duration // The tokens that the bucket lacks.
	totalDebt      time.Duration // The same for the second bucket.
	backfillTime   time.Duration // Slot time of inserts, which decays with backfillPeriod.
	meanCost       time.Duration // Of a query.
	wakeupDelay    time.Duration // A moving average.
	overheadTime   time.Duration // The sum of AddOverhead.
}

func (b *budget) refill(now time.Time) {
	elapsed := now.Sub(b.updateTime)
	if elapsed >= 0 && elapsed < time.Millisecond {
		return
	}
	b.updateTime, elapsed = now, min(elapsed.Abs(), time.Hour)
	tokens := time.Duration(float64(elapsed) * b.share * float64(b.slotCount))
	b.debt, b.totalDebt = max(b.debt-tokens, 0), max(b.totalDebt-totalFactor*tokens, 0)
	b.backfillTime = time.Duration(float64(b.backfillTime) * math.Exp(-elapsed.Seconds()/backfillPeriod.Seconds()))
	b.share = idleQueryShare
	if load := b.backfillTime.Seconds() / backfillPeriod.Seconds() / float64(b.slotCount); load >= minBackfillLoad {
		b.share = min(1-(1-backfillQueryShare)*min(load/fullBackfillLoad, 1)+b.extraShare, 1)
	}
}

func (b *budget) isExhausted() bool { return b.debt > burstTimePerSlot*time.Duration(b.slotCount) }

// getStartInterval returns the mean time between starts that the budget allows, or 0 while it has a burst left.
func (b *budget) getStartInterval() time.Duration {
	if !b.isExhausted() {
		return 0
	}
	return time.Duration(float64(b.meanCost) / b.share / float64(b.slotCount))
}

// areLongQueriesLimited reports whether the work above maxCostPerSlot has lasted too long beside inserts.
func (b *budget) areLongQueriesLimited() bool {
	return b.share < 1 && b.totalDebt > totalFactor*burstTimePerSlot*time.Duration(b.slotCount)
}

// prepay charges the mean cost at the start. Otherwise all waiting queries would start before the first had used a slot.
func (b *budget) prepay(query *queryState, otherCount int) {
	wakeupTime := wakeupsPerQuery * max(b.wakeupDelay-toleratedWakeupDelay, 0) * time.Duration(min(otherCount, wakeupQueryCount)) / wakeupQueryCount
	query.prepaidCost, query.wakeupCost = b.meanCost, time.Duration(b.share*float64(wakeupTime))
	b.debt += b.meanCost
	b.charge(query, 0)
}

func (b *budget) charge(query *queryState, cpuTime time.Duration) {
	query.cpuTime += cpuTime
	b.totalDebt = min(b.totalDebt+cpuTime, (totalFactor+1)*burstTimePerSlot*time.Duration(b.slotCount))
	maxCost := time.Duration(max(b.share, 1) * float64(maxCostPerSlot) * float64(b.slotCount))
	cost := max(min(max(query.cpuTime, query.wakeupCost), maxCost)-query.cost, 0)
	paid := min(cost, query.prepaidCost)
	query.cost, query.prepaidCost, b.debt = query.cost+cost, query.prepaidCost-paid, b.debt+cost-paid
}

func (b *budget) settle(query *queryState) {
	b.debt, query.prepaidCost = max(b.debt-query.prepaidCost, 0), 0
	b.meanCost += (query.cost - b.meanCost) / averageLength
}

func (b *budget) recordWakeupDelay(delay time.Duration) {
	b.wakeupDelay += (min(max(delay, 0), maxWakeupSample) - b.wakeupDelay) / wakeupAverageLength
}

// AddOverhead charges a query for CPU time that it uses outside the slots, such as that of its messages.
func (t *Task) AddOverhead(cost time.Duration) {
	if t.query != nil {
		s := t.scheduler
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.budget.overheadTime += cost
		s.budget.charge(t.query, cost)
	}
}

// ReportReceivedPart lowers the share of queries on a replica that builds no parts itself, as the slowest of a shard does.
func (s *Scheduler) ReportReceivedPart(sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.refill(time.Now())
	s.budget.backfillTime += time.Duration(sizeBytes) * receivedByteTime
}
