package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/replica"
)

func newRelocateCommand() *cobra.Command {
	var flags processFlags
	var isMove, isClone bool
	command := &cobra.Command{
		Use:   "relocate",
		Short: "Let the data directory of a stopped node start at another address",
		Long: "A data directory starts only at the host and peer port at which it was last used, so that a copy cannot act as the original.\n" +
			"Run this on the node's machine, as the user of the node, with the flags of its `lodestone server` and one of --move and --clone.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isMove == isClone {
				return fmt.Errorf("exactly one of --move and --clone is required; see `%s --help`", command.CommandPath())
			}
			cluster, err := flags.loadConfig()
			if err != nil {
				return err
			}
			nodes := cluster.BuildTopology()
			if err := replica.Relocate(replica.Config{Topology: nodes, NodeName: flags.name, DataDirectory: flags.dataDirectory, FS: vfs.Default}, isClone); err != nil {
				return err
			}
			node, _ := nodes.FindNode(flags.name)
			fmt.Fprintf(command.OutOrStdout(), "%s now belongs to %s of cluster %s, at %s.\n", flags.dataDirectory, node.Name, nodes.GetRegistryName(), node.PeerAddress)
			return nil
		},
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&isMove, "move", false, "the node stays in its cluster, and replaces the one at the former address")
	command.Flags().BoolVar(&isClone, "clone", false, "the node joins a separate cluster, which the clone_id of the cluster file names")
	return command
}
