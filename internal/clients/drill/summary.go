package drill

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// FormatEvent returns event as one line, with its time relative to start.
func FormatEvent(event Event, start time.Time) string {
	return fmt.Sprintf("%8.2f s  %s", event.Time.Sub(start).Seconds(), event.Text)
}

// FormatTimeline returns one line for each event. Of the events with the same text, which several load
// generators report, it keeps the last.
func (r *Report) FormatTimeline() string {
	lastIndexes := map[string]int{}
	for index, event := range r.Timeline {
		lastIndexes[event.Text] = index
	}
	var text strings.Builder
	for index, event := range r.Timeline {
		if lastIndexes[event.Text] == index {
			fmt.Fprintln(&text, FormatEvent(event, r.Timeline[0].Time))
		}
	}
	return text.String()
}

// WriteSummary prints the figures beside the targets of the reference drill, then the verdict.
func (r *Report) WriteSummary(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	var text strings.Builder
	if len(r.Shards) > 0 {
		text.WriteString("\nFigure\tMeasured\tRequired\tGoal\n")
		for _, row := range r.listFigureRows() {
			if row.value != 0 {
				fmt.Fprintf(&text, "%s\t"+row.format+"\t%s\t%s\n", row.name, row.value, row.required, row.goal)
			}
		}
		text.WriteString("The targets apply to the reference drill (--reference).\n\n")
	}
	if r.Options.hasCampaignQueries() {
		text.WriteString(r.formatOverload())
	}
	if r.Kafka != nil {
		text.WriteString(r.Kafka.formatSummary())
	}
	if rates := r.Figures.FaultRates; rates.FaultSeconds > 0 {
		fmt.Fprintf(&text, "Rows per second in %d s of the fault: %.0f", rates.FaultSeconds, rates.FaultRowsPerSecond)
		if rates.HealthyRowsPerSecond > 0 {
			fmt.Fprintf(&text, ", which is %.0f%% of the healthy rate", 100*rates.FaultRateRatio)
		}
		text.WriteString("\n")
	}
	if r.QueuedInsertCount > 0 {
		fmt.Fprintf(&text, "Queued inserts: %d\n", r.QueuedInsertCount)
	}
	for _, name := range slices.Sorted(maps.Keys(r.InsertErrors)) {
		fmt.Fprintf(&text, "Insert attempts answered with %s: %d\n", name, r.InsertErrors[name])
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "VIOLATION: %s\n", violation)
	}
	switch {
	case !r.Passed:
		fmt.Fprintf(&text, "FAILED: %d violations\n", len(r.Violations))
	case r.Unmatched.hasBatches():
		text.WriteString("No violation so far. To verify the batches that named no shard, give the --json reports of all shards to `drill report`.\n")
	case r.Verified.ReplicaCount > 0:
		fmt.Fprintf(&text, "PASSED: %d replicas hold exactly the saved rows, each once (%d rows compared)\n",
			r.Verified.ReplicaCount, r.Verified.RowCount)
	default:
		text.WriteString("No violation so far. The replicas' content has not been verified.\n")
	}
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

type figureRow struct {
	name           string
	value          float64
	format         string
	required, goal string
}

func (r *Report) listFigureRows() []figureRow {
	f := r.Figures
	return []figureRow{
		{"Time to current", f.TimeToCurrentSeconds, "%.2f s", "55 s", "35 s"},
		{"Time to current, median shard", f.MedianTimeToCurrentSeconds, "%.2f s", "", ""},
		{"Writes resume, slowest shard", f.WritesResumeSeconds, "%.2f s", "1.5 s", "0.5 s"},
		{"All replicas in sync again", f.RestoreSeconds, "%.2f s", "", ""},
		{"Registry transactions per shard in the restore", float64(f.RegistryTransactionsPerShard), "%.0f", "15", ""},
		{"Registry bytes per shard in the restore", float64(f.RegistryBytesPerShard) / 1e3, "%.0f kB", "", ""},
		{"Bytes that the replicas lacked", float64(f.LackedBytes) / 1e6, "%.1f MB", "", ""},
		{"Bytes fetched / bytes lacked", f.FetchedPerLackedByte, "%.2f", "1.1", "1.0"},
		{"Rows per second until current", f.DrainRowsPerSecond, "%.0f", "", ""},
		{"Rows per second in the healthy drain", f.HealthyRowsPerSecond, "%.0f", "", ""},
		{"CPU-seconds per million rows, all servers", f.CPUSecondsPerMillionRows, "%.2f", "2.0", "1.2"},
		{"Stored bytes per row", f.StoredBytesPerRow, "%.1f", "", ""},
		{"Live insert p99, steady", f.SteadyInsertP99Milliseconds, "%.0f ms", "100 ms", "40 ms"},
		{"Live insert p99, during the drain", f.DrainInsertP99Milliseconds, "%.0f ms", "400 ms", "150 ms"},
		{"Second table's insert p99, from the restore", f.SecondTableP99Milliseconds, "%.0f ms", "1000 ms", ""},
		{"Dashboard query p99, during the drain", f.DrainQueryP99Milliseconds, "%.0f ms", "1500 ms", "500 ms"},
		{"One-campaign query p99, during the drain", f.DrainCampaignQueryP99Milliseconds, "%.0f ms", "1000 ms", "200 ms"},
		{"Longest insert stall in the drain", f.LongestStallSeconds, "%.2f s", "2 s", "0.5 s"},
		{"Longest wait for one batch", f.LongestWaitSeconds, "%.2f s", "", ""},
		{"Longest stall of a shard, by probes", f.LongestShardStallSeconds, "%.2f s", "2 s", "0.5 s"},
		{"The same in a fault", f.FaultStallSeconds, "%.2f s", "2 s", "0.5 s"},
		{"The same after a fault", f.ReturnStallSeconds, "%.2f s", "2 s", "0.5 s"},
		{"Peak memory of a node", float64(f.PeakNodeMemoryBytes) / 1e6, "%.0f MB", "2000 MB", ""},
		{"Peak memory of a coordinator", float64(r.Coordinators.PeakMemoryBytes) / 1e6, "%.0f MB", "", ""},
		{"CPU use of the busiest generator in the drain", 100 * f.DrainGeneratorUtilization, "%.0f%%", "", ""},
		{"etcd leader changes from the restore", float64(r.Coordinators.LeaderChanges), "%.0f", "", ""},
	}
}
