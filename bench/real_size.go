package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

type realSizeBenchmark struct {
	systems
	options      drill.Options
	parentCgroup string
	memoryMiB    int
}

func newRealSizeCommand(flags *commonFlags) *cobra.Command {
	b := realSizeBenchmark{options: drill.ReferenceOptions()}
	command := &cobra.Command{
		Use: "real-size", Short: "Drain more data than a node has memory, and time the rebuild of an empty replica", Args: cobra.NoArgs, RunE: flags.wrap(b.run),
	}
	command.Flags().IntVar(&b.options.BacklogRows, "rows", 250_000_000, "rows of the backlog, of 42 bytes each on each replica")
	command.Flags().StringVar(&b.parentCgroup, "cgroup", "", "directory of a cgroup with the memory controller, in which each node gets its own; default: no limit")
	command.Flags().IntVar(&b.memoryMiB, "memory-mib", 2048, "memory of each node's cgroup, with its page cache")
	return command
}

func (b *realSizeBenchmark) run(ctx context.Context, env environment) error {
	if err := printTransferLimits(ctx, env.directory); err != nil {
		return err
	}
	cluster := localcluster.Options{Binary: env.binary, Directory: filepath.Join(env.directory, "real-size"), NodeCores: 2, PinCores: runtime.NumCPU() >= 8}
	if err := b.startCluster(ctx, cluster); err != nil {
		return err
	}
	var cgroups []string
	defer func() {
		b.cluster.Abort()
		for _, directory := range cgroups {
			_ = os.Remove(directory) // The measurements are complete.
		}
	}()
	for index := 0; index < len(b.nodes) && b.parentCgroup != ""; index++ {
		directory, err := os.MkdirTemp(b.parentCgroup, "lodestone-")
		if err != nil {
			return err
		}
		cgroups = append(cgroups, directory)
		if err := b.restartInCgroup(ctx, b.cluster.Nodes[index], directory); err != nil {
			return fmt.Errorf("--cgroup: %w", err)
		}
	}
	target, err := drill.ConnectLocal(b.cluster)
	if err != nil {
		return err
	}
	defer target.Close()
	options := b.options
	options.Seed, options.FirstShard, options.LastShard, options.SeedParts, options.ManualRestore = env.seed, 1, 1, 0, false
	options.SteadyDuration, options.DegradedDuration, options.PreparedMiB, options.Timeout = time.Second, time.Second, 0, 10*time.Minute
	if err := drill.SetUp(ctx, target, options); err != nil {
		return err
	}
	record, report, err := drill.Load(ctx, target, options)
	if err != nil {
		return err
	}
	figures := drill.MergeReports(report).Figures
	fmt.Printf("Current after %.1f s: %.2f million rows/s, %.2f CPU-seconds per million rows, live insert p99 %.0f ms, query p99 %.0f ms, peak memory %d MB.\n",
		figures.TimeToCurrentSeconds, figures.DrainRowsPerSecond/1e6, figures.CPUSecondsPerMillionRows,
		figures.DrainInsertP99Milliseconds, figures.DrainQueryP99Milliseconds, figures.PeakNodeMemoryBytes/1e6)
	if err := b.measureRebuilds(ctx, "ads."+options.Table); err != nil {
		return err
	}
	verification, err := drill.Verify(ctx, target, options, record)
	if err != nil {
		return err
	}
	if report = drill.MergeReports(report, verification); !report.Passed {
		return fmt.Errorf("the drill failed:\n%s", strings.Join(report.Violations, "\n"))
	}
	fmt.Println("Every replica has exactly the acknowledged rows.")
	return nil
}

func (b *realSizeBenchmark) restartInCgroup(ctx context.Context, node *localcluster.Node, directory string) error {
	limitPath := filepath.Join(directory, "memory.max")
	if _, err := os.Stat(limitPath); err != nil {
		limitPath = filepath.Join(directory, "memory.limit_in_bytes") // Version 1.
	}
	if err := os.WriteFile(limitPath, fmt.Append(nil, b.memoryMiB<<20), 0); err != nil {
		return err
	}
	node.Command = append([]string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(directory, "cgroup.procs")}, node.Command...)
	return node.Restart(ctx)
}

