package restore

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCheckerFindsLostDoubledAndAlteredBatches(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreAuto)
	doubled := f.saveBatches(0, 2)[0]
	f.verifyReplicas()

	lost := f.addBatch(0, drill.Saved)
	repeat := f.buildInsert(doubled, "Native")
	repeat.Token = "another token"
	f.Nodes[0].MustExecuteWithRetries(t, repeat)
	expectViolations := func(cause string, expectedTexts ...string) {
		t.Helper()
		report := f.runChecker()
		for _, expected := range expectedTexts {
			if report.Passed || countContaining(report.Violations, expected) != len(f.Nodes) {
				t.Errorf("%s: violations %q, expected %q on each replica", cause, report.Violations, expected)
			}
		}
	}
	expectViolations("a missing and a repeated insert",
		fmt.Sprintf("%#x is lost", lost.Number), fmt.Sprintf("%#x is doubled", doubled.Number))

	for index, field := range workload.EventFields {
		f.query(f.Nodes[0], "TRUNCATE TABLE "+table)
		f.record.Batches = nil
		f.Nodes[0].MustExecuteWithRetries(t, swapFirstDifferingValues(f.buildInsert(f.addBatch(0, drill.Saved), "TSV"), index))
		expectViolations("a swap of two values of "+field.Name, "is altered")
	}
}

func TestCheckerFindsLostAndDoubledBatchesAcrossShards(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{Shards: 2})
	f.options.LastShard = 2
	// storeBatch records a batch as one that named no shard, and stores it in each of shards.
	storeBatch := func(shards ...string) workload.Batch {
		batch := f.addBatch(0, drill.Saved)
		f.record.Batches[batch.Number].Shard = drill.AnyShard
		for _, shard := range shards {
			request := f.buildInsert(batch, "Native")
			request.Settings = map[string]string{"insert_shard_id": shard}
			f.Nodes[0].MustExecuteWithRetries(t, request)
		}
		return batch
	}
	storeBatch("1")
	storeBatch("2")
	f.verifyReplicas()

	expectedTexts := []string{fmt.Sprintf("%#x is doubled", storeBatch("1", "2").Number), fmt.Sprintf("%#x is lost", storeBatch().Number)}
	violations := f.runChecker().Violations
	for _, expected := range expectedTexts {
		if len(violations) != len(expectedTexts) || countContaining(violations, expected) != 1 {
			t.Errorf("violations %q, expected two, one of them with %q", violations, expected)
		}
	}
}

// swapFirstDifferingValues exchanges the values of one column between two rows, which changes no column's sum.
func swapFirstDifferingValues(request client.Request, columnIndex int) client.Request {
	lines := strings.Split(strings.TrimSuffix(string(request.Data), "\n"), "\n")
	first := strings.Split(lines[0], "\t")
	for index, line := range lines {
		if other := strings.Split(line, "\t"); other[columnIndex] != first[columnIndex] {
			first[columnIndex], other[columnIndex] = other[columnIndex], first[columnIndex]
			lines[0], lines[index] = strings.Join(first, "\t"), strings.Join(other, "\t")
			break
		}
	}
	request.Data = []byte(strings.Join(lines, "\n") + "\n")
	return request
}

func countContaining(texts []string, substring string) (count int) {
	for _, text := range texts {
		if strings.Contains(text, substring) {
			count++
		}
	}
	return count
}

var smallLoadFlags = []string{
	"--live-rate=1000", "--live-batch-rows=100", "--lag-rows=20000", "--backlog-rows=40000", "--batch-rows=1000",
	"--steady=1s", "--degraded=500ms", "--outage=500ms", "--json",
}

// forwardHedgeDelay is that of package ingest. While no process fails, a repeat that is answered sooner has made one attempt,
// and must have X-Lodestone-Duplicate. A slower one can lack it (docs/guarantees.md).
const forwardHedgeDelay = 300 * time.Millisecond

