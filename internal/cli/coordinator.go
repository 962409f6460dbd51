package cli

import (
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/cores"
)

func newCoordinatorCommand() *cobra.Command {
	var flags processFlags
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run one member of the coordination service (etcd)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := flags.loadConfig()
			if err != nil {
				return err
			}
			cores.RaiseTimerSlack()
			return coordinator.Run(command.Context(), cluster, flags.name, flags.dataDirectory, flags.installLogger(cluster))
		},
	}
	flags.registerFlags(command)
	command.AddCommand(newSaveSnapshotCommand(), newRestoreSnapshotCommand())
	return command
}

func newSaveSnapshotCommand() *cobra.Command {
	var flag configFlag
	command := &cobra.Command{
		Use:   "save-snapshot FILE",
		Short: "Write an etcd snapshot of the running ensemble",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := flag.loadConfig()
			if err != nil {
				return err
			}
			return coordinator.SaveSnapshot(command.Context(), cluster, arguments[0])
		},
	}
	flag.registerFlag(command)
	return command
}

func newRestoreSnapshotCommand() *cobra.Command {
	var flags processFlags
	command := &cobra.Command{
		Use:   "restore-snapshot FILE",
		Short: "Create the data directory of a stopped coordinator from an etcd snapshot",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			cluster, err := flags.loadConfig()
			if err != nil {
				return err
			}
			return coordinator.RestoreSnapshot(cluster, flags.name, arguments[0], flags.dataDirectory, coordinator.RestoreRevisionBump)
		},
	}
	flags.registerFlags(command)
	return command
}
