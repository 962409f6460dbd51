package drill

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// unansweredQueryLatency is the least with which an unanswered query counts in DrainCampaignQueryP99Milliseconds.
	unansweredQueryLatency = 15 * time.Second

	// A second is normal if no query of it failed, and no answer or live insert took longer than normalLatencyMilliseconds or than
	// any in the baselineSeconds before the burst. The cluster has recovered at the first of normalSecondCount such seconds in a row.
	normalLatencyMilliseconds = 1000
	baselineSeconds           = 5
	normalSecondCount         = 3
)

// OverloadFigures describes the traffic of each stage. It is derived from Report.Series.
type OverloadFigures struct {
	DrainCampaignQueryP99Milliseconds float64 `json:"campaign_query_p99_drain_ms,omitempty"`
	UnansweredCampaignQueryCount      int64   `json:"unanswered_campaign_queries,omitempty"`
	// Stages has those of stageNames that include a whole second.
	Stages map[string]StageFigures `json:"stages,omitempty"`
	// BurstRecoverySeconds is nil without a burst, or if the load ended before the cluster had recovered.
	BurstRecoverySeconds *int64 `json:"burst_recovery_seconds,omitempty"`
}

var stageNames = []string{"steady", "drain", "burst", "after_burst", "total"}

// StageFigures sums the samples of one stage.
type StageFigures struct {
	Seconds           int64   `json:"seconds"`
	RowsPerSecond     float64 `json:"rows_per_second"` // Of all inserts.
	LiveRowsPerSecond float64 `json:"live_rows_per_second"`
	OfferedPerSecond  float64 `json:"offered_queries_per_second"`
	AttemptsPerSecond float64 `json:"query_attempts_per_second"`
	AnsweredPerSecond float64 `json:"answered_queries_per_second"`
	RefusedPerSecond  float64 `json:"refused_attempts_per_second"`
	Traffic
}

func (r secondRange) sumTraffic(series []Sample) (traffic Traffic) {
	for _, sample := range series {
		if r.contains(sample.UnixTime) {
			traffic.add(sample.Traffic)
		}
	}
	traffic.computePercentiles()
	return traffic
}

func computeOverloadFigures(report *Report) (figures OverloadFigures) {
	options, series := report.Options, report.Series
	if report.LiveStartTime.IsZero() || len(series) == 0 {
		return figures
	}
	total := secondRange{series[0].UnixTime, series[len(series)-1].UnixTime + 1}
	selectWholeSeconds := func(offset, duration time.Duration) secondRange {
		start := report.LiveStartTime.Add(offset)
		return total.intersect(roundUpToSecond(start), start.Add(duration).Unix())
	}
	ranges := map[string]secondRange{"steady": selectWholeSeconds(0, options.SteadyDuration), "drain": findResumedDrain(report), "total": total}
	if options.BurstQueriesPerSecond > 0 {
		burst := selectWholeSeconds(options.BurstStart, options.BurstDuration)
		afterBurst := secondRange{roundUpToSecond(report.LiveStartTime.Add(options.BurstStart + options.BurstDuration)), total.end - 1}
		ranges["burst"], ranges["after_burst"] = burst, afterBurst
		// The second before the first whole one can include the start of the burst.
		baselineEnd := report.LiveStartTime.Add(options.BurstStart).Unix()
		figures.BurstRecoverySeconds = findRecovery(series, secondRange{baselineEnd - baselineSeconds, baselineEnd}, afterBurst)
	}
	figures.Stages = map[string]StageFigures{}
	for name, seconds := range ranges {
		if seconds.countSeconds() > 0 {
			figures.Stages[name] = computeStageFigures(series, seconds)
		}
	}
	figures.UnansweredCampaignQueryCount = total.sumTraffic(series).Queries.UnansweredCount
	drain := ranges["drain"].sumTraffic(series).Queries
	if drain.UnansweredCount > 0 {
		addCount(&drain.AnswerLatency.Counts, roundUpMicroseconds(max(options.AttemptTimeout, unansweredQueryLatency)), drain.UnansweredCount)
	}
	figures.DrainCampaignQueryP99Milliseconds = drain.AnswerLatency.computeMilliseconds(0.99)
	return figures
}

func computeStageFigures(series []Sample, seconds secondRange) StageFigures {
	traffic := seconds.sumTraffic(series)
	for _, distribution := range traffic.listDistributions() {
		distribution.Counts = nil // The series has them.
	}
	computeRate := func(count int64) float64 { return float64(count) / float64(seconds.countSeconds()) }
	return StageFigures{
		Seconds: seconds.countSeconds(), RowsPerSecond: seconds.computeRowRate(series), LiveRowsPerSecond: computeRate(traffic.LiveRows),
		OfferedPerSecond: computeRate(traffic.Queries.OfferedCount), AttemptsPerSecond: computeRate(traffic.Queries.AttemptCount),
		AnsweredPerSecond: computeRate(traffic.Queries.AnsweredCount), RefusedPerSecond: computeRate(traffic.Queries.RefusedCount),
		Traffic: traffic,
	}
}

