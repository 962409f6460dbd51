package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func newStallCommand(flags *commonFlags) *cobra.Command {
	options := drill.ReferenceOptions()
	options.Loss, options.ManualRestore, options.SeedParts, options.SteadyDuration = drill.LossNone, false, 0, 0
	options.Routing = drill.RoutingShard
	cluster := localcluster.Options{Shards: 1, Coordinators: 3, NodeCores: 2}
	var repeatCount int
	command := &cobra.Command{
		Use: "stall", Short: "Measure the longest insert stall when a process is killed or frozen at peak load", Args: cobra.NoArgs,
		RunE: flags.wrap(func(ctx context.Context, env environment) error {
			cluster.Binary, cluster.Directory, options.Seed = env.binary, filepath.Join(env.directory, "stall"), env.seed
			table := startTable(20, "Fault", "Median stall, s", "Longest stall, s", "Worst live insert p99, ms")
			for _, options.Fault = range append([]drill.Fault{""}, drill.MinorityFaults...) {
				name := string(options.Fault)
				if name == "" {
					name = "none"
				}
				if !env.isSelected(name) {
					continue
				}
				var stalls, latencies []float64
				for range max(repeatCount, 1) {
					report, err := runDrill(ctx, cluster, options)
					if err != nil {
						return fmt.Errorf("fault %s: %w", name, err)
					}
					stalls = append(stalls, report.Figures.LongestStallSeconds)
					latencies = append(latencies, report.Figures.DrainInsertP99Milliseconds)
				}
				table.printRow("%s|%.2f|%.2f|%.0f", name, computeMedian(stalls), slices.Max(stalls), slices.Max(latencies))
			}
			return nil
		}),
	}
	command.Flags().IntVar(&options.BacklogRows, "rows", 12_000_000, "rows of each run; the fault comes after half of them")
	command.Flags().IntVar(&repeatCount, "repeats", 3, "runs for each fault")
	command.Flags().DurationVar(&options.FaultDuration, "fault-duration", options.FaultDuration, "time until the process restarts or resumes")
	command.Flags().DurationVar(&options.AttemptTimeout, "attempt-timeout", options.AttemptTimeout,
		"time after which the client sends an unanswered insert to another node")
	return command
}

// runDrill runs a drill that must pass, and removes its directory unless it fails.
func runDrill(ctx context.Context, cluster localcluster.Options, options drill.Options) (*drill.Report, error) {
	report, err := drill.RunLocal(ctx, cluster, options)
	if err != nil {
		return nil, err
	}
	if !report.Passed {
		return nil, fmt.Errorf("the drill failed:\n%s", strings.Join(report.Violations, "\n"))
	}
	return report, os.RemoveAll(cluster.Directory)
}