// measureRebuilds rebuilds the parts that the drain has left, and then the largest ones that merges can make of them.
func (b *realSizeBenchmark) measureRebuilds(ctx context.Context, tableName string) error {
	table := startTable(16, "Rebuild after", "Parts", "MB", "Seconds", "MB/s", "Sources' reads", "Its reads", "Its CPU cores")
	for _, stage := range []struct {
		name       string
		statements []string
	}{{"the drain", []string{"SYSTEM STOP MERGES %s"}}, {"OPTIMIZE", []string{"SYSTEM START MERGES %s", "OPTIMIZE TABLE %s FINAL"}}} {
		for _, statement := range stage.statements {
			if _, err := b.queryLodestone(ctx, fmt.Sprintf(statement, tableName)); err != nil {
				return err
			}
		}
		if err := b.measureRebuild(ctx, table, stage.name); err != nil {
			return err
		}
	}
	return nil
}

// measureRebuild reports reads from the disk as multiples of the replica's size.
func (b *realSizeBenchmark) measureRebuild(ctx context.Context, table resultTable, name string) error {
	if _, err := b.waitForLodestoneMerges(ctx); err != nil {
		return err
	}
	emptied := b.cluster.Nodes[2]
	emptied.Kill()
	if err := errors.Join(emptied.Erase(), exec.CommandContext(ctx, "sync").Run()); err != nil {
		return err
	}
	startBytes, startTime := countReadBytes(b.cluster.Nodes[:2]), time.Now()
	if err := emptied.Start(ctx); err != nil {
		return err
	}
	var sizes []string
	for ; len(sizes) != 1; time.Sleep(50 * time.Millisecond) {
		answers, err := b.runOnReplicas(ctx, "SELECT count(), sum(rows) FROM system.parts WHERE active")
		if sizes = slices.Compact(answers); err != nil {
			return err
		}
	}
	seconds := time.Since(startTime).Seconds()
	cpuTime, err := readProcessCPU(emptied.GetPID())
	if err != nil {
		return err
	}
	answer, err := b.queryLodestone(ctx, "SELECT count(), sum(bytes_on_disk) FROM system.parts WHERE active")
	var partCount, sizeBytes float64
	if err == nil {
		_, err = fmt.Sscan(answer, &partCount, &sizeBytes)
	}
	table.printRow("%s|%.0f|%.0f|%.1f|%.0f|%.2f|%.2f|%.2f", name, partCount, sizeBytes/1e6, seconds, sizeBytes/1e6/seconds,
		(countReadBytes(b.cluster.Nodes[:2])-startBytes)/sizeBytes, countReadBytes(b.cluster.Nodes[2:])/sizeBytes, cpuTime.Seconds()/seconds)
	return err
}

// countReadBytes returns what the nodes have read from the disk, or zero if the kernel does not count it.
func countReadBytes(nodes []*localcluster.Node) (sizeBytes float64) {
	for _, node := range nodes {
		if process, err := procfs.NewProc(node.GetPID()); err == nil {
			counters, _ := process.IO()
			sizeBytes += float64(counters.ReadBytes)
		}
	}
	return sizeBytes
}

// printTransferLimits measures the disk with four direct streams. The replicas share it, so its rate of copying limits a rebuild.
func printTransferLimits(ctx context.Context, directory string) error {
	const streamCount, streamMiB = 4, 1024
	directory, err := os.MkdirTemp(directory, "limits-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	runStreams := func(arguments string) func() error {
		return func() error {
			var group errgroup.Group
			for index := range streamCount {
				command := exec.CommandContext(ctx, "dd", strings.Fields(fmt.Sprintf(arguments+" bs=8M count=%d", index, streamMiB/8))...)
				command.Dir = directory
				group.Go(command.Run)
			}
			return group.Wait()
		}
	}
	sent := make([]byte, streamCount*streamMiB<<20)
	table := startTable(16, "Limit", "MB/s")
	for _, limit := range []struct {
		name string
		run  func() error
	}{
		{"disk write", runStreams("if=/dev/zero of=source%d oflag=direct conv=fsync")},
		{"disk read", runStreams("if=source%d iflag=direct of=/dev/null")},
		{"disk copy", runStreams("if=source%[1]d iflag=direct of=copy%[1]d oflag=direct conv=fsync")},
		{"loopback", func() error { return transferOnLoopback(sent, make([]byte, pieceBytes)) }},
	} {
		startTime := time.Now()
		if err := limit.run(); err != nil {
			return fmt.Errorf("%s: %w", limit.name, err)
		}
		table.printRow("%s|%.0f", limit.name, float64(len(sent))/1e6/time.Since(startTime).Seconds())
	}
	return nil
}
