package insertqueue

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Answer is what one replica says to the question who leads its group.
type Answer struct {
	Node string
	// Code is 0 for a leader that takes requests.
	Code        errcode.Code
	IsTransient bool
	// LacksOnlyReplica says that TableIsReadOnly is for an absent replica, and not for the registry.
	LacksOnlyReplica bool
	Rates            // Of a leader.
}

// Availability is the state of a group, as a node that is no replica of it sees that.
type Availability uint8

// The availabilities.
const (
	Available   Availability = iota // It has a leader, or is electing one.
	Unavailable                     // It lacks a quorum.
	Refusing                        // It waits for its registry or for an operator. Its inserts get that error, and are never queued.
)

// Assess judges a group by the answers that have arrived in time.
func Assess(answers []Answer) Availability {
	switch {
	case slices.ContainsFunc(answers, func(a Answer) bool { return a.Code == errcode.TableIsReadOnly && !a.IsTransient && !a.LacksOnlyReplica }):
		return Refusing
	case slices.ContainsFunc(answers, func(a Answer) bool { return a.Code == 0 }):
		return Available
	case len(answers) < 2 || slices.ContainsFunc(answers, func(a Answer) bool { return a.Code == errcode.TooFewLiveReplicas || a.LacksOnlyReplica }):
		return Unavailable
	}
	return Available
}

// A queued insert is written twice, so slowness is relative to the other shards: a cluster that is saturated everywhere queues nothing.
// journal/insert-queue.md has the measurements.
const (
	sampleCount, minSampleCount = 64, 16
	sampleLifetime              = 30 * time.Second
	// A shard is suspect if one insert has waited for minStall, or if the last streakLength took minSlowLatency, and either is
	// slowFactor times the median of the other shards.
	minStall       = time.Second
	minSlowLatency = 100 * time.Millisecond
	streakLength   = 4
	slowFactor     = 6
	// A wait is unusual from unusualWaitFactor times the median of the other shards, which needs minWaitSampleCount inserts.
	unusualWaitFactor, minWaitSampleCount = 3, 1
	// A suspect shard is slow if one connection to a usual shard saves connectionRateFactor times as many rows as all connections to it,
	// or if another shard has lately saved peakRateFactor times as many. The present rate of that shard follows the slowest.
	connectionRateFactor, peakRateFactor = 2, 8
	// A latency counts once for each latencyUnitBytes of its insert.
	latencyUnitBytes = 4 << 20
	// At most one in slowShardDivisor shards, and at least one, is bypassed for being slow.
	slowShardDivisor = 4
	// A slow shard is bypassed for minBypassTime, which grows up to maxBypassTime while it is found slow again within relapseTimeout.
	minBypassTime, maxBypassTime = 2 * time.Second, 32 * time.Second
	relapseTimeout               = 5 * time.Second
	bypassTimeFactor             = 8
)

type sample struct {
	shard         int
	latency       time.Duration
	endedAt       time.Time
	rowsPerSecond float64
}

// Latencies is the recent inserts of one class that one node has saved in their homes. The zero value has none.
type Latencies struct {
	samples   [sampleCount]sample
	nextIndex int
	// streaks has the last latencies of each shard while all of them reach minSlowLatency.
	streaks map[int][]time.Duration
}

func scaleLatency(latency time.Duration, sizeBytes int64) time.Duration {
	return time.Duration(float64(latency) / max(float64(sizeBytes)/latencyUnitBytes, 1))
}

// Record adds an insert that shard has saved. It reports whether the recent ones make that shard suspect.
func (l *Latencies) Record(now time.Time, shard int, latency time.Duration, sizeBytes int64, rowCount uint64) (isSuspect bool) {
	rowsPerSecond := float64(rowCount) / max(latency, 1).Seconds()
	latency = scaleLatency(latency, sizeBytes)
	l.samples[l.nextIndex], l.nextIndex = sample{shard, latency, now, rowsPerSecond}, (l.nextIndex+1)%sampleCount
	if latency < minSlowLatency {
		delete(l.streaks, shard)
		return false
	}
	if l.streaks == nil {
		l.streaks = map[int][]time.Duration{}
	}
	streak := append(l.streaks[shard], latency)
	streak = streak[max(len(streak)-streakLength, 0):]
	l.streaks[shard] = streak
	return len(streak) == streakLength && l.exceedsOthers(now, shard, slices.Min(streak))
}

// IsStalled reports whether an insert of sizeBytes that has waited for waitTime makes shard suspect.
func (l *Latencies) IsStalled(now time.Time, shard int, waitTime time.Duration, sizeBytes int64) bool {
	waitTime = scaleLatency(waitTime, sizeBytes)
	return waitTime >= minStall && l.exceedsOthers(now, shard, waitTime)
}

func (l *Latencies) exceedsOthers(now time.Time, shard int, latency time.Duration) bool {
	median := l.computeMedian(now, shard, minSampleCount, getLatency)
	return median > 0 && float64(latency) >= slowFactor*median
}

func getLatency(s sample) float64 { return float64(max(s.latency, 1)) }

// GetUnusualWait returns the wait for shard below which nothing needs a probe, or 0 without recent inserts. In a cluster that is
// busy everywhere, probes at a fixed time would accompany every insert, and add connections to all replicas of its shard.
func (l *Latencies) GetUnusualWait(now time.Time, shard int) time.Duration {
	return time.Duration(unusualWaitFactor * l.computeMedian(now, shard, minWaitSampleCount, getLatency))
}

// GetMinThroughput returns a rate in rows per second below which a suspect shard is slow.
//
// Loaders that send in order collect at the weakest shard of a saturated cluster, so its latency is always high. It saves as many
// rows as the others, and would have to take the queued ones too.
func (l *Latencies) GetMinThroughput(now time.Time, shard int) float64 {
	return l.computeMedian(now, shard, minSampleCount, func(s sample) float64 { return s.rowsPerSecond }) / connectionRateFactor
}

// IsSlow reports whether a suspect shard, whose replicas have given answers, is slow. otherAnswers are those of another shard.
func IsSlow(answers, otherAnswers []Answer, minThroughput float64) bool {
	for _, other := range otherAnswers {
		minThroughput = max(minThroughput, float64(other.PeakRowsPerSecond)/peakRateFactor)
	}
	return Assess(answers) == Available && !slices.ContainsFunc(answers, func(a Answer) bool { return float64(a.RowsPerSecond) >= minThroughput })
}

// computeMedian returns that of the shards other than excluded, or 0 if they have fewer than minCount recent inserts.
func (l *Latencies) computeMedian(now time.Time, excluded, minCount int, getValue func(sample) float64) float64 {
	values := make([]float64, 0, sampleCount)
	for _, s := range l.samples {
		if s.shard != 0 && s.shard != excluded && now.Sub(s.endedAt) < sampleLifetime {
			values = append(values, getValue(s))
		}
	}
	if len(values) < minCount {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Forget discards the streak of shard, whose bypass has ended.
func (l *Latencies) Forget(shard int) { delete(l.streaks, shard) }

// MayBypassSlowShard reports whether a node that bypasses bypassedCount shards of a table may add one that is only slow.
func MayBypassSlowShard(bypassedCount, shardCount int) bool {
	return bypassedCount < max(shardCount/slowShardDivisor, 1)
}

// GetBypassTime returns the least duration of the bypass of a slow shard, whose last one had previousTime and ended idleTime ago.
func GetBypassTime(previousTime, idleTime time.Duration) time.Duration {
	if idleTime > relapseTimeout {
		return minBypassTime
	}
	return min(max(bypassTimeFactor*previousTime, minBypassTime), maxBypassTime)
}
