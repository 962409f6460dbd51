package drill

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Report is the result of one or more phases. Scripts depend on its JSON names.
type Report struct {
	Passed bool `json:"passed"`
	// Violations describes each broken promise.
	Violations []string `json:"violations"`
	Figures    Figures  `json:"figures"`
	Verified   Verified `json:"verified"`
	// Unmatched is set by a Verify of only some shards. MergeReports completes that verification.
	Unmatched Inventory     `json:"unmatched,omitzero"`
	Options   Options       `json:"options"`
	Timeline  []Event       `json:"timeline"`
	Shards    []ShardResult `json:"shards"`
	// LiveStartTime is the scheduled start of the steady stage.
	LiveStartTime time.Time `json:"live_start_time,omitzero"`
	// Coordinators is set by the generator of shard 1.
	Coordinators CoordinatorResult `json:"coordinators"`
	Kafka        *KafkaResult      `json:"kafka,omitempty"`
	// InsertErrors counts the failed insert attempts by the name of the error code.
	InsertErrors map[string]int `json:"insert_errors"`
	// QueuedInsertCount counts the acknowledgements of the insert queue.
	QueuedInsertCount int      `json:"queued_inserts"`
	Series            []Sample `json:"series"`
	// Latencies holds every measured latency in milliseconds, by kind, so that merged percentiles are exact.
	Latencies map[string][]float64 `json:"latencies_ms"`
}

// The keys of Report.Latencies.
const (
	steadyInsertLatency      = "live_insert_steady"
	drainInsertLatency       = "live_insert_drain"
	secondTableInsertLatency = "second_table_insert"
	steadyQueryLatency       = "query_steady"
	drainQueryLatency        = "query_drain"
)

// Verified counts what Verify compared, summed over replicas.
type Verified struct {
	ReplicaCount int    `json:"replicas"`
	BatchCount   int    `json:"batches"`
	RowCount     uint64 `json:"rows"`
}

// EventKind classifies an Event. The chart marks every kind except EventStep.
type EventKind string

// The event kinds.
const (
	EventStep    EventKind = "step"
	EventLoss    EventKind = "loss"
	EventRestore EventKind = "restore"
	EventResume  EventKind = "resume"
	EventFault   EventKind = "fault"
	EventCurrent EventKind = "current"
)

// Event is one entry of the timeline.
type Event struct {
	Time time.Time `json:"time"`
	Kind EventKind `json:"kind"`
	Text string    `json:"text"`
	// EndTime is set for a fault of known duration.
	EndTime time.Time `json:"end_time,omitzero"`
}

// Sample describes one second of the load.
type Sample struct {
	UnixTime int64 `json:"unix_time"`
	Rows     int64 `json:"rows"` // Newly acknowledged.
	// BacklogChangeRows is positive when the backlog appears, and negative as it is acknowledged.
	BacklogChangeRows int64   `json:"backlog_change_rows"`
	BacklogRows       int64   `json:"backlog_rows"` // At the end of the second.
	FailedAttempts    int     `json:"failed_attempts"`
	CPUSeconds        float64 `json:"cpu_seconds"`       // Of all nodes and coordinators.
	NodeMemoryBytes   int64   `json:"node_memory_bytes"` // The largest resident set.
	RegistrySizeBytes int64   `json:"registry_size_bytes"`
	// RegistryAppends counts the transactions that appended to a log. Each carries one or more inserts or merges.
	RegistryAppends       int64   `json:"registry_appends"`
	CoordinatorCPUSeconds float64 `json:"coordinator_cpu_seconds"`
	// GeneratorUtilization is the CPU time of the busiest generator, as a share of its cores.
	GeneratorUtilization float64 `json:"generator_utilization"`
	Traffic
}

