package cli

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
)

func newDrillCommand() *cobra.Command {
	var flags drillFlags
	var output drillOutput
	var cluster localcluster.Options
	var restoreMode string
	command := &cobra.Command{
		Use:   "drill",
		Short: "Ingest, lose the registry, restore it and drain the backlog, on a temporary local cluster",
		Long: `Starts a local cluster, seeds it and runs live inserts and queries. With one replica behind and a merge
running, it damages the registry, restores it on all replicas at once and drains a backlog with retries. It then
compares every replica with its own record of acknowledgements. The exit code is 3 if a promise is broken.

The subcommands run each phase alone against an existing cluster.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if restoreMode != config.RestoreAuto && restoreMode != config.RestoreManual {
				return fmt.Errorf("--restore is %q, expected auto or manual", restoreMode)
			}
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			options.ManualRestore = restoreMode == config.RestoreManual
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if cluster.Directory == "" {
				if cluster.Directory, err = os.MkdirTemp("", "lodestone-drill-"); err != nil {
					return err
				}
				defer func() { _ = os.RemoveAll(cluster.Directory) }()
			}
			report, err := drill.RunLocal(command.Context(), cluster, options)
			if err != nil {
				return err
			}
			return output.write(command, report)
		},
	}
	set := command.Flags()
	set.StringVar(&cluster.Directory, "dir", "", "new directory for the cluster's data and logs, which is kept; default: a temporary one")
	set.IntVar(&cluster.Shards, "shards", 1, "number of shards, each of 3 replicas")
	set.IntVar(&cluster.Coordinators, "coordinators", 3, "number of etcd members")
	set.IntVar(&cluster.NodeCores, "node-cores", 0, "cores for each node; default: an equal share, at least 2")
	set.BoolVar(&cluster.PinCores, "pin", false, "bind each node to its own CPUs (2, or --node-cores), and the rest of the drill to the others")
	set.BoolVar(&cluster.Secure, "secure", false, "use TLS and passwords everywhere")
	set.StringVar(&restoreMode, "restore", config.RestoreManual, "manual: by SYSTEM RESTORE REPLICA, after a check of the refusals; auto: without a command")
	flags.register(command, registerSeedFlags, registerLoadFlags, registerFaultFlags, registerSourceFlags)
	output.register(command)
	command.AddCommand(newDrillPhaseCommands()...)
	command.AddCommand(newDrillBrokerCommand())
	return command
}

// drillFlags builds drill.Options from a preset and the flags that override it.
type drillFlags struct {
	isReference bool
	groups      []drillFlagGroup
}

// drillFlagGroup binds flags to the fields of options, with their current values as defaults.
type drillFlagGroup func(*pflag.FlagSet, *drill.Options)

func (f *drillFlags) register(command *cobra.Command, groups ...drillFlagGroup) {
	f.groups = append([]drillFlagGroup{registerTableFlags}, groups...)
	command.Flags().SortFlags = false
	command.Flags().BoolVar(&f.isReference, "reference", false,
		"use the sizes of the reference drill: 30,000 parts, 50,000 rows/s and a backlog of 60 million rows per shard")
	defaults := drill.DefaultOptions()
	for _, group := range f.groups {
		group(command.Flags(), &defaults)
	}
}

func (f *drillFlags) buildOptions(command *cobra.Command) (drill.Options, error) {
	options := drill.DefaultOptions()
	if f.isReference {
		options = drill.ReferenceOptions()
	}
	overrides := pflag.NewFlagSet("", pflag.ContinueOnError)
	for _, group := range f.groups {
		group(overrides, &options)
	}
	var err error
	command.Flags().Visit(func(flag *pflag.Flag) {
		if err == nil && overrides.Lookup(flag.Name) != nil {
			err = overrides.Set(flag.Name, flag.Value.String())
		}
	})
	display := &drillDisplay{output: command.ErrOrStderr(), startTime: time.Now()}
	options.OnEvent = display.printEvent
	if isTerminalStream(os.Stderr) {
		options.OnProgress = display.showProgress
	}
	return options, err
}

func registerTableFlags(set *pflag.FlagSet, options *drill.Options) {
	set.StringVar(&options.Table, "table", options.Table, "name of the table in the database ads")
	set.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the generated rows, the same in all phases; a local drill picks a random one")
	set.Float64Var(&options.LateFraction, "late-fraction", options.LateFraction, "share of the live and backlog rows that are late; the table then has hourly partitions")
	set.IntVar(&options.LateHours, "late-hours", options.LateHours, "number of past hours into which the late rows fall")
	set.BoolVar(&options.HasRollup, "rollup", options.HasRollup, "add a projection by campaign and minute, which the clock and the check include")
	set.DurationVar(&options.Timeout, "timeout", options.Timeout, "limit on the retries of a statement and on each wait")
}

func registerSeedFlags(set *pflag.FlagSet, options *drill.Options) {
	set.IntVar(&options.SeedParts, "parts", options.SeedParts, "parts to seed on each replica, over the past 80 days")
	set.IntVar(&options.SeedPartRows, "part-rows", options.SeedPartRows, "rows in each seeded part")
}

func registerLoadFlags(set *pflag.FlagSet, options *drill.Options) {
	set.StringVar((*string)(&options.Loss), "loss", string(options.Loss), "wipe; rollback, erase or cold-start (local drill only); external (by the operator) or none")
	set.StringVar((*string)(&options.Routing), "routing", string(options.Routing),
		"balanced: to the node with the fewest outstanding inserts; sticky: a connection stays on one node; shard: with insert_shard_id")
	set.IntVar(&options.LiveRowsPerSecond, "live-rate", options.LiveRowsPerSecond, "live rows per second for each shard")
	set.IntVar(&options.LiveBatchRows, "live-batch-rows", options.LiveBatchRows, "rows in a live insert")
	set.Float64Var(&options.QueriesPerSecond, "query-rate", options.QueriesPerSecond, "dashboard queries per second for the cluster")
	set.Float64Var(&options.CampaignQueriesPerSecond, "campaign-query-rate", options.CampaignQueriesPerSecond, "one-campaign queries per second for the cluster")
	set.Float64Var(&options.BurstQueriesPerSecond, "burst-query-rate", options.BurstQueriesPerSecond, "further one-campaign queries per second for the cluster during the burst")
	set.DurationVar(&options.BurstStart, "burst-start", options.BurstStart, "time from the start of the live load to the burst")
	set.DurationVar(&options.BurstDuration, "burst-duration", options.BurstDuration, "duration of the burst")
	set.IntVar(&options.CampaignQueryAttempts, "campaign-query-attempts", options.CampaignQueryAttempts, "limit on the attempts of a one-campaign query; 1 never repeats it")
	set.BoolVar(&options.SecondTable, "second-table", options.SecondTable, "also insert into a table that a wipe leaves undamaged, and report its p99")
	set.IntVar(&options.LagRows, "lag-rows", options.LagRows, "rows written to each shard while one replica is down")
	set.IntVar(&options.BacklogRows, "backlog-rows", options.BacklogRows, "backlog for each shard")
	set.IntVar(&options.BacklogBatchRows, "batch-rows", options.BacklogBatchRows, "rows in an insert of the backlog")
	set.IntVar(&options.BacklogPriority, "backlog-priority", options.BacklogPriority, "the setting priority of the backlog's inserts; 0 sends none")
	set.IntVar(&options.Connections, "connections", options.Connections, "connections that drain each shard's backlog")
	set.BoolVar(&options.HasZipfLoaders, "zipf-loaders", options.HasZipfLoaders, "give the nth connection a share of the backlog that is proportional to 1/n")
	set.IntVar(&options.PreparedMiB, "prepare-mib", options.PreparedMiB, "memory for backlog inserts that are encoded before the load starts; 69 MiB per million rows")
	set.Float64Var(&options.RetryFraction, "retry-fraction", options.RetryFraction, "repeats of saved inserts, as a fraction of the backlog's inserts")
	set.DurationVar(&options.SteadyDuration, "steady", options.SteadyDuration, "duration of the live load on the healthy cluster")
	set.DurationVar(&options.DegradedDuration, "degraded", options.DegradedDuration, "duration of the stage before the loss, with one replica down")
	set.DurationVar(&options.OutageDuration, "outage", options.OutageDuration, "time from the loss to a manual restore")
	set.DurationVar(&options.AttemptTimeout, "attempt-timeout", options.AttemptTimeout, "time after which an unanswered insert or live query is retried")
	set.DurationVar(&options.ProbeInterval, "probe-interval", options.ProbeInterval,
		"interval of small inserts into each shard that measure its stalls in the drain; default: none, or 100ms with --fault")
}

func registerFaultFlags(set *pflag.FlagSet, options *drill.Options) {
	set.StringVar((*string)(&options.Fault), "fault", "", fmt.Sprintf("fault in the drain or the restore: one of %v", drill.Faults))
	set.DurationVar(&options.FaultDuration, "fault-duration", options.FaultDuration, "time until the faulty processes restart or resume")
}
