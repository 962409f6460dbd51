package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/config"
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
			"SIGTERM finishes the running statements and hands over leadership. SIGHUP reloads users and node addresses.",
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
			return node.Run(command.Context(), node.Options{Cluster: cluster, Name: flags.name, DataDirectory: flags.dataDirectory,
				Logger: logger, Reloads: watchReloads(command.Context(), flags.path, logger)})
		},
	}
	flags.registerFlags(command)
	command.Flags().Uint16Var(&fetchMiBPerSecond, "fetch-mib-per-second", 0, "cap on the download of missing parts; overrides limits.fetch_mib_per_second")
	return command
}

// watchReloads delivers the cluster file at path after each SIGHUP, if it is valid.
func watchReloads(ctx context.Context, path string, logger *slog.Logger) <-chan *config.Config {
	signals, reloads := make(chan os.Signal, 1), make(chan *config.Config)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			cluster, err := config.Load(path)
			if err != nil {
				logger.Error("kept the previous configuration", "error", err)
				continue
			}
			select {
			case reloads <- cluster:
			case <-ctx.Done():
				return
			}
		}
	}()
	return reloads
}
