package drill

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

func TestCompareChecksums(t *testing.T) {
	whole := workload.Checksum{RowCount: 10, Hash: 7}
	for _, test := range []struct {
		outcome  Outcome
		found    workload.Checksum
		expected string
	}{
		{Saved, whole, ""},
		{Saved, workload.Checksum{}, "is lost"},
		{Saved, workload.Checksum{RowCount: 9, Hash: 7}, "is lost"},
		{Saved, workload.Checksum{RowCount: 20, Hash: 14}, "is doubled"},
		{Saved, workload.Checksum{RowCount: 10, Hash: 8}, "is altered"},
		{Unknown, whole, ""},
		{Unknown, workload.Checksum{}, ""},
		{Unknown, workload.Checksum{RowCount: 5, Hash: 3}, "is lost"},
		{Refused, workload.Checksum{}, ""},
		{Refused, whole, "is present"},
		{Dropped, whole, "is present"},
	} {
		batch := SentBatch{Number: 1, Outcome: test.outcome}
		if test.outcome == Saved || test.outcome == Unknown {
			batch.Checksum = whole
		}
		actual := map[uint64]workload.Checksum{}
		if test.found.RowCount > 0 {
			actual[1] = test.found
		}
		mismatches := strings.Join(compareChecksums([]SentBatch{batch}, actual), "; ")
		if (mismatches == "") != (test.expected == "") || !strings.Contains(mismatches, test.expected) {
			t.Errorf("%s batch found as %v: mismatches %q, expected %q", test.outcome, test.found, mismatches, test.expected)
		}
	}
	if mismatches := compareChecksums(nil, map[uint64]workload.Checksum{2: whole}); len(mismatches) != 1 {
		t.Errorf("mismatches for a batch that was never sent: %q, expected one", mismatches)
	}
}

func buildTestReports() []*Report {
	start := time.Unix(1000, 0)
	return []*Report{{
		Options:      Options{FirstShard: 1, LastShard: 1},
		Shards:       []ShardResult{{Shard: 1, CurrentSeconds: 2, DrainedRows: 1e6, CPUSeconds: 2, FetchedBytes: 11, LackedBytes: 10}},
		Coordinators: CoordinatorResult{CPUSeconds: 1},
		Series:       []Sample{{UnixTime: 1000, BacklogChangeRows: 100}, {UnixTime: 1001, Rows: 100, BacklogChangeRows: -100}},
		Timeline:     []Event{{Time: start, Kind: EventLoss, Text: "loss"}, {Time: start.Add(time.Second), Kind: EventResume, Text: "resume"}},
		Latencies:    map[string][]float64{drainInsertLatency: {1, 2}},
	}, {
		Options:    Options{FirstShard: 2, LastShard: 2},
		Violations: []string{"a batch is lost"},
		Shards:     []ShardResult{{Shard: 2, CurrentSeconds: 4, DrainedRows: 1e6, CPUSeconds: 3, FetchedBytes: 11, LackedBytes: 10}},
		Series:     []Sample{{UnixTime: 1000, BacklogChangeRows: 100}, {UnixTime: 1002, Rows: 100, BacklogChangeRows: -100}},
		Timeline:   []Event{{Time: start.Add(2 * time.Second), Kind: EventResume, Text: "resume"}},
		Latencies:  map[string][]float64{drainInsertLatency: {9}},
	}}
}

func TestMergeReports(t *testing.T) {
	merged := MergeReports(buildTestReports()...)
	expectedFigures := Figures{
		TimeToCurrentSeconds: 4, MedianTimeToCurrentSeconds: 2,
		DrainRowsPerSecond: 500_000, CPUSecondsPerMillionRows: 3, DrainInsertP99Milliseconds: 9,
		FetchedBytes: 22, LackedBytes: 20, FetchedPerLackedByte: 1.1,
	}
	if difference := cmp.Diff(expectedFigures, merged.Figures); difference != "" {
		t.Errorf("figures (-expected +actual):\n%s", difference)
	}
	var backlogRows []int64
	for _, sample := range merged.Series {
		backlogRows = append(backlogRows, sample.BacklogRows)
	}
	if difference := cmp.Diff([]int64{200, 100, 0}, backlogRows); difference != "" {
		t.Errorf("backlog (-expected +actual):\n%s", difference)
	}
	if merged.Passed || merged.Options.LastShard != 2 {
		t.Errorf("passed %t with last shard %d, expected false and 2", merged.Passed, merged.Options.LastShard)
	}
	if actual, expected := merged.FormatTimeline(), "    0.00 s  loss\n    2.00 s  resume\n"; actual != expected {
		t.Errorf("timeline: %q, expected %q", actual, expected)
	}
}

func TestChartIsWellFormedAndMarksEvents(t *testing.T) {
	reports := buildTestReports()
	reports[0].Options.Loss = LossWipe
	reports[0].Timeline = append(reports[0].Timeline, Event{Time: reports[0].Timeline[0].Time, Kind: EventFault, Text: "<kill>"})
	chart := MergeReports(reports...).DrawChart()
	for decoder := xml.NewDecoder(bytes.NewReader(chart)); ; {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	for text, expectedCount := range map[string]int{">wipe<": 1, ">&lt;kill&gt;<": 1, ">resume<": 1, "NaN": 0} {
		if count := bytes.Count(chart, []byte(text)); count != expectedCount {
			t.Errorf("the chart contains %q %d times, expected %d", text, count, expectedCount)
		}
	}
}

func TestMetricsCountLogAppendsSeparately(t *testing.T) {
	var metrics Metrics
	for line := range strings.Lines(`# HELP process_cpu_seconds_total CPU time in 1
process_cpu_seconds_total 1.5
process_resident_memory_bytes 2.5e+07
lodestone_registry_transactions_total{operation="append"} 900
lodestone_registry_transactions_total{operation="claim"} 1
lodestone_registry_transactions_total{operation="checkpoint"} 2
`) {
		metrics.addLine(strings.TrimSpace(line))
	}
	if expected := (Metrics{Usage: Usage{CPUSeconds: 1.5, RegistryTransactions: 3, RegistryAppends: 900}, MemoryBytes: 25e6}); metrics != expected {
		t.Errorf("metrics: %+v, expected %+v", metrics, expected)
	}
}

func BenchmarkEncode(b *testing.B) {
	encoder, batch := newEncoder(1), workload.Batch{RowCount: 10_000, StartTime: time.Now(), Duration: time.Second}
	b.ReportAllocs()
	for b.Loop() {
		batch.Number++
		encoder.encode(batch)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.RowCount), "ns/row")
	b.ReportMetric(float64(len(encoder.compressed))/float64(batch.RowCount), "bytes/row")
}
