package cli

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/node"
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
			relocated, _ := nodes.FindNode(flags.name)
			fmt.Fprintf(command.OutOrStdout(), "%s now belongs to %s of cluster %s, at %s.\n", flags.dataDirectory, relocated.Name, nodes.GetRegistryName(), relocated.PeerAddress)
			return reportRetiredAddress(command.OutOrStdout(), cluster, flags.name, flags.dataDirectory)
		},
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&isMove, "move", false, "the node stays in its cluster, and replaces the one at the former address")
	command.Flags().BoolVar(&isClone, "clone", false, "the node joins a separate cluster, which the clone_id of the cluster file names")
	return command
}

// reportRetiredAddress names the command that completes a move to an address which the catalog in dataDirectory has retired.
// No cluster file can admit that address, because an outdated one would then admit the replaced node.
func reportRetiredAddress(output io.Writer, cluster *config.Config, nodeName, dataDirectory string) error {
	nodes := cluster.BuildTopology()
	moved, _ := nodes.FindNode(nodeName)
	if admittedAddress, err := node.ReadAdmittedAddress(nodes, nodeName, dataDirectory); err != nil || admittedAddress == moved.PeerAddress {
		return err
	}
	listed, err := cluster.FindNode(nodeName)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "replace-node has retired %s, so the other nodes refuse it. Before you start %s, which keeps this directory, run as an admin:\n"+
		"  lodestone replace-node --name %[2]s --host %s --base-port %d\n", moved.PeerAddress, nodeName, listed.Host, listed.HTTPPort)
	return nil
}
