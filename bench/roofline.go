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
	name     string
	patterns []*regexp.Regexp
}

func newStage(name string, patterns ...string) stage {
	s := stage{name: name}
	for _, pattern := range patterns {
		s.patterns = append(s.patterns, regexp.MustCompile(pattern))
	}
	return s
}

const (
	systemCall = `do_syscall_64|el0_svc`
	logStage   = "log"
)

var stages = []stage{
	newStage("merge: files", `runMerge\b|merge\.Run`, systemCall),
	newStage("merge: compute", `runMerge\b|merge\.Run`),
	newStage("sort", `part\.Build`, `sortkey\.`),
	newStage("encode", `part\.Build`),
	newStage("hash", `contentHasher`),
	newStage("receive", `httpapi\.`, `compress\.\(\*Reader\)|`+systemCall),
	newStage("decode", `dataformat\.Load`),
	newStage("queries", `internal/statements/query`),
	newStage("fsync", `handleStage|replica\.\(\*receiver\)`, `(?i)fsync|fdatasync`),
	newStage("write", `handleStage`, `os\.|part\.Verify`),
	newStage("send", `internal/replica/peer\.|internal/replica/shard\.`, `net\.\(\*`),
	newStage(logStage, `pebble/v2\.|etcd|grpc|internal/(journal|registry|replication|manifest)\.`),
	newStage("delete merged parts", `os\.Remove`),
	newStage("Go scheduler and collector", `runtime\.(sysmon|schedule|gcBgMarkWorker|bgsweep|bgscavenge)`),
	newStage("other"),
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
	cyclesPerNanosecond, err := printLimits(env.directory)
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
	table := startTable(28, "Stage", "ns/row", "Cycles/row")
	for _, s := range stages {
		nanoseconds := float64(counts[s.name]) * float64(samplePeriod) / float64(rowCount)
		table.printRow("%s|%.0f|%.0f", s.name, nanoseconds, nanoseconds*cyclesPerNanosecond)
	}
	return nil
}

// countSamples counts the output of perf script by stage, from start to end. It omits the load generator, and
// counts the coordinators as the log.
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
				name = logStage
			}
			if !p.isGenerator {
				counts[name] += count
			}
		}
	}
	return counts, lines.Err()
}
