package drill

import (
	"maps"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Traffic counts the requests of one second, or of several. An outcome counts in the second in which it occurs.
// A latency counts in the second from which it is measured, so a request that outlasts a stage still belongs to it.
type Traffic struct {
	LiveRows          int64               `json:"live_rows"` // Newly acknowledged.
	LiveInsertLatency LatencyDistribution `json:"live_insert_latency,omitzero"`
	// InsertErrors counts the failed insert attempts by the name of the error code.
	InsertErrors map[string]int64 `json:"insert_errors,omitempty"`
	// LeaderChanges counts the epochs that the leaders of all tables have started, in the second of the sample that shows them.
	LeaderChanges int64        `json:"leader_changes"`
	Queries       QueryTraffic `json:"campaign_queries,omitzero"`
}

// QueryTraffic counts campaign queries. Each attempt is answered, refused or in Errors.
type QueryTraffic struct {
	OfferedCount  int64            `json:"offered"` // First attempts.
	AttemptCount  int64            `json:"attempts"`
	AnsweredCount int64            `json:"answered"`
	RefusedCount  int64            `json:"refused"` // Attempts with code 202.
	Errors        map[string]int64 `json:"errors,omitempty"`
	// UnsentCount has the queries beyond maxOutstandingQueries. UnansweredCount has those, and the queries whose last attempt
	// has failed. Both count in the scheduled second.
	UnsentCount     int64 `json:"unsent"`
	UnansweredCount int64 `json:"unanswered"`
	// AnswerLatency counts from the scheduled time, and RefusalLatency from the start of the attempt.
	AnswerLatency  LatencyDistribution `json:"answer_latency,omitzero"`
	RefusalLatency LatencyDistribution `json:"refusal_latency,omitzero"`
}

// LatencyDistribution is a histogram, whose size does not grow with the rate of requests.
type LatencyDistribution struct {
	// MedianMilliseconds and P99Milliseconds are set by computePercentiles.
	MedianMilliseconds float64 `json:"median_ms"`
	P99Milliseconds    float64 `json:"p99_ms"`
	// Counts has the keys of roundUpMicroseconds.
	Counts map[int64]int64 `json:"counts_by_microseconds,omitempty"`
}

// roundUpMicroseconds returns the microseconds of latency, rounded up to two significant digits.
func roundUpMicroseconds(latency time.Duration) int64 {
	microseconds, unit := max(latency.Microseconds(), 0), int64(1)
	for microseconds > 100*unit {
		unit *= 10
	}
	return (microseconds + unit - 1) / unit * unit
}

func addCount[K comparable](counts *map[K]int64, key K, count int64) {
	if *counts == nil {
		*counts = map[K]int64{}
	}
	(*counts)[key] += count
}

func addCounts[K comparable](counts *map[K]int64, other map[K]int64) {
	for key, count := range other {
		addCount(counts, key, count)
	}
}

func (d *LatencyDistribution) addLatency(latency time.Duration) {
	addCount(&d.Counts, roundUpMicroseconds(latency), 1)
}

// computeMilliseconds is computeQuantile for the distribution.
func (d *LatencyDistribution) computeMilliseconds(level float64) float64 {
	var totalCount int64
	for _, count := range d.Counts {
		totalCount += count
	}
	rank := int64(math.Ceil(level * float64(totalCount)))
	for _, microseconds := range slices.Sorted(maps.Keys(d.Counts)) {
		if rank -= d.Counts[microseconds]; rank <= 0 {
			return float64(microseconds) / 1000
		}
	}
	return 0
}

func (t *Traffic) listDistributions() []*LatencyDistribution {
	return []*LatencyDistribution{&t.LiveInsertLatency, &t.Queries.AnswerLatency, &t.Queries.RefusalLatency}
}

func (t *Traffic) computePercentiles() {
	for _, distribution := range t.listDistributions() {
		distribution.MedianMilliseconds, distribution.P99Milliseconds = distribution.computeMilliseconds(0.5), distribution.computeMilliseconds(0.99)
	}
}

func (t *Traffic) add(other Traffic) {
	t.LiveRows += other.LiveRows
	t.LeaderChanges += other.LeaderChanges
	addCounts(&t.InsertErrors, other.InsertErrors)
	t.Queries.OfferedCount += other.Queries.OfferedCount
	t.Queries.AttemptCount += other.Queries.AttemptCount
	t.Queries.AnsweredCount += other.Queries.AnsweredCount
	t.Queries.RefusedCount += other.Queries.RefusedCount
	t.Queries.UnsentCount += other.Queries.UnsentCount
	t.Queries.UnansweredCount += other.Queries.UnansweredCount
	addCounts(&t.Queries.Errors, other.Queries.Errors)
	for index, distribution := range other.listDistributions() {
		addCounts(&t.listDistributions()[index].Counts, distribution.Counts)
	}
}

func (r *reporter) recordLiveInsert(scheduledTime time.Time, rowCount int) {
	now := time.Now()
	r.updateSample(now, func(sample *Sample) { sample.LiveRows += int64(rowCount) })
	r.updateSample(scheduledTime, func(sample *Sample) { sample.LiveInsertLatency.addLatency(now.Sub(scheduledTime)) })
}

func (r *reporter) recordFailedQuery(attemptStart time.Time, err error) {
	now := time.Now()
	if errcode.Is(err, errcode.TooManySimultaneousQueries) {
		r.updateSample(now, func(sample *Sample) { sample.Queries.RefusedCount++ })
		r.updateSample(attemptStart, func(sample *Sample) { sample.Queries.RefusalLatency.addLatency(now.Sub(attemptStart)) })
		return
	}
	name := getErrorName(err)
	r.updateSample(now, func(sample *Sample) { addCount(&sample.Queries.Errors, name, 1) })
	r.warnOnce(name, "the first campaign query with %s: %.300v", name, err)
}

func (r *reporter) recordQueryOutcome(scheduledTime time.Time, isAnswered bool) {
	now := time.Now()
	if !isAnswered {
		r.updateSample(scheduledTime, func(sample *Sample) { sample.Queries.UnansweredCount++ })
		return
	}
	r.updateSample(now, func(sample *Sample) { sample.Queries.AnsweredCount++ })
	r.updateSample(scheduledTime, func(sample *Sample) { sample.Queries.AnswerLatency.addLatency(now.Sub(scheduledTime)) })
}