// ShardResult holds the measurements of one shard. Times count from the start of the clock: the restore
// command, or the damage if the restore is automatic. DrainSeconds, LongestStallSeconds, DrainedRows and the
// repeats describe the shard's share of the clients, whichever shards store their rows.
type ShardResult struct {
	Shard               int     `json:"shard"`
	PartsBefore         int     `json:"parts_before"`
	MidMerge            bool    `json:"mid_merge"`   // A merge was running immediately before the damage.
	LogTrimmed          bool    `json:"log_trimmed"` // After the steady stage. Checked only before a rollback or an external loss.
	RefusingReplicas    int     `json:"refusing_replicas"`
	ResumeSeconds       float64 `json:"resume_seconds"`
	RestoreSeconds      float64 `json:"restore_seconds"` // Until all three replicas were in sync again.
	DrainSeconds        float64 `json:"drain_seconds"`   // Until the backlog was acknowledged.
	CurrentSeconds      float64 `json:"current_seconds"`
	LongestStallSeconds float64 `json:"longest_stall_seconds"` // Between two acknowledgements in the drain.
	LongestWaitSeconds  float64 `json:"longest_wait_seconds"`  // For one batch, until the end of the drain.
	// RegistryTransactions and RegistryBytes cover RestoreSeconds, without the log appends of inserts and merges.
	RegistryTransactions int64 `json:"registry_transactions"`
	RegistryBytes        int64 `json:"registry_bytes"`
	// LackedRows and LackedBytes are 0 unless every replica was read before the restore, and one had missed the lag rows.
	LackedRows         int64   `json:"lacked_rows"`
	LackedBytes        int64   `json:"lacked_bytes"`
	FetchedBytes       int64   `json:"fetched_bytes"`
	DrainedRows        int64   `json:"drained_rows"` // Backlog and live rows until CurrentSeconds.
	RepeatedInserts    int64   `json:"repeated_inserts"`
	UnmarkedRepeats    int64   `json:"unmarked_repeats"`     // Answered without the duplicate header.
	MinUnmarkedSeconds float64 `json:"min_unmarked_seconds"` // The lowest latency of those, or 0.
	CPUSeconds         float64 `json:"cpu_seconds"`          // Of the three nodes until CurrentSeconds.
	// StoredRows, StoredBytes and StoredParts describe the backlog's partition on one replica at CurrentSeconds.
	StoredRows      int64 `json:"stored_rows"`
	StoredBytes     int64 `json:"stored_bytes"`
	StoredParts     int64 `json:"stored_parts"`
	LateParts       int64 `json:"late_parts,omitempty"` // In all partitions of the late rows, on that replica.
	PeakMemoryBytes int64 `json:"peak_memory_bytes"`    // The largest resident set of a node, sampled each second.
	// ConnectionFinishSeconds has the time of the last acknowledgement to each connection of the backlog.
	ConnectionFinishSeconds []float64 `json:"connection_finish_seconds,omitempty"`
	// Stalls lists the gaps of at least two intervals between the acknowledgements of the shard's probes.
	Stalls []Stall `json:"stalls,omitempty"`
}