// findRecovery returns the seconds of afterBurst that precede the recovery, or nil.
func findRecovery(series []Sample, baseline, afterBurst secondRange) *int64 {
	before := baseline.sumTraffic(series)
	isAsBefore := func(current, earlier LatencyDistribution) bool {
		return current.computeMilliseconds(1) <= max(normalLatencyMilliseconds, earlier.computeMilliseconds(1))
	}
	for start := afterBurst.start; start+normalSecondCount <= afterBurst.end; start++ {
		traffic := secondRange{start, start + normalSecondCount}.sumTraffic(series)
		hasRequests := len(traffic.Queries.AnswerLatency.Counts)+len(traffic.LiveInsertLatency.Counts) > 0
		if hasRequests && traffic.Queries.UnansweredCount == 0 && len(traffic.Queries.RefusalLatency.Counts) == 0 &&
			isAsBefore(traffic.Queries.AnswerLatency, before.Queries.AnswerLatency) && isAsBefore(traffic.LiveInsertLatency, before.LiveInsertLatency) {
			return new(start - afterBurst.start)
		}
	}
	return nil
}

// formatOverload returns a table with a column for each stage, with tabs between the cells.
func (r *Report) formatOverload() string {
	stages := r.Figures.Stages
	if len(stages) == 0 {
		return ""
	}
	names := slices.DeleteFunc(slices.Clone(stageNames), func(name string) bool { return stages[name].Seconds == 0 })
	var text strings.Builder
	text.WriteString("Stage\t" + strings.Join(names, "\t") + "\n")
	addRow := func(label string, formatCell func(StageFigures) string) {
		text.WriteString(label)
		for _, name := range names {
			text.WriteString("\t" + formatCell(stages[name]))
		}
		text.WriteString("\n")
	}
	addRate := func(label string, getRate func(StageFigures) float64) {
		addRow(label, func(stage StageFigures) string { return fmt.Sprintf("%.1f", getRate(stage)) })
	}
	addTotal := func(label string, getCount func(StageFigures) int64) {
		addRow(label, func(stage StageFigures) string { return fmt.Sprint(getCount(stage)) })
	}
	addLatency := func(label string, getLatency func(StageFigures) LatencyDistribution) {
		addRow(label+": median; p99, ms", func(stage StageFigures) string {
			return fmt.Sprintf("%g; %g", getLatency(stage).MedianMilliseconds, getLatency(stage).P99Milliseconds)
		})
	}
	addTotal("Seconds", func(stage StageFigures) int64 { return stage.Seconds })
	addTotal("Rows per second", func(stage StageFigures) int64 { return int64(stage.RowsPerSecond) })
	addTotal("Live rows per second", func(stage StageFigures) int64 { return int64(stage.LiveRowsPerSecond) })
	addLatency("Live insert", func(stage StageFigures) LatencyDistribution { return stage.LiveInsertLatency })
	addRate("Queries offered per second", func(stage StageFigures) float64 { return stage.OfferedPerSecond })
	addRate("Their attempts per second", func(stage StageFigures) float64 { return stage.AttemptsPerSecond })
	addRate("Answered per second", func(stage StageFigures) float64 { return stage.AnsweredPerSecond })
	addRate("Refused with 202 per second", func(stage StageFigures) float64 { return stage.RefusedPerSecond })
	addLatency("Answer", func(stage StageFigures) LatencyDistribution { return stage.Queries.AnswerLatency })
	addLatency("Refusal", func(stage StageFigures) LatencyDistribution { return stage.Queries.RefusalLatency })
	for _, name := range slices.Sorted(maps.Keys(stages["total"].Queries.Errors)) {
		addTotal("Query attempts with "+name, func(stage StageFigures) int64 { return stage.Queries.Errors[name] })
	}
	addTotal("Queries without an answer", func(stage StageFigures) int64 { return stage.Queries.UnansweredCount })
	addTotal("Of those, never sent", func(stage StageFigures) int64 { return stage.Queries.UnsentCount })
	addTotal("Changes of leader", func(stage StageFigures) int64 { return stage.LeaderChanges })
	for _, code := range []errcode.Code{errcode.TableIsReadOnly, errcode.UnknownStatusOfInsert} {
		addTotal(fmt.Sprintf("Insert attempts with %d", code), func(stage StageFigures) int64 { return stage.InsertErrors[code.String()] })
	}
	if seconds := r.Figures.BurstRecoverySeconds; seconds != nil {
		fmt.Fprintf(&text, "Normal again %d s after the burst.\n", *seconds)
	} else if r.Options.BurstQueriesPerSecond > 0 {
		text.WriteString("The load ended before the cluster was normal again after the burst.\n")
	}
	return text.String() + "\n"
}
