package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/drill"
)

const samplePeriod = 2 * time.Millisecond

// stage is a step of the write path. A sample belongs to the first stage whose patterns all match its call stack.
type stage struct {
	name string
	// operations is the least work of the stage for one row, on all servers. It is nil for a stage without a limit.
	operations operationAmounts
	patterns   []*regexp.Regexp
}

func newStage(name string, operations operationAmounts, patterns ...string) stage {
	s := stage{name: name, operations: operations}
	for _, pattern := range patterns {
		s.patterns = append(s.patterns, regexp.MustCompile(pattern))
	}
	return s
}

// The sizes of a row of the drill, in bytes, and its other dimensions.
const (
	wireBytes, decodedBytes, stagedBytes, mergedBytes = 72, 133, 45, 42
	// The hashes of the values cover 16 or 8 bytes for each LowCardinality value.
	keyedHashBytes, fastHashBytes = decodedBytes + 173, decodedBytes + 149
	columnCount, replicaCount     = 20, 3
	sortPassCount                 = 10 // Bounds, packing and 3 radix digits.
	symbolCycles                  = 50 // 10 symbols of a distinct URL for each row, at 5 cycles.
	// batchRows is the most rows of a batch: a node has a third of 32 connections, each with 10,000 rows.
	batchRows = 32 * 10_000 / replicaCount
)

const (
	systemCall       = `do_syscall_64|el0_svc`
	merges           = `runMergeBatch|merge\.Run`
	builds           = `part\.\(\*Builder\)\.Build`
	coordinatorStage = "log: coordinators"
)

var stages = []stage{
	newStage("merge: files", operationAmounts{syncByte: replicaCount * mergedBytes, copyByte: replicaCount * mergedBytes, hashByte: replicaCount * mergedBytes},
		merges, `part\.\(\*(Writer\)\.flush|verifier)|`+systemCall),
	newStage("merge: order", operationAmounts{passValue: replicaCount * (sortPassCount + 3)}, merges, `planSegment|computePermutations`),
	newStage("merge: columns", operationAmounts{passValue: replicaCount * 4 * columnCount, copyByte: replicaCount * stagedBytes, hashByte: replicaCount * (stagedBytes + mergedBytes)},
		merges),
	newStage("build: sort", operationAmounts{passValue: sortPassCount}, builds, `sortkey\.`),
	newStage("build: columns", operationAmounts{passValue: 3 * columnCount, copyByte: decodedBytes, hashByte: decodedBytes, cycle: symbolCycles}, builds),
	newStage("hash", operationAmounts{keyedHashByte: keyedHashBytes, hashByte: fastHashBytes}, `ingest/insertid\.`),
	newStage("receive", operationAmounts{transferByte: wireBytes / 2, hashByte: wireBytes, copyByte: decodedBytes}, `httpapi\.`, `compress\.\(\*Reader\)|`+systemCall),
	newStage("decode", operationAmounts{copyByte: decodedBytes, passValue: 4}, `dataformat\.Load`),
	newStage("queries", nil, `internal/statements/query`),
	newStage("stage: transfers", operationAmounts{transferByte: (replicaCount - 1) * stagedBytes, copyByte: stagedBytes}, `handleStage|sendParts`, `peer\.\(\*Stream\)`),
	newStage("stage: files", operationAmounts{syncByte: replicaCount * stagedBytes, hashByte: replicaCount * stagedBytes}, `handleStage|replica/partstore\.`),
	newStage("log: nodes", operationAmounts{syncRecord: 2.0 * replicaCount / batchRows}, `pebble/v2|etcd|grpc|internal/(replica|protocol)[./]`),
	newStage(coordinatorStage, operationAmounts{syncRecord: 1.0 * replicaCount / batchRows}, `etcdserver\.`),
	newStage("Go scheduler and collector", nil, `runtime\.(sysmon|schedule|gcBgMarkWorker|bgsweep|bgscavenge|newstack)`),
	newStage("other", nil),
}

func findStage(stack string) string {
	return stages[slices.IndexFunc(stages, func(s stage) bool {
		return !slices.ContainsFunc(s.patterns, func(pattern *regexp.Regexp) bool { return !pattern.MatchString(stack) })
	})].name
}

