package drill

import (
	"math"
	"slices"
)

// Figures holds the headline numbers. A time or a count "per shard" is that of the worst shard.
// A figure that the run did not measure is 0.
type Figures struct {
	TimeToCurrentSeconds         float64 `json:"time_to_current_seconds"`
	MedianTimeToCurrentSeconds   float64 `json:"time_to_current_median_seconds"`
	WritesResumeSeconds          float64 `json:"writes_resume_seconds"`
	RestoreSeconds               float64 `json:"restore_seconds"`
	RegistryTransactionsPerShard int64   `json:"registry_transactions_per_shard"`
	RegistryBytesPerShard        int64   `json:"registry_bytes_per_shard"`
	FetchedBytes                 int64   `json:"fetched_bytes"`
	LackedBytes                  int64   `json:"lacked_bytes"`
	FetchedPerLackedByte         float64 `json:"fetched_per_lacked_byte,omitempty"`
	DrainRowsPerSecond           float64 `json:"drain_rows_per_second"`
	CPUSecondsPerMillionRows     float64 `json:"cpu_seconds_per_million_rows"`
	StoredBytesPerRow            float64 `json:"stored_bytes_per_row"`
	SteadyInsertP99Milliseconds  float64 `json:"live_insert_p99_steady_ms"`
	DrainInsertP99Milliseconds   float64 `json:"live_insert_p99_drain_ms"`
	SecondTableP99Milliseconds   float64 `json:"second_table_insert_p99_ms"`
	DrainQueryP99Milliseconds    float64 `json:"query_p99_drain_ms"`
	LongestStallSeconds          float64 `json:"longest_insert_stall_seconds"`
	LongestWaitSeconds           float64 `json:"longest_batch_wait_seconds"`
	PeakNodeMemoryBytes          int64   `json:"peak_node_memory_bytes"`
	// DrainGeneratorUtilization is the median of Sample.GeneratorUtilization in the drain.
	DrainGeneratorUtilization float64 `json:"generator_utilization_drain"`
	FaultRates
	StallFigures
	OverloadFigures
}

func computeFigures(report *Report) Figures {
	figures := Figures{
		SteadyInsertP99Milliseconds: computeP99(report.Latencies[steadyInsertLatency]),
		DrainInsertP99Milliseconds:  computeP99(report.Latencies[drainInsertLatency]),
		SecondTableP99Milliseconds:  computeP99(report.Latencies[secondTableInsertLatency]),
		DrainQueryP99Milliseconds:   computeP99(report.Latencies[drainQueryLatency]),
		OverloadFigures:             computeOverloadFigures(report),
		FaultRates:                  computeFaultRates(report),
		StallFigures:                computeStallFigures(report),
	}
	cpuSeconds := report.Coordinators.CPUSeconds
	var drainedRows, storedRows, storedBytes, comparableFetchedBytes int64
	var currentSeconds []float64
	for _, shard := range report.Shards {
		currentSeconds = append(currentSeconds, shard.CurrentSeconds)
		figures.TimeToCurrentSeconds = max(figures.TimeToCurrentSeconds, shard.CurrentSeconds)
		figures.WritesResumeSeconds = max(figures.WritesResumeSeconds, shard.ResumeSeconds)
		figures.RestoreSeconds = max(figures.RestoreSeconds, shard.RestoreSeconds)
		figures.RegistryTransactionsPerShard = max(figures.RegistryTransactionsPerShard, shard.RegistryTransactions)
		figures.RegistryBytesPerShard = max(figures.RegistryBytesPerShard, shard.RegistryBytes)
		figures.LongestStallSeconds = max(figures.LongestStallSeconds, shard.LongestStallSeconds)
		figures.LongestWaitSeconds = max(figures.LongestWaitSeconds, shard.LongestWaitSeconds)
		figures.PeakNodeMemoryBytes = max(figures.PeakNodeMemoryBytes, shard.PeakMemoryBytes)
		figures.FetchedBytes += shard.FetchedBytes
		figures.LackedBytes += shard.LackedBytes
		if shard.LackedBytes > 0 {
			comparableFetchedBytes += shard.FetchedBytes
		}
		cpuSeconds += shard.CPUSeconds
		drainedRows += shard.DrainedRows
		storedRows += shard.StoredRows
		storedBytes += shard.StoredBytes
	}
	var utilizations []float64
	drain := findResumedDrain(report)
	for _, sample := range report.Series {
		if drain.contains(sample.UnixTime) {
			utilizations = append(utilizations, sample.GeneratorUtilization)
		}
	}
	figures.DrainGeneratorUtilization = computeQuantile(utilizations, 0.5)
	figures.MedianTimeToCurrentSeconds = computeQuantile(currentSeconds, 0.5)
	figures.FetchedPerLackedByte = divide(float64(comparableFetchedBytes), float64(figures.LackedBytes))
	figures.DrainRowsPerSecond = divide(float64(drainedRows), figures.TimeToCurrentSeconds)
	figures.CPUSecondsPerMillionRows = divide(cpuSeconds, float64(drainedRows)/1e6)
	figures.StoredBytesPerRow = divide(float64(storedBytes), float64(storedRows))
	return figures
}

// divide returns 0 for a denominator of 0, because JSON has no infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

func computeP99(values []float64) float64 { return computeQuantile(values, 0.99) }

// computeQuantile uses the nearest-rank method. level must be in (0, 1].
func computeQuantile(values []float64, level float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(math.Ceil(level*float64(len(values))))-1]
}