// CoordinatorResult holds the measurements of the etcd ensemble from the start of the clock.
type CoordinatorResult struct {
	CPUSeconds      float64 `json:"cpu_seconds"`
	LeaderChanges   int64   `json:"leader_changes"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
}

// AddViolation fails the report.
func (r *Report) AddViolation(text string) {
	r.Violations, r.Passed = append(r.Violations, text), false
}

// MergeReports combines the reports of several phases or load generators, and compares the batches that one
// generator sent with those that another found.
func MergeReports(reports ...*Report) *Report {
	merged := newReporter(Options{})
	result := &merged.report
	var inventory Inventory
	for index, report := range reports {
		if index == 0 || len(result.Shards) == 0 && len(report.Shards) > 0 {
			result.Options = report.Options
		}
		result.Violations = append(result.Violations, report.Violations...)
		inventory.add(report.Unmatched)
		result.Timeline = append(result.Timeline, report.Timeline...)
		result.Shards = append(result.Shards, report.Shards...)
		result.Verified.ReplicaCount += report.Verified.ReplicaCount
		result.Verified.BatchCount += report.Verified.BatchCount
		result.Verified.RowCount += report.Verified.RowCount
		result.Coordinators = cmp.Or(result.Coordinators, report.Coordinators)
		result.LiveStartTime = cmp.Or(result.LiveStartTime, report.LiveStartTime)
		result.Kafka = cmp.Or(result.Kafka, report.Kafka)
		result.QueuedInsertCount += report.QueuedInsertCount
		for name, count := range report.InsertErrors {
			result.InsertErrors[name] += count
		}
		for kind, latencies := range report.Latencies {
			result.Latencies[kind] = append(result.Latencies[kind], latencies...)
		}
		for _, sample := range report.Series {
			merged.updateSample(time.Unix(sample.UnixTime, 0), func(sum *Sample) { sum.add(sample) })
		}
	}
	for _, report := range reports {
		result.Options.FirstShard = min(result.Options.FirstShard, report.Options.FirstShard)
		result.Options.LastShard = max(result.Options.LastShard, report.Options.LastShard)
	}
	result.Violations = append(result.Violations, inventory.listViolations()...)
	if shards := listUnverifiedShards(reports); len(shards) > 0 && result.Verified.ReplicaCount > 0 {
		result.AddViolation(fmt.Sprintf("no verify report covers shards %v", shards))
	}
	return merged.finish()
}

// listUnverifiedShards returns the shards that one of reports has used, and that none has verified.
func listUnverifiedShards(reports []*Report) []int {
	isVerified := map[int]bool{}
	for _, report := range reports {
		for shard := max(report.Options.FirstShard, 1); shard <= report.Options.LastShard; shard++ {
			isVerified[shard] = isVerified[shard] || report.Verified.ReplicaCount > 0
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isVerified)), func(shard int) bool { return isVerified[shard] })
}

func (s *Sample) add(other Sample) {
	s.Traffic.add(other.Traffic)
	s.Rows += other.Rows
	s.BacklogChangeRows += other.BacklogChangeRows
	s.FailedAttempts += other.FailedAttempts
	s.CPUSeconds += other.CPUSeconds
	s.RegistryAppends += other.RegistryAppends
	s.CoordinatorCPUSeconds += other.CoordinatorCPUSeconds
	s.GeneratorUtilization = max(s.GeneratorUtilization, other.GeneratorUtilization)
	s.NodeMemoryBytes = max(s.NodeMemoryBytes, other.NodeMemoryBytes)
	s.RegistrySizeBytes = max(s.RegistrySizeBytes, other.RegistrySizeBytes)
}

// reporter builds a Report from concurrent updates.
type reporter struct {
	options Options

	mutex   sync.Mutex
	report  Report
	samples map[int64]*Sample
	// warnings has the keys of warnOnce.
	warnings sync.Map
}

func newReporter(options Options) *reporter {
	return &reporter{options: options, samples: map[int64]*Sample{}, report: Report{
		Options: options, Violations: []string{}, InsertErrors: map[string]int{}, Latencies: map[string][]float64{},
	}}
}

func (r *reporter) update(change func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.report)
}

func (r *reporter) updateSample(at time.Time, change func(*Sample)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample := r.samples[at.Unix()]
	if sample == nil {
		sample = &Sample{UnixTime: at.Unix()}
		r.samples[at.Unix()] = sample
	}
	change(sample)
}

func (r *reporter) addEvent(kind EventKind, format string, arguments ...any) {
	r.addInterval(kind, time.Time{}, fmt.Sprintf(format, arguments...))
}

// addInterval adds an event that lasts from now until endTime.
func (r *reporter) addInterval(kind EventKind, endTime time.Time, text string) {
	r.update(func(report *Report) {
		event := Event{Time: time.Now(), Kind: kind, Text: text, EndTime: endTime}
		report.Timeline = append(report.Timeline, event)
		if r.options.OnEvent != nil {
			r.options.OnEvent(event)
		}
	})
}

// warnOnce adds a warning to the timeline, unless it has one with the same key.
func (r *reporter) warnOnce(key, format string, arguments ...any) {
	if _, isRepeat := r.warnings.LoadOrStore(key, true); !isRepeat {
		r.addEvent(EventStep, "warning: "+format, arguments...)
	}
}

func (r *reporter) addViolation(format string, arguments ...any) {
	r.addViolations([]string{fmt.Sprintf(format, arguments...)})
}

func (r *reporter) addViolations(violations []string) {
	r.update(func(report *Report) { report.Violations = append(report.Violations, violations...) })
}

func (r *reporter) addLatency(kind string, since time.Time) {
	milliseconds := float64(time.Since(since).Microseconds()) / 1000
	r.update(func(report *Report) { report.Latencies[kind] = append(report.Latencies[kind], milliseconds) })
}

func (r *reporter) getQueuedInsertCount() (count int) {
	r.update(func(report *Report) { count = report.QueuedInsertCount })
	return count
}

func (r *reporter) countInsertError(err error) {
	r.update(func(report *Report) { report.InsertErrors[errcode.Get(err).String()]++ })
	r.updateSample(time.Now(), func(sample *Sample) {
		sample.FailedAttempts++
		addCount(&sample.InsertErrors, errcode.Get(err).String(), 1)
	})
}

// startProgress returns a function that adds completed work to step.
func (r *reporter) startProgress(step string, total int64) func(amount int64) {
	var completed atomic.Int64
	return func(amount int64) {
		if r.options.OnProgress != nil {
			r.options.OnProgress(step, completed.Add(amount), total)
		}
	}
}

// finish returns the report with its derived fields. No update may run concurrently with the report's use.
func (r *reporter) finish() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	report.Passed = len(report.Violations) == 0
	slices.SortStableFunc(report.Timeline, func(a, b Event) int { return a.Time.Compare(b.Time) })
	slices.SortFunc(report.Shards, func(a, b ShardResult) int { return a.Shard - b.Shard })
	var backlogRows int64
	for _, unixTime := range slices.Sorted(maps.Keys(r.samples)) {
		sample := *r.samples[unixTime]
		backlogRows += sample.BacklogChangeRows
		sample.BacklogRows = backlogRows
		sample.computePercentiles()
		report.Series = append(report.Series, sample)
	}
	report.Figures = computeFigures(&report)
	return &report
}
