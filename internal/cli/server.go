package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/node"
)

func newServerCommand() *cobra.Command {
	var flags processFlags
	var fetchMiBPerSecond uint16
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one storage node",
		Long: "Run one storage node. With an empty data directory it copies its shard from the other replicas,\n" +
			"so the same command replaces a dead machine.\n" +
			"SIGTERM finishes the running statements and hands over leadership. SIGHUP reloads users, node addresses and appended shards.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := flags.loadConfig()
			if err != nil {
				return err
			}
			if command.Flags().Changed("fetch-mib-per-second") {
				cluster.Limits.FetchMiBPerSecond = int(fetchMiBPerSecond)
			}
			logger := flags.installLogger(cluster)
			reloads := make(chan os.Signal, 1)
			signal.Notify(reloads, syscall.SIGHUP)
			return node.Run(command.Context(), node.Options{Cluster: cluster, Name: flags.name, DataDirectory: flags.dataDirectory,
				Logger: logger, Reloads: reloads, LoadCluster: flags.loadConfig})
		},
	}
	flags.registerFlags(command)
	command.Flags().Uint16Var(&fetchMiBPerSecond, "fetch-mib-per-second", 0, "cap on the download of missing parts; overrides limits.fetch_mib_per_second")
	return command
}