// drillTimeout only ends a hung process. A drill has about 100 steps, and its --timeout bounds each.
const drillTimeout = 8 * time.Minute

// drillSemaphore limits the concurrent drills. Their live load is open-loop, so it does not adapt to a slow machine.
var drillSemaphore = make(chan struct{}, 2)

// acquireDrillSemaphore holds drillSemaphore until the test ends.
func acquireDrillSemaphore(t *testing.T) {
	drillSemaphore <- struct{}{}
	t.Cleanup(func() { <-drillSemaphore })
}

func decodeReport(t *testing.T, result clustertest.CommandResult) *drill.Report {
	t.Helper()
	var report drill.Report
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || result.ExitCode != 0 || !report.Passed {
		t.Fatalf("exit code %d, violations %q, error %v; output:\n%s", result.ExitCode, report.Violations, err, result.Stderr)
	}
	return &report
}

func checkFullReport(t *testing.T, report *drill.Report, shardCount int) {
	t.Helper()
	if report.Verified.ReplicaCount != 3*shardCount || len(report.Shards) != shardCount {
		t.Fatalf("%d verified replicas and %d shards, expected %d shards", report.Verified.ReplicaCount, len(report.Shards), shardCount)
	}
	for _, shard := range report.Shards {
		if shard.PartsBefore != 100 || shard.DrainedRows < 40_000 || shard.RepeatedInserts != 2 || shard.CPUSeconds == 0 ||
			(shard.LateParts >= 200) != (report.Options.LateFraction > 0) || shard.RegistryTransactions == 0 || report.Options.ManualRestore && shard.RefusingReplicas != 3 ||
			report.Options.Fault == "" && shard.UnmarkedRepeats > 0 && shard.MinUnmarkedSeconds < forwardHedgeDelay.Seconds() {
			t.Errorf("implausible result: %+v", shard)
		}
	}
	if backlogRows := report.Series[len(report.Series)-1].BacklogRows; backlogRows != 0 {
		t.Errorf("the series ends with a backlog of %d rows, expected 0", backlogRows)
	}
}

func TestLocalDrillPasses(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{
		"manual rollback": {"--loss=rollback", "--coordinators=1"},
		"late rows":       {"--restore=auto", "--coordinators=1", "--late-fraction=0.05", "--late-hours=200", "--zipf-loaders"},
		"cold start":      {"--loss=cold-start", "--restore=auto", "--coordinators=1"},
		"lost zone":       {"--restore=auto", "--coordinators=3", "--fault=kill-zone", "--fault-duration=200ms"},
		"automatic wipe":  {"--restore=auto", "--coordinators=1", "--fault=kill-leader", "--fault-duration=200ms"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			acquireDrillSemaphore(t)
			arguments := slices.Concat([]string{"drill", "--parts=100", "--dir", t.TempDir()}, smallLoadFlags, flags)
			checkFullReport(t, decodeReport(t, clustertest.RunCommandWithTimeout(t, drillTimeout, arguments...)), 1)
		})
	}
}

func TestLocalDrillPassesWithFaultyShard(t *testing.T) {
	t.Parallel()
	for fault, flags := range map[drill.Fault][]string{
		drill.AbsentHolder: nil,
		drill.KillQuorum:   {"--routing=sticky"},
		drill.SlowShard:    {"--routing=shard"},
	} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			acquireDrillSemaphore(t)
			arguments := slices.Concat([]string{"drill", "--parts=100", "--shards=2", "--coordinators=1", "--dir", t.TempDir(),
				"--fault", string(fault), "--fault-duration=2s"}, smallLoadFlags, flags)
			report := decodeReport(t, clustertest.RunCommandWithTimeout(t, drillTimeout, arguments...))
			checkFullReport(t, report, 2)
			if fault == drill.KillQuorum && report.QueuedInsertCount == 0 {
				t.Error("no insert was queued while shard 1 had no quorum")
			}
			if resumeSeconds := report.Shards[0].ResumeSeconds; fault == drill.AbsentHolder && resumeSeconds < 2 {
				t.Errorf("shard 1 resumed after %.2f s, expected it to wait 2 s for its holder", resumeSeconds)
			}
		})
	}
}

