package drill

import "time"

// FaultRates compares the rate of acknowledged rows, live ones included, in a fault with the healthy rate.
// Of several faults with an end time, it describes the one with the lowest rate.
type FaultRates struct {
	// FaultSeconds is the number of whole seconds that FaultRowsPerSecond covers.
	FaultSeconds         int64   `json:"fault_seconds"`
	FaultRowsPerSecond   float64 `json:"fault_rows_per_second"`
	HealthyRowsPerSecond float64 `json:"healthy_rows_per_second"`
	FaultRateRatio       float64 `json:"fault_rate_ratio"`
}

// secondRange is the Unix times in [start, end).
type secondRange struct{ start, end int64 }

func (r secondRange) intersect(start, end int64) secondRange {
	return secondRange{max(r.start, start), min(r.end, end)}
}

func (r secondRange) contains(unixTime int64) bool { return r.start <= unixTime && unixTime < r.end }

func (r secondRange) countSeconds() int64 { return max(r.end-r.start, 0) }

func (r secondRange) computeRowRate(series []Sample) float64 {
	var rowCount int64
	for _, sample := range series {
		if r.contains(sample.UnixTime) {
			rowCount += sample.Rows
		}
	}
	return divide(float64(rowCount), float64(r.countSeconds()))
}

// findFullDrain returns the whole seconds in which over a tenth of the backlog remains. Later, some connections
// have finished their share, and the clients limit the rate.
func findFullDrain(series []Sample) secondRange {
	var drain secondRange
	var peakRows int64
	for _, sample := range series {
		if peakRows == 0 {
			drain.start = sample.UnixTime + 1
		}
		peakRows = max(peakRows, sample.BacklogRows)
		if sample.BacklogRows > peakRows/10 {
			drain.end = sample.UnixTime + 1
		}
	}
	return drain
}

func roundUpToSecond(t time.Time) int64 { return t.Add(time.Second - time.Nanosecond).Unix() }

// findResumedDrain returns the part of findFullDrain after the last shard has resumed.
func findResumedDrain(report *Report) secondRange {
	drain := findFullDrain(report.Series)
	for _, event := range report.Timeline {
		if event.Kind == EventResume {
			drain.start = max(drain.start, roundUpToSecond(event.Time))
		}
	}
	return drain
}

// computeFaultRates takes the healthy rate from when the last shard has resumed until the next fault.
func computeFaultRates(report *Report) FaultRates {
	drain := findFullDrain(report.Series)
	healthy := findResumedDrain(report)
	var rates FaultRates
	for _, event := range report.Timeline {
		if event.Kind != EventFault {
			continue
		}
		if event.Time.Unix() > healthy.start {
			healthy.end = min(healthy.end, event.Time.Unix())
		} else {
			healthy.start = max(healthy.start, roundUpToSecond(event.EndTime))
		}
		window := drain.intersect(roundUpToSecond(event.Time), event.EndTime.Unix())
		rate := window.computeRowRate(report.Series)
		if window.countSeconds() > 0 && (rates.FaultSeconds == 0 || rate < rates.FaultRowsPerSecond) {
			rates.FaultSeconds, rates.FaultRowsPerSecond = window.countSeconds(), rate
		}
	}
	rates.HealthyRowsPerSecond = healthy.computeRowRate(report.Series)
	rates.FaultRateRatio = divide(rates.FaultRowsPerSecond, rates.HealthyRowsPerSecond)
	return rates
}
