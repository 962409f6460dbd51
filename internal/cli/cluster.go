package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

func newClusterCommand() *cobra.Command {
	options := localcluster.Options{StandardPorts: true}
	up := &cobra.Command{
		Use:   "up",
		Short: "Start every process of a cluster on loopback, and stay in the foreground",
		Long: "Start every process of a cluster on loopback, and stay in the foreground.\n" +
			"DIR/cluster.json appears when the cluster is ready. An existing DIR is reused.\n" +
			"A process that dies is not restarted. SIGTERM or Ctrl-C stops all of them.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCluster(command, options) },
	}
	flags := up.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for the configuration, data and logs")
	flags.IntVar(&options.Shards, "shards", 1, "number of shards, of three nodes each")
	flags.IntVar(&options.Coordinators, "coordinators", 3, "number of coordinators, 1 to 5")
	flags.IntVar(&options.BasePort, "base-port", 0, "first port of a contiguous range; by default the first node has 8123 and 9000, and the rest are free ports")
	flags.StringVar(&options.Restore, "restore", config.RestoreAuto, "who restores a damaged registry: auto or manual")
	flags.BoolVar(&options.Secure, "secure", false, "generate certificates and users, and use TLS everywhere")
	flags.IntVar(&options.NodeCores, "node-cores", 0, "threads that each node runs at once; by default the machine is divided")
	flags.BoolVar(&options.PinCores, "pin-cores", false, "bind each node to CPUs of its own")
	_ = up.MarkFlagRequired("dir")
	command := &cobra.Command{Use: "cluster", Short: "Run a whole cluster on this machine"}
	command.AddCommand(up)
	return command
}

// configCheckInterval is how often a running cluster looks for nodes that `lodestone add-nodes` has added.
const configCheckInterval = time.Second

// maxLocalShardCount is how many shards fit in the range of free ports.
const maxLocalShardCount = 2000

func runCluster(command *cobra.Command, options localcluster.Options) error {
	if options.Shards < 1 || options.Shards > maxLocalShardCount {
		return fmt.Errorf("--shards is %d, expected 1 to %d", options.Shards, maxLocalShardCount)
	}
	if options.Coordinators < 1 || options.Coordinators > config.MaxCoordinatorCount {
		return fmt.Errorf("--coordinators is %d, expected 1 to %d", options.Coordinators, config.MaxCoordinatorCount)
	}
	options.HasZones = localcluster.CanSurviveZoneLoss(options.Coordinators)
	// A default must not override what an existing directory was created with.
	if !command.Flags().Changed("shards") {
		options.Shards = 0
	}
	if !command.Flags().Changed("coordinators") {
		options.Coordinators = 0
	}
	if !command.Flags().Changed("restore") {
		options.Restore = ""
	}
	options.OnExit = func(process *localcluster.Process, err error) {
		command.PrintErrf("%s exited (%v); its log is %s\n", process.Name, err, process.LogPath)
	}
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	scheme, first := "http", cluster.Nodes[0]
	if cluster.Config.HasClientTLS() {
		scheme = "https"
	}
	fmt.Fprintf(command.OutOrStdout(), `The cluster is ready: %d nodes, %s. Ctrl-C stops it.
  HTTP          %s://%s
  Native        %s
  Status page   %[3]s://%[4]s/status
  All processes %[6]s
  For commands  export %s=%s
`, len(cluster.Nodes), formatQuantity(len(cluster.Coordinators), "coordinator"), scheme, first.HTTPAddress, first.NativeAddress,
		filepath.Join(cluster.Directory, localcluster.DescriptionFileName), configVariable, cluster.ConfigPath)
	for lastProblem := ""; wait.Sleep(command.Context(), configCheckInterval); {
		added, err := cluster.StartAddedNodes(command.Context())
		if err != nil && err.Error() != lastProblem {
			lastProblem = err.Error()
			command.PrintErrf("cannot start the nodes of the changed cluster file: %v\n", err)
		} else if added != nil {
			fmt.Fprintf(command.OutOrStdout(), "Started the added nodes %s to %s.\n", added[0].Name, added[len(added)-1].Name)
		}
	}
	return nil
}