func newRooflineCommand(flags *commonFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "roofline [-- drill flags]", Short: "Profile the drain of the reference drill by stage, and measure the hardware's limits",
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.wrap(func(ctx context.Context, env environment) error { return runRoofline(ctx, env, arguments) })(command, nil)
	}
	return command
}

func runRoofline(ctx context.Context, env environment, drillFlags []string) error {
	operationTimes, err := printLimits(env.directory)
	if err != nil {
		return err
	}
	profilePath := filepath.Join(env.directory, "perf.data")
	record := exec.CommandContext(ctx, "perf", append([]string{
		"record", "--quiet", "--output", profilePath, "--event", "cpu-clock", "--count", fmt.Sprint(samplePeriod.Nanoseconds()),
		"--clockid", "realtime", "-g", "--", env.binary, "drill", "--reference", "--json",
	}, drillFlags...)...)
	output, err := record.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w\n%s", err, exit.Stderr)
	}
	var report drill.Report
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil {
		return fmt.Errorf("run the drill under perf: %w", err)
	}
	times, rowCount := map[drill.EventKind]time.Time{}, int64(0)
	for _, event := range report.Timeline {
		times[event.Kind] = event.Time
	}
	for _, shard := range report.Shards {
		rowCount += shard.DrainedRows
	}
	script := exec.CommandContext(ctx, "perf", "script", "--input", profilePath, "--fields", "pid,time,ip,sym", "--no-inline")
	script.Stderr = os.Stderr
	samples, err := script.StdoutPipe()
	if err == nil {
		err = script.Start()
	}
	if err != nil {
		return err
	}
	counts, err := countSamples(samples, times[drill.EventRestore], times[drill.EventCurrent])
	if err := errors.Join(err, script.Wait()); err != nil {
		return err
	}
	fmt.Printf("\n%d rows, %.2f CPU-seconds per million. A stage is the sum over the servers.\n", rowCount, report.Figures.CPUSecondsPerMillionRows)
	table := startTable(28, "Stage", "ns/row", "Limit", "Ratio")
	for _, s := range stages {
		nanoseconds := float64(counts[s.name]) * float64(samplePeriod) / float64(rowCount)
		if s.operations == nil {
			table.printRow("%s|%.0f||", s.name, nanoseconds)
			continue
		}
		limit := 0.0
		for operation, amount := range s.operations {
			limit += amount * operationTimes[operation]
		}
		table.printRow("%s|%.0f|%.0f|%.1f", s.name, nanoseconds, limit, nanoseconds/limit)
	}
	return nil
}

// countSamples counts the output of perf script by stage, from start to end. It omits the load generator, and
// counts the coordinators as one stage.
func countSamples(script io.Reader, start, end time.Time) (map[string]int, error) {
	type process struct {
		counts              map[string]int
		isGenerator, isNode bool
	}
	processes := map[int]*process{}
	lines := bufio.NewScanner(script)
	for lines.Scan() {
		var processID int
		var seconds float64
		if _, err := fmt.Sscanf(lines.Text(), "%d %f:", &processID, &seconds); err != nil {
			return nil, fmt.Errorf("header %q of a sample: %w", lines.Text(), err)
		}
		var frames strings.Builder
		for lines.Scan() && lines.Text() != "" {
			frames.WriteString(lines.Text() + "\n")
		}
		if seconds < float64(start.UnixMilli())/1e3 || seconds > float64(end.UnixMilli())/1e3 {
			continue
		}
		if processes[processID] == nil {
			processes[processID] = &process{counts: map[string]int{}}
		}
		p, stack := processes[processID], frames.String()
		p.counts[findStage(stack)]++
		p.isGenerator = p.isGenerator || strings.Contains(stack, "internal/clients/drill.")
		p.isNode = p.isNode || strings.Contains(stack, "internal/replica.")
	}
	counts := map[string]int{}
	for _, p := range processes {
		for name, count := range p.counts {
			if !p.isNode {
				name = coordinatorStage
			}
			if !p.isGenerator {
				counts[name] += count
			}
		}
	}
	return counts, lines.Err()
}
