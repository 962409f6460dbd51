package insertqueue

import "time"

const (
	bucketCount, bucketDuration = 8, 125 * time.Millisecond
	// A peak counts for one to two peakDuration.
	peakDuration = 20 * time.Second
	// throttleMemory is how long a leader counts as throttling after its last delay.
	throttleMemory = 5 * time.Second
)

// Rates has the rows of the last second, and of the best recent second.
type Rates struct {
	_                                struct{} `cbor:",toarray"`
	RowsPerSecond, PeakRowsPerSecond uint64
}

// bucket has a value for the interval with a number.
type bucket struct {
	number int64
	value  uint64
}

// selectBucket returns the element of ring for number, which it resets if that was for another interval.
func selectBucket(ring []bucket, number int64) *bucket {
	selected := &ring[number%int64(len(ring))]
	if selected.number != number {
		*selected = bucket{number: number}
	}
	return selected
}

// Throughput counts the rows that clients have committed at a leader. It omits deliveries, which cost the shard far less.
type Throughput struct {
	rowCounts [bucketCount]bucket
	peaks     [2]bucket
}

// Add takes the time of a monotonic clock.
func (t *Throughput) Add(now time.Duration, rowCount uint64) {
	selectBucket(t.rowCounts[:], int64(now/bucketDuration)).value += rowCount
	peak := selectBucket(t.peaks[:], int64(now/peakDuration))
	peak.value = max(peak.value, t.GetRates(now).RowsPerSecond)
}

// Report returns the rates of a leader that has delayed inserts for its merges until throttleEnd, which is 0 if it has not.
// Such a leader pauses on purpose, and deliveries would only add parts. So it is judged by its peak.
func (t *Throughput) Report(now, throttleEnd time.Duration) Rates {
	rates := t.GetRates(now)
	if throttleEnd > 0 && now < throttleEnd+throttleMemory {
		rates.RowsPerSecond = rates.PeakRowsPerSecond
	}
	return rates
}

// GetRates takes the clock of Add.
func (t *Throughput) GetRates(now time.Duration) (rates Rates) {
	for _, b := range t.rowCounts {
		if int64(now/bucketDuration)-b.number < bucketCount {
			rates.RowsPerSecond += b.value
		}
	}
	for _, b := range t.peaks {
		if int64(now/peakDuration)-b.number < int64(len(t.peaks)) {
			rates.PeakRowsPerSecond = max(rates.PeakRowsPerSecond, b.value)
		}
	}
	return rates
}