// Two generators share a cluster with TLS and passwords, and know only its cluster file.
func TestDrillPhasesRunAlone(t *testing.T) {
	t.Parallel()
	acquireDrillSemaphore(t)
	const generatorCount = 2
	cluster := clustertest.Start(t, localcluster.Options{Shards: generatorCount, Secure: true, Restore: config.RestoreManual})
	directory := t.TempDir()
	getPath := func(name string, generator int) string { return filepath.Join(directory, fmt.Sprint(name, generator)) }
	connection := []string{"--config", cluster.ConfigPath, "--user", config.AdminUserName,
		"--password-file", cluster.Config.GetPasswordPath(config.AdminUserName)}
	var reportPaths []string
	runGenerators := func(phase string, buildFlags func(generator int) []string) {
		results := make([]clustertest.CommandResult, generatorCount)
		var generators sync.WaitGroup
		for generator := range generatorCount {
			arguments := slices.Concat([]string{"drill", phase, "--json", fmt.Sprintf("--shards=%d/%d", generator+1, generatorCount)},
				connection, buildFlags(generator))
			generators.Go(func() { results[generator] = clustertest.RunCommandWithTimeout(t, drillTimeout, arguments...) })
		}
		generators.Wait()
		for generator, result := range results {
			decodeReport(t, result)
			reportPaths = append(reportPaths, getPath(phase+"-report", generator))
			require.NoError(t, os.WriteFile(getPath(phase+"-report", generator), []byte(result.Stdout), 0o600))
		}
	}

	if result := clustertest.RunCommand(t, append([]string{"drill", "setup"}, connection...)...); result.ExitCode != 0 {
		t.Fatalf("setup: exit code %d: %s", result.ExitCode, result.Stderr)
	}
	runGenerators("seed", func(generator int) []string { return []string{"--parts=100", "--record", getPath("seed", generator)} })
	startTime := time.Now().Add(2 * time.Second).Format(time.RFC3339Nano)
	runGenerators("load", func(generator int) []string {
		return slices.Concat(smallLoadFlags, []string{"--start-at", startTime, "--second-table", "--prepare-mib=1",
			"--record", getPath("load", generator)})
	})
	runGenerators("verify", func(generator int) []string { return []string{getPath("seed", generator), getPath("load", generator)} })

	chartPath := filepath.Join(directory, "chart.svg")
	merged := clustertest.RunCommand(t, slices.Concat([]string{"drill", "report", "--json", "--svg", chartPath, "--fault", startTime + "=power cut"}, reportPaths)...)
	checkFullReport(t, decodeReport(t, merged), generatorCount)
	if chart, err := os.ReadFile(chartPath); err != nil || !strings.HasPrefix(string(chart), "<svg") || !strings.Contains(string(chart), ">power cut<") {
		t.Errorf("chart %.20q, error %v, expected SVG that marks the fault", chart, err)
	}

	withoutShard := clustertest.RunCommand(t, "drill", "report", getPath("verify-report", 0))
	if withoutShard.ExitCode != 3 || !strings.Contains(withoutShard.Stdout, "each of the 2 shards once") {
		t.Errorf("report with one of two shards verified: exit code %d, expected 3; output:\n%s", withoutShard.ExitCode, withoutShard.Stdout)
	}
	withoutLoad := clustertest.RunCommand(t, slices.Concat([]string{"drill", "verify", "--shards=1", getPath("seed", 0)}, connection)...)
	if withoutLoad.ExitCode != 3 || !strings.Contains(withoutLoad.Stdout, "was never sent") {
		t.Errorf("verify without the record of the load: exit code %d, expected 3; output:\n%s", withoutLoad.ExitCode, withoutLoad.Stdout)
	}
}
